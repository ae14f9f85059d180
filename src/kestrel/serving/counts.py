"""`GET /v1/counts`. The gateway checks the query and states the age; a replica supplies the windows."""

from __future__ import annotations

from collections.abc import AsyncIterator, Awaitable, Callable
from functools import lru_cache
from zoneinfo import ZoneInfo

from msgspec import Struct
from msgspec.structs import replace

from kestrel import metrics
from kestrel.errors import Invalid, Unavailable
from kestrel.http.messages import JSON, Download, Request, Response, problem
from kestrel.http.tokens import check_name
from kestrel.names import partition_of
from kestrel.serving import calendar, held, render, source
from kestrel.serving.host import Asker
from kestrel.serving.render import Watermark
from kestrel.serving.rendered import Packer, Tag, takes_gzip
from kestrel.serving.where import Where, where_of
from kestrel.serving.windows import Query, Top
from kestrel.times import format_time, uptime
from kestrel.topics import topic
from kestrel.workers.fair import PROMPT, Haste

FEW_WINDOWS = 200
"""A range with more is cut into its windows by a worker."""
_PIECE_TIMEOUT_S = 30.0


@topic(0x9D52EC2C)
class ReadCounts(source.Read, frozen=True):
    query: Query
    csv: bool
    haste: Haste = PROMPT


class Rest(Struct, frozen=True):
    node: str
    ticket: int
    pieces: int


class Counts(Struct, frozen=True):
    watermark: Watermark
    windows: bytes
    waited_s: float = 0.0
    """For its turn, before the snapshot was taken."""
    ranked: int | None = None
    rest: Rest | None = None
    """Where `windows` goes on, if it is large."""
    tag: bytes = b""
    """Of all the windows, if a worker has worked it out."""
    fields: tuple[str, ...] = ()
    """Those of the view."""
    is_unknown: bool = False
    """The advertiser has neither rates nor counts."""

    def dated_by(self, leaders: Watermark) -> Counts:
        """For a follower's counts. They are at least as new as the leader's were, so that age bounds theirs."""
        return replace(self, watermark=replace(self.watermark, age_ms=leaders.age_ms), waited_s=0.0)


@topic(0x98B31851)
class ReadRest(Struct, frozen=True):
    ticket: int


@topic(0xF95B8674)
class KeepRest(Struct, frozen=True):
    """Its reader is slow, but still there."""

    ticket: int


@topic(0x5E59C703)
class DropRest(Struct, frozen=True):
    ticket: int


def narrowing_of(request: Request) -> tuple[str | None, Where]:
    """The campaign and the filter. Beside a filter, the campaign is a part of that."""
    campaign = check_name(request.query["campaign"], "campaign") if "campaign" in request.query else None
    if not (where := where_of(request)):
        return campaign, ()
    if "view" not in request.query:
        raise Invalid("where filters the rows of a view, so give view too; /v1/breakdown can filter by any field")
    return None, where if campaign is None else (*where, ("campaign", (campaign,)))


def view_of(request: Request) -> str:
    return check_name(request.query["view"], "view") if "view" in request.query else ""


def top_of(request: Request) -> Top | None:
    query = request.query
    if "top" not in query:
        if "offset" in query or "search" in query:
            raise Invalid("offset and search choose among the top campaigns, so give top too")
        return None
    for name in "top", "offset":
        if not ((text := query.get(name, "0")).isascii() and text.isdigit() and len(text) <= 9):
            raise Invalid(f"{name} {text[:64]!r} is not a number of campaigns; give a whole number from 0 to 999999999")
    search = query.get("search", "")
    return Top(int(query["top"]), int(query.get("offset", "0")), search and check_name(search, "search"))


@lru_cache(maxsize=256)
def _few_edges(start: int, end: int, step: str, zone: ZoneInfo) -> list[int]:
    """Within one minute, most dashboards ask for the same ranges."""
    return calendar.edges(start, end, step, zone)


def query_of(request: Request) -> Query:
    step, zone = request.query.get("step", "minute"), request.query.get("tz", "UTC")
    (start, end), rules = request.bounds(), calendar.zone_named(zone)
    if calendar.estimate(start, end, step) > FEW_WINDOWS:
        edges, steps = [start, end], (step, zone)
    else:
        edges, steps = [*_few_edges(start, end, step, rules)], None
    campaign, where = narrowing_of(request)
    return Query(request.advertiser, campaign, edges, step != "minute", top_of(request), steps, view_of(request), where)


def _tag_of(windows: bytes) -> bytes:
    (tag := Tag()).add(windows)
    return tag.text


Ask = Callable[[ReadCounts], Awaitable[tuple[Counts, float]]]
"""As `source.ask`."""


