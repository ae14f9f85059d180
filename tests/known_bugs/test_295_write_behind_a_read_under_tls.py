"""Under TLS, a write without a version is refused behind a long read, though its client still waits."""

import contextlib
import json
import time

import psutil

from kestrel.http.preconditions import ABANDONED_S
from kestrel.times import now_ms
from tests.cluster import wait_until
from tests.gateway.harness import Client, request
from tests.gateway.test_late_writes import DOLLARS, RATES
from tests.gateway.test_pipelined_writes import without_advice  # noqa: F401
from tests.known_bugs.clusters import paused, secure
from tests.known_bugs.expecting import known_bug, require


@known_bug("a gateway can't tell whether a relay hides that the client has left")
def test_it_is_carried_out(start_cluster, tmp_path):
    cluster, minute = start_cluster("--partitions", "1"), now_ms() // 60_000 * 60_000
    context = secure(cluster, tmp_path)
    poll = request("GET", f"/v1/counts?advertiser=a1&from={minute}&to={minute + 60_000}", token=cluster.admin_token)
    price = request("PUT", RATES, json.dumps(DOLLARS).encode(), cluster.admin_token)
    with contextlib.closing(Client(cluster.port, context)) as client:
        wait_until(lambda: client.send(poll).read().status == 200, "a poll")
        with paused([psutil.Process(cluster.pid(node)) for node in (1, 2)]):
            client.send(poll + price)
            time.sleep(2 * ABANDONED_S)
        client.read()
        answer = client.read()
    require(b"stalled node" not in answer.body, answer.body)
