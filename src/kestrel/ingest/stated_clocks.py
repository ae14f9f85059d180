"""Clients state their clocks in the header `Date`. That helps leaders to tell downtime from wrong clocks.

Whoever leads partition 0 collects what they state, for the leaders that doubt a long gap.
"""

import asyncio
from calendar import timegm
from email.utils import parsedate_to_datetime

from msgspec import Struct
from msgspec.structs import replace

from kestrel.cluster.leaders import Leaders
from kestrel.errors import KestrelError
from kestrel.log.logtime import LEAP_MS
from kestrel.times import now_ms
from kestrel.topics import topic

_EVERY_S = 1.0


@topic(0x8030CE96)
class Stated(Struct, frozen=True):
    """What clients' clocks have shown beside a gateway's."""

    far_behind: bool = False
    alike: bool = False
    """Only refused senders set these two, since only they can hold a partition up."""
    client_ms: int = 0
    """Of all the times that any clients have stated, the nearest to the gateway's."""


def nearest_to_now(*times_ms: int) -> int:
    now = now_ms()
    return min(times_ms, key=lambda time_ms: abs(time_ms - now))


class StatedClocks:
    def __init__(self, leaders: Leaders) -> None:
        self._leaders, self._stated, self._heard = leaders, Stated(), asyncio.Event()

    def note(self, date: str) -> None:
        """For a sender whose events were refused. If it repeats one batch, its events show no time."""
        if stated_ms := _parse(date):
            behind_ms, stated = now_ms() - stated_ms, self._stated
            far_behind, alike = stated.far_behind or behind_ms > LEAP_MS, stated.alike or abs(behind_ms) <= LEAP_MS
            self._stated = replace(stated, far_behind=far_behind, alike=alike)
            self._note_time(stated_ms)

    def note_any_client(self, date: str) -> None:
        self._note_time(_parse(date))

    def _note_time(self, stated_ms: int) -> None:
        if stated_ms:
            self._stated = replace(self._stated, client_ms=nearest_to_now(stated_ms, self._stated.client_ms))
            self._heard.set()

    async def run(self) -> None:
        while await self._heard.wait():
            stated, self._stated = self._stated, Stated()
            self._heard.clear()
            try:
                await self._leaders.call(0, stated, type(None))
            except KestrelError:  # The client may have come before there was a leader, and may not come again.
                self._note_time(stated.client_ms if abs(stated.client_ms - now_ms()) <= LEAP_MS else 0)
            await asyncio.sleep(_EVERY_S)


def _parse(date: str) -> int:
    """0 if it can't be read. It is only a hint, and no reason to refuse a request."""
    try:
        return 1000 * timegm(parsedate_to_datetime(date).utctimetuple())
    except (ValueError, OverflowError):
        return 0
