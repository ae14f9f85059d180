"""Every reader agrees with the model, through duplicates, late events, replays, undos and new prices."""

import csv
import io
import json
from collections import Counter, defaultdict
from datetime import UTC
from fractions import Fraction
from itertools import pairwise
from pathlib import Path
from random import Random

import duckdb
import msgspec
import pytest
from msgspec.structs import replace

from kestrel.archive import overflow
from kestrel.audit.comparison import Evidence, compare
from kestrel.billing import evidence
from kestrel.billing.books import View
from kestrel.billing.drafting import Drafting, Pricing, book_invoice, book_rates
from kestrel.billing.estimates import price_preview
from kestrel.billing.filing import file_books, plan_filing, release_blocks
from kestrel.billing.late import NeedsArchives
from kestrel.billing.spend.looks import copy_live, snapshot_of
from kestrel.billing.spend.messages import Place, ReadSpend
from kestrel.billing.spend.sheet import Sheet
from kestrel.billing.stored import encode
from kestrel.billing.verifying import NOTHING_COUNTED, Recount, add_recount, read_bases, write_verdict
from kestrel.breakdown import from_counts
from kestrel.breakdown.messages import Pass, Question, Snapshot, Task
from kestrel.breakdown.render import Details, render
from kestrel.breakdown.scan import scan
from kestrel.breakdown.search import advance
from kestrel.changes import cursor, plan
from kestrel.cli.evidence import Sums, periods_of
from kestrel.counting import reference, tallies
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import Epoch, FineSum, Rules
from kestrel.counting.fields import NamedFields
from kestrel.counting.fold import Fold
from kestrel.epochs.catches import Trial, try_rules
from kestrel.epochs.notices import describe
from kestrel.epochs.previews import _describe_catches
from kestrel.epochs.restating import compare_totals, only_changed, restate_with_later
from kestrel.errors import Conflict
from kestrel.serving import top
from kestrel.serving.exact import decode_windows, read_sums, source_of
from kestrel.serving.large import capture, write_large
from kestrel.serving.render import finish_csv
from kestrel.serving.small import Layout, snapshot, write_small
from kestrel.serving.views import check_view, live_rows
from kestrel.serving.windows import Query, Top, visible_blocks
from kestrel.settings import END_OF_TIME, Change, CountsRetention
from kestrel.slowpath.duties import plan_expiry
from kestrel.slowpath.step import forget_partition
from kestrel.timeline.files import visible
from kestrel.timeline.records import BeginEpoch, Book, Configure
from kestrel.times import parse_minute
from tests.measures.model import ADDED, Json, Model, counts_of, decimal, draw, minute_of
from tests.measures.test_rows import packed
from tests.slowpath.conftest import tiny_sizes  # noqa: F401
from tests.slowpath.test_audit_query import QUERY, SET_UP
from tests.slowpath.world import MIDNIGHT, World
from tests.slowpath.world import event as new_event

START = MIDNIGHT - 4
VIEWS = {"geo": ("country", "device"), "mix": ("campaign", "device")}
SUMS = [
    {},
    {"impression": FineSum("price")},
    {"conversion": FineSum("revenue"), "click": "price"},
    {"conversion": "price", "impression": "price", "click": FineSum("price")},
]
PRICES = [{"each": "5"}, {"of_sum": "0.001"}, {"each": "0.004", "of_sum": "0.123456789012"}, {}]


