"""A standby folds several entries in a row, and has caught up before it may have to take over."""

import asyncio
from functools import partial

import pytest

from kestrel.fastpath.state import State
from kestrel.log import timing
from kestrel.partition import shard
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED, Scene


def test_a_standby_lets_entries_gather_until_its_leader_falls_silent():
    async def story(world):
        scene = Scene(world)
        await scene.send("first")
        await asyncio.sleep(5)
        leader, positions = scene.leader, set()
        others = (each.partitions.get(scene.number) for each in world.processes.values() if each is not leader)
        standby, _ = [partition for partition in others if partition and partition.fold]
        began = world.loop.time()
        while world.loop.time() < began + 3 or standby.state.position == standby.replica.commit:
            await scene.send(f"at {world.loop.time()}")
            positions.add(standby.state.position)
        assert 8 <= len(positions) <= 15

        leader.paused = True
        await asyncio.sleep(timing.AGREE_SILENCE + 0.1)
        assert standby.state.position == standby.replica.commit and not standby.replica.candidate
        world.loop.resume(leader)

    simulate(SEED, story)


@pytest.mark.parametrize("seed", range(12))
def test_both_followers_stay_warm_through_a_pause_of_one(seed):
    async def slowly(warm_up, partition):
        await asyncio.sleep(1)
        await warm_up(partition)

    async def story(world):
        scene = Scene(world)
        await scene.send("first")
        await asyncio.sleep(5)
        others = (each.partitions.get(scene.number) for each in world.processes.values() if each is not scene.leader)
        third, standby = world.random.sample([*filter(None, others)], 2)
        folds = third.fold, standby.fold
        for node in third.node, standby.node:
            node.warm_up = partial(slowly, node.warm_up)
        standby.node.paused = True
        await asyncio.sleep(5)
        world.loop.resume(standby.node)
        for _ in range(500):
            assert all(folds) and third.fold is folds[0] and standby.fold is folds[1]
            await asyncio.sleep(0.01)

    simulate(seed, story)


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_while_standbys_judge_every_group_in_a_thread(seed, monkeypatch):
    groups, judging = [], State.judging
    monkeypatch.setattr(shard, "BESIDE_EVENTS", 0)
    monkeypatch.setattr(State, "judging", lambda *arguments: groups.append(None) or judging(*arguments))
    assert simulate(seed).oracle.seen["provisional"] and groups
