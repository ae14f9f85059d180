"""Dated budgets. They arrive with rates, but are stored beside them, so that they neither split nor end a price.

A budget holds until the next later change of that same budget. A change of currency must name it again.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from decimal import Decimal
from functools import cached_property, lru_cache
from typing import Literal, NamedTuple, TypeVar

from msgspec import UNSET, Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.billing.books import View
from kestrel.billing.caps import NO_LIMITS, OWN, Limits, Terms, day_of
from kestrel.billing.edits import RatesEdit
from kestrel.billing.money import BUDGETS_KEY, Budgets, CampaignRates, Rates, in_minor_units
from kestrel.billing.stored import decode, encode
from kestrel.billing.tariff import Tariff
from kestrel.errors import Expired, Invalid
from kestrel.http.tokens import Author
from kestrel.serving.calendar import edges, zone_named
from kestrel.settings import DAY_MINUTES, END_OF_TIME, MINUTE_MS
from kestrel.storage.store import FileStore
from kestrel.times import format_minute

T = TypeVar("T", Rates, RatesEdit)

REACH = 2 * DAY_MINUTES
"""Longer than any local day."""
_NAMED = 5

Named = dict[tuple[str, str], str | None]
"""By owner and kind, the limit. None ends the budget."""


class BudgetChange(Struct, frozen=True, array_like=True):
    number: int
    """The order in which they were set, from 1."""
    start: int
    set_at: int
    currency: str
    zone: str
    limits: list[tuple[str, Literal["day", "total"], str | None]]
    by: Author | None = None


class _Setting(NamedTuple):
    limit: Decimal | None
    zone: str
    currency: str


class Plan:
    """An advertiser's budgets in every minute."""

    def __init__(self, changes: Sequence[BudgetChange], tariff: Tariff) -> None:
        self.changes, self.tariff = sorted(changes, key=lambda change: change.number), tariff
        self.settings: dict[int, dict[tuple[str, str], _Setting]] = defaultdict(dict)
        """By first minute. Of two with one start, the later one stands."""
        self.zones: set[str] = set()
        for change in self.changes:
            own = self.settings[change.start]
            for owner, kind, text in change.limits:
                zone = change.zone if text and kind == "day" else ""
                own[owner, kind] = _Setting(Decimal(text) if text else None, zone, change.currency)
                self.zones.add(zone)
        self.zones.discard("")
        self.currency_starts = {
            start
            for start in tariff.starts()[1:]
            if tariff.at(start).rates.currency != tariff.at(start - 1).rates.currency
        }
        self._starts = sorted({0, *self.settings, *self.currency_starts})
        self._index, self._terms = -1, Terms(0, {})

    def __bool__(self) -> bool:
        return bool(self.changes)

    @property
    def version(self) -> tuple[int, int]:
        return self.tariff.latest.number, len(self.changes)

    @property
    def first_minute(self) -> int:
        """No earlier minute counts towards a budget."""
        return max(0, min(change.start for change in self.changes) - REACH) // DAY_MINUTES * DAY_MINUTES

    def first_to_matter(self, start: int, end: int) -> int:
        """No earlier minute's counts change what [start, end) is billed."""
        if self._first_total < end:
            return self.first_minute
        return min((day_of(start, zone)[0] for zone in self.zones), default=start)

    @cached_property
    def _first_total(self) -> int:
        totals = (each.start for each in self.changes for _, kind, text in each.limits if text and kind == "total")
        return min(totals, default=END_OF_TIME)

    def not_before_last_change(self, now: int) -> int:
        """Whichever clock dated the last change of a price or budget, the next one must not begin before it."""
        return max(now, self.tariff.latest.set_at or 0, *(change.set_at for change in self.changes))

    def as_of(self, revision: int, changes: int) -> "Plan":
        """What an invoice knew."""
        return Plan(self.changes[:changes], self.tariff.as_of(revision))

    def at(self, minute: int) -> Terms:
        """Quick while the minutes ascend. Only one minute's terms are held, since each may name very many campaigns."""
        if (index := bisect_right(self._starts, minute) - 1) < self._index:
            self._index, self._terms = -1, Terms(0, {})
        if index > self._index:
            since, owners = self._terms.currency_since, dict(self._terms.limits)
            for start in self._starts[self._index + 1 : index + 1]:
                if start in self.currency_starts:
                    since, owners = start, {}
                self._apply(owners, start)
            self._index, self._terms = index, Terms(since, owners)
        return self._terms

    def currency_since(self, minute: int) -> int:
        return max((start for start in self.currency_starts if start <= minute), default=0)

    def _apply(self, owners: dict[str, Limits], start: int) -> None:
        for (owner, kind), (limit, zone, _) in self.settings.get(start, {}).items():
            old = owners.pop(owner, NO_LIMITS)
            if kind == "day":
                new = Limits(limit, zone, old.total, old.since)
            else:
                new = Limits(old.day, old.zone, limit, start if old.total is None else old.since)
            if new.day is not None or new.total is not None:
                owners[owner] = new

    def starts(self, start: int, end: int) -> list[int]:
        """The first minutes of the parts of [start, end) in which neither a price nor a budget changes."""
        return sorted({*self.tariff.starts(start, end), *(each for each in self._starts if start < each < end)})

    def stretches(self, start: int, end: int, zones: Sequence[str] = ()) -> list[int]:
        """As `starts`, but also cut at the midnights of its daily budgets, and of those zones."""
        cuts = set(self.starts(start, end))
        if self and start < self.first_minute < end:
            cuts.add(self.first_minute)
        for zone in self.zones.union(zones):
            cuts.update(midnights(start if zones else max(start, self.first_minute), end, zone))
        return sorted(cuts)

    def shown(self, rates: Rates, minute: int) -> Rates:
        """The rates with that minute's budgets, as a client would write them."""
        written = {
            owner: Budgets(*(UNSET if each is None else f"{each:f}" for each in (own.day, own.total)))
            for owner, own in self.at(minute).limits.items()
        }
        rates, own = replace(rates, budgets=written.pop(OWN, UNSET)), rates.campaigns
        more = {name: replace(own.get(name, CampaignRates()), budgets=each) for name, each in written.items()}
        return replace(rates, campaigns=own | more)


