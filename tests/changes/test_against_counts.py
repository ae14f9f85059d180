"""A copy that is kept only from the feed, a page at a time, while a real timeline and its blocks change under it."""

import json
from collections import Counter

import pyarrow as pa
import pytest
from msgspec.structs import replace

from kestrel.changes import lines, plan
from kestrel.changes.cursor import FORMAT, Cursor, CursorLost, Place, Scope, parse_cursor
from kestrel.changes.emptied import days_at_risk, write_emptied
from kestrel.counting.epoch import Rules
from kestrel.counting.rules import Definition
from kestrel.counting.text import Text
from kestrel.counting.versions import version
from kestrel.errors import Invalid
from kestrel.serving.windows import Query
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.timeline.records import Emptied, Expire
from kestrel.times import format_minute, parse_minute
from tests.serving.answering import small_answer
from tests.slowpath.traffic import ADVERTISERS, RULE_SETS, Traffic
from tests.slowpath.world import MIDNIGHT, SETTINGS, World, event

ALL_ALIKE = 7301


@version(ALL_ALIKE)
class AllAlike(Definition):
    """Every event duplicates its neighbours, which empties many windows."""

    @staticmethod
    def identity(events):
        return Text.from_arrow(pa.repeat("same", len(events)))


class Follower:
    def __init__(self, world, start=0, step=1):
        self.world, self.scope, self.place = world, Scope(start, step), Place()
        self.table, self.files_read = {}, 0

    def page(self):
        timeline, scope = self.world.timeline, self.scope
        self.place = place = plan.resume(timeline, scope, self.place)
        if (part := place.slice) is None:
            return []
        reading = plan.reading_of(timeline, scope, place, part)
        text, rest = lines.write_page(self.world.store, reading)
        place = replace(place, slice=rest) if rest else plan.next_slice(timeline, scope, place, part.end)
        (self.place,) = parse_cursor(Cursor(FORMAT, "", scope, [place], []).text()).places
        self.files_read += len(reading.files)
        windows = [json.loads(line) for line in text.splitlines()]
        for window in windows:
            key = window["advertiser"], window["start"]
            assert window["kind"] == "exact" and parse_minute(window["start"]) >= timeline.floor
            if window["version"] > self.table.get(key, {"version": 0})["version"]:
                self.table[key] = window
        return windows

    def catch_up(self):
        windows = []
        for _ in range(1 + bool(self.place.slice)):
            windows += self.page()
            while self.place.slice:
                windows += self.page()
        return windows

    def served(self):
        """The windows that /v1/counts has counts in."""
        timeline, scope, found = self.world.timeline, self.scope, {}
        start = max(scope.round_down(scope.start), scope.round_up(timeline.floor))
        starts = {scope.round_down(each["time"] // MINUTE_MS) for _, each in self.world.log}
        starts = {minute for minute in starts if start <= minute <= timeline.exact_until - scope.step}
        edges = sorted({*starts, *(minute + scope.step for minute in starts)})
        for advertiser in {each["advertiser"] for _, each in self.world.log} if edges else ():
            query = Query(advertiser, None, edges, rollup=scope.step > 1)
            for window in json.loads(b"[%b]" % small_answer(self.world.store, timeline, None, query)[0]):
                if window["campaigns"]:
                    found[advertiser, window["start"]] = {"advertiser": advertiser, **window}
        return found

    def check(self):
        self.catch_up()
        served = {key: window["campaigns"] for key, window in self.served().items()}
        assert {key: window["campaigns"] for key, window in self.table.items() if window["campaigns"]} == served


def replay(world, rules, start, definition=1):
    world.begin(rules, start, definition)
    world.activate()
    world.wait(6)
    world.settle()
    world.stage()
    timeline = world.timeline
    for day in days_at_risk(timeline, timeline.replay):
        job = world.files("block"), timeline.schedule, timeline.replay.epoch.number, *day
        world.publish(Emptied((), write_emptied(world.store, 0, *job)))
    world.switch()


@pytest.mark.parametrize("seed", range(6))
def test_a_copy_equals_the_counts_whatever_happens_between_pages(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(lines, "PAGE_ROWS", [4, 25, 60_000][seed % 3])
    world, traffic = World(tmp_path, now=MIDNIGHT - 40), Traffic(seed)
    rng, oldest = traffic.random, MIDNIGHT - 40 * DAY_MINUTES
    followers = [Follower(world, start, step) for start, step in [(0, 1), (MIDNIGHT - 90, 1), (0, 60), (0, 1440)]]
    ever = [set() for _ in followers]
    for _ in range(24):
        now = world.now_ms // MINUTE_MS
        ages = [rng.choice([0, 0, rng.randrange(9), rng.randrange(200), 3000, 50_000]) for _ in range(30)]
        world.send(*(traffic.draw(now - age, oldest, now) for age in ages))
        world.wait(rng.choice([1, 1, 9]))
        world.settle()
        for follower, windows in zip(followers, ever, strict=True):
            windows.update((name, format_minute(follower.scope.round_down(at))) for name, at in counted(world))
        if rng.random() < 0.2:
            replay(world, rng.choice(RULE_SETS), rng.choice([oldest, now - 100]), rng.choice([1, ALL_ALIKE]))
        if rng.random() < 0.4:
            world.compact()
        for follower in followers:
            for _ in range(rng.choice([0, 0, 1, 3])):
                follower.page()
            if rng.random() < 0.15:
                follower.check()
    for follower, windows in zip(followers, ever, strict=True):
        follower.check()
        assert follower.table and not follower.catch_up()
        newcomer = Follower(world, follower.scope.start, follower.scope.step)
        newcomer.catch_up()
        assert {key: window for key, window in newcomer.table.items() if window["campaigns"]} == newcomer.served()
        assert {key for key, window in follower.table.items() if not window["campaigns"]} <= windows


def counted(world):
    """Each advertiser and exact minute that has counts."""
    minutes = sorted({each["time"] // MINUTE_MS for _, each in world.log})
    edges = [minute for minute in minutes if minute < world.timeline.exact_until] + [world.timeline.exact_until]
    for advertiser in {*ADVERTISERS}:
        buckets = world.read(advertiser, edges)
        yield from ((advertiser, minute) for minute, bucket in zip(edges, buckets, strict=False) if bucket.campaigns)


def test_an_emptied_window_reaches_a_follower_that_slept_through_two_replays(tmp_path):
    world = World(tmp_path)
    world.send(event("x", MIDNIGHT - 50), event("y", MIDNIGHT - 49), event("x", MIDNIGHT - 48))
    world.settle()
    (follower := Follower(world)).check()
    replay(world, Rules(), MIDNIGHT - 60, ALL_ALIKE)
    replay(world, Rules(max_clicks_per_user=1), MIDNIGHT - 60, ALL_ALIKE)
    world.compact()
    sent = [(window["start"], window["epoch"], bool(window["campaigns"])) for window in follower.catch_up()]
    assert sent == [(format_minute(MIDNIGHT - 50), 3, True), (format_minute(MIDNIGHT - 49), 3, False)]


def test_one_amendment_in_ninety_days_costs_one_line_and_only_its_own_blocks(tmp_path):
    world = World(tmp_path)
    for day in range(1, 91):
        world.send(*(event(f"{day}-{n}", MIDNIGHT - day * DAY_MINUTES + n, advertiser=f"a{n % 5}") for n in range(20)))
        world.settle()
    for step in 1440, 60, 1:
        (follower := Follower(world, step=step)).check()
        assert {key: window for key, window in follower.table.items() if window["campaigns"]} == follower.served()
    world.send(event("late", minute := MIDNIGHT - 45 * DAY_MINUTES + 2, advertiser="a2"))
    world.settle()
    follower.files_read = 0
    (window,) = follower.catch_up()
    assert (window["advertiser"], window["start"], window["cause"]) == ("a2", format_minute(minute), "amendment")
    assert window["campaigns"]["c"]["impressions"] == 2 and follower.files_read == 2
    assert world.compact() and not follower.catch_up()


def test_an_advertiser_too_large_for_a_page_comes_in_whole_windows_each_once(tmp_path, monkeypatch):
    monkeypatch.setattr(lines, "PAGE_ROWS", 50)
    world = World(tmp_path)
    world.send(*(event(f"e{n}", MIDNIGHT - 99 + n % 7, campaign=f"c{n // 7}") for n in range(7 * 60)))
    world.settle()
    windows = Follower(world).catch_up()
    assert [len(window["campaigns"]) for window in windows] == [60] * 7
    assert set(Counter(window["start"] for window in windows).values()) == {1}


def test_windows_that_differ_only_in_their_times_share_one_label(tmp_path, monkeypatch):
    world, labelled, label = World(tmp_path), [], lines.label_minute
    world.send(*(event(f"e{n}", MIDNIGHT - 500 + n, advertiser=f"a{n % 3}") for n in range(400)))
    world.settle()
    monkeypatch.setattr(lines, "label_minute", lambda *given: labelled.append(given) or label(*given))
    assert len((follower := Follower(world)).catch_up()) == 400 and follower.table == follower.served()
    assert len(labelled) < 10


def test_expiry_is_no_change_and_a_cursor_lasts_as_long_as_retention(tmp_path):
    world = World(tmp_path, replace(SETTINGS, retention_ms=300 * MINUTE_MS))
    world.send(event("old", MIDNIGHT - 290), event("new", MIDNIGHT - 100))
    world.settle()
    awake, asleep, hourly = Follower(world), Follower(world), Follower(world, step=60)
    assert len(awake.catch_up()) == len(asleep.catch_up()) == 2
    for minutes in 190, 120:
        world.wait(minutes)
        world.settle()
        world.publish(Expire(world.timeline.expirable()))
        assert not awake.catch_up() and not hourly.catch_up()  # The floor cuts the hour of the newer event.
        assert not awake.place.expired
    with pytest.raises(CursorLost, match="older than retention"):
        asleep.page()


def test_a_cursor_from_lost_records_is_refused(tmp_path):
    follower = Follower(world := World(tmp_path))
    world.append(1000, False, b"")
    follower.catch_up()
    for seen in world.timeline.position - 5, world.timeline.position + 1:
        follower.place = replace(follower.place, seen=seen)
        with pytest.raises(CursorLost, match="discard the table"):
            follower.page()


def test_a_cursor_that_was_cut_or_mistyped_is_refused():
    text = Cursor(FORMAT, "cluster", Scope(0, 1), [Place()] * 6, [5]).text()
    for bad in "", "17", "é", text[:-3], text[:9] + text[10:], Cursor(FORMAT, "", Scope(0, 1), [Place()], [1]).text():
        with pytest.raises(Invalid, match="is not a cursor"):
            parse_cursor(bad)


def test_a_replay_in_the_middle_of_a_pass_hides_no_earlier_amendment(tmp_path):
    world = World(tmp_path)
    world.send(event("first", minute := MIDNIGHT - 50))
    world.settle()
    (follower := Follower(world)).check()
    world.send(event("late", minute))
    world.settle()
    follower.place = plan.resume(world.timeline, follower.scope, follower.place)
    replay(world, Rules(), MIDNIGHT - 60)
    while follower.place.slice:
        follower.page()
    assert follower.table["a", format_minute(minute)]["campaigns"]["c"]["impressions"] == 2
