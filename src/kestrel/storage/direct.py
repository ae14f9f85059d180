"""Writes and reads past the page cache. For a file that nobody needs soon, that takes a quarter of the CPU, or less."""

import contextlib
import errno
import fcntl
import mmap
import os
import threading
from collections.abc import Iterable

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


def append_direct(descriptor: int, size: int, last_block: bytes, pieces: Iterable[bytes | memoryview]) -> bytes | None:
    """Adds to the first `size` bytes of a file. Returns the next `last_block`, or None if direct writes don't work.

    `last_block` is what the file holds of its last, partial block. The whole block is written again, as the page cache
    would write it, and zeros fill the new last one. A failed call may be repeated. The file still needs a sync.
    """
    buffer, offset, used = _aligned.buffer, size - len(last_block), len(last_block)
    buffer[:used] = last_block
    try:
        if not size:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        for each in pieces:
            piece = memoryview(each)
            while len(piece) > (room := len(buffer) - used):
                buffer[used:], piece = piece[:room], piece[room:]
                _write_all(descriptor, buffer, offset)
                offset, used = offset + len(buffer), 0
            buffer[used : used + len(piece)] = piece
            used += len(piece)
        padding = -used % ALIGNMENT
        buffer[used : used + padding] = bytes(padding)
        _write_all(descriptor, buffer[: used + padding], offset)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
        return None
    return bytes(buffer[used - used % ALIGNMENT : used])


def _write_all(descriptor: int, data: memoryview, offset: int) -> None:
    done = 0
    while done < len(data):
        done += os.pwritev(descriptor, [data[done:]], offset + done)
