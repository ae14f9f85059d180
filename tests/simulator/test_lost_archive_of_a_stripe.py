"""Every copy of an archive of open windows is lost, and no node restarts."""

import pytest

from kestrel.cluster.reports import Offload, Shortfall
from kestrel.node.report import describe
from kestrel.timeline.stripes import is_stripe
from tests.simulator.lost_files import lose
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import soon
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


async def close_without_the_archive(world, stripes):
    scene = SpreadScene(world)
    await scene.spread(stripes)
    minute = world.true_ms() // 60_000 + 1
    await scene.until(minute * 60_000 + 5000)
    await scene.sender.send(events := [scene.event(name, world.true_ms()) for name in "ab"])
    await soon(lambda: scene.timeline.select("archive"), 40)
    (archive,) = scene.timeline.select("archive")
    assert scene.timeline.closed_until <= minute and bool(archive.share) == bool(stripes)
    assert await shows_both_events(scene)
    put_back = lose(world, archive)
    await scene.sender.send(events)
    await scene.until((minute + 1) * 60_000 + 30_000)
    assert scene.timeline.exact_until > minute
    return scene, put_back


async def shows_both_events(scene):
    answer = await scene.reader.read("acme", True, scene.leader.name)
    return answer is not None and b'"impressions":2' in answer.windows


@pytest.mark.parametrize("stripes", [0, 1])
def test_the_window_closes_with_its_counts(stripes):
    async def story(world):
        scene, _ = await close_without_the_archive(world, stripes)
        hiding = [str(each) for each in scene.timeline.absent.values() if each.hides(0, scene.timeline.exact_until)]
        assert not hiding
        assert await shows_both_events(scene)

    simulate(SEED, story)


def test_the_counts_return_with_the_archive():
    async def story(world):
        scene, put_back = await close_without_the_archive(world, 1)
        put_back()
        await soon(lambda: not scene.timeline.absent, 300)
        assert await shows_both_events(scene)

    simulate(SEED, story)


def test_only_the_home_reports_the_absence():
    async def story(world):
        def led():
            return [log for process in world.processes.values() for log in process.partitions.values() if log.leading]

        scene, _ = await close_without_the_archive(world, 1)
        await soon(lambda: any(is_stripe(log.number) and log.timeline.absent for log in led()))
        advising = [log.number for log in led() if "accept-loss" in str(describe(log, Shortfall(), Offload()).alarms)]
        assert advising == [scene.number]

    simulate(SEED, story)