class Story(World):
    """It also keeps a fold, for the provisional minutes, and bills the advertiser `a`."""

    def __init__(self, root: Path, seed: int, most_keys: int) -> None:
        super().__init__(root, now=START)
        self.random, self.most_keys, self.sheet = Random(seed), most_keys, Sheet()
        self.rates: dict[int, Json] = {}
        self.invoices: list[Json] = []
        self.expired: dict[int, Epoch] = {}
        """By minute, the epochs whose lists the timeline forgets with the raw records."""
        self.enforce(self.new_epoch())
        self.set_rates(START - 60)

    @property
    def now(self) -> int:
        return self.now_ms // 60_000

    def model(self, through: int = 2**53, epoch: Epoch | None = None) -> Model:
        log = [event for position, event in self.log if position <= through]
        return Model(log, lambda minute: (epoch or self.epoch_of(minute)).at(minute), 3, self.most_keys)

    def epoch_of(self, minute: int) -> Epoch:
        return self.expired.get(minute) or self.timeline.epoch_of(minute)

    def new_epoch(self) -> Epoch:
        random = self.random
        rules = Rules(random.choice([(), ("p1",), ("p2",)]), max_clicks_per_user=random.choice([None, 1, 2]))
        views = VIEWS | random.choice([{}, {}, {"geo": ("country",)}])
        return Epoch(self.timeline.last_epoch + 1, rules, sums=random.choice(SUMS), views=views)

    def live(self, minutes: int) -> None:
        for _ in range(minutes):
            for _ in range(2):
                times = (max(START, self.now - self.random.choice([0, 0, 0, 1, 4, 9])) for _ in range(12))
                events = [draw(self.random, minute) for minute in times]
                self.log += enumerate(events, self.timeline.position + 1)
                self.append(len(events), True, packed(events, ADDED[:: self.random.choice([1, -1])]))
            self.wait(1)
            if self.random.random() < 0.3:
                forget_partition(self.store, 0)
            self.settle()

    def restate(self, epoch: Epoch) -> None:
        timeline = self.timeline
        self.publish(BeginEpoch(epoch, start := self.random.randrange(START, timeline.exact_until)))
        self.stage()
        self.check_preview(epoch, start, timeline.exact_until)
        self.check_notes(epoch, start, timeline.exact_until)
        self.live(1)
        self.activate()
        self.wait(5)
        self.settle()
        self.switch()

    def undo(self) -> Epoch:
        """An epoch that gives each minute what it has now."""
        number, schedule = self.timeline.last_epoch + 2, self.timeline.schedule
        pieces = tuple((until, replace(epoch, continues=0)) for (_, epoch), (until, _) in pairwise(schedule))
        return replace(schedule[-1][1], number=number, earlier=pieces, continues=0)

    def keep(self, minutes: int, counts: int) -> None:
        """Sets both retentions, and deletes what expires."""
        before, own = set(self.timeline.files), CountsRetention(counts * 60_000, 0)
        lateness_ms = self.timeline.settings.lateness_ms
        self.publish(Configure(Change(self.timeline.position, lateness_ms, minutes * 60_000, 0, counts=own)))
        self.settle()
        epochs = {minute: self.epoch_of(minute) for minute in range(START, self.now)}
        self.publish(plan_expiry(self.timeline, END_OF_TIME, END_OF_TIME))
        self.expired = {minute: epoch for minute, epoch in epochs.items() if minute < self.timeline.floor}
        for name in before - self.timeline.files.keys():
            self.store.path(name).unlink()

    def fold(self) -> Fold:
        fold = Fold(self.timeline.settings)
        rows = b"".join(entry.payload for entry in self.entries if entry.events)
        fold.add(Columns.from_rows(rows), 0, self.timeline.schedule)
        fold.forget(self.timeline.exact_until)
        return fold

    def check_counts(self) -> None:
        model, fold, timeline = self.model(), self.fold(), self.timeline
        for _ in range(16):
            random, step = self.random, self.random.choice([1, 1, 3, 50])
            edges = [*range(random.randrange(START, self.now), self.now, step), self.now]
            view = random.choice(["", "", *VIEWS])
            campaign, chosen = random.choice([None, None if view == "geo" else "c"]), random.choice([None, Top(2)])
            query = Query("a", campaign, edges, step > 1, chosen, view=view)
            if len({model.epoch_of(minute).views.get(view) for minute in range(edges[0], edges[-1])}) > 1:
                with pytest.raises(Conflict, match="It can be read from"):
                    check_view(timeline, view, campaign, edges[0], edges[-1])
                continue
            for text, table in self.answers(query, fold):
                windows = [*map(counts_of, json.loads(b"[%b]" % text))]
                listed = {name for window in windows for name in window["rows"]} if chosen else None
                assert windows == [model.window("a", *span, view, campaign, listed) for span in pairwise(edges)], query
                if chosen:
                    everything = model.window("a", edges[0], edges[-1], view, campaign)["rows"]
                    events = {name: events_in(tally) for name, tally in everything.items()}
                    assert sorted(events[name] for name in listed) == sorted(events.values())[-2:]
                self.check_csv(table, model.select(edges[0], edges[-1], advertiser="a", campaign=campaign), model)
        for minute in range(timeline.exact_until, self.now):
            text = b'{"campaigns":%b}' % top.live(fold, "a", minute, ["d"])
            assert counts_of(json.loads(text)) == model.window("a", minute, minute + 1, listed={"d"})
            for campaign, names in (None, None), ("c", None), (None, ('["c","DE"]',)):
                text = b'{"rows":%b}' % live_rows(fold.counter, timeline.schedule, minute, "a", campaign, names, "mix")
                expected = model.window("a", minute, minute + 1, "mix", campaign, names and {("c", "DE")})
                assert counts_of(json.loads(text)) == expected

    def answers(self, query: Query, fold: Fold) -> list[list[bytes]]:
        """As JSON and as CSV, from each way of answering that the query may take."""
        timeline, span, rows = self.timeline, (query.edges[0], query.edges[-1]), fold.counter.tallies.rows
        cells = rows("a", *span, query.campaign)
        for minute, more in rows("a", *span, view=query.view).items() if query.view else ():
            cells[minute] = cells.get(minute, {}) | more
        answers = [[b"".join(write_large(self.store, capture(timeline, query, cells), form)[0]) for form in (0, 1)]]
        if not query.view:
            layout = Layout(timeline, query.edges, query.rollup)
            source = source_of(timeline, visible_blocks(timeline, *span), layout.exact_edges)
            exact = decode_windows(read_sums(self.store, source, "a", query.campaign))
            answers.append(
                [write_small(None, snapshot(timeline, fold, query, layout), exact, form)[0] for form in (0, 1)]
            )
        return answers

    def check_csv(self, table: bytes, verdicts: list, model: Model) -> None:
        rows = [*csv.DictReader(io.StringIO(finish_csv(table, 0, False).decode(), newline=""))]
        conversions = [event for event, is_valid in verdicts if is_valid and event["type"] == "conversion"]
        assert sum(int(row.get("conversion_count", 0)) for row in rows) == len(conversions)
        total = sum(model.value(event) or 0 for event in conversions)
        assert sum(Fraction(row.get("conversion_sum") or 0) for row in rows) == total
        assert {row["stale"] for row in rows} == {"false"}

    def check_audit(self) -> None:
        end = self.timeline.exact_until
        for advertiser in None, "b/c":
            findings = compare(self.store, Evidence.of(self.timeline, advertiser, START, end))
            assert findings.differences == []
            assert findings.events == findings.sampled == len(self.model().select(START, end, advertiser=advertiser))

    def check_breakdowns(self) -> None:
        timeline, model, span = self.timeline, self.model(), (START, self.timeline.exact_until)
        for field in "publisher", "advertiser":
            question = Question(*span, (field,), top=1)
            if field == "advertiser":
                blocks, done = visible(self.files("block"), timeline.schedule, *span), from_counts.Subtotal()
                while done.blocks < len(blocks):
                    done = from_counts.add_up(self.store, question, done, done.next_of(blocks), [])
                types = (found := from_counts.largest(self.store, question, done)).types
            else:
                task = Task(
                    question, Pass(), timeline.settings, timeline.schedule, timeline.archived, self.files("archive")
                )
                found = advance(self.store, question, None, [scan(self.store, task)])
                types = scan(self.store, replace(task, wanted=Pass(types_of=found.rows))).types
            answer = json.loads(render(self.store, question, found, [Snapshot(True, 0, [])], False, Details([types])))
            verdicts, (row,) = model.select(*span), answer["rows"]
            expected, name = model.by(field, verdicts, *span), row.pop(field)
            assert row == expected[name]
            assert events_in(row) == max(map(events_in, expected.values()))
            assert answer["other"] == model.tally([each for each in verdicts if each[0][field] != name], *span)

    def set_rates(self, start: int) -> None:
        def prices() -> Json:
            return {name: self.random.choice(PRICES) for name in self.random.sample(["impression", "click", *ADDED], 2)}

        # Each has a cpm of its own, so that each is a line of its own.
        rates = {"currency": "USD", "cpm": f"2.{self.timeline.position}", "cpc": "0.405", "prices": prices()}
        self.rates[start] = rates = rates | {"campaigns": {"d": {"prices": prices()}}}
        pricing = Pricing(0, View.of(self.timeline, "a"), None, self.now_ms, True, self.timeline.counts_floor)
        pricing = replace(pricing, types=("impression", "click", *ADDED))
        self.publish(book_rates(self.store, pricing, json.dumps(rates | {"from": start * 60_000}).encode()).record)

    def costs(self, model: Model, start: int, end: int) -> dict[tuple[str, int], Fraction]:
        """By campaign and set of prices."""
        costs = defaultdict(Fraction)
        for event, is_valid in model.select(start, end, advertiser="a"):
            since = max(first for first in self.rates if first <= minute_of(event))
            costs[event["campaign"], since] += is_valid * model.cost(event, self.rates[since])
        return costs

    def check_preview(self, epoch: Epoch, start: int, end: int) -> None:
        scope = self.files("block"), self.timeline.schedule, epoch.number, start, end, (), View.of_all(self.timeline)
        amounts = [Fraction(each.unrounded) for each in price_preview(self.store, *scope) if each.advertiser == "a"]
        old, new = (self.costs(self.model(epoch=each), start, end) for each in (None, epoch))
        assert sum(amounts) == sum(new[line] - old[line] for line in old)

    def check_catches(self) -> None:
        timeline, epoch = self.timeline, Epoch(self.timeline.last_epoch + 1, Rules(("p3", "p4")))
        trial = Trial(timeline.settings, self.files("archive"), timeline.schedule, epoch, None, START)
        shown = _describe_catches(try_rules(self.store, trial), False)
        (rule,) = (each for each in shown["rules"] if each["rule"] == "block_publishers")
        for figures, publisher in (shown["current"], None), (rule["current"], "p3"):
            types = [event["type"] for event, _ in self.model().select(START, END_OF_TIME, publisher=publisher)]
            assert (figures["impressions"], figures["clicks"]) == (types.count("impression"), types.count("click"))
            assert figures["types"] == {name: {"count": types.count(name)} for name in ADDED}

    def check_notes(self, epoch: Epoch, start: int, end: int) -> None:
        scope = self.timeline.schedule, epoch.number, start, end, ()
        totals = compare_totals(self.store, self.files("block"), *scope)
        restated = restate_with_later(self.store, totals, [], *scope)
        for advertiser, listed in restated.campaigns.items():
            for campaign in None, *listed:
                note = json.loads(msgspec.json.encode(describe(restated, advertiser, campaign)))
                for side, model in ("before", self.model()), ("after", self.model(epoch=epoch)):
                    verdicts = model.select(start, end, advertiser=advertiser, campaign=campaign)
                    assert billable(note.get("campaign", note)[side]) == billable(model.tally(verdicts, start, end))

    def check_spend(self) -> None:
        self.sheet.update(self.store, snapshot_of(self.timeline, self.now, [*copy_live(self.fold(), None)], None, 0))
        shown = json.loads(b"".join(self.sheet.write(ReadSpend(0, "a", None)).advertisers).replace(b"\xfe,", b""))
        from_elsewhere = self.sheet.write(ReadSpend(0, "a", Place(self.sheet.id + 1, 0, 0, 0, 0, 0)))
        again = json.loads(b"".join(from_elsewhere.advertisers).replace(b"\xfe,", b""))["campaigns"]
        assert {name: again[name] for name in shown["campaigns"]} == shown["campaigns"]
        costs = self.costs(model := self.model(), MIDNIGHT, self.now + 1)
        for campaign, tally in model.window("a", MIDNIGHT, self.now + 1)["rows"].items():
            own = shown["campaigns"][campaign]
            assert own["amount"] == decimal(sum(cost for line, cost in costs.items() if line[0] == campaign), 2)
            assert billable(own) == billable(tally)

    def invoice(self) -> None:
        timeline, start = self.timeline, parse_minute(self.invoices[-1]["to"]) if self.invoices else START
        job = replace(Drafting.of(timeline, 0, "a", (start, timeline.exact_until)), accepts_missing=True)
        epochs = {epoch.number: epoch for _, epoch in timeline.schedule}
        try:
            booking = book_invoice(self.store, job, dry_run=False, shows_author=False)
        except NeedsArchives:
            job = replace(job, archives=timeline.select("archive"), rules=epochs)
            booking = book_invoice(self.store, job, dry_run=False, shows_author=False)
        for number, epoch in epochs.items():
            if number in booking.unpinned:
                self.publish(Book("", View.of(timeline, "").version, f"epoch-{number}", encode(epoch)))
        self.publish(booking.record)
        self.invoices.append(json.loads(b"".join(booking.answer)))
        for invoice in self.invoices:
            adjustments = [each for later in self.invoices for each in later["adjustments"]]
            lines = invoice["lines"] + [each for each in adjustments if each["invoice"] == invoice["id"]]
            span, model = (parse_minute(invoice["from"]), parse_minute(invoice["to"])), self.model()
            due = sum(round(cost, 2) for cost in self.costs(model, *span).values())
            assert sum(Fraction(line["amount"]) for line in lines) == due
            assert billable(*lines) == billable(model.tally(model.select(*span, advertiser="a"), *span))

    def check_invoice(self, invoice: Json) -> None:
        """It is verified, and its evidence adds up to it."""
        timeline, books, recounts = self.timeline, View.of(self.timeline, "a"), {}
        for basis in read_bases(self.store, books, invoice["id"]):
            for start, end, number in basis.epochs:
                job = Recount(
                    timeline.settings,
                    self.files("archive"),
                    "a",
                    (start, end),
                    number,
                    {},
                    View.of(timeline, ""),
                    basis,
                )
                recounts[basis.period] = add_recount(self.store, job, recounts.get(basis.period, NOTHING_COUNTED))
        verdict = json.loads(b"".join(write_verdict(self.store, books, invoice["id"], recounts)))
        assert (verdict["ok"], verdict["differences"], verdict["expired"]) == (True, [], [])
        for period in periods_of(invoice):
            span, sums = (parse_minute(period["from"]), parse_minute(period["to"])), Sums()
            cursor = evidence.Cursor(span[0])
            while cursor:
                job = evidence.Job.of(timeline, "a", invoice["id"], period["invoice"], span, cursor)
                page, cursor = evidence.read_evidence(self.store, job)
                sums.add(page)
            sums.check(invoice, period["invoice"])


