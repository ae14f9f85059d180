"""Writes the JSON of rates and invoices. It runs in a worker, and gives it in pieces that a loop can pass on."""

from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from pickle import PickleBuffer
from typing import Any

import msgspec
from msgspec.structs import asdict

from kestrel import limits
from kestrel.billing.books import Charge, Heading, Invoice, Line, View, no_such_invoice, partition_in, period_id
from kestrel.billing.stored import decode
from kestrel.billing.tariff import NewPrices, next_minute, read_tariff, with_table
from kestrel.errors import Invalid, NotFound
from kestrel.storage.store import FileStore
from kestrel.times import format_minute, format_time

PIECE_BYTES = limits.MIB
HISTORY_BYTES = 128 * limits.MIB

Json = dict[str, Any]
Pieces = list[PickleBuffer]


def in_pieces(data: bytes) -> Pieces:
    return [PickleBuffer(data[at : at + PIECE_BYTES]) for at in range(0, len(data) or 1, PIECE_BYTES)]


def as_json(value: object) -> Pieces:
    return in_pieces(msgspec.json.encode(value))


def new_rates(new: NewPrices, until: int | None) -> Pieces:
    dates = {name: format_minute(minute) for name, minute in (("from", new.start), ("until", until)) if minute}
    return as_json(msgspec.to_builtins(new.rates) | dates)


def current_rates(store: FileStore, books: View, now: int) -> Pieces:
    """Those of the next minute: what a PUT without a date has just set, or would replace."""
    tariff = read_tariff(store, books)
    if (minute := next_minute(tariff, now)) < tariff.priced_from:
        raise NotFound(f"advertiser {books.advertiser} has no rates before {format_minute(tariff.priced_from)}")
    return as_json(tariff.rates_at(minute))


def rate_history(store: FileStore, books: View, now: int, since: int, shows_author: bool) -> Pieces:
    tariff, history, size = read_tariff(store, books), [], 0
    starts = tariff.starts(tariff.at(max(since, tariff.priced_from)).start)
    for start, end in zip(starts, [*starts[1:], None], strict=True):
        revision = tariff.at(start)
        entry = {
            "from": format_minute(start) if start else None,
            "to": end and format_minute(end),
            "set_at": revision.set_at and format_time(revision.set_at),
            "minor_unit": revision.digits,
            "rates": tariff.rates_at(start),
        }
        encoded = msgspec.json.encode(entry | {"by": revision.by} if shows_author and revision.by else entry)
        if (size := size + len(encoded)) > HISTORY_BYTES:
            raise Invalid(f"the history would take over {HISTORY_BYTES // limits.MIB} MiB; give a later `from`")
        history.append(msgspec.Raw(encoded))
    about = {"advertiser": books.advertiser, "next_minute": format_minute(next_minute(tariff, now))}
    return as_json(about | {"version": books.version, "history": history})


def invoice_list(store: FileStore, books: View) -> Pieces:
    by_period = sorted(books.invoices(store, Heading).items(), key=lambda item: item[1].period)
    return as_json({"advertiser": books.advertiser, "invoices": [_heading(*item) for item in by_period]})


def stored_invoice(store: FileStore, books: View, name: str, shows_author: bool) -> Pieces:
    if (value := books.get(store, name)) is None:
        raise no_such_invoice(name)
    return invoice(store, books, name, decode(value, Invoice), shows_author)


def invoice(
    store: FileStore, books: View, name: str, invoice: Invoice, shows_author: bool, is_dry_run: bool = False
) -> Pieces:
    adjustments: list[Json] = []
    for charge in invoice.adjustments:
        corrects = charge.corrects or period_id(partition_in(name) or 0, books.advertiser, *charge.period)
        adjustments += _adjustments(corrects, charge)
    answer = {
        **_heading(name, invoice),
        "advertiser": books.advertiser,
        "tz": invoice.rates.tz,
        "lines": list(map(_dated_line if invoice.revision else line, invoice.charge.lines)),
        "adjustments": adjustments,
        "rates": with_table(invoice.rates, invoice.table, partial(books.need, store)),
        "basis": [
            {**_range(start, end), "epoch": epoch, "position": invoice.position}
            for charge in (invoice.charge, *invoice.adjustments)
            for start, end, epoch in charge.epochs
        ],
    }
    if others := invoice.other_currencies:
        answer["other_currencies"] = [{"id": name, "currency": code, "total": total} for name, code, total in others]
    if not invoice.recountable:
        answer["recountable"] = False
    if invoice.incomplete:
        answer["incomplete"] = [_range(*each) for each in invoice.incomplete]
    if is_dry_run:
        answer["dry_run"] = True
    elif shows_author and invoice.by:
        answer["by"] = invoice.by
    return as_json(answer)


def line(line: Line) -> Json:
    """An undated invoice reads as it did when it was issued: without prices or causes."""
    return {name: value for name, value in asdict(line).items() if value not in (None, ())}


def _dated_line(each: Line) -> Json:
    return line(each) if each.cpm else line(each) | {"unpriced": True}


def _range(start: int, end: int) -> Json:
    return {"from": format_minute(start), "to": format_minute(end)}


def _heading(name: str, heading: Heading) -> Json:
    about = {"issued_at": format_time(heading.issued_at), "currency": heading.currency, "total": heading.total}
    return {"id": name, **_range(heading.start, heading.end), **about}


def _adjustments(corrects: str, charge: Charge) -> Iterator[Json]:
    restated, period = defaultdict(list), _range(*charge.period)
    for each in charge.restated:
        restated[each.campaign].append(_dated_line(each))
    for each in charge.lines:
        basis = {"lines": restated[each.campaign]} if each.causes else {}
        yield {"invoice": corrects, **period, **line(each), **basis}
