"""What a node and each of its serving processes tell each other."""

import asyncio
import socket
import struct
from collections.abc import Callable
from typing import Generic, TypeVar, cast

import msgspec
from msgspec import Struct

from kestrel import levels
from kestrel.cluster.config import TlsFiles
from kestrel.http.tokens import Probation
from kestrel.load.overload import Level
from kestrel.log.route import Route
from kestrel.net.admission import Origin
from kestrel.settings import Settings
from kestrel.times import ANY_TIME, ClockBounds

T = TypeVar("T")

BRIEF_EVERY_S = 0.5
TRUSTED_S = 3.0
"""A serving process that has had no briefing for this long may have missed a revocation."""
_LENGTH = struct.Struct("<I")


class Setup(Struct, frozen=True):
    """The first message."""

    name: str
    log_level: int
    query_names: dict[str, set[str]]
    tls: TlsFiles | None
    host: str
    niceness: int = 0
    origin: Origin = Origin()
    pem: list[bytes] | None = None
    """What the node has loaded of `tls`, as this process starts."""


class Briefing(Struct, frozen=True):
    """Sent when it changes, and every `BRIEF_EVERY_S`. Each is answered with a `Report`."""

    settings: Settings
    routes: list[Route]
    addresses: dict[str, str]
    secrets: list[str]
    """They stay out of the command line and the environment."""
    revoked: set[str] | None
    """None if it has not changed."""
    avoided: bool = False
    overload: Level = Level.NONE
    takes_polls: bool = True
    """If not, connections that poll return to the node, which knows where they belong."""
    clock_bounds: ClockBounds = ANY_TIME
    has_old_secrets: bool = False
    """The node has had no time to look for a newer one."""
    with_metrics: bool = False
    level: int = levels.PREVIOUS
    strain: float = 0.0
    probation: Probation | None = None
    cluster: str = ""
    ancestors: tuple[str, ...] = ()
    """The ids of this cluster, and of those that it descends from. Receipts name them."""
    closed: str = ""
    """As `RestoreLock.closed`."""


class Report(Struct, frozen=True):
    adopted: int = 0
    connections: int = 0
    streams: int = 0
    requests: int = 0
    cached_bytes: int = 0
    samples: list[tuple[str, dict[str, str], float]] = []
    """Its counters and histograms, if they were asked for."""


class Line(asyncio.Protocol, Generic[T]):
    """Acts on each message as it is read, so that a revocation comes before the requests that were sent after it."""

    def __init__(self, kind: type[T], receive: Callable[[T], None], lost: Callable[[], None]) -> None:
        self._kind, self._receive, self._lost, self._unread = kind, receive, lost, bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def send(self, message: Struct) -> None:
        if not self.transport.is_closing():
            body = msgspec.msgpack.encode(message)
            self.transport.write(_LENGTH.pack(len(body)) + body)

    def data_received(self, data: bytes) -> None:
        unread = self._unread
        unread += data
        while len(unread) >= _LENGTH.size and len(unread) >= (end := _LENGTH.size + _LENGTH.unpack_from(unread)[0]):
            message = msgspec.msgpack.decode(unread[_LENGTH.size : end], type=self._kind)
            del unread[:end]
            self._receive(message)

    def connection_lost(self, error: Exception | None) -> None:
        self._lost()


def read_setup(line: socket.socket) -> Setup:
    (length,) = _LENGTH.unpack(line.recv(_LENGTH.size, socket.MSG_WAITALL))
    return msgspec.msgpack.decode(line.recv(length, socket.MSG_WAITALL), type=Setup)
