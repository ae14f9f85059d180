"""Space that is reserved beyond a file's end. Copying over the file truncates it, which frees that. `chown` doesn't."""

import ctypes
import os
from pathlib import Path

_BYTES, _KEEP_SIZE = 64 * 1024, 1
_fallocate = ctypes.CDLL(None).fallocate


def reserve(path: Path) -> bool:
    """Durably, for a file of under a block. Returns whether the file system can."""
    with path.open("r+b") as file:
        _fallocate(file.fileno(), _KEEP_SIZE, ctypes.c_int64(0), ctypes.c_int64(_BYTES))
        os.fsync(file.fileno())
    return is_reserved(path)


def is_reserved(path: Path) -> bool:
    return 512 * path.stat().st_blocks >= _BYTES
