"""A connection's requests don't keep their order."""

import contextlib
import json

from tests.cluster import event
from tests.gateway.harness import Client, request
from tests.known_bugs.clusters import polls
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import ok, this_minute


@known_bug("a small request passes a large one", strict=False)
def test_the_first_request_of_a_connection_is_logged_first(start_cluster):
    cluster, minute = start_cluster("--partitions", "1"), this_minute()
    for advertiser in "a1", "a2", "a3", "a4", "a5":
        first, second = (event("x", advertiser, campaign, time=minute) for campaign in ("first", "second"))
        large = [first, *(event(f"f{n}", advertiser) for n in range(13_000))]
        with contextlib.closing(Client(cluster.port)) as client:
            bodies = ("\n".join(map(json.dumps, events)).encode() for events in (large, [second]))
            client.send(b"".join(request("POST", "/v1/events", body, cluster.admin_token) for body in bodies))
            statuses = {client.read().status for _ in range(2)}
        assert statuses <= {200, 429, 503}
        if statuses == {200}:
            (window,) = ok(polls(cluster, minute, advertiser))["windows"]
            require("first" in window["campaigns"], "the second request's copy of the id was counted")
