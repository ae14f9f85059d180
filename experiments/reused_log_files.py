"""What twelve logs' commits wait for on one disk, if their old files are kept, deleted in slices, or used again.

python experiments/reused_log_files.py FOLDER [MEGABYTES_A_SECOND]
"""

import ctypes
import mmap
import multiprocessing
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from kestrel.storage.deleting import delete

FILE, SECONDS, LOGS, COMMITS_PER_S, ZERO_RANGE = 64 << 20, 16, 12, 20, 0x10
fallocate = ctypes.CDLL(None).fallocate
fallocate.argtypes = (ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64)


def write_log(folder: Path, way: str, size: int) -> list[float]:
    folder.mkdir()
    data, mark, waits = mmap.mmap(-1, size), os.open(folder / "mark", os.O_WRONLY | os.O_CREAT | os.O_DSYNC), []
    data.write(os.urandom(size))
    offset, number, began = FILE, 0, time.monotonic()
    while (now := time.monotonic()) < began + SECONDS:
        if offset + size > FILE:
            offset, number = 0, number + 1
            old, new = folder / str(number - 2), folder / str(number)
            if way in ("reused", "zeroed") and old.exists():
                old.rename(new)
            elif way == "deleted":
                delete(old)
            file = os.open(new, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
            assert not fallocate(file, ZERO_RANGE * (way == "zeroed"), 0, FILE)
        offset += os.pwrite(file, data, offset)
        os.fdatasync(file)
        os.pwrite(mark, bytes(32), 0)
        if offset + size > FILE:
            os.close(file)
        waits += [time.monotonic() - now] * (now > began + 5)
        time.sleep(max(0.0, now + 1 / COMMITS_PER_S - time.monotonic()))
    return waits


if __name__ == "__main__":
    size = int(float([*sys.argv, 450][2]) * 1e6 / LOGS / COMMITS_PER_S) // 4096 * 4096
    for way in ("deleted", "reused", "zeroed", "kept") * 2:
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder, multiprocessing.Pool(LOGS) as pool:
            logs = pool.starmap(write_log, [(Path(folder, str(n)), way, size) for n in range(LOGS)])
        print(way, "median, p90, p99, longest in ms:", np.quantile(np.concatenate(logs), (0.5, 0.9, 0.99, 1)) * 1e3)
