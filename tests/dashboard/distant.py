"""The way from a distant browser to a gateway: a link with latency, and then nginx, with TLS and a path."""

import asyncio
import contextlib
import os
import shutil
import socket
import subprocess
import threading
from types import SimpleNamespace

from tests.cluster import Ports, wait_until
from tests.docs.test_shippers import NGINX, UNPACKED
from tests.launch.certificates import make_certificates

PREFIX = "/ads/counts"
_SERVER = """
server {{
    listen 127.0.0.1:{port} ssl; ssl_certificate {cert}; ssl_certificate_key {key}; ssl_protocols TLSv1.3;
    location {prefix}/ {{ proxy_pass {gateway}/; proxy_http_version 1.1; proxy_buffering off; }}
}}
"""


@contextlib.contextmanager
def distant(gateway, folder, round_trip_s=0.1):
    """Yields a stand-in for the cluster, for `visit`. By default nginx names the gateway itself as the host."""
    with contextlib.ExitStack() as stack:
        stack.callback((ports := Ports(1)).release)
        server = _SERVER.format(port=ports.first, prefix=PREFIX, gateway=gateway, **make_certificates(folder))
        (settings := folder / "nginx.conf").write_text(NGINX % server)
        program = shutil.which("nginx", path=f"{UNPACKED}/usr/sbin:{os.environ['PATH']}")
        nginx = stack.enter_context(subprocess.Popen([program, "-e", "stderr", "-p", folder, "-c", settings]))
        stack.callback(nginx.kill)
        wait_until(lambda: socket.create_connection(("127.0.0.1", ports.first)), "nginx").close()
        port = stack.enter_context(_delayed(ports.first, round_trip_s / 2))
        yield SimpleNamespace(gateways=[f"https://127.0.0.1:{port}{PREFIX}"])


@contextlib.contextmanager
def _delayed(port, one_way_s):
    loop, ended = asyncio.new_event_loop(), asyncio.Event()

    async def carry(reader, writer):
        on_the_way = asyncio.Queue()

        async def deliver():
            with contextlib.closing(writer):
                while item := await on_the_way.get():
                    await asyncio.sleep(item[0] - loop.time())
                    writer.write(item[1])

        delivery = asyncio.create_task(deliver())
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                on_the_way.put_nowait((loop.time() + one_way_s, data))
        on_the_way.put_nowait(None)
        await delivery

    async def connect(from_browser, to_browser):
        with contextlib.suppress(asyncio.CancelledError), contextlib.closing(to_browser):
            await asyncio.sleep(2 * one_way_s)  # TCP's handshake.
            from_server, to_server = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(carry(from_browser, to_server), carry(from_server, to_browser))

    async def serve():
        with contextlib.closing(await asyncio.start_server(connect, sock=listener)):
            await ended.wait()

    def run():
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(serve())

    listener = socket.create_server(("127.0.0.1", 0))
    (thread := threading.Thread(target=run)).start()
    try:
        yield listener.getsockname()[1]
    finally:
        loop.call_soon_threadsafe(ended.set)
        thread.join()
