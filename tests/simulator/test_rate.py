"""The rate that status shows, and that the coordinator takes for load, counts only recent events."""

import asyncio

import pytest

from kestrel.cluster.reports import Offload, Shortfall
from kestrel.node.report import describe
from kestrel.partition.rate import Rate
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED, Scene


def test_a_new_leader_reports_no_traffic_that_it_saw_long_ago_as_a_follower():
    async def story(world):
        def reported():
            return describe(scene.leader.partitions[scene.number], Shortfall(), Offload())

        scene = Scene(world)
        for index in range(50):
            await scene.send(f"event {index}")
        await asyncio.sleep(1)
        assert reported().events_per_s > 0
        await asyncio.sleep(10)
        scene.leader.crash()
        await asyncio.sleep(5)
        assert reported().leading and reported().events_per_s == 0

    simulate(SEED, story)


@pytest.mark.parametrize(
    ("log_speed", "clock_speed"), [(1, 1), (1, 0.01), (0, 1)], ids=["live", "catching up", "log time stands still"]
)
def test_a_steady_rate_is_measured_as_it_is(log_speed, clock_speed):
    rate = Rate()
    for tick in range(1200):
        times = 50 * tick * log_speed, 0.05 * tick * clock_speed
        rate.add(50, *times)
    assert rate.per_second(*times) == pytest.approx(1000, rel=0.04)
