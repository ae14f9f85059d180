"""Writes the JSON of rates and invoices. It runs in a worker, and gives it in pieces that a loop can pass on."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from decimal import Decimal
from functools import partial
from pickle import PickleBuffer
from typing import Any

import msgspec
from msgspec.structs import asdict

from kestrel import limits
from kestrel.billing import dates
from kestrel.billing.books import (
    Charge,
    Credit,
    Heading,
    Invoice,
    Line,
    Period,
    View,
    no_such_invoice,
    partition_in,
    period_id,
)
from kestrel.billing.budgets import Plan, read_plan
from kestrel.billing.credits import read_credits
from kestrel.billing.money import EXACT, TypePrice, rounded, type_cost
from kestrel.billing.stored import decode
from kestrel.billing.tariff import NewPrices, next_minute, read_tariff, with_table
from kestrel.errors import Invalid, NotFound
from kestrel.settings import END_OF_TIME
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
    plan = read_plan(store, books, tariff := read_tariff(store, books))
    if (minute := next_minute(tariff, plan.not_before_last_change(now))) < tariff.priced_from:
        raise NotFound(f"advertiser {books.advertiser} has no rates before {format_minute(tariff.priced_from)}")
    return as_json(plan.shown(tariff.rates_at(minute), minute))


def rate_history(store: FileStore, books: View, now: int, since: int, shows_author: bool) -> Pieces:
    tariff, history, size = read_tariff(store, books), [], 0
    plan = read_plan(store, books, tariff)
    starts = plan.starts(tariff.priced_from, END_OF_TIME)
    starts = starts[max(0, bisect_right(starts, since) - 1) :]
    budgeted = {change.start: change for change in plan.changes}
    for start, end in zip(starts, [*starts[1:], None], strict=True):
        revision, change = tariff.at(start), budgeted.get(start)
        last = change if change and (revision.start < start or change.set_at > (revision.set_at or 0)) else revision
        entry = {
            "from": format_minute(start) if start else None,
            "to": end and format_minute(end),
            "set_at": last.set_at and format_time(last.set_at),
            "minor_unit": revision.digits,
            "rates": plan.shown(tariff.rates_at(start), start),
        }
        encoded = msgspec.json.encode(entry | {"by": last.by} if shows_author and last.by else entry)
        if (size := size + len(encoded)) > HISTORY_BYTES:
            raise Invalid(f"the history would take over {HISTORY_BYTES // limits.MIB} MiB; give a later `from`")
        history.append(msgspec.Raw(encoded))
    minute = next_minute(tariff, plan.not_before_last_change(now))
    about = {"advertiser": books.advertiser, "next_minute": format_minute(minute)}
    return as_json(about | {"version": books.version, "history": history})


def invoice_list(store: FileStore, books: View) -> Pieces:
    by_period = sorted(books.invoices(store, Heading).items(), key=lambda item: item[1].period)
    return as_json({"advertiser": books.advertiser, "invoices": [_heading(*item) for item in by_period]})


def credit_list(store: FileStore, books: View, shows_author: bool) -> Pieces:
    listed = {each.id: name for name, invoice in books.invoices(store, Invoice).items() for each in invoice.credits}
    posted = [credit(each, shows_author) | {"invoice": listed.get(each.id)} for each in read_credits(store, books)]
    return as_json({"advertiser": books.advertiser, "credits": posted})


def credit(credit: Credit, shows_author: bool) -> Json:
    about = {"currency": credit.currency, "posted_at": format_time(credit.posted_at)}
    return _credit(credit) | about | ({"by": credit.by} if shows_author and credit.by else {})


def _credit(credit: Credit) -> Json:
    return {"id": credit.id, "amount": credit.amount, "notice": credit.notice}


def stored_invoice(
    store: FileStore, books: View, name: str, shows_author: bool, type_amounts: bool = False, details: bool = False
) -> Pieces:
    if (value := books.get(store, name)) is None:
        raise no_such_invoice(name)
    return invoice(store, books, name, decode(value, Invoice), shows_author, type_amounts=type_amounts, details=details)


def invoice(
    store: FileStore,
    books: View,
    name: str,
    invoice: Invoice,
    shows_author: bool,
    is_dry_run: bool = False,
    type_amounts: bool = False,
    details: bool = False,
) -> Pieces:
    adjustments: list[Json] = []
    plan = None
    if invoice.budget_changes or (details and invoice.revision):
        plan = read_plan(store, books, read_tariff(store, books)).as_of(invoice.revision, invoice.budget_changes)
    terms = plan if details else None
    for charge in invoice.adjustments:
        corrects = charge.corrects or period_id(partition_in(name) or 0, books.advertiser, *charge.period)
        adjustments += _adjustments(corrects, charge, terms)
    rates = with_table(invoice.rates, invoice.table, partial(books.need, store))
    if plan and not invoice.only_adjusts:
        rates = plan.shown(rates, invoice.end - 1)
    answer: Json = {
        **_heading(name, invoice),
        "advertiser": books.advertiser,
        "tz": invoice.rates.tz,
        "lines": _lines(invoice.charge, invoice.charge.lines, terms)
        if invoice.revision
        else [*map(line, invoice.charge.lines)],
        "adjustments": adjustments,
        "rates": rates,
        "basis": [
            {**_range(start, end), "epoch": epoch, "position": invoice.position}
            for charge in (invoice.charge, *invoice.adjustments)
            for start, end, epoch in charge.epochs
        ],
    }
    for shown, each in zip(answer["lines"], invoice.charge.lines, strict=True) if type_amounts else ():
        if each.prices:
            shown["type_amounts"] = {name: _type_amount(each, name, price) for name, price in each.prices.items()}
    if invoice.budget_changes:
        answer["overdelivery"] = [
            each for charge in (invoice.charge, *invoice.adjustments) for each in _capped(charge, terms)
        ]
    if invoice.credits:
        answer["credits"] = [*map(_credit, invoice.credits)]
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


def _lines(charge: Charge, lines: Sequence[Line], terms: Plan | None) -> list[Json]:
    """Given the terms, each line of a campaign that has several says when its prices held."""
    shown = [line(each) if each.cpm else line(each) | {"unpriced": True} for each in lines]
    for own, ranges in zip(
        shown, [] if terms is None else dates.of_lines(terms.tariff, charge.period, lines), strict=False
    ):
        own |= _dates(ranges, charge.period)
    return shown


def _dates(ranges: Sequence[Period], period: Period) -> Json:
    return {} if [*ranges] == [period] else {"dates": [_range(*each) for each in ranges]}


def _type_amount(line: Line, name: str, price: TypePrice) -> str:
    return f"{type_cost(line.usage, name, Decimal(price.each or 0), Decimal(price.of_sum or 0)).normalize(EXACT):f}"


def _range(start: int, end: int) -> Json:
    return {"from": format_minute(start), "to": format_minute(end)}


def _heading(name: str, heading: Heading) -> Json:
    about = {"issued_at": format_time(heading.issued_at), "currency": heading.currency, "total": heading.total}
    return {"id": name, **_range(heading.start, heading.end), **about}


def _capped(charge: Charge, terms: Plan | None) -> Iterator[Json]:
    budgets = dates.of_budgets(terms, charge.period, [each.owner for each in charge.overdelivery]) if terms else {}
    for each in charge.overdelivery:
        entry: Json = {"campaign": each.owner or None, "amount": each.amount}
        if terms:
            entry["budgets"] = [
                {"kind": kind, "limit": f"{rounded(limit, terms.tariff.at(charge.end - 1).digits):f}"}
                | _dates(ranges, charge.period)
                for (kind, limit), ranges in budgets[each.owner].items()
            ]
        yield (
            entry | {"invoice": charge.corrects, **_range(*charge.period), "causes": each.causes}
            if charge.corrects
            else entry
        )


def _adjustments(corrects: str, charge: Charge, terms: Plan | None) -> Iterator[Json]:
    restated, period = defaultdict(list), _range(*charge.period)
    for shown in _lines(charge, charge.restated, terms):
        restated[shown["campaign"]].append(shown)
    for each in charge.lines:
        basis = {"lines": restated[each.campaign]} if each.causes else {}
        yield {"invoice": corrects, **period, **line(each), **basis}
