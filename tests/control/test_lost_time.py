"""What the meter makes of a modelled loop, and what a leader makes of the meter's figures."""

import threading
import time
from types import SimpleNamespace

import pytest

from kestrel.load.escape import LONGEST_DOUBT_S, PROOF_S, Escape
from kestrel.load.lost_time import PROBE_S, Cores, LoopMeter
from kestrel.load.pace import Pace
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


class Leading:
    def __init__(self, *relieved):
        """Each of these has just given the log up."""
        self.escape, self.now = Escape(), 0.0
        for term, node in enumerate(("", *relieved), 1):
            self.escape.follow(term, node, 0.0)

    def heir(self, own, seconds=10, cost=0.1, leaders=(), **offers):
        """The first that it names in that time."""
        meter = SimpleNamespace(recent=own, lasting=own)
        for _ in range(round(20 * seconds)):
            self.now += 0.05
            if heir := self.escape.heir(meter, offers, cost, leaders.__contains__, self.now):
                return heir
        return None


def test_an_heir_must_be_clearly_better_with_the_log_added():
    assert Leading().heir(SLOW, busy=WELL, idle=Pace(0.3), slow=Pace(0.1, 0.3)) == "idle"
    assert Leading().heir(SLOW, busy=WELL, slow=Pace(0.1, 0.3)) == "busy"
    assert not Leading().heir(SLOW, cost=0.45, busy=WELL)
    assert not Leading().heir(Pace(1.0, 0.02, 0.2), idle=Pace()), "the log is only hot"
    assert not Leading().heir(Pace(0.05, 0.25, 0.001), idle=Pace()), "nothing waits"
    assert not Leading().heir(Pace(0.4, 0.4, 0.02), crowded=Pace(0.1, 0.1)), "it would wait as much, if as busy"


def test_an_heir_whose_machine_leads_nothing_comes_first():
    assert Leading().heir(SLOW, leaders=["idle"], busy=WELL, idle=Pace(0.3)) == "busy"
    assert Leading().heir(SLOW, leaders=["idle"], slow=SLOW, idle=Pace(0.3)) == "idle"


def test_on_hosts_that_are_all_unsteady_a_bad_moment_moves_nothing_and_a_lasting_difference_does():
    leading, unsteady, bad = Leading(), Pace(0.6, 0.18, 0.008), Pace(0.65, 0.34, 0.02)
    assert not leading.heir(unsteady, 20, other=unsteady) and not leading.heir(bad, 0.5, other=unsteady)
    assert leading.heir(bad, 2, other=unsteady) and not leading.heir(unsteady, 20, other=unsteady)
    assert leading.heir(Pace(0.45, 0.5, 0.03), 0.5, other=unsteady)


def test_an_heir_that_loses_time_at_once_leaves_only_for_a_severe_loss_and_never_hands_back():
    mild, severe, well = Pace(0.6, 0.3, 0.02), Pace(0.4, 0.5, 0.02), Pace(0.2)
    assert not Leading("a").heir(mild, LONGEST_DOUBT_S - 1, a=well, c=well)
    assert Leading("a").heir(severe, 1, a=Pace(), c=well) == "c"
    assert not (last := Leading("a", "b")).heir(severe, LONGEST_DOUBT_S - 1, a=well, b=well)
    assert last.heir(severe, 2, a=well, b=well)


def test_an_heir_that_has_led_well_is_judged_like_any_leader():
    assert not (leading := Leading("a")).heir(WELL, PROOF_S + 1, a=Pace())
    assert leading.heir(SLOW, 1, a=Pace()) == "a"


@pytest.mark.parametrize(
    ("own", "heirs", "taken"),
    [
        pytest.param(Cores(1, 1, 1), Cores(1, 0.2, 0.2), 0, id="its own workers"),
        pytest.param(Cores(4, 4, 0.9), Cores(4, 4, 0.3), 0, id="cores that it shares with the heir"),
        pytest.param(Cores(2, 2, 0.8), Cores(32, 16, 1), 0.5, id="other programs"),
        pytest.param(Cores(32, 1, 1), Cores(32, 1, 1), 0.47, id="a quota"),
    ],
)
def test_waits_for_a_core_count_only_if_the_heir_would_be_spared_them(own, heirs, taken):
    """Bugs 1592 and 1763. It still says that it would be a poor heir."""
    meter, probe_s = LoopMeter(0.0, 0.0, 0.0), 0.0625
    meter.cores = own
    for probe in range(1, 20):
        meter.probe(now := probe * probe_s, 0.0, now / 2)
        meter.end_slot(now / 2)
    assert meter.lasting.taken(Pace(rivals=heirs.rivals)) == pytest.approx(taken, abs=0.01)
    assert meter.recent.lost == pytest.approx(0.5)


@pytest.mark.parametrize(("queued", "wait_s", "leaves"), [(0.45, 0.009, False), (0.3, 0.02, True), (0.55, 0.006, True)])
def test_a_leader_leaves_other_programs_only_if_its_waits_for_a_core_are_long_or_severe(queued, wait_s, leaves):
    assert bool(Leading().heir(Pace(0.4, queued, wait_s, queued, 0.7), other=Pace(0.3, rivals=0.0))) == leaves


def test_stops_count_in_full_on_cores_for_which_all_nodes_wait():
    def pace(stopped):
        """It waits for a core half as long as it runs."""
        meter, ran = LoopMeter(0.0, 0.0, 0.0), 0.6 * (1 - stopped)
        meter.cores = Cores(4, 4, 1)
        for probe in range(1, 20):
            meter.probe(now := probe * 0.0625, 0.0, ran * now)
            meter.end_slot(ran * now / 2, 0.0625 * (1 - stopped) / 10)
        return meter.lasting

    assert pace(0.5).taken(pace(0)) == pytest.approx(0.5, abs=0.05)
    assert Leading().heir(pace(0.5), 1, cost=0, other=pace(0)) and not Leading().heir(pace(0), other=pace(0))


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
