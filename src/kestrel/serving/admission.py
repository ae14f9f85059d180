"""Which reads a round starts, which wait, and which are refused. Pure: the caller supplies the time.

Each round starts a fixed quantum of work, and the loop does all other work before the next. So reads get the CPU that
the process is given, and there is no rate to estimate. See `journal/reads-under-overload.md`.
"""

import math
from collections.abc import Callable
from typing import Protocol

from kestrel import metrics
from kestrel.errors import Overloaded
from kestrel.load.fair import FairQueue
from kestrel.load.overload import REFUSE_AFTER_S

QUANTUM = 2048
"""In small polls. It takes a core for about 70 ms."""
SHEDDING_PER_S = 15_000
"""While the machine sheds reads, they keep this many: about half a core, if its niceness gets it so much."""
LONG_READ = 16
"""What opening a stream costs, or a read that needs a replica's worker."""
FAIR_SHARE = 4 * LONG_READ
"""An advertiser that has lately asked for less is never refused. That costs nearly as much as an answer."""
LAST_REFUSAL_S = 0.7
"""A 429 is due within a second of its request. A read whose refusal would come later waits its turn instead."""
UNIT_BYTES = 16 * 1024
"""An answer costs a poll more for each of these."""


class Read(Protocol):
    @property
    def advertiser(self) -> str: ...

    @property
    def cost(self) -> int: ...

    @property
    def arrived(self) -> float: ...

    @property
    def begin(self) -> Callable[[], object]: ...

    @property
    def fail(self) -> Callable[[Overloaded], object]: ...


class Admission:
    def __init__(self, shedding_per_s: int = SHEDDING_PER_S) -> None:
        self._shedding_per_s = shedding_per_s
        self._waiting = FairQueue[Read]()
        self._room: float = QUANTUM
        self._filled_at = -math.inf

    def wait_s(self, now: float) -> float:
        return max(0.0, now - self._waiting.oldest_arrival())

    def offer(self, read: Read, now: float) -> bool:
        """Returns whether it has begun. If not, it waits for a round."""
        if self._room <= 0:
            self._waiting.add(read, read.cost, now if read.arrived == -math.inf else read.arrived, read.advertiser)
            return False
        self._room -= read.cost
        read.begin()
        return True

    def round(self, shedding: bool, unfinished: int, now: float) -> bool:
        """Begins the reads of the lightest advertisers, and refuses the heavy ones' overdue. Returns if any wait.

        `unfinished` is the cost of the reads that were begun earlier, and now wait only for the process.
        """
        earned = self._room + self._shedding_per_s * (now - self._filled_at) if shedding else QUANTUM
        self._room, self._filled_at, waiting = min(earned, QUANTUM - unfinished), now, self._waiting
        while waiting and self._room > 0:
            self._room -= (read := waiting.take()).cost
            read.begin()
        overdue = waiting.older_than(
            now - REFUSE_AFTER_S, spare=lambda read, used: used < FAIR_SHARE or now > read.arrived + LAST_REFUSAL_S
        )
        for read, _ in overdue:
            metrics.REFUSED_READS.inc()
            read.fail(Overloaded("this gateway is past its capacity, and serves first those who read least; try again"))
        return bool(waiting)
