"""A gateway that slept through the start of a rotation does not call the next secret's tokens wrong."""

import contextlib
import json
import os
import signal
import time

from kestrel.http.tokens import Kind, Tokens
from tests.cluster import event, wait_until
from tests.launch.test_rotation import NEXT, connect, settled
from tests.serving.reading import MINUTE, this_minute


def test_requests_that_waited_for_a_paused_gateway_get_no_401(start_cluster):
    cluster, token = start_cluster("--partitions", "1"), Tokens(NEXT).mint(Kind.INGEST)
    url, body = cluster.gateways[0], [event("e1")]
    pid = json.loads((cluster.dir / "cluster.json").read_text())["nodes"][0]["pid"]
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(connect(url)) for _ in range(8)]
        assert all(settled(each, "/v1/events", cluster.admin_token, body)[0] == 200 for each in connections)
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(11)  # The pause is the fault.
            (cluster.dir / "secret.next").write_text(NEXT)
            for each in connections:
                each.request("POST", "/v1/events", json.dumps(body), {"Authorization": f"Bearer {token}"})
        finally:
            os.kill(pid, signal.SIGCONT)
        assert 401 not in [each.getresponse().status for each in connections]

    def status(token):
        with connect(url) as connection:
            return settled(connection, "/v1/events", token, body)[0]

    wait_until(lambda: status(token) == 200)
    assert status(Tokens("a secret that no node has").mint(Kind.INGEST)) == 401


def test_reads_just_after_a_pause_get_no_401(start_cluster):
    cluster, token = start_cluster("--partitions", "1"), Tokens(NEXT).mint(Kind.ANALYST)
    path = f"/v1/counts?advertiser=a1&from={this_minute()}&to={this_minute() + MINUTE}"

    def read(connection, token):
        connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
        with connection.getresponse() as response:
            response.read()
            return response.status

    with connect(cluster.gateways[0]) as connection:
        wait_until(lambda: [read(connection, cluster.admin_token) for _ in range(5)] == [200] * 5)
        os.kill(cluster.pid(0), signal.SIGSTOP)
        try:
            time.sleep(11)  # The pause is the fault.
            (cluster.dir / "secret.next").write_text(NEXT)
        finally:
            os.kill(cluster.pid(0), signal.SIGCONT)
        while (status := read(connection, token)) != 200:
            assert status == 503
