"""Storms of new connections at three nodes on one core. Run `pytest tests/gateway/storms.py` on idle cores.

The suite leaves this file out, since other work on that core could take the time that these limits allow.
"""

import asyncio
import subprocess
import sys

from tests.gateway.harness import request
from tests.known_bugs.floods import Flood, on_one_core, post_events, unserved

SPINS = "import time\nend = time.monotonic() + 14\nwhile time.monotonic() < end: pass"


async def test_saving_recovers_after_a_spike(start_cluster):
    cluster = start_cluster()
    gateways, one_event = on_one_core(cluster), post_events(cluster, 1)
    with Flood([one_event], clients=18_000, phases=[(8, 16_000), (16, 800)]).at(gateways):
        await asyncio.sleep(18)
        outcomes = await gateways.probe(one_event, 3)
    failed = [each for each in outcomes if each.status != 200 or each.seconds > 2]
    assert not failed, f"from 10 s after the spike, {len(failed)} of 15 requests timed out or failed: {failed[:3]}"


async def test_a_light_sender_is_served_while_a_crowd_of_readers_connects(start_cluster):
    cluster = start_cluster()
    gateways = on_one_core(cluster)
    streams = [request("GET", f"/v1/counts/stream?advertiser=a{n}", token=cluster.admin_token) for n in range(6000)]
    with Flood(streams, clients=12_000, phases=[(1, 12_000), (9, 0)], hold=10).at(gateways):
        failed = await unserved(gateways, post_events(cluster, 1), 8)
    assert not failed, f"{failed} of 40 requests were not saved within 3 s"


async def test_a_light_sender_is_served_beside_a_backlog(start_cluster):
    cluster = start_cluster()
    backlog = Flood([post_events(cluster, 1000)], clients=2400, phases=[(10, 2400)], timeout=10, retry_after=0.05)
    with subprocess.Popen([sys.executable, "-c", SPINS]) as rival:
        gateways = on_one_core(cluster, rivals=[rival])
        with backlog.at(gateways):
            failed = await unserved(gateways, post_events(cluster, 700), 8)
        rival.kill()
    assert not failed, f"{failed} of 40 requests were not saved within 3 s"
