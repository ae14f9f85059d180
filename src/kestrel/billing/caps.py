"""The rule of budgets: what is billed of a cost, and how that is rounded. Pure.

Invoices, adjustments, `verify`, previews and spend all call `Balances.bill`. See `journal/budgets.md`.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Mapping
from decimal import ROUND_FLOOR, Decimal, localcontext
from functools import lru_cache, reduce
from typing import NamedTuple

from msgspec import Struct

from kestrel.billing.money import EXACT, rounded
from kestrel.serving.calendar import edges, zone_named
from kestrel.settings import DAY_MINUTES

OWN = ""
"""An *owner* of budgets is a campaign, or the advertiser itself under this name, which no campaign has."""
ZERO = Decimal(0)

Amounts = dict[str, Decimal]
"""By owner."""
Left = tuple[int, Decimal]
"""The minute from which a budget counts, and what is left of it."""


class Limits(NamedTuple):
    """One owner's budgets."""

    day: Decimal | None = None
    zone: str = ""
    """The time zone of `day`."""
    total: Decimal | None = None
    since: int = 0
    """There has been a `total` from this minute on, without a break."""


NO_LIMITS = Limits()


class Terms(NamedTuple):
    """What holds in a minute."""

    currency_since: int
    limits: Mapping[str, Limits]


class Share(Struct, array_like=True, gc=False):
    """What the rule made of one owner's costs over some time. The budgets are as its last cost left them."""

    billed: Decimal = ZERO
    overdelivery: Decimal = ZERO
    last: int = 0
    """Where the stretch of its last cost begins."""
    day: Left | None = None
    total: Left | None = None
    first_day: Left | None = None
    in_day: Decimal = ZERO
    """How much of `billed` counts towards `day`."""
    in_total: Decimal = ZERO

    def add(self, later: "Share") -> None:
        """`later` lies within one day."""
        self.billed = EXACT.add(self.billed, later.billed)
        self.overdelivery = EXACT.add(self.overdelivery, later.overdelivery)
        self.in_day = EXACT.add(later.in_day, self.in_day if _is_same(self.day, later.day) else ZERO)
        self.in_total = EXACT.add(later.in_total, self.in_total if _is_same(self.total, later.total) else ZERO)
        self.last, self.day, self.total = later.last, later.day, later.total
        if later.day and (self.first_day is None or self.first_day[0] == later.day[0]):
            self.first_day = later.day


def _is_same(one: Left | None, other: Left | None) -> bool:
    return one is not None and other is not None and one[0] == other[0]


Shares = dict[str, Share]
"""By owner."""


def add_shares(shares: Shares, later: Mapping[str, Share]) -> None:
    for owner, share in later.items():
        if owner not in shares:
            shares[owner] = Share()
        shares[owner].add(share)


@lru_cache(maxsize=8192)
def day_of(minute: int, zone: str) -> tuple[int, int]:
    bounds = edges(minute - 2 * DAY_MINUTES, minute + 2 * DAY_MINUTES, "day", zone_named(zone))
    return max(edge for edge in bounds if edge <= minute), min(edge for edge in bounds if edge > minute)


class Balances(Struct, array_like=True):
    """What each owner has billed so far."""

    days: dict[str, tuple[int, Amounts]]
    """For each zone that a daily budget has or will have: where the day began, and what was billed in it."""
    totals: dict[str, tuple[int, Decimal]] = {}
    """By owner: since when, and how much."""

    def copy(self) -> "Balances":
        return Balances({zone: (start, dict(billed)) for zone, (start, billed) in self.days.items()}, dict(self.totals))

    def turn_to(self, minute: int, terms: Terms) -> None:
        """Begins the days of that minute. A new currency begins them again."""
        for zone, (began, _) in self.days.items():
            if (start := max(day_of(minute, zone)[0], terms.currency_since)) != began:
                self.days[zone] = start, {}

    def left(self, owner: str, limits: Limits) -> tuple[Left | None, Left | None]:
        """Of the daily and the total budget, in the minute that it was last turned to."""
        day = total = None
        if limits.day is not None:
            start, billed = self.days[limits.zone]
            day = start, max(ZERO, EXACT.subtract(limits.day, billed.get(owner, ZERO)))
        if limits.total is not None:
            since, used = self.totals.get(owner) or (-1, ZERO)
            total = limits.since, max(ZERO, EXACT.subtract(limits.total, used if since == limits.since else ZERO))
        return day, total

    def correct(self, start: int, end: int, terms: Terms, amounts: Mapping[str, Decimal]) -> None:
        """Adds amounts, of either sign, that owners were billed somewhere in these minutes apart from the rule.

        A budget that began among them is given the most that can have been its own, so that it is never passed.
        """
        self.turn_to(end - 1, terms)
        most = {owner: max(ZERO, amount) for owner, amount in amounts.items()}
        most[OWN] = max(most.pop(OWN, ZERO), reduce(EXACT.add, most.values(), ZERO))
        for owner in most:
            amount = amounts.get(owner, ZERO)
            for began, billed in self.days.values():
                billed[owner] = max(ZERO, EXACT.add(billed.get(owner, ZERO), amount if began <= start else most[owner]))
            if (limits := terms.limits.get(owner, NO_LIMITS)).total is not None:
                used = kept[1] if (kept := self.totals.get(owner)) and kept[0] == limits.since else ZERO
                own = amount if limits.since <= start else most[owner]
                self.totals[owner] = limits.since, max(ZERO, EXACT.add(used, own))

    def bill(self, start: int, terms: Terms, costs: Mapping[str, Decimal], shares: Shares) -> Decimal:
        """Bills the campaigns' costs in the next *stretch*: minutes from `start` with the same terms and days.

        While no limit changes, capping each minute in turn bills what capping their sum does. So a stretch may be a
        minute or a whole day. It adds the outcome to `shares`, and returns what the advertiser is billed.
        """
        self.turn_to(start, terms)
        days, totals, limits = self.days, self.totals, terms.limits
        by_day = [amounts for _, amounts in days.values()]

        def cap(owner: str, cost: Decimal) -> Decimal:
            daily, zone, total, since = limits.get(owner, NO_LIMITS)
            billed, share = cost, shares.get(owner) or shares.setdefault(owner, Share())
            if daily is not None:
                began, amounts = days[zone]
                if (day_left := daily - amounts.get(owner, ZERO)) < billed:
                    billed = day_left = max(ZERO, day_left)
            last_day, last_total, share.day, share.total = share.day, share.total, None, None
            if total is not None:
                used = kept[1] if (kept := totals.get(owner)) and kept[0] == since else ZERO
                if (total_left := total - used) < billed:
                    billed = total_left = max(ZERO, total_left)
                totals[owner], share.total = (since, used + billed), (since, total_left - billed)
                share.in_total = share.in_total + billed if last_total and last_total[0] == since else billed
            if daily is not None:
                share.day = began, day_left - billed
                share.in_day = share.in_day + billed if last_day and last_day[0] == began else billed
                if share.first_day is None or share.first_day[0] == began:
                    share.first_day = share.day
            for amounts in by_day:
                amounts[owner] = amounts.get(owner, ZERO) + billed
            share.billed += billed
            share.overdelivery += cost - billed
            share.last = start
            return billed

        with localcontext(EXACT):
            campaigns = [cap(name, cost) for name, cost in costs.items() if cost]
            return cap(OWN, sum(campaigns, ZERO)) if campaigns else ZERO


