"""Finds the log that takes each event of a spread partition. See `shares.py`."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from kestrel.counting.columns import Columns
from kestrel.counting.shares import Share
from kestrel.counting.text import Text, hash_keys

_MIXER = np.uint64(0x9FB21C651E98DF25)


def share_indexes(ids: Text, shares: int) -> NDArray[np.uint64]:
    """As `stripe_of` in `native/router.c`. Archives are labelled by it, so it must never change.

    Tables and filters of ids use the same two words. Mixing them keeps each word uniform within a share.
    """
    low, high = hash_keys(ids).T
    indexes: NDArray[np.uint64] = ((low ^ high) * _MIXER >> np.uint64(32)) * np.uint64(shares) >> np.uint64(32)
    return indexes


def are_in_share(events: Columns, share: Share) -> bool:
    """Whether they are all for the stripe with that share."""
    return not events.click.any() and bool((share_indexes(events.text("id"), share[1]) == share[0]).all())


class Logs:
    """Every partition's own log and its stripes, in one list for the router. It never changes."""

    def __init__(self, partitions: int, stripes: Mapping[int, Sequence[int]]) -> None:
        self.numbers = [number for home in range(partitions) for number in (home, *stripes.get(home, ()))]
        self.indexes = {number: index for index, number in enumerate(self.numbers)}
        firsts = [*(self.indexes[home] for home in range(partitions)), len(self.numbers)]
        self.firsts = np.array(firsts, np.uint32) if len(self.numbers) > partitions else None
        """Where each partition's logs begin in `numbers`, and where the last one's end. None without stripes."""