def events_in(tally: Json) -> int:
    added = [each["count"] + each["invalid"] for name, each in tally.get("types", {}).items() if name in ADDED]
    return sum(added) + sum(count for name, count in tally.items() if name != "types")


def billable(*tallies: Json) -> dict[tuple[str, str], Fraction]:
    """Their valid events, how many of those have a value, and their sums."""
    total = Counter()
    for tally in tallies:
        types = {"impression": {"count": tally["impressions"]}, "click": {"count": tally["clicks"]}}
        for name, each in (types | tally.get("types", {})).items():
            total[name, "count"] += each["count"]
            total[name, "with a value"] += each["count"] - each.get("missing", each["count"])
            total[name, "sum"] += Fraction(each.get("sum", 0))
    return {figure: value for figure, value in total.items() if value}


@pytest.mark.parametrize("seed", [0, 1, 2, 15])
def test_every_reader_agrees_with_the_model(seed: int, tmp_path: Path, monkeypatch, request) -> None:
    most_keys = [4, 9, 10_000][seed % 3]
    for module in tallies, overflow, reference:
        monkeypatch.setattr(module, "VIEW_KEYS", most_keys)
    if seed % 2:
        request.getfixturevalue("tiny_sizes")
    story = Story(tmp_path, seed, most_keys)

    def check() -> None:
        story.check_counts()
        story.check_spend()
        story.invoice()

    story.live(7)
    check()
    story.enforce(story.new_epoch())
    story.live(4)
    story.set_rates(story.random.randrange(START, story.now))
    check()
    undo = story.undo()
    for epoch in story.new_epoch(), undo:
        story.restate(epoch)
        story.live(3)
        story.compact()
        check()
    story.check_audit()
    story.check_catches()
    story.check_breakdowns()
    for invoice in story.invoices:
        story.check_invoice(invoice)


