"""Under TLS, old stream messages say that they are fresh."""

import contextlib
import re
import select
import time

from kestrel.times import now_ms, parse_time
from tests.cluster import wait_until
from tests.gateway.harness import Client, request
from tests.known_bugs.clusters import secure, with_startup_code
from tests.known_bugs.expecting import known_bug, require

SLOW_RELAY = """
import os, ssl, sys, time
def send(*arguments, real=ssl.SSLSocket.send):
    if os.path.exists(os.environ["OVERLOADED"]):
        end = time.monotonic() + 0.002
        while time.monotonic() < end:  # A relay that doesn't compute is replaced as hung.
            pass
        time.sleep(0.05)
    return real(*arguments)
if "relay_process" in " ".join(sys.orig_argv):
    ssl.SSLSocket.send = send
"""


@known_bug("messages age in the relay after they are stamped", strict=False)
def test_messages_that_waited_in_the_relay_are_not_called_fresh(start_cluster, tmp_path):
    cluster, flag = start_cluster("--partitions", "1"), tmp_path / "overloaded"
    context = secure(cluster, tmp_path, with_startup_code(tmp_path, SLOW_RELAY) | {"OVERLOADED": str(flag)})
    poller, streams, ages = select.poll(), {}, []

    def drain():
        """The times that the waiting messages call fresh."""
        data = b""
        for descriptor, _ in poller.poll(0):
            with contextlib.suppress(OSError):
                while piece := streams[descriptor].recv(1 << 16):
                    data += piece
        return [parse_time(text) for text in re.findall('"as_of":"([^"]+)","stale":false', data.decode())]

    with contextlib.ExitStack() as cleanup:
        for number in range(120):
            client = cleanup.enter_context(contextlib.closing(Client(cluster.port, context)))
            client.send(request("GET", f"/v1/counts/stream?advertiser=a{number}", token=cluster.admin_token))
            client.socket.setblocking(False)
            streams[client.socket.fileno()] = client.socket
            poller.register(client.socket, select.POLLIN)
        wait_until(drain, "fresh messages")
        flag.touch()
        cleanup.callback(flag.unlink)
        # An age counts until the sockets were last seen empty, so a slow test can only make it look smaller.
        empty_at, end = 0, now_ms() + 8000
        while (looked_at := now_ms()) < end:
            ages += [empty_at - as_of for as_of in drain()]
            empty_at = looked_at
            time.sleep(0.05)
    old = [age for age in ages if age > 3200]
    require(not old, f"{len(old)} messages said stale=false at ages of up to {max(ages, default=0)} ms")
