"""Reading and answering many sockets at once, built from `native/sockets.c`."""

from typing import Any

from kestrel.http.tls import Session

class Socket:
    before: bytes | None
    after: bytes | None
    """The template: the head that the client repeats, around the digits of its Content-Length."""
    tls: Session | None
    """`read_requests` and `write_answers` pass everything through it. `send` does not."""
    descriptor: int
    unwanted_bytes: int
    """So much input is to be dropped. Never set it under TLS."""
    reads_only_head: bool
    """Reads are short, since the next body is likely to be long, and may have to wait."""
    waiting: bool
    """Its last input is still in hand. Nothing more is read until this is cleared."""
    unsettled: bool
    """Its answer must go through Python: input was left in the kernel, or the connection has changed."""
    used: bool
    """Set by each request that matches the template."""

    def send(self, data: bytes, /) -> int:
        """Returns how much the kernel took. 0 after any error."""

def read_requests(
    poller: int,
    sockets: dict[int, Any],
    most_bytes: int,
    senders: list[Any],
    bodies: list[bytes],
    others: list[tuple[Any, bytes | None]],
    /,
) -> bool:
    """Reads each socket that an edge-triggered epoll names. Returns whether it stopped early, at about `most_bytes`.

    A read that is exactly one request with the socket's head goes to `senders` and `bodies`, and any other to `others`.
    There, None stands for an error.
    """

def write_answers(
    exchanges: list[Any], answers: list[bytes], deadline: float = ..., /
) -> list[tuple[int, bytes | None]]:
    """Sends to each `Socket`. Returns the index of each answer that was not wholly sent, with the bytes that are left.

    None in their place says that the answer was not tried. Nothing is sent once `uptime` has passed the deadline.
    """
