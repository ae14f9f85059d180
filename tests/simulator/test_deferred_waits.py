"""Bug 403. A wait for deferred records ends with the leadership, since no step will reach that replica's timeline."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.billing.leader import Issue
from kestrel.errors import Damaged, NotLeader
from tests.simulator import deferring
from tests.simulator.billing import Biller, set_rates
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import leading, soon
from tests.simulator.test_named_failures import SEED, Scene


def test_an_invoice_that_waits_on_a_closed_replica_does_not_hold_up_the_advertisers_books():
    async def story(world):
        scene, biller = Scene(world), Biller(world)
        request = Issue(scene.number, "acme", (scene.minute - 10, scene.minute - 9))
        await scene.send("on time")
        node, old = scene.leader, leading(world, scene.number)
        await biller.ask(set_rates(scene.number, "acme", cpm="2"), node.name)
        world.defers = True
        with patch.object(deferring, "hurried", lambda _, step: replace(step, defers=step.may_defer)):
            sending = asyncio.create_task(scene.sender.send([scene.event("late", world.start_ms - 600_000)]))
            await soon(lambda: old.timeline.deferred)
            waiting = asyncio.create_task(biller.ask(request, node.name))
            await asyncio.sleep(0.5)
            assert not waiting.done()
            node.context.run(old.log.rot, len(old.log.memory.entries) - 1)
            node.context.run(node.replication.rejoin, old, Damaged("a checksum failed"))
        world.defers = False
        with pytest.raises(NotLeader):
            await waiting
        await sending
        await soon(lambda: node.partitions[scene.number].leading, 20)
        assert [line["impressions"] for line in (await biller.ask(request, node.name))["lines"]] == [1]

    simulate(SEED, story)
