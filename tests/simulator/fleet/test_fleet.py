"""The coordinator's and the file replicator's promises hold, and the checks notice when they are broken on purpose."""

import asyncio
import subprocess
import sys

import pytest

from kestrel.files.files import ROUND_S
from kestrel.files.garbage import READER_ROUNDS
from tests.simulator.fleet import promises
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.traffic import ADVERTISERS, Traffic
from tests.simulator.oracle import Broken


def test_a_seed_keeps_the_promises(pytestconfig):
    command = [sys.executable, "-m", "tests.simulator.fleet", "--first", "1", "--seeds", "1", "--jobs", "1"]
    done = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


async def with_files(world):
    """One partition on three of four machines. Returns one of its followers."""
    await world.create(4, partitions=1)
    await Traffic(world).send(ADVERTISERS[0])
    await world.until(lambda _: promises.listed_files(world), "there is a file")
    return world.plans[0].nodes[2]


async def losing_a_machine(world):
    world.wipe(name := await with_files(world))
    world.forget(name)
    await promises.converges(world, within_s=40)


async def losing_a_file(world):
    name = await with_files(world)
    for ref in promises.listed_files(world).values():
        promises.path_of(world, name, ref).unlink()
    await promises.converges(world, within_s=40)


async def drained(world, name):
    world.drain(name)
    await world.until(lambda status: any(node.state == "drained" for node in status.nodes), "a node is drained")
    promises.check_drained(world, [name])


async def draining(world):
    await drained(world, await with_files(world))


async def losing_all_copies_but_a_surplus_one(world):
    await drained(world, name := await with_files(world))
    for ref in promises.listed_files(world).values():
        for holder in ref.holders if name in promises.sound_copies(world, ref) else ():
            promises.path_of(world, holder, ref).unlink()
    await asyncio.sleep(1.5 * ROUND_S * READER_ROUNDS)
    promises.check_files(world)


async def _trust_the_holders(collector, refs):
    return [ref.name for ref in refs]


async def _all_are_empty(node, names):
    return set(names)


def _any_change_gains(layout, old, new, load, group):
    return float(old != new)


def _keep_the_plan(layout, standing):
    return standing.plan.nodes


PLANTED = [
    (losing_a_machine, "control.placement._repaired", _keep_the_plan, "on a node that is gone"),
    (losing_a_machine, "control.placement.Layout.gain", _any_change_gains, "come to rest|not carried out"),
    (losing_a_machine, "files.placement.next_step", lambda *_: (), "lacks copies"),
    (losing_a_file, "files.holdings.Holdings.lacks", lambda *_: None, "lacks copies"),
    (draining, "control.api._emptied", _all_are_empty, "is still needed"),
    (losing_all_copies_but_a_surplus_one, "files.garbage.Collector._safe_elsewhere", _trust_the_holders, "last copy"),
]


@pytest.mark.parametrize("story", [*dict.fromkeys(story for story, *_ in PLANTED)])
def test_a_story_keeps_the_promises(story):
    simulate(0, story)


@pytest.mark.parametrize(("story", "target", "bug", "complaint"), PLANTED, ids=[each[1] for each in PLANTED])
def test_a_planted_bug_is_caught(monkeypatch, story, target, bug, complaint):
    monkeypatch.setattr(f"kestrel.{target}", bug)
    with pytest.raises(Broken, match=complaint):
        simulate(0, story)


def test_leaders_spread_out_soon_after_repeated_orderly_restarts():
    async def story(world):
        await world.create(3, partitions=3)
        for name in ["m0-0", "m1-0"] * 5:
            await world.processes[name].stop()
            world.start(name)
            await asyncio.sleep(4)
        await asyncio.sleep(30)
        promises.check_placement(world)

    simulate(0, story)
