"""Shares a worker among its clients by the time that they use, whatever the number or size of their jobs."""

import asyncio
import math
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import NamedTuple

from kestrel import limits
from kestrel.errors import Overloaded
from kestrel.load.overload import REFUSE_AFTER_S

FEW_JOBS = 3
"""A client's first waiting jobs are refused only if it has a crowd."""
LAST_RESORT_S = 6.0
"""A job that is too old for a timely refusal is served, unless it is heavy and has had to wait this long."""
_UNTRIED_S = 0.15
"""A client without a turn so far is judged by the others' turns, up to this length."""
_HEAVY_WAIT_S = 0.5
_BURST_WAIT_S = 2.0
"""For a crowd that has the worker nearly to itself, and has lately lost no job. It is a burst so far, and no flood."""
_REFUSED_LATELY_S = 1.0
_HALVING_S = 0.1
"""While the worker is idle, its last jobs say less and less about the next."""
_REVIEW_S = REFUSE_AFTER_S / 2
_REFUSAL = "too many long reads are waiting, and this one's advertiser has the most; try again shortly"


class Haste(NamedTuple):
    """Of a job that had better be refused than wait long."""

    is_heavy: bool = False
    """Its client has a crowd, or has just been refused. Even its first job may then be refused."""
    overdue_s: float = 0.0
    """The age of a request that can no longer be refused in time."""


PROMPT = Haste()


@dataclass(slots=True, eq=False)
class _Share:
    used: float
    """Its virtual time: where it joined, plus the seconds for which it has held turns."""
    running: int = 0
    turn_s: float = 0.0
    """How long its recent turns took. Another client's say nothing about its jobs."""
    waiting: deque[asyncio.Future[None]] = field(default_factory=deque)
    prompt: dict[asyncio.Future[None], float] = field(default_factory=dict)
    """When each job with haste came."""
    heavy_at: float = -math.inf
    """When its last heavy job came. The first of a crowd don't know that they belong to one."""
    refused_at: float = -math.inf


