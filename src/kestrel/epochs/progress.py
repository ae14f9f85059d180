"""What a leader tells a gateway about an epoch, and about its archive."""

from __future__ import annotations

import asyncio
import contextlib
from bisect import bisect_right
from collections.abc import Iterable
from functools import partial
from itertools import accumulate, chain

from msgspec import Struct, json

from kestrel.archive.sharing import ARCHIVE_PERIOD
from kestrel.cluster import changes
from kestrel.counting.epoch import Exemption, without_reports
from kestrel.epochs import beside_replay, orders
from kestrel.epochs.catching_up import missed_since
from kestrel.epochs.following import ENFORCING, ReplayFollower
from kestrel.epochs.host import Host
from kestrel.epochs.orders import Order
from kestrel.epochs.retention import forgone_until
from kestrel.epochs.staging import DUTY
from kestrel.epochs.undo import Beginnings
from kestrel.errors import Conflict, Unavailable
from kestrel.files.slices import in_slices, summaries
from kestrel.partition.home import RECOUNTING, Home
from kestrel.serving.source import confirmed
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.timeline.epochs import Replay
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute, now_ms
from kestrel.topics import topic
from kestrel.troubles import DutyState

ASK_S = 1.0


@topic(0xB5CCA71E)
class AskProgress(Struct):
    partition: int
    epochs: list[tuple[int, bool, bool]]
    """Each one's number, whether it replays, and whether it is activated."""


class Progress(Struct, array_like=True, gc=False):
    events_done: int = 0
    events_total: int = 0
    staged: bool = False
    finished: bool = False
    switch_after: int = 0
    """The log time at which the last window of the old epoch closes."""
    waiting: str = ""
    failure: str = ""
    answered: bool = True
    catching_up: bool = False
    """It is recounting the windows that closed during the activation."""
    start: int | None = None
    """The first minute that it has governed."""
    until: int | None = None
    """The first minute that a newer epoch has."""


@topic(0x765E5F31)
class AskTime(Struct):
    partition: int


@topic(0x01A645B4)
class AskListlessSince(Struct):
    partition: int


@topic(0x94BA2280)
class AskForgone(Struct):
    partition: int
    epoch: int


@topic(0xF545D66E)
class AskOpen(Struct):
    partition: int


@topic(0xB8CAD8A7)
class AskFiles(Struct):
    partition: int


@topic(0x3649FA3A)
class AskBeginnings(Struct):
    partition: int


@topic(0x764CC225)
class AskExemptions(Struct):
    partition: int
    epoch: int


def install(node: Host) -> None:
    node.network.handle(AskBeginnings, partial(_beginnings, node))
    node.network.handle(AskTime, partial(_time, node))
    node.network.handle(AskExemptions, partial(_exemptions, node))
    node.network.handle(AskProgress, partial(_progress, node))
    node.network.handle(AskListlessSince, partial(_listless_since, node))
    node.network.handle(AskOpen, partial(_first_open, node))
    node.network.handle(AskForgone, partial(_forgone, node))
    node.network.handle(AskFiles, partial(_files, node))


async def _progress(node: Host, request: AskProgress) -> list[Progress]:
    partition = node.leading(request.partition)
    await partition.confirm()
    await summaries(partition.timeline.table, _extent, "archive")
    began, found = partition.timeline.beginnings(), []
    numbers = sorted(began)
    earliest = [*accumulate((began[number] for number in reversed(numbers)), min)][::-1]
    for number, replays, activated in request.epochs:
        found.append(progress := _progress_of(partition, number, replays, activated))
        order = orders.known(node.view, number) if progress.finished else None
        if order and (partition.timeline.lost or not order.ended):
            try:
                progress.catching_up = missed_since(partition, order) is not None
            except Unavailable:  # It has missed minutes, and can't tell at present whether it has the rules for them.
                progress.catching_up = True
            if progress.catching_up:
                progress.waiting = _catch_up_obstacle(partition)
        progress.start = began.get(number)
        progress.until = earliest[newer] if (newer := bisect_right(numbers, number)) < len(numbers) else None
    return found


def _catch_up_obstacle(partition: Home) -> str:
    if (replay := partition.timeline.replay) is None or replay.catches_up:
        return ""
    return partition.trouble.get(beside_replay.DUTY, "")


def _progress_of(partition: Home, number: int, replays: bool, activated: bool) -> Progress:
    timeline, replay = partition.timeline, partition.timeline.replay
    progress = Progress(staged=not replays or number <= timeline.last_replay)
    progress.finished = timeline.has_finished(number, replays)
    duties = [ENFORCING, RECOUNTING] if timeline.pending and timeline.pending.epoch.number == number else []
    if activated and not duties and number > timeline.in_force.number:
        duties = [ENFORCING]
    if replays and number > timeline.last_replay:
        duties.insert(0, DUTY)
    if replays and replay and replay.epoch.number == number:
        duties.insert(0, DUTY)
        progress.staged = bool(replay.rounds) or not replay.gaps()
        progress.events_done = progress.events_total = replay.events
        if not progress.staged:
            progress.events_total = max(replay.events, _events_to_replay(timeline, replay))
        if replay.governs is not None and timeline.exact_until < replay.governs:
            progress.switch_after = replay.governs * MINUTE_MS + timeline.settings.lateness_ms
    elif replays and number == timeline.last_replay:
        progress.events_done = progress.events_total = timeline.replayed_events
    for duty in partition.trouble.keys() & duties:
        if partition.trouble.state_of(duty) is DutyState.FAILING:
            progress.failure = partition.trouble[duty]
        else:
            progress.waiting = partition.trouble[duty]
    return progress


