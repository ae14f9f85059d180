"""Ways to make the log's mark durable, in the real `Wal`: `python experiments/second_sync/ways.py FOLDER`.

Entries arrive at random moments, and each waits for its commit. The ways take turns. `--sync-ms` imitates a slow
disk, and with `--queued` its syncs also wait for each other, as under a limit of operations. If FOLDER has a block
device to itself, `--device loop0` counts the requests that reach it. `journal/second-sync.md` has the results.
"""

import argparse
import asyncio
import contextlib
import mmap
import os
import queue
import random
import resource
import statistics
import tempfile
import threading
import time
from pathlib import Path

import uvloop

from kestrel.log.entry import Entry
from kestrel.storage.wal import wal as wals
from kestrel.storage.wal.format import MARK_NAME, pack_mark
from kestrel.storage.wal.writer import Writer

ENTRY_BYTES = 100_000
BLOCK = 4096
DISK = threading.Lock()


def wait_for_disk():
    if ARGS.sync_ms:
        with DISK if ARGS.queued else contextlib.nullcontext():
            time.sleep(ARGS.sync_ms / 1000)


def fdatasync(file, real=os.fdatasync):
    real(file)
    wait_for_disk()


class Dsync(Writer):
    """One write with O_DSYNC, which is what the log does."""

    def _open(self, segment):
        self._end = self._file_bytes  # As on a node that has run for a minute, the file gets its blocks in advance.
        super()._open(segment)

    def _write_mark(self, number, offset):
        super()._write_mark(number, offset)
        wait_for_disk()


class Unsynced(Dsync):
    """Release 0.6.0."""

    def _open_mark(self):
        self._mark = os.open(self._directory / MARK_NAME, os.O_WRONLY | os.O_CREAT)

    def _write_mark(self, number, offset):
        os.pwrite(self._mark, pack_mark(number, offset), 0)


class WriteAndSync(Unsynced):
    def _write_mark(self, number, offset):
        super()._write_mark(number, offset)
        os.fdatasync(self._mark)


class DirectSlots(Dsync):
    """Two slots in turn, with O_DIRECT and O_DSYNC."""

    def _open_mark(self):
        self._mark = os.open(self._directory / MARK_NAME, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC)
        self._block, self._slot = mmap.mmap(-1, BLOCK), 0

    def _write_mark(self, number, offset):
        self._block[:32], self._slot = pack_mark(number, offset), 1 - self._slot
        os.pwrite(self._mark, self._block, self._slot * BLOCK)
        wait_for_disk()


class DsyncBoth(Dsync):
    """The batch is written with RWF_DSYNC too, which saves the call of `fdatasync`."""

    def _commit(self, batch):
        if batch.segment is not self._segment:
            return super()._commit(batch)
        os.pwritev(self._file, batch.buffers, batch.offset, os.RWF_DSYNC)
        wait_for_disk()
        self._end = batch.offset + batch.size
        self._write_mark(batch.segment.number, self._end)
        return self._on_synced(batch, 0.0)