@lru_cache(maxsize=1024)
def midnights(start: int, end: int, zone: str) -> list[int]:
    """The first minute of each day of [start, end), or of its part in that range."""
    return edges(start, end, "day", zone_named(zone))[:-1] if start < end else []


def has_budgets(books: View) -> bool:
    """Whether it has ever had one."""
    return BUDGETS_KEY in books.unfiled


def read_plan(store: FileStore, books: View, tariff: Tariff) -> Plan:
    entries = books.entries(store, f"{BUDGETS_KEY}-") if has_budgets(books) else {}
    return Plan([decode(value, BudgetChange) for value in entries.values()], tariff)


def split_budgets(terms: T) -> tuple[T, Named]:
    """Only the prices, and the budgets that it names."""
    named, campaigns = Named(), {}
    for owner, own in [(OWN, CampaignRates(budgets=terms.budgets)), *terms.campaigns.items()]:
        named.update(((owner, kind), text) for kind, text in own.named_budgets())
        if owner != OWN and (own.budgets is UNSET or (own := replace(own, budgets=UNSET)) != CampaignRates()):
            campaigns[owner] = own
    return replace(terms, budgets=UNSET, campaigns=campaigns), named


class Order(NamedTuple):
    """What a request says about the budgets from one minute on."""

    start: int
    named: Named
    is_dated: bool
    """Then a budget that holds already is stored too, so that an earlier date doesn't reach past this one."""

    @property
    def sets_daily(self) -> bool:
        return any(text for (_, kind), text in self.named.items() if kind == "day")

    def counts_from(self, zone: str) -> int:
        """A daily budget counts its whole day."""
        return day_of(self.start, zone)[0] if self.sets_daily else self.start


def revise_budgets(
    before: Plan | None, tariff: Tariff, orders: Sequence[Order], by: Author | None, now: int, floor: int
) -> dict[str, bytes]:
    """The entries that set these budgets. `tariff` has the prices of the same request."""
    if not before and not any(text or order.is_dated for order in orders for text in order.named.values()):
        return {}
    changes, entries = [*before.changes] if before else [], {}
    stored = Plan(changes, tariff)  # Enough for `_changed`: of several orders, each has a date of its own.
    for order in sorted(orders, key=lambda order: order.start):
        revision = tariff.at(order.start)
        if changed := [*_changed(stored, order)]:
            _require_whole_day(before, order, tariff.tz, now, floor)
            number, currency = len(changes) + 1, revision.rates.currency
            changes.append(BudgetChange(number, order.start, now, currency, tariff.tz, changed, by))
            entries[f"{BUDGETS_KEY}-{number}"] = encode(changes[-1])
    _require_every_budget(before, plan := Plan(changes, tariff))
    _check_currencies(plan)
    if entries and sum(start >= floor for start in plan.settings) > limits.RATE_CHANGES + 1:
        raise Invalid(f"an advertiser's budgets may change {limits.RATE_CHANGES:,} times within retention, and no more")
    return entries if before or not entries else entries | {BUDGETS_KEY: encode(True)}


