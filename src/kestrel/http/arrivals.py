"""What has newly arrived waits here, unparsed, with one budget of the loop's time. Pure: the caller supplies the clock.

In a queue that is served oldest first, every client may have timed out by its turn, and then none is ever served. So
light clients go first, and then the newest. A write that has waited too long gets a 429, which costs a fifth as much.
See `journal/floods.md` and `live-before-backlogs.md`.
"""

import asyncio
import bisect
import math
import time
from collections.abc import Callable, Hashable
from operator import attrgetter

from msgspec import Struct

from kestrel.load.overload import CROWD, EARLIEST_REFUSAL_S, REFUSE_AFTER_S, TARGET_S

_SHORTEST_SLICE_S, SLICE_S = TARGET_S / 10, TARGET_S / 2
_URGENT_S = 4 * TARGET_S
"""Accepting and refusing have a deadline. Up to this, each gets as long as the loop's other work took."""
_LEAST_SHARE = 1 / 32
"""Of the time that other work takes, heavy newcomers get this much however slow the loop is."""
_FLOOD_S = 1.0
"""Newcomers' refusals that go on for this long are a flood's, and all come early. A burst may still be served."""
_PACED_SHARE = 0.25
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
        return min(max((now - self.rested_at) / 2, _SHORTEST_SLICE_S), SLICE_S)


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
    """Its three lines take turns, so that no crowd can shut the others out."""

    def __init__(self, clock: Callable[[], float], call_later: Callable[[float, Callable[[], None]], object]) -> None:
        self._clock, self._call_later = clock, call_later
        self._writes = Line()
        """Of open connections."""
        self._patient = Line()
        """Reads. None is refused here: its client would stay and ask again, and once parsed it is known."""
        self._newcomers = Line()
        """New connections' first writes, and heavy readers' long reads. Heavy clients' get only the time to spare."""
        self._readers = Line()
        """Only counts."""
        self._share, self._planned, self._count = Share(), False, 0
        self._rested_at, self._accepting_s = -math.inf, 0.0
        self._other_s = self._slowest_s = 0.0
        """What the loop's other work took in its last iteration, and in the slowest of the recent ones."""
        self._refusing_since = self._refused_at = -math.inf
        self.is_gated = False
        """The listener accepts only as many as are served."""
        self.saving_s: Callable[[], float] = float
        """How long an overloaded node now takes to answer a request that it has admitted. Otherwise 0."""
        self.is_starved: Callable[[], bool] = lambda: False
        """Whether the processes that would serve a crowd of readers take the core that this one needs."""

    def __len__(self) -> int:
        return self._count

    @property
    def newcomers(self) -> int:
        return len(self._newcomers)

    def paces_readers(self) -> bool:
        return len(self._patient.heavy) > CROWD and self.is_starved()

    def count_read(self, reader: Hashable) -> bool:
        """Returns whether that reader is heavy."""
        return self._readers.count(reader, self._clock())

    def add(self, take: Take, is_patient: bool, waited_s: float, client: Hashable = None) -> None:
        self._join(self._patient if is_patient else self._writes, take, waited_s, client)

    def add_newcomer(self, take: Take, waited_s: float, client: Hashable) -> None:
        self._join(self._newcomers, take, waited_s, client)

    def accepting_s(self) -> float:
        """For how long the listener may accept in this iteration."""
        return min(max(self._other_s if self._planned else 0.0, SLICE_S), _URGENT_S)

    def note_accepting(self, seconds: float) -> None:
        """Time that the crowd itself takes is no reason to serve less of it, or it would never get smaller."""
        self._accepting_s += seconds

    def serve(self) -> None:
        """Gives open connections' requests a slice of time. A pass that has read some calls it at once."""
        if self._count > len(self._newcomers):
            self._serve_open()

    def _join(self, line: Line, take: Take, waited_s: float, client: Hashable) -> None:
        now = self._clock()
        line.add(Arrival(now - waited_s, take, client), now)
        self._count += 1
        if not self._planned:
            self._plan(0.0)

    def _plan(self, delay_s: float) -> None:
        self._planned, self._rested_at, self._accepting_s = True, self._clock() + delay_s, 0.0
        self._call_later(delay_s, self._serve_as_planned)

    def _serve_as_planned(self) -> None:
        self._other_s = other_s = max(0.0, self._clock() - self._rested_at - self._accepting_s)
        self._slowest_s = max(other_s, self._slowest_s - other_s / 4)
        saving_s, is_paced = 0.0 if self.is_gated else self.saving_s(), self.paces_readers()
        try:
            slice_s = self._serve_open()
            self._serve_newcomers(saving_s)
            urgent_s = min(max(slice_s, other_s + self._accepting_s), _URGENT_S)
            reading_s = (urgent_s if len(self._patient) > _MOSTLY_GONE else slice_s) * (_PACED_SHARE if is_paced else 1)
            self._take_overdue(self._patient, reading_s, EARLIEST_REFUSAL_S)  # Its handler needs time to refuse it.
            self._refuse_overdue(urgent_s)
        finally:
            self._planned, self._share.rested_at = False, self._clock()
            # An overdue crowd is refused as it is accepted, and so waits only in the kernel.
            if self._count or self._clock() < self._refused_at + _FLOOD_S:
                may_admit = self._newcomers.light or self._is_in_time(saving_s, self._clock())
                can_go_on = self._writes or (self._patient and not is_paced) or may_admit
                self._plan(0.0 if can_go_on or self._patient.light else SLICE_S)

    def _serve_open(self) -> float:
        """Returns the length of its slice."""
        clock, is_paced, has_more = self._clock, self.paces_readers(), True
        slice_s = self._share.slice_s(began := clock())
        while has_more:
            has_more = self._take(self._writes.pop_newest())
            has_more |= self._take(self._patient.pop_newest(is_paced))
            if clock() >= began + slice_s:
                break
        self._share.rested_at = clock()
        return slice_s

    def _is_in_time(self, saving_s: float, now: float) -> bool:
        """Whether the newest heavy newcomer would be answered within a second, even if saving took twice as long."""
        heavy = self._newcomers.heavy
        return bool(heavy) and (not saving_s or now - heavy[-1].at < 2 * (REFUSE_AFTER_S - saving_s))

    def _serve_newcomers(self, saving_s: float) -> None:
        now = began = self._clock()
        spare_s = SLICE_S if self.is_gated else max(TARGET_S - self._slowest_s, _LEAST_SHARE * self._other_s)
        while now < began + SLICE_S and (
            self._newcomers.has_light() or (now < began + spare_s and self._is_in_time(saving_s, now))
        ):
            self._take(self._newcomers.pop_newest())
            now = self._clock()

    def _refuse_overdue(self, slice_s: float) -> None:
        """A slow loop refuses earlier, so that a stall makes no refusal late."""
        now = self._clock()
        patience_s = max(EARLIEST_REFUSAL_S, REFUSE_AFTER_S - 2 * max(0.0, self._slowest_s - TARGET_S))
        self._take_overdue(self._writes, slice_s, patience_s, refusing=True)
        is_flooded = self._refusing_since + _FLOOD_S < self._refused_at > now - _FLOOD_S and not self.is_gated
        if self._take_overdue(self._newcomers, _URGENT_S, EARLIEST_REFUSAL_S if is_flooded else patience_s, True):
            self._refusing_since = now if now > self._refused_at + _FLOOD_S else self._refusing_since
            self._refused_at = now

    def _take_overdue(self, line: Line, slice_s: float, patience_s: float, refusing: bool = False) -> bool:
        """Returns whether there were any."""
        began, before = self._clock(), self._count
        while self._clock() < began + slice_s and self._take(line.pop_older(began - patience_s), refusing):
            pass
        return self._count < before

    def _take(self, arrival: Arrival | None, refusing: bool = False) -> bool:
        if arrival is not None:
            self._count -= 1
            arrival.take(refusing)
        return arrival is not None


def arrivals_on_running_loop() -> Arrivals:
    return Arrivals(time.monotonic, lambda delay_s, serve: asyncio.get_running_loop().call_later(delay_s, serve))


def client_of(request: bytes) -> bytes:
    """The end of its token. That is unchecked, and only decides the order."""
    end = request.find(b"\r", request.find(b"earer ", 0, 4096))
    return request[end - 16 : end]