class Overlapped(Dsync):
    """A second thread syncs the mark, while the first may write the next batch."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.marks, self.on_written = queue.SimpleQueue(), None
        threading.Thread(target=self._mark_batches, daemon=True).start()

    def _commit(self, batch):
        if batch.segment is not self._segment:
            self._open(batch.segment)
        self._write(batch)
        os.fdatasync(self._file)
        self._end = batch.offset + batch.size
        self.marks.put(batch)
        self.on_written()

    def _mark_batches(self):
        while batches := [self.marks.get()]:
            batches += [self.marks.get() for _ in range(self.marks.qsize())]
            self._write_mark(batches[-1].segment.number, batches[-1].offset + batches[-1].size)
            for batch in batches:
                self._on_synced(batch, 0.0)


class WithNextBatch(Overlapped):
    """The next batch's sync also covers the mark, which therefore lies in the log's file. Without one it goes alone."""

    def _mark_batches(self):
        pass

    def _run(self):
        unmarked = None
        while (batch := self._queue.get() if not (unmarked and self._queue.empty()) else False) is not None:
            if batch and batch.segment is not self._segment:
                self._open(batch.segment)
            if unmarked:
                os.pwrite(self._file, pack_mark(1, unmarked.offset + unmarked.size), self._file_bytes - BLOCK)
            if batch:
                self._write(batch)
                self.on_written(soon=True)
            os.fdatasync(self._file)
            if unmarked:
                self._on_synced(unmarked, 0.0)
            unmarked = batch


class PipelinedWal(wals.Wal):
    """Takes the next batch without waiting for the mark of the last."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._ends, self._writer.on_written = [], self._written

    def flush(self):
        if self._syncing_since is not None:
            self._flush_again = True
        elif self._tail.batch.size:
            super().flush()
            self._ends.append(self._syncing_ends)

    def _written(self, soon=False):
        if soon:  # The next batch has to be in the queue when this sync ends.
            self._loop.call_soon_threadsafe(self._loop.call_later, max(0, ARGS.sync_ms - 1) / 1000, self._take_next)
        else:
            self._loop.call_soon_threadsafe(self._take_next)

    def _take_next(self):
        self._syncing_since = None
        self.flush()

    def _synced(self, batch, seconds):
        self.syncs += 1
        self._tail.synced(batch)
        for log, run, last in self._ends.pop(0):
            log.mark_synced(run, last)
        self.on_synced()


def device_requests():
    """Writes with data, and flushes. The kernel counts a flush as a write too."""
    fields = Path("/sys/block", ARGS.device, "stat").read_text().split() if ARGS.device else [0] * 17
    return int(fields[4]) - int(fields[15]), int(fields[15])


async def measure(folder, way):
    wals.Writer, chance, payload, arrived, waits = way, random.Random(1), os.urandom(ENTRY_BYTES), [], []

    def on_synced():
        waits.extend(time.perf_counter() - began for began in arrived[len(waits) : log.synced])

    wal = (PipelinedWal if issubclass(way, Overlapped) else wals.Wal)(folder, on_synced)
    log = wal.log(0)
    wal.flush()
    await asyncio.sleep(0.5 + ARGS.sync_ms / 200)
    before, requests, first = resource.getrusage(resource.RUSAGE_SELF), device_requests(), wal.syncs
    for _ in range(ARGS.entries):
        await asyncio.sleep(chance.uniform(0.2, 1.8) / ARGS.rate)
        arrived.append(time.perf_counter())
        log.append(Entry(log.last + 1, 1, 0, True, payload))
        wal.flush()
    while len(waits) < len(arrived):
        await asyncio.sleep(0.05)
    after, commits = resource.getrusage(resource.RUSAGE_SELF), wal.syncs - first
    writes, flushes = ((now - then) / commits for now, then in zip(device_requests(), requests, strict=True))
    wal.close()
    cpu_us = 1e6 * (after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime) / commits
    return 1000 * statistics.mean(waits), cpu_us, (after.ru_nvcsw - before.ru_nvcsw) / commits, writes, flushes


def main():
    os.fdatasync = fdatasync
    found = {way: [] for way in (Unsynced, WriteAndSync, Dsync, DirectSlots, DsyncBoth, Overlapped, WithNextBatch)}
    for _ in range(ARGS.turns):
        for way, runs in found.items():
            with tempfile.TemporaryDirectory(dir=ARGS.folder) as folder:
                runs.append(uvloop.run(measure(folder, way)))
    print("Medians: wait in ms (range); for each commit CPU in us (range), sleeps, writes, flushes")
    for way, runs in found.items():
        waits, cpu, *counts = zip(*runs, strict=True)
        print(
            f"{way.__name__:13} {statistics.median(waits):.2f} ({min(waits):.2f}-{max(waits):.2f})",
            f"{statistics.median(cpu):.0f} ({min(cpu):.0f}-{max(cpu):.0f})",
            *(f"{statistics.median(each):.1f}" for each in counts),
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder")
    parser.add_argument("--rate", type=float, default=30, help="entries a second")
    parser.add_argument("--entries", type=int, default=120)
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--sync-ms", type=float, default=0)
    parser.add_argument("--queued", action="store_true")
    parser.add_argument("--device")
    ARGS = parser.parse_args()
    main()
