"""What a node and each of its serving and relay processes tell each other."""

import asyncio
import socket
import struct
from collections.abc import Iterator
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

from kestrel.cluster.config import TlsFiles
from kestrel.log.route import Route
from kestrel.overload import Level
from kestrel.settings import Settings

T = TypeVar("T")

_LENGTH = struct.Struct("<I")


class Setup(Struct, frozen=True):
    """The first message."""

    name: str
    log_level: int
    query_names: dict[str, set[str]]
    tls: TlsFiles | None
    host: str


class Briefing(Struct, frozen=True):
    """Sent when it changes, and now and then. Each is answered with a `Report`."""

    settings: Settings
    routes: list[Route]
    addresses: dict[str, str]
    secrets: list[str]
    """They stay out of the command line and the environment."""
    revoked: set[str] | None
    """None if it has not changed."""
    avoided: bool = False
    overload: Level = Level.NONE
    division: int = 0
    """It rises when polls are divided anew. Their connections then return to the node, which knows where to."""
    with_metrics: bool = False


class Report(Struct, frozen=True):
    cpu_s: float = 0.0
    adopted: int = 0
    connections: int = 0
    streams: int = 0
    requests: int = 0
    cached_bytes: int = 0
    samples: list[tuple[str, dict[str, str], float]] = []
    """Its counters and histograms, if they were asked for."""
    runnable_s: float = 0.0


def frame(message: Any) -> bytes:
    body = msgspec.msgpack.encode(message)
    return _LENGTH.pack(len(body)) + body


async def receive(reader: asyncio.StreamReader, kind: type[T]) -> T:
    (length,) = _LENGTH.unpack(await reader.readexactly(_LENGTH.size))
    return msgspec.msgpack.decode(await reader.readexactly(length), type=kind)


def unframe(unread: bytearray, kind: type[T]) -> Iterator[T]:
    """Takes the whole messages out."""
    while len(unread) >= _LENGTH.size and len(unread) >= (end := _LENGTH.size + _LENGTH.unpack_from(unread)[0]):
        message = msgspec.msgpack.decode(unread[_LENGTH.size : end], type=kind)
        del unread[:end]
        yield message


def read_setup(line: socket.socket) -> Setup:
    (length,) = _LENGTH.unpack(line.recv(_LENGTH.size, socket.MSG_WAITALL))
    return msgspec.msgpack.decode(line.recv(length, socket.MSG_WAITALL), type=Setup)
