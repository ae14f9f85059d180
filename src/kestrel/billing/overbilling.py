"""The last guard of budgets: it adds up what invoices bill, and compares that with the limits. Pure.

It shares no counts, balances or rounding with the code that caps bills, so a mistake there can't hide from it.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Collection, Container, Iterable
from decimal import Decimal, localcontext
from typing import NamedTuple

from kestrel.billing import charges
from kestrel.billing.books import Invoice, Period
from kestrel.billing.budgets import Plan, budget_name, midnights
from kestrel.billing.caps import OWN, ZERO, Amounts, day_of
from kestrel.billing.money import EXACT
from kestrel.errors import Conflict
from kestrel.settings import END_OF_TIME
from kestrel.times import format_minute


class _Run(NamedTuple):
    """Minutes in which one budget holds without a break, in one currency and zone."""

    start: int
    end: int
    zone: str
    """Empty for a total budget."""
    starts: list[int]
    limits: list[Decimal]

    def allowance(self, period: Period, invoiced_until: int) -> tuple[int, int, Decimal]:
        """The minutes that share a limit with the period, and the most that they may bill together.

        A limit that was lowered refunds nothing, so the highest one counts.
        """
        start, end, days = self.start, min(self.end, invoiced_until), 1
        if self.zone:
            start, end = max(start, day_of(period[0], self.zone)[0]), min(end, day_of(period[1] - 1, self.zone)[1])
            days = len(midnights(start, end, self.zone))
        limits = self.limits[bisect_right(self.starts, start) - 1 : bisect_left(self.starts, end)]
        return start, end, max(limits) * days


class Excess(NamedTuple):
    periods: list[Period]
    """Those that share the budget."""
    raised: list[Period]
    """Those of them for which the drafts bill more."""
    text: str

    def refusal(self, unknown: Container[Period]) -> Conflict:
        advice = "The books disagree with the counts; keep a backup, and report this as a bug"
        if any(each in unknown for each in self.periods):
            advice = "A later period has lost events, and so stays as billed; send them again, or raise the budget"
        return Conflict(f"{self.text}, so nothing was issued. {advice}")


def find_excess(plan: Plan, issued: Collection[Invoice], drafts: Collection[Invoice]) -> Excess | None:
    """One that the drafts themselves add. An excess that earlier invoices left stops nothing."""
    if not plan:
        return None
    undated = {each.period for each in issued if not each.revision}  # Their adjustments were rounded one by one.
    before, added = _billed(issued), _billed(drafts)
    periods = sorted({*before, *added} - undated)
    with localcontext(EXACT):
        for (owner, kind), run in _runs(plan):
            in_run = (each for each in added if run.start <= each[0] and each[1] <= run.end)
            raised = [each for each in in_run if added[each].get(owner, ZERO) > 0]
            for start, end, most in sorted({run.allowance(each, periods[-1][1]) for each in raised}):
                within = periods[bisect_left(periods, (start,)) : bisect_right(periods, end, key=lambda each: each[1])]
                old, more = (
                    sum((each[period].get(owner, ZERO) for period in within if period in each), ZERO)
                    for each in (before, added)
                )
                if more > 0 and old + more > most:
                    text = (
                        f"this invoice would bring the bills for {format_minute(within[0][0])} to "
                        f"{format_minute(within[-1][1])} up to {old + more:f} {plan.tariff.at(start).rates.currency}, "
                        f"and {budget_name(owner, kind)} allows {most:f}"
                    )
                    return Excess(within, sorted({*raised} & {*within}), text)
    return None


def billed_by_owner(account: charges.Account) -> Amounts:
    """What one period has been billed: by each campaign before the advertiser's cap, and in all."""
    sums = defaultdict[str, Decimal](Decimal)
    with localcontext(EXACT):
        for _, charge in account:
            lines = ((line.campaign, line.amount) for line in charge.lines)
            for owner, text in (*lines, *((each.owner, each.amount) for each in charge.overdelivery)):
                sums[OWN] += (amount := Decimal(text))
                if owner != OWN:
                    sums[owner] += amount
    return dict(sums)


def _billed(invoices: Iterable[Invoice]) -> dict[Period, Amounts]:
    return {period: billed_by_owner(account) for period, account in charges.accounts(invoices).items()}


def _runs(plan: Plan) -> Iterable[tuple[tuple[str, str], _Run]]:
    holding: dict[tuple[str, str], _Run] = {}
    for start in sorted({*plan.settings, *plan.currency_starts}):
        if start in plan.currency_starts:
            yield from ((key, run._replace(end=start)) for key, run in holding.items())
            holding = {}
        for key, (limit, zone, _) in plan.settings.get(start, {}).items():
            if key in holding and (limit is None or zone != holding[key].zone):
                yield key, holding.pop(key)._replace(end=start)
            if limit is not None:
                run = holding.setdefault(key, _Run(start, END_OF_TIME, zone, [], []))
                run.starts.append(start)
                run.limits.append(limit)
    yield from holding.items()
