"""`GET /v1/changes` at a gateway: asks all partitions whether they have changes, then reads one after another."""

import asyncio
import time
from collections.abc import AsyncIterator
from functools import partial

import msgspec

from kestrel.changes.cursor import FORMAT, STEPS, Cursor, CursorLost, Place, Scope, parse_cursor
from kestrel.changes.leader import Changes, ReadChanges, read_changes
from kestrel.errors import Expired, Invalid, KestrelError
from kestrel.http.messages import Download, Request
from kestrel.limits import MIB
from kestrel.serving import source
from kestrel.serving.host import Host
from kestrel.settings import END_OF_TIME

ANSWER_BYTES = 32 * MIB
ANSWER_S = 5.0
"""Past either, an answer ends with `more`. A broken connection then costs little."""


def install(node: Host) -> None:
    node.network.handle(ReadChanges, partial(read_changes, node), stoppable=True)
    if node.api is not None:
        node.api.route("GET", "/v1/changes", partial(_get, node))


async def _get(node: Host, request: Request) -> Download:
    source.check_open(node)
    answer = _Answer(node, _cursor_of(node, request))
    await answer.survey()
    return Download(answer.lines())


def _cursor_of(node: Host, request: Request) -> Cursor:
    if ("after" in request.query) == ("from" in request.query):
        raise Invalid("give either from, to begin, or after, with the cursor of the last answer")
    step, cluster = STEPS[request.choice("step", *STEPS)], node.view.cluster.id
    if "from" in request.query:
        scope = Scope(min(request.minute("from"), END_OF_TIME), step)
        return Cursor(FORMAT, cluster, scope, [Place()] * node.view.settings.partitions, [])
    cursor = parse_cursor(request.query["after"])
    if cursor.cluster != cluster or len(cursor.places) != node.view.settings.partitions:
        raise CursorLost("this cursor is from another cluster, or from before this one was restored from a backup")
    if "step" in request.query and step != cursor.scope.step:
        raise Invalid("this cursor belongs to another step; leave step out, or begin another table with from")
    return cursor


class _Answer:
    def __init__(self, node: Host, cursor: Cursor) -> None:
        self._node, self._cursor = node, cursor
        self._unavailable: dict[int, str] = {}
        # A pass that an outage interrupted ends at an old target, so its partition owes a second one.
        interrupted = [number for number, place in enumerate(cursor.places) if place.slice]
        cursor.due = cursor.due or [*range(len(cursor.places)), *interrupted]

    async def survey(self) -> None:
        """Raises if the cursor is lost. Asking all at once makes one wait of all the partitions without a leader."""
        asks = [self._ask(number, plan_only=True) for number in set(self._cursor.due)]
        for outcome in await asyncio.gather(*asks, return_exceptions=True):
            if isinstance(outcome, BaseException):
                raise outcome

    async def lines(self) -> AsyncIterator[bytes]:
        room, deadline = ANSWER_BYTES, time.monotonic() + ANSWER_S
        while (due := self._readable()) and room > 0 and time.monotonic() < deadline:
            if lines := await self._ask(due[0]):
                room -= len(lines)
                yield lines
        if not (more := bool(self._readable())):
            self._cursor.due = []
        last: dict[str, object] = {"cursor": self._cursor.text(), "more": more}
        if self._unavailable:
            last["unavailable"] = [{"partition": at, "reason": why} for at, why in sorted(self._unavailable.items())]
        yield msgspec.json.encode(last) + b"\n"

    def _readable(self) -> list[int]:
        return [number for number in self._cursor.due if number not in self._unavailable]

    async def _ask(self, number: int, plan_only: bool = False) -> bytes:
        cursor = self._cursor
        request = ReadChanges(number, cursor.scope, cursor.places[number], plan_only)
        try:
            changes = await source.ask_leader(self._node, number, request, Changes)
        except Expired:
            raise
        except KestrelError as error:
            self._unavailable[number] = str(error)
            return b""
        cursor.places[number] = changes.place
        if changes.place.slice is None:
            cursor.due.remove(number)
        return changes.lines
