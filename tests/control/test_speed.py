"""Slower machines lead less."""

import random
import tracemalloc
from types import SimpleNamespace

import pytest

from kestrel.control import speed
from kestrel.control.speed import FIRST_SAMPLES, MOST_HANDICAP, Speedometer, handicaps
from tests.control.test_placement import changed, cluster, placed, ranks, settle


def test_only_a_machine_well_behind_the_median_is_handicapped():
    measured = [("a", 100), ("b", 115), ("c", 50), ("d", 100), ("e", 240), ("f", 9000), ("new", 0), ("g", 100)]
    measured += [("a", 100), ("a", 900)]
    assert handicaps(measured) == {"e": pytest.approx(2), "f": MOST_HANDICAP}
    assert handicaps([("new", 0)]) == {}


def test_waits_for_a_core_or_the_host_count_and_the_nodes_own_work_does_not(monkeypatch):
    def measure(own_work_s: float, waits_for_each_s: float, stolen_for_each_s: float = 0) -> int:
        clock = [0.0]

        def cpu_times() -> SimpleNamespace:
            return SimpleNamespace(
                user=clock[0], nice=0, system=0, irq=0, softirq=0, steal=stolen_for_each_s * clock[0]
            )

        def thread_time() -> float:
            clock[0] += 0.0005
            return clock[0]

        monkeypatch.setattr(speed.time, "thread_time", thread_time)
        monkeypatch.setattr(speed.resources, "waited_s", lambda: waits_for_each_s * clock[0])
        monkeypatch.setattr(speed.psutil, "cpu_times", cpu_times)
        meter = Speedometer()
        for _ in range(FIRST_SAMPLES):
            assert meter.work_us == 0
            clock[0] += own_work_s
            meter.sample()
            meter.sample_steal()
        return meter.work_us

    assert (measure(0.01, 0), measure(1.9, 0), measure(0.5, 2)) == (500, 500, 1500)
    assert (measure(1.9, 0, 1), measure(0.9, 2, 1)) == (2000, 6000)
    assert measure(0.01, 0, 1) < 520, "an idle machine's figures are too coarse to count"


def test_a_host_that_withholds_time_is_noticed_in_two_samples_and_remembered_for_minutes(monkeypatch):
    stretches = [1.0] * 20 + [2.0, 1.0] + [2.0] * 2 + [1.0] * 1200
    monkeypatch.setattr(speed, "_time_probe", lambda: 0.0001)
    monkeypatch.setattr(speed.resources, "waited_s", float)
    meter, seen = Speedometer(), []
    monkeypatch.setattr(speed.Steal, "stretch", lambda _: stretches[len(seen)])
    for _ in stretches:
        meter.sample()
        meter.sample_steal()
        seen.append(meter.work_us)
    assert seen[19:24] == [100, 100, 100, 100, 400] and seen[23 + 120] == 225 and seen[-1] == 100


def test_the_probe_does_not_depend_on_the_heap():
    tracemalloc.start()
    try:
        speed._time_probe()
        assert tracemalloc.get_traced_memory()[1] < 20_000
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(("machines", "partitions"), [(3, 6), (4, 8), (12, 24)])
def test_a_slower_machine_gives_up_leaders_and_gets_no_replicas_for_them(machines, partitions):
    hosts = cluster(machines)
    before = placed(hosts, [50_000] * partitions)
    after, _ = settle(changed(hosts, "m1-0", handicap=2.5), before)
    assert ranks(after, 0)["m1-0"] < ranks(before, 0)["m1-0"]
    held = [sum("m1-0" in standing.plan.nodes for standing in standings) for standings in (before, after)]
    assert held[1] <= held[0]


def test_noise_in_the_measurements_moves_nothing():
    rng, hosts = random.Random(1), cluster(6)
    standings = placed(hosts, [50_000] * 12)
    for _ in range(50):
        slower = handicaps((host.machine, round(rng.uniform(850, 1150))) for host in hosts)
        assert settle([host._replace(handicap=slower.get(host.machine, 1.0)) for host in hosts], standings)[1] == 0
