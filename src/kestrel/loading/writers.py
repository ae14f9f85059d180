"""Whether another program is still writing a file."""

import os
import time

import psutil

_seen: tuple[float, set[str]] = 0.0, set()
"""When the open files were last looked at, and which were being written. A look takes a quarter of a second."""


def is_being_written(path: str, size: int) -> bool:
    """`size` is what it had at first."""
    global _seen
    path = os.path.realpath(path)
    if os.stat(path).st_mtime > _seen[0] - 1 or path in _seen[1]:
        _seen = time.time(), _open_for_writing()
    return path in _seen[1] or os.stat(path).st_size != size


def _open_for_writing() -> set[str]:
    others = (each.info["open_files"] for each in psutil.process_iter(["open_files"]) if each.pid != os.getpid())
    return {file.path for files in others for file in files or () if file.mode != "r"}
