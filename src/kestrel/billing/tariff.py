"""Dated rates. Each change is a revision that is never rewritten, so the prices known to any invoice can be found."""

import hashlib
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.billing.books import INVOICE, Heading, Invoice, View, invoices_in
from kestrel.billing.money import RATES_KEY, CampaignRates, Price, Rates, installed_digits
from kestrel.billing.stored import DATED, UNDATED, decode, encode
from kestrel.errors import Conflict, Invalid
from kestrel.http.tokens import Author
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.storage.store import FileStore
from kestrel.times import format_minute

TABLE = "table-"
TABLE_BYTES = 4 * limits.KIB
"""Campaigns' prices of this size get an entry of their own, which is read only when they are needed."""
Field = tuple[str | None, str]
"""A campaign or None for the default, and `currency` or a name from `CampaignRates.named`."""


class Revision(Struct, frozen=True, array_like=True):
    number: int
    """The order in which they were set, from 1. Number 0 is never stored, and stands for minutes without rates."""
    start: int
    set_at: int | None
    """None for rates that were set before rates had dates."""
    rates: Rates
    digits: int
    """Of the currency's minor unit."""
    by: Author | None = None
    table: str = ""
    """If set, the key of the entry that holds the campaigns of `rates`."""
    confirms: list[Field] = []
    """The prices that were set for this date although they held already. The currency stands for all."""
    names: bytes = b""
    """A hash of which prices its edit named, if it has one. It tells a second load from another edit."""
    copies: str = ""
    """If set, the key of the entry that lists the campaigns' prices which an edit only copied from the default."""

    @property
    def key(self) -> str:
        return f"{RATES_KEY}-{self.number}"

    @property
    def has_prices(self) -> bool:
        return self.number > 0


class Tariff:
    """The rates of every minute, as some revisions give them. Of two with one start, the later one stands."""

    def __init__(self, revisions: Sequence[Revision], read: Callable[[str], bytes], opened: int | None) -> None:
        self.revisions = sorted(revisions, key=lambda revision: revision.number)
        self.latest = self.revisions[-1]
        self.opened = opened
        """The floor when the first rates were set. None for books of earlier releases."""
        self._read = read
        self._by_start = {revision.start: revision for revision in self.revisions}
        first = self._by_start[min(self._by_start)]
        self._by_start.setdefault(0, Revision(0, 0, None, Rates(first.rates.currency), first.digits))
        self._starts = sorted(self._by_start)
        self._earlier: dict[int, Tariff] = {}
        self._tables: dict[str, dict[str, CampaignRates]] = {}

    @property
    def tz(self) -> str:
        return self.latest.rates.tz

    @property
    def zones(self) -> set[str]:
        """All that it has had."""
        return {revision.rates.tz for revision in self.revisions}

    def zones_since(self, minute: int) -> set[str]:
        """Those that it has had since that time."""
        later = sum((revision.set_at or 0) >= minute * MINUTE_MS for revision in self.revisions)
        return {revision.rates.tz for revision in self.revisions[-later - 1 :]}

    @property
    def priced_from(self) -> int:
        return 0 if self.at(0).has_prices else self._starts[1]

    def with_revisions(self, revisions: Sequence[Revision]) -> "Tariff":
        tariff = Tariff(revisions, self._read, self.opened)
        tariff._tables = self._tables
        return tariff

    def as_of(self, number: int) -> "Tariff":
        """What was known when an invoice with this `revision` was issued."""
        if number not in self._earlier:
            known = [each for each in self.revisions if each.number <= max(1, number)]
            self._earlier[number] = self.with_revisions(known)
        return self._earlier[number]

    def at(self, minute: int) -> Revision:
        return self._by_start[self._starts[bisect_right(self._starts, minute) - 1]]

    def rates_at(self, minute: int) -> Rates:
        revision = self.at(minute)
        return replace(with_table(revision.rates, revision.table, self._read), tz=self.tz)

    def has(self, minute: int, rates: Rates) -> bool:
        return self.at(minute).has_prices and self.rates_at(minute) == replace(rates, tz=self.tz)

    def read_table(self, table: str) -> dict[str, CampaignRates]:
        return decode(self._read(table), dict[str, CampaignRates])

    def read_copies(self, key: str) -> frozenset[Field]:
        return decode(self._read(key), frozenset[Field])

    def price(self, minute: int, campaign: str) -> Price | None:
        if not (revision := self.at(minute)).has_prices:
            return None
        if not revision.table:
            return revision.rates.price(campaign)
        if revision.table not in self._tables:
            self._tables[revision.table] = self.read_table(revision.table)
        return replace(revision.rates, campaigns=self._tables[revision.table]).price(campaign)

    def starts(self, start: int = 0, end: int = END_OF_TIME) -> list[int]:
        """The first minutes of the parts into which changes cut [start, end)."""
        return [start, *self._starts[bisect_right(self._starts, start) : bisect_left(self._starts, end)]]

    def next_change(self, minute: int) -> int | None:
        return next(iter(self.starts(minute)[1:]), None)

    def other_currency(self, start: int, end: int, currency: str) -> int | None:
        """The first minute of [start, end) that is priced in another currency."""
        parts = ((first, self.at(first)) for first in self.starts(start, end))
        return next((first for first, each in parts if each.has_prices and each.rates.currency != currency), None)


def split_table(rates: Rates) -> tuple[Rates, str, bytes]:
    """The rates as they are stored, and their table's key and value if they have one. Equal tables share a key."""
    value = encode(dict(sorted(rates.campaigns.items())))
    if len(value) < TABLE_BYTES:
        return rates, "", b""
    return replace(rates, campaigns={}), _key_of(value), value


