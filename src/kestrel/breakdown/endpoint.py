"""`GET /v1/breakdown`."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from functools import partial

import msgspec

from kestrel import limits
from kestrel.breakdown import leader, reach, tasks
from kestrel.breakdown.gather import Breakdown, named_in, needs_scan
from kestrel.breakdown.host import Host
from kestrel.breakdown.messages import Question, Task
from kestrel.breakdown.names import canonical, check_for_reader
from kestrel.errors import Invalid, KestrelError, Overloaded
from kestrel.http.messages import JSON, Download, Reply, Request, Response, problem
from kestrel.http.tokens import Kind, check_name
from kestrel.serving import calendar
from kestrel.serving.overall.messages import RankAdvertisers
from kestrel.serving.where import where_of

PROGRESS_EVERY_S = 0.5


def install(node: Host) -> None:
    node.network.handle(leader.AskPlan, partial(leader.plan, node), stoppable=True)
    node.network.handle(leader.AskArchives, partial(leader.archives, node))
    node.network.handle(leader.AskAdvertisers, partial(leader.advertisers, node), stoppable=True)
    node.network.handle(RankAdvertisers, partial(leader.rank, node), stoppable=True)
    node.network.handle(Task, partial(tasks.run_task, node), stoppable=True)
    node.network.handle(tasks.AskAlive, tasks.alive)
    reach.forget_earlier(node)
    if node.api is not None:
        node.api.route("GET", "/v1/breakdown", _Endpoint(node).get)


class _Endpoint:
    def __init__(self, node: Host) -> None:
        self._node = node
        self._scans = asyncio.Semaphore(limits.BREAKDOWNS)

    async def get(self, request: Request) -> Reply:
        question, csv = question_of(request), request.choice("format", "json", "csv") == "csv"
        if is_readers := request.token is not None and request.token.kind == Kind.READER:
            check_for_reader(named_in(question))
        breakdown = Breakdown(self._node, question, is_readers)
        if not request.flag("progress"):
            kind = "text/csv; charset=utf-8" if csv else JSON
            first, *rest = await self._answer(breakdown, question, csv)
            return Response(first, content_type=kind, rest=tuple(rest))
        if csv:
            raise Invalid("progress comes as lines of JSON; leave out either progress or format")
        return Download(self._lines(breakdown, question))

    async def _answer(self, breakdown: Breakdown, question: Question, csv: bool) -> list[bytes]:
        if needs_scan(question) and self._scans.locked():
            raise Overloaded(f"this gateway is running {limits.BREAKDOWNS} breakdowns already; try again shortly")
        async with self._scans if needs_scan(question) else contextlib.nullcontext():
            return await breakdown.answer(csv)

    async def _lines(self, breakdown: Breakdown, question: Question) -> AsyncIterator[bytes]:
        """Progress, and then the answer. Once the status has been sent, a problem takes the answer's place."""
        answer, begun = asyncio.create_task(self._answer(breakdown, question, False)), False
        try:
            while not (await asyncio.wait([answer], timeout=PROGRESS_EVERY_S))[0]:
                begun = True
                yield msgspec.json.encode({"progress": breakdown.progress}) + b"\n"
            try:
                pieces = answer.result()
            except KestrelError as error:
                if not begun:
                    raise
                pieces = [b'{"problem":%b}' % problem(error).body]
            for piece in *pieces[:-1], pieces[-1] + b"\n":
                yield piece
        finally:
            answer.cancel()


def question_of(request: Request) -> Question:
    (start, end), query = request.bounds(), request.query
    calendar.check_range(start, end)
    by = tuple(name.strip() for name in request.required("by").split(","))
    if len(by) > limits.BREAKDOWN_FIELDS:
        raise Invalid(f"by may have {limits.BREAKDOWN_FIELDS} fields at most")
    for at, name in enumerate(fields := [*map(canonical, by)]):
        if name in fields[:at]:
            raise Invalid(f"by has {by[at]} twice")
    top = query.get("top", "100")
    if not (top.isascii() and top.isdigit() and len(top) < 18 and int(top) <= limits.BREAKDOWN_ROWS):
        raise Invalid(f"top {top[:64]!r} is not a number from 0 to {limits.BREAKDOWN_ROWS:,}")
    advertiser, campaign = (check_name(query[n], n) if n in query else None for n in ("advertiser", "campaign"))
    zone = calendar.zone_named(query.get("tz", "UTC"))
    edges = tuple(calendar.edges(start, end, query["step"], zone)) if "step" in query else ()
    counts_users = "distinct" in query and request.choice("distinct", "user") == "user"
    return Question(start, end, by, int(top), advertiser, campaign, where_of(request, canonical), edges, counts_users)
