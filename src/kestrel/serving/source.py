"""Chooses the replica that answers a read: the confirmed leader, or else any that has reached the reader's cursor."""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Iterable
from functools import lru_cache
from typing import TYPE_CHECKING, Any, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from kestrel.cluster.leaders import RETRY_S
from kestrel.errors import Invalid, KestrelError, NotLeader, Overloaded, Unavailable
from kestrel.serving import riding
from kestrel.serving.host import Asker, Host
from kestrel.serving.render import Watermark
from kestrel.serving.windows import counting
from kestrel.stripes.survivors import check_recalled
from kestrel.timeline.stripes import home_of
from kestrel.times import uptime
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.counting.fold import Fold
    from kestrel.partition.home import Home

T = TypeVar("T")

# These apply for as long as the leader shows that it still leads.
READ_TIMEOUT_S = 120.0
AUDIT_TIMEOUT_S = 6 * 3600.0

PATIENCE_S = 3.0
"""How long a read waits for a takeover, and for a replica."""
DOUBT_S = 0.25
"""A leader that has not answered for this long is checked, and again as often."""
_CONFIRM_TIMEOUT_S = 0.4
_HUNG_S = 2.0
"""A worker that has been silent for less may be waiting for the bucket, as any other replica's would."""
_LOOK_EVERY_S = 0.1
_TRIPS_IN_ROUND = 5
"""A round of a spread partition takes three round trips, and some work."""
_NO_QUORUM = "has no leader with a quorum"
_checks: dict[Hashable, asyncio.Task[bool | None]] = {}
"""The checks of leaders that are under way."""
_unconfirmed: dict[Hashable, tuple[float, float]] = {}
"""From when until when checks have been made, of which none has succeeded."""


class Leaderless(Unavailable):
    """No node that may answer is in reach."""


class CursorAhead(Unavailable):
    title = "Cursor ahead of the log"

    def __init__(self, cursor: int) -> None:
        super().__init__(
            f"cursor {cursor} is not in this advertiser's log. It came from another advertiser or cluster, or the "
            "cluster was restored from a backup or lost records: discard it and what it showed, "
            "then ask again without `after`"
        )


class Read(Struct, frozen=True, kw_only=True):
    """What every request for counts states."""

    partition: int
    at_least: int | None = None
    """Set when any replica that has reached this position may answer. Otherwise only the leader may."""


@topic(0x25531886)
class Confirm(Struct, frozen=True):
    """Checks a leader. Its reply says whether the workers that read counts are moving."""

    partition: int


@topic(0x7C1E94A3)
class Vouch(Struct, frozen=True):
    """A leader whose workers hang replies with its confirmed `Watermark`. Any other raises `Unavailable`."""

    partition: int


def parse_cursor(text: str | None) -> int | None:
    if text is not None and not (text.isascii() and text.isdigit() and len(text) <= 18):
        raise Invalid(f"after {text[:64]!r} is not a cursor; give the `cursor` of an earlier answer, or 0")
    return None if text is None else int(text)


def is_lost(cursor: int, mark: Watermark) -> bool:
    return any(after < cursor < before for after, before in mark.lost)


def check_cursor(partition: int, cursor: int | None, mark: Watermark) -> None:
    """Raises unless an answer from `mark` continues what the reader has seen."""
    if cursor is not None and cursor > mark.position and mark.age_ms is None:
        raise unanswered(f"partition {partition} {_NO_QUORUM}", cursor)
    if cursor is not None and (cursor > mark.position or is_lost(cursor, mark)):
        raise CursorAhead(cursor)


def check_open(node: Host) -> None:
    """Until a restore has finished, a partition may be empty, and its zeros would be wrong."""
    if node.closed:
        raise Unavailable(node.closed)


