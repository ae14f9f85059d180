"""Budgets beside a naive minute-by-minute model, through late events, replays, backdating, expiry and any order."""

import asyncio
import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import AbstractContextManager
from datetime import date, datetime
from fractions import Fraction
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch
from zoneinfo import ZoneInfo

import msgspec
import pytest

from kestrel.billing import filing, standing, verifying
from kestrel.billing.balances import History
from kestrel.billing.books import SHARED, Invoice, View, invoice_id
from kestrel.billing.drafting import Pricing, book_edits
from kestrel.billing.estimates import Served, Unfinished, price_preview
from kestrel.billing.money import Rates
from kestrel.billing.relay import Document
from kestrel.billing.spend import leader, meter, sheet
from kestrel.billing.spend.leader import Tracker
from kestrel.billing.spend.messages import FRESHNESS, ReadSpend, ReadStates, Snapshot, State
from kestrel.billing.tariff import read_tariff
from kestrel.counting.epoch import Epoch, Rules
from kestrel.serving import source
from kestrel.serving.render import Watermark
from kestrel.serving.windows import visible_blocks
from kestrel.settings import DAY_MINUTES, END_OF_TIME, MINUTE_MS
from kestrel.slowpath.replay import count_range
from kestrel.timeline import records
from tests.billing.accountant import Accountant
from tests.billing.test_ledger import Truth, age
from tests.billing.test_uninvoiced import ZONES, bill_whole_days, gaps
from tests.serving.world import ADVERTISERS, HISTORY, START, World

OWNERS = "", "c1", "c2"
CENT = Fraction(1, 100)


class Client(Accountant):
    """Sets budgets, and remembers them as the manual describes them."""

    def __init__(self, world: World, name: str, zone: str, cpc: str = "0.405") -> None:
        super().__init__(world, name, Rates("USD", zone, cpm="333.3", cpc=cpc))
        self.zone, self.opened = zone, max(world.timeline.floor, START - HISTORY)
        self.limits: dict[tuple[str, str], dict[int, tuple[Fraction | None, str]]] = defaultdict(dict)

    def edit(self, *edits: dict, **order: object) -> None:
        timeline = self.world.timeline
        pricing = Pricing(0, View.of(timeline, self.advertiser), None, timeline.time, True, timeline.floor)
        if record := book_edits(self.world.store, pricing, msgspec.json.encode({"edits": edits} | order)).record:
            assert self.world.propose(record)

    def budget(self, owner: str, kind: str, limit: str | None, start: int) -> None:
        named = {"budgets": {kind: limit}}
        self.edit({"from": start * MINUTE_MS} | ({"campaigns": {owner: named}} if owner else named))
        self.limits[owner, kind][start] = limit and Fraction(limit), self.zone

    def change_something(self, may_move: bool) -> None:
        draw, now = self.world.random, self.world.now // MINUTE_MS
        start = draw.choice((now + 1, draw.randint(max(self.world.timeline.floor, START - HISTORY), now + 3)))
        if (chance := draw.random()) < 0.15:
            self.edit({"from": start * MINUTE_MS, "cpc": f"0.{draw.randint(1, 999):03}"})
        elif chance < 0.25 and may_move:
            self.zone = draw.choice(ZONES)
            self.edit(tz=self.zone)
        else:
            owner, kind = draw.choice(OWNERS), draw.choice(("day", "total"))
            limit = f"{draw.randrange(600 * (1 + (not owner))) / 100:.2f}"
            self.budget(owner, kind, draw.choice((None, "0", *[limit] * 8)), start)

    def verdict(self, invoice: Invoice) -> dict:
        """Through the jobs of `verify`."""
        store, timeline = self.world.store, self.world.timeline
        name, books = invoice_id(0, self.advertiser, invoice), View.of(timeline, self.advertiser)
        files, shared, recounts = timeline.select("archive"), View.of(timeline, SHARED), {}
        for basis in (each for each in verifying.read_bases(store, books, name) if each.period[0] >= timeline.floor):
            recounts[basis.period] = verifying.NOTHING_COUNTED
            for start, end, epoch in basis.epochs:
                job = verifying.Recount(
                    timeline.settings, files, self.advertiser, (start, end), epoch, {}, shared, basis
                )
                recounts[basis.period] = verifying.add_recount(store, job, recounts[basis.period])
        return json.loads(b"".join(verifying.write_verdict(store, books, name, recounts)))


