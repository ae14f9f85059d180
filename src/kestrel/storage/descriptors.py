"""Names such as /dev/stdout, which stand for a descriptor that is open already."""

import os
from pathlib import Path
from typing import BinaryIO

_MOST_LINKS = 40


def open_descriptor(path: Path) -> BinaryIO | None:
    """It writes where the descriptor stands. Opening its name would empty the file behind it. None for other names."""
    for _ in range(_MOST_LINKS):
        if path.name.isdecimal() and path.parent.resolve() == Path("/proc/self/fd").resolve():
            return open(int(path.name), "wb", closefd=False)
        if not path.is_symlink():
            break
        path = path.parent / os.readlink(path)
    return None
