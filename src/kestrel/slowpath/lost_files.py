"""A leader's answer to files of which no copy can be had: go on without them, and make up for it when it can."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Any, Protocol

from msgspec.structs import replace

from kestrel.archive import index
from kestrel.errors import Conflict, KestrelError, NotFound, Unavailable
from kestrel.files.drafts import can_stage_again, is_draft, staged_blocks
from kestrel.files.transfer import Withheld
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.backfill import backfillable, can_rebuild, count_the_rest, minutes_to_backfill, reindex
from kestrel.slowpath.replay import count_range, plan_tasks
from kestrel.storage.store import Unfetchable
from kestrel.timeline.absences import Absence, Range, joined, outside
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import AcceptLoss, Backfill, Forgo, Found, Missing, Record, Rewrite
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute

PATIENCE_TRIES = 5
"""A second apart, so that a holder which is only restarting costs nothing."""
DESCRIBED = 20
TRACK_EVERY_S = 1.0
_LOST_LIST = "put it back from a backup, or order the rules again in full with a replay of its minutes"

Fetch = Callable[[Iterable[FileRef]], Awaitable[None]]


class Led(Protocol):
    number: int

    @property
    def timeline(self) -> Timeline: ...

    async def propose(self, record: Record) -> bool: ...


def _known(timeline: Timeline, names: Iterable[str]) -> list[FileRef]:
    wanted = list(names)
    dropped = timeline.dropped_lists() if any(name not in timeline.files for name in wanted) else {}
    return [file for name in wanted if (file := timeline.files.get(name) or dropped.get(name))]


def missing(timeline: Timeline, names: Iterable[str], replicas: Sequence[str] = (), folding: bool = False) -> Missing:
    """The replicas are to hold any list that has no holders, so that they take up a copy that is put back."""
    files = _known(timeline, names)
    lists = tuple(replace(file, holders=file.holders or tuple(replicas)) for file in files if file.kind == "list")
    return Missing(tuple(file.name for file in files if file.kind != "list"), folding, lists)


async def unfetchable(fetch: Fetch, timeline: Timeline, names: Iterable[str], tries: int = 1) -> tuple[str, ...]:
    """Those of the timeline's files that no holder supplies in that many tries."""
    for attempt in range(tries):
        await asyncio.sleep(min(1, attempt))
        try:
            await fetch(_known(timeline, names))
            return ()
        except Unfetchable as error:
            names = error.names
    return tuple(names)


async def step_without(fetch: Fetch, partition: Led, names: Sequence[str], replicas: Sequence[str]) -> bool:
    """A step failed for lack of these files. If they were known to be absent, it was its fold that needed them."""
    timeline = partition.timeline
    unknown = [name for name in names if name not in timeline.absent]
    lacking = await unfetchable(fetch, timeline, unknown or names, PATIENCE_TRIES)
    return bool(lacking) and await partition.propose(missing(timeline, lacking, replicas, folding=not unknown))


async def fold_without(fetch: Fetch, partition: Led, names: Sequence[str], replicas: Sequence[str]) -> None:
    """A stripe needs these files for the open windows. It leaves them out only once the log says so."""
    if lacking := await unfetchable(fetch, partition.timeline, names, PATIENCE_TRIES):
        await partition.propose(missing(partition.timeline, lacking, replicas, folding=True))


async def accept_loss(fetch: Fetch, partition: Led, name: str) -> Absence:
    timeline = partition.timeline
    if name in timeline.absent and timeline.absent[name].accepted:
        return timeline.absent[name]
    if (file := timeline.files.get(name)) is None:
        raise NotFound(f"the cluster has no file {name[:200]}; `kestrel status` names the lost ones")
    try:
        await fetch([file])
    except Withheld as error:
        raise Conflict(f"{name} may not be lost: {error}. Mend that holder's disk, or stop that node") from error
    except Unfetchable:
        pass
    else:
        raise Conflict(f"{name} is not lost: a copy has just been read")
    if file.kind == "list" and name in timeline.needed_lists():
        raise Conflict(f"{name} is a block list that an epoch still needs; {_LOST_LIST}")
    if can_rebuild(timeline, file) or file.kind not in ("archive", "block", "emptied", "list"):
        raise Conflict(
            f"only an archive, a list, or a block that can't be rebuilt, can be given up, and {name} is none of those"
        )
    if (end := Absence.of(file, timeline.settings).end) > timeline.exact_until:
        raise Conflict(f"{name} can be given up once the windows before {format_minute(end)} have closed")
    if can_stage_again(timeline, file):
        raise Conflict(f"{name} is being counted again for epoch {file.epoch}, and is dropped if that is cancelled")
    is_staged = name in (block.name for block in staged_blocks(timeline))
    await partition.propose(Missing((name,)))
    if is_staged:
        # The served counts stay, and the replay gives up its expired minutes.
        if not await partition.propose(Forgo(file.epoch)):
            raise Unavailable(f"{name} changed meanwhile; try again")
        return Absence.of(file, timeline.settings)
    removed = (name, index.index_name(name)) if file.kind == "archive" else (name,)
    if not await partition.propose(AcceptLoss(removed, ())):
        raise Unavailable(f"{name} changed meanwhile; try again")
    return timeline.absent[name]


