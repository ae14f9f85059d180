"""A TLS connection that is given up while it opens, as when a request to etcd times out, ends in order."""

import asyncio
import contextlib
import socket
from unittest.mock import Mock

import pytest

from kestrel.cluster.config import TlsFiles
from kestrel.net.certificates import Certificates
from kestrel.net.loop import Loop
from tests.launch.certificates import make_certificates


@pytest.mark.parametrize("cancelled_at", range(8))
@pytest.mark.parametrize("server_is_quick", [False, True])
def test_it_is_given_up_in_any_iteration(tmp_path, cancelled_at, server_is_quick):
    async def scene():
        loop, errors, protocol = asyncio.get_running_loop(), [], Mock(asyncio.Protocol)
        loop.set_exception_handler(lambda _, context: errors.append(context))
        options = {"sock": near, "ssl": certificates.client_context(), "server_hostname": "127.0.0.1"}
        opening = asyncio.create_task(loop.create_connection(lambda: protocol, **options))
        for iteration in range(40):
            await asyncio.sleep(0)
            if server_is_quick:
                with contextlib.suppress(OSError):
                    server.do_handshake()
            if iteration == cancelled_at and not opening.cancel():
                opening.result()[0].abort()
        assert not errors
        assert protocol.connection_made.call_count == protocol.connection_lost.call_count
        assert opening.done() and near.fileno() < 0

    certificates = Certificates(TlsFiles(**make_certificates(tmp_path)), "127.0.0.1")
    near, far = socket.socketpair()
    far.setblocking(False)
    server = certificates.server_context().wrap_socket(far, server_side=True, do_handshake_on_connect=False)
    with near, server, asyncio.Runner(loop_factory=Loop) as runner:
        runner.run(scene())
