"""The production `Pulse` on the simulated cluster. The oracle checks every answer on the way."""

import asyncio
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from kestrel.cluster.records import Member
from kestrel.control.pulse import Pulse
from kestrel.load.lost_time import Cores
from kestrel.log.messages import Fitness
from kestrel.times import TICK_S
from tests.simulator.clients import Reader
from tests.simulator.process import Process
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import Scene


def with_pulses(seed, story):
    """The story gets the scene, and a dictionary of the delays of what each node sends."""

    async def tell(world):
        delays, deliver = {}, world.deliver
        world.deliver = lambda sender, *rest: world.later(delays.get(sender, 0), deliver, sender, *rest)
        members = {name: Member(name, "", "", name, ()) for name in world.names}
        clock = SimpleNamespace(monotonic=world.loop.time, process_time=float)
        stand_ins = {"time": clock, "until_tick": lambda _: 0.1, "ran_s": float, "waited_s": float}
        stand_ins["ThreadsTime"] = lambda: SimpleNamespace(since_last=float)
        stand_ins["CoreUse"] = lambda: SimpleNamespace(since_last=Cores)
        with patch.multiple("kestrel.control.pulse", **stand_ins):
            for name, process in world.processes.items():
                view = SimpleNamespace(
                    me=members[name], voting=members.keys, directory=SimpleNamespace(known=members.get)
                )
                process.pulse = Pulse(view, process.network, lambda: None)
                process.pulse.on_change(process.replication.poll_all)
                process.spawn(process.pulse.run())
            scene = Scene(world)
            await scene.send("first")
            await asyncio.sleep(15)
            async with asyncio.TaskGroup() as tasks:
                load = [tasks.create_task(Reader(world).run()), tasks.create_task(scene.sender.run(float("inf")))]
                await story(scene, delays)
                for task in load:
                    task.cancel()

    def fitness(process):
        return Fitness.AILING if hasattr(process, "pulse") and process.pulse.is_ailing else Fitness.FIT

    with patch.object(Process, "fitness", property(fitness)):
        simulate(seed, tell)


def terms(world):
    return {number: route.term for number, route in world.routes.items()}


@pytest.mark.parametrize("seed", range(6))
def test_leaders_leave_a_slow_machine_within_a_second_and_a_half_and_stay_away_until_it_is_well(seed):
    async def story(scene, delays):
        world, slow = scene.world, scene.leader
        delays[slow.name] = 0.15
        await asyncio.sleep(1.5)
        assert all(route.leader != slow.name for route in world.routes.values())
        moved = terms(world)
        await asyncio.sleep(25)
        assert terms(world) == moved
        delays.clear()
        await asyncio.sleep(15)
        assert scene.leader is slow

    with_pulses(seed, story)


@pytest.mark.parametrize("seed", range(3))
def test_a_slow_leader_takes_events_until_its_successor_has_fenced_it(seed):
    async def story(scene, delays):
        slow = scene.leader
        led = [partition.replica for partition in slow.partitions.values() if partition.leading]
        delays[slow.name] = 0.15
        while leaders := [replica.leader for replica in led if replica.leader]:
            assert all(leader.accepting(slow.now()) for leader in leaders)
            await asyncio.sleep(0.01)

    with_pulses(seed, story)


@pytest.mark.parametrize("seed", range(3))
def test_a_leader_asks_for_its_successor_within_a_tick_of_being_found_slow(seed):
    async def story(scene, delays):
        slow = scene.leader
        leaders = [partition.replica.leader for partition in slow.partitions.values() if partition.leading]
        delays[slow.name] = 0.15
        while not slow.pulse.slow:
            await asyncio.sleep(0.001)
        await asyncio.sleep(TICK_S + 0.01)
        assert all(leader.handing_over for leader in leaders)

    with_pulses(seed, story)


@pytest.mark.parametrize("seed", range(3))
def test_no_leader_moves_while_all_machines_are_slow(seed):
    async def story(scene, delays):
        before = terms(scene.world)
        delays.update(dict.fromkeys(scene.world.names, 0.1))
        await asyncio.sleep(25)
        assert terms(scene.world) == before

    with_pulses(seed, story)
