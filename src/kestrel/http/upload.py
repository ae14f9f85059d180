"""A connection's long body, while its endpoint decides whether to read it."""

from collections.abc import Callable

from kestrel.errors import KestrelError
from kestrel.http.api import Head
from kestrel.http.responder import Input
from kestrel.http.sockets import unread_bytes


class LongBody:
    """The server's `Upload`. `decide` gets the reason for a refusal, or None."""

    __slots__ = ("_decide", "_queued_s", "_socket", "head", "is_held", "is_over", "length")

    def __init__(self, socket: Input, head: Head, length: int, decide: Callable[[KestrelError | None], None]) -> None:
        self._socket, self._queued_s, self._decide = socket, socket.queued_s, decide
        self.head, self.length, self.is_held, self.is_over = head, length, True, False

    def proceed(self) -> None:
        self.is_held = False
        if not self._socket.closed:
            self._decide(None)

    def refuse(self, error: KestrelError) -> None:
        if not self._socket.closed:
            self._decide(error)

    def has_unread_input(self) -> bool:
        return not self._socket.closed and bool(unread_bytes(self._socket.raw))

    def has_left(self) -> bool:
        return self._socket.has_left()

    def waited_s(self) -> float:
        return max(self._socket.waited_s(), self._queued_s)
