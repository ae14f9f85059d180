"""How a spread partition divides its impressions among its stripes: by a hash of the id alone, so that resends meet."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from kestrel.counting.text import Text, hash_keys

Share = tuple[int, int]
"""(i, n) is the i-th of n equal ranges of the hash."""

_MIXER = np.uint64(0x9FB21C651E98DF25)


def share_indexes(ids: Text, shares: int) -> NDArray[np.uint64]:
    """As `stripe_of` in `native/router.c`. Archives are labelled by it, so it must never change.

    Tables and filters of ids use the same two words. Mixing them keeps each word uniform within a share.
    """
    low, high = hash_keys(ids).T
    indexes: NDArray[np.uint64] = ((low ^ high) * _MIXER >> np.uint64(32)) * np.uint64(shares) >> np.uint64(32)
    return indexes


def overlap(one: Share | None, other: Share | None) -> bool:
    """Whether an id can lie in both. None stands for all ids."""
    if one is None or other is None:
        return True
    return one[0] * other[1] < (other[0] + 1) * one[1] and other[0] * one[1] < (one[0] + 1) * other[1]


class Logs:
    """Every partition's own log and its stripes, in one list for the router. It never changes."""

    def __init__(self, partitions: int, stripes: Mapping[int, Sequence[int]]) -> None:
        self.numbers = [number for home in range(partitions) for number in (home, *stripes.get(home, ()))]
        self.indexes = {number: index for index, number in enumerate(self.numbers)}
        firsts = [*(self.indexes[home] for home in range(partitions)), len(self.numbers)]
        self.firsts = np.array(firsts, np.uint32) if len(self.numbers) > partitions else None
        """Where each partition's logs begin in `numbers`, and where the last one's end. None without stripes."""
