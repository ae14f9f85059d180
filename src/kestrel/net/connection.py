"""One TCP connection: framing, the proof of the cluster secret and of membership, and the calls that wait on it.

The dialling side sends requests and messages. The accepting side only replies to them. Either proves its secrets again
when they change, and the connection lasts for as long as the two share one.
"""

import asyncio
import contextlib
import hmac
import logging
import secrets
import socket
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, cast
from weakref import WeakValueDictionary

from msgspec import Struct

from kestrel import levels
from kestrel.errors import Unconfirmed, Unreachable
from kestrel.keyring import Keyring
from kestrel.net import codec, frames
from kestrel.net.admission import Admission, Origin
from kestrel.net.callers import Caller
from kestrel.net.encryption import Encryption
from kestrel.net.frames import Frame, Kind, Malformed
from kestrel.topics import topic_of

log = logging.getLogger(__name__)

HANDSHAKE_S = 3.0
SILENCE_MS = 2000
"""The kernel drops a connection whose bytes go unacknowledged for this long, instead of backing off for minutes."""
BULK_SILENCE_MS = 10_000
REPLY_BUFFER_BYTES = 16 * 1024 * 1024
_MOST_PROOFS = 8
_MESSAGE, _FIRST_RARE_KIND = Kind.MESSAGE, Kind.PROOFS
"""Looking a member up in its class is slow."""


@lru_cache(maxsize=4096)
def _log_refusal(peer: str, reason: str, minute: int) -> None:
    """The cache keeps it to once a minute: a peer with another release or secret is refused ten times a second."""
    log.warning("dropping the connection with %s: %s", peer or "an unproven peer", reason)


@dataclass(slots=True)
class Counters:
    messages_sent: int = 0
    messages_received: int = 0
    messages_dropped: int = 0
    bytes_sent: int = 0
    bytes_received: int = 0
    connections: int = 0
    connections_opened: int = 0
    malformed: int = 0


@dataclass(frozen=True, slots=True, repr=False)
class Identity:
    name: str
    keyring: Keyring
    admission: Admission

    def prove(self, *transcript: object) -> list[bytes]:
        """Under each of its secrets."""
        text = codec.encode((frames.VERSION, *transcript))
        return [hmac.digest(secret.encode(), text, "sha256") for secret in self.keyring.secrets.values()]


class Hello(Struct, frozen=True):
    name: str
    bulk: bool
    nonce: bytes
    proofs: list[bytes]
    origin: Origin


class Welcome(Struct, frozen=True):
    proofs: list[bytes]
    origin: Origin


class _Arriving(threading.local):
    """All of a thread's connections read into one buffer."""

    def __init__(self) -> None:
        self.buffer = memoryview(bytearray(Encryption.read_bytes))


_arriving = _Arriving()


