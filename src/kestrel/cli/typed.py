"""Reads the prices, budgets, credits, dates and names that people type, with the readers that events have."""

import argparse
import re
from collections.abc import Collection, Sequence
from decimal import Decimal

import pyarrow as pa

from kestrel.billing.money import check_price
from kestrel.errors import Invalid
from kestrel.loading import amounts, cleaning
from kestrel.loading.rows import Faults
from kestrel.loading.timeformat import TimeFormat
from kestrel.times import format_time


def add_decimal(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--decimal", choices=amounts.MARKS, help="the decimal mark, which says what 5.000 means")


def price(text: str, what: str, decimal: str | None, proven: Collection[str] = ".", kind: str = "a price") -> str:
    """As the API takes it. `decimal` is that flag's value, and `proven` holds the marks that are known to be in use."""
    try:
        number = amounts.plain(text.strip(), amounts.MARKS.get(decimal or ""), proven)
    except ValueError as error:
        raise Invalid(f"{what} {text!r} {error}") from None
    if number is None and decimal:
        raise Invalid(f"{what} is {text[:64]!r}, which is not {kind} with a decimal {decimal}")
    if number and re.search(r"[eE][-+]?\d\d?$", number):
        number = f"{Decimal(number):f}"
    check_price(number or text, what, kind)
    return number or text


def money(text: str, what: str, decimal: str | None, proven: Collection[str] = (), kind: str = "an amount") -> str:
    """A budget or a credit. Few currencies have three places, so nothing but the flag makes 5.000 five.

    It is five thousand also where the only `proven` decimal mark is the comma, and likewise 5,000.
    """
    if not decimal and re.fullmatch(amounts.EITHER, text) and text[-4] not in proven:
        decimal = next((name for name, mark in amounts.MARKS.items() if mark in proven), None)
    return re.sub(r"(\.\d\d)0$", r"\1", price(text, what, decimal, (), kind))


def date(text: str, what: str, pattern: str | None) -> str:
    """As `--from` takes it. A time without an offset stays without one, since its zone is the advertiser's."""
    if not pattern and re.fullmatch(r"|now|0|([\d.]+[smhd])+|\d{4}-\d\d-\d\d.*", text):
        return text
    in_utc, without_zone = Faults(), Faults()
    [time] = TimeFormat(pattern, "UTC").read(pa.array([text]), in_utc).tolist()
    if in_utc.reasons:
        raise Invalid(f"{what}: {in_utc.reasons[0].removesuffix(' and --tz').replace(' %H:%M:%S', '')}")
    TimeFormat(pattern).read(pa.array([text]), without_zone)
    return format_time(time).removesuffix("Z" if without_zone.reasons else "")


def rewritten(names: Sequence[str]) -> list[str]:
    """Those that look like numbers which a spreadsheet has respelled."""
    cleaning.reject_rewritten("", pa.array(names, pa.string()), faults := Faults())
    return [names[at] for at in faults.reasons]
