"""The HTTP side of rates and invoices."""

from __future__ import annotations

import asyncio
import contextlib
import re
from functools import partial
from weakref import WeakValueDictionary

from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.billing import leader, relay
from kestrel.billing.books import Period, no_such_invoice, partition_in
from kestrel.billing.credits import NewCredit
from kestrel.billing.evidence import Cursor
from kestrel.billing.spend import endpoint as spend
from kestrel.cluster.issued import author_of, sees_authors
from kestrel.errors import Conflict, Invalid, Unconfirmed
from kestrel.hints import IF_DONE, VERSION_HEADER
from kestrel.http.api import Access, Api
from kestrel.http.messages import JSON, Forbidden, Reply, Request
from kestrel.http.tokens import Kind, check_name
from kestrel.names import partition_of
from kestrel.serving import source
from kestrel.serving.calendar import check_range
from kestrel.serving.host import Host
from kestrel.times import parse_minute

ARROW_STREAM = "application/vnd.apache.arrow.stream"
_ORDER_BYTES = 16 * limits.KIB


class InvoiceRequest(Struct, frozen=True, forbid_unknown_fields=True, rename={"start": "from", "end": "to"}):
    advertiser: str | int
    start: str | int | None = None
    end: str | int | None = None
    month: str | None = None
    dry_run: bool = False
    accept_missing: bool = False

    def period(self) -> Period | str:
        if self.month is not None and self.start is None and self.end is None:
            return self.month
        if self.month is not None or self.start is None or self.end is None:
            raise Invalid('give either "from" and "to", or a "month" such as "2027-01"')
        start, end = parse_minute(self.start, "from"), parse_minute(self.end, "to")
        check_range(start, end)
        if start == end:
            raise Invalid("the period is empty: from equals to")
        return start, end


def install(node: Host, api: Api) -> None:
    spend.install(node, api)
    api.route("GET", "/v1/advertisers/{advertiser}/rates", partial(_get_rates, node), Access.ADVERTISER)
    api.route("GET", "/v1/advertisers/{advertiser}/rates/history", partial(_get_history, node), Access.ADVERTISER)
    write_rates = partial(_write_rates, node, asyncio.Lock(), WeakValueDictionary())
    api.route("PUT", "/v1/advertisers/{advertiser}/rates", write_rates)
    api.route("PATCH", "/v1/advertisers/{advertiser}/rates", write_rates)
    api.route("POST", "/v1/advertisers/{advertiser}/credits", partial(_post_credit, node), body_bytes=_ORDER_BYTES)
    api.route("GET", "/v1/advertisers/{advertiser}/credits", partial(_list_credits, node))
    api.route("POST", "/v1/invoices", partial(_issue, node), body_bytes=_ORDER_BYTES)
    api.route("GET", "/v1/invoices", partial(_list, node), Access.ADVERTISER)
    api.route("GET", "/v1/invoices/{id}", partial(_show, node), Access.ADVERTISER)
    api.route("POST", "/v1/invoices/{id}/verify", partial(_verify, node), only_reads=True, body_bytes=_ORDER_BYTES)
    api.route("GET", "/v1/invoices/{id}/evidence", partial(_evidence, node))


async def _get_rates(node: Host, request: Request) -> Reply:
    partition = _partition_of(node, request.advertiser)
    return await _ask(node, partition, leader.GetRates(partition, request.advertiser))


async def _get_history(node: Host, request: Request) -> Reply:
    partition, since = _partition_of(node, request.advertiser), request.minute("from") if "from" in request.query else 0
    return await _ask(node, partition, leader.GetHistory(partition, request.advertiser, since, sees_authors(request)))


async def _write_rates(
    node: Host, large: asyncio.Lock, writers: WeakValueDictionary[str, asyncio.Lock], request: Request
) -> Reply:
    """Large bodies are passed on one at a time. Copying several in one turn would hold up the loop."""
    advertiser, by = request.advertiser, await author_of(node.view, request)
    partition, edits = _partition_of(node, advertiser), request.method == "PATCH"
    # A second copy would meet the version that the first has made, and 412 promises that nothing was written.
    named = request.headers.get(VERSION_HEADER.lower(), "").strip()
    repeat, if_done = named in ("", IF_DONE), named == IF_DONE
    for _ in range(leader.ATTEMPTS):
        async with writers.setdefault(advertiser, asyncio.Lock()):
            version = await source.ask_leader(node, partition, leader.GetVersion(partition, advertiser), int)
            request.require_version(version, f"the rates of {advertiser}", is_done=if_done)  # The leader checks that.
            async with large if len(request.body) > limits.MIB else contextlib.nullcontext():
                write = leader.SetRates(partition, advertiser, bytes(request.body), by, version, edits, if_done)
                try:
                    return relay.reply(node, await _write_once(node, write, repeat))
                except leader.BooksChanged:
                    pass
    raise leader.contended(advertiser)


