"""Holds back, at the gateway, the long reads of an advertiser that its leader has begun to refuse.

A busy leader's refusal can take longer than the second within which it is due. So the gateway passes on about as many
reads as it has had answers in the last second, and refuses the others by its own clock.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass, field
from typing import TypeVar

from kestrel import limits, metrics
from kestrel.errors import Overloaded
from kestrel.load.overload import REFUSE_AFTER_S
from kestrel.serving.admission import LAST_REFUSAL_S
from kestrel.workers.fair import LAST_RESORT_S, Haste

T = TypeVar("T")

LEAST_RUNNING, MOST_RUNNING = 1, limits.WAITING_READS_EACH // 8
_RECENT_S = 1.0
_HELD_S = 1.0
"""After the last refusal."""
_TIMER_ERROR_S = 0.005
CROWD = 16


@dataclass(slots=True)
class _Advertiser:
    kinds: dict[Hashable, "_Reads"] = field(default_factory=dict)
    present: int = 0


@dataclass(slots=True)
class _Reads:
    """One advertiser's, of one kind."""

    advertiser: _Advertiser
    running: int = 0
    held_until: float = -math.inf
    answered: deque[float] = field(default_factory=lambda: deque(maxlen=MOST_RUNNING - LEAST_RUNNING))
    owed: dict[asyncio.Future[None], None] = field(default_factory=dict)
    """Too old to be refused. They go first."""
    new: dict[asyncio.Future[None], None] = field(default_factory=dict)

    def has_room(self, now: float) -> bool:
        while self.answered and self.answered[0] < now - _RECENT_S:
            self.answered.popleft()
        is_held = now < self.held_until or self.new
        if self.owed:
            return self.running < MOST_RUNNING
        return not is_held or self.running < LEAST_RUNNING + len(self.answered)

    def hold(self) -> None:
        self.held_until = time.monotonic() + _HELD_S

    def pass_on(self) -> None:
        while (line := self.owed or self.new) and self.has_room(time.monotonic()):
            del line[turn := next(iter(line) if line is self.owed else reversed(line))]
            self.running += 1
            turn.set_result(None)

    def leave(self) -> None:
        self.running -= 1
        self.pass_on()

    async def enter(self, line: dict[asyncio.Future[None], None], seconds: float | None) -> bool:
        """Returns False if its turn has not come in that time."""
        line[turn := asyncio.get_running_loop().create_future()] = None
        self.pass_on()
        try:
            if not turn.done():
                await asyncio.wait([turn], timeout=seconds)
        except asyncio.CancelledError:
            if turn.done():
                self.leave()
            raise
        finally:
            line.pop(turn, None)
        return turn.done()


class Throttle:
    def __init__(self) -> None:
        self._advertisers: dict[str, _Advertiser] = {}

    async def run(self, name: str, kind: Hashable, read: Callable[[Haste], Awaitable[T]], arrived: float) -> T:
        """`arrived` is minus infinity for a reader that would rather wait for ever."""
        advertiser = self._advertisers.setdefault(name, _Advertiser())
        reads = advertiser.kinds.setdefault(kind, _Reads(advertiser))
        advertiser.present += 1
        try:
            return await _in_time(reads, read, arrived)
        finally:
            advertiser.present -= 1
            if not advertiser.present:
                self._advertisers.pop(name).kinds.clear()


async def _in_time(reads: _Reads, read: Callable[[Haste], Awaitable[T]], arrived: float) -> T:
    """A read whose refusal comes too late to be passed on is tried again."""
    is_retry = False
    while True:
        is_owed = await _enter(reads, arrived) or is_retry
        now = time.monotonic()
        is_heavy = now < reads.held_until or reads.advertiser.present > CROWD
        try:
            answer = await read(Haste(is_heavy, now - arrived if is_owed else 0.0))
            reads.answered.append(time.monotonic())
            return answer
        except Overloaded as error:
            refusal = str(error)  # The error itself would make a cycle with this frame.
            reads.hold()
        finally:
            reads.leave()
        await asyncio.sleep(max(0.0, arrived + REFUSE_AFTER_S + _TIMER_ERROR_S - time.monotonic()))
        waited_s = time.monotonic() - arrived
        if waited_s < LAST_REFUSAL_S or (limits.READ_WAIT_S if is_retry else LAST_RESORT_S) < waited_s < math.inf:
            raise Overloaded(refusal)
        await asyncio.sleep(REFUSE_AFTER_S * is_retry)
        is_retry = True


async def _enter(reads: _Reads, arrived: float) -> bool:
    """Returns whether it has waited past the time for a refusal."""
    if reads.has_room(now := time.monotonic()) and not (reads.owed or reads.new):
        reads.running += 1
        return False
    may_wait = now < arrived + LAST_REFUSAL_S
    if may_wait and await reads.enter(reads.new, arrived + REFUSE_AFTER_S + _TIMER_ERROR_S - now):
        return False
    left_s = None if arrived == -math.inf else arrived + LAST_RESORT_S - time.monotonic()
    if time.monotonic() >= arrived + LAST_REFUSAL_S and await reads.enter(reads.owed, left_s):
        return True
    reads.hold()
    metrics.REFUSED_READS.inc()
    raise Overloaded("this advertiser asks for long reads faster than they can be answered; try again shortly")
