"""After a spike of new connections, refusals can go on for over 10 s."""

import asyncio

import pytest

from tests.known_bugs.expecting import known_bug, require
from tests.known_bugs.floods import Flood, on_one_core, post_events

pytestmark = pytest.mark.alone


@known_bug("the senders that were refused keep coming back until each is served", strict=False)
async def test_saving_recovers_after_a_spike(start_cluster):
    cluster = start_cluster()
    gateways, one_event = on_one_core(cluster), post_events(cluster, 1)
    with Flood([one_event], clients=18_000, phases=[(8, 16_000), (16, 800)]).at(gateways):
        await asyncio.sleep(18)
        outcomes = await gateways.probe(one_event, 3)
    failed = [each for each in outcomes if each.status != 200 or each.seconds > 2]
    require(not failed, f"from 10 s after the spike, {len(failed)} of 15 requests timed out or failed: {failed[:3]}")
