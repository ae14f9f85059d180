"""However the log is cut into batches, stored, restored or expired, the counts are the naive recount's."""

import json
from collections.abc import Iterator
from random import Random

import numpy as np
import pytest

from kestrel.counting.definition import COUNT_NAMES, Counter, id_keys
from kestrel.counting.fold import DUPLICATE, ECHOES_LATE, LATE, Fold
from kestrel.counting.ids import Ids
from kestrel.settings import END_OF_TIME, Settings
from tests.counting import naive
from tests.counting.fuzz import changed_windows
from tests.counting.traffic import (
    MINUTE,
    NOW,
    any_columns,
    columns_of,
    counts_of,
    epoch,
    event,
    random_event,
    random_rules,
)

SEEDS = range(40)
PLAIN = [(0, epoch())]


def marked(ids, columns):
    return ids.mark_keys(id_keys(columns), columns.minute)


class Story:
    """A log in stretches between closings, with what a plain recount says about it."""

    def __init__(self, seed: int) -> None:
        self.random = random = Random(seed)
        self.settings = Settings(
            lateness_ms=random.choice([0, 60_000, 600_000]), dedup_window_ms=random.choice([0, 90_000, 300_000])
        )
        starts = [0, *sorted(random.sample(range(MINUTE - 5, MINUTE + 20), random.randrange(3)))]
        self.rules = {start: random_rules(random) for start in starts}
        self.schedule = [(start, epoch(n + 1, **self.rules[start])) for n, start in enumerate(starts)]
        self.log, self.stretches, self.late = [], [], []
        now, ids = NOW, random.choice([5, 100, 10_000])
        for _ in range(15):
            now += random.randrange(150_000)
            events = [random_event(random, now, ids) for _ in range(random.randrange(80))]
            closed_until = self.settings.closed_until(now)
            self.stretches.append((len(self.log), len(self.log) + len(events), closed_until))
            self.log += events
            self.late += [naive.minute_of(each) < closed_until for each in events]
        self.copies = naive.earlier_copies(self.log, self.settings.dedup_minutes)

    def rules_of(self, minute: int) -> dict:
        return self.rules[max(start for start in self.rules if start <= minute)]

    def batches(self, start: int, end: int) -> Iterator[slice]:
        cuts = sorted(self.random.randint(start, end) for _ in range(self.random.choice([0, 1, 6])))
        return map(slice, [start, *cuts], [*cuts, end])

    def fold(self, fold: Fold, start: int, end: int, closed_until: int) -> None:
        for batch in self.batches(start, end):
            flags = fold.add(any_columns(self.random, self.log[batch]), closed_until, self.schedule)
            for got, late, copies in zip(flags.tolist(), self.late[batch], self.copies[batch], strict=True):
                if late:
                    assert got in (LATE, LATE | DUPLICATE * bool(copies))
                else:
                    assert got == DUPLICATE * bool(copies) | ECHOES_LATE * any(self.late[i] for i in copies)

    def live_counts(self, end: int, since: int) -> naive.Counts:
        counted = (self.log[i] for i in range(end) if not self.late[i] and not self.copies[i])
        return naive.count((each for each in counted if naive.minute_of(each) >= since), self.rules_of)


@pytest.mark.parametrize("seed", SEEDS)
def test_live_counts_and_flags(seed):
    story = Story(seed)
    fold, before, forgotten = Fold(story.settings), {}, 0
    for stamp, (start, end, closed_until) in enumerate(story.stretches, 1):
        if story.random.random() < 0.3:
            fold.forget(forgotten := closed_until)
        story.fold(fold, start, end, closed_until)
        expected = story.live_counts(end, forgotten)
        assert counts_of(fold.table()) == counts_of(fold.table(dictionaries=True)) == expected
        changed = {(key[0], key[2]) for key in expected if expected[key] != before.get(key)}
        assert sorted(changed_windows(fold, stamp)) == sorted(changed)
        for advertiser, minute in changed:
            campaigns = {c: four for (a, c, m), four in expected.items() if (a, m) == (advertiser, minute)}
            assert fold.counts(advertiser, minute, minute + 1) == {minute: campaigns}
            rendered = {c: dict(zip(COUNT_NAMES, four, strict=True)) for c, four in campaigns.items()}
            assert json.loads(fold.render(advertiser, minute)) == rendered
        before = expected


@pytest.mark.parametrize("seed", SEEDS)
def test_a_restored_fold_carries_on_alike(seed):
    story = Story(seed)
    original, restored = Fold(story.settings), Fold(story.settings)
    for stretch in story.stretches:
        story.fold(original, *stretch)
    split = story.random.randrange(len(story.stretches))
    archived, _, exact_until = story.stretches[split]
    duplicate, late = np.array(list(map(bool, story.copies))), np.array(story.late)
    batches = list(story.batches(0, archived))
    story.random.shuffle(batches)  # The archive is grouped by event time, not by position.
    restored.forget(exact_until)
    for batch in batches:
        columns = any_columns(story.random, story.log[batch])
        restored.ids.restore(id_keys(columns), columns.minute, late[batch])
        restored.counter.add(
            columns, story.schedule, (columns.minute >= exact_until) & ~duplicate[batch] & ~late[batch]
        )
    for stretch in story.stretches[split:]:
        story.fold(restored, *stretch)
    assert counts_of(restored.table()) == story.live_counts(len(story.log), exact_until)
    assert restored.digest(0, END_OF_TIME) == original.digest(exact_until, END_OF_TIME)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_count_and_its_amendment_add_up_to_a_full_recount(seed):
    story = Story(seed)
    ids, first, amendment = Ids(story.settings), Counter(), Counter()
    split = story.random.randrange(len(story.log))
    for batch in [*story.batches(0, split), *story.batches(split, len(story.log))]:
        columns = any_columns(story.random, story.log[batch])
        originals = columns.take(~marked(ids, columns))
        if batch.stop <= split:
            first.add(originals, story.schedule)
            amendment.prime(originals, story.schedule)
        else:
            amendment.add(originals, story.schedule)
    total = counts_of(first.table())
    for window, four in counts_of(amendment.table()).items():
        total[window] = tuple(np.add(four, total.get(window, 0)).tolist())
    assert total == naive.recount(story.log, story.settings.dedup_minutes, story.rules_of)


