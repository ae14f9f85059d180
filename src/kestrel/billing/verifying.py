"""The jobs that check an invoice against its raw records. Counts pass between them encoded, so no loop decodes any."""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import Struct

from kestrel.audit.sampling import checked_recount
from kestrel.billing import charges, documents, ledger, overdelivery
from kestrel.billing.books import Billable, Epochs, Invoice, Period, Positioned, View, ids_by_period
from kestrel.billing.budgets import read_plan
from kestrel.billing.evidence import read_pinned
from kestrel.billing.stored import decode, encode
from kestrel.billing.tariff import read_tariff
from kestrel.billing.usage import Parts, Usage
from kestrel.counting.epoch import Epoch, Exemption
from kestrel.settings import Settings
from kestrel.slowpath.replay import Extents, records_until
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

NOTHING_COUNTED = encode({})
JOINED_RECORDS = 500_000
"""Periods are recounted together only while they hold about this many records of all advertisers, or fewer."""


class Basis(Struct, frozen=True):
    """What it takes to recount one of an invoice's charges, or several whose periods follow each other."""

    period: Period
    is_own: bool
    epochs: Epochs
    position: int
    starts: list[int]
    """The first minutes of the period's parts."""
    cuts: tuple[int, ...] = ()
    """Where one charge ends and the next begins."""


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


def read_position(store: FileStore, books: View, name: str) -> int:
    return decode(books.need(store, name), Positioned).position


def read_bases(store: FileStore, books: View, name: str) -> list[Basis]:
    invoice, tariff = decode(books.need(store, name), Invoice), read_tariff(store, books)
    plan = read_plan(store, books, tariff)
    return [
        Basis(charge.period, charge is invoice.charge, charge.epochs, invoice.position, plan.stretches(*charge.period))
        for charge in charges.charges_of(invoice)
    ]


def neighbours(bases: Sequence[Basis], archives: Extents, through: int) -> list[list[Basis]]:
    """The charges to recount together. Short periods lie in the same files, and each would read them all again.

    The invoice's own period comes first, and alone.
    """
    minutes, totals = records_until(archives, 0, through) if len(archives) else (np.zeros(1), np.zeros(1))

    def goes_on(run: list[Basis], basis: Basis) -> bool:
        before, after = np.interp([run[0].period[0], basis.period[1]], minutes, totals).tolist()
        return not run[0].is_own and run[-1].period[1] == basis.period[0] and after - before <= JOINED_RECORDS

    runs: list[list[Basis]] = []
    for basis in sorted(bases, key=lambda basis: (not basis.is_own, basis.period)):
        if runs and goes_on(runs[-1], basis):
            runs[-1].append(basis)
        else:
            runs.append([basis])
    return runs


def join(run: Sequence[Basis]) -> Basis:
    epochs: list[tuple[int, int, int]] = []
    for start, end, number in (each for basis in run for each in basis.epochs):
        goes_on = epochs and epochs[-1][1:] == (start, number)
        epochs.append((epochs.pop()[0] if goes_on else start, end, number))
    period, cuts = (run[0].period[0], run[-1].period[1]), tuple(basis.period[0] for basis in run[1:])
    starts = [start for basis in run for start in basis.starts]
    return Basis(period, run[0].is_own, tuple(epochs), run[0].position, starts, cuts)


def add_recount(store: FileStore, job: Recount, so_far: bytes) -> bytes:
    total, epoch = decode(so_far, Parts), read_pinned(store, job.shared, job.epoch, job.exempt)
    scope = job.advertiser, *job.minutes, epoch, job.basis.position, job.basis.starts, job.basis.cuts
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
    cuts: Sequence[int] = (),
) -> dict[int, Billable]:
    """`starts` holds the first minutes of the period's parts, by which the result is keyed."""
    scope = advertiser, start, end, epoch.without_views(), through
    counts = checked_recount(store, settings, files, *scope, cuts=cuts).counts
    in_parts = counts.at(np.array(starts).take(np.searchsorted(starts, counts.minute, "right") - 1))
    parts: Parts = {}
    for (_, campaign, first), tally in in_parts.collapse(np.add).tallies().items():
        parts.setdefault(first, {})[campaign] = Usage.of(tally)
    return dict(parts)


def split_recount(store: FileStore, total: bytes, periods: Sequence[Period]) -> dict[Period, bytes]:
    parts = decode(total, Parts).items()
    return {(start, end): encode({at: part for at, part in parts if start <= at < end}) for start, end in periods}


def write_verdict(store: FileStore, books: View, name: str, recounts: Mapping[Period, bytes]) -> documents.Pieces:
    """`recounts` lacks the periods whose raw records have expired."""
    issued, tariff = books.invoices(store, Invoice), read_tariff(store, books)
    invoice, differences, expired = issued[name], list[documents.Json](), []
    ids, plan = ids_by_period(issued), read_plan(store, books, tariff).as_of(invoice.revision, invoice.budget_changes)
    for charge in charges.charges_of(invoice):
        own = ids[charge.period]
        if charge.period not in recounts:
            expired.append(own)
            continue
        recount = decode(recounts[charge.period], Parts)
        for each in ledger.differences(invoice, charge, tariff, issued.values(), recount):
            lines = {"billed": documents.line(each.billed), "recounted": documents.line(each.recounted)}
            differences.append({"invoice": own, "campaign": each.billed.campaign, **lines})
        for owner, billed, due in overdelivery.differences(invoice, charge, plan, issued.values(), recount):
            amounts = {"billed": {"overdelivery": f"{billed:f}"}, "recounted": {"overdelivery": f"{due:f}"}}
            differences.append({"invoice": own, "campaign": owner or None, **amounts})
    ok = ledger.total_is_right(invoice) and not differences
    return documents.as_json({"id": name, "ok": ok, "differences": differences, "expired": expired})
