"""A steady reader is dropped if it needs longer than the limit to open its TCP window."""

import contextlib
import socket
import time

from kestrel import limits
from kestrel.http.messages import Response
from tests.gateway.conftest import site, web  # noqa: F401
from tests.gateway.harness import request
from tests.known_bugs.expecting import known_bug, require


@known_bug("its reads don't show until its window opens", strict=False)
def test_a_reader_of_a_few_bytes_at_a_time_gets_all(web, site, monkeypatch):  # noqa: F811
    async def large(_):
        return Response(bytes(20 << 20))

    monkeypatch.setattr(limits, "STALLED_READER_S", 2)
    site.api.route("GET", "/v1/large", large)
    client, size = web.connect(), 0
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    assert client.send(request("GET", "/v1/large")).read_head().status == 200
    with contextlib.suppress(ConnectionError):
        for _ in range(100):
            size += len(client.input.read(100))
            time.sleep(0.05)
        size += len(client.input.read((20 << 20) - size))
    require(size == 20 << 20, f"it was cut after {size:,} bytes")