async def _write_once(node: Host, write: leader.SetRates, repeat: bool) -> relay.Document:
    """Raises `BooksChanged` only if it had no effect. Writing twice could undo another's change, or add a date."""
    try:
        return await source.ask_leader(node, write.partition, write, relay.Document, repeat=write.if_done)
    except Unconfirmed as lost:
        if not repeat or write.if_done:
            raise
        with contextlib.suppress(leader.BooksChanged):
            return await source.ask_leader(node, write.partition, write, relay.Document)
        try:
            check = replace(write, seen=None, if_done=True)
            return await source.ask_leader(node, write.partition, check, relay.Document)
        except Conflict:
            raise lost from None


async def _post_credit(node: Host, request: Request) -> Reply:
    (credit := request.json(NewCredit)).check()
    partition, by = _partition_of(node, request.advertiser), await author_of(node.view, request)
    return await _ask(
        node, partition, leader.PostCredit(partition, request.advertiser, credit, by, sees_authors(request))
    )


async def _list_credits(node: Host, request: Request) -> Reply:
    if request.token and request.token.kind not in (Kind.ADMIN, Kind.FINANCE):
        raise Forbidden("credits need a finance or admin token")
    partition = _partition_of(node, request.advertiser)
    return await _ask(node, partition, leader.ListCredits(partition, request.advertiser, sees_authors(request)))


async def _issue(node: Host, request: Request) -> Reply:
    order = request.json(InvoiceRequest)
    advertiser, period = check_name(str(order.advertiser), "advertiser"), order.period()
    partition, by = _partition_of(node, advertiser), None if order.dry_run else await author_of(node.view, request)
    issue = leader.Issue(partition, advertiser, period, order.dry_run, by, sees_authors(request), order.accept_missing)
    return await _ask(node, partition, issue)


async def _list(node: Host, request: Request) -> Reply:
    partition = _partition_of(node, request.advertiser)
    return await _ask(node, partition, leader.ListInvoices(partition, request.advertiser))


async def _show(node: Host, request: Request) -> Reply:
    """An advertiser's token looks only in its own books, so that the existence of others' invoices stays secret."""
    (name, partition), owner = _locate(node, request), request.token.advertiser if request.token else None
    among = tuple(request.clients) if request.token and request.token.kind == Kind.AGENCY else None
    wanted = request.flag("type_amounts"), request.flag("details")
    show = leader.Show(partition, name, owner, sees_authors(request), among, *wanted)
    return await _ask(node, partition, show)


async def _verify(node: Host, request: Request) -> Reply:
    name, partition = _locate(node, request)
    return await _ask(node, partition, leader.Verify(partition, name), source.AUDIT_TIMEOUT_S)


async def _evidence(node: Host, request: Request) -> Reply:
    (name, partition), cursor = _locate(node, request), None
    if (after := request.query.get("after")) is not None:
        if not (match := re.fullmatch(r"([0-9]{1,10})-([0-9]{1,16})", after)):
            raise Invalid("after must be the `next` of the page before")
        cursor = Cursor(*map(int, match.groups()))
    read = leader.ReadEvidence(partition, name, request.query.get("period", name), cursor)
    return await _ask(node, partition, read, source.AUDIT_TIMEOUT_S, ARROW_STREAM)


async def _ask(
    node: Host, partition: int, request: Struct, timeout: float = source.READ_TIMEOUT_S, content_type: str = JSON
) -> Reply:
    return relay.reply(node, await source.ask_leader(node, partition, request, relay.Document, timeout), content_type)


def _partition_of(node: Host, advertiser: str) -> int:
    return partition_of(advertiser, node.view.settings.partitions)


def _locate(node: Host, request: Request) -> tuple[str, int]:
    name = request.params["id"]
    partition = partition_in(name)
    if partition is None or partition >= node.view.settings.partitions:
        raise no_such_invoice(name)
    return name, partition
