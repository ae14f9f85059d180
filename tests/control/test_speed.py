"""Slower machines lead less."""

import random
import tracemalloc

import pytest

from kestrel.control import speed
from kestrel.control.speed import FIRST_SAMPLES, MOST_HANDICAP, Speedometer, handicaps
from tests.control.test_placement import changed, cluster, placed, ranks, settle


def test_only_a_machine_well_behind_the_median_is_handicapped():
    measured = [("a", 100), ("b", 115), ("c", 50), ("d", 100), ("e", 240), ("f", 9000), ("new", 0), ("g", 100)]
    measured += [("a", 100), ("a", 900)]
    assert handicaps(measured) == {"e": pytest.approx(2), "f": MOST_HANDICAP}
    assert handicaps([("new", 0)]) == {}


def test_lost_time_counts_only_once_it_has_lasted_a_minute(monkeypatch):
    monkeypatch.setattr(speed, "_time_probe", lambda: 0.0001)
    meter, seen = Speedometer(), []
    for lost in [0.0] * 20 + [0.5] * 15 + [0.0] * 61 + [0.5] * 31 + [1.0] * 61:
        meter.sample(lost)
        seen.append(meter.work_us)
    assert not any(seen[: FIRST_SAMPLES - 1]) and {*seen[FIRST_SAMPLES - 1 : 126]} == {100}
    assert (seen[126], seen[-1]) == (200, 360)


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


def test_the_recent_figure_shows_a_loss_within_seconds_and_forgets_it(monkeypatch):
    monkeypatch.setattr(speed, "_time_probe", lambda: 0.0001)
    meter, seen = Speedometer(), []
    for lost in [0.0] * 10 + [0.5] * 6 + [0.0] * 6:
        meter.sample(lost)
        seen.append((meter.work_us, meter.recent_work_us))
    assert (seen[9], seen[15], seen[-1]) == ((100, 100), (100, 200), (100, 100))
