"""A sender that repeats one refused batch shows no time by its events, so it states its clock in the header `Date`.

Whoever leads partition 0 collects that, for the leaders that doubt a long gap.
"""

import asyncio
import contextlib
from calendar import timegm
from email.utils import parsedate_to_datetime

from msgspec import Struct

from kestrel.cluster.leaders import Leaders
from kestrel.errors import KestrelError
from kestrel.log.logtime import LEAP_MS
from kestrel.times import now_ms
from kestrel.topics import topic

_EVERY_S = 1.0


@topic(0x8030CE96)
class Stated(Struct, frozen=True):
    """What refused senders' clocks have shown beside a gateway's."""

    far_behind: bool = False
    alike: bool = False


class StatedClocks:
    def __init__(self, leaders: Leaders) -> None:
        self._leaders, self._stated, self._heard = leaders, Stated(), asyncio.Event()

    def note(self, date: str) -> None:
        with contextlib.suppress(ValueError, OverflowError):  # It is only a hint, and no reason to reject events.
            behind_ms = now_ms() - 1000 * timegm(parsedate_to_datetime(date).utctimetuple())
            far_behind, alike = self._stated.far_behind, self._stated.alike
            self._stated = Stated(far_behind or behind_ms > LEAP_MS, alike or abs(behind_ms) <= LEAP_MS)
            self._heard.set()

    async def run(self) -> None:
        while await self._heard.wait():
            stated, self._stated = self._stated, Stated()
            self._heard.clear()
            with contextlib.suppress(KestrelError):
                await self._leaders.call(0, stated, type(None))
            await asyncio.sleep(_EVERY_S)
