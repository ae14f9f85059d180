"""One client's TLS session. OpenSSL works on memory here, so the caller reads and writes the socket as for plain HTTP.

A request then takes one system call each way. See `journal/tls-in-the-node.md`.
"""

import contextlib
import socket
import ssl

from kestrel import limits

_RECORD_BYTES = 16 * limits.KIB
"""The most that a record holds. OpenSSL is given no more at once, since a session's buffers never shrink."""
_SEALED_BYTES = _RECORD_BYTES + 256


def prepare(context: ssl.SSLContext) -> None:
    context.set_alpn_protocols(["http/1.1"])
    context.options |= ssl.OP_NO_RENEGOTIATION  # That would be a handshake which nothing paces.
    context.num_tickets = 1


class Session:
    __slots__ = ("_incoming", "_is_over", "_outgoing", "_raw", "_tls")

    def __init__(self, context: ssl.SSLContext, raw: socket.socket) -> None:
        self._incoming, self._outgoing, self._raw = ssl.MemoryBIO(), ssl.MemoryBIO(), raw
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._is_over = False

    def shake_hands(self, received: bytes) -> tuple[bytes, bool]:
        """Returns what to send, and whether the handshake is complete. Raises `ssl.SSLError` if it has failed."""
        self._incoming.write(received)
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return self._outgoing.read(), False
        return self._outgoing.read(), True

    def decrypt(self, received: bytes) -> bytes:
        """The content of the records that are now whole, which may be none. Raises `OSError` for a bad one."""
        incoming, records = self._incoming, list[bytes]()
        rest = memoryview(received)
        while not self._is_over:
            incoming.write(rest[:_RECORD_BYTES])
            rest = rest[_RECORD_BYTES:]
            # Reading part of a record raises, which is dear. So only the last piece is read to its end.
            left = _SEALED_BYTES if rest else 0
            try:
                while incoming.pending > left and not self._is_over:
                    records.append(record := self._tls.read(_RECORD_BYTES))
                    if not record:
                        self._is_over = True
                        self._raw.shutdown(socket.SHUT_RD)  # The client's closing alert now reads as the socket's end.
            except ssl.SSLWantReadError:
                pass
            if not rest:
                break
        return b"".join(records)

    def encrypt(self, content: bytes | memoryview) -> bytes:
        if len(content) > _RECORD_BYTES:
            view, starts = memoryview(content), range(0, len(content), _RECORD_BYTES)
            return b"".join([self.encrypt(view[start : start + _RECORD_BYTES]) for start in starts])
        try:
            self._tls.write(content)
        except ssl.SSLError:  # The session has ended or failed, and whoever reads it closes the socket.
            return b""
        return self._outgoing.read()

    def end(self) -> None:
        """Sends the closing alert, or the one that says why the handshake failed. Later input is dropped."""
        self._is_over = True
        with contextlib.suppress(ssl.SSLError):  # It would go on to wait for the client's alert.
            self._tls.unwrap()
        with contextlib.suppress(OSError):
            self._raw.send(self._outgoing.read(), socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
