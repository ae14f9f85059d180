"""Works out the overdelivery of an advertiser's periods, as invoices show it. It runs in a worker."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from decimal import Decimal
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from kestrel.billing import balances, charges
from kestrel.billing.balances import Costs, History, Shortfall, Spent
from kestrel.billing.books import Billable, Cause, Charge, Count, Invoice, Opening, Overdelivery, Period, View
from kestrel.billing.budgets import Plan
from kestrel.billing.caps import OWN, ZERO, Amounts, Balances, Drifts, Roundings, Shares, add_shares, round_period
from kestrel.billing.changes import Changes
from kestrel.billing.money import EXACT, rounded
from kestrel.billing.tariff import Tariff
from kestrel.settings import END_OF_TIME
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import inside, joined


class Capped(NamedTuple):
    overdelivery: Amounts
    opening: Opening | None
    """None if the period begins among expired minutes, so that it can't be verified."""


class Walk:
    """Takes an advertiser's minutes through the rule, up to the end of its last period.

    The minutes between the periods use budgets too. A period whose counts are `unknown` uses what it was billed.
    """

    def __init__(
        self,
        store: FileStore,
        history: History,
        books: View,
        plan: Plan,
        counts: Mapping[Period, Count],
        unknown: Mapping[Period, Amounts],
        is_outdated: bool = False,
    ) -> None:
        """A plan that `is_outdated` may not be the one under which the expired minutes were kept."""
        self._plan, self._counts, self._unknown, self._expired_until = plan, counts, unknown, history.start
        self._periods = periods = sorted(counts)
        self._shares, self._openings = defaultdict[Period | None, Shares](dict), dict[Period, Balances]()
        self.shortfalls: list[Shortfall] = []
        first, end, costs = history.first_counted(plan), periods[-1][1], Costs()
        if unknown:  # What they were billed is compared with all that they cost now, also before any budget.
            first = max(history.first_unkept(plan.tariff), min(first, min(unknown)[0]))
        if first < end:
            cuts = sorted({*plan.stretches(first, end), *(edge for each in periods for edge in each if edge > first)})
            costs = history.costs(store, books.advertiser, plan.tariff, cuts)
        ends = dict(pairwise([*costs, end]))
        self.uninvoiced = joined((at, ends[at]) for at, each in costs.items() if each and not self._period_of(at))
        """The minutes between the periods that have traffic, and have not expired."""
        spent = balances.read_spent(store, books, 0, history.start)
        is_split = any(self._period_of(each.start) != self._period_of(each.end - 1) for each in spent)
        if unknown or is_split or is_outdated:
            self._bill(balances.no_balances(plan), self._with_expired(costs, spent))
        else:
            for each in spent:
                add_shares(self._shares[self._period_of(each.start)], each.shares)
            self._bill(balances.resume(plan, spent, first), costs)

    def _period_of(self, minute: int) -> Period | None:
        index = bisect_right(self._periods, minute, key=lambda period: period[0])
        return self._periods[index - 1] if index and minute < self._periods[index - 1][1] else None

    def _bill(self, used: Balances, costs: Costs) -> None:
        plan, unknown = self._plan, sorted(self._unknown, reverse=True)
        for start, each in sorted(costs.items()):
            while unknown and unknown[-1][1] <= start:
                self._use_what_was_billed(used, unknown.pop())
            if (period := self._period_of(start)) and period[0] == start:
                used.turn_to(start, plan.at(start))
                self._openings[period] = used.copy()
            if each:
                used.bill(start, plan.at(start), each, self._shares[period])
        for period in reversed(unknown):
            self._use_what_was_billed(used, period)

    def _use_what_was_billed(self, used: Balances, period: Period) -> None:
        by_rule = {owner: share.billed for owner, share in self._shares.pop(period, {}).items()}
        self.shortfalls.append(shortfall := Shortfall(*period, _due(self._unknown[period], by_rule)))
        shortfall.charge(used, self._plan)

    def _with_expired(self, later: Costs, spent: Sequence[Spent]) -> Costs:
        """The expired minutes' costs too, for when their kept outcome won't do.

        Release 0.7.0 could keep the minutes on both sides of an invoice's start in one entry. The invoice's own counts
        say how much of that cost is its own.
        """
        costs = {each.start: each.costs for each in spent} | later
        for period in reversed(self._periods):
            for each in (each for each in spent if each.start < period[0] < each.end):
                rest, before = Amounts(), costs[each.start]
                for campaign, cost in charges.costs(self._counts[period].parts, self._plan.tariff):
                    rest[campaign] = EXACT.add(rest.get(campaign, ZERO), cost)
                for start in (start for start in costs if period[0] < start < period[1]):
                    rest = _due(rest, costs[start])
                own = {name: min(cost, rest[name]) for name, cost in before.items() if rest.get(name, ZERO) > 0}
                costs[each.start], costs[period[0]] = _due(before, own), own
        return costs

    def capped(self, without: Period | None = None) -> dict[Period, Capped]:
        """As if one of the periods had no invoice, which can only change how the later ones are rounded."""
        capped, roundings, plan = {}, Roundings(), self._plan
        for period in (each for each in self._periods if each != without and each not in self._unknown):
            before = roundings.before(shares := self._shares[period])
            overdelivery, added = _rounded(period, self._counts[period].parts, plan.tariff, shares, before)
            roundings.note(shares, added)
            opening = Opening(self._openings.get(period) or balances.no_balances(plan), before)
            capped[period] = Capped(overdelivery, opening if period[0] >= self._expired_until else None)
        return capped


