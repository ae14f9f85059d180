"""When a file was created. A copy can't inherit that, and `chown` leaves it alone. Python doesn't offer it on Linux."""

import ctypes
import struct
from pathlib import Path

_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("I76xqI164x")
"""The mask of the fields that were filled in, and `stx_btime`."""
_statx = ctypes.CDLL(None).statx


def born_ns(path: Path) -> int:
    """0 if the file is missing, or its file system keeps no such time."""
    found = ctypes.create_string_buffer(_STATX.size)
    failed = _statx(_AT_FDCWD, bytes(path), 0, _STATX_BTIME, found)
    mask, seconds, nanoseconds = _STATX.unpack(found.raw)
    return seconds * 10**9 + nanoseconds if mask & _STATX_BTIME and not failed else 0
