"""A plan may change while the handover that the last one ordered is under way. See bug 1590."""

import asyncio
import time

import pytest

from kestrel.cluster.records import PLANS
from kestrel.log.route import Plan
from kestrel.meta import codec
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.test_slow_machines import slowed


@pytest.mark.parametrize("seed", [2, 4])
def test_plans_and_leaders_do_not_chase_each_other_between_two_suspect_nodes(seed):
    async def story(world):
        await world.create(3, partitions=1)
        heir, (old, *followers) = (await world.status()).coordinator, world.plans[0].nodes
        (third,), term = {*followers} - {heir}, world.routes[0].term
        records = world.processes[heir].node.control.coordinator.roster.records
        records[old].suspect_until = records[heir].suspect_until = time.monotonic() + 60
        world.etcd.commit({}, {f"{PLANS}0": codec.encode(Plan(0, (heir, old, third)))})
        with slowed(world, heir, slice_s=0.1, share=0.6):
            await asyncio.sleep(12)
        assert world.routes[0].term <= term + 2
        assert not any(record.failures for record in records.values())

    simulate(seed, story)