class Connection(asyncio.BufferedProtocol):
    transport: asyncio.Transport
    _side: str
    _other_side: str

    def __init__(self, identity: Identity, counters: Counters, take_message: "TakeMessage") -> None:
        self.peer = ""
        self.bulk = False
        self.proven = False
        self.other_release = False
        self.origin = Origin()
        """The peer's, once it has proven the secret."""
        self.is_earlier = True
        """The peer may lack some of a message's fields."""
        self.refusal = ""
        """Why one side took the other for a stranger, although they share a secret."""
        self.encryption: Encryption | None = None
        """Set it before the connection is made."""
        self.tls_error: OSError | None = None
        self._identity = identity
        self._counters = counters
        self._take_message = take_message
        self._buffer = _arriving.buffer
        self._nonce = secrets.token_bytes(16)
        self._transcript: tuple[object, ...] = ()
        self._own_proofs: list[bytes] = []
        self._peer_proofs: list[bytes] = []
        self._reader = frames.FrameReader()
        self._admitting: asyncio.Task[None] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._counters.connections += 1
        self._counters.connections_opened += 1
        self._deadline = asyncio.get_running_loop().call_later(HANDSHAKE_S, self.abort)
        if self.encryption is None:
            self._begin()
            return
        try:
            self.encryption.begin(self.transport, self._begin)
        except OSError as error:
            self._fail_tls(error)

    def _begin(self) -> None:
        """Frames can pass from now on. The greeting has as much time as TLS had."""
        self._deadline.cancel()
        self._deadline = asyncio.get_running_loop().call_later(HANDSHAKE_S, self.abort)

    def _fail_tls(self, error: OSError) -> None:
        self.tls_error = error.with_traceback(None)
        if self.proven:
            _log_refusal(self.peer, str(error), minute=int(time.monotonic()) // 60)
            self.abort()
        else:
            self.transport.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self._counters.connections -= 1
        self._deadline.cancel()
        self.encryption = None  # It may refer back to this object.
        if self._admitting:
            self._admitting.cancel()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        try:
            data = self.encryption.read(self._buffer[:nbytes]) if self.encryption else self._buffer[:nbytes]
        except OSError as error:
            self._fail_tls(error)
            return
        self._counters.bytes_received += len(data)
        try:
            for frame in self._reader.feed(data):
                if self.proven and frame.kind < _FIRST_RARE_KIND:
                    self._counters.messages_received += 1
                    self._take_message(self, frame) if frame.kind == _MESSAGE else self._receive(frame)
                elif frame.kind == Kind.REFUSAL and self._transcript:
                    self._part(codec.decode(frame.body, str))
                elif frame.kind == Kind.PROOFS and self._peer_proofs:
                    self._take_proofs(codec.decode(frame.body, list[bytes]), "it no longer has a cluster secret")
                elif not self.proven:
                    self._greet(frame)
                else:
                    raise Malformed(f"no frame is of kind {frame.kind}")
        except Malformed as error:
            self._counters.malformed += 1
            self.other_release = isinstance(error, frames.OtherRelease) and not self.proven
            _log_refusal(self.peer, str(error), minute=int(time.monotonic()) // 60)
            self.abort()

    def write(self, kind: Kind, topic: int, call: int, body: bytes) -> None:
        if not self.transport.is_closing():
            header, body = frames.pack(kind, topic, call, body)
            if self.encryption:
                self.encryption.write(header, body)
            else:
                self.transport.writelines((header, body) if body else (header,))
            self._counters.messages_sent += 1
            self._counters.bytes_sent += len(header) + len(body)

    @property
    def closed(self) -> bool:
        return self.transport.is_closing()

    def send(self, message: object) -> None:
        """As a `Session`."""
        body = codec.encode(codec.for_peer(message, self.origin.level) if self.is_earlier else message)
        self.write(_MESSAGE, topic_of(type(message)), 0, body)

    def abort(self) -> None:
        self.transport.abort()

    def follow_keyring(self) -> None:
        """Call it when the secrets may have changed."""
        if not self.proven:
            return
        if not self._shares_secret():
            log.warning("dropping the connection with %s: it has only a retired secret", self.peer)
            self.abort()
        elif self._own_proofs != self._identity.prove(self._side, *self._transcript):
            self.write(Kind.PROOFS, 0, 0, codec.encode(self._prove()))

    def _prove(self) -> list[bytes]:
        self._own_proofs = self._identity.prove(self._side, *self._transcript)
        return self._own_proofs

    def _take_proofs(self, proofs: list[bytes], complaint: str) -> None:
        self._peer_proofs = proofs[:_MOST_PROOFS]
        if not self._shares_secret():
            raise Malformed(complaint)

    def _shares_secret(self) -> bool:
        expected = self._identity.prove(self._other_side, *self._transcript)
        return any(hmac.compare_digest(proof, each) for proof in self._peer_proofs for each in expected)

    def _admit(self, peer: Origin) -> None:
        """Once it has proven the secret."""

        async def decide() -> None:
            if objection := await self._identity.admission.objection(peer):
                self.write(Kind.REFUSAL, 0, 0, codec.encode(objection))
                self._part(objection)
            elif not self.closed:
                self._trust()

        self.origin, self.is_earlier = peer, levels.is_earlier(peer.level)
        self._admitting = asyncio.create_task(decide())

    def _part(self, reason: str) -> None:
        self.refusal = reason
        _log_refusal(self.peer, reason, minute=int(time.monotonic()) // 60)
        self.transport.close()

    def _greet(self, frame: Frame) -> None:
        raise NotImplementedError

    def _receive(self, frame: Frame) -> None:
        """Any frame of a call."""
        raise NotImplementedError

    def _trust(self) -> None:
        self.proven = True
        self._reader.limit = frames.MESSAGE_BYTES
        self._deadline.cancel()
        options = {"TCP_USER_TIMEOUT": BULK_SILENCE_MS if self.bulk else SILENCE_MS}
        options |= {"TCP_NODELAY": 1, "TCP_KEEPIDLE": 2, "TCP_KEEPINTVL": 1}
        with contextlib.suppress(OSError):
            sock = self.transport.get_extra_info("socket")
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option, value in options.items():
                if hasattr(socket, option):
                    sock.setsockopt(socket.IPPROTO_TCP, getattr(socket, option), value)


TakeMessage = Callable[[Connection, Frame], None]


class Accepted(Connection):
    """Its peer proves the secret first, so a stranger learns nothing that would help to guess it."""

    _side, _other_side = "accept", "dial"

    def __init__(
        self,
        identity: Identity,
        counters: Counters,
        changed: Callable[["Accepted", bool], None],
        take_message: TakeMessage,
        receive: Callable[["Accepted", Frame], None],
    ) -> None:
        super().__init__(identity, counters, take_message)
        self.requests = 0
        self.request_bytes = 0
        self.stoppable: dict[int, asyncio.Task[None]] = {}
        """The handlers that end when their callers leave, by call."""
        self.callers = WeakValueDictionary[int, Caller]()
        """By call, while its handler runs or has kept its caller."""
        self._changed = changed
        self._deliver = receive

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.transport.set_write_buffer_limits(REPLY_BUFFER_BYTES)
        self._changed(self, True)

    def _begin(self) -> None:
        super()._begin()
        self.write(Kind.CHALLENGE, 0, 0, self._nonce)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        for task in self.stoppable.values():
            task.cancel()
        for caller in self.callers.values():
            caller.has_left = True
        self._changed(self, False)

    def pause_writing(self) -> None:
        self.transport.pause_reading()

    def resume_writing(self) -> None:
        self.transport.resume_reading()

    def _greet(self, frame: Frame) -> None:
        if frame.kind != Kind.HELLO or self._transcript:
            raise Malformed("it did not start with a greeting")
        hello: Hello = codec.decode(frame.body, Hello)
        self._transcript = (hello.name, self._identity.name, hello.bulk, self._nonce, hello.nonce)
        self._take_proofs(hello.proofs, "it has another cluster secret, or meant to reach another node")
        self.peer, self.bulk = hello.name, hello.bulk
        self._admit(hello.origin)

    def _trust(self) -> None:
        super()._trust()
        self.write(Kind.WELCOME, 0, 0, codec.encode(Welcome(self._prove(), self._identity.admission.origin)))
        self._changed(self, True)
        self.follow_keyring()

    def _receive(self, frame: Frame) -> None:
        self._deliver(self, frame)


class Dialled(Connection):
    _side, _other_side = "dial", "accept"

    def __init__(self, identity: Identity, counters: Counters, peer: str, bulk: bool, take: TakeMessage) -> None:
        super().__init__(identity, counters, take)
        self.peer, self.bulk = peer, bulk
        self.greeted = asyncio.Event()
        """Set when the handshake has ended, either way."""
        self.calls: dict[int, tuple[asyncio.Future[Any], Any]] = {}
        self._last_call = 0

    @property
    def usable(self) -> bool:
        return self.proven and not self.transport.is_closing()

    async def call(self, topic: int, body: bytes, reply_type: Any, timeout: float) -> Any:
        if not self.usable:
            raise Unreachable(f"the connection to node {self.peer} has closed")
        loop = asyncio.get_running_loop()
        call = self._last_call = (self._last_call + 1) & 0xFFFF_FFFF
        reply = loop.create_future()
        self.calls[call] = (reply, reply_type)
        timer = loop.call_later(timeout, self._give_up, reply, "did not answer in time")
        try:
            self.write(Kind.REQUEST, topic, call, body)
            return await reply
        except (asyncio.CancelledError, Unconfirmed):
            self.write(Kind.CANCEL, topic, call, b"")
            raise
        finally:
            timer.cancel()
            del self.calls[call], reply  # Its exception's traceback would keep all callers' data in a cycle.

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.greeted.set()
        for reply, _ in self.calls.values():
            self._give_up(reply, "was disconnected before it answered")

    def _give_up(self, reply: asyncio.Future[Any], reason: str) -> None:
        if not reply.done():
            reply.set_exception(Unconfirmed(f"node {self.peer} {reason}"))

    def _greet(self, frame: Frame) -> None:
        if frame.kind == Kind.CHALLENGE and not self._transcript:
            self._transcript = (self._identity.name, self.peer, self.bulk, bytes(frame.body), self._nonce)
            hello = Hello(self._identity.name, self.bulk, self._nonce, self._prove(), self._identity.admission.origin)
            self.write(Kind.HELLO, 0, 0, codec.encode(hello))
        elif frame.kind == Kind.WELCOME and self._transcript and not self._admitting:
            welcome: Welcome = codec.decode(frame.body, Welcome)
            self._take_proofs(welcome.proofs, "it did not prove the cluster secret")
            self._admit(welcome.origin)
        else:
            raise Malformed("it did not prove the cluster secret")

    def _trust(self) -> None:
        super()._trust()
        self.greeted.set()

    def _receive(self, frame: Frame) -> None:
        if frame.kind not in (Kind.REPLY, Kind.ERROR):
            raise Malformed(f"a frame of kind {frame.kind} is not a reply")
        reply, reply_type = self.calls.get(frame.call, (None, None))
        if reply is None or reply.done():
            return
        if frame.kind == Kind.REPLY:
            reply.set_result(codec.decode(frame.body, reply_type))
        else:
            reply.set_exception(codec.decode_error(frame.body))
