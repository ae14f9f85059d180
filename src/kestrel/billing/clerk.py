"""The leader's side of billing: reads the books, and changes them by compare-and-swap through the log."""

from __future__ import annotations

from functools import partial
from typing import TYPE_CHECKING

from msgspec import Struct

from kestrel import limits
from kestrel.billing import ledger
from kestrel.billing.books import SHARED, Charge, Heading, Invoice, books_of, epoch_key, invoice_id, invoices_in
from kestrel.billing.ledger import Billable, Difference, Period
from kestrel.billing.money import RATES_KEY, Rates, current_rates
from kestrel.billing.stored import decode, encode
from kestrel.counting.epoch import Epoch
from kestrel.errors import Conflict, Expired, Invalid, NotFound, Unavailable
from kestrel.history.epochs import reigns
from kestrel.history.query import read_counts
from kestrel.history.raw import recount
from kestrel.serving import source
from kestrel.serving.comparison import archives, slices
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.windows import check_kept, outline, visible_blocks
from kestrel.settings import Settings
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Book
from kestrel.timeline.timeline import Timeline

if TYPE_CHECKING:
    from kestrel.node.node import Node
    from kestrel.node.partition import Partition

INVOICE_BYTES = 16 * limits.MIB
"""About 500,000 lines. An invoice is one log record, and part of every checkpoint."""
_ATTEMPTS = 100


class GetRates(Struct, frozen=True):
    partition: int
    advertiser: str


class SetRates(Struct, frozen=True):
    partition: int
    advertiser: str
    rates: Rates


class Issue(Struct, frozen=True):
    partition: int
    advertiser: str
    period: Period | str
    """Minutes, or a month in the zone of the advertiser's rates."""


class ListInvoices(Struct, frozen=True):
    partition: int
    advertiser: str


class Show(Struct, frozen=True):
    partition: int
    invoice: str
    owner: str | None
    """Look only in this advertiser's books."""


class Verify(Struct, frozen=True):
    partition: int
    invoice: str


class Listing(Struct, frozen=True):
    headings: dict[str, Heading]


class Stored(Struct, frozen=True):
    advertiser: str
    value: bytes


class Verdict(Struct, frozen=True):
    advertiser: str
    total_is_right: bool
    differences: list[Difference]
    expired: list[Period]


def install(node: Node) -> None:
    node.network.handle(GetRates, partial(_get_rates, node))
    node.network.handle(SetRates, partial(_set_rates, node))
    node.network.handle(Issue, partial(_issue, node))
    node.network.handle(ListInvoices, partial(_list, node))
    node.network.handle(Show, partial(_show, node))
    node.network.handle(Verify, partial(_verify, node))


async def _get_rates(node: Node, request: GetRates) -> Rates:
    partition = await source.confirmed(node, request.partition)
    if (rates := current_rates(books_of(partition.timeline, request.advertiser).entries)) is None:
        raise NotFound(f"advertiser {request.advertiser} has no rates; an admin sets them with PUT")
    return rates


async def _set_rates(node: Node, request: SetRates) -> Rates:
    partition = await source.confirmed(node, request.partition)
    await _write(partition, request.advertiser, RATES_KEY, encode(request.rates))
    return request.rates


async def _write(partition: Partition, advertiser: str, key: str, value: bytes) -> None:
    """For an entry that depends on no other."""
    for _ in range(_ATTEMPTS):
        books = books_of(partition.timeline, advertiser)
        if books.entries.get(key) == value or await partition.propose(Book(advertiser, books.version, key, value)):
            return
    raise _contended(advertiser)


async def _issue(node: Node, request: Issue) -> Stored:
    partition = await source.confirmed(node, request.partition)
    for _ in range(_ATTEMPTS):
        if (value := await with_new_snapshots(partial(_try_to_issue, node, partition, request))) is not None:
            return Stored(request.advertiser, value)
    raise _contended(request.advertiser)


async def _try_to_issue(node: Node, partition: Partition, request: Issue) -> bytes | None:
    """Returns None if the books changed meanwhile. Counts that change meanwhile are the next invoice's concern."""
    timeline, advertiser = partition.timeline, request.advertiser
    books = books_of(timeline, advertiser)
    if (rates := current_rates(books.entries)) is None:
        raise Conflict(f"advertiser {advertiser} has no rates; set them with PUT /v1/advertisers/{{advertiser}}/rates")
    issued = invoices_in(books.entries, Heading)
    if isinstance(request.period, str):
        month, period = request.period, ledger.period_of_month(request.period, rates, issued.values())
    else:
        month, period = None, request.period
    key = invoice_id(partition.number, advertiser, *period)
    if key in books.entries:
        return books.entries[key]
    ledger.check_billable(timeline, period, issued)

    periods = [period, *ledger.adjustable(timeline, issued.values())]
    start, end = min(periods)[0], max(periods)[1]
    epochs = [epoch for part in periods for _, _, epoch in reigns(timeline.schedule, *part)]
    blocks = visible_blocks(timeline, start, end)
    job = (write_invoice, outline(timeline, start, end), blocks, advertiser, books.entries, period, month, rates)
    value: bytes = await read_files(node, partition, "read", blocks, *job)
    for epoch in epochs:
        if epoch_key(epoch.number) not in books_of(partition.timeline, SHARED).entries:
            await _write(partition, SHARED, epoch_key(epoch.number), encode(epoch))
    return value if await partition.propose(Book(advertiser, books.version, key, value)) else None


