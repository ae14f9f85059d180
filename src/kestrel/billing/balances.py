"""Takes an advertiser's counts through the rule of budgets, and keeps the outcome of minutes that expire.

A bill depends only on earlier counts and on rates. Neither can change below the floor, so what those minutes were
billed is final. It runs in a worker.
"""

import sys
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Mapping, Sequence
from decimal import Decimal, localcontext
from typing import NamedTuple

from msgspec import Struct

from kestrel.archive.query import CountsReader
from kestrel.billing import days
from kestrel.billing.books import Billable, Period, View
from kestrel.billing.budgets import REACH, Plan
from kestrel.billing.caps import OWN, ZERO, Amounts, Balances, Shares
from kestrel.billing.money import EXACT, Price
from kestrel.billing.stored import decode, encode
from kestrel.billing.tariff import Tariff
from kestrel.billing.usage import Usage
from kestrel.billing.volumes import Entry
from kestrel.counting.epoch import Schedule
from kestrel.counting.schedule import outline
from kestrel.serving.windows import visible_blocks
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range, joined
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

_STRETCHES_IN_READ = 256

Costs = dict[int, Amounts]
"""By the first minute of a stretch, each campaign's unrounded cost."""


class Shortfall(NamedTuple):
    """By owner, what a period that stays as billed was billed, less what the rule makes of its present counts."""

    start: int
    end: int
    amounts: Amounts

    def charge(self, balances: Balances, plan: Plan) -> None:
        balances.correct(self.start, self.end, plan.at(self.end - 1), self.amounts)


Shortfalls = Sequence[Shortfall]
"""In order."""


class Spent(Struct, array_like=True):
    """Expired minutes within one stretch, one local day and one invoice. It is rewritten as more of them expire."""

    start: int
    end: int
    shares: Shares
    totals: dict[str, tuple[int, Decimal]]
    """`Balances.totals` at its end."""

    @property
    def costs(self) -> Amounts:
        return {name: EXACT.add(each.billed, each.overdelivery) for name, each in self.shares.items() if name != OWN}


class History(Struct, frozen=True):
    """Where a partition's exact counts lie, as of one position."""

    blocks: Sequence[FileRef]
    schedule: Schedule
    start: int
    """The books have the outcome of earlier minutes."""
    end: int
    carried_from: int
    """As `days.first_billable`, for books of earlier releases."""
    after_loss: Timeline | None = None
    """Set if the log may have lost records. It has only what it takes to count and judge the billed periods."""

    @classmethod
    def of(cls, timeline: Timeline, blocks: Sequence[FileRef] | None = None) -> "History":
        start, end = days.filed_until(timeline), timeline.exact_until
        if blocks is None:  # `uncounted` has the minutes of the others.
            visible = visible_blocks(timeline, timeline.kept if timeline.has_gone_back else start, end)
            blocks = [each for each in visible if timeline.holds([each.name])]
        first = start if timeline.carried_from is None else timeline.carried_from
        schedule = outline(timeline.schedule, 0, END_OF_TIME)
        return cls(
            blocks, schedule, start, end, first, _after_loss(timeline, schedule) if timeline.has_gone_back else None
        )

    def first_unkept(self, tariff: Tariff) -> int:
        """The first minute that can be billed, and whose outcome is not in the books."""
        return max(self.start, self.carried_from if tariff.opened is None else tariff.opened)

    def first_counted(self, plan: Plan) -> int:
        return max(self.first_unkept(plan.tariff), plan.first_minute)

    def costs(self, store: FileStore, advertiser: str, tariff: Tariff, bounds: Sequence[int]) -> Costs:
        """Between each two bounds, where the prices don't change."""
        costs, prices = Costs(), Prices(tariff)
        for at in range(0, len(bounds) - 1, _STRETCHES_IN_READ):
            some = bounds[at : at + _STRETCHES_IN_READ + 1]
            reader = CountsReader(store, self.blocks, self.schedule, some)
            if reader.has_types:
                for start, tallies in zip(some, reader.tallies(advertiser, None, sys.maxsize), strict=False):
                    costs[start] = prices.of_usage(start, {name: Usage.of(each) for name, each in tallies.items()})
            else:
                for start, counts in zip(some, reader.counts(advertiser, None, sys.maxsize), strict=False):
                    costs[start] = prices.of_counts(start, counts)
        return costs


def _after_loss(timeline: Timeline, schedule: Schedule) -> Timeline:
    """It changes at most once a minute, so that an idle partition's histories compare equal."""
    return Timeline(
        timeline.settings,
        time=timeline.time // MINUTE_MS * MINUTE_MS,
        floor=timeline.floor,
        kept=timeline.kept,
        schedule=[*schedule],
        lost=[*timeline.lost],
        went_back_at=timeline.went_back_at,
    )


def uncounted(timeline: Timeline) -> list[Range]:
    """The minutes whose counts can't be read for now."""
    absent = (each.file for name, each in timeline.absent.items() if not timeline.holds([name]))
    return joined([*timeline.uncounted(), *((file.start, file.end) for file in absent if file.kind == "block")])