def install(node: Host) -> None:
    @lru_cache(maxsize=1)
    def have_stalled(_: float) -> bool:
        """A look reads several files in /proc. Every gateway asks a slow leader, which would make that slower still."""
        return node.workers.reads_have_stalled()

    async def confirm(request: Confirm) -> bool:
        """Across regions, two rounds take longer than a gateway waits. So it is enough that they keep ending."""
        partition = node.leading(request.partition)
        is_spread = bool(partition.timeline.spread.stripes)
        is_on_time = is_spread and partition.rounds.waited_s() < _TRIPS_IN_ROUND * node.view.distances.farthest_s
        await confirmed(node, request.partition, only_leadership=is_on_time)
        return not have_stalled(asyncio.get_running_loop().time() // _LOOK_EVERY_S)

    async def vouch(request: Vouch) -> Watermark:
        if not node.workers.reads_have_stalled(_HUNG_S):
            raise Unavailable(f"node {node.name} can still answer by itself")
        return watermark(await confirmed(node, request.partition))

    node.network.handle(Confirm, confirm)
    node.network.handle(Vouch, vouch)


async def confirmed(node: Host, number: int, only_leadership: bool = False, may_ride: bool = False) -> Home:
    """The partition, once it is known to hold everything that was committed before this call. See `riding.py`."""
    partition = node.leading(number)
    try:
        if not (may_ride and await riding.is_confirmed_by_next_entry(partition)):
            await (partition.confirm_leadership() if only_leadership else partition.confirm())
        check_recalled(partition)
    except Unavailable as error:
        raise NotLeader(str(error)) from error
    return partition


async def partition_for(node: Host, read: Read, end: int, may_ride: bool = False) -> Home:
    """The local replica, if it may answer `read` for the minutes before `end`."""
    check_open(node)
    if read.at_least is None:
        return await confirmed(node, read.partition, may_ride=may_ride)
    partition = node.homes.get(read.partition)
    if partition is None or partition.timeline.position < max(1, read.at_least):
        raise Unavailable(f"node {node.name} has not reached cursor {read.at_least}")
    if partition.fold is None and end > partition.timeline.exact_until:
        await partition.warm()
    return partition


def fold_of(partition: Home) -> Fold:
    return counting(partition.fold)


def watermark(partition: Home, read: Read | None = None) -> Watermark:
    check_recalled(partition)
    timeline = partition.timeline
    age_ms = partition.age_ms() if partition.leading and (read is None or read.at_least is None) else None
    is_replaying = timeline.replay is not None and not timeline.replay.catches_up
    lost, replayed = tuple(timeline.lost), timeline.last_replay - is_replaying
    reach = timeline.position, timeline.time, timeline.exact_until, timeline.counts_floor
    return Watermark(*reach, age_ms, lost, replayed, timeline.time - timeline.as_of, timeline.floor - reach[-1])


async def ask(
    node: Asker, read: Read, reply_type: type[T], after: int | None, dated: Callable[[T, Watermark], T] | None = None
) -> tuple[T, float]:
    """Returns the reply, and an `uptime` that lies before its snapshot.

    `dated` gives a follower's reply its age, from a watermark of the leader's that the follower has reached.
    """

    async def from_follower() -> tuple[T, float]:
        reply, mark, vouched_at = await _ask_followers(node, read, reply_type)
        return dated(reply, mark) if dated else reply, vouched_at

    async def fail_after(leaderless: Awaitable[bool]) -> tuple[T, float]:
        await leaderless
        raise unanswered(no_quorum(node, read.partition), after)

    async def instead() -> tuple[T, float]:
        """The call to the leader goes on meanwhile, or a busy leader would be given the same work twice."""
        leaderless = asyncio.create_task(_until_leaderless(node, read.partition, PATIENCE_S))
        try:
            if after is not None:
                with contextlib.suppress(Leaderless):
                    return await ask_replicas(node, read, reply_type, after, needs_worker=True, bulk=True), began
            else:
                return await _hedged(fail_after(leaderless), from_follower, 0)
            return await fail_after(leaderless)
        finally:
            leaderless.cancel()

    async def call() -> tuple[T, float]:
        return await node.leaders.call(read.partition, read, reply_type, READ_TIMEOUT_S, bulk=True), began

    leader, began = node.leaders.leader_of(read.partition), uptime()
    answer = await _hedged(call(), instead, 0 if is_doubted(node, read.partition, bulk=True) else DOUBT_S)
    if node.leaders.leader_of(read.partition) != leader and uptime() - began > 1:
        # The wait for the takeover would count towards the age of an answer that is in fact fresh.
        began = uptime()
        answer = await _hedged(call(), instead)
    return answer


async def _ask_followers(node: Asker, read: Read, reply_type: type[T]) -> tuple[T, Watermark, float]:
    """Ends only if the leader's workers hang. A follower at the leader's confirmed position then lacks nothing.

    Also returns the leader's watermark, and an `uptime` from before that.
    """
    while True:
        if not await _until_leaderless(node, read.partition, PATIENCE_S, or_stalled=True):
            await asyncio.sleep(DOUBT_S)
            continue
        with contextlib.suppress(Unavailable, Overloaded):
            began, mark = uptime(), await node.leaders.call(read.partition, Vouch(read.partition), Watermark)
            await asyncio.sleep(DOUBT_S)  # Followers learn of a commit with the leader's next message.
            route, read = node.view.routes.get(read.partition), replace(read, at_least=mark.position)
            followers = [name for name in route.nodes if name != route.leader] if route else []
            return await _first_reply(node, followers, read, reply_type, READ_TIMEOUT_S), mark, began
        await asyncio.sleep(DOUBT_S)


async def ask_leader(
    node: Asker,
    partition: int,
    request: Struct,
    reply_type: type[T],
    timeout: float = READ_TIMEOUT_S,
    repeat: bool = True,
) -> T:
    """For long work. It fails within seconds if there is no leader, whatever the timeout."""

    async def instead() -> T:
        await _until_leaderless(node, partition, PATIENCE_S)
        raise Leaderless(f"{no_quorum(node, partition)}; try again, or see /v1/status")

    return await _hedged(node.leaders.call(partition, request, reply_type, timeout, bulk=True, repeat=repeat), instead)


async def _hedged(call: Awaitable[T], instead: Callable[[], Coroutine[Any, Any, T]], after_s: float = DOUBT_S) -> T:
    """The outcome of `call`, or of `instead` if that ends first. Most calls end before it starts, and need no task."""
    loop, hedges, ended = asyncio.get_running_loop(), list[asyncio.Task[T]](), False

    def start() -> None:
        hedges.append(loop.create_task(instead()))
        hedges[0].add_done_callback(interrupt)

    def interrupt(hedge: asyncio.Task[T]) -> None:
        if not hedge.cancelled():
            hedge.exception()  # It may never be asked for.
            if not ended:
                deadline.reschedule(0)

    timer = loop.call_later(after_s, start)
    try:
        async with asyncio.timeout(None) as deadline:
            return await call
    except TimeoutError:
        return hedges[0].result()
    finally:
        ended = True
        timer.cancel()
        for hedge in hedges:
            hedge.cancel()


def no_quorum(node: Asker, partition: int) -> str:
    """Says why a read got no answer. A reader can't tell a silent home from one that is waiting for a stripe."""
    if any(log != partition and home_of(log) == partition for log in node.view.routes):
        return f"partition {partition} or one of its stripes {_NO_QUORUM} (status says which)"
    return f"partition {partition} {_NO_QUORUM}"


def unanswered(cause: str, after: int | None) -> Unavailable:
    if after is None:
        advice = "; try again, or add after=CURSOR (after=0 if you have seen nothing) to accept an answer marked stale"
    else:
        advice = f", and no replica in reach could answer from cursor {after} on; keep what you have and try again"
    return Unavailable(cause + advice)


async def ask_replicas(
    node: Asker, read: Read, reply_type: type[T], at_least: int, needs_worker: bool = False, bulk: bool = False
) -> T:
    """Waits until the leader is in doubt. Then asks every replica at once, so that paused ones cost no time.

    `bulk` names the connection by which the leader was asked. Either may be dead while the other works.
    """
    patience = 0 if is_doubted(node, read.partition, bulk) else _CONFIRM_TIMEOUT_S
    await _until_leaderless(node, read.partition, patience, needs_worker, bulk)
    route, read = node.view.routes.get(read.partition), replace(read, at_least=at_least)
    return await _first_reply(node, route.nodes if route else (), read, reply_type, PATIENCE_S)


async def _first_reply(node: Asker, names: Iterable[str], read: Read, reply_type: type[T], timeout: float) -> T:
    calls = [asyncio.create_task(node.network.call(name, read, reply_type, timeout, bulk=True)) for name in names]
    try:
        for call in asyncio.as_completed(calls):
            with contextlib.suppress(Unavailable):
                return await call
        raise Leaderless("no replica could answer")
    finally:
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)


