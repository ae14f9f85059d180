"""When the slow path steps, and how far."""

import json
from random import Random

import numpy as np
import pytest

from kestrel.counting.batches import unpacked_size
from kestrel.counting.decode import Router
from kestrel.counting.fold import Fold
from kestrel.fastpath.state import QUIET_BYTES, STEP_BYTES, STEP_EVENTS, State
from kestrel.log.entry import Entry
from kestrel.settings import END_OF_TIME, MINUTE_MS, Change, Settings
from kestrel.timeline.epochs import Replay
from kestrel.timeline.records import Cutover, encode_record
from tests.counting import traffic

SETTINGS = Settings(1, lateness_ms=0)
NOW = 30_000_000 * MINUTE_MS + 1


def write(state, time, payload=b"", count=1, events=False):
    return state.apply(Entry(state.position + 1, count, time, events, payload))


def cut_over(state, time):
    step = state.next_step()
    return write(state, time, encode_record(Cutover(step.after, step.through, step.through_time, step.close_until, 0)))


def test_a_closing_that_only_the_checkpoint_remembers_ends_with_the_log_that_survived():
    state = State(SETTINGS, None)
    write(state, NOW)
    assert cut_over(state, NOW)
    write(state, NOW + MINUTE_MS)
    survivor = State(SETTINGS, state.timeline.snapshot())
    write(survivor, NOW)
    write(survivor, NOW + 2 * MINUTE_MS, count=1000)
    while survivor.timeline.closings:
        assert cut_over(survivor, NOW + 2 * MINUTE_MS)


def test_a_cut_of_retention_is_archived_up_to_its_barrier_at_once():
    """The step for the change itself may end before the stripes have passed that barrier (bug 1560)."""
    state = State(SETTINGS, None)
    for time in NOW - 1, NOW:
        write(state, time)
        assert cut_over(state, time)
    timeline = state.timeline
    timeline.spread.passed = state.position
    assert state.next_step() is None
    timeline.change = Change(1, 0, MINUTE_MS, timeline.floor + 1)
    assert state.next_step().through == timeline.spread.passed


