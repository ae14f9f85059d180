"""What the meter makes of a modelled loop, and what a leader makes of the meter's figures."""

import threading
import time

import pytest

from kestrel.control.lost_time import PROBE_S, LoopMeter
from kestrel.log.pace import LONGEST_REMEMBERED_S, ON_TRIAL_S, REMEMBERED_S, Pace, Pacing
from kestrel.python import ThreadsTime

STEP_S = 0.0005
SLOW, WELL = Pace(0.45, 0.35, 0.03), Pace(0.8, 0.02, 0.004)


def measure(work_s, is_stopped, seconds=2.0):
    """Work arrives every 50 ms, and holds the loop until it is done. Returns `lasting` after each slot."""
    meter, paces = LoopMeter(0.0, 0.0, 0.0), []
    ran_s = left_s = probed_at = 0.0
    for step in range(round(seconds / STEP_S)):
        now, left_s = step * STEP_S, left_s or work_s * (step % 100 == 0)
        if is_stopped(now):
            continue
        if left_s:
            ran_s, left_s = ran_s + STEP_S, max(0.0, left_s - STEP_S)
            continue
        while now >= probed_at + (pause_s := 0.0 if meter.is_behind else PROBE_S):
            probed_at = now
            if meter.probe(now, pause_s, ran_s):
                meter.end_slot(0.0)
                paces.append(meter.lasting)
    return paces


@pytest.mark.parametrize("slice_s", [0.005, 0.02, 0.1])
def test_a_busy_loop_that_is_stopped_half_the_time_suffers_within_half_a_second(slice_s):
    def is_stopped(now):
        return now % (2 * slice_s) < slice_s

    assert measure(0.022, is_stopped, 0.5)[-1].suffers
    assert 0.35 < measure(0.022, is_stopped)[-1].lost < 0.6


@pytest.mark.parametrize("work_s", [0.0, 0.02, 0.049, 0.41])
def test_its_own_work_is_never_lost_time(work_s):
    assert max(pace.lost for pace in measure(work_s, lambda _: False)) < 0.01


@pytest.mark.parametrize("pause_s", [0.1, 0.4, 3.0])
def test_one_hiccup_is_forgiven(pause_s):
    assert not any(pace.suffers for pace in measure(0.02, lambda now: 1 < now < 1 + pause_s, 5))


def heirs(own, cost=0.1, **offers):
    pacing = Pacing()
    pacing.measure(own, own, cost, 0.0)
    return pacing.better(offers)


def test_an_heir_must_be_clearly_better_with_the_log_added():
    assert heirs(SLOW, busy=WELL, idle=Pace(0.3), slow=Pace(0.1, 0.3)) == ["idle", "busy"]
    assert not heirs(SLOW, cost=0.45, busy=WELL)
    assert not heirs(Pace(1.0, 0.02, 0.2), idle=Pace()), "the log is only hot"
    assert not heirs(Pace(0.05, 0.25, 0.001), idle=Pace()), "nothing waits"
    assert not heirs(Pace(0.4, 0.4, 0.02), crowded=Pace(0.1, 0.1)), "it would wait as much, if it worked as much"


def test_on_hosts_that_are_all_unsteady_a_bad_moment_moves_nothing_and_a_lasting_difference_does():
    pacing, unsteady, bad = Pacing(), Pace(0.6, 0.18, 0.008), Pace(0.65, 0.34, 0.02)

    def heirs_after(own, began, seconds):
        for tick in range(round(10 * seconds)):
            pacing.measure(own, own, 0.1, now := began + tick / 10)
            pacing.compare({"other": unsteady}, now)
        return pacing.better({"other": unsteady})

    assert not heirs_after(unsteady, 0, 20) and not heirs_after(bad, 20, 1)
    assert heirs_after(bad, 21, 2) and not heirs_after(unsteady, 23, 0.1)
    assert heirs_after(Pace(0.45, 0.45, 0.03), 60, 0.1)


@pytest.mark.parametrize(("each_core", "suffers"), [(1.0, False), (0.5, True)])
def test_a_loop_that_only_its_own_workers_keep_from_its_core_does_not_suffer(each_core, suffers):
    """Bug 1592. It still says that it would be a poor heir."""
    meter, probe_s = LoopMeter(0.0, 0.0, 0.0), 0.0625
    for probe in range(1, 20):
        meter.probe(now := probe * probe_s, 0.0, now / 2)
        meter.end_slot(now / 2, 0.0, each_core * probe_s)
    assert meter.lasting.suffers == suffers and meter.recent.lost == pytest.approx(0.5)


def test_the_time_of_threads_that_may_hold_the_interpreters_lock_is_not_lost():
    threads, done, spun = ThreadsTime(), threading.Event(), threading.Event()

    def spin():
        while time.thread_time() < 0.05:
            pass
        spun.set()
        done.wait()

    threads.since_last()
    (thread := threading.Thread(target=spin)).start()
    spun.wait()
    first_s, second_s = threads.since_last(), threads.since_last()
    done.set()
    thread.join()
    assert first_s >= 0.05 > second_s
    meter = LoopMeter(0.0, 0.0, 0.0)
    meter.probe(0.2, 0.0, 0.05)
    meter.end_slot(0.0, 0.15)
    assert meter.recent.lost == pytest.approx(0.0)


@pytest.mark.parametrize("runnable", [0.4, 1.0])
def test_waits_for_a_core_count_as_much_once_work_has_left(runnable):
    meter = LoopMeter(0.0, 0.0, 0.0)
    for probe in range(1, 250):
        if meter.probe(now := probe * PROBE_S, PROBE_S, ran_s := now * runnable / 2):
            meter.end_slot(ran_s)
    assert meter.recent.lost == pytest.approx(0.5)


def test_each_relapse_is_remembered_for_twice_as_long():
    pacing, now = Pacing(), 0.0
    pacing.measure(SLOW, SLOW, 0.1, now)
    for remembered_s in REMEMBERED_S, 2 * REMEMBERED_S, LONGEST_REMEMBERED_S, LONGEST_REMEMBERED_S:
        pacing.gave_up(1.0, now)
        now += remembered_s
        assert pacing.failed_trial(now - 1) and not pacing.failed_trial(now)


def test_only_a_replica_that_is_slow_just_after_taking_the_lead_is_remembered_to_be():
    pacing = Pacing()
    for led_s, offered in (ON_TRIAL_S + 1, WELL), (ON_TRIAL_S - 1, Pace(WELL.busy, SLOW.lost, WELL.wait_s)):
        pacing.measure(SLOW, SLOW, 0.1, 0.0)
        pacing.gave_up(led_s, 0.0)
        pacing.measure(WELL, WELL, 0.0, 1.0)
        assert pacing.offer(1.0) == offered and pacing.offer(REMEMBERED_S) == WELL


def test_a_stand_in_waits_far_longer_if_the_log_soon_comes_to_it_again():
    pacing, waits_s = Pacing(), []
    for stands_in_at, hands_back_at in (0, 5), (15, 35), (45, 200), (300, 305):
        pacing.stand_in(stands_in_at)
        waits_s.append(pacing.hand_back_s)
        pacing.handed_back(hands_back_at)
    assert waits_s == [2, 16, 128, 2]
