"""The wire format: a fixed header, then a MessagePack body. No I/O."""

import struct
from collections.abc import Iterable, Iterator
from enum import IntEnum

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from kestrel.net._frames import header_for, whole_frame

VERSION = 4
MESSAGE_BYTES = 256 * 1024 * 1024
HANDSHAKE_BYTES = 2048

_FIELDS = struct.Struct("<BBxxIII")  # version, kind, body length, topic, call
_HEADER = struct.Struct("<BBxxIIIQ")  # the same, and a checksum of them and the body
_FIELDS_BYTES, _HEADER_BYTES = _FIELDS.size, _HEADER.size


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
    body: bytes | memoryview


def pack(kind: Kind, topic: int, call: int, body: bytes) -> tuple[bytes, bytes]:
    """A frame in two pieces, so that the body need not be copied."""
    return header_for(VERSION, kind, topic, call, body), body


class FrameReader:
    """Cuts a stream into frames. It copies each body once, so the caller may use its buffer again."""

    def __init__(self) -> None:
        self.limit = HANDSHAKE_BYTES
        self._header = b""
        self._body: memoryview | None = None
        """Of a frame that spans reads."""
        self._filled = 0

    def feed(self, data: bytes | memoryview) -> Iterable[Frame]:
        """Most reads are one whole, sound frame. That takes the short way, and `_cut` judges all others."""
        if not self._header and (fields := whole_frame(data, VERSION, self.limit)):
            return (Frame(*fields),)
        return self._cut(data)

    def _cut(self, data: bytes | memoryview) -> Iterator[Frame]:
        at, size = 0, len(data)
        while at < size:
            if lacking := _HEADER_BYTES - len(self._header):
                self._header += data[at : at + lacking]
                if (at := at + lacking) > size:
                    return
            version, kind, length, topic, call, checksum = _HEADER.unpack(header := self._header)
            if version != VERSION:
                raise OtherRelease(f"the peer speaks protocol {version}, not {VERSION}; run one release on all nodes")
            if length > self.limit:
                raise Malformed(f"a frame of {length} bytes is over the limit of {self.limit}")
            if self._body is None and at + length <= size:
                body = memoryview(bytes(data[at : (at := at + length)]))
            else:
                body = self._body = self._body or memoryview(bytearray(length))
                piece = memoryview(data)[at : (at := at + length - self._filled)]
                body[self._filled : self._filled + len(piece)] = piece
                self._filled += len(piece)
                if self._filled < length:
                    return
                body, self._body, self._filled = body.toreadonly(), None, 0
            self._header = b""
            if xxh3_64_intdigest(body, xxh3_64_intdigest(header[:_FIELDS_BYTES])) != checksum:
                raise Malformed("a frame failed its checksum")
            yield Frame(kind, topic, call, body)
