"""Faults that come between the placing of new stripes and their opening."""

import asyncio
from unittest.mock import Mock, patch

from kestrel.control import api
from kestrel.partition.resizing import Resizing
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.traffic import ADVERTISERS, Traffic


def test_a_home_gathers_new_stripes_although_none_of_its_replicas_saw_them_placed():
    async def story(world):
        await world.create(9, partitions=1)
        replicas, serves, commit = world.routes[0].nodes, world.etcd.serves, world.etcd.commit

        def commit_and_cut(expect, values):
            revision = commit(expect, values)
            if len(world.routes) > 1:
                world.etcd.serves = lambda process: process.name not in replicas and serves(process)
            return revision

        world.etcd.commit = commit_and_cut
        world.spread(0, 1)
        await world.until(lambda _: world.timelines[0].spread.stripes, "the stripe is open", 20)
        (stripe,) = world.timelines[0].spread.stripes
        assert not {*replicas} & {*world.routes[stripe.number].nodes}
        await world.until(lambda _: world.timelines[0].spread.stripes[0].gathered, "it is gathered", 10)

    simulate(0, story)


def test_one_order_covers_the_planned_stripes_that_a_home_needs_after_its_loss():
    async def story(world):
        await world.create(3, partitions=1)
        await (traffic := Traffic(world)).send(ADVERTISERS[0])
        with patch.object(Resizing, "is_warm", lambda *_: False):
            world.spread(0, 2)
            await asyncio.sleep(3)
            for process in world.processes.values():
                process.crash()
        for name in world.routes[0].nodes[:2]:
            world.start(name)
        await asyncio.sleep(10)
        status = await world.until(lambda status: "trust-disks 0 " in str(status.problems), "it is offered")
        for log in (log for log, each in status.logs().items() if each.state == "unavailable"):
            await world.on_any_node(lambda node, log=log: api._trust_disks(node, Mock(params={"partition": str(log)})))
        await world.until(lambda _: world.timelines[0].spread.stripes, "the stripes are open", 20)
        await world.until(lambda status: status.summary.partitions_available, "no log waits", 20)
        await asyncio.wait_for(traffic.send(ADVERTISERS[0]), 30)

    simulate(0, story)
