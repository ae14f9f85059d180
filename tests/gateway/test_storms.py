"""Storms of new connections at three nodes on one core."""

import subprocess
import sys

import pytest

from tests.gateway.harness import request
from tests.known_bugs.floods import Flood, on_one_core, post_events, unserved

pytestmark = pytest.mark.alone

SPINS = "import time\nend = time.monotonic() + 14\nwhile time.monotonic() < end: pass"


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
