"""New requests wait here for the parser, and new TLS connections for their handshake. The newest go first.

In a queue that is served oldest first, every client may have timed out by its turn, and then none is ever served. So
a request that has waited too long gets a 429, which costs less. A read never does: its client would stay and ask again,
and once parsed it is known. See `journal/bugs/bug-111-timeout-storm.md`.
"""

import asyncio
import bisect
import math
import time
from collections.abc import Callable, Hashable
from operator import attrgetter

from msgspec import Struct

from kestrel.overload import REFUSE_AFTER_S, TARGET_S

_SHORTEST_SLICE_S, _LONGEST_SLICE_S = TARGET_S / 10, TARGET_S / 2
_REFUSING_S = 4 * TARGET_S
"""Refusals have a deadline, so up to this they get as long as all else took."""
_BRISK_S = 0.1
"""Refusals begin earlier by as much as an iteration of the loop takes beyond this."""
_CROWD, _PACED_SHARE = 100, 0.25
_MOSTLY_GONE = 5000
"""In so long a line the oldest have left, and hold descriptors."""
_LIGHT_COUNT, _HALVING_S = 32, 0.5
"""A client is heavy above about so many arrivals a second."""

Take = Callable[[bool], None]
"""Its argument says whether to refuse."""


class Arrival(Struct):
    at: float
    take: Take
    client: Hashable


_AT = attrgetter("at")


class Share:
    """Work that could fill the loop gets half as long as all else took since its last slice, within bounds.

    So a busy loop gives it its part, and in an otherwise idle one it holds up no answer for long.
    """

    def __init__(self) -> None:
        self.rested_at = -math.inf

    def slice_s(self, now: float) -> float:
        return min(max((now - self.rested_at) / 2, _SHORTEST_SLICE_S), _LONGEST_SLICE_S)


class Line:
    """Arrivals of one kind, by time. Those of light clients go first."""

    def __init__(self) -> None:
        self.light: list[Arrival] = []
        self.heavy: list[Arrival] = []
        self._counts: dict[Hashable, int] = {}
        self._halve_at = -math.inf

    def __len__(self) -> int:
        return len(self.light) + len(self.heavy)

    def add(self, arrival: Arrival, now: float) -> None:
        bisect.insort(self.heavy if self.count(arrival.client, now) else self.light, arrival, key=_AT)

    def count(self, client: Hashable, now: float) -> bool:
        """Notes an arrival, and returns whether its client is heavy."""
        if now > self._halve_at:
            is_recent = now < self._halve_at + 2 * _HALVING_S
            self._counts = {each: count // 2 for each, count in self._counts.items() if count > 1 and is_recent}
            self._halve_at = now + _HALVING_S
        self._counts[client] = count = self._counts.get(client, 0) + 1
        return count > _LIGHT_COUNT

    def make_heavy(self, client: Hashable) -> None:
        """For the next 8 s, which outlasts a sender's time-out."""
        self._counts[client] = _LIGHT_COUNT << 16

    def is_heavy(self, client: Hashable) -> bool:
        return self._counts.get(client, 0) > _LIGHT_COUNT

    def has_light(self) -> bool:
        while self.light and self.is_heavy(self.light[-1].client):
            bisect.insort(self.heavy, self.light.pop(), key=_AT)
        return bool(self.light)

    def pop_newest(self, only_light: bool = False) -> Arrival | None:
        queue = self.light if self.has_light() or only_light else self.heavy
        return queue.pop() if queue else None

    def pop_older(self, moment: float) -> Arrival | None:
        for queue in self.light, self.heavy:
            if queue and queue[0].at < moment:
                return queue.pop(0)
        return None


class Arrivals:
    def __init__(self, clock: Callable[[], float], call_later: Callable[[float, Callable[[], None]], object]) -> None:
        self._clock, self._call_later = clock, call_later
        self._writes, self._patient = Line(), Line()
        """They take turns, so that no crowd can shut the others out."""
        self._readers = Line()
        """Only counts."""
        self._refused_at = -math.inf
        self._share, self._planned, self._count = Share(), False, 0
        self.is_starved: Callable[[], bool] = lambda: False
        """Whether the processes that would serve a crowd of readers take the core that this one needs."""

    def __len__(self) -> int:
        return self._count

    def paces_readers(self) -> bool:
        return len(self._patient.heavy) > _CROWD and self.is_starved()

    def count_read(self, reader: Hashable) -> bool:
        """Returns whether that reader is heavy."""
        return self._readers.count(reader, self._clock())

    def add(self, take: Take, is_patient: bool, waited_s: float, client: Hashable = None) -> None:
        """A patient one is never refused."""
        now = self._clock()
        line = self._patient if is_patient else self._writes
        line.add(Arrival(now - waited_s, take, client), now)
        self._refused_at = self._refused_at if self._count else now
        self._count += 1
        self._plan(0)

    def serve(self, is_planned: bool = False) -> None:
        """Takes a slice of time for the newest. Once in each iteration, it takes others for the overdue."""
        if not self:
            return
        clock = self._clock
        slice_s, has_more = self._share.slice_s(began := clock()), True
        is_paced = self.paces_readers()
        while has_more:
            has_more = self._take(self._writes.pop_newest())
            has_more |= self._take(self._patient.pop_newest(is_paced))
            if clock() >= began + slice_s:
                break
        if is_planned:
            urgent_s = min(max(slice_s, began - self._refused_at), _REFUSING_S)
            reading_s = (urgent_s if len(self._patient) > _MOSTLY_GONE else slice_s) * (_PACED_SHARE if is_paced else 1)
            # A read needs the rest of its time to be refused by its handler.
            early_s = min(max(0.0, began - self._refused_at - _BRISK_S), REFUSE_AFTER_S / 2)
            self._take_overdue(self._patient, reading_s, REFUSE_AFTER_S / 2, False)
            self._take_overdue(self._writes, urgent_s, REFUSE_AFTER_S - early_s, True)
            self._refused_at = clock()
        self._share.rested_at = clock()
        if self:
            self._plan(0 if has_more else _LONGEST_SLICE_S)

    def _take_overdue(self, line: Line, slice_s: float, patience_s: float, refusing: bool) -> None:
        until = self._clock() + slice_s
        while (now := self._clock()) < until:
            if not self._take(line.pop_older(now - patience_s), refusing):
                break

    def _take(self, arrival: Arrival | None, refusing: bool = False) -> bool:
        if arrival is not None:
            self._count -= 1
            arrival.take(refusing)
        return arrival is not None

    def _plan(self, delay_s: float) -> None:
        if not self._planned:
            self._planned = True
            self._call_later(delay_s, self._serve_as_planned)

    def _serve_as_planned(self) -> None:
        self._planned = False
        self.serve(is_planned=True)


def arrivals_on_running_loop() -> Arrivals:
    return Arrivals(time.monotonic, lambda delay_s, serve: asyncio.get_running_loop().call_later(delay_s, serve))


def client_of(request: bytes) -> bytes:
    """The end of its token. That is unchecked, and only decides the order."""
    end = request.find(b"\r", request.find(b"earer ", 0, 4096))
    return request[end - 16 : end]
