"""A write that is pipelined behind a long read is taken to have waited in a stalled node."""

import json
import socket
import time

from tests.cluster import wait_until
from tests.known_bugs.clusters import polls
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import MINUTE, ok, this_minute


@known_bug("a serving process hands over the whole wait as a stall", strict=False)
def test_it_is_carried_out(start_cluster):
    cluster, minute = start_cluster("--partitions", "1"), this_minute()
    wait_until(lambda: ok(polls(cluster, minute, node=0)))
    head = f"HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.admin_token}\r\n"
    read = f"GET /v1/counts?advertiser=a1&from={minute}&to={minute + MINUTE} {head}\r\n"
    body = json.dumps({"kind": "ingest"})
    write = f"POST /v1/tokens {head}Connection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    with socket.create_connection(("127.0.0.1", cluster.port), 60) as connection:
        cluster.pause(1, 2)  # The read now waits for a quorum.
        connection.sendall((read + write).encode())
        time.sleep(2.2)
        cluster.resume(1, 2)
        answers = connection.makefile("rb").read()
    require(b"stalled node" not in answers, answers)
