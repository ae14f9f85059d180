"""A leader that stops serving for a moment, and goes on in the same term, still obeys what it has written."""

import asyncio
from contextlib import nullcontext
from unittest.mock import patch

import pytest

from kestrel.partition.shard import Shard
from kestrel.partition.submit import Part, Submit
from kestrel.timeline import records
from tests.simulator import stripes
from tests.simulator.process import Session
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


def offer(scene, partition, name):
    (chunk,) = scene.sender._route([scene.event(name, scene.world.start_ms)])
    part = Part(partition.number, chunk.rows, 1, chunk.min_time, chunk.max_time, chunk.size)
    partition.node.context.run(partition.node.network.handlers[Submit], session := Session("g"), Submit([part]))
    return session.reply


@pytest.mark.parametrize("resumes_early", [False, True], ids=["the leader waits", "the check at applying"])
def test_no_event_is_acknowledged_behind_a_stripes_last_barrier(resumes_early):
    async def story(world):
        scene, written, propose = SpreadScene(world), asyncio.Future(), Shard.propose

        async def stalling(partition, record, *positions):
            if isinstance(record, records.Adopted) and not record.barrier.accepting and not written.done():
                partition._apply = lambda deadline: False
                written.set_result(partition)
            return await propose(partition, record, *positions)

        await scene.spread(1)
        await scene.send("a")
        with patch.object(Shard, "propose", stalling):
            stripes.wish(world, scene.number, 0)
            stripe = await written
        stripe._stop_serving()
        with patch.object(stripe, "_may_serve", lambda: True) if resumes_early else nullcontext():
            await asyncio.sleep(0.2)
            stripe._stop_serving()  # The home has repeated its barrier by now.
            stripe.node.context.run(stripe.poll, stripe.node.now())
            reply = offer(scene, stripe, "behind")
            stripe.node.context.run(stripe.node.replication._write)
        await asyncio.sleep(0.1)
        del stripe._apply
        result = (await reply).replies[0][1]
        assert result.status == ("unconfirmed" if resumes_early else "refused")
        assert resumes_early or result.reason.startswith("moved")  # It was held until the barrier had been applied.
        assert ("This is a bug" in stripe.defect) == resumes_early
        if not resumes_early:
            await scene.settle()
            await scene.send("behind")
            await scene.end_with(2)

    simulate(SEED, story)