def test_the_feed_needs_no_block_that_holds_only_views(tmp_path: Path) -> None:
    story, scope = Story(tmp_path, 0, 10_000), cursor.Scope(START, 1)
    story.live(7)
    story.compact()
    place = plan.resume(story.timeline, scope, cursor.Place())
    needed, blocks = plan.reading_of(story.timeline, scope, place, place.slice).files, story.files("block")
    assert {*needed} == {block for block in blocks if not block.has_only_views} != {*blocks}


@pytest.mark.parametrize("seed", [3, 4])
def test_counts_that_outlast_their_raw_records_agree_with_the_model(seed: int, tmp_path: Path) -> None:
    story = Story(tmp_path, seed, 10_000)
    story.live(7)
    story.invoice()
    story.restate(story.new_epoch())
    story.live(3)
    story.compact()
    story.wait(30)
    story.keep(minutes=10, counts=1000)
    assert story.timeline.counts_floor < START < story.now - 15 < story.timeline.floor
    assert not story.files("archive", "index")
    story.set_rates(START + 2)
    story.compact()
    story.check_counts()
    story.check_spend()
    story.invoice()
    assert story.invoices[-1]["recountable"] is False

    story.set_rates(START + 1)
    story.wait(15)
    story.keep(minutes=10, counts=12)
    while job := plan_filing(story.timeline, 0):
        story.publish(file_books(story.store, job))
    story.publish(release_blocks(story.timeline))
    assert not story.files("block")
    story.invoice()
    assert story.invoices[-1]["adjustments"]


