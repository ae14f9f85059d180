"""Blocking file-system steps that the log and the shelf share."""

import errno
import os
import sys
from pathlib import Path
from typing import NoReturn

EXIT_DISK_FAILED = 74


def is_full(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


def free_bytes(path: Path) -> int:
    stats = os.statvfs(path)
    return stats.f_bavail * stats.f_frsize


def stop_node(reason: str) -> NoReturn:
    """End the process at once. After a failed sync the kernel may have dropped the data, and a retry would succeed."""
    try:
        print(f"kestrel: {reason}. Stopping; check the disk, then restart the node.", file=sys.stderr, flush=True)
    finally:
        os._exit(EXIT_DISK_FAILED)


def sync_path(path: Path) -> None:
    """Make a file's contents, or a directory's entries, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def make_directory(path: Path) -> None:
    """Create a directory and its parents, durably."""
    if not path.is_dir():
        make_directory(path.parent)
        path.mkdir(exist_ok=True)
        sync_path(path.parent)


def uncache(descriptor: int, offset: int = 0, length: int = 0) -> None:
    """Give cold bytes' place in the page cache back to live work."""
    if hasattr(os, "posix_fadvise"):
        os.posix_fadvise(descriptor, offset, length, os.POSIX_FADV_DONTNEED)


def sync_or_stop(descriptor: int, path: Path) -> None:
    """For a file that is thrown away on failure, so that a lack of space can be left to the caller."""
    try:
        os.fsync(descriptor)
    except OSError as error:
        if is_full(error):
            raise
        stop_node(f"syncing {path} failed: {error}")
