"""How long a log's commit takes while other processes write or delete large files on the same disk.

    python experiments/sync_beside_bulk.py [WAY ...]

Each way has twelve processes write 96 MiB each. See journal/closings-that-dont-show.md.
"""

import ctypes
import fcntl
import mmap
import multiprocessing
import os
import sys
import tempfile
import time

import numpy as np

MIB, WRITERS, SIZE = 1 << 20, 12, 96
sync_range = ctypes.CDLL(None).sync_file_range
sync_range.argtypes = (ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint)


def bulk(folder, number, way):
    path, data = f"{folder}/{number}", mmap.mmap(-1, 2 * MIB, mmap.MAP_PRIVATE)
    data.madvise(mmap.MADV_HUGEPAGE)
    data.write(os.urandom(2 * MIB))
    data = memoryview(data)[:MIB]
    if way == "nothing":
        return time.sleep(2)
    if way == "delete":
        return os.unlink(path)
    if way == "shrink":
        for size in range(SIZE - 4, -1, -4):
            os.truncate(path, size * MIB)
            time.sleep(0.05)
        return os.unlink(path)
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_DIRECT * ("direct" in way))
    turn = os.open(folder, os.O_RDONLY)
    for done in range(1, SIZE + 1):
        if "turns" in way:
            fcntl.flock(turn, fcntl.LOCK_EX)
        os.write(file, data)
        if way == "started" and done % 4 == 0:
            sync_range(file, 0, 0, 2)
        if "awaited" in way:
            sync_range(file, 0, 0, 7)
        if "synced" in way and done % 8 == 0:
            os.fsync(file)
        if "turns" in way:
            fcntl.flock(turn, fcntl.LOCK_UN)
        if "paced" in way:
            time.sleep(0.04)
    os.fsync(file)


def run(folder, way):
    log = os.open(f"{folder}/log", os.O_WRONLY | os.O_CREAT)
    mark = os.open(f"{folder}/mark", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    os.posix_fallocate(log, 0, 64 * MIB)
    others = [multiprocessing.Process(target=bulk, args=(folder, n, way)) for n in range(WRITERS)]
    start, waits = time.monotonic(), []
    for each in others:
        each.start()
    while any(each.is_alive() for each in others):
        began = time.monotonic()
        os.write(log, bytes(100_000))
        os.fdatasync(log)
        os.pwrite(mark, bytes(32), 0)
        waits.append(1000 * (time.monotonic() - began))
        time.sleep(0.02)
    took = time.monotonic() - start
    commits = f"commits, ms: median {np.median(waits):.0f}, longest {max(waits):.0f}"
    print(f"{way:22} {took:5.2f} s, {WRITERS * SIZE / took:5.0f} MiB/s; {commits}")


WAYS = "nothing started direct+synced awaited direct awaited+turns direct+synced+turns direct+paced"
with tempfile.TemporaryDirectory() as folder:
    for n, way in enumerate(sys.argv[1:] or WAYS.split()):
        run(folder, way)
        if way != "nothing":
            run(folder, "shrink" if n % 2 else "delete")
