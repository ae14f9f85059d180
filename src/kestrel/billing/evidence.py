"""The records behind an invoice, with their verdicts at its pinned epochs and position. It runs in a worker.

A page depends only on the invoice and the log before it, so any node gives the same records at any later time.
"""

from collections.abc import Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel.archive.minutes import Minutes
from kestrel.billing import charges
from kestrel.billing.books import (
    INVOICE,
    SHARED,
    Charge,
    Heading,
    Invoice,
    Period,
    View,
    epoch_key,
    invoices_in,
    no_such_invoice,
)
from kestrel.billing.documents import Pieces, in_pieces
from kestrel.billing.stored import decode
from kestrel.billing.tariff import Tariff, read_tariff
from kestrel.counting.columns import SCHEMA as EVENT
from kestrel.counting.epoch import Epoch, Exemption, Schedule
from kestrel.errors import Damaged, NotFound
from kestrel.limits import EVIDENCE_RECORDS
from kestrel.settings import DAY_MINUTES, MINUTE_MS, Settings
from kestrel.slowpath.raw import read_records
from kestrel.slowpath.verdicts import History
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

SCHEMA = pa.schema(
    [
        ("invoice", pa.string()),
        ("position", pa.int64()),
        *(field.with_type(pa.timestamp("ms", "UTC")) if field.name == "time" else field for field in EVENT),
        ("epoch", pa.int64()),
        ("verdict", pa.string()),
        ("rule", pa.string()),
        ("earlier_verdict", pa.string()),
        ("billed", pa.int8()),
        ("cpm", pa.string()),
        ("cpc", pa.string()),
    ]
)


