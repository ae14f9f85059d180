"""What a serving process writes to the relay: its output in frames, each with the time by which it must be sent. Pure.

An answer that calls its counts fresh is only true for a while, and a node that stands still may hold it for longer.
After a shorter wait, the age that it states is raised.
"""

import math
import struct

from msgspec import Struct

from kestrel.http import ages

_HEADER = struct.Struct("dQ")


class Message(Struct, array_like=True, gc=False):
    """A frame that takes the shared channel."""

    name: bytes
    """The name of the relay's local socket."""
    after_bytes: int
    """So much of that socket's input comes first."""
    good_until: float
    """Until then, its age needs no look."""
    fresh_until: float
    content: bytes

    def frame(self) -> bytes:
        return header(len(self.content), self.fresh_until) + self.content


def header(size: int, fresh_until: float) -> bytes:
    """Times are in `uptime`, which a machine's processes share."""
    return _HEADER.pack(fresh_until, size)


def undated(content: bytes) -> bytes:
    return _HEADER.pack(math.inf, len(content)) + content


def as_of(now: float, content: bytes, deadline: float) -> bytes:
    """Call it once, just before sending. Raises `Outdated` for a whole answer that is stale and can't say so."""
    if deadline == math.inf:
        return content
    current = ages.brought_up_to_date(content, deadline - now)
    if deadline < now and current is content and content.startswith(b"HTTP/1."):
        raise Outdated
    return current


class Outdated(Exception):
    """A frame is past its time."""


class Merger:
    """Puts frames that took the shared channel back among the bytes of the connection's own socket."""

    __slots__ = ("_early", "read_bytes")

    def __init__(self) -> None:
        self.read_bytes, self._early = 0, list[tuple[int, bytes]]()

    def shared(self, after_bytes: int, frame: bytes) -> bytes:
        """Returns the frame if it is next, and else nothing."""
        if after_bytes == self.read_bytes:
            return frame
        self._early.append((after_bytes, frame))
        return b""

    def own(self, data: bytes) -> bytes:
        """Call `shared` first, for all that the channel had when this was read."""
        start, pieces, at = self.read_bytes, list[bytes](), 0
        self.read_bytes += len(data)
        while self._early and self._early[0][0] <= self.read_bytes:
            after_bytes, frame = self._early.pop(0)
            pieces += data[at : after_bytes - start], frame
            at = after_bytes - start
        return b"".join([*pieces, data[at:]]) if pieces else data


class FrameReader:
    __slots__ = ("_header", "_left", "earliest")

    def __init__(self) -> None:
        self._header, self._left = b"", 0
        self.earliest = math.inf
        """Of the times of the frames that have begun since the caller last set this."""

    def pieces(self, data: bytes, oldest: float) -> list[tuple[bytes, float]]:
        """Takes the next bytes, which may be cut anywhere. A piece that begins a frame comes with that frame's time.

        Raises `Outdated` if that lies before `oldest`.
        """
        if not (self._header or self._left) and len(data) >= _HEADER.size:
            deadline, size = _HEADER.unpack_from(data)
            if _HEADER.size + size == len(data) and deadline >= oldest:  # The usual case, which needs no loop.
                self.earliest = min(self.earliest, deadline)
                return [(data[_HEADER.size :], deadline)]
        data, self._header = self._header + data, b""
        at = self._left
        pieces = [(data[:at], math.inf)] if at else []
        while at + _HEADER.size <= len(data):
            deadline, size = _HEADER.unpack_from(data, at)
            if deadline < oldest:
                raise Outdated
            if deadline < math.inf and at + _HEADER.size + min(size, ages.REACH_BYTES) > len(data):
                break  # Its age may be yet to come.
            self.earliest = min(self.earliest, deadline)
            at += _HEADER.size + size
            pieces.append((data[at - size : at], deadline))
        self._header, self._left = data[at:], max(0, at - len(data))
        return pieces
