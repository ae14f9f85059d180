"""Makes processes short of CPU."""

import contextlib
import os

import psutil


def confine(pid, cores):
    """With all its threads and children."""
    for process in (root := psutil.Process(pid)), *root.children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)


def set_one_aside():
    """Returns a core that this thread, and what it starts from now on, leaves to others until the test ends."""
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others or {core})
    return core
