"""One advertiser's provisional minute, as it is copied out of the tally: two buffers, and no object for a campaign."""

import struct
from pickle import PickleBuffer
from typing import Any, NamedTuple

NAME_END = b"\xfe"
"""UTF-8 never holds this byte."""


class Cells(NamedTuple):
    names: bytes
    counts: bytes
    """For each name, its four measures as native integers."""
    code: str = "I"
    """The type of those integers, for `struct` and NumPy."""

    @property
    def is_nameless(self) -> bool:
        """Whether its only cell is that of a view's overflow."""
        return self.names == NAME_END

    def keys(self, prefix: bytes = b"") -> list[bytes]:
        return (prefix + self.names.replace(NAME_END, NAME_END + prefix)).split(NAME_END)[:-1]

    def by_campaign(self) -> dict[str, tuple[int, int, int, int]]:
        return dict(zip(map(bytes.decode, self.keys()), struct.iter_unpack("4" + self.code, self.counts), strict=True))

    def __reduce_ex__(self, _: Any) -> tuple[Any, ...]:
        """Lets the buffers go to a worker without being copied."""
        return Cells, (PickleBuffer(self.names), PickleBuffer(self.counts), self.code)
