"""The errors that only a client meets, and the way from an HTTP problem back to an exception."""

import msgspec

from kestrel.errors import Conflict, Expired, Invalid, KestrelError, NotFound, Outdated, Overloaded, Unavailable


class Denied(KestrelError):
    """The token is wrong, revoked, or of a kind that may not do this."""

    status = 403
    title = "Denied"


class DeniedByProxy(Denied):
    """No gateway said so, and the token may be good."""


def may_pass(error: BaseException) -> bool:
    """Whether a sender should try again. Only a gateway's own refusal of the token is final."""
    return isinstance(error, KestrelError | OSError) and type(error) is not Denied


class TooLarge(Invalid):
    status = 413


class BufferFull(Overloaded):
    """The sender did not take the event: it is still the caller's."""


class Undelivered(Unavailable):
    """Time ran out. `events` (JSON, one item each) may or may not be saved; sending them again is safe."""

    def __init__(self, message: str, events: list[bytes]) -> None:
        super().__init__(message)
        self.events = events


class _Problem(msgspec.Struct):
    type: str = ""
    title: str = ""
    detail: str = ""
    version: int | None = None


_BY_STATUS: dict[int, type[KestrelError]] = {
    400: Invalid,
    401: Denied,
    403: Denied,
    404: NotFound,
    409: Conflict,
    410: Expired,
    413: TooLarge,
    415: Invalid,
    422: Invalid,
    429: Overloaded,
}
_FROM_A_PROXY: dict[type[KestrelError], type[KestrelError]] = {
    Denied: DeniedByProxy,
    NotFound: KestrelError,
    Conflict: KestrelError,
    Expired: KestrelError,
}
"""Callers take these for facts about the cluster, which only a gateway can state."""


def error_for(status: int, body: bytes, gateway: str) -> KestrelError:
    kind = _BY_STATUS.get(status, Unavailable if status >= 500 or status == 408 else KestrelError)
    try:
        problem = msgspec.json.decode(body, type=_Problem)
    except msgspec.DecodeError:
        problem = _Problem()
    if not problem.type.startswith("/problems/"):
        kind = _FROM_A_PROXY.get(kind, kind)
    if status == Outdated.status and problem.version is not None:
        return Outdated(problem.detail, problem.version)
    if problem.type.endswith("/cursor-ahead-of-the-log"):
        kind = Conflict  # The cluster was restored from a backup. Asking again with this cursor will never work.
    return kind(problem.detail or problem.title or f"{gateway} answered HTTP {status}; is it a Kestrel gateway?")