def test_late_events_are_amended_as_soon_as_they_stop_coming():
    state, router = State(SETTINGS, None), Router(1)
    for time in NOW - 1, NOW:
        write(state, time)
        assert cut_over(state, time)
    state.fold = Fold(SETTINGS)
    event = {"id": "e", "type": "click", "advertiser": "a", "campaign": "c", "time": NOW - 60 * MINUTE_MS}
    router.add(json.dumps([event] * (QUIET_BYTES // 10)).encode(), True)
    [chunk] = router.drain()
    write(state, NOW + 2000, chunk.rows, chunk.count, events=True)
    assert state.next_step() is None
    write(state, NOW + 2500)
    assert state.next_step().through == state.position and state.late_share == 1
    assert cut_over(state, NOW + 2500) and state.late_share == state.pending_events == 0


@pytest.mark.parametrize("field", ["request", "user_agent"])
@pytest.mark.parametrize("in_one_entry", [False, True])
def test_a_few_large_late_events_weigh_by_their_bytes_beside_many_small_live_ones(monkeypatch, field, in_one_entry):
    """Bug 1400. By their number they were nothing, so their backlog cut the credit of the live ones."""
    monkeypatch.setattr("kestrel.fastpath.state.WEIGHED_FROM_BYTES", 0)
    state = State(SETTINGS, None)
    write(state, NOW)
    assert cut_over(state, NOW)
    state.fold, padding = Fold(SETTINGS), "x" * (60_000 if field == "request" else 500)
    live = [traffic.event(id=f"e{number}", time=NOW, ip="10.0.0.1") for number in range(500)]
    late = [traffic.event(id=f"l{n}", time=NOW - 60 * MINUTE_MS, ip="10.0.0.2", **{field: padding}) for n in range(20)]
    for events in [live[:9] + late + live[9:]] if in_one_entry else [live, late]:
        write(state, NOW + 1, traffic.rows_of(events), len(events), events=True)
    assert state.late_share == unpacked_size(traffic.rows_of(late)) / state.unarchived_bytes


def test_a_trickle_of_late_events_is_amended_in_batches_and_soon_after_it_ends():
    state, router = State(SETTINGS, None), Router(1)
    for time in NOW - 1, NOW:
        write(state, time)
        assert cut_over(state, time)
    state.fold, steps = Fold(SETTINGS), []
    for elapsed in range(500, 45_000, 500):
        if elapsed <= 35_000:
            event = {"id": elapsed, "type": "click", "advertiser": "a", "campaign": "c", "time": NOW - 60 * MINUTE_MS}
            router.add(json.dumps(event).encode(), True)
            [chunk] = router.drain()
            write(state, NOW + elapsed, chunk.rows, chunk.count, events=True)
        write(state, NOW + elapsed)
        if state.next_step() and cut_over(state, NOW + elapsed):
            steps.append(elapsed)
    assert steps == [1000, 2000, 3000, 13_000, 23_000, 33_000, 37_500]


def test_a_step_is_awaited_from_shortly_before_a_closing_until_it_is_exact():
    state, awaited = State(SETTINGS, None), []
    write(state, NOW)
    assert cut_over(state, NOW)
    for before_ms in 5000, 500, -500:
        write(state, NOW + MINUTE_MS - before_ms)
        awaited.append(state.awaits_step)
    assert cut_over(state, NOW + MINUTE_MS + 500)
    assert [*awaited, state.awaits_step] == [False, True, True, False]


def test_a_replay_keeps_only_the_edges_of_what_it_has_covered():
    replay = Replay(None, 0)
    for start in 5, 1, 3, 4, 0:
        replay.cover(start, start + 1)
    assert (replay.done, replay.gaps()) == ([(0, 2), (3, 6)], [(2, 3), (6, END_OF_TIME)])


@pytest.mark.parametrize("seed", range(20))
def test_folding_entries_in_groups_equals_folding_each(seed):
    random, settings = Random(seed), Settings(1, lateness_ms=MINUTE_MS, dedup_window_ms=2 * MINUTE_MS)
    single, grouped = State(settings, None), State(settings, None)
    schedule = [(0, traffic.epoch(**traffic.random_rules(random)))]
    for state in single, grouped:
        state.timeline.schedule, state.fold = schedule, Fold(settings)
    time, step, largest = NOW, None, 0
    for _ in range(12):
        entries, pending = [], []
        for _ in range(random.randrange(1, 12)):
            time += random.choice([0, 1, 15_000])
            events = [traffic.random_event(random, time, 40) for _ in range(random.randrange(1, 9))]
            fields = len(events), time, True, traffic.rows_of(events)
            if step and random.random() < 0.3:
                fields, step = (1, time, False, encode_record(Cutover(*step, 0))), None
            entries.append(Entry(single.position + 1, *fields))
            pending += pending_positions(single.apply(entries[-1]), entries[-1])
            step = step or single.next_step()
        for group in grouped.groups(entries):
            largest = max(largest, len(group))
            for position in pending_positions(grouped.apply(*group), group[0]):
                pending.remove(position)
        assert not pending
        assert summary(grouped) == summary(single)
    assert largest > 2 and single.timeline.archived


def pending_positions(outcome, first):
    return (first.position + outcome.nonzero()[0]).tolist() if isinstance(outcome, np.ndarray) else []


def summary(state):
    verdicts = {position: flags.tolist() for position, flags in state.verdicts().items()}
    counts = state.fold.digest(0, END_OF_TIME), state.pending_events, state.unarchived_bytes
    return state.timeline.snapshot(), verdicts, counts, state.next_step()


@pytest.mark.parametrize("scale", [1, 1 / 4])
def test_a_step_takes_only_so_many_events_however_short_they_are_and_the_next_is_due_at_once(scale):
    state, router = State(SETTINGS, None), Router(1)
    for time in NOW - 1, NOW:
        write(state, time)
        assert cut_over(state, time)
    event = {"id": "e", "type": "click", "advertiser": "a", "campaign": "c", "time": NOW}
    router.add(json.dumps([event] * (STEP_EVENTS // 100)).encode(), True)
    [chunk] = router.drain()
    for _ in range(int(101 * scale) + 1):
        write(state, NOW, chunk.rows, chunk.count, events=True)
    assert state.unarchived_bytes < scale * STEP_BYTES
    step = state.next_step(scale=scale)
    assert state.mark_at(step.through).events == scale * STEP_EVENTS
