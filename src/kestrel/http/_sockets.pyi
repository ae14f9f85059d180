"""Reading and answering many sockets at once, built from `native/sockets.c`."""

from typing import Any, TypeVar

class Socket:
    before: bytes
    after: bytes
    """The head that the client repeats, around the digits of its Content-Length."""
    descriptor: int
    waiting: bool
    """For the answer to a request. Nothing more is read until then."""
    leaving: bool
    """Its answer must go through its connection, which then takes the socket back."""
    used: bool
    """Set by each request."""

_S = TypeVar("_S", bound=Socket)

def read_requests(
    poller: int,
    sockets: dict[int, _S],
    most_bytes: int,
    senders: list[Any],
    bodies: list[bytes],
    others: list[tuple[_S, bytes]],
    /,
) -> bool:
    """Reads each socket that an edge-triggered epoll names. Returns whether it stopped early, at about `most_bytes`.

    A read that is exactly one request with the socket's head goes to `senders` and `bodies`, and any other to `others`.
    """

def write_answers(exchanges: list[Any], answers: list[bytes], /) -> list[tuple[int, int]]:
    """Sends to each `Socket`. Returns the index of each answer that was not wholly sent, with the bytes that were."""
