"""The wire format: a fixed header, then a MessagePack body. No I/O."""

import struct
from collections.abc import Iterator
from enum import IntEnum

from msgspec import Struct
from xxhash import xxh3_64_intdigest

VERSION = 4
MESSAGE_BYTES = 256 * 1024 * 1024
HANDSHAKE_BYTES = 2048

_FIELDS = struct.Struct("<BBxxIII")  # version, kind, body length, topic, call
_HEADER = struct.Struct("<BBxxIIIQ")  # the same, and a checksum of them and the body


class Kind(IntEnum):
    CHALLENGE = 1
    HELLO = 2
    WELCOME = 3
    MESSAGE = 4
    REQUEST = 5
    REPLY = 6
    ERROR = 7
    CANCEL = 8
    PROOFS = 9
    REFUSAL = 10


class Malformed(Exception):
    """The peer broke the protocol. Its connection is dropped."""


class OtherRelease(Malformed):
    pass


class Frame(Struct, frozen=True, gc=False):
    kind: int
    topic: int
    call: int
    body: memoryview


def pack(kind: Kind, topic: int, call: int, body: bytes) -> tuple[bytes, bytes]:
    """A frame in two pieces, so that the body need not be copied."""
    fields = (VERSION, kind, len(body), topic, call)
    return _HEADER.pack(*fields, xxh3_64_intdigest(body, xxh3_64_intdigest(_FIELDS.pack(*fields)))), body


class FrameReader:
    """Cuts a stream into frames. A frame is copied once if it spans reads, and otherwise not at all."""

    def __init__(self) -> None:
        self.limit = HANDSHAKE_BYTES
        self._pieces: list[bytes | memoryview] = []
        self._lacking = 0

    def feed(self, data: bytes) -> Iterator[Frame]:
        if self._pieces:
            self._pieces.append(data)
            self._lacking -= len(data)
            if self._lacking > 0:
                return
            data = b"".join(self._pieces)
            self._pieces.clear()
        view, offset, size = memoryview(data), 0, len(data)
        while offset < size:
            end = start = offset + _HEADER.size
            if start <= size:
                version, kind, length, topic, call, checksum = _HEADER.unpack_from(data, offset)
                if version != VERSION:
                    raise OtherRelease(
                        f"the peer speaks protocol {version}, not {VERSION}; run one release on all nodes"
                    )
                if length > self.limit:
                    raise Malformed(f"a frame of {length} bytes is over the limit of {self.limit}")
                end += length
            if end > size:
                self._pieces.append(view[offset:])
                self._lacking = end - size
                return
            body = view[start:end]
            if xxh3_64_intdigest(body, xxh3_64_intdigest(view[offset : offset + _FIELDS.size])) != checksum:
                raise Malformed("a frame failed its checksum")
            yield Frame(kind, topic, call, body)
            offset = end
