"""How one of Kestrel's processes starts another, or threads."""

import contextlib
import mmap
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor

_THREAD_BYTES = 16 << 20

children: set[int] = set()
"""The ids of the processes that work for this one."""


def python_module(module: str, *arguments: str) -> list[str]:
    """The working folder stays off the import path, since a file there could shadow a library."""
    return [sys.executable, "-P", "-m", module, *arguments]


def start_child(command: list[str], descriptors: Sequence[int], line: int | None = None) -> subprocess.Popen[bytes]:
    """`line` becomes its standard input and output.

    The event loop's own way forks, which copies a large node's page tables and can deadlock beside threads.
    """
    stdin = subprocess.DEVNULL if line is None else line
    child = subprocess.Popen(command, stdin=stdin, stdout=line, pass_fds=descriptors)
    children.add(child.pid)
    return child


def end_child(child: subprocess.Popen[bytes]) -> None:
    """Kills it, and reaps it without holding up the caller."""
    children.discard(child.pid)
    child.kill()
    _try_to_start(threading.Thread(target=child.wait, daemon=True).start)  # Or else the next `Popen` reaps it.


def _try_to_start(start_thread: Callable[[], None]) -> None:
    """`Thread.start` waits for ever for a thread that finds no memory for its first frame, so room is checked first."""
    with contextlib.suppress(OSError, RuntimeError):
        mmap.mmap(-1, _THREAD_BYTES, mmap.MAP_PRIVATE).close()
        start_thread()


class Threads(ThreadPoolExecutor):
    """A pool that makes do with the threads that it has when the system refuses another."""

    def __init__(self, most: int | None, name: str) -> None:
        super().__init__(most, name)
        super()._adjust_thread_count()

    def _adjust_thread_count(self) -> None:
        if not self._idle_semaphore.acquire(timeout=0) and len(self._threads) < self._max_workers:
            _try_to_start(super()._adjust_thread_count)


def cpu_s(pid: int) -> float:
    """Raises `OSError` once the process has gone."""
    return time.clock_gettime(~pid << 3 | 2)  # The clock that clock_getcpuclockid(3) gives.


class _CpuTime:
    def __init__(self) -> None:
        self._seen: dict[int, float] = {}

    def _since_last(self, ids: Iterable[int], read: Callable[[int], float]) -> float:
        before, self._seen = self._seen, {}
        for each in ids:
            with contextlib.suppress(OSError):
                self._seen[each] = read(each)
        return sum(max(0.0, used_s - before.get(each, 0.0)) for each, used_s in self._seen.items())


class ChildrenTime(_CpuTime):
    """The CPU time of `children`."""

    def since_last(self) -> float:
        return self._since_last(children, cpu_s)


class ThreadsTime(_CpuTime):
    """The CPU time of the other threads that run Python, and so may hold the interpreter's lock."""

    def since_last(self) -> float:
        ids = {thread.native_id for thread in threading.enumerate() if thread.native_id} - {threading.get_native_id()}
        # The clock that pthread_getcpuclockid(3) gives. That may crash on a thread which has just ended.
        return self._since_last(ids, lambda thread: time.clock_gettime(~thread << 3 | 6))