def test_a_duplicate_extends_the_reach_of_its_id():
    minutes = [0, 5, 10, 16, -5, -11]
    columns = columns_of([event(time=NOW + minute * 60_000) for minute in minutes])
    assert marked(Ids(Settings()), columns).tolist() == [False, True, True, False, True, False]


def test_identity_keeps_its_fields_apart():
    pairs = [("a", "bc"), ("ab", "c"), ("bc", "a"), ("a", "BC"), ("a", "a"), ("bc", "bc")]
    events = [event(advertiser=a, id=i, type=kind) for a, i in pairs for kind in ("impression", "click")]
    assert not marked(Ids(Settings()), columns_of(events)).any()


def test_the_digest_notices_any_difference():
    changes = [{}, {"type": "click"}, {"campaign": "d"}, {"advertiser": "b"}, {"time": NOW + 60_000}]
    logs = [[event(**change)] for change in changes] + [[event(), event(id="2")], []]
    digests = []
    for log in logs:
        fold = Fold(Settings())
        fold.add(columns_of(log), 0, PLAIN)
        digests.append(fold.digest(0, END_OF_TIME))
    assert len(set(digests)) == len(logs) and digests[-1] == 0 and max(digests) < 2**63


def test_the_digest_is_the_same_in_every_release():
    fold = Fold(Settings())
    fold.add(columns_of([event(), event(id="2", type="click", campaign="d", time=NOW + 60_000)]), 0, PLAIN)
    assert fold.digest(0, END_OF_TIME) == 2546283272884832357


def test_counts_and_caps_hold_while_their_tables_grow():
    """Each batch brings new campaigns and users, and repeats earlier ones that may not have moved yet."""
    random, fold, rules, log = Random(1), Fold(Settings()), {"max_clicks_per_user": 1}, []
    for known in range(1000, 121_000, 1000):
        numbers = [*range(known - 1000, known), *random.sample(range(known), 300)]
        batch = [event(advertiser=n % 7, campaign=n, user="u", type="click") for n in numbers]
        log += [each | {"id": len(log) + index} for index, each in enumerate(batch)]
        fold.add(columns_of(log[-len(batch) :]), 0, [(0, epoch(**rules))])
    expected = naive.count(log, lambda _: rules)
    assert counts_of(fold.table()) == expected
    for advertiser, minute in changed_windows(fold):
        for campaign, counts in json.loads(fold.render(advertiser, minute)).items():
            assert tuple(counts.values()) == expected.pop((advertiser, campaign, minute))
    assert not expected


def test_the_click_cap_takes_under_40_bytes_a_click():
    counter, clicks = Counter(), [event(user=f"u{n}", type="click") for n in range(45_000)]
    counter.add(columns_of(clicks), [(0, epoch(max_clicks_per_user=1))])
    assert 20 * len(clicks) < counter.memory_bytes < 40 * len(clicks)


@pytest.mark.parametrize("traffic_goes_on", [True, False])
def test_a_large_minute_is_freed_by_later_batches_or_by_the_next_cutover(traffic_goes_on):
    counter, schedule = Counter(), [(0, epoch(max_clicks_per_user=1))]
    counter.add(columns_of([event(campaign=n, user="u", type="click") for n in range(100_000)]), schedule)
    assert counter.memory_bytes > 10 << 20
    counter.forget(MINUTE + 1)
    assert not len(counter.table())
    if traffic_goes_on:
        for _ in range(20):
            counter.add(columns_of([event(type="click", time=NOW + 60_000)]), schedule)
    else:
        counter.forget(MINUTE + 2)
    assert counter.memory_bytes < 4096


def test_many_changed_windows_are_each_listed_once():
    fold, names = Fold(Settings()), [str(n) for n in range(200)]
    for number, some in enumerate([names, names[:32], names[1::3], names[-64:], []]):
        fold.add(columns_of([event(id=number, advertiser=name) for name in some]), 0, PLAIN)
        assert changed_windows(fold, number + 1) == [(name, MINUTE) for name in some]
        among = [(MINUTE, number, [name for name in ("4", "199") if name in some])]
        assert fold.changed(number, among=["4", "absent", "199"]) == among * bool(some)
        assert fold.changed(number, until=MINUTE) == []


def test_an_empty_window():
    fold = Fold(Settings())
    assert (fold.render("\ud800", MINUTE), fold.counts("a", 0, END_OF_TIME), len(fold.table())) == (b"{}", {}, 0)


def test_names_that_keep_changing_leave_nothing_behind():
    fold, sizes = Fold(Settings()), []
    empty, schedule = fold.memory_bytes, [(0, epoch(max_clicks_per_user=1))]
    for minute in range(MINUTE, MINUTE + 60):
        names = [f"{minute}-{n}" for n in range(500)]
        events = [event(id=n, advertiser=n, campaign=n, user=n, type="click", time=minute * 60_000) for n in names]
        fold.add(columns_of(events), minute - 2, schedule)
        fold.forget(minute - 2)
        sizes.append(fold.memory_bytes)
    assert max(sizes[30:]) < 1.1 * max(sizes[:15])
    fold.forget(MINUTE + 100)
    assert (fold.memory_bytes, fold.remembered) == (empty, 0) and empty < 4096
