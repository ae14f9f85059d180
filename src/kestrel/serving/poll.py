"""Reads of recent minutes, which are answered from the cache."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING

from msgspec import Struct

from kestrel import limits
from kestrel.errors import KestrelError
from kestrel.http.api import Waiter
from kestrel.http.messages import Request, Response, problem
from kestrel.serving import source
from kestrel.serving.admission import UNIT_BYTES
from kestrel.serving.cache import Cache
from kestrel.serving.messages import Subject
from kestrel.serving.render import Moment
from kestrel.serving.rendered import takes_gzip
from kestrel.serving.windows import check_kept
from kestrel.times import uptime

if TYPE_CHECKING:
    from kestrel.serving.polling import PollChannel

MOST_WINDOWS = 180
_PLAIN_BYTES = 1000
"""A shorter answer fits in one packet as it is."""
_GZIP_BYTES = 2 * limits.MIB
"""A longer one would hold up the loop. It comes from a replica, and is compressed in pieces."""


@dataclass(slots=True, eq=False)
class Question:
    """What stays the same each time that a dashboard polls."""

    request: Request
    advertiser: str
    subject: Subject
    minutes: range
    channel: PollChannel
    pass_on: Callable[[Poll], None]
    """For a poll that the cache can't answer, so that a replica must."""
    gzip: bool = False
    known_tags: bytes = b""
    cost: int = 1
    """Of its last answer."""

    def __post_init__(self) -> None:
        self.gzip = takes_gzip(self.request.headers.get("accept-encoding", ""))
        self.known_tags = self.request.headers.get("if-none-match", "").encode("latin-1")


class Poll(Struct, eq=False):
    """It waits for a round, during which the processor's caches lose it. So it is one small object."""

    question: Question
    after: int | None
    waiter: Waiter
    arrived: float
    is_unconfirmed: bool = False
    """Only a replica has let it pass, so its answer is stale even if the leader supplies the windows."""

    @property
    def advertiser(self) -> str:
        return self.question.advertiser

    @property
    def cost(self) -> int:
        return self.question.cost

    def begin(self) -> None:
        self.question.channel.add(self)

    def fail(self, error: KestrelError) -> None:
        self.waiter.respond(problem(error))

    def answer(self, cache: Cache, moment: Moment) -> bool:
        """Responds from the cache's position, unless a window is unknown."""
        mark, question = moment.mark, self.question
        minutes = question.minutes
        try:
            if self.after is not None and (self.after > mark.position or mark.lost):
                source.check_cursor(question.channel.partition, self.after, mark)
            check_kept(mark.floor, minutes.start)
            cache.outline.check_counted(minutes.start, minutes.stop)
            windows = cache.answer(view := cache.view(question.subject), minutes)
        except KestrelError as error:
            self.fail(error)
            return True
        except KeyError:
            return False
        question.cost = 1 + windows.size // UNIT_BYTES
        version = cache.open_version

        def stamp() -> Response:
            lines, fields = windows.lines, moment.fields(uptime())
            if is_known and not moment.stale:
                response = Response(status=304, lines=lines + moment.lines())
            elif question.gzip and windows.size > _PLAIN_BYTES:
                body = windows.gzip(view.opening + fields, version, b"]}")
                response = Response(body, lines=lines + b"Content-Encoding: gzip\r\n")
            else:
                response = Response(b"".join((view.opening, fields, windows.text(version), b"]}")), lines=lines)
            response.good_until, response.fresh_until = moment.good_until, moment.fresh_until
            return response

        is_known = question.known_tags and windows.tag in question.known_tags
        if question.gzip and windows.size > _GZIP_BYTES and not is_known and moment.is_fresh(uptime()):
            question.pass_on(self)
        else:
            (response := stamp()).restamp = stamp
            self.waiter.respond(response)
        return True
