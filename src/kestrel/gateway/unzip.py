"""Gzipped bodies, inflated within a limit."""

import asyncio
import zlib
from collections.abc import Iterator

from kestrel.gateway.http import BadRequest, TooLarge

_GZIP = 16 + zlib.MAX_WBITS
_INPUT_BYTES = 16 * 1024
_PIECE_BYTES = 512 * 1024
"""About a millisecond of work."""


def claimed_size(data: bytes) -> int:
    """The size that the trailer states. It can be a lie, or cover only the last of several members."""
    return int.from_bytes(data[-4:], "little")


def inflate(data: bytes, limit: int) -> Iterator[bytes]:
    """The content in pieces that each cost little, some perhaps empty. Raises as soon as it passes `limit`."""
    too_large = f"the body is over the limit of {limit} bytes once unzipped; send it in smaller parts"
    inflater = zlib.decompressobj(_GZIP)
    for start in range(0, len(data), _INPUT_BYTES):
        rest, full = data[start : start + _INPUT_BYTES], False
        while rest or full:
            if inflater.eof:
                inflater = zlib.decompressobj(_GZIP)
            try:
                piece = inflater.decompress(rest, _PIECE_BYTES)
            except zlib.error as error:
                raise BadRequest(f"the body is not valid gzip: {error}") from None
            rest = inflater.unused_data if inflater.eof else inflater.unconsumed_tail
            full = len(piece) == _PIECE_BYTES and not inflater.eof
            limit -= len(piece)
            if limit < 0:
                raise TooLarge(too_large)
            yield piece
    if not inflater.eof:
        raise BadRequest("the gzipped body is cut short")


def unzip_small(data: bytes, limit: int) -> bytes | None:
    """The content, or None if it is larger than `limit`."""
    try:
        return b"".join(inflate(data, limit))
    except TooLarge:
        return None


async def unzip(data: bytes, limit: int) -> bytes:
    """Inflates without holding up the event loop."""
    pieces = []
    for piece in inflate(data, limit):
        pieces.append(piece)
        await asyncio.sleep(0)
    return b"".join(pieces)
