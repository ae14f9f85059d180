"""TLS between a plain transport and a peer's connection. OpenSSL opens and seals the records, as it does for clients.

The event loop's own layer copies each record three more times, and ends each read with an exception.
See `journal/cheaper-loops.md`.
"""

import asyncio
import ssl
from collections.abc import Callable

from kestrel.http.tls import READ_BYTES, Session

_SEALED_BYTES = 128 * 1024
"""At once, so that the records are still in the processor's cache when they are sent."""


class Encryption:
    """With the name that a peer's certificate must hold, it is the dialling side's. Its methods may raise `OSError`."""

    read_bytes = READ_BYTES

    def __init__(self, context: ssl.SSLContext, hostname: str | None = None) -> None:
        self._context, self._hostname = context, hostname
        self._on_ready: Callable[[], None] | None = None

    def begin(self, transport: asyncio.Transport, on_ready: Callable[[], None]) -> None:
        self._transport, self._on_ready = transport, on_ready
        self._session = Session(self._context, transport.get_extra_info("socket"), self._hostname)
        self.read(memoryview(b""))

    def read(self, received: memoryview) -> bytes:
        """The content of the records that are now whole."""
        if self._on_ready is None:
            return self._session.decrypt(received)
        try:
            answer, is_complete = self._session.shake_hands(bytes(received))
        except ssl.SSLError:
            self._transport.write(self._session.encrypt(b""))  # The alert that tells the peer why.
            raise
        self._transport.write(answer)
        if not is_complete:
            return b""
        on_ready, self._on_ready = self._on_ready, None
        on_ready()
        return self._session.decrypt(b"")

    def write(self, *pieces: bytes) -> None:
        encrypt, transport = self._session.encrypt, self._transport
        try:
            for piece in pieces:
                if len(piece) <= _SEALED_BYTES:
                    transport.write(encrypt(piece))
                    continue
                for start in range(0, len(piece), _SEALED_BYTES):
                    if not transport.is_closing():
                        transport.write(encrypt(memoryview(piece)[start : start + _SEALED_BYTES]))
        except MemoryError:  # The peer would take the next frames for the rest of this one.
            transport.abort()
