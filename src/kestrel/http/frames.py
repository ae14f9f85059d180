"""What a serving process writes to the relay: its output in frames, each with the time by which it must be sent. Pure.

An answer that calls its counts fresh is only true for a while, and a node that stands still may hold it for longer.
"""

import math
import struct

from kestrel import limits

_HEADER = struct.Struct("dQ")


def header(size: int, fresh_until: float, now: float) -> bytes:
    """Times are in `uptime`, which a machine's processes share."""
    return _HEADER.pack(max(fresh_until, now + limits.TRANSIT_S), size)


def undated(content: bytes) -> bytes:
    return _HEADER.pack(math.inf, len(content)) + content


class Outdated(Exception):
    """A frame is past its time."""


class FrameReader:
    __slots__ = ("_header", "_left")

    def __init__(self) -> None:
        self._header, self._left = b"", 0

    def content(self, data: bytes, now: float) -> bytes:
        """Takes the next bytes, which may be cut anywhere, and returns them without their headers."""
        data, self._header = self._header + data, b""
        at = self._left
        pieces = [data[:at]] if at else []
        while at + _HEADER.size <= len(data):
            deadline, size = _HEADER.unpack_from(data, at)
            if deadline < now:
                raise Outdated
            at += _HEADER.size + size
            pieces.append(data[at - size : at])
        self._header, self._left = data[at:], max(0, at - len(data))
        return b"".join(pieces)
