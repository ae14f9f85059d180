"""`GET /v1/changes` at a gateway: asks all partitions whether they have changes, then reads one after another."""

import asyncio
import time
from collections.abc import AsyncIterator
from functools import partial

import msgspec
from msgspec.structs import replace

from kestrel.changes.cursor import FORMAT, STEPS, Cursor, CursorLost, Place, Scope, parse_cursor
from kestrel.changes.leader import Changes, ReadChanges, read_changes
from kestrel.errors import Expired, Invalid, KestrelError
from kestrel.http.messages import Download, Request
from kestrel.limits import MIB
from kestrel.serving import source
from kestrel.serving.host import Host
from kestrel.settings import END_OF_TIME
from kestrel.timeline.absences import Range, joined
from kestrel.times import format_minute

ANSWER_BYTES = 32 * MIB
ANSWER_S = 5.0
"""Past either, an answer ends with `more`. A broken connection then costs little."""
SHORT_ROUNDS = 3
"""Each round sends what changed during the one before. After these, an answer goes on until it has caught up."""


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
        self._expired: list[Range] = []
        self._behind = set(range(len(cursor.places)))
        """The partitions that have not begun a pass since the request came. While there are any, there is more."""
        self._go_round()

    async def survey(self) -> None:
        """Raises if the cursor is lost. Asking all at once makes one wait of all the partitions without a leader."""
        asks = [self._ask(number, plan_only=True) for number in sorted(self._behind)]
        for outcome in await asyncio.gather(*asks, return_exceptions=True):
            if isinstance(outcome, BaseException):
                raise outcome

    async def lines(self) -> AsyncIterator[bytes]:
        room, deadline = ANSWER_BYTES, time.monotonic() + ANSWER_S
        while (due := self._go_round()) and (
            self._cursor.rounds > SHORT_ROUNDS or (room > 0 and time.monotonic() < deadline)
        ):
            if lines := await self._ask(due[0]):
                room -= len(lines)
                yield lines
        if not due:
            self._cursor.due, self._cursor.rounds = [], 0
        last: dict[str, object] = {"cursor": self._cursor.text(), "more": bool(due)}
        if self._expired:
            last["expired"] = [{"from": format_minute(a), "to": format_minute(b)} for a, b in joined(self._expired)]
        if self._unavailable:
            last["unavailable"] = [{"partition": at, "reason": why} for at, why in sorted(self._unavailable.items())]
        yield msgspec.json.encode(last) + b"\n"

    def _go_round(self) -> list[int]:
        """The partitions that are due and can be read, in another round if this one has none left."""
        cursor = self._cursor
        if not self._readable(cursor.due) and (behind := self._readable(sorted(self._behind))):
            cursor.due, cursor.rounds = behind, cursor.rounds + 1
        return self._readable(cursor.due)

    def _readable(self, numbers: list[int]) -> list[int]:
        return [number for number in numbers if number not in self._unavailable]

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
        if number not in cursor.due:
            return b""
        if request.place.slice is None:
            self._behind.discard(number)
        self._expired += changes.place.expired
        cursor.places[number] = replace(changes.place, expired=())
        if changes.place.slice is None:
            cursor.due.remove(number)
        return changes.lines
