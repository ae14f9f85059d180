"""CPU to receive a message from another node, in ns for each KB: `python experiments/peer_reads.py [--tls]`.

The receiver keeps the last 100 MB, as a log does. Run it with and without `reading_in_place.patch`.
See `journal/touching-payloads-once.md`.
"""

import asyncio
import os
import ssl
import sys
import tempfile
import time
from collections import deque
from pathlib import Path
from types import SimpleNamespace

import uvloop
from msgspec import Struct

from kestrel.bench.tls import certify, files_in
from kestrel.net.rpc import Network
from kestrel.topics import topic
from kestrel.workers.memory import keep_freed_buffers

SIZES, COUNT = (300, 60_000, 400_000, 1_300_000), 600


@topic(1)
class Blob(Struct):
    data: memoryview


async def receive(tls: object, port_pipe: int) -> None:
    network, kept, ended, marks = Network("b", "secret", None, tls), deque(maxlen=80), asyncio.Event(), {}

    def take(sender: str, blob: Blob) -> None:
        kept.append(blob)
        marks.setdefault(len(blob.data), []).append(time.thread_time())
        if not blob.data:
            ended.set()

    network.listen(Blob, take)
    await network.start("127.0.0.1", 0)
    os.write(port_pipe, b"%d" % network.port)
    await ended.wait()
    each = {size: (marks[size][-1] - marks[size][200]) / (len(marks[size]) - 201) for size in SIZES}
    print({size: round(seconds * 1e12 / size) for size, seconds in each.items()}, flush=True)


async def send(tls: object, port: int) -> None:
    async def resolve(name: str) -> str:
        return f"127.0.0.1:{port}"

    network = Network("a", "secret", resolve, tls)
    for size in SIZES:
        for _ in range(COUNT):
            network.send("b", Blob(memoryview(bytes(size))))
            await asyncio.sleep(0.002)
    network.send("b", Blob(memoryview(b"")))
    await asyncio.sleep(0.5)


def main() -> None:
    keep_freed_buffers()
    with tempfile.TemporaryDirectory() as folder:
        certify(Path(folder), ["127.0.0.1"])
        certificate, key = files_in(Path(folder))
        server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.create_default_context(cafile=certificate)
        server.load_cert_chain(certificate, key)
    tls = SimpleNamespace(server_context=lambda: server, client_context=lambda: client) if "--tls" in sys.argv else None
    reading, writing = os.pipe()
    if os.fork():
        uvloop.run(send(tls, int(os.read(reading, 9))))
        os.wait()
    else:
        uvloop.run(receive(tls, writing))


if __name__ == "__main__":
    main()
