"""Holds the events that a cluster did not take, by advertiser, so that they delay no other advertiser's."""

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from kestrel.client.backoff import Backoff
from kestrel.client.pieces import PieceSize
from kestrel.client.resting import advertiser_of
from kestrel.limits import EVENTS_IN_BODY
from kestrel.loading.loader import BODY_BYTES

T = TypeVar("T")
_OBJECT_BYTES = 500
"""With its origin, which must be small."""


@dataclass(slots=True)
class Held(Generic[T]):
    event: bytes
    advertiser: bytes
    origin: T

    @property
    def memory(self) -> int:
        return len(self.event) + _OBJECT_BYTES


@dataclass(slots=True)
class _Line(Generic[T]):
    waiting: deque[Held[T]] = field(default_factory=deque)
    backoff: Backoff = field(default_factory=Backoff)
    due: float = 0.0
    is_stuck: bool = False
    """Its last try saved nothing, so the next is of one event."""
    is_flowing: bool = False
    """Its last try left nothing over."""
    has_timed_out: bool = False
    """Only such lines share the size of a piece. The others may be of a sound partition, and don't wait for those."""
    in_flight: int = 0
    answers: int = 0

    @property
    def is_in_pieces(self) -> bool:
        return self.has_timed_out and not self.is_stuck


class Refused(Generic[T]):
    """Each advertiser's events leave in the order in which they came, and in one request at a time."""

    def __init__(self) -> None:
        self._lines: dict[bytes, _Line[T]] = {}
        """The one that has waited longest for a try is first."""
        self._size = PieceSize()
        """It leaves out the single events of stuck lines, or a dead partition would keep it small."""
        self.memory = 0

    def __bool__(self) -> bool:
        return bool(self._lines)

    def add(self, events: Iterable[tuple[bytes, T]], due: float) -> None:
        for event, origin in events:
            held = Held(event, advertiser_of(event), origin)
            if held.advertiser not in self._lines:
                self._lines[held.advertiser] = _Line(due=due)
            self._append(held)

    def join(self, events: list[bytes], origin_of: Callable[[int], T]) -> list[int]:
        """Takes the events whose advertisers already wait here. Returns the indexes of the others."""
        others = []
        for index, event in enumerate(events):
            if (advertiser := advertiser_of(event)) in self._lines:
                self._append(Held(event, advertiser, origin_of(index)))
            else:
                others.append(index)
        return others

    def ending(self, events: list[bytes]) -> Callable[[], bool] | None:
        """If the lines of some of these events are about to end, a test of whether their requests have been answered.

        Wait for that before `join`, or a busy advertiser would never leave its line.
        """
        lines = {name: line for name, line in self._lines.items() if line.is_flowing and not line.waiting}
        own = [lines[name] for name in lines.keys() & map(advertiser_of, events)] if lines else []
        before = [(line, line.answers) for line in own]
        return (lambda: all(line.answers > answers for line, answers in before)) if own else None

    def _append(self, held: Held[T]) -> None:
        self._lines[held.advertiser].waiting.append(held)
        self.memory += held.memory

    def take(self, now: float) -> list[Held[T]]:
        """One request's events, which must then be given to `settle`."""
        taken: list[Held[T]] = []
        room, places = BODY_BYTES, self._size.most
        for advertiser in [name for name, line in self._lines.items() if not line.in_flight and line.due <= now]:
            if room <= 0 or len(taken) == EVENTS_IN_BODY:
                break
            line = self._lines[advertiser]
            if not (most := 1 if line.is_stuck else places if line.has_timed_out else EVENTS_IN_BODY):
                continue
            self._lines[advertiser] = self._lines.pop(advertiser)
            while line.waiting and room > 0 and len(taken) < EVENTS_IN_BODY and line.in_flight < most:
                taken.append(held := line.waiting.popleft())
                room, line.in_flight = room - len(held.event) - 1, line.in_flight + 1
            places -= line.in_flight if line.is_in_pieces else 0
        return taken

    def settle(
        self, taken: list[Held[T]], left: Iterable[int], now: float, retry_after: float, timed_out: bool = False
    ) -> list[Held[T]]:
        """`left` has the indexes of those that need another try. Returns the others."""
        again = set(left)
        for index in again if timed_out else ():
            self._lines[taken[index].advertiser].has_timed_out = True
        if piece := {index for index, held in enumerate(taken) if self._lines[held.advertiser].is_in_pieces}:
            self._size.note(len(piece), len(piece & again), timed_out)
        ended = [held for index, held in enumerate(taken) if index not in again]
        self.memory -= sum(held.memory for held in ended)
        for index in sorted(again, reverse=True):
            self._lines[taken[index].advertiser].waiting.appendleft(taken[index])
        advanced, refused = {held.advertiser for held in ended}, {taken[index].advertiser for index in again}
        for advertiser in advanced | refused:
            line = self._lines[advertiser]
            line.in_flight, line.is_stuck, line.is_flowing = 0, advertiser not in advanced, advertiser not in refused
            line.answers += 1
            if not line.is_stuck:
                line.backoff.reset()
            if advertiser in refused:
                line.due = now + line.backoff.next_delay(retry_after)
            elif not line.waiting:
                del self._lines[advertiser]
        if not self._lines:
            self._size = PieceSize()
        return ended
