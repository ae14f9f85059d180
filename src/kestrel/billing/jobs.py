"""What billing runs in a worker, because it reads files."""

from collections.abc import Sequence
from typing import TypeVar

from msgspec import Struct

from kestrel import limits
from kestrel.billing import ledger
from kestrel.billing.books import (
    SHARED,
    Billable,
    Count,
    Invoice,
    Period,
    View,
    epoch_key,
    final_counts_in,
    invoice_id,
    invoices_in,
)
from kestrel.billing.money import current_rates
from kestrel.billing.stored import encode
from kestrel.counting.epoch import Epoch
from kestrel.errors import Conflict, Invalid, KestrelError
from kestrel.history.epochs import reigns
from kestrel.history.query import read_counts
from kestrel.history.raw import recount
from kestrel.serving.windows import outline, visible_blocks
from kestrel.settings import Settings
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

T = TypeVar("T")

INVOICE_BYTES = 16 * limits.MIB
"""About 500,000 lines. An invoice is one log record."""


class Drafting(Struct, frozen=True):
    """All that an invoice is made from, as of one position."""

    partition: int
    period: Period | str
    timeline: Timeline
    blocks: list[FileRef]
    books: View
    shared: View

    @classmethod
    def of(cls, timeline: Timeline, partition: int, advertiser: str, period: Period | str) -> "Drafting":
        blocks = visible_blocks(timeline, timeline.kept, timeline.exact_until)
        books, shared = View.of(timeline, advertiser), View.of(timeline, SHARED)
        return cls(partition, period, outline(timeline, 0, 0), blocks, books, shared)


class Draft(Struct, frozen=True):
    key: str
    value: bytes
    start: int | None = None
    """The first minute that it bills, or None if it is in the books already."""
    unpinned: list[int] = []
    """The epochs whose rules the books lack, and that verifying it will need."""


def write_invoice(shelf: Shelf, job: Drafting) -> Draft:
    timeline, advertiser, entries = job.timeline, job.books.advertiser, job.books.entries(shelf)
    if (rates := current_rates(entries)) is None:
        raise Conflict(f"advertiser {advertiser} has no rates; set them with PUT /v1/advertisers/{{advertiser}}/rates")
    issued = invoices_in(entries, Invoice)
    if isinstance(job.period, str):
        month, period = job.period, ledger.period_of_month(job.period, rates, issued.values())
    else:
        month, period = None, job.period
    key = invoice_id(job.partition, advertiser, *period)
    if key in entries:
        return Draft(key, entries[key])
    ledger.check_billable(timeline, period, issued)

    counts = final_counts_in(entries)
    unsettled = {period, *((other.start, other.end) for other in issued.values())} - counts.keys()
    counts |= count_periods(shelf, timeline, job.blocks, advertiser, sorted(unsettled))
    invoice = ledger.draft(timeline, period, month, rates, list(issued.values()), counts)
    if len(value := encode(invoice)) > INVOICE_BYTES:
        raise Invalid(f"the invoice would take over {INVOICE_BYTES // limits.MIB} MiB; bill shorter periods")
    verifiable = (charge for charge in (invoice.charge, *invoice.adjustments) if charge.start >= timeline.floor)
    epochs = sorted({number for charge in verifiable for _, _, number in charge.epochs})
    return Draft(key, value, invoice.start, [each for each in epochs if not job.shared.get(shelf, epoch_key(each))])


def count_periods(
    shelf: Shelf, timeline: Timeline, blocks: Sequence[FileRef], advertiser: str, periods: Sequence[Period]
) -> dict[Period, Count]:
    """The periods don't overlap."""
    edges = sorted({edge for period in periods for edge in period})
    if edges[0] < timeline.kept:
        raise KestrelError(f"a period billed to {advertiser} has neither blocks nor a final count; this is a bug")
    buckets = dict(zip(edges, read_counts(shelf, blocks, timeline.schedule, advertiser, None, edges), strict=False))
    counts = {}
    for start, end in periods:
        epochs = tuple((low, high, epoch.number) for low, high, epoch in reigns(timeline.schedule, start, end))
        campaigns = {name: tally[:2] for name, tally in sorted(buckets[start].campaigns.items())}
        counts[start, end] = Count(start, end, epochs, campaigns)
    return counts


def read_invoices(shelf: Shelf, books: View, shape: type[T]) -> dict[str, T]:
    return invoices_in(books.entries(shelf), shape)


def read_entry(shelf: Shelf, books: View, key: str) -> bytes | None:
    return books.get(shelf, key)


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
    table = recount(shelf, settings, files, advertiser, start, end, epoch, through)
    sums = table.group_by("campaign").aggregate([("impressions", "sum"), ("clicks", "sum")])
    return {row["campaign"]: (row["impressions_sum"], row["clicks_sum"]) for row in sums.to_pylist()}