def _events_to_replay(timeline: Timeline, replay: Replay) -> int:
    """An estimate: a file that the replay's start cuts through counts in proportion."""
    through = replay.through if replay.done else timeline.archived
    total = 0
    for day in timeline.table.days("archive"):
        start, first, rows = day.summary(_extent)
        if replay.start <= start and first <= through:
            total += rows
        elif start + ARCHIVE_PERIOD > replay.start:
            files = [file for file in day.files.values() if file.first <= through and file.end > replay.start]
            total += sum(f.rows * (f.end - max(f.start, replay.start)) // (f.end - f.start) for f in files)
    return total


def _extent(files: Iterable[FileRef]) -> tuple[int, int, int]:
    """The earliest minute, the highest first position, and the records."""
    starts, firsts, rows = zip(*((file.start, file.first, file.rows) for file in files), strict=True)
    return min(starts), max(firsts), sum(rows)


async def _files(node: Host, request: AskFiles) -> bytes:
    """The items of a JSON array."""
    days = (await confirmed(node, request.partition)).timeline.table.days("archive")
    files = [*chain.from_iterable(day.files.values() for day in days)]
    return b",".join([json.encode([*map(_describe_file, some)])[1:-1] async for some in in_slices(files, 256)])


def _describe_file(file: FileRef) -> dict[str, object]:
    return {
        "name": file.name,
        "bytes": file.size,
        "records": file.rows,
        "from": format_minute(file.start),
        "to": format_minute(file.end),
        "holders": file.holders,
        "object": f"{file.bucket}/{file.name}" if file.bucket else None,
    }


async def _time(node: Host, request: AskTime) -> int:
    return (await confirmed(node, request.partition)).timeline.time


async def _first_open(node: Host, request: AskOpen) -> int:
    return (await confirmed(node, request.partition)).timeline.closed_until


async def _forgone(node: Host, request: AskForgone) -> int:
    timeline, order = (await confirmed(node, request.partition)).timeline, orders.known(node.view, request.epoch)
    if order is None or order.replay_from is None:
        return forgone_until(timeline, request.epoch, END_OF_TIME)
    start = order.past[request.partition].start if order.past else order.replay_from
    return forgone_until(timeline, request.epoch, start)


async def require_staged_minutes(node: Host, number: int) -> None:
    """An operator activates what a preview has shown. Raises `Unavailable` unless every partition answers."""
    if until := max(await node.leaders.each(lambda partition: AskForgone(partition, number), int)):
        raise Conflict(
            f"epoch {number} has lost its minutes before {format_minute(until)}, since they expired, "
            "so invoices would not get its whole credit; cancel it, and order it again for the minutes that are left"
        )


async def with_open_minutes(node: Host, order: Order) -> Order:
    """For an order that is being activated. A partition that doesn't answer is taken to be as far as any other."""
    if not order.activated or order.history_only:
        return order

    async def ask(partition: int) -> int:
        with contextlib.suppress(Unavailable):
            return await node.leaders.call(partition, AskOpen(partition), int, ASK_S)
        return 0

    answers = await asyncio.gather(*map(ask, range(node.view.settings.partitions)))
    if not any(answers):  # The order may be what frees the cluster.
        answers = [_first_open_by_clock(node)]
    minutes = [each or max(answers) for each in answers]
    if order.replay_from is not None and order.replay_from <= min(minutes):
        return order
    return orders.with_open_from(order, minutes)


def _first_open_by_clock(node: Host) -> int:
    """Never one that is known to have closed, whatever this clock shows or the lateness has become."""
    now = node.api.now_ms() if node.api else now_ms()
    closed = [partition.timeline.closed_until for partition in node.partitions.values()]
    return max(changes.in_force(node.view).closed_until(now), changes.closed_at_last_change(node.view, now), *closed)


async def _listless_since(node: Host, request: AskListlessSince) -> int:
    """The first minute that is owed counts for lack of a list. Retention waits there, and only a replay may free it."""
    absent = node.leading(request.partition).timeline.absent.values()
    return min((each.start for each in absent if each.file.kind == "list" and each.owes_counts), default=END_OF_TIME)


async def _beginnings(node: Host, request: AskBeginnings) -> Beginnings:
    partition = await confirmed(node, request.partition)
    if owed := await ReplayFollower().owed_catch_up(node, partition):  # It will move that epoch's beginning.
        raise Unavailable(f"epoch {owed.epoch.number} has yet to recount the windows that closed during its activation")
    timeline = partition.timeline
    return Beginnings(timeline.floor, timeline.beginnings(), timeline.enforced, _expired_counts_end(timeline))


def _expired_counts_end(timeline: Timeline) -> int:
    """Where the last counts end that have outlasted their raw records, or may have done so in the books."""
    if not timeline.counts_outlast:
        return 0
    filed = timeline.kept if timeline.books else 0
    return max([filed, *(end for _, end in timeline.counted_ranges(timeline.kept, timeline.floor))])


async def _exemptions(node: Host, request: AskExemptions) -> list[Exemption]:
    return without_reports((await confirmed(node, request.partition)).timeline.exempt.get(request.epoch, ()))
