"""Makes processes short of CPU, or keeps other tests from doing that."""

import contextlib
import os

import psutil

AT_ORDINARY_PRIORITY = """
import os
from kestrel.workers import priority

priority.become_idle = os.nice = lambda *_: None
"""
"""Startup code for nodes whose replays take seconds of CPU. At idle priority, they get only what other tests leave."""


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
