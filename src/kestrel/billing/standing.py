"""How budgets stand now: what is left of each, and when it ran out. It runs in a worker."""

from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal
from functools import partial
from typing import Any

from msgspec import Struct

from kestrel.billing import balances, documents, shortfalls
from kestrel.billing.balances import Costs, History, Shortfalls
from kestrel.billing.books import View
from kestrel.billing.budgets import Plan, read_plan
from kestrel.billing.caps import OWN, ZERO, Balances, Left, Limits, Shares, add_shares, day_of
from kestrel.billing.money import BUDGETS, rounded
from kestrel.billing.tariff import read_tariff
from kestrel.billing.usage import Parts, Usage
from kestrel.counting.cells import Cells
from kestrel.counting.figures import tallies_of
from kestrel.counting.spaces import Space
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range
from kestrel.times import format_minute

Lefts = tuple[Left | None, Left | None]
RanOut = dict[tuple[str, int], int | None]
"""By owner and index in `Lefts`: the minute since which nothing has been left. None if that minute is not known."""


def doubt(uncounted: Iterable[Range], incomplete: Iterable[Range], today: int, now: int) -> int:
    """A budget that counts any minute before this one may have less left than it seems.

    Events that were lost for good are never billed. So those of earlier days leave no doubt.
    """
    return max(
        (end for start, end in (*uncounted, *(r for r in incomplete if r[1] > today)) if start <= now), default=0
    )


def state_of(lefts: Lefts, doubt_until: int) -> tuple[str, Decimal]:
    """With what is left of the tightest budget."""
    day, total = lefts
    budgets = (day, total) if day and total else (day or total or (0, ZERO),)
    if not (least := min(left for _, left in budgets)):
        return "spent", least
    return "unknown" if doubt_until and any(since < doubt_until for since, _ in budgets) else "open", least


def describe(limits: Limits, lefts: Lefts, state: str, billed: Decimal, digits: int) -> dict[str, Any]:
    """Less than a minor unit is shown as one, so that zero always means spent."""
    budgets = {
        kind: {
            "limit": f"{rounded(limit, digits):f}",
            "left": f"{rounded(left[1] and max(left[1], Decimal(1).scaleb(-digits)), digits):f}",
        }
        for kind, limit, left in zip(BUDGETS, (limits.day, limits.total), lefts, strict=True)
        if left and limit is not None
    }
    return {"billed": f"{rounded(billed, digits):f}", "state": state, "budgets": budgets}


class Report(Struct, frozen=True):
    books: View
    history: History
    live: dict[int, dict[Space, Cells]]
    """The provisional minutes."""
    minute: int
    uncounted: list[Range]
    incomplete: list[Range]


def write_report(store: FileStore, job: Report) -> documents.Pieces:
    books, history, now = job.books, job.history, job.minute
    plan = read_plan(store, books, tariff := read_tariff(store, books))
    today, listed, present = day_of(now, tariff.tz)[0], [], tariff.at(now)
    if plan.at(now).limits:
        first = min(history.first_counted(plan), now)
        spent, end = balances.read_latest(store, books, history.start), day_of(now, tariff.tz)[1]
        live = {minute: _usages(rows) for minute, rows in job.live.items() if history.end <= minute < end}
        lacking = shortfalls.find(store, history, books, plan)
        opening, lacking = shortfalls.balances_at(store, history, books, plan, first, lacking)
        starts = sorted({*plan.stretches(first, end, [tariff.tz]), *(each.end for each in lacking)})
        end = min([end, *(start for start in starts if start > now)])
        starts = [start for start in starts if start < end]
        shown = max(today, plan.currency_since(now))
        follow = partial(_follow, opening, lacking, plan, shown)
        # The first pass finds the stretches in which budgets ran out, and the second their minutes.
        used, shares, ran_out = follow(starts, _costs(store, job, plan, starts, end, live))
        finer, ends = set(starts), dict(zip(starts, [*starts[1:], end], strict=True))
        for start in set(ran_out.values()) - {None}:
            finer.update(range(start or 0, min(ends[start or 0], now + 1)))
        if len(finer) > len(starts):
            starts = sorted(finer)
            used, shares, ran_out = follow(starts, _costs(store, job, plan, starts, end, live))
        for each in (each for each in spent if each.start >= shown):
            add_shares(shares, each.shares)
        doubt_until = doubt(job.uncounted, job.incomplete, today, now)
        for owner, limits in sorted(plan.at(now).limits.items()):
            lefts, billed = used.left(owner, limits), shares[owner].billed if owner in shares else ZERO
            described = describe(limits, lefts, state_of(lefts, doubt_until)[0], billed, present.digits)
            for index, kind in enumerate(BUDGETS):
                if minute := ran_out.get((owner, index)):
                    described["budgets"][kind]["spent_at"] = format_minute(minute)
            listed.append({"campaign": None if owner == OWN else owner} | described)
    about = {"advertiser": books.advertiser, "currency": present.rates.currency, "tz": tariff.tz}
    return documents.as_json(about | {"budgets": listed})


def _usages(rows: Mapping[Space, Cells]) -> dict[str, Usage]:
    tallies = tallies_of({space: cells.by_campaign() for space, cells in rows.items()})
    return {name: Usage.of(tally) for name, tally in tallies.items()}


def _costs(store: FileStore, job: Report, plan: Plan, starts: Sequence[int], end: int, live: Parts) -> Costs:
    until = min(end, job.history.end)
    costs = job.history.costs(store, job.books.advertiser, plan.tariff, [*(s for s in starts if s < until), until])
    balances.add_usage(costs, plan.tariff, starts, {minute: part for minute, part in live.items() if minute < end})
    return costs


def _follow(
    opening: Balances, lacking: Shortfalls, plan: Plan, shown: int, starts: Sequence[int], costs: Costs
) -> tuple[Balances, Shares, RanOut]:
    """The closing balances, the shares from `shown` on, and the stretches in which budgets ran out."""
    used, shares = opening.copy(), Shares()
    limits = plan.at(starts[0]).limits
    ran_out: RanOut = dict.fromkeys(_spent(used, limits, limits))
    by_end = {each.end: each for each in lacking}
    for start in starts:
        if start in by_end:  # Nothing says in which minute the lost events spent a budget.
            by_end[start].charge(used, plan)
            ran_out = {key: ran_out.get(key) for key in _spent(used, limits, limits)}
        days = [began for began, _ in used.days.values()]
        used.turn_to(start, terms := plan.at(start))
        # Few owners have costs in any one minute, so all are looked at only when a limit changes.
        if terms.limits is not limits:
            limits = terms.limits
            ran_out = {key: ran_out.get(key, start) for key in _spent(used, limits, limits)}
        elif days != [began for began, _ in used.days.values()]:
            daily = {owner for owner, index in ran_out if index == 0}
            for key in {(owner, 0) for owner in daily}.difference(_spent(used, limits, daily)):
                del ran_out[key]
        if own := costs.get(start):
            used.bill(start, terms, own, shares if start >= shown else {})
            for key in _spent(used, limits, limits.keys() & {*own, OWN}):
                ran_out.setdefault(key, start)
    return used, shares, ran_out


def _spent(used: Balances, limits: Mapping[str, Limits], owners: Iterable[str]) -> list[tuple[str, int]]:
    lefts = ((owner, *each) for owner in owners for each in enumerate(used.left(owner, limits[owner])))
    return [(owner, index) for owner, index, left in lefts if left and not left[1]]
