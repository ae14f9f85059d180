"""A connection that answers repeated polls without parsing them again, and without a task for each."""

from __future__ import annotations

import contextlib
import dataclasses
import re
from collections.abc import Callable

from kestrel.errors import KestrelError
from kestrel.http.connection import Connection
from kestrel.http.head import Head, check_lines
from kestrel.http.messages import problem
from kestrel.http.responder import Turn
from kestrel.http.server import Server
from kestrel.serving.known import PREFIX, KnownPolls, key_of
from kestrel.serving.poll import Outcome
from kestrel.serving.reads import OverShare, Reads
from kestrel.serving.source import parse_cursor

READ = re.compile(
    PREFIX + rb"(?:/stream)?(?:\?[^ \r\n]*)? HTTP/1\.[01]\r\n"
    rb"(?:(?!(?i:content-length|transfer-encoding|upgrade))[^\r\n]+\r\n)*+\r\n"
)
"""A whole request for counts. It has no body, so its end is plain to see."""

_PLAIN_POLL = re.compile(
    PREFIX + rb"\?[!-~]* HTTP/1\.1\r\n"
    rb"(?:(?:(?i:connection: keep-alive)|(?!(?i:connection|proxy-connection|expect):)[\w-]+:[\t -~]*)\r\n)*+\r\n"
)
"""Nothing in it needs the full parser."""


class ReadConnection(Connection):
    def __init__(self, server: Server, reads: Reads, known: KnownPolls) -> None:
        super().__init__(server)
        self._reads, self._known = reads, known
        self.polling: tuple[Turn, bytes] | None = None
        """A poll waits for the cache, and `answered` will be called."""

    def take_known(self, data: bytes) -> bool:
        """Answers `data` if it is a poll that was seen before. Only for a connection that is idle."""
        if found := self._known.find(data):
            self._reads.poll(*found, self._give_turn(data))
        return bool(found)

    def take_read(self, data: bytes) -> None:
        """`data` is one whole `READ`."""
        if self.idle and _PLAIN_POLL.fullmatch(data):
            (key, after), question = key_of(data), None
            # Any error is found again, and reported, on the usual way.
            with contextlib.suppress(KestrelError):
                request = self._head_of(data).request
                cursor, question = parse_cursor(request.query.get("after")), self._reads.question(request)
            if question is not None:
                # Text that only looks like a cursor, as in a header, must not be taken for one next time.
                if cursor == after and (after is None or b"\n" not in key[0]):
                    self._known.add(key, question)
                self._reads.poll(question, cursor, self._give_turn(data))
                return
        super().data_received(data)

    def answered(self) -> None:
        pass

    def _head_of(self, data: bytes) -> Head:
        line, *lines, _, _ = data.split(b"\r\n")
        target, fields = line.split()[1], [(name, value) for name, _, value in (each.partition(b":") for each in lines)]
        check_lines(target, "1.1", fields)
        return Head(self._server.api, self._client, b"GET", target, dict(fields))

    def _give_turn(self, data: bytes) -> Callable[[Outcome], None]:
        self.polling = self.out.next_turn(), data
        return self._respond

    def _respond(self, outcome: Outcome) -> None:
        if self.polling is None:
            return
        turn, data = self.polling
        if isinstance(outcome, bytes):
            self.out.answer_next(turn, outcome)
        elif outcome is None:
            self._ask_replica(turn, data)
        else:
            turn.respond(problem(outcome))
            if isinstance(outcome, OverShare):
                self.out.hold_to_retry_after()
        self.polling = None
        self.answered()

    def _ask_replica(self, turn: Turn, data: bytes) -> None:
        try:
            head = self._head_of(data)
        except KestrelError as error:
            turn.respond(problem(error))
            return
        head.endpoint = dataclasses.replace(head.endpoint, handler=self._reads.long_read)
        self.out.answer_with(turn, head)
