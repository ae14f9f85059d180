"""Reads parts of a local file, past the page cache if nobody will want them again soon."""

import errno
import fcntl
import os
import weakref
from pathlib import Path, PosixPath

from kestrel.storage.direct import ALIGNMENT


class ColdPath(PosixPath):
    """Filling the page cache with such a file, and emptying it again, would cost four times as much as reading it."""


class Reader:
    """The file stays open for as long as this object lives."""

    def __init__(self, path: Path) -> None:
        self._descriptor, self._direct = os.open(path, os.O_RDONLY), isinstance(path, ColdPath)
        weakref.finalize(self, os.close, self._descriptor)

    def read(self, offset: int, size: int) -> bytes | memoryview:
        """As `os.pread`."""
        return (read_cold if self._direct else os.pread)(self._descriptor, size, offset)


def read_cold(descriptor: int, size: int, offset: int) -> bytes | memoryview:
    """`os.pread` past the page cache, where that is possible."""
    import numpy as np  # A serving process imports this module, and is much smaller without NumPy.

    before = offset % ALIGNMENT
    whole = -(-(before + size) // ALIGNMENT) * ALIGNMENT
    memory = np.empty(whole + ALIGNMENT, np.uint8)
    aligned = memory[-memory.ctypes.data % ALIGNMENT :][:whole].data
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        return aligned[: os.preadv(descriptor, [aligned], offset - before)][before : before + size]
    except OSError as error:
        if error.errno != errno.EINVAL:  # The file system has no direct reads, or none of this alignment.
            raise
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    return os.pread(descriptor, size, offset)
