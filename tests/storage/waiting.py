"""Small things that the storage tests share."""

import asyncio


async def until(condition, timeout=60.0, pause=0.002):
    async with asyncio.timeout(timeout):
        while not condition():
            await asyncio.sleep(pause)


async def settle(wal):
    wal.flush()
    await until(lambda: not wal.unsynced_bytes, pause=0)


def flip(path, offset, bit=0):
    with path.open("r+b") as file:
        file.seek(offset % path.stat().st_size)
        byte = file.read(1)[0]
        file.seek(-1, 1)
        file.write(bytes([byte ^ 1 << bit]))
