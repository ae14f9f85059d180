"""The records behind an invoice, with their verdicts at its pinned epochs and position. It runs in a worker.

A page depends only on the invoice and the log before it, so any node gives the same records at any later time.
"""

from collections.abc import Mapping, Sequence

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
from kestrel.billing.money import Price
from kestrel.billing.stored import decode
from kestrel.billing.tariff import Tariff, read_tariff
from kestrel.counting.columns import SCHEMA as EVENT
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import Epoch, Exemption, Schedule, Summed
from kestrel.counting.fields import NamedFields, sum_texts
from kestrel.counting.schedule import piece_ranges
from kestrel.errors import Damaged, Expired, NotFound
from kestrel.limits import EVIDENCE_RECORDS
from kestrel.settings import DAY_MINUTES, MINUTE_MS, Settings
from kestrel.slowpath.raw import read_records
from kestrel.slowpath.verdicts import History
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

_PRICES = ("cpm", "cpc", "each", "of_sum")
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
TYPED_SCHEMA = pa.schema([*SCHEMA, ("each", pa.string()), ("of_sum", pa.string()), ("value", pa.string())])
"""For an invoice that has `types` or `prices` in any line. `value` is what a valid record adds to its type's sum."""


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
    lost: Sequence[tuple[int, int]]
    """As in the timeline."""

    @classmethod
    def of(
        cls, timeline: Timeline, advertiser: str, invoice: str, period_invoice: str, period: Period, cursor: Cursor
    ) -> "Job":
        books = View.of(timeline, advertiser), View.of(timeline, SHARED)
        archives = timeline.archives_around(cursor.start, min(cursor.day_end, period[1]))
        exempt, lost = dict(timeline.exempt), list(timeline.lost)
        return cls(invoice, period_invoice, period, cursor, *books, timeline.settings, archives, exempt, lost)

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
        if any(after < position < before for after, before in job.lost):
            raise Expired(
                f"the log that last billed the period of {job.period_invoice} was lost afterwards, and events that "
                "were sent again have new positions, so nothing says which of them had been billed"
            )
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
    columns |= _prices(tariff, job.minutes, minute, records)
    schema = SCHEMA
    if any(line.types or line.prices for each in charges.charges_of(invoice) for line in each.lines + each.restated):
        schema, columns["value"] = TYPED_SCHEMA, _values(_pinned(store, job, charge), job.minutes, minute, records)
    table = pa.table(columns).select(schema.names).cast(schema)
    if charge is not invoice.charge:
        table = table.filter(
            pc.is_in(table["campaign"], pa.array([line.campaign for line in charge.lines], pa.string()))
        )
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
    tariff: Tariff | None, minutes: Period, minute: NDArray[np.int64], records: pa.Table
) -> dict[str, pa.Array]:
    """Each record's prices. They are null for an undated invoice, and before the first rates."""
    if tariff is None or not len(minute):
        return dict.fromkeys(_PRICES, pa.nulls(len(minute), pa.string()))
    starts = tariff.starts(*minutes)
    coded = [records[name].combine_chunks().dictionary_encode() for name in ("campaign", "type")]
    campaigns, types = (each.dictionary.to_pylist() for each in coded)
    shape = len(starts), len(campaigns), len(types)
    codes = np.searchsorted(starts, minute, "right") - 1, *(each.indices.to_numpy() for each in coded)
    distinct, places = np.unique(np.ravel_multi_index(codes, shape), return_inverse=True)
    texts = [
        _price_texts(tariff.price(starts[part], campaigns[campaign]), types[kind])
        for part, campaign, kind in zip(*np.unravel_index(distinct, shape), strict=True)
    ]
    return {name: pa.array([each.get(name) for each in texts], pa.string()).take(places) for name in _PRICES}


def _price_texts(price: Price | None, kind: str) -> dict[str, str]:
    if price is None:
        return {}
    own = next((each[1:] for each in price.types if each[0] == kind), ())
    return {name: f"{each:f}" for name, each in zip(_PRICES, (price.cpm, price.cpc, *own), strict=False)}


def _values(schedule: Schedule, minutes: Period, minute: NDArray[np.int64], records: pa.Table) -> pa.Array:
    """Null where it is missing, or where the record's minute doesn't sum its type."""
    amounts = np.full(len(records), -1)
    for start, end, piece in piece_ranges(schedule, *minutes):
        for kind, field in piece.sums.items():
            some = np.flatnonzero((minute >= start) & (minute < end) & pc.equal(records["type"], kind).to_numpy())
            amounts[some] = _amounts(records.take(some), piece, field) if len(some) else 0
    return sum_texts(pa.array(amounts, mask=amounts < 0))


def _amounts(records: pa.Table, epoch: Epoch, field: Summed) -> NDArray[np.int64]:
    return NamedFields(Columns.from_arrow(records), epoch).amounts(field, np.ones(len(records), np.bool_))


def write_page(store: FileStore, job: Job) -> Pieces:
    """An Arrow stream. The schema's metadata has the `next` page's cursor, unless this is the period's last."""
    table, following = read_evidence(store, job)
    table = table.replace_schema_metadata(following and {"next": f"{following.start}-{following.after}"})
    sink, options = pa.BufferOutputStream(), pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)
    with pa.ipc.new_stream(sink, table.schema, options=options) as writer:
        writer.write_table(table)
    return in_pieces(bytes(sink.getvalue()))
