"""A crowd of readers that connects at once slows live counting."""

import pytest

from tests.gateway.harness import request
from tests.known_bugs.expecting import known_bug, require
from tests.known_bugs.floods import Flood, on_one_core, post_events, unserved

pytestmark = pytest.mark.alone


@known_bug("on a slow core, readers that reconnect crowd out senders", strict=False)
async def test_a_light_sender_is_served_while_a_crowd_of_readers_connects(start_cluster):
    cluster = start_cluster()
    gateways = on_one_core(cluster)
    streams = [request("GET", f"/v1/counts/stream?advertiser=a{n}", token=cluster.admin_token) for n in range(6000)]
    with Flood(streams, clients=12_000, phases=[(1, 12_000), (9, 0)], hold=10).at(gateways):
        failed = await unserved(gateways, post_events(cluster, 1), 8)
    require(not failed, f"{failed} of 40 requests were not saved within 3 s")