def _key_of(node: Asker, partition: int, bulk: bool = False) -> Hashable:
    return asyncio.get_running_loop(), id(node.leaders), partition, bulk


def is_doubted(node: Asker, partition: int, bulk: bool = False) -> bool:
    """Whether earlier reads have just waited in vain for the leader to confirm itself, so that the next needn't.

    With `bulk`, a wait by that connection counts too.
    """
    since, until = _unconfirmed.get(_key_of(node, partition, bulk), (math.inf, math.inf))
    is_silent = since + _CONFIRM_TIMEOUT_S <= time.monotonic() <= until + DOUBT_S
    return is_silent or (bulk and is_doubted(node, partition))


async def _until_leaderless(
    node: Asker, partition: int, patience: float, or_stalled: bool = False, bulk: bool = False
) -> bool:
    """A slow answer may be a heavy one, so only a failed check says that the leader is gone.

    All reads that wait share one check, or a busy leader would get several more calls a second for each.
    Returns whether it is only the leader's workers that have stalled.
    """
    key = _key_of(node, partition, bulk)

    async def check() -> bool | None:
        """The leader's reply, or None."""
        since, until = _unconfirmed.get(key, (0.0, -math.inf))
        since = since if time.monotonic() <= until + DOUBT_S else time.monotonic()
        _unconfirmed[key], has_failed = (since, math.inf), False
        try:
            return await node.leaders.call(partition, Confirm(partition), bool, PATIENCE_S, bulk=bulk)
        except KestrelError:
            has_failed = True
            await asyncio.sleep(RETRY_S)
            return None
        finally:
            del _checks[key], _unconfirmed[key]
            if has_failed:
                _unconfirmed[key] = since, time.monotonic()

    def shared_check() -> asyncio.Task[bool | None]:
        if key not in _checks:
            _checks[key] = asyncio.create_task(check())
        return _checks[key]

    with contextlib.suppress(TimeoutError):
        while True:
            async with asyncio.timeout(patience):
                while (is_moving := await asyncio.shield(shared_check())) is None:
                    pass
            if or_stalled and not is_moving:
                return True
            await asyncio.sleep(DOUBT_S)
    return False
