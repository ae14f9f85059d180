"""Under TLS, a flood of new connections delays none from another address."""

import pytest

from tests.gateway.harness import request
from tests.known_bugs.clusters import secure
from tests.known_bugs.floods import Flood, Gateways, on_one_core, post_events, unserved

pytestmark = pytest.mark.alone


async def test_a_light_sender_is_served_in_a_flood_of_handshakes(start_cluster, tmp_path):
    cluster = start_cluster()
    secure(cluster, tmp_path)
    gateways, without_token = on_one_core(cluster, tmp_path / "ca.pem"), request("GET", "/v1/status", token=None)
    with Flood([without_token], clients=4000, phases=[(10, 10_000)]).at(gateways):
        failed = await unserved(Gateways(gateways.ports, gateways.ca, "127.0.0.2"), post_events(cluster, 1), 8)
    assert not failed, f"{failed} of 40 requests were not saved within 3 s"