class Answer:
    """What depends on the age is made anew if its write is held up. `opening` is how its JSON begins."""

    def __init__(
        self, request: Request, opening: bytes, counts: Counts, began: float, is_csv: bool, is_poll: bool = False
    ) -> None:
        self._request, self._opening, self._counts, self._began, self._is_csv = request, opening, counts, began, is_csv
        self.has_rest = counts.rest is not None
        self._tag = (counts.tag or _tag_of(counts.windows)).decode() if is_poll else ""
        self._is_known = is_poll and self._tag in request.headers.get("if-none-match", "")
        self._stale = self._lacks_rest = False
        self._packer: Packer | None = None

    def is_known(self) -> bool:
        """Whether a 304 will do. The rest is then not needed, so the choice is final."""
        self._is_known = self._lacks_rest = self._is_known and not render.is_stale(self._age_ms(uptime()))
        return self._is_known

    def stamp(self, ahead_s: float = 0.0) -> Response:
        request, counts, mark = self._request, self._counts, self._counts.watermark
        age_ms = self._age_ms(at := uptime() + ahead_s)
        good_until, headers = at + render.good_for_s(age_ms), dict[str, str]()
        self._stale, fresh_until = render.is_stale(age_ms), at + render.fresh_for_s(age_ms)
        if self._tag:
            headers = {"ETag": f"W/{self._tag}", "Vary": "Accept-Encoding"}
            if self._is_known and not self._stale:
                lines = render.Moment(mark, self._began).lines()
                return Response(
                    status=304, headers=headers, lines=lines, good_until=good_until, fresh_until=fresh_until
                )
            if self._lacks_rest:
                return problem(Unavailable("this gateway was held up until its answer was out of date; ask again"))
        if self._stale:
            metrics.STALE_ANSWERS.inc()
        if self._is_csv:
            kind, first = "text/csv; charset=utf-8", render.finish_csv(counts.windows, mark.as_of, self._stale)
            headers = {
                "Kestrel-Cursor": str(mark.cursor),
                "Kestrel-As-Of": format_time(mark.as_of),
                "Kestrel-Stale": str(self._stale).lower(),
            } | ({"Kestrel-Known": "false"} if counts.is_unknown else {})
        else:
            kind, ranked = JSON, b"" if counts.ranked is None else b',"ranked":%d' % counts.ranked
            first = self._opening + ranked + mark.fields(age_ms)
            if self._tag and takes_gzip(request.headers.get("accept-encoding", "")):
                headers["Content-Encoding"], self._packer, first = "gzip", Packer(first), b""
            first += counts.windows
        body = self._encoded(first, not self.has_rest)
        return Response(body, 200, kind, headers, good_until=good_until, fresh_until=fresh_until)

    def further(self, piece: bytes, is_last: bool) -> bytes:
        as_of = self._counts.watermark.as_of
        return self._encoded(render.end_rows(piece, as_of, self._stale) if self._is_csv else piece, is_last)

    def _age_ms(self, at: float) -> int | None:
        return self._counts.watermark.age_after(max(0.0, at - self._began - self._counts.waited_s))

    def _encoded(self, text: bytes, is_last: bool) -> bytes:
        text += b"]}" if is_last and not self._is_csv else b""
        return self._packer.pack(text, is_last) if self._packer else text


async def get(
    node: Asker, request: Request, after: int | None, is_poll: bool, ask: Ask | None = None
) -> Response | Download:
    """`ask` may stand between this read and its replica."""
    advertiser, form = request.advertiser, request.choice("format", "json", "csv")
    partition = partition_of(advertiser, node.view.settings.partitions)
    read = ReadCounts(query_of(request), form == "csv", partition=partition)
    counts, began = await (ask(read) if ask else source.ask(node, read, Counts, after, Counts.dated_by))
    try:
        source.check_cursor(read.partition, after, counts.watermark)
    except Exception:
        if counts.rest:
            node.network.send(counts.rest.node, DropRest(counts.rest.ticket))
        raise
    opening = render.answer_opening(advertiser, counts.fields, not counts.is_unknown)
    answer, rest = Answer(request, opening, counts, began, read.csv, is_poll), counts.rest
    if rest is None or answer.is_known():
        if rest is not None:
            node.network.send(rest.node, DropRest(rest.ticket))
        (response := answer.stamp()).restamp = answer.stamp
        return response

    async def pieces() -> AsyncIterator[bytes]:
        network = node.network
        try:
            with held.reminding(network, rest.node, KeepRest(rest.ticket)):
                yield b""
                for left in reversed(range(rest.pieces)):
                    piece = await network.call(rest.node, ReadRest(rest.ticket), bytes, _PIECE_TIMEOUT_S, bulk=True)
                    yield answer.further(piece, not left)
        finally:
            network.send(rest.node, DropRest(rest.ticket))

    return Download(pieces(), stamp=answer.stamp)
