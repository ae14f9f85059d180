"""TLS between a plain transport and a peer's connection. OpenSSL opens and seals the records, as it does for clients.

The event loop's own layer copies each record three more times, and ends each read with an exception.
See `journal/cheaper-loops.md`.
"""

import asyncio
import ssl
from collections.abc import Callable

from kestrel.http.tls import READ_BYTES, Session

_SEALED_BYTES = 126 * 1024
"""At once, so that the records are still in the processor's cache when they are sent. With their own overhead, they
fit into two of the kernel's largest packets, and into one of the peer's reads."""
_JOINED_BYTES = 16 * 1024
"""A header by itself is a record of its own, which costs both ends more than copying so much."""


class Encryption:
    """Its methods may raise `OSError`."""

    read_bytes = READ_BYTES

    def __init__(self, session: Session, is_ready: bool) -> None:
        """The accepting side's handshake is complete already. The dialling side's begins with `begin`."""
        self._session, self._is_ready = session, is_ready

    def begin(self, transport: asyncio.Transport, on_ready: Callable[[], None]) -> None:
        self._transport, self._on_ready = transport, on_ready
        if self._is_ready:
            on_ready()
        else:
            self.read(memoryview(b""))

    def read(self, received: memoryview) -> bytes:
        """The content of the records that are now whole."""
        if self._is_ready:
            return self._session.decrypt(received)
        try:
            answer, is_complete = self._session.shake_hands(bytes(received))
        except ssl.SSLError:
            self._transport.write(self._session.encrypt(b""))  # The alert that tells the peer why.
            raise
        self._transport.write(answer)
        if not is_complete:
            return b""
        self._is_ready = True
        self._on_ready()
        return self._session.decrypt(b"")

    def write(self, header: bytes, body: bytes) -> None:
        """The header leaves with the body's beginning, or it would take a packet, and wake the peer, by itself."""
        encrypt, transport = self._session.encrypt, self._transport
        try:
            if len(body) <= 2 * _JOINED_BYTES:
                transport.write(encrypt(header + body))
                return
            view, joined = memoryview(body), _JOINED_BYTES - len(header)
            transport.writelines((encrypt(header + view[:joined]), encrypt(view[joined:_SEALED_BYTES])))
            for start in range(_SEALED_BYTES, len(body), _SEALED_BYTES):
                if not transport.is_closing():
                    transport.write(encrypt(view[start : start + _SEALED_BYTES]))
        except MemoryError:  # The peer would take the next frames for the rest of this one.
            transport.abort()