def _rounded(
    period: Period, parts: Mapping[int, Billable], tariff: Tariff, shares: Shares, before: Drifts
) -> tuple[Amounts, Drifts]:
    if not shares:
        return {}, {}
    digits, lines, costs = tariff.at(period[1] - 1).digits, Amounts(), Amounts()
    for campaign, cost in charges.costs(parts, tariff):
        lines[campaign] = EXACT.add(lines.get(campaign, ZERO), rounded(cost, digits))
        costs[campaign] = EXACT.add(costs.get(campaign, ZERO), cost)
    return round_period(lines, costs, shares, before, digits)


def billed_in(account: Iterable[tuple[Invoice, Charge]]) -> Amounts:
    """All the overdelivery that invoices have shown for one period."""
    sums = Amounts()
    for each in (each for _, charge in account for each in charge.overdelivery):
        sums[each.owner] = EXACT.add(sums.get(each.owner, ZERO), Decimal(each.amount))
    return sums


def _due(now: Amounts, billed: Amounts) -> Amounts:
    """The advertiser's own comes last."""
    owners = sorted(now.keys() | billed.keys(), key=lambda owner: (owner == OWN, owner))
    due = {owner: EXACT.subtract(now.get(owner, ZERO), billed.get(owner, ZERO)) for owner in owners}
    return {owner: amount for owner, amount in due.items() if amount}


class Capper:
    """Adds overdelivery to the charges of the next invoices. They come in the order of their time, its own last."""

    def __init__(
        self,
        walk: Callable[..., Walk],
        plan: Plan,
        period: Period,
        issued: Collection[Invoice],
        changes: Changes,
        expired_until: int,
    ) -> None:
        """`period` is the one that is being invoiced."""
        self.changes = len(plan.changes)
        self._walk, self._plan, self._period, self._changes = walk, plan, period, changes
        self._expired_until, self._now = expired_until, walk(plan)
        self._capped = self._now.capped()
        self._last = max((each for each in issued if not each.only_adjusts), key=lambda each: each.number, default=None)
        """The latest invoice for a period, which left nothing to adjust."""
        self._recounted: dict[str, dict[Cause, int]] = defaultdict(dict)
        """By owner, why its counts have changed in the periods so far, with the end of the last such period."""

    def add_to(self, charge: Charge, account: charges.Account = ()) -> Charge:
        for line in charge.lines if account else ():
            for owner in line.campaign, OWN:
                self._recounted[owner].update((cause, charge.end) for cause in line.causes if cause != "rates")
        capped, billed = self._capped[charge.period], billed_in(account)
        entries = (
            Overdelivery(owner, f"{amount:f}", self._causes(owner, charge.period, billed) if account else ())
            for owner, amount in _due(capped.overdelivery, billed).items()
        )
        return replace(charge, overdelivery=tuple(entries), opening=capped.opening)

    def _causes(self, owner: str, period: Period, billed: Amounts) -> tuple[Cause, ...]:
        """There are none if only the rounding of an earlier period, which is invoiced later, has moved a minor unit."""
        assert self._last
        minutes, causes = (self._plan.first_to_matter(*period), period[1]), set[Cause]()
        stated = {cause for cause, end in self._recounted[owner].items() if end > minutes[0]}
        if self._repriced_from < min(period[1], self._expired_until):
            # Expired minutes are known only at the present prices, so nothing tells how much the new ones did.
            causes.add("rates")
            is_recounted = bool(stated or self._changes.was_replayed(self._last, owner, minutes))
        else:
            now, at_last_terms, as_last_billed = (
                each[period].overdelivery.get(owner, ZERO) if each else ZERO
                for each in (self._capped, *self._under_last_terms)
            )
            causes.update(["rates"] if now != at_last_terms else [])
            is_recounted = as_last_billed != billed.get(owner, ZERO)
        if is_recounted:
            causes |= self._changes.why(self._last, owner, minutes, stated, inside(self._now.uninvoiced, *minutes))
        return tuple(sorted(causes))

    @cached_property
    def _repriced_from(self) -> int:
        """The first minute whose prices have changed since the last invoice. A new zone changes none."""
        assert self._last
        tariff, old = self._plan.tariff, self._plan.tariff.as_of(self._last.revision)
        newer = sorted({each.start for each in tariff.revisions if each.number > self._last.revision})
        return next((start for start in newer if not old.has(start, tariff.rates_at(start))), END_OF_TIME)

    @cached_property
    def _under_last_terms(self) -> tuple[dict[Period, Capped], dict[Period, Capped]]:
        """The present counts under the last invoice's prices and budgets: with the new period, and without it."""
        assert self._last
        budgets = (each.start for each in self._plan.changes[self._last.budget_changes :])
        if min([self._repriced_from, *budgets]) >= max(self._capped)[1]:
            return self._capped, self._now.capped(without=self._period)
        if not (plan := self._plan.as_of(self._last.revision, self._last.budget_changes)):
            return {}, {}
        walk = self._walk(plan, is_outdated=True)
        return walk.capped(), walk.capped(without=self._period)


def differences(
    invoice: Invoice, charge: Charge, plan: Plan, issued: Iterable[Invoice], recount: Mapping[int, Billable]
) -> Sequence[tuple[str, Decimal, Decimal]]:
    """Each owner whose overdelivery is not what a recount gives from the pinned balances: as billed, and as due.

    `plan` is what the invoice knew, and the recount is cut into its stretches.
    """
    account = charges.accounts(each for each in issued if each.number <= invoice.number)[charge.period]
    billed, due = billed_in(account), Amounts()
    if plan and charge.opening:
        costs = Costs()
        balances.add_usage(costs, plan.tariff, plan.stretches(*charge.period), recount)
        shares = balances.bill(charge.opening.balances.copy(), plan, costs)
        due, _ = _rounded(charge.period, recount, plan.tariff, shares, charge.opening.drifts)
    return [(owner, billed.get(owner, ZERO), due.get(owner, ZERO)) for owner in _due(due, billed)]
