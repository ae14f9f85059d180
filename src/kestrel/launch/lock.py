"""Keeps two processes from using one folder."""

import contextlib
import fcntl
import time
from collections.abc import Iterator
from pathlib import Path

from kestrel.errors import Conflict

_WAIT_S = 2.0


@contextlib.contextmanager
def locked(folder: Path, user: str) -> Iterator[None]:
    """Creates the folder if need be. Waits a little, because a process that was just killed may still hold the lock."""
    if folder.exists() and not folder.is_dir():
        raise Conflict(f"{folder} is a file, not a folder; choose another --dir")
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    deadline = time.monotonic() + _WAIT_S
    with open(folder / "lock", "a") as file:
        while True:
            try:
                # Unlike flock, this kind of lock is not inherited by worker processes.
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except (BlockingIOError, PermissionError):
                if time.monotonic() > deadline:
                    raise Conflict(f"{folder} is in use by another {user}; stop that, or use another folder") from None
                time.sleep(0.05)
        yield
