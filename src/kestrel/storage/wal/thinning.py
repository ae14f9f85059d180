"""Frees the space of archived entries within a file that other entries still keep. It writes nothing to do so.

All partitions share each file. On a full disk, those that are ahead would otherwise have taken the room that the
others need to archive their entries too. A thinned entry keeps its header, by which recovery knows it for archived.
"""

import ctypes
import os
from collections.abc import Mapping
from pathlib import Path

from kestrel.storage.wal.format import Kind, Segment, scan, thinned_range

_KEEP_SIZE, _PUNCH_HOLE = 1, 2
_fallocate = ctypes.CDLL(None, use_errno=True).fallocate
_fallocate.argtypes = (ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64)


def thin(directory: Path, segment: Segment, bases: Mapping[int, int]) -> None:
    """Blocks. `bases` has each partition's durable checkpoint. The file must have a durable successor."""
    with (directory / segment.name).open("r+b", buffering=0) as file:
        for offset, frame in scan(file.readall(), segment.salt).frames.items():
            if frame.kind == Kind.EVENTS and frame.position <= bases.get(frame.partition, 0):
                blocks = thinned_range(offset, frame.size)
                if blocks and _fallocate(file.fileno(), _KEEP_SIZE | _PUNCH_HOLE, blocks.start, len(blocks)):
                    raise OSError(number := ctypes.get_errno(), os.strerror(number))