class Prices:
    """Gives unrounded costs. Minutes without rates cost nothing."""

    def __init__(self, tariff: Tariff) -> None:
        self._tariff, self._start = tariff, -1
        self._prices: dict[str, Price] = {}
        self._each: dict[str, tuple[Decimal, Decimal]] = {}
        """What one impression costs, and one click."""

    def of_usage(self, minute: int, usages: Billable) -> Amounts:
        prices = self._at(minute, usages)
        return {name: prices[name].cost(usage) for name, usage in usages.items()}

    def of_counts(self, minute: int, counts: Mapping[str, Sequence[int]]) -> Amounts:
        """The same, and several times quicker, where no type is added or summed."""
        self._at(minute, counts)
        each = self._each
        with localcontext(EXACT):
            return {name: each[name][0] * own[0] + each[name][1] * own[1] for name, own in counts.items()}

    def _at(self, minute: int, campaigns: Mapping[str, object]) -> dict[str, Price]:
        if (start := self._tariff.at(minute).start) != self._start:
            self._start, self._prices = start, {}
        for name in campaigns.keys() - self._prices.keys():
            price = self._prices[name] = self._tariff.price(minute, name) or Price(ZERO, ZERO)
            self._each[name] = price.cost(Usage(1, 0)), price.cost(Usage(0, 1))
        return self._prices


def add_usage(costs: Costs, tariff: Tariff, starts: Sequence[int], parts: Mapping[int, Billable]) -> None:
    """Each part lies within one of the stretches that begin at `starts`, or before them all."""
    prices = Prices(tariff)
    for minute, part in sorted(parts.items()):
        if index := bisect_right(starts, minute):
            sums = costs.setdefault(starts[index - 1], {})
            for name, cost in prices.of_usage(minute, part).items():
                sums[name] = EXACT.add(sums.get(name, ZERO), cost)


def bill(balances: Balances, plan: Plan, costs: Costs, shortfalls: Shortfalls = ()) -> Shares:
    """All those stretches together. Each shortfall is charged where its period ends."""
    shares, waiting = Shares(), [*reversed(shortfalls)]
    for start, each in sorted(costs.items()):
        while waiting and waiting[-1].end <= start:
            waiting.pop().charge(balances, plan)
        if each:
            balances.bill(start, plan.at(start), each, shares)
    for shortfall in reversed(waiting):
        shortfall.charge(balances, plan)
    return shares


def no_balances(plan: Plan) -> Balances:
    return Balances({zone: (-1, {}) for zone in sorted(plan.zones)})


def read_spent(store: FileStore, books: View, start: int, end: int) -> list[Spent]:
    """Those that begin in [start, end), in order."""
    return [decode(value, Spent) for value in books.between(store, _key(max(0, start)), _key(end - 1)).values()]


def read_latest(store: FileStore, books: View, end: int) -> list[Spent]:
    """Enough for `resume`."""
    values = [*books.between(store, _key(max(0, end - 2 * REACH)), _key(end - 1)).values()]
    return [decode(each, Spent) for each in values or [*books.between(store, _key(0), _key(end - 1)).values()][-1:]]


def resume(plan: Plan, spent: Sequence[Spent], minute: int) -> Balances:
    """The balances at a minute, if nothing has cost anything between `spent` and it.

    No day that a budget counts begins within one of them: `revise_budgets` refuses such a budget.
    """
    balances = no_balances(plan)
    balances.turn_to(minute, plan.at(minute))
    balances.totals = dict(spent[-1].totals) if spent else {}
    for start, billed in balances.days.values():
        for each in spent[bisect_right(spent, start, key=lambda each: each.end) :]:
            for owner, share in each.shares.items():
                billed[owner] = EXACT.add(billed.get(owner, ZERO), share.billed)
    return balances


def balances_at(
    store: FileStore, history: History, books: View, plan: Plan, minute: int, known: tuple[int, Balances] | None = None
) -> Balances:
    """After all earlier minutes, which are exact. `known` are those of an earlier minute, and save reading."""
    start = history.first_counted(plan)
    if known and start <= known[0] <= minute:
        start, balances = known[0], known[1].copy()
    else:
        balances = resume(plan, read_latest(store, books, history.start), min(start, minute))
    if start < minute:
        bill(
            balances,
            plan,
            history.costs(store, books.advertiser, plan.tariff, [*plan.stretches(start, minute), minute]),
        )
    return balances


def keep_expiring(
    store: FileStore, history: History, books: View, plan: Plan, periods: Iterable[Period], until: int
) -> Iterator[Entry]:
    """The entries for the minutes from the last filing up to `until`.

    `periods` are the invoiced ones and those of `days.cut_days`, so no invoice can ever begin or end within an entry.
    """
    first = max(history.first_unkept(plan.tariff), min((block.start for block in history.blocks), default=until))
    if first >= until:
        return
    edges = {edge for period in periods for edge in period if first - REACH < edge < until}
    cuts = sorted({*plan.stretches(max(0, first - REACH), until, [plan.tariff.tz]), *edges})
    began = cuts[bisect_right(cuts, first) - 1]
    bounds = [first, *cuts[bisect_right(cuts, first) :], until]
    costs = history.costs(store, books.advertiser, plan.tariff, bounds)
    spent = read_latest(store, books, history.start)
    balances = resume(plan, spent, first)
    for (start, each), end in zip(costs.items(), bounds[1:], strict=False):
        if any(each.values()):
            kept = spent[-1] if start == first and spent and spent[-1].start >= began else Spent(start, end, {}, {})
            balances.bill(start, plan.at(start), each, kept.shares)
            yield (books.advertiser, _key(kept.start)), encode(Spent(kept.start, end, kept.shares, balances.totals))


def check_unsplit(store: FileStore, books: View, period: Period, invoiced: Iterable[Period]) -> None:
    """After a change of zone, release 0.7.0 could keep two uninvoiced days in one entry. They are billed together."""
    for edge in set(period).difference(*invoiced):
        for each in read_spent(store, books, edge - REACH, edge):
            if edge < each.end:
                raise days.splits(each.start, each.end)


def _key(start: int) -> str:
    return f"spent-{start:012}"
