"""One TLS session. OpenSSL works on memory here, so the caller reads and writes the socket as for plain HTTP.

A request then takes one system call each way. After the handshake, native code calls the same OpenSSL directly, which
needs no interpreter. See `journal/tls-in-the-node.md` and `journal/requests-without-python.md`.
"""

import _ssl
import contextlib
import os
import socket
import ssl
import threading
from functools import partial

from kestrel import limits
from kestrel.http import _sockets

READ_BYTES = 128 * limits.KIB
"""The most that is decrypted at once."""
_CONTENT_BYTES = 160 * limits.KIB
"""Room for the longest read, and for the record that an earlier read began."""
_MOST_UNSENT_BYTES = 16 * limits.KIB
IS_NATIVE = _sockets.find_openssl(os.fsencode(_ssl.__file__) if hasattr(_ssl, "__file__") else None)
"""False if Python was built with an OpenSSL whose functions it hides. Records then pass through `ssl`."""


def prepare(context: ssl.SSLContext) -> None:
    context.set_alpn_protocols(["http/1.1"])
    context.options |= ssl.OP_NO_RENEGOTIATION  # That would be a handshake which nothing paces.
    context.num_tickets = 1


class _Buffers(threading.local):
    """All of a thread's sessions share these, so they stay in the processor's cache and an idle session has none.

    Each of a session's methods leaves them empty, however it ends. OpenSSL itself keeps a record that is not whole yet.
    """

    def __init__(self) -> None:
        self.all = ssl.MemoryBIO(), ssl.MemoryBIO(), memoryview(bytearray(_CONTENT_BYTES))


_buffers = _Buffers()


class Session(_sockets.Records):
    """Its methods are only for the thread that made it."""

    __slots__ = ("_content", "_incoming", "_is_attached", "_outgoing", "_raw", "_tls", "_unread", "_unsent")

    def __init__(self, context: ssl.SSLContext, raw: socket.socket, hostname: str | None = None) -> None:
        """It is the server's side, unless it is given the name that the server's certificate must hold."""
        self._incoming, self._outgoing, self._content = _buffers.all
        self._tls = self.wrap(partial(context.wrap_bio, self._incoming, self._outgoing, hostname is None, hostname))
        self._raw, self.descriptor, self._is_attached = raw, raw.fileno(), False
        self._unread = b""
        """Records that came behind the handshake."""
        self._unsent = b""
        """Records that OpenSSL made while it read, such as alerts. They go before the next output."""

    def shake_hands(self, received: bytes) -> tuple[bytes, bool]:
        """Returns what to send, and whether the handshake is complete. Raises `ssl.SSLError` if it has failed."""
        try:
            self._incoming.write(received)
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return self._outgoing.read(), False
        else:
            self._is_attached = IS_NATIVE and self.attach()
            return self._outgoing.read(), True
        finally:
            self._unread, self._unsent = self._incoming.read(), self._outgoing.read()

    def decrypt(self, received: bytes | memoryview) -> bytes:
        """The content of the records that are now whole. Raises `OSError` for a bad one."""
        if self._unread:
            received, self._unread = self._unread + received, b""
        if (content := self.open(received) if self._is_attached else self._decrypt_in_python(received)) is None:
            raise ssl.SSLError("the other side has sent a bad record")
        return content

    def _decrypt_in_python(self, received: bytes | memoryview) -> bytes:
        incoming, content, size = self._incoming, self._content, 0
        try:
            incoming.write(received)
            while incoming.pending and not self.is_over:  # Reading on would raise, which is costly.
                count: int = self._tls.read(_CONTENT_BYTES, content[size:])  # type: ignore[assignment]
                size += count
                if not count:
                    self._end_input()
        except ssl.SSLWantReadError:
            pass
        finally:
            if incoming.pending or self._outgoing.pending:
                incoming.read()
                self._unsent += self._outgoing.read()
                if len(self._unsent) > _MOST_UNSENT_BYTES:
                    raise ssl.SSLError("the client keeps sending records that are no request")
        return bytes(content[:size])

    def encrypt(self, content: bytes | memoryview) -> bytes:
        if self._is_attached:
            return self.seal(content)
        try:
            while (count := self._tls.write(content)) < len(content):
                content = memoryview(content)[count:]
        except ssl.SSLError:
            if content and not self.is_over:  # It has failed for good, perhaps for lack of memory.
                self._end_input()
        finally:
            records = self._outgoing.read()
        if self._unsent:
            records, self._unsent = self._unsent + records, b""
        return records

    def _end_input(self) -> None:
        """The session's end now reads as the socket's, so whoever reads that closes it."""
        self.is_over = True
        with contextlib.suppress(OSError):
            borrowed = socket.socket(fileno=self.descriptor)  # A transport's own has no `shutdown`.
            try:
                borrowed.shutdown(socket.SHUT_RD)
            finally:
                borrowed.detach()

    def end(self) -> None:
        """Sends the closing alert, or the one that says why the handshake failed. Later input is dropped."""
        self.is_over = True
        try:
            self._tls.unwrap()
        except ssl.SSLError:  # It would go on to wait for the client's alert.
            pass
        finally:
            records, self._unsent = self._unsent + self._outgoing.read() + self.seal(b""), b""
        with contextlib.suppress(OSError):
            self._raw.send(records, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
