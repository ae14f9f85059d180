"""A node's background process: `python -m kestrel.workers.worker LANE STORE METER`. Jobs come on standard input."""

import ctypes
import gc
import importlib
import os
import signal
import sys
import traceback
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow as pa

from kestrel.archive.lists import read_list
from kestrel.counting.lists import read_lists_with
from kestrel.errors import JobFailed, KestrelError, Unavailable
from kestrel.storage import disk
from kestrel.storage.ranges import STEP_CACHE_BYTES, RangeCache
from kestrel.storage.reader import ColdPath
from kestrel.storage.store import FileStore
from kestrel.storage.writeback import WritebackStore
from kestrel.timeline.files import FileRef
from kestrel.workers import wire
from kestrel.workers.memory import keep_freed_memory, release_freed_memory
from kestrel.workers.meter import publish_traffic
from kestrel.workers.priority import become_idle

NICENESS = {
    "read": 0,
    "stream": 0,
    "rules": 0,
    "step": 5,
    "spend": 5,
    "books": 8,
    "scan": 8,
    "recount": 8,
    "lists": 10,
    "log": 10,
    "compact": 12,
    "audit": 15,
    "replay": 19,
    "breakdown": 19,
}
IDLE_LANES = {"replay": ["slowpath.replay"], "breakdown": ["breakdown.scan", "breakdown.search", "breakdown.render"]}
"""They take only what live work leaves, in equal shares. Each comes with the modules of its jobs."""
STOP_SIGNAL = signal.SIGURG
"""Ignored by default, so it can't end a process that is still starting."""
PR_SET_PDEATHSIG = 1


class _Stopped(BaseException):
    """Unwinds a job whose client has left, as KeyboardInterrupt would."""


class ColdStore(WritebackStore):
    """Keeps what a job reads out of the page cache, so that history doesn't push out what live work needs."""

    def __init__(self, root: str) -> None:
        super().__init__(root)
        self._read: set[Path] = set()

    def need(self, refs: Iterable[FileRef]) -> list[Path]:
        wanted = list(refs)
        paths = super().need(wanted)
        self._read.update(path for path, ref in zip(paths, wanted, strict=True) if ref.kind == "archive")
        return [ColdPath(path) if path in self._read else path for path in paths]

    def end_job(self) -> None:
        super().end_job()
        while self._read:
            try:
                with self._read.pop().open("rb") as file:
                    disk.uncache(file.fileno())
            except FileNotFoundError:
                continue


def load_readers(store: FileStore) -> None:
    """A first job, so that no reader waits for imports, or for a collection that walks through them."""
    for module in "publish", "answers":
        importlib.import_module(f"kestrel.serving.{module}")
    gc.freeze()


def stoppable(store: FileStore, function: Callable[..., Any], *arguments: Any) -> Any:
    """Runs a job that changes nothing, until it ends or `STOP_SIGNAL` arrives."""
    running = False

    def stop(*_: object) -> None:
        nonlocal running
        if running:
            running = False
            raise _Stopped

    signal.signal(STOP_SIGNAL, stop)
    try:
        try:
            running = True
            return function(store, *arguments)
        finally:
            running = False
    except _Stopped:
        raise Unavailable("the job was stopped; try again") from None


def _take_lane(lane: str) -> None:
    # A worker that the pacer has stopped can't notice that its node has died.
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.nice(NICENESS[lane])
    if lane in IDLE_LANES:
        # On a busy machine, these imports would take many seconds afterwards.
        for module in IDLE_LANES[lane]:
            importlib.import_module(f"kestrel.{module}")
        become_idle()
    if lane in ("step", "recount", "compact", *IDLE_LANES):
        keep_freed_memory()
    pa.set_cpu_count(1)
    pa.set_io_thread_count(1)


def _run(store: FileStore, job: list[bytes]) -> tuple[bool, Any]:
    try:
        function, arguments = wire.unpack(job)
        return True, function(store, *arguments)
    except KestrelError as error:
        return False, error
    except OSError as error:
        return False, Unavailable(f"a background job could not use the disk: {error}")
    except Exception as error:
        traceback.print_exc()
        return False, JobFailed(f"a background job failed: {type(error).__name__}: {error}")


def main(lane: str, root: str, meter: str) -> None:
    _take_lane(lane)
    publish_traffic(int(meter))
    store = ColdStore(root) if lane in IDLE_LANES else WritebackStore(root)
    if lane == "step":
        store.ranges = RangeCache(STEP_CACHE_BYTES, waits=False)
    read_lists_with(partial(read_list, store))
    jobs, replies = sys.stdin.buffer, os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    while job := wire.read(jobs):
        replies.writelines(wire.pack(_run(store, job)))
        del job
        replies.flush()
        store.end_job()
        if lane == "compact":
            release_freed_memory()


if __name__ == "__main__":
    main(*sys.argv[1:])