def write_invoice(
    shelf: Shelf,
    timeline: Timeline,
    blocks: list[FileRef],
    advertiser: str,
    entries: dict[str, bytes],
    period: Period,
    month: str | None,
    rates: Rates,
) -> bytes:
    """Runs in a worker."""
    issued = list(invoices_in(entries, Invoice).values())
    periods = [period, *ledger.adjustable(timeline, issued)]
    edges = sorted({edge for part in periods for edge in part})
    buckets = dict(zip(edges, read_counts(shelf, blocks, timeline.schedule, advertiser, None, edges), strict=False))
    counts = {part: {name: tally[:2] for name, tally in buckets[part[0]].campaigns.items()} for part in periods}
    value = encode(ledger.draft(timeline, period, month, rates, issued, counts))
    if len(value) > INVOICE_BYTES:
        raise Invalid(f"the invoice would take over {INVOICE_BYTES // limits.MIB} MiB; bill shorter periods")
    return value


async def _list(node: Node, request: ListInvoices) -> Listing:
    partition = await source.confirmed(node, request.partition)
    return Listing(invoices_in(books_of(partition.timeline, request.advertiser).entries, Heading))


async def _show(node: Node, request: Show) -> Stored:
    timeline = (await source.confirmed(node, request.partition)).timeline
    advertiser = _owner_of(timeline, request.invoice, request.owner)
    return Stored(advertiser, timeline.books[advertiser].entries[request.invoice])


async def _verify(node: Node, request: Verify) -> Verdict:
    partition = await source.confirmed(node, request.partition)
    advertiser = _owner_of(partition.timeline, request.invoice, None)
    invoices = invoices_in(books_of(partition.timeline, advertiser).entries, Invoice)
    invoice, issued = invoices[request.invoice], list(invoices.values())
    charges = invoice.charge, *invoice.adjustments
    verdict = Verdict(advertiser, invoice.total == ledger.total_of(charges, invoice.currency), [], [])
    for charge in charges:
        try:
            counts = await _recount(node, partition, advertiser, charge, invoice.position)
        except Expired:
            if charge is invoice.charge:
                raise Expired("the invoice's raw records have expired, so it can be shown but not verified") from None
            verdict.expired.append((charge.start, charge.end))
        else:
            verdict.differences.extend(ledger.differences(invoice, charge, issued, counts))
    return verdict


async def _recount(node: Node, partition: Partition, advertiser: str, charge: Charge, position: int) -> Billable:
    async def count(start: int, end: int, epoch: Epoch) -> Billable:
        timeline = partition.timeline
        check_kept(timeline.floor, start)
        files = archives(timeline, start, end)
        job = (recount_billable, timeline.settings, files, advertiser, start, end, epoch, position)
        return await read_files(node, partition, "audit", files, *job)

    total: dict[str, tuple[int, int]] = {}
    for start, end, number in charge.epochs:
        epoch = decode(partition.timeline.books[SHARED].entries[epoch_key(number)], Epoch)
        for part in slices(partition.timeline, start, end):
            ledger.add_to(total, (await with_new_snapshots(partial(count, *part, epoch))).items())
    return total


def recount_billable(
    shelf: Shelf,
    settings: Settings,
    files: list[FileRef],
    advertiser: str,
    start: int,
    end: int,
    epoch: Epoch,
    through: int,
) -> Billable:
    """Runs in a worker."""
    table = recount(shelf, settings, files, advertiser, start, end, epoch, through)
    sums = table.group_by("campaign").aggregate([("impressions", "sum"), ("clicks", "sum")])
    return {row["campaign"]: (row["impressions_sum"], row["clicks_sum"]) for row in sums.to_pylist()}


def _owner_of(timeline: Timeline, invoice: str, owner: str | None) -> str:
    for advertiser, books in timeline.books.items():
        if invoice in books.entries and owner in (None, advertiser):
            return advertiser
    raise no_such_invoice(invoice)


def no_such_invoice(invoice: str) -> NotFound:
    return NotFound(f"there is no invoice {invoice[:64]}")


def _contended(advertiser: str) -> Unavailable:
    return Unavailable(f"the books of advertiser {advertiser} keep changing; try again")
