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
