"""The encoding of the values in an advertiser's books. The log checksums them."""

from typing import TypeVar

import msgspec

from kestrel.errors import Damaged
from kestrel.levels import trimmed

T = TypeVar("T")

UNDATED = b"\x01"
"""The format from before rates had dates."""
DATED = b"\x02"
"""The format in which an advertiser's first rates apply to all its traffic, whatever their date."""
FORMAT = b"\x03"
"""Invoices and revisions in the earlier formats only lack its last fields."""


def encode(value: object) -> bytes:
    return FORMAT + msgspec.msgpack.encode(trimmed(value))


def decode(value: bytes, shape: type[T]) -> T:
    if not value.startswith((FORMAT, DATED, UNDATED)):
        raise Damaged("a billing record has a format that is unknown to this release; upgrade the node")
    return msgspec.msgpack.decode(memoryview(value)[1:], type=shape)