Drifts = dict[str, tuple[Decimal, Decimal]]
"""By owner, what rounding has added to bills: to those of a day, and to those under a total budget."""


def round_period(
    lines: Amounts, costs: Amounts, shares: Mapping[str, Share], before: Drifts, digits: int
) -> tuple[Amounts, Drifts]:
    """A period's overdelivery as it is invoiced, which is negative, and what rounding adds to its bills.

    `lines` has each campaign's rounded lines, and `costs` the same unrounded. `before` is from the earlier periods.
    """
    overdelivery, added = Amounts(), Drifts()

    def settle(owner: str, invoiced: Decimal, cost: Decimal) -> tuple[Decimal, Decimal]:
        if (share := shares.get(owner)) is None:
            return invoiced, cost
        exact, (in_day, in_total), passed_on = cost - share.overdelivery, before.get(owner, (ZERO, ZERO)), ZERO
        if share.day and share.first_day and share.first_day[0] != share.day[0]:
            in_day = passed_on = max(ZERO, in_day - share.first_day[1])
        budgets = [(left[1], drift) for left, drift in ((share.day, in_day), (share.total, in_total)) if left]
        most = [(exact + left - drift).quantize(Decimal(1).scaleb(-digits), ROUND_FLOOR) for left, drift in budgets]
        # The period that spends a budget is billed to its last minor unit. One that the rule bills nothing stays free.
        if share.overdelivery and (not exact or all(left for left, _ in budgets)):
            most.append(rounded(exact, digits))
        if (billed := max(ZERO, min([invoiced, *most]))) != invoiced:
            overdelivery[owner] = rounded(billed - invoiced, digits)
        # A budget gets back no more than the period used of it. The rest was rounded off before the budget began.
        added[owner] = max(billed - exact + passed_on, -share.in_day), max(billed - exact, -share.in_total)
        return billed, exact

    with localcontext(EXACT):
        settled = [settle(campaign, amount, costs[campaign]) for campaign, amount in lines.items()]
        settle(OWN, sum((billed for billed, _ in settled), ZERO), sum((exact for _, exact in settled), ZERO))
    return overdelivery, added


class Roundings:
    """What rounding has added to an advertiser's periods, which are noted in the order of their time."""

    def __init__(self) -> None:
        self._minutes: dict[str, list[int]] = defaultdict(list)
        self._sums: dict[str, list[tuple[Decimal, Decimal]]] = defaultdict(lambda: [(ZERO, ZERO)])

    def before(self, shares: Mapping[str, Share]) -> Drifts:
        """What counts against the budgets of the next period."""
        drifts = {
            owner: (self._since(owner, share.first_day, 0), self._since(owner, share.total, 1))
            for owner, share in shares.items()
            if owner in self._minutes
        }
        return {owner: each for owner, each in drifts.items() if any(each)}

    def note(self, shares: Mapping[str, Share], added: Drifts) -> None:
        for owner, (in_day, in_total) in added.items():
            sums = self._sums[owner]
            sums.append((EXACT.add(sums[-1][0], in_day), EXACT.add(sums[-1][1], in_total)))
            self._minutes[owner].append(shares[owner].last)

    def _since(self, owner: str, budget: Left | None, kind: int) -> Decimal:
        if budget is None:
            return ZERO
        sums = self._sums[owner]
        return EXACT.subtract(sums[-1][kind], sums[bisect_left(self._minutes[owner], budget[0])][kind])
