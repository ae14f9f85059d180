"""The home's side of a step. Each shard archives its own part, and the home joins the parts into one `Cutover`."""

from __future__ import annotations

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Iterable, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from kestrel.cluster import layouts
from kestrel.counting.shares import Share
from kestrel.errors import Unavailable
from kestrel.partition.home import Home
from kestrel.slowpath.archiver import Archiver
from kestrel.slowpath.host import Host
from kestrel.slowpath.remote_archiver import RemoteArchiver
from kestrel.slowpath.step import NeedsOlderFiles, Placed, Sealing, Step
from kestrel.slowpath.unpublished import Unpublished
from kestrel.storage.missing import Fetching
from kestrel.storage.wal import Located
from kestrel.timeline.absences import joined
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Cutover, Sealed, SealedStripes
from kestrel.timeline.revisions import ADVERTISERS
from kestrel.timeline.timeline import Timeline

T = TypeVar("T")

_AMENDED_RUNS = 64
"""For each advertiser. With more, its one range in `Cutover.amended` has to do."""


async def all_of(work: Iterable[Awaitable[T]]) -> list[T]:
    """The first error cancels the rest."""
    if not (tasks := [asyncio.ensure_future(each) for each in work]):
        return []
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


class Parts:
    """One step's parts as they come in. A shard begins its part once it has written those of the steps before."""

    def __init__(self, node: Host, earlier: Iterable[Parts] = ()) -> None:
        self.unpublished = Unpublished(node)
        self.archivers: dict[int, RemoteArchiver] = {}
        """Those that did the stripes' parts, by log."""
        self._written: dict[int, asyncio.Future[Cutover]] = defaultdict(asyncio.Future)
        self._earlier = [each._written for each in earlier]

    async def written(self, log: int) -> Cutover:
        """The files may have no copies yet."""
        return await asyncio.shield(self._written[log])

    async def written_before(self, log: int) -> list[Cutover]:
        return [await asyncio.shield(each[log]) for each in self._earlier]

    def note_written(self, log: int, part: Cutover) -> None:
        if not self._written[log].done():
            self._written[log].set_result(part)


async def run_part(archiver: Archiver, timeline: Timeline, step: Step, parts: Parts) -> Cutover:
    if earlier := await parts.written_before(step.partition):
        step = step.with_files(timeline, earlier=earlier)
    while True:
        try:
            return await archiver.archive(step, parts.unpublished, partial(parts.note_written, step.partition))
        except NeedsOlderFiles as error:
            step = step.with_files(timeline, error.minutes, earlier)
        except Fetching:
            if not (timeline.closings and step.may_defer):
                raise
            step = replace(step, defers=True)


async def run_parts(node: Host, timeline: Timeline, step: Step, parts: Parts) -> list[Cutover]:
    """Those of the stripes. `step` is the home's own part."""
    for stripe in timeline.spread.archiving.stripes:
        # A step would pass over those events, and their cursors and receipts would then look sound.
        if layouts.has_ended(node.view.documents, stripe.number) and stripe.lost_by_dropping(stripe.gathered):
            raise Unavailable(f"log {stripe.number} is gone, and the next round has yet to note its events as lost")
    own = [(archiver, _part(timeline, step, index)) for index, archiver in _standing(node, timeline, step.after)]
    parts.archivers = {archiver.stripe: archiver for archiver, _ in own}
    return await all_of(run_part(archiver, timeline, part, parts) for archiver, part in own)


async def written_by_stripes(node: Host, timeline: Timeline, parts: Parts) -> list[FileRef]:
    logs = [archiver.stripe for _, archiver in _standing(node, timeline)]
    return [file for log in logs for file in (await parts.written(log)).files]


def _standing(node: Host, timeline: Timeline, after: int = 0) -> list[tuple[int, RemoteArchiver]]:
    """The stripes, with their indexes. A home that has lost records may have stripes whose logs are deleted.

    Their next parts begin at the home's position `after`, or else at the archive's end.
    """
    era = timeline.spread.archiving
    taken = [each for each in timeline.spread.rounds_of(era) if each.position <= after]
    starts = [through for through, _ in taken[-1].stretches] if taken else [each.archived for each in era.stripes]
    return [
        (index, RemoteArchiver(node, timeline, stripe.number, starts[index]))
        for index, stripe in enumerate(era.stripes)
        if not layouts.has_ended(node.view.documents, stripe.number)
    ]


def _part(timeline: Timeline, step: Step, index: int) -> Step:
    stripes, stretches = (era := timeline.spread.archiving).stripes, []
    for each in timeline.spread.rounds_of(era):
        through, events = each.stretches[index]
        if step.after < each.position <= step.through and events:
            first = each.position - sum(later for _, later in each.stretches[index:])
            stretches.append(Placed(through, first, events))
    stripe, lineage = stripes[index], timeline.lineage((index, len(stripes)))
    own = replace(step, partition=stripe.number, close_until=step.closed_until, entries=Located(), lineage=lineage)
    return replace(own, stretches=tuple(stretches), may_lack_events=stripe.broken).with_files(timeline)


def join(own: Cutover, parts: Sequence[Cutover]) -> Cutover:
    """Adds the stripes' parts to the home's."""
    if not parts:
        return own
    minutes, held = defaultdict[str, list[tuple[int, int]]](list), dict(own.held)
    for part in own, *parts:
        for advertiser, covering in part.amended.items():
            minutes[advertiser] += part.amended_runs.get(advertiser, (covering,))
        for name, (ends, advertisers) in part.held.items():
            known = held.get(name, ((), ()))
            held[name] = tuple(sorted({*known[0], *ends})), tuple(sorted({*known[1], *advertisers}))
    runs = {advertiser: tuple(joined(each)) for advertiser, each in minutes.items()}
    return replace(
        own,
        files=tuple(file for part in (own, *parts) for file in part.files),
        amended={advertiser: (each[0][0], each[-1][1]) for advertiser, each in runs.items()},
        amended_runs={advertiser: each for advertiser, each in runs.items() if 1 < len(each) <= _AMENDED_RUNS},
        held=held,
        held_in_stripes={end: place for part in parts for end, place in part.held_in_stripes.items()},
        advertisers=tuple(sorted({name for part in (own, *parts) for name in part.advertisers})[:ADVERTISERS]),
    )


async def seal_parts(node: Host, home: Home, own: Archiver, step: Step, parts: Parts) -> None:
    """Publishes a run for each shard that has enough ids: first the home's, and then the stripes' together."""
    timeline, closed_until = home.timeline, home.timeline.exact_until
    through, until = timeline.archived, timeline.settings.generation(closed_until)

    def sealing(log: int, share: Share | None = None) -> Sealing:
        after, since = timeline.unsealed(share)
        return Sealing(log, after, through, since, until, closed_until, step.schedule, share)

    if run := await own.seal(sealing(home.number)):
        await home.propose(Sealed(run))
    stripes = timeline.spread.archiving.stripes
    seals = [
        parts.archivers.get(each.stripe, each).seal(sealing(each.stripe, (index, len(stripes))))
        for index, each in _standing(node, timeline)
    ]
    if runs := tuple(filter(None, await all_of(seals))):
        await home.propose(SealedStripes(runs))
