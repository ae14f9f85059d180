"""Errors that cross process boundaries. Each maps to an HTTP status and names its cause."""


class KestrelError(Exception):
    """The message says what went wrong and what to do about it."""

    status = 500
    title = "Internal error"


class Invalid(KestrelError):
    status = 422
    title = "Invalid request"


class NotFound(KestrelError):
    status = 404
    title = "Not found"


class Conflict(KestrelError):
    status = 409
    title = "Conflict"


class Outdated(Conflict):
    """What a write would change is not at the version that it names. Nothing was written."""

    status = 412
    title = "Precondition failed"

    def __init__(self, message: str, version: int | None = None) -> None:
        super().__init__(message)
        self.version = version


class Expired(KestrelError):
    status = 410
    title = "Older than retention"


class Overloaded(KestrelError):
    """Nothing was written."""

    status = 429
    title = "Overloaded"


class Unavailable(KestrelError):
    status = 503
    title = "Unavailable"


class NotLeader(Unavailable):
    """The node does not lead the partition, or is not ready to. Nothing was written."""


class Unreachable(Unavailable):
    """The request never left this process."""


class Unconfirmed(Unavailable):
    """The request may or may not have taken effect."""


class Unreadable(Unavailable):
    """Stored bytes could not be read. That says nothing about them, so it is no reason to cut or delete them."""


class JobKilled(Unavailable):
    """A background job's process ended, or ran out of memory. A smaller job may succeed."""


class JobFailed(KestrelError):
    """A background job raised an error that nobody expected."""


class Damaged(KestrelError):
    """Stored bytes were read and failed their checksum, or their file system says that they are gone."""

    title = "Damaged data"
