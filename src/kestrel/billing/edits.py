"""Turns edits of some prices into revisions of the rates. Pure.

A price holds from its edit until the next change of that same price, or of the currency. A whole set of rates holds
until the next change of any price. A dated edit that changes nothing confirms its prices, which counts as a change.
"""

import hashlib
from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from decimal import Decimal
from functools import lru_cache
from typing import Annotated

from msgspec import UNSET, Meta, Struct, field, json
from msgspec.structs import replace

from kestrel import limits
from kestrel.billing.money import PRICES, TYPE_PRICES, CampaignRates, NamedBudgets, Rates, TypePrice, check_terms
from kestrel.billing.tariff import Change, Field, Revision, Tariff
from kestrel.errors import Invalid
from kestrel.times import format_minute

_NAMED = 5
_CURRENCY: Field = None, "currency"
_DEFAULTS: frozenset[Field] = frozenset((None, name) for name in PRICES)


class RatesEdit(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """What it leaves out stays, unless it `replaces` the rates. Without `from` it begins in the next priced minute."""

    start: str | int | None = field(default=None, name="from")
    currency: str | None = None
    cpm: str | None = None
    cpc: str | None = None
    campaigns: dict[str, CampaignRates] = {}
    replaces: bool = False
    prices: dict[str, TypePrice] = {}
    budgets: NamedBudgets = UNSET

    def check(self) -> None:
        check_terms(self.currency, CampaignRates(self.cpm, self.cpc, self.prices, self.budgets), self.campaigns)


class RatesEdits(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """All take effect, or none."""

    edits: Annotated[list[RatesEdit], Meta(max_length=limits.RATE_CHANGES + 1)] = []
    tz: str | None = None
    dry_run: bool = False


class _Terms(Rates, frozen=True):
    copies: frozenset[Field] = frozenset()
    """The campaigns' prices that nobody named: a new entry for a type took them from the default one."""

    def rates(self) -> Rates:
        return Rates(self.currency, self.tz, self.cpm, self.cpc, self.campaigns, self.prices)


class Editor:
    """`notes` says how far the edits reach, once `revisions` has ended."""

    def __init__(self, tariff: Tariff | None, tz: str) -> None:
        self.notes: list[str] = []
        self._tariff, self._tz = tariff, tz
        self._read_table: Callable[[str], dict[str, CampaignRates]]
        self._read_table = lru_cache(4)(tariff.read_table) if tariff else lambda _: {}
        self._read_copies: Callable[[str], frozenset[Field]]
        self._read_copies = lru_cache(4)(tariff.read_copies) if tariff else lambda _: frozenset()
        self._written = _with_predecessors(tariff.revisions if tariff else ())
        self._whole: _Terms | None = None
        self._held: dict[Field, str] = {}
        self._currency = ""
        """Of `_held`."""
        self._since = 0

    def revisions(self, edits: Mapping[int, RatesEdit]) -> Iterator[Change]:
        """What to store, in order. An edit that neither changes nor confirms a price has nothing."""
        first, last = min(edits), max(edits)
        starts = {start for start in self._written if start >= first}
        rates, carried = self._stored(first), []
        for minute in sorted(starts | edits.keys()):
            if not (self._whole or self._held) and minute > last:
                break
            before, confirms, names = rates, list[Field](), b""
            if minute in starts:
                before = self._stored(minute)
                rates = self._pass(minute, before, rates, is_edited=minute in edits) if before and rates else before
            if minute in edits:
                unedited, rates, self._since = rates, self._apply(edits[minute], rates, minute), minute
                names = _names_of(edits[minute])
                if rates and not (changes := _differences(unedited or _Terms(rates.currency), rates)):
                    confirms = self._confirmed(edits[minute], minute, names)
                elif rates and rates == before:  # It ends an earlier edit of this request, at the stored prices.
                    confirms = [*changes - self._changed_at(minute)]
                elif unedited and not edits[minute].replaces:
                    # A type's price may be named at the value that was copied, or that was left out as 0.
                    had = _prices(unedited).keys() - unedited.copies
                    confirms = [each for each in _prices(edits[minute]) if each not in had and each[1] not in PRICES]
            elif rates != before:
                carried.append(format_minute(minute))
            if rates and (confirms or rates != before):
                yield Change(minute, rates.rates(), confirms, names, rates.copies)
        if carried:
            more = f" and {len(carried) - _NAMED:,} more dates" if len(carried) > _NAMED else ""
            dates = ", ".join(carried[:_NAMED]) + more
            self.notes.insert(0, f"the change also holds after {dates}, where these prices did not change")

    def _confirmed(self, edit: RatesEdit, minute: int, names: bytes) -> list[Field]:
        """Of an edit that changes nothing. One that only repeats the change of its minute is being loaded again."""
        if edit.start is None:
            return []
        changed = self._changed_at(minute)
        if edit.replaces:
            return [] if changed else [_CURRENCY]
        named, earlier = _prices(edit), {each.names for _, each in self._written.get(minute, ())} - {b""}
        is_repeat = (names in earlier or not earlier) and changed & named.keys()
        return [] if is_repeat or _CURRENCY in changed else [each for each in named if each not in changed]

    def _pass(self, minute: int, stored: _Terms, until_now: _Terms, is_edited: bool) -> _Terms:
        """What applies from a stored change on."""
        if not (self._whole or self._held):
            return stored
        changed = self._changed_at(minute)
        if self._whole and changed:
            self._whole, lapses = None, bool(_differences(until_now, _with(stored, self._lasting(changed, stored))))
        else:
            ended = self._held.keys() - self._lasting(changed, self._whole or stored).keys()
            differences = _differences(until_now, stored) if ended else set()
            lapses = bool(differences & (ended | {_CURRENCY}))
        self._held = self._lasting(changed, self._whole or stored)
        if lapses and not is_edited:
            since, end = format_minute(self._since), format_minute(minute)
            self.notes.append(f"the change from {since} ends at {end}, where a later change sets other prices")
        return _with(self._whole or stored, self._held)

    def _lasting(self, changed: set[Field], rates: Rates) -> dict[Field, str]:
        if _CURRENCY in changed or rates.currency != self._currency:
            return {}
        return {each: text for each, text in self._held.items() if each not in changed}

    def _apply(self, edit: RatesEdit, before: _Terms | None, minute: int) -> _Terms | None:
        """Minutes without rates get only the prices that are named."""
        named = _prices(edit)
        known = before.currency if before else self._tariff and self._tariff.at(minute).rates.currency
        if not (currency := edit.currency or (not edit.replaces and known)):
            raise Invalid("the rates need a currency, such as --currency USD")
        free = _Terms(currency, self._tz)
        if before and before.currency != currency:
            _require_every_price(edit, before, currency)
        if edit.replaces:
            self._whole, self._held = _with(replace(free, campaigns=edit.campaigns), named), {}
            return self._whole
        if before and before.currency != currency:
            self._whole, self._held = _with(replace(free, campaigns=before.campaigns), named), {}
            return self._whole
        if before is None and self._tariff and not named:
            return None
        self._held, self._currency = self._held | named, currency
        return _with(self._whole or self._stored(minute) or free, self._held)

    def _changed_at(self, start: int) -> set[Field]:
        """What changes there, or did when it was set: a price that was dated back to meet it doesn't void it."""
        if self._tariff is None or start not in self._written:
            return set()
        changed: set[Field] = set()
        for before, after in [*self._written[start], (self._tariff.at(start - 1), self._tariff.at(start))]:
            if after.number == 1:
                changed |= _DEFAULTS
            own = self._rates(after)
            changed.update(after.confirms)
            changed |= _differences(self._rates(before) if before and before.has_prices else _Terms(own.currency), own)
        return changed

    def _stored(self, minute: int) -> _Terms | None:
        revision = self._tariff and self._tariff.at(minute)
        return self._rates(revision) if revision and revision.has_prices else None

    def _rates(self, revision: Revision) -> _Terms:
        rates, copies = revision.rates, self._read_copies(revision.copies) if revision.copies else frozenset()
        campaigns = self._read_table(revision.table) if revision.table else rates.campaigns
        return _Terms(rates.currency, self._tz, rates.cpm, rates.cpc, campaigns, rates.prices, copies=copies)


def _with_predecessors(revisions: Sequence[Revision]) -> dict[int, list[tuple[Revision | None, Revision]]]:
    """By start, each revision after the one that had the minute before when it was set."""
    written: dict[int, list[tuple[Revision | None, Revision]]] = defaultdict(list)
    starts: list[int] = []
    for revision in revisions:
        at = bisect_left(starts, revision.start)
        if revision.start not in written:
            insort(starts, revision.start)
        written[revision.start].append((written[starts[at - 1]][-1][1] if at else None, revision))
    return written


def _require_every_price(edit: RatesEdit, before: Rates, currency: str) -> None:
    """A price of 0.55 dollars must not become one of 0.55 yen. Only a default price of zero is the same in both."""
    named = _prices(edit)
    lacking = [
        f"the {name}" if campaign is None else f"the {name} of campaign {campaign!r}"
        for (campaign, name), text in _prices(before).items()
        if (campaign, name) not in named
        and (Decimal(text) if campaign is None else not (edit.replaces and campaign in edit.campaigns))
    ]
    if lacking:
        more = f" and {len(lacking) - _NAMED:,} more" if len(lacking) > _NAMED else ""
        raise Invalid(
            f"the currency changes from {before.currency} to {currency}, but {', '.join(lacking[:_NAMED])}{more} "
            f"would have no price in {currency}; give every price again, in one command or one --file"
        )


def _prices(rates: Rates | RatesEdit) -> dict[Field, str]:
    owners = [(None, CampaignRates(rates.cpm, rates.cpc, rates.prices or {})), *rates.campaigns.items()]
    return {(owner, name): text for owner, own in owners for name, text in own.named()}


def _names_of(edit: RatesEdit) -> bytes:
    return hashlib.blake2b(b"".join(sorted(map(json.encode, _prices(edit)))), digest_size=8).digest()


def _with(rates: _Terms, prices: Mapping[Field, str]) -> _Terms:
    """A campaign's entry for a type replaces the default one, so a new entry begins as a copy of that."""
    campaigns, default, copies = dict(rates.campaigns), CampaignRates(prices=rates.prices or {}), set(rates.copies)
    for (campaign, name), text in sorted(prices.items(), key=lambda price: price[0][0] is not None):
        if campaign is None:
            default = default.with_price(name, text)
        else:
            own, kind = campaigns.get(campaign, CampaignRates()), name.rpartition(".")[0]
            if kind and kind not in own.prices:
                own = replace(own, prices=own.prices | {kind: default.prices.get(kind, TypePrice())})
                copies.update((campaign, f"{kind}.{each}") for each in TYPE_PRICES)
            campaigns[campaign] = own.with_price(name, text)
    cpm, cpc = default.cpm or rates.cpm, default.cpc or rates.cpc
    kept = frozenset(copies.difference(prices))
    return replace(rates, cpm=cpm, cpc=cpc, campaigns=campaigns, prices=default.prices or UNSET, copies=kept)


def _type_differences(one: _Terms, other: _Terms, owner: str | None, kind: str) -> Iterator[Field]:
    """By the prices in effect. What a campaign only inherits on both sides, or has as a copy, is not its own price."""
    sides = one, other
    defaults = [(each.prices or {}).get(kind, TypePrice()) for each in sides]
    entries = [each.campaigns.get(owner or "", CampaignRates()).prices.get(kind) for each in sides]
    for name in TYPE_PRICES:
        price = owner, f"{kind}.{name}"
        own = [entry for entry, each in zip(entries, sides, strict=True) if entry and price not in each.copies]
        texts = (getattr(entry or default, name) for entry, default in zip(entries, defaults, strict=True))
        differs = len({Decimal(text or 0) for text in texts}) > 1
        if (differs and (own or owner is None)) or (None in entries and any(getattr(each, name) for each in own)):
            yield price


def _differences(one: _Terms, other: _Terms) -> set[Field]:
    if one.campaigns == other.campaigns:
        one, other = replace(one, campaigns={}), replace(other, campaigns={})
    first, second = _prices(one), _prices(other)
    written = {each for each, _ in first.items() ^ second.items()}
    differences = {
        each
        for each in written
        if each[1] in PRICES
        and (each not in first or each not in second or Decimal(first[each]) != Decimal(second[each]))
    }
    for owner, kind in {(owner, name.rpartition(".")[0]) for owner, name in written if name not in PRICES}:
        differences.update(_type_differences(one, other, owner, kind))
    return differences | ({_CURRENCY} if one.currency != other.currency else set())
