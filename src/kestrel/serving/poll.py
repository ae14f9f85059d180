"""Reads of recent minutes, which are answered from the cache."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from kestrel.errors import KestrelError
from kestrel.serving import source
from kestrel.serving.cache import Cache
from kestrel.serving.calendar import check_range
from kestrel.serving.messages import Subject
from kestrel.serving.render import Moment
from kestrel.serving.windows import check_kept

MOST_WINDOWS = 180
Minutes = range


def polled_minutes(start: int, end: int) -> range | None:
    """None unless a cache can hold them."""
    check_range(start, end)
    return range(start, end) if 0 < end - start <= MOST_WINDOWS else None


class Question(NamedTuple):
    """What stays the same each time that a dashboard polls."""

    advertiser: str
    partition: int
    subject: Subject
    minutes: range


Outcome = bytes | KestrelError | None
"""None: the cache can't answer, so ask a replica."""


@dataclass(slots=True, eq=False)
class Poll:
    partition: int
    subject: Subject
    minutes: range
    after: int | None
    respond: Callable[[Outcome], None]
    arrived: float

    def answer(self, cache: Cache, moment: Moment) -> int | None:
        """Responds from the cache's position, and returns the size. None if a window is unknown."""
        mark, minutes = moment.mark, self.minutes
        try:
            if self.after is not None and (self.after > mark.position or mark.lost):
                source.check_cursor(self.partition, self.after, mark)
            if minutes.start < mark.floor or cache.outline.absent:
                check_kept(mark.floor, minutes.start)
                cache.outline.check_counted(minutes.start, minutes.stop)
            windows = cache.answer(view := cache.view(self.subject), minutes).text(cache.open_version)
        except KestrelError as error:
            self.fail(error)
            return 0
        except KeyError:
            return None
        self.respond(b"".join((view.opening, moment.fields(time.monotonic()), windows, b"]}")))
        return len(windows)

    def fail(self, error: KestrelError) -> None:
        self.respond(error)

    def pass_on(self) -> None:
        self.respond(None)
