"""Stored values: a format version, a checksum and the content, as text that `etcdctl get` shows readably."""

import zlib
from typing import TypeVar

import msgspec

from kestrel.errors import Damaged

T = TypeVar("T")
_VERSION = b"k1"


def wrap(content: bytes) -> bytes:
    return b"%b %08x %b" % (_VERSION, zlib.crc32(content), content)


def unwrap(value: bytes, where: str) -> bytes:
    if not value.startswith(_VERSION + b" "):
        raise Damaged(f"{where} is in an unknown format; it is damaged, or was written by a newer Kestrel")
    content = value[len(wrap(b"")) :]
    if wrap(content) != value:
        raise Damaged(f"{where} fails its checksum")
    return content


def encode(record: msgspec.Struct) -> bytes:
    return wrap(msgspec.json.encode(record))


def decode(value: bytes, kind: type[T], where: str) -> T:
    return parse(unwrap(value, where), kind, where)


def parse(content: bytes, kind: type[T], where: str) -> T:
    try:
        return msgspec.json.decode(content, type=kind)
    except msgspec.DecodeError as error:
        raise Damaged(f"{where} can't be read, and may be from a newer Kestrel: {error}") from error
