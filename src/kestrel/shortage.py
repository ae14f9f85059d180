"""Tells the errors that a lack of memory, threads or descriptors causes from those that a bug or bad data causes."""

import errno

_ERRNOS = (errno.ENOMEM, errno.EMFILE, errno.ENFILE, errno.EAGAIN)
_MESSAGES = (
    "can't start new thread",  # Python, as a RuntimeError
    "Failed to launch worker thread",  # Arrow, as its base exception
    "failed to map segment from shared object",  # The dynamic loader, as an ImportError
)
"""These have no type or number of their own."""


def is_shortage(error: BaseException) -> bool:
    """Whether the same call may succeed later, or on another machine."""
    if isinstance(error, OSError):
        return error.errno in _ERRNOS
    if type(error).__name__ in ("RuntimeError", "ArrowException", "ImportError"):
        return any(message in str(error) for message in _MESSAGES)
    return isinstance(error, MemoryError)
