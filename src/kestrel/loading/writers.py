"""Whether another program is still writing a file."""

import os

import psutil


def is_being_written(path: str, size: int) -> bool:
    """`size` is what it had at first. The programs that started this one have had their say, and don't count."""
    path, own = os.path.realpath(path), psutil.Process()
    starters = {own.pid, *(each.pid for each in own.parents())}
    others = (each.info["open_files"] for each in psutil.process_iter(["open_files"]) if each.pid not in starters)
    is_open = any(file.path == path and file.mode != "r" for files in others for file in files or ())
    return is_open or os.stat(path).st_size != size
