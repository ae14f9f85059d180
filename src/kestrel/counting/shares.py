"""How a spread partition divides its impressions among its stripes: by a hash of the id alone, so that resends meet."""

Share = tuple[int, int]
"""(i, n) is the i-th of n equal ranges of the hash."""


def overlap(one: Share | None, other: Share | None) -> bool:
    """Whether an id can lie in both. None stands for all ids."""
    if one is None or other is None:
        return True
    return one[0] * other[1] < (other[0] + 1) * one[1] and other[0] * one[1] < (one[0] + 1) * other[1]