class FairQueue:
    """Start-time fair queueing. A newcomer joins level with the client served last, and so goes next."""

    def __init__(self, slots: int, slots_each: int, clock: Callable[[], float] = time.monotonic) -> None:
        self._free, self._slots_each, self._clock = slots, slots_each, clock
        self._shares: dict[str, _Share] = {}
        self._now = 0.0
        self._running: dict[asyncio.Future[None], tuple[_Share, float]] = {}
        """Whose each turn is, and when it began."""
        self._slots, self._turn_s, self._ended_at = slots, 0.0, -math.inf
        self.waiting = 0
        self.waking: set[asyncio.Future[None]] = set()
        """The turns that are granted, and whose jobs have yet to notice."""

    @asynccontextmanager
    async def turn(
        self, client: str, prompt: Haste | None = None, ready: Callable[[], Awaitable[object]] | None = None
    ) -> AsyncIterator[None]:
        """A `prompt` job is refused if it would wait long. Its turn begins by awaiting `ready`, which is not timed."""
        if self._free == self._slots:
            self._turn_s *= 0.5 ** ((self._clock() - self._ended_at) / _HALVING_S)
        share = self._shares.get(client) or _Share(self._now)
        self._make_room(share)
        self._shares[client] = share
        if not share.running and not share.waiting:
            share.used = max(share.used, self._now)
        granted = asyncio.get_running_loop().create_future()
        share.waiting.append(granted)
        self.waiting += 1
        self._grant()
        began = review = None
        if prompt and not granted.done():
            share.prompt[granted] = came = self._clock() - prompt.overdue_s
            share.heavy_at = max(came, share.heavy_at) if prompt.is_heavy else share.heavy_at
            self._shed(share)
            # By then the running job may have shown itself to be long.
            review = asyncio.get_running_loop().call_later(_REVIEW_S, self._shed, share)
        try:
            await asyncio.shield(granted)
            self.waking.discard(granted)
            if ready is not None:
                await ready()
            self._running[granted] = share, (began := self._clock())
            yield
        finally:
            self.waking.discard(granted)
            share.prompt.pop(granted, None)
            if review:
                review.cancel()
            if began is not None:
                del self._running[granted]
                self._ended_at = self._clock()
                took_s = self._ended_at - began
                share.turn_s += (took_s - share.turn_s) / 4 if share.turn_s else took_s
                self._turn_s += (took_s - self._turn_s) / 4 if self._turn_s else took_s
            if not granted.done():
                share.waiting.remove(granted)
                self.waiting -= 1
            elif granted.exception() is None:
                share.used += 0 if began is None else self._clock() - began
                share.running -= 1
                self._free += 1
            del granted  # Its exception's traceback would keep all callers' data in a cycle.
            self._grant()
            if began is not None:
                for each in [each for each in self._shares.values() if len(each.waiting) > 1]:
                    self._shed(each)

    def _shed(self, share: _Share) -> None:
        """Refuses the client's newest jobs if they would wait too long, while they can still be told so in time."""
        now, running = self._clock(), self._running.values()
        rivals = self.waiting - len(share.waiting)
        recent_s = self._turn_s if rivals or self._free + share.running < self._slots else 0.0
        anyones_s = max([recent_s, *(now - began for _, began in running)])
        own_s = max(
            [share.turn_s or min(anyones_s, _UNTRIED_S), *(now - at for whose, at in running if whose is share)]
        )
        lengths = [len(each.waiting) for each in self._shares.values()]

        def is_too_long(own: int, is_heavy: bool) -> bool:
            if own <= FEW_JOBS and not is_heavy:
                return False
            rounds = max(own / self._slots_each, sum(min(length, own) for length in lengths) / self._slots)
            if not is_heavy:
                return rounds * own_s > limits.READ_WAIT_S
            is_burst = own > FEW_JOBS >= rivals and now > share.refused_at + _REFUSED_LATELY_S
            return rounds * max(own_s, recent_s) > (_BURST_WAIT_S if is_burst else _HEAVY_WAIT_S)

        for job in [*reversed(share.waiting)]:
            came = share.prompt.get(job, math.nan)
            own, is_heavy = len(share.waiting), came <= share.heavy_at
            if (now < came + REFUSE_AFTER_S and is_too_long(own, is_heavy)) or (
                now > came + LAST_RESORT_S and job is not share.waiting[0] and is_heavy
            ):
                share.waiting.remove(job)
                job.set_exception(Overloaded(_REFUSAL))
                share.refused_at = now
                self.waiting -= 1

    def _make_room(self, share: _Share) -> None:
        """When the queue is full, the client with the most jobs in it loses its newest."""
        if len(share.waiting) >= limits.WAITING_READS_EACH:
            share.refused_at = self._clock()
            raise Overloaded(_REFUSAL)
        if self.waiting >= limits.WAITING_READS:
            heaviest = max(self._shares.values(), key=lambda each: len(each.waiting))
            if len(heaviest.waiting) <= len(share.waiting) + 1:
                raise Overloaded(_REFUSAL)
            heaviest.waiting.pop().set_exception(Overloaded(_REFUSAL))
            self.waiting -= 1

    def _grant(self) -> None:
        while self._free:
            ready = (share for share in self._shares.values() if share.waiting and share.running < self._slots_each)
            if (share := min(ready, key=lambda share: share.used, default=None)) is None:
                # Nobody is being kept waiting, so what the idle have used no longer matters.
                self._forget_idle()
                return
            self._now = max(self._now, share.used)
            self._free -= 1
            self.waiting -= 1
            share.running += 1
            self.waking.add(granted := share.waiting.popleft())
            granted.set_result(None)
        if len(self._shares) > 2 * limits.WAITING_READS:
            self._forget_idle()

    def _forget_idle(self) -> None:
        self._shares = {client: share for client, share in self._shares.items() if share.running or share.waiting}