class Backfiller:
    def __init__(
        self,
        partition: Led,
        fetch: Fetch,
        run: Callable[..., Awaitable[Any]],
        spread: Callable[[Iterable[FileRef]], Awaitable[tuple[FileRef, ...]]],
        scale: float = 1,
    ) -> None:
        """`run(function, *arguments)` calls `function(file store, *arguments)` in a worker. `scale` sizes its tasks."""
        self._partition, self._fetch, self._run, self._spread, self._scale = partition, fetch, run, spread, scale

    async def work(self, reported: Iterable[str]) -> bool:
        """`reported` are the files that all their holders say they lack. Returns whether anything changed."""
        if not self._partition.timeline.absent:
            return await self._work(reported)
        tracking = asyncio.create_task(self._keep_tracking())
        try:
            return await self._work(reported)
        finally:
            tracking.cancel()

    async def _keep_tracking(self) -> None:
        """A recount can take minutes, and status must not meanwhile advise giving up a file that is back."""
        while True:
            await asyncio.sleep(TRACK_EVERY_S)
            with contextlib.suppress(KestrelError):  # The next piece of work meets it too, and reports it.
                await self._track_copies()

    async def _work(self, reported: Iterable[str]) -> bool:
        timeline = self._partition.timeline
        files = [timeline.files[name] for name in reported if name in timeline.files]
        drafts = {file.name: file for file in files if is_draft(timeline, file)}
        new = [f.name for f in files if f.name not in timeline.absent and f.name not in drafts and f.kind != "incoming"]
        if new and (lacking := await unfetchable(self._fetch, timeline, new)):
            return await self._partition.propose(missing(timeline, lacking))
        if await self._track_copies() or await self._stage_again():
            return True
        switched = timeline.switched
        # A bucket that is down must not keep the others waiting.
        for group in sorted(backfillable(timeline), key=lambda group: any(each.file.bucket for each in group)):
            if await self._backfill(group, switched):
                return True
        return any([await self._count_again(draft) for draft in drafts.values()])

    async def _track_copies(self) -> bool:
        """Records which absent files are back, or gone again, since their backfill may be many minutes away."""
        timeline = self._partition.timeline
        watched = {name: each.found for name, each in timeline.absent.items() if _is_watched(timeline, each)}
        lacking = set(await unfetchable(self._fetch, timeline, watched)) if watched else set()
        if back := tuple(name for name, found in watched.items() if not found and name not in lacking):
            return await self._partition.propose(Found(back, refolds=True))
        gone = tuple(name for name, found in watched.items() if found and name in lacking)
        return bool(gone) and await self._partition.propose(missing(timeline, gone))

    async def _count_again(self, draft: FileRef) -> bool:
        timeline, start = self._partition.timeline, max(draft.start, self._partition.timeline.floor)
        if not (timeline.replay and draft.name in timeline.files and is_draft(timeline, draft)):
            return False
        blocks = ()
        if start < draft.end:
            archives = [file for file in timeline.archives_around(start, draft.end) if file.first <= draft.last]
            job = self._partition.number, timeline.settings, archives, timeline.replay.epoch
            blocks, _, _ = await self._run(count_range, *job, draft.first - 1, draft.last, start, draft.end)
        return await self._partition.propose(Rewrite((draft.name,), await self._spread(blocks)))

    async def _stage_again(self) -> bool:
        """Counts what the unfinished replay has covered, and its blocks that are left don't hold."""
        partition, timeline = self._partition, self._partition.timeline
        absent = (
            [block.name for block in staged_blocks(timeline) if block.name in timeline.absent]
            if timeline.absent
            else []
        )
        if not (lost := await unfetchable(self._fetch, timeline, absent) if absent else ()):
            return False
        if not (replay := timeline.replay) or not timeline.files.keys() >= set(lost):
            return False
        if not all(can_stage_again(timeline, timeline.files[name]) for name in lost):
            return False  # It waits for a copy, or for an operator to give the file up.
        end, schedule = replay.governs or END_OF_TIME, [(0, replay.epoch)]
        ranges = joined(
            (max(timeline.files[name].start, replay.start), min(timeline.files[name].end, end)) for name in lost
        )
        covered = [(minutes, replay.counted) for each in ranges for minutes in outside(replay.done, *each)]
        covered += [
            (minutes, replay.through) for each in ranges for minutes in outside(replay.gaps(), *each) if replay.done
        ]
        files = [file for name, file in _around(timeline, ranges).items() if name not in lost]
        added: list[FileRef] = []
        for minutes, through in covered:
            for start, stop in plan_tasks(files, [minutes], 0, through, schedule, self._scale):
                near = [file for file in files if file.overlaps(*timeline.settings.dedup_reach(start, stop))]
                scope = partition.number, timeline.settings, near, schedule, through, start, stop
                added += await self._run(count_the_rest, *scope)
        return await partition.propose(Rewrite(lost, await self._spread(added)))

    async def _backfill(self, group: list[Absence], switched: int) -> bool:
        """`switched` is the timeline's when the group was chosen. Any later change to an absence voids the record."""
        partition, timeline, names = self._partition, self._partition.timeline, [each.file.name for each in group]
        if timeline.deferred:  # A recount would count its records, and so would the next step.
            return False
        through, schedule = timeline.archived, list(timeline.schedule)
        ranges = minutes_to_backfill(timeline, group)
        files = _around(timeline, [*ranges, *((each.file.start, each.file.end) for each in group)])
        files |= {name: timeline.files[name] for name in names if name in timeline.files}
        lost = [files.pop(name) for name in await unfetchable(self._fetch, timeline, names) if name in files]
        if not all(can_rebuild(timeline, file) for file in lost):
            return False
        added: list[FileRef] = []
        removed = [file.name for file in lost]
        try:
            for archive in [f for f in files.values() if f.kind == "archive" and index.index_name(f.name) in removed]:
                added += await self._run(reindex, archive, self._partition.timeline.settings.salt)
                removed.append(archive.name)
            for start, end in plan_tasks(files.values(), ranges, 0, through, schedule, self._scale):
                near = [file for file in files.values() if file.overlaps(*timeline.settings.dedup_reach(start, end))]
                scope = partition.number, timeline.settings, near, schedule, through, start, end
                added += await self._run(count_the_rest, *scope)
        except Unfetchable as error:
            return await partition.propose(missing(timeline, error.names))
        record = Backfill(tuple(removed), await self._spread(added), tuple(names), tuple(ranges), through, switched)
        return await partition.propose(record)


