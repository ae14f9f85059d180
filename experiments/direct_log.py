"""A busy log with and without the page cache: `python experiments/direct_log.py [KB in a commit]`.

Six partitions write 256 MiB, one is read as by a step, and the log is recovered. See `journal/direct-log.md`.
"""

import asyncio
import os
import sys
import tempfile
import time
from collections import deque

from kestrel.log.entry import Entry
from kestrel.storage.wal import Wal, read_located
from kestrel.storage.wal import wal as module
from kestrel.workers.memory import keep_freed_buffers

TOTAL = 256 << 20


async def run(direct: bool, commit_bytes: int) -> None:
    module.BUSY_FILE_BYTES = 0 if direct else 2**62
    payload, synced = os.urandom(commit_bytes // 6), asyncio.Event()

    async def commit() -> None:
        for log in map(wal.log, range(6)):
            log.append(Entry(log.last + 1, 1, 0, True, payload))
        synced.clear()
        wal.flush()
        await synced.wait()

    with tempfile.TemporaryDirectory() as folder:
        wal = Wal(folder, synced.set)
        while wal.size < module.FILE_BYTES:
            await commit()
        first, commits, cpu, wall = wal.log(0).last, TOTAL // commit_bytes, time.process_time(), time.monotonic()
        for _ in range(commits):
            await commit()
        write_ns, commit_ms = (time.process_time() - cpu) * 1e12 / TOTAL, (time.monotonic() - wall) * 1e3 / commits
        cpu, wall = time.process_time(), time.monotonic()
        deque(read_located(wal.log(0).locate(first, wal.log(0).last)), 0)
        read_ns, read_ms = (time.process_time() - cpu) * 6e12 / TOTAL, (time.monotonic() - wall) * 1e3
        wal.close()
        wall = time.monotonic()
        Wal(folder, print).close()
        print(
            f"{'direct' if direct else 'cached'}: write {write_ns:.0f} ns/KB, {commit_ms:.2f} ms a commit;",
            f"read {read_ns:.0f} ns/KB, {read_ms:.0f} ms; recovery {time.monotonic() - wall:.2f} s",
        )


if __name__ == "__main__":
    keep_freed_buffers()
    for each in (False, True) * 3:
        asyncio.run(run(each, 1000 * int(sys.argv[1] if sys.argv[1:] else 1000)))
