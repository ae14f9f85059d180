"""Clients state their clocks in the header `Date`. That helps leaders to tell downtime from wrong clocks.

Partition 0's replicas each collect what they state, for the leaders that doubt a long gap.
"""

import asyncio
import math
from calendar import timegm
from collections import deque
from collections.abc import Iterable
from email.utils import parsedate_to_datetime
from typing import Annotated

from msgspec import Struct
from msgspec.structs import replace

from kestrel import levels
from kestrel.cluster.leaders import Routing
from kestrel.errors import KestrelError
from kestrel.log.logtime import HEARSAY_S, LEAP_MS, SENDERS_HEEDED_S, SENDERS_SILENT_S
from kestrel.log.timing import Now
from kestrel.net.rpc import Network
from kestrel.settings import MINUTE_MS
from kestrel.times import now_ms
from kestrel.topics import topic

_EVERY_S, _TIMEOUT_S = 1.0, 2.0
_SLOW_CLOCKS = 16


@topic(0x8030CE96)
class Stated(Struct, frozen=True):
    """What clients' clocks have shown beside a gateway's."""

    far_behind: bool = False
    alike: bool = False
    """Only refused senders set these two, since only their events can be kept waiting by what they state."""
    client_ms: int = 0
    """Of all the times that any clients have stated, the nearest to the gateway's."""
    behind_ms: Annotated[tuple[int, ...], levels.Since(8, ignorable=True)] = ()
    """Those that were far behind the gateway's, one for each minute."""


class ClientClocks:
    """What a replica of partition 0 has collected. Pure."""

    def __init__(self) -> None:
        self._nearest_ms = 0
        self._behind: dict[int, tuple[int, float]] = {}
        """By how many minutes a clock is behind: what it would show at an uptime of 0, and when it was stated."""
        self._senders: deque[tuple[int, float]] = deque()
        self._far_behind_at = self._alike_at = -math.inf

    def hear(self, stated: Stated, log_time: int, now: Now) -> None:
        self._nearest_ms = _nearest(now.wall_ms, self._nearest_ms, stated.client_ms)
        self._far_behind_at = now.monotonic if stated.far_behind else self._far_behind_at
        self._alike_at = now.monotonic if stated.alike else self._alike_at
        for time_ms in *stated.behind_ms, stated.client_ms:
            if _speaks_against(time_ms, log_time, now):
                self._behind[(now.wall_ms - time_ms) // MINUTE_MS] = time_ms - int(1000 * now.uptime), now.monotonic

    def hear_of_senders(self, time_ms: int, now: Now) -> None:
        """Some partition's live events show that time."""
        self._senders.append((time_ms, now.monotonic))

    def confirm(self, claimed: int, log_time: int, now: Now) -> bool:
        """A client may share the nodes' wrong clock, so its word counts only if no other speaks against it."""
        return abs(claimed - self._nearest_ms) <= LEAP_MS and not self._stated_against(log_time, now)

    def contradiction(self, log_time: int, now: Now) -> int:
        """0 if no client speaks against the nodes' clocks. Otherwise the time to which log time may follow events."""
        while self._senders and self._senders[0][1] < now.monotonic - HEARSAY_S:
            self._senders.popleft()
        shown = [time_ms for time_ms, _ in self._senders]
        if stated := self._stated_against(log_time, now):
            do_all_differ = self._alike_at < now.monotonic - SENDERS_SILENT_S <= self._far_behind_at
            shown += stated if do_all_differ else [now.wall_ms]
        return min(shown, default=0)

    def _stated_against(self, log_time: int, now: Now) -> list[int]:
        """A client states its clock seldom, so what it has stated counts for as long as senders are heeded."""
        self._behind = {key: each for key, each in self._behind.items() if now.monotonic < each[1] + SENDERS_HEEDED_S}
        times = (booted_ms + int(1000 * now.uptime) for booted_ms, _ in self._behind.values())
        return [time_ms for time_ms in times if _speaks_against(time_ms, log_time, now)]


def _speaks_against(time_ms: int, log_time: int, now: Now) -> bool:
    """A clock that is far behind the log is simply wrong."""
    return max(1, log_time - LEAP_MS) <= time_ms < now.wall_ms - LEAP_MS


def _nearest(now: int, *times_ms: int) -> int:
    return min(times_ms, key=lambda time_ms: abs(time_ms - now))


class StatedClocks:
    """A gateway's side."""

    def __init__(self, view: Routing, network: Network) -> None:
        self._view, self._network, self._stated, self._heard = view, network, Stated(), asyncio.Event()

    def note(self, date: str) -> None:
        """For a sender whose events were refused. If it repeats one batch, its events show no time."""
        if stated_ms := _parse(date):
            behind_ms, stated = now_ms() - stated_ms, self._stated
            far_behind, alike = stated.far_behind or behind_ms > LEAP_MS, stated.alike or abs(behind_ms) <= LEAP_MS
            self._stated = replace(stated, far_behind=far_behind, alike=alike)
            self._note_times([stated_ms])

    def note_any_client(self, date: str) -> None:
        self._note_times([_parse(date)])

    def _note_times(self, times_ms: Iterable[int]) -> None:
        now = now_ms()
        for time_ms in filter(None, times_ms):
            behind = {each // MINUTE_MS: each for each in (*self._stated.behind_ms, time_ms) if each < now - LEAP_MS}
            nearest, latest = _nearest(now, time_ms, self._stated.client_ms), sorted(behind.values())[-_SLOW_CLOCKS:]
            self._stated = replace(self._stated, client_ms=nearest, behind_ms=tuple(latest))
            self._heard.set()

    async def run(self) -> None:
        while await self._heard.wait():
            stated, self._stated = self._stated, Stated()
            self._heard.clear()
            replicas = route.nodes if (route := self._view.routes.get(0)) else ()
            told = await asyncio.gather(*(self._tell(name, stated) for name in replicas))
            if 2 * sum(told) <= len(told):  # A client may come before the other nodes have started, and only once.
                self._note_times([stated.client_ms, *stated.behind_ms])
            await asyncio.sleep(_EVERY_S)

    async def _tell(self, name: str, stated: Stated) -> bool:
        try:
            await self._network.call(name, stated, type(None), _TIMEOUT_S)
        except KestrelError:
            return False
        return True


def _parse(date: str) -> int:
    """0 if it can't be read. It is only a hint, and no reason to refuse a request."""
    try:
        return 1000 * timegm(parsedate_to_datetime(date).utctimetuple())
    except (ValueError, OverflowError):
        return 0
