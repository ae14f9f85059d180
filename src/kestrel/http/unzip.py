"""Compressed bodies, inflated within a limit."""

import asyncio
import io
import zlib
from collections.abc import Iterator

from kestrel.http.messages import BadRequest, Coding, TooLarge

_INPUT_BYTES = 16 * 1024
_PIECE_BYTES = 512 * 1024
"""About a millisecond of work."""


def claimed_size(data: bytes, coding: Coding | None) -> int:
    """The size that a gzip trailer states. It can be a lie, or cover only the last of several members."""
    return int.from_bytes(data[-4:], "little") if coding == Coding.GZIP else 0


def inflate(data: bytes, coding: Coding, limit: int) -> Iterator[bytes]:
    """The content in pieces that each cost little, some perhaps empty. Raises as soon as it passes `limit`."""
    size = 0
    try:
        for piece in _zstd_pieces(data) if coding == Coding.ZSTD else _zlib_pieces(data, coding):
            size += len(piece)
            if size > limit:
                raise TooLarge(f"the body is over the limit of {limit} bytes once unzipped; send it in smaller parts")
            yield piece
    except (zlib.error, OSError) as error:
        raise BadRequest(f"the body is not valid {coding}: {error}") from None


def _zstd_pieces(data: bytes) -> Iterator[bytes]:
    """Unlike those of `zstandard`, Arrow's reader both bounds its output and notices a frame that is cut short."""
    import pyarrow as pa  # A serving process gets no bodies, and is 50 MiB smaller without it.

    stream = pa.CompressedInputStream(pa.BufferReader(data), "zstd")
    while piece := stream.read(_PIECE_BYTES):
        yield piece


def _zlib_pieces(data: bytes, coding: Coding) -> Iterator[bytes]:
    wrapping = zlib.MAX_WBITS + 16 * (coding == Coding.GZIP)
    inflater = zlib.decompressobj(wrapping)
    for start in range(0, len(data), _INPUT_BYTES):
        rest, full = data[start : start + _INPUT_BYTES], False
        while rest or full:
            if inflater.eof:
                inflater = zlib.decompressobj(wrapping)
            piece = inflater.decompress(rest, _PIECE_BYTES)
            rest = inflater.unused_data if inflater.eof else inflater.unconsumed_tail
            full = len(piece) == _PIECE_BYTES and not inflater.eof
            yield piece
    if not inflater.eof:
        raise zlib.error("it is cut short")


def unzip_small(data: bytes, coding: Coding, limit: int) -> bytes | None:
    """The content, or None if it is larger than `limit`."""
    try:
        return b"".join(inflate(data, coding, limit))
    except TooLarge:
        return None


async def unzip(data: bytes, coding: Coding, limit: int) -> bytes:
    """Inflates without holding up the event loop."""
    content = io.BytesIO()  # Its `getvalue` makes no copy.
    for piece in inflate(data, coding, limit):
        content.write(piece)
        await asyncio.sleep(0)
    return content.getvalue()