def _key_of(table: bytes) -> str:
    return f"{TABLE}{hashlib.blake2b(table, digest_size=16).hexdigest()}"


def with_table(rates: Rates, table: str, read: Callable[[str], bytes]) -> Rates:
    return replace(rates, campaigns=decode(read(table), dict[str, CampaignRates])) if table else rates


def read_tariff(store: FileStore, books: View) -> Tariff:
    """The advertiser has rates."""
    entries = books.entries(store, RATES_KEY)
    if entries[RATES_KEY].startswith(UNDATED):
        entries |= books.entries(store, INVOICE)
    return tariff_in(entries, partial(books.need, store))


def tariff_in(entries: Mapping[str, bytes], read: Callable[[str], bytes]) -> Tariff:
    """`entries` holds the advertiser's rates, and also its invoices if those are undated."""
    revisions, opening = _revisions_in(entries), entries[RATES_KEY]
    if opening.startswith(UNDATED):
        invoices = sorted(invoices_in(entries, Invoice).values(), key=lambda invoice: invoice.number)
        return Tariff([*_date(decode(opening, Rates), invoices), *revisions], read, None)
    if opening.startswith(DATED):
        first = decode(opening, Revision)
        return Tariff([replace(first, start=0), first, *revisions], read, None)
    return Tariff(revisions, read, decode(opening, int))


def _date(current: Rates, invoices: Sequence[Invoice]) -> list[Revision]:
    """An undated invoice's period keeps the rates that it was billed at, and other minutes have the current ones."""
    undated = [invoice for invoice in invoices if not invoice.revision]
    rates = {0: current} | {invoice.end: current for invoice in undated}
    rates |= {invoice.start: replace(invoice.rates, tz=current.tz) for invoice in undated}
    digits = {invoice.currency: invoice.digits for invoice in invoices}
    if current.currency not in digits:
        digits[current.currency] = installed_digits(current.currency)
    revisions: list[Revision] = []
    for start, each in sorted(rates.items()):
        if not revisions or revisions[-1].rates != each:
            revisions.append(Revision(1, start, None, each, digits[each.currency]))
    return revisions


def next_minute(tariff: Tariff | None, now: int) -> int:
    """Where rates without a date begin: never before the last such, whichever clock that was set by."""
    return max(now, (tariff and tariff.latest.set_at) or 0) // MINUTE_MS + 1


class NewPrices(Struct, frozen=True):
    rates: Rates
    start: int | None


class Change(NamedTuple):
    start: int
    rates: Rates
    confirms: Sequence[Field] = ()
    names: bytes = b""
    copies: frozenset[Field] | None = None
    """None if no edit made it. Rates that are stated again then keep their copies, and others have none."""


def revise(
    tariff: Tariff | None,
    changes: Iterable[Change],
    by: Author | None,
    now: int,
    floor: int,
    issued: Mapping[str, Heading],
) -> dict[str, bytes]:
    """The entries that set these rates, each from its minute. There are none for those that the books have already."""
    revisions, entries = ([*tariff.revisions], {}) if tariff else ([], {RATES_KEY: encode(floor)})
    tables = {"", *(key for each in revisions for key in (each.table, each.copies))}
    set_at = max(now, (tariff and tariff.latest.set_at) or 0)
    for start, whole, confirms, names, copied in changes:
        rates, table, campaigns = split_table(whole)
        listed = encode(sorted(copied or ()))
        copies = _key_of(listed) if copied else ""
        if tariff:
            before = tariff.at(start)
            stored = before.has_prices, before.start, replace(before.rates, tz=rates.tz), before.table
            if stored == (True, start, rates, table):
                copies = before.copies if copied is None else copies
                if not confirms and (copies, rates.tz) == (before.copies, tariff.tz):
                    continue
        number, digits = revisions[-1].number + 1 if revisions else 1, _digits(revisions, rates.currency)
        revision = Revision(number, start, set_at, rates, digits, by, table, [*confirms], names, copies)
        revisions.append(revision)
        entries[revision.key] = encode(revision)
        entries |= {key: value for key, value in ((table, campaigns), (copies, listed)) if key not in tables}
        tables |= {table, copies}
    if not entries:
        return {}
    revised = tariff.with_revisions(revisions) if tariff else Tariff(revisions, entries.__getitem__, floor)
    if len(revised.starts(floor)) > max(limits.RATE_CHANGES + 1, len(tariff.starts(floor)) if tariff else 0):
        raise Invalid(f"an advertiser's rates may change {limits.RATE_CHANGES:,} times within retention, and no more")
    for name, invoice in issued.items():
        if invoice.only_adjusts or (minute := revised.other_currency(*invoice.period, invoice.currency)) is None:
            continue
        raise Conflict(
            f"invoice {name} bills {format_minute(invoice.start)} to {format_minute(invoice.end)} in {invoice.currency}"
            f", and that can't change; date the rates in {revised.at(minute).rates.currency} from after it"
        )
    return entries


def with_entries(tariff: Tariff | None, entries: Mapping[str, bytes]) -> Tariff:
    """After what `revise` gave. It can't read the campaigns' new prices."""
    if tariff is None:
        return tariff_in(entries, entries.__getitem__)
    return tariff.with_revisions([*tariff.revisions, *_revisions_in(entries)])


def _revisions_in(entries: Mapping[str, bytes]) -> list[Revision]:
    return [decode(value, Revision) for key, value in entries.items() if key.startswith(f"{RATES_KEY}-")]


def _digits(revisions: Iterable[Revision], currency: str) -> int:
    """An advertiser keeps the minor unit that a currency had when it was first used."""
    known = next((revision.digits for revision in revisions if revision.rates.currency == currency), None)
    return installed_digits(currency) if known is None else known
