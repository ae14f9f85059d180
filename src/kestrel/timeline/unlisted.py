"""A Bloom filter of the advertisers for whom a timeline's list had no room. A name that it lacks is none of them."""

from collections.abc import Iterable, Iterator

from xxhash import xxh3_64_intdigest

FILTER_BYTES = 128 << 10
"""It takes about 1 name in 65 for one of 100,000 others."""
EVERYONE = b"\xff"


def _bits(name: str, size: int) -> Iterator[tuple[int, int]]:
    return (divmod(xxh3_64_intdigest(name.encode(), seed) % (8 * size), 8) for seed in range(3))


def with_names(known: bytes, names: Iterable[str]) -> bytes:
    if not (added := list(names)):
        return known
    more = bytearray(known or FILTER_BYTES)
    for name in added:
        for byte, bit in _bits(name, len(more)):
            more[byte] |= 1 << bit
    return bytes(more)


def may_have(known: bytes, name: str) -> bool:
    return bool(known) and all(known[byte] >> bit & 1 for byte, bit in _bits(name, len(known)))
