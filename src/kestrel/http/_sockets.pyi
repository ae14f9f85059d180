"""Reading and answering many sockets at once, built from `native/sockets.c`."""

from collections.abc import Callable
from ssl import SSLObject
from typing import Any, Generic, TypeVar

from kestrel.http.tls import Session

_T = TypeVar("_T")

def find_openssl(library: bytes | None, /) -> bool:
    """Looks for OpenSSL's functions through a library that is loaded, or in the program. Call it once."""

class Records:
    descriptor: int
    is_over: bool
    """A closing alert has come or gone."""

    def wrap(self, make: Callable[[], SSLObject], /) -> SSLObject:
        """Returns what `make` does, and keeps it for `attach`."""
    def attach(self) -> bool:
        """From now on the object's records pass through this one, and not its memory buffers. False if they can't."""
    def open(self, received: bytes | memoryview, /) -> bytes | None:
        """The content of the records that are now whole. None after a bad one."""
    def seal(self, content: bytes | memoryview, /) -> bytes:
        """Its records, behind any that OpenSSL has made meanwhile."""

class Pass(Generic[_T]):
    """One that runs on a thread, and adds to the eventfd `wake` at its end. Its sockets are `waiting` till `finish`."""

def finish(running: Pass[_T], /) -> list[_T]:
    """Waits for the thread, and hands in its results."""

class Socket:
    before: bytes | None
    after: bytes | None
    """The template: the head that the client repeats, around the digits of its Content-Length."""
    tls: Session | None
    """`read_requests` and `write_answers` pass everything through it. `send` does not."""
    form: Any
    """Of the bodies behind that head."""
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
    def reclaim(self) -> None:
        """Waits until no thread uses the descriptor or the session."""

def read_requests(
    poller: int,
    sockets: dict[int, Any],
    most_bytes: int,
    senders: list[Any],
    bodies: list[bytes],
    others: list[tuple[Any, bytes | None]],
    /,
    *decoding: Any,
) -> bool:
    """Reads each socket that an edge-triggered epoll names. Returns whether it stopped early, at about `most_bytes`.

    A read that is exactly one request with the socket's head goes to `senders` and `bodies`, and any other to `others`.
    There, None stands for an error. `decoding` is a `Decoding` of `sockets.py`, which takes some requests instead.
    """

def read_beside(*arguments: Any) -> tuple[Pass[Any], bool]:
    """Takes all the arguments of `read_requests`, then `wake` and the most sockets. Also says if it took that many.

    `finish` fills the lists, and returns the sockets that gave no input and must be settled.
    """

def write_beside(
    exchanges: list[Any], answers: list[bytes], deadline: float, wake: int, /
) -> tuple[Pass[tuple[int, bytes | None]], list[tuple[int, bytes | None]]]:
    """Returns the answers that it won't try. `finish` returns the rest, also with no bytes if a socket is unsettled."""

def write_answers(
    exchanges: list[Any], answers: list[bytes], deadline: float = ..., /
) -> list[tuple[int, bytes | None]]:
    """Sends to each `Socket`. Returns the index of each answer that was not wholly sent, with the bytes that are left.

    None in their place says that the answer was not tried. Nothing is sent once `uptime` has passed the deadline.
    """
