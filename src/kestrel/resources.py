"""The memory and cores that this process may use: the machine's, or less if a control group limits them."""

import contextlib
import ctypes
import math
import os
import threading
import time
from collections.abc import Iterator
from functools import cache
from pathlib import Path

import psutil

_MEMORY_FILES = (
    ("memory.max", "memory.current", ""),
    ("memory.high", "memory.current", ""),  # Above it, the kernel throttles the group almost to a standstill.
    ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),  # Version 1 of control groups
)
"""A limit, the usage that it applies to, and the prefix of the figures that include child groups."""
_MFD_CLOEXEC = 1
_libc = ctypes.CDLL(None, use_errno=True)


def free_memory(root: Path = Path("/")) -> int:
    """The page cache counts as free, since the kernel gives it up first."""
    free = psutil.virtual_memory().available
    for group in _groups(root, "memory"):
        for limit, usage, prefix in _MEMORY_FILES:
            # A group without a limit lacks the file, or says "max".
            with contextlib.suppress(OSError, ValueError):
                room = int((group / limit).read_text()) - int((group / usage).read_text())
                if room < free:
                    figures = dict(line.split() for line in (group / "memory.stat").read_text().splitlines())
                    cached = sum(int(figures.get(prefix + name, 0)) for name in ("active_file", "inactive_file"))
                    free = min(free, room + cached)
    return max(0, free)


def total_memory(root: Path = Path("/")) -> int:
    total = psutil.virtual_memory().total
    for group in _groups(root, "memory"):
        for limit, _, _ in _MEMORY_FILES:
            with contextlib.suppress(OSError, ValueError):
                total = min(total, int((group / limit).read_text()))
    return total


def memory_file(name: str) -> int:
    """The descriptor of a new file in memory. Pythons built for an old libc, like conda's, lack `os.memfd_create`."""
    if (descriptor := int(_libc.memfd_create(name.encode(), _MFD_CLOEXEC))) < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return descriptor


def cores(root: Path = Path("/")) -> int:
    count = len(os.sched_getaffinity(0))
    for group in _groups(root, "cpu"):
        for names in ("cpu.max",), ("cpu.cfs_quota_us", "cpu.cfs_period_us"):
            with contextlib.suppress(OSError, ValueError):
                quota, period = (int(word) for name in names for word in (group / name).read_text().split())
                if quota > 0:
                    count = min(count, math.ceil(quota / period))
    return count


def runnable_s() -> float:
    """For how long this thread has run, or waited for a core."""
    return time.thread_time() + waited_s()


def waited_s() -> float:
    """For how long this thread has waited for a core, or 0 without the kernel's figures."""
    with contextlib.suppress(OSError):
        return int(os.pread(_schedule_figures(threading.get_native_id()), 128, 0).split()[1]) / 1e9
    return 0.0


@cache
def _schedule_figures(thread: int) -> int:
    """Kept open, since opening it costs ten times as much as reading it."""
    return os.open(f"/proc/self/task/{thread}/schedstat", os.O_RDONLY)


def _groups(root: Path, controller: str) -> Iterator[Path]:
    """This process's group and all above it. A container sees its own at the top, whatever its path is."""
    with contextlib.suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if not controllers or controller in controllers.split(","):
                top, own = root / "sys/fs/cgroup" / (controllers and controller), Path(path.lstrip("/"))
                yield from (top / group for group in (own, *own.parents))
