"""A node's background processes. `python -m kestrel.workers.worker` is their fork server, and becomes each of them."""

import contextlib
import gc
import importlib
import os
import signal
import sys
import traceback
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from types import FrameType
from typing import IO, Any

if __name__ == "__main__":
    # Arrow's Parquet writer ignores `set_memory_pool`, and its own allocator would keep 30 MB in each process.
    os.environ.setdefault("ARROW_DEFAULT_MEMORY_POOL", "system")

import pyarrow as pa

from kestrel.archive.index import index_name
from kestrel.archive.lists import read_list
from kestrel.counting.lists import read_lists_with
from kestrel.counting.threads import plugin_threads
from kestrel.errors import JobFailed, JobKilled, KestrelError, Unavailable
from kestrel.shortage import find_shortage
from kestrel.storage import disk
from kestrel.storage.ranges import STEP_CACHE_BYTES, RangeCache
from kestrel.storage.reader import ColdPath
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.workers import wire
from kestrel.workers.forking import end_with_parent, serve_forks
from kestrel.workers.memory import keep_freed_memory, release_freed_memory, volunteer_for_oom_killer
from kestrel.workers.meter import publish_traffic
from kestrel.workers.priority import become_idle
from kestrel.workers.ranges import RangeLine

NICENESS = {
    "read": 0,
    "stream": 0,
    "rules": 0,
    "rounds": 0,
    "ids": 0,
    "series": 2,
    "scan": 2,
    "step": 5,
    "spend": 5,
    "books": 8,
    "closing": 8,
    "recount": 8,
    "lists": 10,
    "log": 10,
    "compact": 12,
    "audit": 15,
    "replay": 19,
    "breakdown": 19,
}
IDLE_LANES = ("replay", "breakdown")
"""They take only what live work leaves, in equal shares."""
BACKGROUND_LANES = ("compact", "audit", *IDLE_LANES)
"""Nothing live waits for their jobs."""
PRELOADED = ("kestrel.node.node", "pyarrow.parquet")
"""The first imports the module of every job. A plugin's is imported only by a worker that needs it."""
STOP_SIGNAL = signal.SIGURG
"""Ignored by default, so it can't end a process that is still starting."""


class _Stopped(BaseException):
    """Unwinds a job whose client has left, as KeyboardInterrupt would."""


class JobStore(FileStore):
    """Knows which files the present job has begun."""

    def __init__(self, root: str) -> None:
        super().__init__(root)
        self._names: list[str] = []

    def new(self, partition: int, suffix: str) -> tuple[str, Path]:
        name, path = super().new(partition, suffix)
        self._names.append(name)
        return name, path

    def discard_output(self) -> None:
        """Of a failed job. Nobody has heard of its files, and each retry would add more until they are collected."""
        for name in *self._names, *map(index_name, self._names):
            with contextlib.suppress(OSError):
                self.path(name).unlink()

    def end_job(self) -> None:
        self._names.clear()


class ColdStore(JobStore):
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
            with contextlib.suppress(OSError), self._read.pop().open("rb") as file:
                disk.uncache(file.fileno())


def idle(store: FileStore) -> None:
    """A job that only starts its process."""


def release(store: FileStore) -> None:
    """A job that returns what earlier ones have freed."""
    release_freed_memory()


def stoppable(store: FileStore, function: Callable[..., Any], *arguments: Any) -> Any:
    """Runs a job that changes nothing, until it ends or `STOP_SIGNAL` arrives."""
    running = False

    def stop(_: int, frame: FrameType | None) -> None:
        nonlocal running
        if running and not _is_importing(frame):
            running = False
            raise _Stopped

    def ignore(unraisable: "sys.UnraisableHookArgs") -> None:
        """No exception leaves a finalizer, so the job goes on until the next signal."""
        nonlocal running
        if unraisable.exc_type is _Stopped:
            running = True
        else:
            sys.__unraisablehook__(unraisable)

    signal.signal(STOP_SIGNAL, stop)
    sys.unraisablehook = ignore
    try:
        try:
            running = True
            return function(store, *arguments)
        finally:
            running = False
    except _Stopped:
        raise Unavailable("the job was stopped; try again") from None


def _is_importing(frame: FrameType | None) -> bool:
    """A module whose import was broken off may never work in this process."""
    return any(each.f_code.co_filename.startswith("<frozen importlib") for each, _ in traceback.walk_stack(frame))


def _take_lane(lane: str) -> None:
    os.nice(NICENESS[lane])
    if lane in IDLE_LANES:
        become_idle()
    volunteer_for_oom_killer(1000 if lane in BACKGROUND_LANES else 500)
    if lane in ("step", "closing", "recount", *BACKGROUND_LANES):
        keep_freed_memory()
    pa.set_cpu_count(1)
    pa.set_io_thread_count(1)


def _run(store: FileStore, job: list[bytes]) -> tuple[bool, Any]:
    try:
        function, arguments = wire.unpack(job)
        return True, function(store, *arguments)
    except KestrelError as error:
        return False, error
    except Exception as error:
        if shortage := find_shortage(error):
            kind = JobKilled if isinstance(shortage, MemoryError) else Unavailable
            return False, kind(f"a background job lacked memory, threads or descriptors: {error!r}")
        if isinstance(error, OSError):
            return False, Unavailable(f"a background job could not use the disk: {error}")
        traceback.print_exc()
        return False, JobFailed(f"a background job failed: {type(error).__name__}: {error}")


def main(root: str, requests: str) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.dup2(2, 1)
    for module in PRELOADED:
        importlib.import_module(module)
    gc.freeze()  # A collection would write to every object, and so copy the pages that the workers share.
    lane, (line, meter, ranges) = serve_forks(int(requests))
    with open(line, "rb") as jobs, open(line, "wb", closefd=False) as replies:
        # The first job comes once the node has adopted this process. One that the pacer stops can't see its node die.
        jobs.peek()
        end_with_parent()
        _take_lane(lane)
        publish_traffic(meter)
        _serve(lane, root, jobs, replies, RangeLine(ranges))


def _serve(lane: str, root: str, jobs: IO[bytes], replies: IO[bytes], ranges: RangeLine) -> None:
    store = ColdStore(root) if lane in IDLE_LANES else JobStore(root)
    if lane == "step":
        store.ranges = RangeCache(STEP_CACHE_BYTES, waits=False)
    if lane == "ids":  # Each job needs three columns of a few row groups.
        store.ranges.whole_bytes = 0
    store.ranges.from_holders = ranges.read
    read_lists_with(partial(read_list, store))
    while job := wire.read(jobs):
        succeeded, value = _run(store, job)
        if not succeeded:
            store.discard_output()
        replies.writelines(wire.pack_reply((succeeded, value)))
        del job, value
        replies.flush()
        store.end_job()
        plugin_threads.end_job()
        if lane == "compact":
            release_freed_memory()


if __name__ == "__main__":
    main(*sys.argv[2:])
