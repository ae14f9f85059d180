"""Both ends of one message between two `Network`s under TLS, with the caches emptied before each. In microseconds.

Run two checkouts at once on one core. See `journal/cheaper-loops.md`.
"""

import asyncio
import os
import ssl
import tempfile
import time
from pathlib import Path
from statistics import median
from types import SimpleNamespace

import numpy as np
import uvloop
from msgspec import Struct

from kestrel.bench import tls
from kestrel.net.admission import Origin, Unchecked
from kestrel.net.rpc import Network
from kestrel.topics import topic
from kestrel.workers.memory import keep_freed_buffers


@topic(1)
class Note(Struct, array_like=True):
    payload: memoryview


async def main():
    async def resolve(name):
        return f"127.0.0.1:{far.port}"

    keep_freed_buffers()
    Unchecked.origin = Origin(level=7)
    with tempfile.TemporaryDirectory() as folder:
        tls.certify_loopback(Path(folder))
        client, server = tls.client_context(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server.load_cert_chain(*tls.files_in(Path(folder)))
    contexts = SimpleNamespace(client_context=lambda: client, server_context=lambda: server)
    near, far = Network("near", "secret", resolve, contexts), Network("far", "secret", resolve, contexts)
    await far.start("127.0.0.1", 0)
    far.listen(Note, lambda *_: arrived.set_result(time.thread_time()))
    other_work = np.zeros(6 << 20, np.uint8)
    for size in 100, 20_000, 150_000, 600_000:
        note, costs = Note(os.urandom(size)), []
        for _ in range(400):
            other_work += 1
            arrived, began = asyncio.get_running_loop().create_future(), time.thread_time()
            near.send("far", note)
            costs.append(await arrived - began)
        print(f"{size} bytes: {1e6 * median(costs):.0f}")


uvloop.run(main())