def test_an_audit_finds_a_wrong_sum_that_the_kernel_would_repeat(tmp_path: Path, monkeypatch) -> None:
    sound = NamedFields.amounts
    monkeypatch.setattr(NamedFields, "amounts", lambda *given: (found := sound(*given)) + (found == 250_000_000))
    story = Story(tmp_path, 0, 10_000)
    story.enforce(replace(story.new_epoch(), sums={"impression": "price", "click": "price"}))
    story.live(12)
    findings = compare(story.store, Evidence.of(story.timeline, None, START, story.timeline.exact_until))
    assert {each.view for each in findings.differences} == {"", *VIEWS}
    assert all(each.served.counts == each.recounted.counts for each in findings.differences)


def test_a_replay_that_changes_only_an_added_type_is_noticed(tmp_path: Path) -> None:
    world = World(tmp_path, now=START)
    events = [new_event("x", START, "conversion", publisher="p1"), new_event("y", START, "conversion", "b")]
    world.append(len(events), True, packed(events))
    world.wait(5)
    world.settle()
    world.begin(Rules(("p1",)), START)
    world.stage()
    scope = world.files("block"), world.timeline.schedule, 2, START, world.timeline.exact_until
    assert only_changed(compare_totals(world.store, *scope)).minutes == {"a": {"c": ((START, START + 1),)}}


