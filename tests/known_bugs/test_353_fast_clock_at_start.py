"""A gateway that has not yet heard two peers' clocks ends tokens by its own, and a 401 is final for clients."""

import contextlib

from tests.backup.story import HOUR
from tests.cluster import event, wait_until
from tests.known_bugs.expecting import known_bug, require
from tests.node.test_wrong_clocks import Clock


@known_bug("without bounds from two peers, a gateway goes by its own clock")
def test_one_fast_clock_ends_no_token_while_a_peer_is_down(start_cluster, tmp_path):
    cluster = start_cluster("--partitions", "1")
    token = cluster.post("/v1/tokens", {"kind": "ingest", "expires_in": "1h"}).json()["token"]
    (clock := Clock(tmp_path / "clock")).set(2 * HOUR)
    cluster.kill(2)
    cluster.restart(0, env=clock.env)

    def status():
        with contextlib.suppress(OSError):
            return cluster.post("/v1/events", [event("e")], node=0, token=token).status

    require(wait_until(status, "an answer", 60) != 401, "a token that is good for an hour has expired")
