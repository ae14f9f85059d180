"""Counts an archive's records in each day. See `Timeline.rows_by_day`."""

from collections.abc import Awaitable, Callable, Iterable
from typing import Any, TypeVar

from msgspec.structs import replace

from kestrel.archive.scan import Reading, Selection
from kestrel.archive.series import group_rows
from kestrel.archive.sharing import is_scattered
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef, RowsByDay
from kestrel.timeline.records import Rewrite

R = TypeVar("R", bound=Rewrite)


def spans_days(file: FileRef) -> bool:
    return file.kind == "archive" and is_scattered(file, DAY_MINUTES)


def count_days(store: FileStore, files: Iterable[FileRef]) -> dict[str, RowsByDay]:
    """By name, for those of some new files that are archives of several days."""
    return {file.name: _count(store, file) for file in files if spans_days(file)}


async def with_days(run: Callable[..., Awaitable[Any]], level: int, record: R) -> R:
    """For a record whose jobs have not counted them. `run` is a worker's."""
    if level >= 7 and (archives := [*filter(spans_days, record.added)]):
        return replace(record, rows_by_day=await run(count_days, archives))
    return record


def _count(store: FileStore, archive: FileRef) -> RowsByDay:
    days: dict[int, tuple[int, int]] = {}
    for part in Selection().parts(store, [archive]):
        minutes = Reading(part).stored("time").to_numpy() // MINUTE_MS
        for day, some in group_rows(minutes // DAY_MINUTES):
            end, rows = days.get(day, (0, 0))
            days[day] = max(end, int(minutes.take(some).max()) + 1), rows + len(some)
    return tuple(sorted(days.values()))
