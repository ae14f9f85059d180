"""CPU for each message between two nodes in one process: both ends, with the system calls."""

import asyncio
import tempfile
import time
from pathlib import Path

import uvloop
from msgspec import Struct

from kestrel.bench import tls
from kestrel.cluster.config import TlsFiles
from kestrel.net.rpc import Network
from kestrel.topics import topic
from kestrel.workers import memory


@topic(1)
class Message(Struct, array_like=True):
    payload: memoryview


async def cost_us(files, size, count):
    async def resolve(_):
        return f"127.0.0.1:{b.port}"

    a, b, arrived = Network("a", "s" * 32, resolve, files), Network("b", "s" * 32, resolve, files), asyncio.Queue()
    b.listen(Message, lambda *_: arrived.put_nowait(0))
    await b.start("127.0.0.1", 0)
    message, best = Message(memoryview(bytes(size))), 1e9
    for _ in range(7):
        began = time.thread_time()
        for _ in range(count):
            a.send("b", message)
            await arrived.get()
        best = min(best, (time.thread_time() - began) / count * 1e6)
    await a.close(), await b.close()
    return best


async def main():
    files = TlsFiles(*(flag.split("=")[1] for flag in tls.certify_loopback(Path(tempfile.mkdtemp()))))
    for size, count in (100, 2000), (100_000, 300), (400_000, 100), (1_500_000, 30):
        plain, secure = await cost_us(None, size, count), await cost_us(files, size, count)
        print(f"{size:9,} bytes: plain {plain:6.1f} us, TLS {secure:6.1f}")


memory.keep_freed_buffers()
uvloop.run(main())
