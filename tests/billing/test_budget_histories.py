"""Budgets beside a naive model, through weeks in which zones, currencies, retention, lateness and rules all change.

`BUDGET_SEEDS=1000` runs more histories.
"""

import math
import os
import re
from collections import Counter, defaultdict
from fractions import Fraction
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

import pytest

from kestrel.billing import charges, filing
from kestrel.billing.books import Invoice, Period, View
from kestrel.billing.estimates import Change as Previewed
from kestrel.billing.estimates import Served, Unfinished, price_preview
from kestrel.billing.spend import meter
from kestrel.billing.tariff import Tariff, read_tariff
from kestrel.counting.epoch import Epoch, Rules
from kestrel.errors import Conflict, Expired, Invalid
from kestrel.settings import DAY_MINUTES, END_OF_TIME, MINUTE_MS, Change
from kestrel.slowpath.replay import count_range
from kestrel.timeline import records
from kestrel.times import parse_minute
from tests.billing.test_budget_model import CENT, OWNERS, Client, Pacer, clicks, day_of
from tests.billing.test_uninvoiced import gaps
from tests.serving.world import World

HOUR = 60
ZONES = "UTC", "America/Los_Angeles", "Asia/Kolkata", "Etc/GMT-3", "Pacific/Auckland"
RETENTIONS = 9 * HOUR, 30 * HOUR, 44 * HOUR, 50 * HOUR, 4 * DAY_MINUTES, 30 * DAY_MINUTES
KINDS = "day", "total"


def replay(world: World, start: int, *blocked: str) -> list[Previewed]:
    """Blocks only these publishers from a minute on, as a leader does it. Returns the preview."""
    timeline, store = world.timeline, world.store
    epoch = Epoch(number := timeline.last_epoch + 1, Rules(block_publishers=blocked))
    assert world.propose(records.BeginEpoch(epoch, start)) and world.propose(records.Activate(number))
    while timeline.exact_until < (end := timeline.replay.governs):
        world.now += 5 * MINUTE_MS
        world.tick()
        world.step()
    scope = timeline.replay.counted, timeline.archived, start
    blocks, *_ = count_range(store, 0, world.settings, timeline.select("archive"), epoch, *scope, end)
    assert world.propose(records.Staged(number, *scope, END_OF_TIME, blocks))
    staged = timeline.select("block"), list(timeline.schedule), number, start, end, ()
    books, unfinished = View.of_all(timeline), Unfinished.of(timeline, epoch, timeline.exact_until)
    preview = price_preview(store, *staged, books, unfinished, Served.of(timeline, epoch, books))
    assert world.propose(world.switch())
    return preview


def configure(world: World, lateness: int | None = None, retention: int | None = None) -> None:
    """In minutes. A shorter retention cuts at once."""
    timeline, settings = world.timeline, world.timeline.settings
    lateness_ms = lateness * MINUTE_MS if lateness else settings.lateness_ms
    retention_ms = retention * MINUTE_MS if retention else settings.retention_ms
    floor, number = (world.now - retention_ms) // MINUTE_MS, timeline.change.number + 1 if timeline.change else 1
    change = Change(number, lateness_ms, retention_ms, max(floor, timeline.floor), timeline.closed_until)
    assert world.propose(records.Configure(change))
    world.settings = timeline.settings


class Sent(NamedTuple):
    minute: int
    campaign: str
    publisher: str
    count: int


