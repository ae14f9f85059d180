"""What one durable write costs its process, by how it is made: `python experiments/log_writes.py FOLDER`.

The ways take turns, with a sleep before each write, since a process that has slept runs several times slower.
`journal/log-writer.md` has the results.
"""

import mmap
import os
import statistics
import sys
import tempfile
import time

ROUNDS = 150
PAUSE_S = 0.01
BLOCK = 4096


def opened(folder, flags, size, prepare):
    _, path = tempfile.mkstemp(dir=folder)
    with open(path, "wb") as file:
        if prepare == "fallocate":
            os.posix_fallocate(file.fileno(), 0, size)
        elif prepare == "zeros":
            file.write(bytes(size))
        elif prepare == "cached":
            for _ in range(ROUNDS):
                os.write(file.fileno(), bytes(size // ROUNDS))
        file.flush()
        os.fsync(file.fileno())
        if prepare != "cached":
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return os.open(path, os.O_WRONLY | flags)


def ways(folder, size):
    payload, aligned, total = os.urandom(size), mmap.mmap(-1, size), size * ROUNDS
    mark = opened(folder, 0, BLOCK, "zeros")

    def buffered(flags, prepare, extras=False):
        file = opened(folder, flags, total, prepare)

        def write(offset):
            os.pwritev(file, [payload], offset)
            if not flags:
                os.fdatasync(file)
            if extras:
                os.pwrite(mark, bytes(32), 0)
                os.fstat(file)

        return write

    def direct(prepare):
        file = opened(folder, os.O_DIRECT | os.O_DSYNC, total, prepare)

        def write(offset):
            aligned[:] = payload
            os.pwrite(file, aligned, offset)

        return write

    return {
        "append, fdatasync, mark, fstat": buffered(0, None, extras=True),
        "append, fdatasync": buffered(0, None),
        "append with O_DSYNC": buffered(os.O_DSYNC, None),
        "O_DSYNC after fallocate": buffered(os.O_DSYNC, "fallocate"),
        "O_DSYNC over old bytes": buffered(os.O_DSYNC, "zeros"),
        "O_DSYNC over cached bytes": buffered(os.O_DSYNC, "cached"),
        "O_DIRECT append": direct(None),
        "O_DIRECT after fallocate": direct("fallocate"),
        "O_DIRECT over old bytes": direct("zeros"),
    }


def main(parent):
    for size in BLOCK, 50 * BLOCK:
        with tempfile.TemporaryDirectory(dir=parent) as folder:
            writers = ways(folder, size)
            cpu, wall = ({name: [] for name in writers} for _ in range(2))
            for offset in range(0, size * ROUNDS, size):
                for name, write in writers.items():
                    time.sleep(PAUSE_S)
                    began, used = time.perf_counter(), time.thread_time()
                    write(offset)
                    cpu[name].append(time.thread_time() - used)
                    wall[name].append(time.perf_counter() - began)
        print(f"{size} bytes: mean CPU and median wait, in microseconds")
        for name in writers:
            print(f"  {name:32} {1e6 * statistics.mean(cpu[name]):6.0f} {1e6 * statistics.median(wall[name]):6.0f}")


if __name__ == "__main__":
    main(sys.argv[1])
