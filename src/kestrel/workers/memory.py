"""Memory policy for nodes and their workers."""

import asyncio
import contextlib
import ctypes
import os
import time
from pathlib import Path

import psutil
import pyarrow as pa

KEPT_BYTES = 512 * 1024 * 1024
BUFFER_BYTES = 32 * 1024 * 1024
"""A node maps a larger buffer by itself. glibc allows no higher threshold."""
RELEASE_EVERY_S = 30.0
_STEADY_GROWTH, _STEADY_PERIODS = 9 / 8, 10
_BUSY_CORES = 0.15
"""A process that uses this share of a core is not calm."""
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_MMAP_MAX = -1, -3, -4


def keep_freed_memory() -> None:
    """Lets each job reuse the last one's pages. In a virtual machine, faulting in fresh ones is a third of a step."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_MAX, 0)
        mallopt(_M_TRIM_THRESHOLD, KEPT_BYTES)
        pa.set_memory_pool(pa.system_memory_pool())


def keep_freed_buffers() -> None:
    """For a node, which would otherwise hand each turn's buffers back to the kernel, and fault them in again."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, BUFFER_BYTES)
        mallopt(_M_TRIM_THRESHOLD, KEPT_BYTES // 2)


def release_freed_memory() -> None:
    """After work that comes seldom, so that a process does not stay at the largest size that it ever had."""
    pa.default_memory_pool().release_unused()
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)


def heap_bytes(pid: int) -> int:
    """What a process holds that no file backs, or 0 if it has ended."""
    with contextlib.suppress(psutil.Error, OSError):
        memory = psutil.Process(pid).memory_info()
        return int(memory.rss - memory.shared)
    return 0


def volunteer_for_oom_killer(score: int) -> None:
    """Out of memory, the kernel takes this process as larger by so many thousandths of all memory: see proc(5)."""
    with contextlib.suppress(OSError):
        path = Path("/proc/self/oom_score_adj")
        path.write_text(str(min(1000, int(path.read_text()) + score)))


async def release_now_and_then() -> None:
    """For a node, whose rebuilds, recounts and bursts leave gaps in its heap that no threshold reaches.

    Under a steady load it would only fault the same gaps in again, and lose the huge pages around them. So then it
    does that seldom. Its size alone can't tell: that stays the same when a burst ends.
    """
    least, periods = heap_bytes(os.getpid()), 0
    while True:
        used_s = time.process_time()
        await asyncio.sleep(RELEASE_EVERY_S)
        least, periods = min(least, size := heap_bytes(os.getpid())), periods + 1
        is_calm = time.process_time() < used_s + _BUSY_CORES * RELEASE_EVERY_S
        if is_calm or size > _STEADY_GROWTH * least or periods >= _STEADY_PERIODS:
            await asyncio.to_thread(release_freed_memory)
            least, periods = size, 0