class Model:
    """Every minute in turn, in fractions. What is left is added up anew each time."""

    def __init__(self, client: Client, truth: Truth, end: int) -> None:
        self.client, self.billed, self.cost = client, defaultdict(Counter), defaultdict(Counter)
        tariff = read_tariff(client.world.store, View.of(client.world.timeline, client.advertiser))
        for minute in range(client.opened, end):
            for (campaign, kind), count in truth.count(client.advertiser, minute, minute + 1).items():
                price = tariff.price(minute, campaign)
                self.cost[campaign][minute] += count * Fraction(price.cpc if kind == "clicks" else price.cpm / 1000)
            campaigns = [name for name in self.cost if name]
            for owner in [*campaigns, ""]:
                if not owner:
                    self.cost[""][minute] = sum(self.billed[name][minute] for name in campaigns)
                self.billed[owner][minute] = min([self.cost[owner][minute], *self.left(owner, minute).values()])

    def limit(self, owner: str, kind: str, minute: int) -> tuple[Fraction | None, str]:
        changes = self.client.limits[owner, kind]
        return changes.get(max((start for start in changes if start <= minute), default=-1), (None, ""))

    def counted(self, owner: str, kind: str, minute: int) -> list[int]:
        """The minutes up to this one that use its budget."""
        minutes, zone = [minute], self.limit(owner, kind, minute)[1]
        while minutes[-1] > self.client.opened and (
            day_of(minutes[-1] - 1, zone) == day_of(minute, zone)
            if kind == "day"
            else self.limit(owner, kind, minutes[-1] - 1)[0] is not None
        ):
            minutes.append(minutes[-1] - 1)
        return minutes

    def left(self, owner: str, minute: int) -> dict[str, Fraction]:
        limits = {kind: self.limit(owner, kind, minute)[0] for kind in ("day", "total")}
        return {
            kind: max(Fraction(), limit - sum(self.billed[owner][each] for each in self.counted(owner, kind, minute)))
            for kind, limit in limits.items()
            if limit is not None
        }

    def between(self, owner: str, start: int, end: int) -> Fraction:
        return sum((self.billed[owner][minute] for minute in range(start, end)), Fraction())


def day_of(minute: int, zone: str) -> date:
    return datetime.fromtimestamp(minute * 60, ZoneInfo(zone)).date()


def check_invoices(client: Client, truth: Truth) -> int:
    """Returns how many entries of overdelivery the last invoice has."""
    issued, paid, lines = client.issued, defaultdict(Counter), Counter()
    model = Model(client, truth, max(each.end for each in issued))
    for charge in (charge for invoice in issued for charge in (invoice.charge, *invoice.adjustments)):
        for owner, amount in [
            *((x.campaign, x.amount) for x in charge.lines),
            *((x.owner, x.amount) for x in charge.overdelivery),
        ]:
            for each in {owner, ""}:
                paid[each][charge.period] += Fraction(amount)
        lines.update(each for line in charge.restated or charge.lines for each in (line.campaign, ""))
    assert sum(Fraction(each.total) for each in issued) == sum(paid[""].values())
    for owner, periods in paid.items():
        assert abs(sum(periods.values()) - sum(model.between(owner, *each) for each in periods)) <= lines[owner] * CENT
        for (start, end), amount in periods.items():
            assert amount >= 0 and abs(amount - model.between(owner, start, end)) <= min(lines[owner], 8) * CENT
            for kind, left in model.left(owner, end - 1).items():
                # Not even rounding takes the bills over a budget that has held unchanged.
                minutes, (limit, _) = model.counted(owner, kind, end - 1), model.limit(owner, kind, end - 1)
                if len({model.limit(owner, kind, minute) for minute in minutes}) == 1:
                    assert sum(a for (s, e), a in periods.items() if minutes[-1] <= s and e <= end) <= limit, left
    verdict = client.verdict(issued[-1])
    assert verdict["ok"], verdict
    return sum(len(charge.overdelivery) for charge in (issued[-1].charge, *issued[-1].adjustments))


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("retention", [100_000, 25, 8])
def test_invoices_add_up_to_the_rule_and_never_to_more_than_a_budget(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, retention: int, seed: int
) -> None:
    monkeypatch.setattr(filing, "UNFILED_BYTES", 600)
    monkeypatch.setattr(filing, "MOST_MINUTES", 12)
    monkeypatch.setattr("kestrel.billing.balances._STRETCHES_IN_READ", 4)
    world = World(tmp_path, seed, retention)
    truth, draw, capped, pending = Truth(world), world.random, 0, None
    clients = [Client(world, name, draw.choice(ZONES)) for name in ADVERTISERS]
    for _ in range(12):
        for _ in range(20):
            draw.choice((world.act, world.act, world.send))()
        world.settle()
        world.expire()
        for client, chance in zip(clients, (1, 0.3, 0), strict=True):
            for _ in range(draw.randrange(4)):
                client.change_something(may_move=retention == 100_000)
            if draw.random() < chance and (uninvoiced := gaps(client, client.opened)):
                first, last = draw.choice(uninvoiced)
                start = draw.randrange(first, last)
                bill_whole_days(client, start, draw.randint(start + 1, min(last, start + 25)))
                capped += check_invoices(client, truth)
        if pending:  # Computed a round ago, so invoices and expiry came in between.
            world.propose(pending)
        pending = clients[0].prepare_filing()
    if retention < 100_000:
        age(clients[0], world.timeline.exact_until - seed)
    for client in clients:
        for gap in reversed(gaps(client, max(client.opened, world.timeline.floor if retention > 99 else 0))):
            bill_whole_days(client, *gap)
            capped += check_invoices(client, truth)
        capped += check_invoices(client, truth)
    assert capped > 3


