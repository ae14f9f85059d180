"""What a round of appends and one group commit costs a node: `python experiments/log_rounds.py FOLDER`.

Run two checkouts at the same time to compare them. The loop also does some work after each flush, as a node's does,
so that the threads compete for Python's lock. With `--saturated` it is never idle for long, and only the waits
mean anything. `journal/log-writer.md` has the results.
"""

import asyncio
import os
import resource
import statistics
import sys
import tempfile
import time

import uvloop

from kestrel.log.entry import Entry, Snapshot
from kestrel.storage.wal import Wal, space

PARTITIONS = 3
PAUSE_S = 0.015
ROUNDS = 400
FILE_BYTES = 16 << 20
space.READER_GRACE_S = 0.1


def keep_busy(loop, null):
    """Works for 4 ms in every 5, mostly without giving up the lock, like a saturated node."""
    until = time.perf_counter() + 0.004
    while time.perf_counter() < until:
        sum(range(20_000))
        os.write(null, b"x")
    loop.call_later(0.001, keep_busy, loop, null)


def other_work(null):
    """Returns its own CPU time. Like a loop that serves sockets, it gives up the lock at every system call."""
    began = time.thread_time()
    for _ in range(40):
        sum(range(2000))
        os.write(null, b"x")
    return time.thread_time() - began


async def measure(folder, entry_bytes):
    synced, payload, null = asyncio.Event(), os.urandom(entry_bytes), os.open(os.devnull, os.O_WRONLY)
    wal = Wal(folder, synced.set, FILE_BYTES)
    logs = [wal.log(number) for number in range(PARTITIONS)]
    if "--saturated" in sys.argv:
        sys.setswitchinterval(0.0005)
        keep_busy(asyncio.get_running_loop(), null)
    for _ in "warming up", "measuring":
        waits, other_s, before = [], 0.0, resource.getrusage(resource.RUSAGE_SELF)
        for number in range(ROUNDS):
            await asyncio.sleep(PAUSE_S)
            began = time.perf_counter()
            for log in logs:
                log.append(Entry(log.last + 1, 1, 0, True, payload))
                if number % 200 == 199:
                    log.checkpoint(Snapshot(log.last, 0, b""))
            wal.flush()
            other_s += other_work(null)
            await synced.wait()
            synced.clear()
            waits.append(time.perf_counter() - began)
    after = resource.getrusage(resource.RUSAGE_SELF)
    wal.close()
    cpu_us = 1e6 * (after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime - other_s) / ROUNDS
    switches, wait_us = (after.ru_nvcsw - before.ru_nvcsw) / ROUNDS, 1e6 * statistics.mean(waits)
    print(f"{PARTITIONS * entry_bytes:7} bytes: CPU {cpu_us:.0f} us, mean wait {wait_us:.0f} us, {switches:.1f} sleeps")


for size in 500, 66_000:
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as temporary:
        uvloop.run(measure(temporary, size))
