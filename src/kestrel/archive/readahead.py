"""Hides a bucket's latency from a scan, which learns only as it goes which columns it needs."""

from collections.abc import Callable, Sequence

import pyarrow as pa

from kestrel.archive.parquet import Group, column_ranges
from kestrel.archive.schema import SCHEMA
from kestrel.storage.ranges import Remote, prefetch
from kestrel.storage.store import Source

GROUPS_AHEAD = 8


class ReadAhead:
    """What was read of one row group is fetched of the next few of its type."""

    def __init__(self, places: Sequence[tuple[Remote, int, Group]]) -> None:
        self._places = places
        self._turns: dict[tuple[Source, int], int] = {(file, number): at for at, (file, number, _) in enumerate(places)}
        self._columns: dict[bool, set[str]] = {False: set(), True: set()}
        self._asked: set[tuple[int, str]] = set()
        # A job that doesn't wait starts over for each column that it lacks.
        unawaited = [(file, number) for file, number, _ in places if not file.is_awaited]
        prefetch(each for file, number in unawaited for each in column_ranges(file, number, SCHEMA.names))

    def reading(self, file: Source, number: int, column: Callable[[str], pa.Array]) -> Callable[[str], pa.Array]:
        turn = self._turns[file, number]
        known = self._columns[self._places[turn][2].clicks]

        def read(name: str) -> pa.Array:
            if name not in known:
                known.add(name)
                self._fetch_from(turn)
            return column(name)

        self._fetch_from(turn)
        return read

    def _fetch_from(self, turn: int) -> None:
        ranges = []
        for at, (file, number, group) in enumerate(self._places[turn : turn + GROUPS_AHEAD], turn):
            if names := [name for name in self._columns[group.clicks] if (at, name) not in self._asked]:
                self._asked.update((at, name) for name in names)
                ranges += column_ranges(file, number, names)
        prefetch(ranges)
