"""New requests wait here for the parser, and new TLS connections for their handshake. The newest go first.

In a queue that is served oldest first, every client may have timed out by its turn, and then none is ever served. So
a request that has waited too long gets a 429, which costs less. A read never does: its client would stay and ask again,
and once parsed it is known.
"""

import asyncio
import bisect
import math
import time
from collections.abc import Callable
from operator import itemgetter

from kestrel.overload import REFUSE_AFTER_S, TARGET_S

_SHORTEST_SLICE_S, _LONGEST_SLICE_S = TARGET_S / 10, 2 * TARGET_S

Take = Callable[[bool], None]
"""Its argument says whether to refuse."""


class Share:
    """Work that could fill the loop gets half as long as all else took since its last slice.

    So it keeps a third of a busy loop, and in an otherwise idle one it holds up no answer for long.
    """

    def __init__(self) -> None:
        self.rested_at = -math.inf

    def slice_s(self, now: float) -> float:
        return min(max((now - self.rested_at) / 2, _SHORTEST_SLICE_S), _LONGEST_SLICE_S)


class Arrivals:
    def __init__(self, clock: Callable[[], float], call_soon: Callable[[Callable[[], None]], object]) -> None:
        self._clock, self._call_soon = clock, call_soon
        self._queues: list[list[tuple[float, Take]]] = [[], []]
        """By time of arrival. Readers and all others take turns, so that a crowd of either can't shut the other out."""
        self._share, self._planned = Share(), False

    def __len__(self) -> int:
        return sum(map(len, self._queues))

    def add(self, take: Take, is_read: bool, waited_s: float) -> None:
        bisect.insort(self._queues[is_read], (self._clock() - waited_s, take), key=itemgetter(0))
        self._plan()

    def serve(self) -> None:
        """Takes a slice of time for the newest, and another for the overdue."""
        queues, clock = self._queues, self._clock
        if not any(queues):
            return
        slice_s = self._share.slice_s(clock())
        until = clock() + slice_s
        while any(queues) and clock() < until:
            for queue in filter(None, queues):
                queue.pop()[1](False)
        until = clock() + slice_s
        while (now := clock()) < until and (late := [each for each in queues if _is_overdue(each, now)]):
            for queue in late:
                queue.pop(0)[1](queue is queues[False])
        self._share.rested_at = clock()
        if any(queues):
            self._plan()

    def _plan(self) -> None:
        if not self._planned:
            self._planned = True
            self._call_soon(self._serve_as_planned)

    def _serve_as_planned(self) -> None:
        self._planned = False
        self.serve()


def arrivals_on_running_loop() -> Arrivals:
    return Arrivals(time.monotonic, lambda serve: asyncio.get_running_loop().call_soon(serve))


def _is_overdue(queue: list[tuple[float, Take]], now: float) -> bool:
    return bool(queue) and queue[0][0] < now - REFUSE_AFTER_S