def _changed(plan: Plan, order: Order) -> Iterator[tuple[str, Literal["day", "total"], str | None]]:
    revision, holding = plan.tariff.at(order.start), plan.at(order.start).limits
    currency, stored = revision.rates.currency, plan.settings.get(order.start, {})
    for (owner, kind), text in sorted(order.named.items()):
        limit = None if text is None else in_minor_units(text, budget_name(owner, kind), currency, revision.digits)
        new, own = (
            _Setting(limit, plan.tariff.tz if text and kind == "day" else "", currency),
            holding.get(owner, NO_LIMITS),
        )
        old = _Setting(own.day, own.zone, currency) if kind == "day" else _Setting(own.total, "", currency)
        if new != stored.get((owner, kind), None if order.is_dated or order.start in plan.currency_starts else old):
            yield owner, "day" if kind == "day" else "total", text


def budget_name(owner: str, kind: str) -> str:
    return f"the {'daily' if kind == 'day' else 'total'} budget" + (f" of campaign {owner!r}" if owner != OWN else "")


def _require_every_budget(before: Plan | None, plan: Plan) -> None:
    """A budget of 100 dollars must neither become one of 100 yen, nor end unnoticed.

    A request can also bring about a later change of currency, or date a budget before one.
    """
    lapsed = {(start, key) for start, keys in _lapsing(before) for key in keys} if before else set()
    for start, keys in _lapsing(plan):
        if lacking := [budget_name(*key) for key in keys if (start, key) not in lapsed]:
            was, currency = (plan.tariff.at(minute).rates.currency for minute in (start - 1, start))
            more = f" and {len(lacking) - _NAMED:,} more" if len(lacking) > _NAMED else ""
            raise Invalid(
                f"the currency changes from {was} to {currency} at {format_minute(start)}, but "
                f"{', '.join(lacking[:_NAMED])}{more} would have no limit in {currency}; give every budget again "
                "from that time, first or in the same request, or end it there with null (`none`)"
            )


def _lapsing(plan: Plan) -> Iterator[tuple[int, list[tuple[str, str]]]]:
    """Each change of currency, with the budgets that hold until then and that it doesn't name."""
    for start in sorted(plan.currency_starts):
        holding = (
            (owner, kind)
            for owner, own in plan.at(start - 1).limits.items()
            for kind, limit in (("day", own.day), ("total", own.total))
            if limit is not None
        )
        yield start, [key for key in holding if key not in plan.settings.get(start, ())]


def _check_currencies(plan: Plan) -> None:
    for start, settings in plan.settings.items():
        currency = plan.tariff.at(start).rates.currency
        for (owner, kind), each in settings.items():
            if each.limit is not None and each.currency != currency:
                raise Invalid(
                    f"{budget_name(owner, kind)} from {format_minute(start)} is in {each.currency}, and that minute "
                    f"would be priced in {currency}; give it again with that date in the same request, or first end "
                    "it there"
                )


def is_kept_for_all(minute: int, now: int) -> bool:
    """Whether the books keep what an expiring minute billed even without budgets, since one may yet be set today."""
    return minute > now // MINUTE_MS - REACH


def _require_whole_day(before: Plan | None, order: Order, zone: str, now: int, floor: int) -> None:
    if before is None or not order.sets_daily:
        return
    start, end = day_of(order.start, zone)
    is_billable = before.tariff.priced_from < floor and (before.tariff.opened or 0) < floor
    if start < floor and is_billable and not _is_kept(before, start, order.start, zone, now):
        raise Expired(
            f"a daily budget counts its whole day, and the minutes before {format_minute(floor)} have expired; "
            f"date it from {format_minute(end)} or later"
        )


def _is_kept(plan: Plan, midnight: int, minute: int, zone: str, now: int) -> bool:
    """Whether the books have what each expired minute of this minute's day billed, apart from the day before.

    Every filing of them came before now. So if one would keep the day's first minute for all, each has done so.
    """
    if any(own.zone == zone for own in plan.at(minute).limits.values()):
        return True
    is_cut = all(day_of(midnight, each)[0] == midnight for each in plan.tariff.zones_since(midnight))
    return is_cut and (is_kept_for_all(midnight, now) or bool(plan.at(midnight).limits))
