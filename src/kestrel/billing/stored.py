"""The encoding of the values in an advertiser's books. The log checksums them."""

from typing import TypeVar

import msgspec

from kestrel.errors import Damaged

T = TypeVar("T")

FORMAT = b"\x01"


def encode(value: object) -> bytes:
    return FORMAT + msgspec.msgpack.encode(value)


def decode(value: bytes, shape: type[T]) -> T:
    if not value.startswith(FORMAT):
        raise Damaged("a billing record has a format that is unknown to this release; upgrade the node")
    return msgspec.msgpack.decode(memoryview(value)[1:], type=shape)