def test_the_query_for_duckdb_gives_the_same(tmp_path: Path, monkeypatch) -> None:
    story = Story(tmp_path / "kestrel-data/n0/files", 0, 10_000)
    sums = {"impression": "price", "click": "price", "conversion": "revenue"}
    story.enforce(Epoch(3, Rules(("p1",), max_clicks_per_user=1), sums=sums | {"click": FineSum("price")}, views=VIEWS))
    places = json.dumps({"impression": 6, "conversion": 6})
    story.live(16)
    monkeypatch.chdir(tmp_path)
    for view in "", "geo":
        variables = {
            "sums": json.dumps(sums),
            "sum_places": places,
            "view": [*VIEWS[view]] if view else None,
            "dedup_minutes": 3,
        }
        with duckdb.connect(config={"threads": 1}) as database:
            database.execute(SET_UP)
            for name, value in (variables | {"block_publishers": ["p1"], "max_clicks_per_user": 1}).items():
                database.execute(f"SET VARIABLE {name} = $1", [value])
            rows = database.execute(QUERY).fetchall()
        model = story.model()
        assert sum(row[4] + row[5] for row in rows) == len(model.verdicts)
        for advertiser, key, start, name, count, invalid, total, missing in rows:
            minute = int(start.replace(tzinfo=UTC).timestamp()) // 60
            expected = model.window(advertiser, minute, minute + 1, view)["rows"][tuple(key) if view else key[0]]
            summed = {} if total is None else {"sum": decimal(Fraction(total)), "missing": missing}
            assert {"count": count, "invalid": invalid} | summed == expected["types"][name]