class Cursor(Struct, frozen=True, array_like=True):
    """Pages go through a period by UTC day, so that each has to look at few files, and through a day in log order."""

    start: int
    after: int = 0

    @property
    def day_end(self) -> int:
        return (self.start // DAY_MINUTES + 1) * DAY_MINUTES


class Job(Struct, frozen=True):
    invoice: str
    period_invoice: str
    """The period's own invoice: this one, or one that it adjusts."""
    period: Period
    cursor: Cursor
    books: View
    shared: View
    settings: Settings
    archives: list[FileRef]
    exempt: Mapping[int, tuple[Exemption, ...]]

    @classmethod
    def of(
        cls, timeline: Timeline, advertiser: str, invoice: str, period_invoice: str, period: Period, cursor: Cursor
    ) -> "Job":
        books = View.of(timeline, advertiser), View.of(timeline, SHARED)
        archives = timeline.archives_around(cursor.start, min(cursor.day_end, period[1]))
        return cls(invoice, period_invoice, period, cursor, *books, timeline.settings, archives, dict(timeline.exempt))

    @property
    def minutes(self) -> tuple[int, int]:
        return self.cursor.start, min(self.cursor.day_end, self.period[1])


def read_heading(store: FileStore, books: View, name: str) -> Heading:
    if not name.startswith(INVOICE) or (value := books.get(store, name)) is None:
        raise no_such_invoice(name)
    return decode(value, Heading)


def read_evidence(store: FileStore, job: Job) -> tuple[pa.Table, Cursor | None]:
    """The next records, and where those after them begin."""
    entries = job.books.entries(store, INVOICE)
    invoice = decode(entries[job.invoice], Invoice)
    if (charge := _charge_for(invoice, job.period)) is None:
        raise NotFound(f"invoice {job.invoice} neither bills nor adjusts the period of {job.period_invoice}")
    history = History(store, job.settings, job.books.advertiser, job.archives)
    records, more = read_records(history, Minutes(*job.minutes), job.cursor.after, invoice.position, EVIDENCE_RECORDS)
    verdict, rule = history.judge(records, _pinned(store, job, charge))

    earlier = pa.nulls(len(records), pa.string())
    if charge is not invoice.charge:
        position, last_charge = _last_billed(entries, invoice, job.period)
        known = int(records["position"].to_numpy().searchsorted(position, "right"))
        earlier = pa.concat_arrays(
            [history.judge(records[:known], _pinned(store, job, last_charge))[0], earlier[known:]]
        )

    minute = records["time"].to_numpy() // MINUTE_MS
    starts, _, numbers = np.array(charge.epochs).T
    columns = {name: records[name] for name in records.column_names} | {
        "invoice": pa.repeat(job.period_invoice, len(records)),
        "epoch": numbers.take(starts.searchsorted(minute, "right") - 1),
        "verdict": verdict,
        "rule": rule,
        "earlier_verdict": earlier,
        "billed": _is_valid(verdict) - _is_valid(earlier),
    }
    tariff = read_tariff(store, job.books).as_of(invoice.revision) if invoice.revision else None
    columns["cpm"], columns["cpc"] = _prices(tariff, job.minutes, minute, records["campaign"].combine_chunks())
    table = pa.table(columns).select(SCHEMA.names).cast(SCHEMA)
    if charge is not invoice.charge:
        table = table.filter(pc.is_in(table["campaign"], pa.array([line.campaign for line in charge.lines])))
    if more is not None:
        return table, Cursor(job.cursor.start, more)
    return table, Cursor(job.cursor.day_end) if job.cursor.day_end < job.period[1] else None


def _charge_for(invoice: Invoice, period: Period) -> Charge | None:
    return next((charge for charge in charges.charges_of(invoice) if charge.period == period), None)


def _last_billed(entries: Mapping[str, bytes], invoice: Invoice, period: Period) -> tuple[int, Charge]:
    """A charge settles every campaign of its period, so all that was billed before equals the last one's count."""
    headings = invoices_in(entries, Heading)
    earlier = sorted((each.number, name) for name, each in headings.items() if each.number < invoice.number)
    for _, name in reversed(earlier):
        if charge := _charge_for(other := decode(entries[name], Invoice), period):
            return other.position, charge
    raise Damaged("the books lack the invoice that an adjustment corrects")


def _pinned(store: FileStore, job: Job, charge: Charge) -> Schedule:
    (start, end), schedule = job.minutes, list[tuple[int, Epoch]]()
    for first, until, number in charge.epochs:
        if first < end and start < until:
            schedule.append((first if schedule else 0, read_pinned(store, job.shared, number, job.exempt)))
    return schedule


def read_pinned(store: FileStore, shared: View, number: int, exempt: Mapping[int, tuple[Exemption, ...]]) -> Epoch:
    return replace(decode(shared.need(store, epoch_key(number)), Epoch), exempt=exempt.get(number, ()))


def _is_valid(verdicts: pa.Array) -> NDArray[np.int8]:
    return np.asarray(pc.equal(verdicts, "valid").fill_null(False)).astype(np.int8)


def _prices(
    tariff: Tariff | None, minutes: tuple[int, int], minute: NDArray[np.int64], campaigns: pa.Array
) -> tuple[pa.Array, pa.Array]:
    """Each record's `cpm` and `cpc`. They are null for an undated invoice, and before the first rates."""
    if tariff is None or not len(minute):
        return pa.nulls(len(minute), pa.string()), pa.nulls(len(minute), pa.string())
    starts, coded = tariff.starts(*minutes), campaigns.dictionary_encode()
    names, part = coded.dictionary.to_pylist(), np.searchsorted(starts, minute, "right") - 1
    pairs, places = np.unique(part * len(names) + coded.indices.to_numpy(), return_inverse=True)
    prices = [tariff.price(starts[pair // len(names)], names[pair % len(names)]) for pair in pairs.tolist()]
    cpm, cpc = (pa.array([each and f"{each[side]:f}" for each in prices], pa.string()).take(places) for side in (0, 1))
    return cpm, cpc


def write_page(store: FileStore, job: Job) -> Pieces:
    """An Arrow stream. The schema's metadata has the `next` page's cursor, unless this is the period's last."""
    table, following = read_evidence(store, job)
    table = table.replace_schema_metadata(following and {"next": f"{following.start}-{following.after}"})
    sink, options = pa.BufferOutputStream(), pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)
    with pa.ipc.new_stream(sink, table.schema, options=options) as writer:
        writer.write_table(table)
    return in_pieces(bytes(sink.getvalue()))
