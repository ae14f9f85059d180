"""Works out the overdelivery of an advertiser's periods, as invoices show it. It runs in a worker."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from decimal import Decimal
from typing import NamedTuple

from msgspec.structs import replace

from kestrel.billing import balances, charges
from kestrel.billing.balances import History
from kestrel.billing.books import Billable, Cause, Charge, Count, Invoice, Opening, Overdelivery, Period, View
from kestrel.billing.budgets import Plan
from kestrel.billing.caps import OWN, ZERO, Amounts, Drifts, Roundings, Shares, add_shares, round_period
from kestrel.billing.money import EXACT, rounded
from kestrel.billing.tariff import Tariff
from kestrel.storage.store import FileStore


class Capped(NamedTuple):
    overdelivery: Amounts
    opening: Opening | None
    """None if the period begins among expired minutes, so that it can't be verified."""


def cap_periods(
    store: FileStore, history: History, books: View, plan: Plan, counts: Mapping[Period, Count]
) -> dict[Period, Capped]:
    """The minutes between the periods use budgets too."""
    periods, first = sorted(counts), history.first_counted(plan)
    shares, openings = defaultdict[Period | None, Shares](dict), {}

    def period_of(minute: int) -> Period | None:
        index = bisect_right(periods, minute, key=lambda period: period[0])
        return periods[index - 1] if index and minute < periods[index - 1][1] else None

    spent = balances.read_spent(store, books, 0, history.start)
    for each in spent:
        add_shares(shares[period_of(each.start)], each.shares)
    used, end = balances.resume(plan, spent, first), periods[-1][1]
    if first < end:
        cuts = {*plan.stretches(first, end), *(edge for period in periods for edge in period if edge > first)}
        for start, costs in history.costs(store, books.advertiser, plan.tariff, sorted(cuts)).items():
            if (period := period_of(start)) and period[0] == start:
                used.turn_to(start, plan.at(start))
                openings[period] = used.copy()
            if costs:
                used.bill(start, plan.at(start), costs, shares[period])

    capped, roundings = {}, Roundings()
    for period in periods:
        before = roundings.before(shares[period])
        overdelivery, added = _rounded(period, counts[period].parts, plan.tariff, shares[period], before)
        roundings.note(shares[period], added)
        opening = Opening(openings.get(period) or balances.no_balances(plan), before)
        capped[period] = Capped(overdelivery, opening if period[0] >= history.start else None)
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
        store: FileStore,
        history: History,
        books: View,
        plan: Plan,
        counts: Mapping[Period, Count],
        issued: Collection[Invoice],
        switched: int,
    ) -> None:
        """`switched` is the position of the last replay."""
        self.changes = len(plan.changes)
        self._source, self._plan, self._counts, self._switched = (store, history, books), plan, counts, switched
        self._capped = cap_periods(store, history, books, plan, counts)
        self._last = max((each for each in issued if not each.only_adjusts), key=lambda each: each.number, default=None)
        """The latest invoice for a period, which left nothing to adjust."""
        self._at_last_terms: dict[Period, Capped] = {}
        self._recounted: dict[str, set[Cause]] = defaultdict(set)
        """By owner, why its counts have changed in the periods so far."""

    def add_to(self, charge: Charge, account: charges.Account = ()) -> Charge:
        for line in charge.lines if account else ():
            for owner in line.campaign, OWN:
                self._recounted[owner].update(cause for cause in line.causes if cause != "rates")
        capped, billed = self._capped[charge.period], billed_in(account)
        entries = (
            Overdelivery(owner, f"{amount:f}", self._causes(owner, account, billed) if account else ())
            for owner, amount in _due(capped.overdelivery, billed).items()
        )
        return replace(charge, overdelivery=tuple(entries), opening=capped.opening)

    def _causes(self, owner: str, account: charges.Account, billed: Amounts) -> tuple[Cause, ...]:
        """There are none if only the rounding of an earlier period, which is invoiced later, has moved a minor unit."""
        last, (_, charge), causes = self._last or account[-1][0], account[-1], set[Cause]()
        now = at_last_terms = self._capped[charge.period]
        newer = [each.start for each in self._plan.tariff.revisions if each.number > last.revision]
        newer += [each.start for each in self._plan.changes[last.budget_changes :]]
        if any(start < charge.end for start in newer):
            if now.opening is None:  # Expired minutes are known only under the present terms.
                return tuple(sorted(self._recounted[owner] | {"rates"}))
            at_last_terms = self._under_terms_of(last).get(charge.period, Capped({}, None))
            if at_last_terms.overdelivery.get(owner) != now.overdelivery.get(owner):
                causes.add("rates")
        if at_last_terms.overdelivery.get(owner, ZERO) != billed.get(owner, ZERO):
            causes |= self._recounted[owner]
            is_same = now.opening and charge.opening and now.opening.balances == charge.opening.balances
            if not (self._recounted[owner] or is_same):  # The counts of uninvoiced minutes have changed.
                causes.add("epoch" if self._switched > last.position else "amendment")
        return tuple(sorted(causes))

    def _under_terms_of(self, invoice: Invoice) -> dict[Period, Capped]:
        if not self._at_last_terms and (plan := self._plan.as_of(invoice.revision, invoice.budget_changes)):
            self._at_last_terms = cap_periods(*self._source, plan, self._counts)
        return self._at_last_terms


def differences(
    invoice: Invoice, charge: Charge, plan: Plan, issued: Iterable[Invoice], recount: Mapping[int, Billable]
) -> Sequence[tuple[str, Decimal, Decimal]]:
    """Each owner whose overdelivery is not what a recount gives from the pinned balances: as billed, and as due.

    `plan` is what the invoice knew, and the recount is cut into its stretches.
    """
    account = charges.accounts(each for each in issued if each.number <= invoice.number)[charge.period]
    billed, due = billed_in(account), Amounts()
    if plan and charge.opening:
        costs = balances.Costs()
        balances.add_usage(costs, plan.tariff, plan.stretches(*charge.period), recount)
        shares = balances.bill(charge.opening.balances.copy(), plan, costs)
        due, _ = _rounded(charge.period, recount, plan.tariff, shares, charge.opening.drifts)
    return [(owner, billed.get(owner, ZERO), due.get(owner, ZERO)) for owner in _due(due, billed)]
