"""Moves an SQLite store to a new file when a paused or hung process holds its write lock, which nobody can take away.

A mark ends a file, and only then is it copied. Whoever uses a file looks for the mark afterwards, and trusts the
outcome only if there is none. So the copy holds all that anyone was told. Any process can do each step, and files
stay, so one that is paused while it copies holds nobody up and can undo nothing.
"""

import contextlib
import glob
import os
import secrets
import sqlite3
import time
from itertools import count
from pathlib import Path

import psutil

_WRITE_LOCK = "120"
"""Its byte in the `-shm` file: https://sqlite.org/walformat.html."""
HUNG_S = 5.0
_RECENT_S = 600.0


def newest(first: Path) -> Path:
    """The file in use, unless it has ended."""
    file = first
    for number in count(2):
        if not (following := Path(f"{first}.{number}")).exists():
            break
        file = following
    return file


def has_ended(file: Path) -> bool:
    return os.path.exists(f"{file}-ended")


def end(file: Path) -> None:
    Path(f"{file}-ended").touch(0o600)


def current(first: Path) -> Path:
    """The file to use. Makes it if the last has ended."""
    while has_ended(file := newest(first)):
        _copy(file, Path(f"{first}.{2 if file == first else int(file.suffix[1:]) + 1}"))
    if file != first:  # Its maker may not have come so far as to sync its name.
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(os.close, folder := os.open(file.parent, os.O_RDONLY))
            os.fsync(folder)
    return file


def is_locked_by_paused(file: Path) -> bool:
    with contextlib.suppress(OSError, psutil.Error):
        inode = os.stat(f"{file}-shm").st_ino
        for line in Path("/proc/locks").read_text().splitlines():
            kind, pid, where, start, _ = line.split()[-5:]
            if kind == "WRITE" and start == _WRITE_LOCK and where.endswith(f":{inode}") and int(pid) > 0:
                return psutil.Process(int(pid)).status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)
    return False


def patience_s(first: Path) -> float:
    """A lock that is held so long counts as hung. Each recent move doubles that, so a slow disk's writes get done."""
    marks = first.parent.glob(f"{glob.escape(first.name)}*-ended")
    return float(HUNG_S * 2 ** min(4, sum(abs(time.time() - mark.stat().st_mtime) < _RECENT_S for mark in marks)))


def _copy(file: Path, following: Path) -> None:
    """Of several copies that are made at once, the first to finish stands."""
    draft = Path(f"{following}-draft{secrets.token_hex(4)}")
    try:
        draft.touch(0o600)
        with (
            contextlib.closing(sqlite3.connect(file, timeout=0)) as old,
            contextlib.closing(sqlite3.connect(draft)) as new,
        ):
            # A backup that begins a reading itself would retry for ever while the file is busy.
            old.executescript("BEGIN; SELECT count(*) FROM sqlite_master;")
            new.execute("PRAGMA synchronous = FULL")
            old.backup(new)
        with contextlib.suppress(FileExistsError):
            os.link(draft, following)
    finally:
        draft.unlink(missing_ok=True)
