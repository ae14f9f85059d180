"""Large unknown fields, which travel beside their batch. Only a step, or a rule or sum that names one, unpacks them."""

import threading
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
import zstandard
from numpy.typing import NDArray

from kestrel.counting import _native
from kestrel.counting.text import INT32, Text
from kestrel.errors import Damaged

LENGTH = np.dtype("<u2")
_PREFIX_BYTES = 4
_QUICK = zstandard.ZstdCompressionParameters(strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=14, window_log=19)
"""What level 1 is for large inputs. It would search small ones harder, for no gain on such fields."""


class _Zstd(threading.local):
    def __init__(self) -> None:
        self.compress = zstandard.ZstdCompressor(compression_params=_QUICK).compress
        self.open = zstandard.ZstdDecompressor().stream_reader


zstd = _Zstd()


@dataclass(eq=False)
class Extras:
    """Values of one batch. Unpacked, each follows its length in 4 bytes, which is Parquet's encoding `PLAIN`."""

    first: int
    """The index of the batch's first record, among all that are read together."""
    stated_lengths: memoryview
    """One for each record of the batch, and 0 if its value is not here."""
    compressed: memoryview
    most_bytes: int

    @cached_property
    def rows(self) -> NDArray[np.int64]:
        """The indexes of the records whose values are here."""
        return np.frombuffer(self.stated_lengths, LENGTH).nonzero()[0] + self.first

    @cached_property
    def lengths(self) -> NDArray[np.int64]:
        stated = np.frombuffer(self.stated_lengths, LENGTH).astype(np.int64)
        return stated[stated > 0]

    @cached_property
    def size(self) -> int:
        """When unpacked. Raises `Damaged`."""
        if (size := int(np.add.reduce(self.lengths)) + _PREFIX_BYTES * len(self.lengths)) > self.most_bytes:
            raise Damaged("a batch's unknown fields are larger than the batch")
        return size


def with_extras(own: Text, apart: Sequence[Extras]) -> Text:
    """The column `extra`, of which `own` lacks the values that are `apart`. Raises `Damaged`."""
    if not apart:
        return own
    _, bounds, text, _ = _native.gather(own)
    spans = np.frombuffer(bounds, INT32).repeat(2)[1:-1].reshape(-1, 2)
    if (total := len(text) + sum(each.size for each in apart)) >= 2**31:
        raise Damaged("the batches' unknown fields are too large to be read together")
    # The spare byte shows if a batch has more text than its lengths say.
    data, at = np.empty(total + 1, np.uint8).data, len(text)
    data[:at] = text
    for each in apart:
        try:
            if zstd.open(each.compressed).readinto(data[at : at + each.size + 1]) != each.size:
                raise Damaged("a batch's unknown fields differ from their lengths")
        except zstandard.ZstdError as error:
            raise Damaged(f"a batch's unknown fields are damaged: {error}") from None
        ends = (each.lengths + _PREFIX_BYTES).cumsum() + at
        spans[each.rows, 0], spans[each.rows, 1] = ends - each.lengths, ends
        at += each.size
    return Text(data, spans, 0, 2, len(spans))