@pytest.fixture(autouse=True)
def whole_updates(monkeypatch: pytest.MonkeyPatch) -> None:
    """However slow the machine is."""
    monkeypatch.setattr(meter, "PATIENT_S", math.inf)


def leading(world: World, term: int = 1) -> AbstractContextManager:
    world.replica = SimpleNamespace(route=SimpleNamespace(term=term))

    def watermark(_: World) -> Watermark:
        return Watermark(world.timeline.position, world.timeline.time, world.timeline.exact_until, 0, 0)

    return patch.multiple(source, confirmed=AsyncMock(return_value=world), watermark=watermark, check_open=bool)


class Pacer:
    """An ad server on the stream, and a leader whose worker is this process."""

    def __init__(self, world: World) -> None:
        self.world, self.copied, self.jobs, self.term = world, 0, 0, 1
        self.lose_the_sheet()

    def lose_the_sheet(self) -> None:
        node = SimpleNamespace(workers=SimpleNamespace(run=self._run, read=self._run), leading=lambda _: self.world)
        outbox = SimpleNamespace(offer=lambda _, pieces: Document(b"".join(pieces)))
        self.closed, self._seen, self._tracker = {}, None, Tracker(node, outbox)

    async def _run(self, _: str, job: Callable, request: object, basis: object) -> sheet.Written:
        self.jobs += 1
        self.copied += sum(len(each.advertisers) for each in basis.live) if isinstance(basis, Snapshot) else 0
        return job(self.world.store, request, basis)

    def _update(self, request: ReadSpend | ReadStates, asked: float = math.inf) -> sheet.Written:
        with leading(self.world, self.term):
            return asyncio.run(self._tracker._write(request, asked))[1]

    def look(self) -> None:
        written = self._update(ReadStates(0, self._seen))
        self._seen, self.as_of = written.version, self._tracker._whole[0].as_of
        for each in msgspec.msgpack.decode(b"".join(written.advertisers), type=list[State]):
            self.closed[each.advertiser, each.campaign or ""] = each.state
        self.closed = {key: state for key, state in self.closed.items() if state != "open"}

    @property
    def is_behind(self) -> bool:
        return self._tracker._last.is_behind

    def spend(self, asked: float = math.inf) -> dict:
        while not (written := self._update(ReadSpend(0, None, None), asked)).advertisers:
            assert self.is_behind
        listed = json.loads(b"[%b]" % b"".join(written.advertisers).replace(FRESHNESS, b'"stale":false'))
        owners = ((each["advertiser"], *own) for each in listed for own in [("", each), *each["campaigns"].items()])
        return {(name, owner): own for name, owner, own in owners if "state" in own}

    def report(self, name: str) -> dict:
        timeline = self.world.timeline
        live = self.world.fold.counter.tallies.rows(name, timeline.exact_until, END_OF_TIME)
        job = standing.Report(View.of(timeline, name), History.of(timeline), live, timeline.time // MINUTE_MS, [], [])
        return {
            each["campaign"] or "": each
            for each in json.loads(b"".join(standing.write_report(self.world.store, job)))["budgets"]
        }


@pytest.mark.parametrize(("seed", "retention"), [(0, 100_000), (1, 100_000), (2, 20), (3, 9)])
def test_the_stream_spend_and_the_report_follow_the_rule(
    tmp_path: Path, monkeypatch, seed: int, retention: int
) -> None:
    monkeypatch.setattr(meter, "PATIENT_S", math.inf if seed % 2 else 0)
    world = World(tmp_path, seed, retention)
    truth, draw, pacer, spent = Truth(world), world.random, Pacer(world), 0
    clients = [Client(world, name, draw.choice(ZONES)) for name in ADVERTISERS[:2]]

    def accept(events: list[dict]) -> None:
        """Spend counts those of the future too, which the model can't know."""
        World.accept(world, [each for each in events if each["time"] <= world.now])

    world.accept = accept
    for turn in range(90):
        for _ in range(3):
            draw.choice((world.send, world.send, world.send, world.tick, world.step, world.step, world.compact))()
        if turn % 15 == 14:
            world.replay()
            world.settle()
        if turn % 5 == 4:
            world.expire()
            clients[0].file()
        if draw.random() < 0.3:
            draw.choice(clients).change_something(may_move=retention == 100_000)
        if draw.random() < 0.03:
            pacer.lose_the_sheet()
        pacer.look()
        if pacer.is_behind:
            pacer.look()
        now, spend = world.now // MINUTE_MS, pacer.spend() if turn % 7 == 6 else None
        for client in clients:
            model, name = Model(client, truth, now + 1), client.advertiser
            lefts = {owner: left for owner in OWNERS if (left := model.left(owner, now))}
            closed = {owner: "spent" for owner, left in lefts.items() if not min(left.values())}
            assert {owner: state for (whose, owner), state in pacer.closed.items() if whose == name} == closed
            spent += len(closed)
            if spend is None:
                continue
            today = min(m for m in range(client.opened, now + 1) if day_of(m, client.zone) == day_of(now, client.zone))
            listed = {owner: own for (whose, owner), own in spend.items() if whose == name}
            for shown in [pacer.report(name), *([listed] if listed or retention == 100_000 else [])]:
                assert shown.keys() == lefts.keys()
                for owner, own in shown.items():
                    assert Fraction(own["billed"]) == round(model.between(owner, today, now + 1), 2)
                    assert own["state"] == closed.get(owner, "open")
                    due = {kind: round(left and max(left, CENT), 2) for kind, left in lefts[owner].items()}
                    assert {kind: Fraction(each["left"]) for kind, each in own["budgets"].items()} == due
    assert spent > 10


def clicks(
    world: World, campaign: str, minute: int, count: int = 1, advertiser: str = "a1", publisher: str = "p1"
) -> None:
    click = {"type": "click", "advertiser": advertiser, "campaign": campaign, "time": minute * MINUTE_MS}
    world.accept([click | {"id": f"{world.random.random()}", "publisher": publisher} for _ in range(count)])


@pytest.mark.parametrize("seed", range(6))
def test_counts_that_the_leader_has_not_copied_never_hide_a_state(tmp_path: Path, seed: int) -> None:
    """Many looks fall in each minute, so most of them copy only what may have spent a budget."""
    world = World(tmp_path, seed)
    truth, draw, pacer, changes = Truth(world), world.random, Pacer(world), 0
    client = Client(world, "a1", ZONES[seed % 2], cpc="0.15")
    for turn in range(120):
        now, before = world.now // MINUTE_MS, pacer.closed.copy()
        clicks(world, draw.choice(OWNERS[1:]), now - (draw.random() < 0.3), draw.randint(1, 3))
        for owner in OWNERS if turn % 12 == 0 else ():
            billed = Model(client, truth, now + 1).between(owner, client.opened, now + 1)
            for kind in "day", "total":
                limit = max(0, float(billed + draw.randint(-1, 15) * 20 * CENT))
                client.budget(owner, kind, f"{limit:.2f}", now - draw.randrange(3))
        if draw.random() < 0.1:
            draw.choice((world.tick, world.step, pacer.spend))()
        pacer.look()
        now = world.now // MINUTE_MS
        model = Model(client, truth, now + 1)
        lefts = {owner: model.left(owner, now).values() for owner in OWNERS}
        assert pacer.closed == {("a1", owner): "spent" for owner, left in lefts.items() if 0 in left}
        changes += pacer.closed != before
    assert changes >= 2
    assert pacer.copied < 100


def test_an_advertiser_is_copied_only_when_it_may_have_spent_a_budget_or_spend_is_read(tmp_path: Path) -> None:
    world = World(tmp_path, 0)
    client, pacer, now = Client(world, "a1", "UTC", cpc="1"), Pacer(world), world.now // MINUTE_MS
    Client(world, "a2", "UTC")
    client.budget("c1", "total", "10", now)
    clicks(world, "c2", now)
    pacer.look()
    pacer.copied = 0
    for click in range(1, 16):
        clicks(world, "c1", now)
        clicks(world, "c1", now, advertiser="a2")
        pacer.look()
        # The first look after a whole copy counts the minute's earlier click again, and so copies one click early.
        assert (pacer.copied, len(pacer.closed)) == ((click >= 9) + (click >= 10), click >= 10)
    assert pacer.jobs <= 4
    assert pacer.spend(asked=0)["a1", "c1"]["clicks"] == 15


@pytest.mark.parametrize("change", ["amendment", "dated budget", "new price", "first budget"])
def test_counts_that_were_not_copied_count_when_less_is_left_for_another_reason(tmp_path: Path, change: str) -> None:
    world = World(tmp_path, 0)
    client, pacer, now = Client(world, "a1", "UTC", cpc="1"), Pacer(world), world.now // MINUTE_MS
    budgeted = Client(world, "a2", "UTC") if change == "first budget" else client
    budgeted.budget("c1", "total", "10", START - HISTORY)
    budgeted.budget("c1", "total", "5", now + 1)
    for count in 1, 5:
        clicks(world, "c1", now, count)
        pacer.look()
    assert (pacer.copied, pacer.closed) == (1, {})
    if change == "amendment":
        clicks(world, "c1", START - 10, 4)
        world.step()
    elif change == "new price":
        client.edit({"from": now * MINUTE_MS, "cpc": "2"})
    elif change == "first budget":
        client.budget("c1", "day", "6", now)
    else:
        world.now = (now + 1) * MINUTE_MS
        clicks(world, "c1", now, advertiser="a2")
    pacer.look()
    assert pacer.closed == {("a1", "c1"): "spent"}


@pytest.mark.parametrize("ahead", [4, 5])
def test_events_of_tomorrow_that_were_not_copied_count_from_midnight(tmp_path: Path, ahead: int) -> None:
    world, midnight = World(tmp_path, 0), (START // DAY_MINUTES + 1) * DAY_MINUTES
    client, pacer = Client(world, "a1", "UTC", cpc="1"), Pacer(world)
    client.budget("c1", "day", "100", START)
    client.budget("c1", "day", "5", midnight)
    world.now = midnight * MINUTE_MS - 1
    clicks(world, "c2", midnight - 1)
    pacer.look()
    clicks(world, "c1", midnight, ahead)
    pacer.look()
    assert (pacer.copied, pacer.closed) == (1, {})
    world.now += 1
    clicks(world, "c1", midnight, advertiser="a2")
    pacer.look()
    assert pacer.closed == ({("a1", "c1"): "spent"} if ahead == 5 else {})


@pytest.mark.parametrize("is_amendment", [False, True])
def test_an_earlier_event_that_lowers_a_later_bill_opens_a_budget_again(tmp_path: Path, is_amendment: bool) -> None:
    """Bug 1680. The earlier click takes the campaign's budget, so the later one takes none of the advertiser's."""
    world = World(tmp_path, 0)
    client, pacer, now = Client(world, "a1", "UTC", cpc="1"), Pacer(world), world.now // MINUTE_MS
    client.budget("c1", "total", "1", START - HISTORY)
    client.budget("", "total", "1", now)
    clicks(world, "c1", now)
    if is_amendment:
        world.settle()
    for _ in range(2):
        pacer.look()
    assert pacer.closed == {("a1", "c1"): "spent", ("a1", ""): "spent"}
    clicks(world, "c1", now - 1)
    if is_amendment:
        world.settle()
    pacer.look()
    assert pacer.closed == {("a1", "c1"): "spent"}


def test_after_a_recount_new_events_go_first_and_as_of_waits_for_all(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(meter, "PATIENT_S", 0)
    world, names = World(tmp_path, 0), [f"a{number}" for number in range(6)]
    pacer = Pacer(world)
    for name in names:
        Client(world, name, "UTC", cpc="1").budget("c1", "total", "2", START - HISTORY)
    for _ in range(3):
        world.now += 24 * 60 * MINUTE_MS
        world.settle()
    pacer.look()
    before = pacer.as_of
    for name in names:
        clicks(world, "c1", START, 1 if name == "a5" else 2, name)
    world.settle()
    clicks(world, "c1", world.now // MINUTE_MS, 2, "a5")
    pacer.look()
    assert (pacer.closed, pacer.as_of) == ({("a5", "c1"): "spent"}, before)
    pacer.look()
    assert (len(pacer.closed), pacer.as_of) == (2, before)
    assert {each["state"] for each in pacer.spend(asked=0).values()} == {"spent"}
    pacer.look()
    assert (len(pacer.closed), pacer.as_of) == (6, world.now)


@pytest.mark.parametrize("advertiser", ["a4", None])
async def test_a_read_of_spend_after_a_recount_lets_the_stream_go_on(tmp_path: Path, monkeypatch, advertiser) -> None:
    """Bug 2059. Each job reads only one advertiser's earlier days again."""
    monkeypatch.setattr(meter, "PATIENT_S", 0)
    monkeypatch.setattr(leader, "MOST_BEHIND_S", math.inf)
    monkeypatch.setattr(leader, "with_rates", AsyncMock())
    world, names = World(tmp_path, 0), [f"a{number}" for number in range(8)]
    tracker = Pacer(world)._tracker
    for name in names:
        Client(world, name, "UTC", cpc="1").budget("c1", "total", "2", START - HISTORY)
    for _ in range(3):
        world.now += 24 * 60 * MINUTE_MS
        world.settle()
    with leading(world):
        await tracker._write(ReadStates(0, None), math.inf)
        for name in names:
            clicks(world, "c1", START, 2, name)
        world.settle()
        read = asyncio.create_task(tracker.read(ReadSpend(0, advertiser, None)))
        await asyncio.sleep(0)
        async with tracker._turn:  # As the stream's next look would take it.
            assert tracker._last.is_behind
        listed = json.loads(b"[%b]" % (await read).advertisers.first.replace(FRESHNESS, b'"stale":false'))
    states = {each["advertiser"]: each["campaigns"]["c1"]["state"] for each in listed}
    assert states == dict.fromkeys([advertiser] if advertiser else names, "spent")


def test_a_leader_that_returns_never_takes_back_what_another_announced(tmp_path: Path, monkeypatch) -> None:
    """Bug 1771. It still has its sheet, and earlier days were counted again while it was away."""
    monkeypatch.setattr(meter, "PATIENT_S", 0)
    world, names = World(tmp_path, 0), [f"a{number}" for number in range(6)]
    pacer = Pacer(world)
    for name in names:
        Client(world, name, "UTC", cpc="1").budget("c1", "total", "2", START - HISTORY)
    for _ in range(3):
        world.now += 24 * 60 * MINUTE_MS
        world.settle()
    pacer.look()
    for name in names:
        clicks(world, "c1", START, 2, name)
    world.settle()
    pacer.term += 2
    pacer.look()
    assert (len(pacer.closed), pacer.as_of) == (6, world.now)


async def test_a_read_of_spend_between_two_looks_does_not_stand_for_the_next(tmp_path: Path, monkeypatch) -> None:
    """Bug 1681: the click was announced one look late."""
    world, now = World(tmp_path, 0), [100.1]
    Client(world, "a1", "UTC", cpc="1").budget("c1", "total", "1", START)
    pacer = Pacer(world)
    monkeypatch.setattr(leader, "time", SimpleNamespace(monotonic=lambda: now[0]))
    monkeypatch.setattr(leader, "until_next", lambda every: -now[0] % every)
    with leading(world):
        await pacer._tracker.read(ReadSpend(0, None, None))
        clicks(world, "c1", world.now // MINUTE_MS)
        pacer.jobs = 0
        for now[0] in 100.51, 100.6:  # Two gateways share the look, and its one job.
            answer = await pacer._tracker.read_states(ReadStates(0, (0, 0)))
            assert b"spent" in answer.states.first and pacer.jobs == 1
        assert (answer.waited_s, answer.next_s) == pytest.approx((-0.09, 0.4))


def test_a_late_event_from_before_yesterday_spends_a_total_budget_on_the_stream(tmp_path: Path) -> None:
    world = World(tmp_path, 0)
    client, pacer = Client(world, "a1", "UTC", cpc="1"), Pacer(world)
    client.budget("c1", "total", "3", START - HISTORY)

    def click(name: str, minute: int) -> None:
        world.accept([{"id": name, "type": "click", "advertiser": "a1", "campaign": "c1", "time": minute * MINUTE_MS}])
        world.settle()

    click("first", START)
    for name in "second", "third":
        for _ in range(3):
            world.now += 24 * 60 * MINUTE_MS
            world.settle()
            pacer.look()
        assert pacer.closed == {}
        click(name, START + 1)
        for _ in range(5):
            world.compact()
        pacer.look()
    assert pacer.closed == {("a1", "c1"): "spent"}
    assert pacer.report("a1")["c1"]["budgets"]["total"]["spent_at"] == "2027-01-15T08:01:00Z"


def test_a_budget_is_unknown_while_any_of_its_counts_are(tmp_path: Path) -> None:
    world = World(tmp_path, 0)
    client, pacer = Client(world, "a1", "UTC"), Pacer(world)
    client.budget("c1", "total", "3", START - HISTORY)
    client.budget("c2", "total", "0", START - HISTORY)
    client.budget("", "total", "9", START)
    world.settle()
    for lost, closed in ([(START - 5, START - 4)], {("a1", "c1"): "unknown"}), ([], {}):
        world.timeline.incomplete = type(world.timeline.incomplete)(lost)
        pacer.look()
        assert pacer.closed == closed | {("a1", "c2"): "spent"}


@pytest.mark.parametrize("seed", range(4))
def test_a_preview_has_the_change_in_what_is_billed(tmp_path: Path, seed: int) -> None:
    world = World(tmp_path, seed)
    truth, timeline, store = Truth(world), world.timeline, world.store
    client, start = Client(world, "a1", ZONES[0]), START - 10 * (seed % 2)
    client.budget("c1", "day", "2.50", START + seed)
    client.budget("", "total", "14", START - 20)
    for _ in range(40):
        world.send()
        world.tick()
    world.settle()
    end = timeline.exact_until
    before = Model(client, truth, end)
    epoch = Epoch(2, Rules(block_publishers=("p1", "p2")))
    assert world.propose(records.BeginEpoch(epoch, start))
    scope = timeline.replay.counted, timeline.archived, start
    blocks, *_ = count_range(store, 0, world.settings, timeline.select("archive"), epoch, *scope, END_OF_TIME)
    assert world.propose(records.Staged(2, *scope, END_OF_TIME, blocks))
    staged, books = [*{*visible_blocks(timeline, start, end), *timeline.select("block")}], View.of_all(timeline)
    rest = Unfinished.of(timeline, epoch, end), Served.of(timeline, epoch, books)
    changes = price_preview(store, staged, timeline.schedule, 2, start, end, (), books, *rest)
    (change,) = (each for each in changes if each.advertiser == "a1")
    assert world.propose(records.Activate(2))
    world.settle()
    after = Model(client, truth, end)
    assert Fraction(change.billed) == after.between("", client.opened, end) - before.between("", client.opened, end)
    assert Fraction(change.unrounded) < Fraction(change.billed)
