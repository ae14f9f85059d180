"""Moves a busy process's memory onto huge pages, where the processor finds its objects sooner.

Only stretches that are in use already are moved, so the process hardly grows, and no page fault has to clear 2 MiB.
See `journal/cheaper-loops.md`.
"""

import asyncio
import contextlib
import ctypes
import mmap
import time
from collections.abc import Iterator
from pathlib import Path

EVERY_S = 4.0
BUSY = 0.05
"""A share of a core. A process that uses less has nothing to gain."""
_HUGE_BYTES = 2 << 20
_PAGES = _HUGE_BYTES // mmap.PAGESIZE
_DENSE = 7 / 8
_MOST_S = 0.05
"""Of CPU time for one pass. On a fragmented machine, the kernel may have to move other pages first."""
_MADV_COLLAPSE = 25
"""From Linux 6.1 on. An earlier kernel refuses it, and nothing changes."""
_SETTINGS = Path("/sys/kernel/mm/transparent_hugepage")
_libc = ctypes.CDLL(None)
_libc.madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
_libc.mincore.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_char_p


def are_allowed() -> bool:
    """The kernel would obey even if the machine's operator has turned them off."""
    with contextlib.suppress(OSError):
        is_usual_size = int((_SETTINGS / "hpage_pmd_size").read_text()) == _HUGE_BYTES
        return is_usual_size and "[never]" not in (_SETTINGS / "enabled").read_text()
    return False


def _dense_stretches() -> Iterator[int]:
    """Their addresses. Neither call that takes one changes what is stored there, so an outdated one does no harm.

    The interpreter's objects gain the most, and lie above the heap.
    """
    for line in reversed(Path("/proc/self/maps").read_bytes().splitlines()):
        if line.endswith((b" 00:00 0 ", b" [heap]")) and b" rw-p " in line:
            start, end = (int(each, 16) for each in line.partition(b" ")[0].split(b"-"))
            if not (stretches := range(start + -start % _HUGE_BYTES, end - _HUGE_BYTES + 1, _HUGE_BYTES)):
                continue
            pages = ctypes.create_string_buffer(len(stretches) * _PAGES)
            if _libc.mincore(stretches[0], len(stretches) * _HUGE_BYTES, pages) == 0:
                present = pages.raw
                for number, address in enumerate(stretches):
                    if present.count(1, number * _PAGES, (number + 1) * _PAGES) >= _DENSE * _PAGES:
                        yield address


def gather(most_s: float = _MOST_S) -> None:
    """One at a time, since other threads' page faults wait while the kernel copies."""
    until = time.thread_time() + most_s
    for address in _dense_stretches():
        _libc.madvise(address, _HUGE_BYTES, _MADV_COLLAPSE)
        if time.thread_time() > until:
            return


async def gather_while_busy() -> None:
    while True:
        used_s = time.process_time()
        await asyncio.sleep(EVERY_S)
        if time.process_time() > used_s + BUSY * EVERY_S and are_allowed():
            with contextlib.suppress(OSError, MemoryError, RuntimeError):  # The last, if no thread can be had.
                await asyncio.to_thread(gather)
