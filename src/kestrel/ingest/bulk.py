"""Which long bodies a gateway reads, which wait unread, and which are refused. Pure: the caller supplies the time.

Reading a long body costs too much to do for one that will be refused. So it is admitted by its head, and keeps a place
in the window from then until its events are saved. See `journal/admitting-long-bodies.md`.
"""

import math
from dataclasses import dataclass

from kestrel import metrics
from kestrel.errors import Overloaded
from kestrel.http.api import Upload
from kestrel.ingest.bodies import BUSY
from kestrel.load.fair import FairQueue
from kestrel.load.overload import REFUSE_AFTER_S, patience_s

READING_S = 0.25
"""After this long, a body that is waiting for its sender loses its place. It needs another once it is whole."""
_SHED, _BUSY = metrics.SHED_REQUESTS.labels("large_bodies"), Overloaded(BUSY)


@dataclass(slots=True)
class _Place:
    work: int
    granted_at: float
    upload: Upload | None
    """Until its body is whole."""
    is_extra: bool


class Bulk:
    def __init__(self) -> None:
        self._waiting = FairQueue[tuple[Upload, int]]()
        self._places: dict[int, _Place] = {}
        """By connection."""
        self._work = self._waiting_work = 0
        self._refused_at = -math.inf

    @property
    def has_waiting(self) -> bool:
        return bool(self._waiting)

    @property
    def asked_work(self) -> int:
        """Of the bodies that have a place, and of those that wait for one."""
        return self._work + self._waiting_work

    def is_overloaded(self, now: float) -> bool:
        return now < self._refused_at + 2 * REFUSE_AFTER_S

    def add(self, upload: Upload, work: int, now: float) -> None:
        origin, connection = upload.head.sender
        self._waiting.add((upload, work), work, now - upload.waited_s(), connection, origin)
        self._waiting_work += work

    def admit(self, window: float, least_bodies: int, now: float) -> None:
        """Lets bodies in, lightest sender first, until their work fills the window and there are at least so many."""
        while self._waiting and (self._work < window or len(self._places) < least_bodies):
            self._admit_next(now)

    def admit_light(self, now: float) -> None:
        """A backlog's bodies may keep their places for longer than others can wait. So light senders share one more."""
        if self._waiting and not any(place.is_extra for place in self._places.values()):
            upload, work = self._waiting.peek()
            if self._waiting.is_light(upload.head.sender.origin, work):
                self._admit_next(now, is_extra=True)

    def _admit_next(self, now: float, is_extra: bool = False) -> None:
        upload, work = self._waiting.take()
        self._waiting_work -= work
        if upload.is_over or (self.is_overloaded(now) and upload.has_left()):
            refuse(upload)
        else:
            self.release(connection := upload.head.sender.connection)
            self._places[connection] = _Place(work, now, upload, is_extra)
            self._work += work
            upload.proceed()

    def drop_stalled(self, now: float) -> None:
        """Slow and lost senders must shut nobody out."""
        for connection, place in list(self._places.items()):
            if (upload := place.upload) is not None and (
                upload.is_over or (now > place.granted_at + READING_S and not upload.has_unread_input())
            ):
                self.release(connection)

    def refuse_overdue(self, now: float, slack_s: float = 0.0) -> None:
        due_before = now - patience_s(REFUSE_AFTER_S, len(self._waiting), slack_s)
        for (upload, work), _ in self._waiting.older_than(due_before):
            self._waiting_work -= work
            self._refused_at = now
            refuse(upload)

    def claim(self, connection: int, work: int) -> bool:
        """Whether this connection's body, which is now whole, has a place. It then keeps that until `release`."""
        if (place := self._places.get(connection)) is not None:
            self._work += work - place.work
            place.work, place.upload = work, None
        return place is not None

    def shrink(self, connection: int, work: int) -> int:
        """Leaves its place at most this much work. Returns how much that frees."""
        if (place := self._places.get(connection)) is None or (freed := place.work - work) <= 0:
            return 0
        place.work, self._work = work, self._work - freed
        return freed

    def release(self, connection: int) -> int:
        """Returns the work of its place, or 0 if it had none."""
        work = place.work if (place := self._places.pop(connection, None)) else 0
        self._work -= work
        return work


def refuse(upload: Upload) -> None:
    if upload.is_held:
        _SHED.inc()
        upload.refuse(_BUSY)
