"""The jobs that check an invoice against its raw records. Counts pass between them encoded, so no loop decodes any."""

from collections.abc import Mapping

import numpy as np
from msgspec import Struct

from kestrel.audit.sampling import checked_recount
from kestrel.billing import charges, documents, ledger
from kestrel.billing.books import Billable, Epochs, Invoice, Period, View, invoice_id
from kestrel.billing.evidence import read_pinned
from kestrel.billing.stored import decode, encode
from kestrel.billing.tariff import read_tariff
from kestrel.billing.usage import Parts, Usage
from kestrel.counting.epoch import Epoch, Exemption
from kestrel.settings import Settings
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

NOTHING_COUNTED = encode({})


class Basis(Struct, frozen=True):
    """What it takes to recount one of an invoice's charges."""

    period: Period
    is_own: bool
    epochs: Epochs
    position: int
    starts: list[int]
    """The first minutes of the period's parts."""


class Recount(Struct, frozen=True):
    """Some minutes of a charge, all under one pinned epoch."""

    settings: Settings
    files: list[FileRef]
    advertiser: str
    minutes: Period
    epoch: int
    exempt: Mapping[int, tuple[Exemption, ...]]
    shared: View
    basis: Basis


def read_bases(store: FileStore, books: View, name: str) -> list[Basis]:
    invoice, tariff = decode(books.need(store, name), Invoice), read_tariff(store, books)
    return [
        Basis(charge.period, charge is invoice.charge, charge.epochs, invoice.position, tariff.starts(*charge.period))
        for charge in charges.charges_of(invoice)
    ]


def add_recount(store: FileStore, job: Recount, so_far: bytes) -> bytes:
    total, epoch = decode(so_far, Parts), read_pinned(store, job.shared, job.epoch, job.exempt)
    scope = job.advertiser, *job.minutes, epoch, job.basis.position, job.basis.starts
    ledger.add_to(total, recount_billable(store, job.settings, job.files, *scope))
    return encode(total)


def recount_billable(
    store: FileStore,
    settings: Settings,
    files: list[FileRef],
    advertiser: str,
    start: int,
    end: int,
    epoch: Epoch,
    through: int,
    starts: list[int],
) -> dict[int, Billable]:
    """`starts` holds the first minutes of the period's parts, by which the result is keyed."""
    counts = checked_recount(store, settings, files, advertiser, start, end, epoch.without_views(), through).counts
    in_parts = counts.at(np.array(starts).take(np.searchsorted(starts, counts.minute, "right") - 1))
    parts: Parts = {}
    for (_, campaign, first), tally in in_parts.collapse(np.add).tallies().items():
        parts.setdefault(first, {})[campaign] = Usage.of(tally)
    return dict(parts)


def write_verdict(
    store: FileStore, books: View, partition: int, name: str, recounts: Mapping[Period, bytes]
) -> documents.Pieces:
    """`recounts` lacks the periods whose raw records have expired."""
    issued, tariff = books.invoices(store, Invoice), read_tariff(store, books)
    invoice, differences, expired = issued[name], list[documents.Json](), []
    for charge in charges.charges_of(invoice):
        own = invoice_id(partition, books.advertiser, *charge.period)
        if charge.period not in recounts:
            expired.append(own)
            continue
        for each in ledger.differences(
            invoice, charge, tariff, issued.values(), decode(recounts[charge.period], Parts)
        ):
            lines = {"billed": documents.line(each.billed), "recounted": documents.line(each.recounted)}
            differences.append({"invoice": own, "campaign": each.billed.campaign, **lines})
    ok = ledger.total_is_right(invoice) and not differences
    return documents.as_json({"id": name, "ok": ok, "differences": differences, "expired": expired})
