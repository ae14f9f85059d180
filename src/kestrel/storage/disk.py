"""Blocking file-system steps that the log and the file store share."""

import errno
import fcntl
import os
import sys
import time
from pathlib import Path
from typing import NoReturn

from kestrel.limits import LOG_RESERVE_BYTES

EXIT_DISK_FAILED = 74
LOCK_WAIT_S = 2.0
"""A process that was just killed may take a moment to go."""


def is_full(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


def is_shortage(error: OSError) -> bool:
    """The process or the machine has run out of something. That says nothing about any file, and it passes."""
    return is_full(error) or error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS, errno.EAGAIN)


def blames_file(error: BaseException | None) -> bool:
    """Whether the cause of a failed read may lie in the file itself, so that another copy could help."""
    return isinstance(error, OSError) and not is_shortage(error)


def free_bytes(path: Path) -> int:
    stats = os.statvfs(path)
    return stats.f_bavail * stats.f_frsize


def require_room(path: Path, size: int) -> None:
    """For any file but the log. Space is freed only by writing to the log, so the last of it is the log's."""
    if free_bytes(path) - size < LOG_RESERVE_BYTES:
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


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
        parent = os.open(path.parent, os.O_RDONLY)  # Opened first, since a directory that exists counts as synced.
        try:
            path.mkdir(exist_ok=True)
            os.fsync(parent)
        finally:
            os.close(parent)


def lock(folder: Path) -> int | None:
    """A descriptor that holds the folder's lock, or None if another process does.

    Children don't inherit a POSIX lock, so an orphaned worker can't keep its node from restarting.
    """
    descriptor = os.open(folder / "lock", os.O_RDWR | os.O_CREAT, 0o600)
    if take_lock(descriptor):
        return descriptor
    os.close(descriptor)
    return None


def take_lock(descriptor: int, wait_s: float | None = None) -> bool:
    deadline = time.monotonic() + (LOCK_WAIT_S if wait_s is None else wait_s)
    while True:
        try:
            fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.05)
        else:
            return True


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
