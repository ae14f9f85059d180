"""Keeps an operator's write from landing after its client has given it up, and undoing a later one.

A handler reads the version of what it changes, passes that to `Precondition.require`, and writes by compare-and-swap.
It writes even if nothing changes, since only a new version voids the requests that are still on their way.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from kestrel import limits
from kestrel.errors import Conflict, Invalid, Outdated, Unavailable
from kestrel.hints import ASK_VERSION, IF_DONE, VERSION_HEADER

STALLED_S = 2.0
"""A write is refused if the process has stood still for this long since it arrived."""
ABANDONED_S = 0.5
"""Or if it is this old, and its client has closed the connection. A half-close looks the same, and is served sooner."""
DATED_BYTES = 16 * limits.KIB
"""The end of a longer body may wait at the client until the process reads again, so the kernel can't date it."""
_TICK_S = 0.2
_BACKLOG_S = 1.0
"""What is read this soon after a stall may have been sent at its start."""


class Delay(NamedTuple):
    """Of input that one of a gateway's processes passes to another."""

    waited_s: float = 0.0
    """Since the earliest time at which it may have reached the gateway."""
    stalled_s: float = 0.0
    """For how much of that wait one of the processes stood still."""


NO_DELAY = Delay()


class Stalls:
    """Measures how long the event loop has stood still."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self.clock = clock
        self._total_s = 0.0
        self._recent = deque([(-math.inf, -math.inf)], maxlen=math.ceil(STALLED_S / (2 * _TICK_S)) + 1)
        """Enough of them to add up to `STALLED_S`."""
        self._ticked_at, self._woke_at = math.inf, -math.inf

    async def run(self) -> None:
        while True:
            self.total_s()
            await asyncio.sleep(_TICK_S)

    def total_s(self) -> float:
        """It ticks too, because after a stall the loop reads its sockets before it runs its timers."""
        before, self._ticked_at = self._ticked_at, self.clock()
        if self._ticked_at - before > 2 * _TICK_S:
            self._total_s += self._ticked_at - before
            self._recent.append((before, self._ticked_at))
            if self._since_s(self._ticked_at - 2 * STALLED_S) >= STALLED_S:
                self._woke_at = self._ticked_at
        return self._total_s

    def woke_at(self) -> float:
        """When it last went on after stalls that took `STALLED_S` or more, within twice that time."""
        self.total_s()
        return self._woke_at

    def have_held_write(self, request: bytes, waited_s: float, delay: Delay = NO_DELAY) -> bool:
        """Even in a crowd it must then get its `Precondition`'s 503, which warns that it could undo a later one."""
        if request.startswith((b"GET ", b"POST /v1/events")):
            return False
        return delay.stalled_s >= STALLED_S or self.woke_at() > self.clock() - waited_s

    def date(self, waited_s: float, is_exact: bool) -> tuple[float, float]:
        """When a request that begins now arrived, and `total_s` at that time."""
        total_s, (start, end), arrived = self.total_s(), self._recent[-1], self.clock() - waited_s
        if not is_exact and arrived < end + _BACKLOG_S:
            arrived = min(arrived, start)
        return arrived, total_s - self._since_s(arrived)

    def backdate(self, delay: Delay) -> Delay:
        """For input that this process relayed to another. It may have lain unread through a stall before that."""
        self.total_s()
        read_at = (now := self.clock()) - delay.waited_s
        arrived = min([read_at, *(start for start, end in self._recent if read_at < end + _BACKLOG_S)])
        return Delay(now - arrived, delay.stalled_s)

    def add_to(self, delay: Delay) -> Delay:
        """Input that another process held may have been waiting for this one, as a write does behind a read."""
        self.total_s()
        return Delay(
            delay.waited_s, min(delay.waited_s, delay.stalled_s + self._since_s(self.clock() - delay.waited_s))
        )

    def _since_s(self, moment: float) -> float:
        return sum([end - max(start, moment) for start, end in self._recent if end > moment])


class Precondition:
    """The version that a write names. One that names none is bound to the version that is read while it is fresh."""

    def __init__(
        self,
        header: str | None,
        stalls: Stalls,
        waited_s: float,
        is_exact: bool,
        has_left: Callable[[], bool],
        delay: Delay = NO_DELAY,
    ) -> None:
        """`delay` is from before this process took the connection over."""
        self._named = header and header.strip()
        if self._named not in (None, ASK_VERSION, IF_DONE) and not (self._named and self._named.isdecimal()):
            raise Invalid(f"{VERSION_HEADER} must be the `version` of an earlier answer, or {ASK_VERSION} to learn it")
        self._stalls, self._has_left = stalls, has_left
        arrived, stalled_s = stalls.date(waited_s, is_exact)
        self._arrived = min(arrived, stalls.clock() - delay.waited_s)
        self._stalled_s = min(stalled_s, stalls.total_s() - delay.stalled_s)

    async def await_close(self) -> None:
        """A client's close travels behind its body, so after a wait it may be a moment away."""
        if self._named is None and self._stalls.clock() - self._arrived >= ABANDONED_S:
            await asyncio.sleep(limits.TRANSIT_S)

    def require_fresh(self) -> None:
        age_s = self._stalls.clock() - self._arrived
        if self._stalls.total_s() - self._stalled_s >= STALLED_S or (age_s >= ABANDONED_S and self._has_left()):
            raise Unavailable(
                f"this request may have waited {age_s:.1f} s in a stalled node, and could undo a later one; "
                "nothing was changed, so send it again if it is still meant"
            )

    def require(self, version: int, subject: str, is_done: bool = False) -> None:
        """`is_done` says that what the write asks for holds at this version."""
        if self._named is None:
            self.require_fresh()
        elif self._named == IF_DONE:
            if not is_done:
                raise not_done(subject)
        elif self._named != str(version):
            raise Outdated(
                f"the version of {subject} is {version}, not {self._named[:20]}; nothing was changed", version
            )


def not_done(subject: str) -> Conflict:
    return Conflict(
        f"another request has changed {subject} while the answer to this one was lost; "
        "look at the result, and repeat this one if it is still meant"
    )
