"""Busy partitions close together, but step and seal apart."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from kestrel.fastpath import state as states
from kestrel.fastpath.state import State
from kestrel.settings import MINUTE_MS
from kestrel.slowpath import turns
from tests.counting import traffic
from tests.timeline.test_state import NOW, SETTINGS, Cutover, encode_record, write

TICK_MS = 100
ROWS = traffic.rows_of([traffic.event(id="e", time=NOW)])


@pytest.fixture(autouse=True)
def a_full_step_in_ten_seconds(monkeypatch):
    monkeypatch.setattr(states, "STEP_EVENTS", 10_000 // TICK_MS)


def run(number, until_ms):
    """Returns a home that has got an event at each tick, and the time and size of each of its steps."""
    state, steps = State(SETTINGS, None), []
    home = SimpleNamespace(number=number, state=state, timeline=state.timeline, stepping=SimpleNamespace(waiting=0))
    home.next_step = lambda scale: state.next_step(0, scale)
    for elapsed in range(0, until_ms + 1, TICK_MS):
        write(state, NOW + elapsed, ROWS, events=True)
        if step := turns.next_step(home, 1):
            steps.append((elapsed, state.unarchived_steps))
            cutover = Cutover(step.after, step.through, step.through_time, step.close_until, 0)
            write(state, NOW + elapsed, encode_record(cutover))
    return home, steps


def test_no_second_has_the_steps_of_many_partitions_and_the_closing_step_is_short():
    work = Counter()
    for number in range(12):
        steps = dict(run(number, 2 * MINUTE_MS)[1])
        assert steps[2 * MINUTE_MS] <= states.CLEARED_STEPS + 0.02
        assert sum(at > MINUTE_MS for at in steps) <= 10
        for at, size in steps.items():
            work[at // 1000] += size * (at > MINUTE_MS)
    assert max(work.values()) < 12 / 3


async def waits_to_seal(number, monkeypatch, large=100, wanted=0):
    home, slept = run(number, MINUTE_MS)[0], []
    home.stepping.waiting = wanted

    async def sleep(seconds):
        slept.append(seconds)

    with monkeypatch.context() as patched:
        patched.setattr(turns, "LARGE_SEAL_ROWS", large)
        patched.setattr(asyncio, "sleep", sleep)
        await turns.wait_to_seal(home, 1)
    return sum(slept)


async def test_large_seals_take_turns_unless_someone_waits(monkeypatch):
    waits = [await waits_to_seal(number, monkeypatch) for number in range(6)]
    assert len({round(2 * each) for each in waits}) == 6 and max(waits) <= turns.SEALS_UNTIL_MS / 1000
    assert not await waits_to_seal(3, monkeypatch, large=1000) and not await waits_to_seal(3, monkeypatch, wanted=1)
