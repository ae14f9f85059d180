"""Reads of recent minutes, which are answered from the cache."""

from __future__ import annotations

import re
import time
from collections.abc import Callable
from dataclasses import dataclass

from kestrel.errors import KestrelError
from kestrel.http.messages import Response, problem
from kestrel.serving import source
from kestrel.serving.admission import UNIT_BYTES
from kestrel.serving.cache import KEPT_ANSWER_BYTES, Cache
from kestrel.serving.messages import Subject
from kestrel.serving.render import Moment
from kestrel.serving.windows import check_kept

MOST_WINDOWS = 180
_PLAIN_BYTES = 1000
"""A shorter answer fits in one packet as it is."""
_takes_gzip = re.compile(r"(?:^|,)\s*gzip\s*(?:,|$|;\s*q=(?:1|0\.0*[1-9]))", re.IGNORECASE).search


@dataclass(slots=True, eq=False)
class Question:
    """What stays the same each time that a dashboard polls."""

    advertiser: str
    partition: int
    subject: Subject
    minutes: range
    add: Callable[[Poll], None]
    """Gives a poll to its channel."""
    gzip: bool = False
    known_tags: bytes = b""
    cost: int = 1
    """Of its last answer."""

    def negotiate(self, accept_encoding: str, if_none_match: str) -> Question:
        self.gzip, self.known_tags = bool(_takes_gzip(accept_encoding)), if_none_match.encode("latin-1")
        return self


class Poll:
    __slots__ = ("advertiser", "after", "arrived", "cost", "minutes", "pass_on", "question", "respond", "subject")

    def __init__(
        self, question: Question, after: int | None, respond: Callable[[Response], None], pass_on: Callable[[], None]
    ) -> None:
        """One of the two is called, once. `pass_on` means that the cache can't answer, so a replica must."""
        self.question, self.after, self.respond, self.pass_on = question, after, respond, pass_on
        self.advertiser, self.cost = question.advertiser, question.cost
        self.subject, self.minutes, self.arrived = question.subject, question.minutes, time.monotonic()

    def begin(self) -> None:
        self.question.add(self)

    def fail(self, error: KestrelError) -> None:
        self.respond(problem(error))

    def answer(self, cache: Cache, moment: Moment) -> bool:
        """Responds from the cache's position, unless a window is unknown."""
        mark, minutes, question = moment.mark, self.minutes, self.question
        try:
            if self.after is not None and (self.after > mark.position or mark.lost):
                source.check_cursor(question.partition, self.after, mark)
            if minutes.start < mark.floor or cache.outline.absent:
                check_kept(mark.floor, minutes.start)
                cache.outline.check_counted(minutes.start, minutes.stop)
            windows = cache.answer(view := cache.view(self.subject), minutes)
        except KestrelError as error:
            self.fail(error)
            return True
        except KeyError:
            return False
        question.cost = 1 + windows.size // UNIT_BYTES
        lines, fields = b"ETag: W/%b\r\nVary: Accept-Encoding\r\n" % windows.tag, moment.fields(time.monotonic())
        if windows.tag in question.known_tags and not moment.stale:
            self.respond(Response(status=304, lines=lines + moment.lines()))
        elif question.gzip and _PLAIN_BYTES < windows.size <= KEPT_ANSWER_BYTES:
            body = windows.gzip(view.opening + fields, cache.open_version, b"]}")
            self.respond(Response(body, lines=lines + b"Content-Encoding: gzip\r\n"))
        else:
            self.respond(
                Response(b"".join((view.opening, fields, windows.text(cache.open_version), b"]}")), lines=lines)
            )
        return True
