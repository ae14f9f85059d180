"""Writes and reads past the page cache. For a file that nobody needs soon, that takes a quarter of the CPU, or less."""

import contextlib
import errno
import fcntl
import mmap
import os
import threading

from kestrel.limits import MIB

ALIGNMENT = 4096
"""Of a direct transfer's offset, size and address."""
_BUFFER_BYTES = MIB
"""The log's next sync may have to wait for this much."""
_HUGE_PAGE = 2 * MIB


class _Aligned(threading.local):
    def __init__(self) -> None:
        memory = mmap.mmap(-1, _HUGE_PAGE, mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):  # The disk then gets one segment and not 256, for half the CPU.
            memory.madvise(mmap.MADV_HUGEPAGE)
        self.buffer = memoryview(memory)[:_BUFFER_BYTES]


_aligned = _Aligned()


def read_direct(descriptor: int, offset: int) -> bytes | memoryview:
    """Up to a MiB, from the disk itself where that is possible. The view is good until this thread's next call."""
    buffer = _aligned.buffer
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        return buffer[: os.preadv(descriptor, [buffer], offset)]
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    return os.pread(descriptor, len(buffer), offset)


def write_direct(descriptor: int, data: memoryview) -> None:
    """What can't be written directly goes through the page cache. The file still needs a sync."""
    buffer = _aligned.buffer
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        while size := min(len(data) // ALIGNMENT * ALIGNMENT, len(buffer)):
            buffer[:size] = data[:size]
            data = data[os.write(descriptor, buffer[:size]) :]
    except OSError as error:
        if error.errno != errno.EINVAL:  # The file system has no direct writes, or none at this offset.
            raise
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    while data:
        data = data[os.write(descriptor, data) :]
