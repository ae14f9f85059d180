"""Recognises a poll that the parser has accepted before, from its bytes alone, and reads such polls in batches."""

from __future__ import annotations

import asyncio
import re
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from kestrel import limits
from kestrel.errors import KestrelError
from kestrel.http.api import Endpoint, Waiter
from kestrel.http.head import Head
from kestrel.http.messages import Request
from kestrel.http.sockets import SocketBatch
from kestrel.http.tokens import Token
from kestrel.serving.admission import LONG_READ
from kestrel.serving.poll import Poll, Question
from kestrel.serving.reads import COUNTS, STREAM, Reads
from kestrel.serving.source import parse_cursor

POLLS, STREAMS = f"GET {COUNTS}?".encode(), f"GET {STREAM}".encode()
"""How the requests begin that a serving process answers."""
_split_at_cursor = re.compile(rb"&after=(\d{1,18})(?=[& ])").split
_KNOWN_BYTES = 48 * limits.MIB
_ENTRY_BYTES = 1500
_READ_BYTES = 2 * limits.MIB

_Key = tuple[bytes, bytes]
"""A request before its cursor, and after it."""


class KnownPolls:
    def __init__(self, reads: Reads, batch: SocketBatch) -> None:
        self._reads, self.batch = reads, batch
        self._known: dict[_Key, tuple[Question, Endpoint, Request]] = {}
        self._room = self._minute = self._arrived = 0
        self._watching = False
        self._watch(True)
        reads.rounds.before.insert(0, self._before_round)

    def accept(self, head: Head, data: bytes) -> None:
        key, after = _key_of(data)
        try:
            cursor = parse_cursor(head.request.query.get("after"))
            question = self._reads.question(head.request) if head.endpoint.path == COUNTS else None
        except KestrelError:  # The handler finds it again.
            return
        # Text that only looks like a cursor, as in a header, must not be taken for one next time.
        if question is None or cursor != after or (after is not None and b"\n" in key[0]):
            return
        # Most dashboards ask for another range each minute.
        if (minute := int(time.time() // 60)) != self._minute or self._room < 0:
            self._known, self._room, self._minute = {}, _KNOWN_BYTES, minute
        self._known[key] = question, head.endpoint, head.request
        self._room -= 2 * len(data) + _ENTRY_BYTES

    def find(self, data: bytes) -> Callable[[Waiter], None] | None:
        key, after = _key_of(data)
        return None if (known := self._known.get(key)) is None else partial(self._start, *known, after)

    def keep(self, is_valid: Callable[[Token | None], bool]) -> None:
        self._known = {key: known for key, known in self._known.items() if is_valid(known[2].token)}

    def _start(
        self, question: Question, endpoint: Endpoint, request: Request, after: int | None, waiter: Waiter
    ) -> None:
        def pass_on() -> None:
            question.cost, read = LONG_READ, partial(self._reads.long_read, after=after, arrived=arrived)
            waiter.delegate(replace(endpoint, handler=read), request)

        arrived = (poll := Poll(question, after, waiter.respond, pass_on)).arrived
        self._reads.offer(poll)

    def _read(self) -> None:
        self._arrived += self.batch.read_polls(self.find, _READ_BYTES)

    def _before_round(self, now: float) -> bool:
        """A crowd is read once in each round, and its sockets no longer wake the process."""
        self._read()
        arrived, self._arrived = self._arrived, 0
        self._watch(arrived < (2 if self._watching else 1))
        return not self._watching

    def _watch(self, watching: bool) -> None:
        if watching != self._watching:
            loop, self._watching = asyncio.get_running_loop(), watching
            loop.add_reader(self.batch.fileno(), self._read) if watching else loop.remove_reader(self.batch.fileno())


def _key_of(data: bytes) -> tuple[_Key, int | None]:
    if len(parts := _split_at_cursor(data, 1)) == 1:
        return (data, b""), None
    return (parts[0], parts[2]), int(parts[1])