class Rule:
    """The manual's rule over the minutes that have clicks, in fractions. What is left is added up anew each time."""

    def __init__(self, story: "Story") -> None:
        self.limits, self.tariff = story.client.limits, story.tariff
        self.billed: dict[str, Counter[int]] = defaultdict(Counter)
        for minute, sent in groupby(sorted(filter(story.is_valid, story.sent)), lambda each: each.minute):
            costs = Counter[str]()
            for each in sent:
                costs[each.campaign] += each.count * Fraction(self.tariff.price(minute, each.campaign).cpc)
            for owner in [*costs, ""]:
                cost = costs[owner] if owner else sum(self.billed[name][minute] for name in costs)
                self.billed[owner][minute] = min([cost, *self.left(owner, minute).values()])

    def currency(self, minute: int) -> str:
        return self.tariff.at(minute).rates.currency

    def limit(self, owner: str, kind: str, minute: int) -> tuple[Fraction | None, str]:
        """Only a null ends it."""
        changes = self.limits[owner, kind]
        return changes.get(max((start for start in changes if start <= minute), default=-1), (None, ""))

    def uses(self, owner: str, kind: str, earlier: int, minute: int) -> bool:
        """Whether the earlier minute uses the budget of the later one."""
        if earlier > minute or len({*map(self.currency, self.tariff.starts(earlier, minute + 1))}) > 1:
            return False
        if kind == "day":
            zone = self.limit(owner, kind, minute)[1]
            return day_of(earlier, zone) == day_of(minute, zone)
        return None not in self.limits_in(owner, kind, earlier, minute + 1)

    def limits_in(self, owner: str, kind: str, start: int, end: int) -> list[Fraction | None]:
        minutes = start, *(each for each in self.limits[owner, kind] if start < each < end)
        return [self.limit(owner, kind, each)[0] for each in minutes]

    def left(self, owner: str, minute: int) -> dict[str, Fraction]:
        def used(kind: str) -> Fraction:
            return sum((paid for at, paid in self.billed[owner].items() if self.uses(owner, kind, at, minute)), 0)

        limits = {kind: self.limit(owner, kind, minute)[0] for kind in KINDS}
        return {kind: max(Fraction(), limit - used(kind)) for kind, limit in limits.items() if limit is not None}

    def between(self, owner: str, start: int, end: int) -> Fraction:
        return sum((paid for minute, paid in self.billed[owner].items() if start <= minute < end), Fraction())

    def by_currency(self) -> Counter[str]:
        sums = Counter[str]()
        for minute, paid in self.billed[""].items():
            sums[self.currency(minute)] += paid
        return sums


def paid_by_period(issued: list[Invoice]) -> dict[str, Counter[Period]]:
    paid = defaultdict[str, Counter[Period]](Counter)
    for charge in (charge for invoice in issued for charge in charges.charges_of(invoice)):
        entries = [*((x.campaign, x.amount) for x in charge.lines), *((x.owner, x.amount) for x in charge.overdelivery)]
        for owner, amount in entries:
            for each in {owner, ""}:
                paid[each][charge.period] += Fraction(amount)
    return paid


