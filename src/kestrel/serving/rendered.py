"""A poll's windows as text, with their entity tag and their compressed form. Each is made once for each change."""

import re
import struct
import zlib

from xxhash import xxh3_64

from kestrel.http import ages

_GZIP_HEADER = b"\x1f\x8b\x08\0\0\0\0\0\0\xff"
_LAST_BLOCK = b"\x01\0\0\xff\xff"
_OPEN_VERSION = re.compile(rb'"closed":false,"version":\d+')
_GZIP = re.compile(r"(?:^|,)\s*gzip\s*(?:,|$|;\s*q=(?:1|0\.0*[1-9]))", re.IGNORECASE)


def takes_gzip(accept_encoding: str) -> bool:
    return bool(_GZIP.search(accept_encoding))


class Tag:
    """The entity tag of windows' JSON. It leaves out the versions of open ones, which follow the log."""

    def __init__(self) -> None:
        self._hash = xxh3_64()

    def add(self, windows: bytes) -> bytes:
        """Returns them."""
        self._hash.update(_OPEN_VERSION.sub(b"", windows))
        return windows

    @property
    def text(self) -> bytes:
        return _quoted(self._hash)


def _quoted(digest: xxh3_64) -> bytes:
    return b'"%b"' % digest.hexdigest().encode()


class Rendered:
    """An open window's version follows the log, so the text is kept in parts, cut where that `version` goes."""

    __slots__ = ("_deflated", "_parts", "_width", "labelled_at", "lines", "minutes", "size", "tag")

    def __init__(self, text: bytes, version: bytes, minutes: range, labelled_at: int) -> None:
        self.minutes, self.labelled_at, self.size = minutes, labelled_at, len(text)
        self._parts = text.split(version) if version else [text]
        self.tag = _quoted(xxh3_64(b"".join(self._parts)))
        self.lines = b"ETag: W/%b\r\nVary: Accept-Encoding\r\n" % self.tag
        self._deflated: list[bytes] = []
        self._width = 0

    def text(self, version: bytes) -> bytes:
        return version.join(self._parts)

    def gzip(self, before: bytes, version: bytes, after: bytes) -> bytes:
        """`before + text(version) + after`. What varies goes between the compressed parts as stored blocks."""
        if self._width != len(version):
            self._deflate(len(version))
        before, text = ages.for_gzip(before), self.text(version)
        checksum = zlib.crc32(after, zlib.crc32(text, zlib.crc32(before)))
        trailer = struct.pack("<II", checksum, len(before) + len(text) + len(after))
        blocks = _stored(before), _stored(version).join(self._deflated), _stored(after)
        return b"".join((_GZIP_HEADER, *blocks, _LAST_BLOCK, trailer))

    def _deflate(self, width: int) -> None:
        """Zeros stand in for each version. JSON has none, so later parts refer back past them, and never into them."""
        compressor, self._deflated, self._width = zlib.compressobj(1, wbits=-13, memLevel=5), [], width
        for part in self._parts:
            self._deflated.append(compressor.compress(part) + compressor.flush(zlib.Z_SYNC_FLUSH))
            compressor.compress(bytes(width))
            compressor.flush(zlib.Z_SYNC_FLUSH)


class Packer:
    """Makes gzip of an answer that comes in pieces. Its opening states the age, and is not compressed."""

    def __init__(self, opening: bytes) -> None:
        opening = ages.for_gzip(opening)
        self._unsent, self._compressor = _GZIP_HEADER + _stored(opening), zlib.compressobj(1, wbits=-zlib.MAX_WBITS)
        self._checksum, self._size = zlib.crc32(opening), len(opening)

    def pack(self, text: bytes, is_last: bool) -> bytes:
        self._checksum, self._size = zlib.crc32(text, self._checksum), self._size + len(text)
        packed, self._unsent = self._unsent + self._compressor.compress(text), b""
        if not is_last:
            return packed + self._compressor.flush(zlib.Z_SYNC_FLUSH)
        return packed + self._compressor.flush() + struct.pack("<II", self._checksum, self._size % 2**32)


def _stored(data: bytes) -> bytes:
    """A block without compression (RFC 1951, section 3.2.4), of under 64 KiB."""
    return struct.pack("<BHH", 0, len(data), len(data) ^ 0xFFFF) + data