def _around(timeline: Timeline, ranges: Iterable[Range]) -> dict[str, FileRef]:
    """By name, the files that a recount of those minutes may read."""
    reaches = joined(timeline.settings.dedup_reach(*each) for each in ranges)
    near = (file for each in reaches for kind in ("archive", "block") for file in timeline.select(kind, *each))
    return {file.name: file for file in near}


def _needs_operator(timeline: Timeline, absence: Absence) -> bool:
    """Whether only a copy that someone puts back, or giving the file up, can end the absence."""
    file = absence.file
    return not (absence.accepted or file.bucket or can_stage_again(timeline, file) or can_rebuild(timeline, file))


def _is_watched(timeline: Timeline, absence: Absence) -> bool:
    """An index is rebuilt only once its windows have closed."""
    is_open_index = absence.file.kind == "index" and absence.end > timeline.exact_until
    return is_open_index or _needs_operator(timeline, absence)


def advise(timeline: Timeline, absence: Absence) -> str:
    if absence.found:
        return "it is recounted once no other file of those minutes is lacking"
    if absence.file.kind == "list" and absence.end:
        return _LOST_LIST
    if absence.file.kind == "books":
        return "it holds rates and invoices, and can't be given up; bring back a holder, or put it back from a backup"
    if _needs_operator(timeline, absence):
        return (
            "bring back a node that holds it, or put it back from a backup; "
            f"failing that, `kestrel cluster accept-loss {absence.file.name}` gives it up"
        )
    if absence.file.bucket and not absence.accepted:
        return "that ends by itself once the bucket supplies the file; if its object is lost, put it back from a backup"
    return "it is being made up for"


def describe_absences(timeline: Timeline) -> list[str]:
    """For status. Files that can be given up come first, since the others may stay absent until they are."""

    def rank(each: Absence) -> tuple[bool, bool]:
        return each.found or not _needs_operator(timeline, each), each.file.kind in ("books", "list")

    alarms = []
    for each in sorted(timeline.absent.values(), key=rank):
        if not each.settled:
            effects = ["late events there wait"] if each.held and not each.accepted else []
            if each.uncounted_from < each.end:
                effects.append(f"its windows from {format_minute(each.uncounted_from)} on have no counts")
            alarms.append("; ".join([str(each), *effects, advise(timeline, each)]))
    more = len(alarms) - DESCRIBED
    return alarms[:DESCRIBED] + ([f"{more:,} more files can't be read"] if more > 0 else [])
