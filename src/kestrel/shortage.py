"""Tells the errors that a lack of memory, threads or descriptors causes from those that a bug or bad data causes."""

import contextlib
import errno
import mmap
import os
import threading

_ERRNOS = (errno.ENOMEM, errno.EMFILE, errno.ENFILE, errno.EAGAIN)
_MESSAGES = (
    "can't start new thread",  # Python, as a RuntimeError
    "Failed to launch worker thread",  # Arrow, as its base exception
    "failed to map segment from shared object",  # The dynamic loader, as an ImportError
)
"""These have no type or number of their own."""
SPARE_DESCRIPTORS, SPARE_THREADS, SPARE_BYTES = 16, 4, 64 << 20
"""More than one of each, since a call that failed has given back what it had got so far."""


def is_shortage(error: BaseException) -> bool:
    """Whether the same call may succeed later, or on another machine."""
    return find_shortage(error) is not None


def find_shortage(error: BaseException) -> BaseException | None:
    """The error itself, or one that it wraps, if that is a shortage."""
    errors = [error]
    for each in errors:
        if _reports_shortage(each):
            return each
        wrapped = each.__cause__, each.__context__, *(each.exceptions if isinstance(each, BaseExceptionGroup) else ())
        errors += [inner for inner in wrapped if inner is not None and inner not in errors]
    return None


def require_spare_resources() -> None:
    """Raises a shortage if this process has one now. Libraries such as SQLite report theirs as ordinary errors."""
    mmap.mmap(-1, SPARE_BYTES, mmap.MAP_PRIVATE).close()
    with contextlib.ExitStack() as held:
        for _ in range(SPARE_DESCRIPTORS):
            held.callback(os.close, os.open(os.devnull, os.O_RDONLY))
        for _ in range(SPARE_THREADS):
            done = threading.Event()
            (thread := threading.Thread(target=done.wait)).start()
            held.callback(thread.join)
            held.callback(done.set)


def _reports_shortage(error: BaseException) -> bool:
    if isinstance(error, OSError):
        return error.errno in _ERRNOS
    if type(error).__name__ in ("RuntimeError", "ArrowException", "ImportError"):
        return any(message in str(error) for message in _MESSAGES)
    return isinstance(error, MemoryError)
