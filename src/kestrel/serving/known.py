"""Recognises a poll that the parser has accepted before, from its bytes alone, and reads such polls in batches."""

from __future__ import annotations

import asyncio
import contextlib
import re
import time
from collections.abc import Callable, Hashable
from dataclasses import replace
from functools import partial
from urllib.parse import unquote

from kestrel import limits
from kestrel.errors import KestrelError
from kestrel.http.api import Endpoint, Head, Waiter
from kestrel.http.arrivals import client_of
from kestrel.http.messages import Request
from kestrel.http.sockets import SocketBatch
from kestrel.http.tokens import Token
from kestrel.serving.admission import LONG_READ
from kestrel.serving.poll import Poll, Question
from kestrel.serving.reads import COUNTS, STREAM, Reads
from kestrel.serving.rounds import CROWD
from kestrel.serving.source import parse_cursor

POLLS, STREAMS = f"GET {COUNTS}?".encode(), f"GET {STREAM}".encode()
"""How the requests begin that a serving process answers."""
RECEIPTS = b"GET /v1/receipts/"
"""Such a request is answered wherever its connection is, since a move costs more than the answer."""
_split_at_cursor = re.compile(rb"&after=(\d{1,18})(?=[& ])").split
_split_at_range = re.compile(
    rb"from=(?:(?<=&from=)|(?<=^GET /v1/counts\?from=))([\w:%-]+)&to=([\w:%-]+)(?=[& ]|\Z)"
).split
_find_advertiser = re.compile(rb"[?&]advertiser=([^& ]*)").search
_KNOWN_BYTES = 32 * limits.MIB
_ENTRY_BYTES = 1500
_READ_BYTES = 2 * limits.MIB

_Key = tuple[bytes, ...]
"""A request's parts around its cursor. With three, also around its range."""


class KnownPolls:
    def __init__(self, reads: Reads, batch: SocketBatch) -> None:
        self._reads, self.batch = reads, batch
        self._known: dict[_Key, Question] = {}
        self._earlier: dict[_Key, Question] = {}
        """Those of the last minute. Most dashboards ask for another range in each."""
        self._room = self._minute = self._arrived = 0
        self._watching = False
        self._watch(True)
        reads.rounds.before.insert(0, self._before_round)

    def accept(self, head: Head, data: bytes) -> None:
        (key, after), request = _key_of(data), head.request
        # Text that only looks like a cursor, as in a header, must not be taken for one next time.
        if head.endpoint.path == COUNTS and (after is None or b"\n" not in key[0]):
            with contextlib.suppress(KestrelError):  # The handler finds it again.
                if parse_cursor(request.query.get("after")) == after:
                    self._remember(key, request, partial(self._pass_on, head.endpoint))

    def find(self, data: bytes) -> Callable[[Waiter], None] | None:
        key, after = _key_of(data)
        question = self._known.get(key) or self._with_another_range(key)
        return None if question is None else partial(self._start, question, after)

    def keep(self, is_valid: Callable[[Token | None], bool]) -> None:
        self._known, self._earlier = (
            {key: question for key, question in known.items() if is_valid(question.request.token)}
            for known in (self._known, self._earlier)
        )

    def _remember(self, key: _Key, request: Request, pass_on: Callable[[Poll], None]) -> Question | None:
        if question := self._reads.question(request, pass_on):
            if (minute := int(time.time() // 60)) != self._minute or self._room < 0:
                self._earlier, self._known, self._room, self._minute = self._known, {}, _KNOWN_BYTES, minute
            rest, bounds = _without_range(key)
            self._known[key] = question
            if bounds and bounds.items() <= request.query.items():
                self._known[rest] = question
            self._room -= 3 * sum(map(len, key)) + _ENTRY_BYTES
        return question

    def _with_another_range(self, key: _Key) -> Question | None:
        """All dashboards move on in the same second, and the parser would hold them up."""
        rest, bounds = _without_range(key)
        if bounds and (old := self._known.get(rest) or self._earlier.get(rest)):
            with contextlib.suppress(KestrelError):
                return self._remember(key, replace(old.request, query={**old.request.query, **bounds}), old.pass_on)
        return None

    def _start(self, question: Question, after: int | None, waiter: Waiter) -> None:
        self._reads.offer(Poll(question, after, waiter, time.monotonic()))

    def _pass_on(self, endpoint: Endpoint, poll: Poll) -> None:
        poll.question.cost, read = LONG_READ, partial(self._reads.long_read, after=poll.after, arrived=poll.arrived)
        poll.waiter.delegate(replace(endpoint, handler=read), poll.question.request)

    def _read(self) -> None:
        self._arrived += self.batch.read_polls(self.find, _READ_BYTES)

    def _before_round(self, now: float) -> bool:
        """A crowd is read once in each round, and its sockets no longer wake the process."""
        self._read()
        arrived, self._arrived = self._arrived, 0
        self._watch(arrived < (CROWD if self._watching else 1))
        return not self._watching

    def _watch(self, watching: bool) -> None:
        if watching != self._watching:
            self._watching, loop, descriptor = watching, asyncio.get_running_loop(), self.batch.fileno()
            loop.add_reader(descriptor, self._read) if watching else loop.remove_reader(descriptor)


def reader_of(data: bytes) -> Hashable:
    """Its token and advertiser, unchecked. None for a receipt, and for a stream, which would only reconnect."""
    if data.startswith((STREAMS, RECEIPTS)):
        return None
    return client_of(data), (found := _find_advertiser(data)) and found[1]


def _key_of(data: bytes) -> tuple[_Key, int | None]:
    if len(parts := _split_at_cursor(data, 1)) == 1:
        return (data, b""), None
    return (parts[0], parts[2]), int(parts[1])


def _without_range(key: _Key) -> tuple[_Key, dict[str, str]]:
    if len(parts := _split_at_range(key[0], 1)) == 1 or b"\n" in parts[0]:
        return key, {}
    return (parts[0], parts[3], key[1]), {"from": unquote(parts[1]), "to": unquote(parts[2])}