class Story:
    """One advertiser, beside another whose publisher is blocked now and then."""

    def __init__(self, folder: Path, seed: int) -> None:
        self.world = world = World(folder, seed, RETENTIONS[seed % len(RETENTIONS)])
        self.draw, self.timeline = world.random, world.timeline
        world.settle()
        world.expire()
        self.client, self.pacer = Client(world, "a1", self.draw.choice(ZONES)), Pacer(world)
        self.opened = self.timeline.floor
        self.sent: list[Sent] = []
        self.rules: list[tuple[int, tuple[str, ...]]] = [(0, ())]
        self.causes: set[str] = set()
        """All that has changed the advertiser's counts or terms since its last invoice."""
        self.drafted: list[Period] = []
        self.has_unbilled_late = False
        """Late clicks that were invalid leave no adjustment. So they are a cause of the next one, whenever that is."""
        self.filing: records.Filed | None = None

    @property
    def now(self) -> int:
        return self.world.now // MINUTE_MS

    @property
    def tariff(self) -> Tariff:
        return read_tariff(self.world.store, View.of(self.timeline, "a1"))

    def is_valid(self, sent: Sent) -> bool:
        return sent.publisher not in next(blocked for start, blocked in self.rules[::-1] if start <= sent.minute)

    @property
    def oldest(self) -> int:
        """A minute that is about to expire."""
        return max(self.timeline.floor, self.now - self.timeline.settings.retention_ms // MINUTE_MS) + 20

    def some_minute(self) -> int:
        """Within retention, and often near its end or the present."""
        oldest = self.oldest
        anywhere = self.draw.randint(max(oldest, self.now - 5 * DAY_MINUTES), self.now)
        return self.draw.choice((self.now, min(self.now, oldest + self.draw.randrange(6 * HOUR)), *[anywhere] * 3))

    def act(self) -> None:
        weights = {
            self.send: 7,
            self.wait: 6,
            self.set_budget: 4,
            self.invoice: 4,
            self.look: 3,
            self.move: 2,
            self.reprice: 1,
            self.change_currency: 1,
            self.change_retention: 1,
            self.change_lateness: 0.7,
            self.change_rules: 2,
            self.move_while_expiring: 1,
        }
        self.draw.choices([*weights], [*weights.values()])[0]()

    def send(self, minute: int | None = None) -> None:
        """Both publishers get as many clicks, so that blocking one in place of the other changes no total."""
        for _ in range(2):
            campaign, count = self.draw.choice(OWNERS[1:]), self.draw.randint(1, 6)
            for publisher in "p1", "p2":
                self.sent.append(sent := Sent(minute or self.some_minute(), campaign, publisher, count))
                clicks(self.world, campaign, sent.minute, count, publisher=publisher)
                is_late = any(start <= sent.minute < end for start, end in self.drafted)
                self.has_unbilled_late |= is_late and not self.is_valid(sent)
        clicks(self.world, "c1", self.some_minute(), advertiser="a2", publisher="farm")
        self.causes.add("amendment")
        self.world.settle()

    def wait(self) -> None:
        """For hours, or through a stop of days. A filing may take effect long after it was computed."""
        self.world.now += self.draw.choice((1, 2, 3, 5, 8, 13, 70)) * HOUR * MINUTE_MS
        self.world.settle()
        self.expire()

    def expire(self) -> None:
        if self.filing:
            self.world.propose(self.filing)
        self.world.expire()
        self.filing = self.client.prepare_filing() if self.draw.random() < 0.2 else self.client.file()
        self.world.compact()

    def edit(self, start: int, budgets: dict[tuple[str, str], str | None], **prices: str) -> None:
        """It gives the budgets again wherever a refusal asks for them."""
        named, zone = {start: budgets}, self.client.zone
        while True:
            edits = [self._written(at, each) | (prices if at == start else {}) for at, each in named.items()]
            try:
                self.client.edit(*edits)
                break
            except (Conflict, Expired):
                return
            except Invalid as error:
                if not (asked := re.search(r"currency changes from \w+ to \w+ at (\S+),", str(error))):
                    assert re.search("would be priced in|would have no", str(error))
                    return
                at = parse_minute(asked[1])
                assert len(named.get(at, ())) < len(OWNERS) * len(KINDS)
                named[at] = {(owner, kind): self.some_limit(owner) for owner in OWNERS for kind in KINDS}
        self.causes.add("rates")
        for at, each in named.items():
            for key, limit in each.items():
                self.client.limits[key][at] = limit and Fraction(limit), zone

    @staticmethod
    def _written(start: int, budgets: dict[tuple[str, str], str | None]) -> dict:
        owners = defaultdict(lambda: {"budgets": {}})
        for (owner, kind), limit in budgets.items():
            owners[owner]["budgets"][kind] = limit
        return {"from": start * MINUTE_MS, **owners.pop("", {}), "campaigns": owners}

    def some_limit(self, owner: str) -> str | None:
        return self.draw.choice((None, *[f"{self.draw.randrange(600 * (1 + (not owner))) / 100:.2f}"] * 4))

    def set_budget(self) -> None:
        owner = self.draw.choice(OWNERS)
        self.edit(self.some_minute(), {(owner, self.draw.choice(KINDS)): self.some_limit(owner)})

    def reprice(self) -> None:
        self.edit(self.some_minute(), {}, cpc=f"0.{self.draw.randint(1, 999):03}")

    def change_currency(self) -> None:
        start, rule = self.some_minute(), Rule(self)
        holding = (key for key in [*self.client.limits] if any(rule.limit(*key, start - n)[0] for n in (0, 1)))
        currency = self.draw.choice(sorted({"USD", "EUR", "GBP"} - {rule.currency(start)}))
        self.edit(start, {key: self.some_limit(key[0]) for key in holding}, currency=currency, cpm="0", cpc="0.515")

    def move(self) -> None:
        self.client.zone = self.draw.choice(ZONES)
        self.client.edit(tz=self.client.zone)

    def move_while_expiring(self) -> None:
        """The zone changes between two filings of traffic under a tight budget, and the earlier one is billed first."""
        first = self.oldest
        self.edit(first, {("", "total"): self.some_limit("")})
        for hours in 1, 3:
            self.send(min(self.now, first + hours * HOUR))
        for _ in range(2):
            self.world.now += 2 * HOUR * MINUTE_MS
            self.world.settle()
            self.expire()
            self.move()
        for start, end in gaps(self.client, self.opened):
            if start <= first + HOUR < end:
                self.bill(first + HOUR, first + HOUR + 1)

    def cut_twice(self) -> None:
        """Then a daily budget begins at the floor. The books lack what expired earlier only if it is the first."""
        configure(self.world, retention=self.draw.randint(49, 53) * HOUR)
        for hours in 1, 8:
            self.send(self.oldest + hours * HOUR)
        for hours in 2, 4:
            configure(self.world, retention=self.timeline.settings.retention_ms // MINUTE_MS - hours * HOUR)
            self.world.settle()
            self.expire()
        self.edit(self.oldest, {("", "day"): self.some_limit("")})

    def change_retention(self) -> None:
        if self.timeline.settings.lateness_ms < HOUR * MINUTE_MS:
            configure(self.world, retention=self.draw.choice(RETENTIONS))
            self.world.settle()
            self.expire()

    def change_lateness(self) -> None:
        if self.timeline.settings.lateness_ms < HOUR * MINUTE_MS:
            configure(self.world, 4 * DAY_MINUTES, RETENTIONS[-1])
        else:
            configure(self.world, 2)
        self.world.settle()

    def change_rules(self) -> None:
        if self.timeline.settings.lateness_ms > HOUR * MINUTE_MS:
            return
        self.world.settle()
        start = self.draw.choice((self.timeline.floor, min(self.some_minute(), self.timeline.exact_until - 1)))
        ours = self.draw.choice(({"p1"}, {"p2"}, {"p1"}, {"p2"}, set(), {*self.rules[-1][1]} - {"farm"}))
        blocked = tuple(sorted(ours | ({"farm"} - {*self.rules[-1][1]})))
        before, valid = Rule(self).by_currency(), [*map(self.is_valid, self.sent)]
        preview = [each for each in replay(self.world, start, *blocked) if each.advertiser == "a1"]
        self.rules.append((start, blocked))
        if valid != [*map(self.is_valid, self.sent)]:
            self.causes |= {"epoch", "amendment"} if self.has_unbilled_late else {"epoch"}
        after = Rule(self).by_currency()
        foretold = {each.currency: Fraction(each.billed or each.unrounded) for each in preview}
        changes = {code: after[code] - before[code] for code in {*before, *after}}
        assert {k: v for k, v in foretold.items() if v} == {k: v for k, v in changes.items() if v}
        self.world.settle()

    def look(self) -> None:
        self.pacer.look()
        spend, report, rule = self.pacer.spend(), self.pacer.report("a1"), Rule(self)
        lefts = {owner: left for owner in OWNERS if (left := rule.left(owner, self.now))}
        assert self.pacer.closed == {("a1", owner): "spent" for owner, left in lefts.items() if 0 in left.values()}
        listed = {owner: own for (_, owner), own in spend.items()}
        for shown in report, *([listed] if listed else []):  # Spend omits a day that has partly expired.
            assert {
                owner: {kind: Fraction(each["left"]) for kind, each in own["budgets"].items()}
                for owner, own in shown.items()
            } == {
                owner: {kind: round(left and max(left, CENT), 2) for kind, left in own.items()}
                for owner, own in lefts.items()
            }

    def invoice(self) -> None:
        if uninvoiced := gaps(self.client, self.opened):
            first, last = self.draw.choice(uninvoiced)
            start = self.draw.choice((first, self.draw.randrange(max(first, last - 6 * DAY_MINUTES), last)))
            self.bill(start, self.draw.randint(start + 1, last))

    def bill(self, start: int, end: int) -> None:
        """A rival's request and late events may come between any two steps. It follows the advice of refusals."""
        while True:
            try:
                invoice, record = self.client.draft((start, end))
            except Conflict as error:
                if day := re.search(r"splits (\S+) to (\S+),", str(error)):
                    start, end = min(start, parse_minute(day[1])), max(end, parse_minute(day[2]))
                elif change := re.search(r"currency changes from \w+ to \w+ at (\S+);", str(error)):
                    end = parse_minute(change[1])
                else:
                    raise
                continue
            if record is None:
                return
            rule, known, causes, self.causes = Rule(self), len(self.client.issued), self.causes, set()
            self.drafted.append((start, end))
            _, rival = self.client.draft((start, end))
            if self.draw.random() < 0.3:
                self.send()
            assert self.world.propose(record) and not self.world.propose(rival)
            issued = self.client.issued
            if known and issued[known - 1].issued_at // MINUTE_MS < self.timeline.floor:
                causes |= {"amendment", "epoch"}  # Retention may have taken all that tells them apart.
            if issued[-1].only_adjusts:
                self.causes |= causes
                continue
            self.check_amounts(rule, issued)
            for invoice in issued[known:]:
                self.check_causes(invoice, causes)
                assert (verdict := self.client.verdict(invoice))["ok"], verdict

    def check_amounts(self, rule: Rule, issued: list[Invoice]) -> None:
        paid, periods = paid_by_period(issued), sorted(each.period for each in issued if not each.only_adjusts)
        for owner, (start, end) in ((owner, period) for owner in OWNERS for period in periods):
            amount = paid[owner][start, end]
            assert amount >= 0 and abs(amount - rule.between(owner, start, end)) <= 8 * CENT, (owner, start, end)
            for kind in rule.left(owner, end - 1):
                within = [each for each in periods if each[1] <= end and rule.uses(owner, kind, each[0], end - 1)]
                if within and len(limits := {*rule.limits_in(owner, kind, within[0][0], end)}) == 1:
                    zones = {zone for at, (_, zone) in rule.limits[owner, kind].items() if within[0][0] < at < end}
                    assert zones or sum(paid[owner][each] for each in within) <= limits.pop(), (owner, kind, end)

    def check_causes(self, invoice: Invoice, causes: set[str]) -> None:
        for entry in (entry for charge in invoice.adjustments for entry in charge.overdelivery):
            assert {*entry.causes} <= causes, (entry, causes)
            assert entry.causes or abs(Fraction(entry.amount)) <= 8 * CENT, entry

    def finish(self) -> None:
        """Every minute can be billed in the end."""
        configure(self.world, 2)
        self.world.settle()
        self.look()
        until = self.timeline.exact_until
        while uninvoiced := [each for each in gaps(self.client, self.opened) if each[0] < until]:
            self.bill(*self.draw.choice(uninvoiced))


@pytest.fixture(autouse=True)
def small_steps(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(filing, "UNFILED_BYTES", 600)
    monkeypatch.setattr(meter, "PATIENT_S", math.inf)


@pytest.mark.parametrize("seed", range(int(os.environ.get("BUDGET_SEEDS", "6"))))
def test_invoices_previews_and_states_follow_the_rule(tmp_path: Path, seed: int) -> None:
    story = Story(tmp_path, seed)
    if story.timeline.settings.retention_ms > 3 * DAY_MINUTES * MINUTE_MS:
        story.cut_twice()
    for _ in range(40):
        story.act()
    story.finish()
