"""Revoked tokens as records of the metadata store.

A record lists its tokens' ids, or is empty and has one id in its key. Each new record makes every node save its whole
mirror again, so the thousands of a restore share a few records.
"""

from collections.abc import Iterator, Sequence

import xxhash

from kestrel.cluster.records import REVOKED
from kestrel.meta import codec
from kestrel.meta.store import Item

_LISTS = REVOKED + "lists/"
LATEST = _LISTS + "latest"
"""An empty list that is written with every record. Whoever has heard of its revision knows every revocation."""
IDS_IN_RECORD = 16_384
"""At most 0.5 MiB, a third of what etcd takes in one write."""


def records(ids: Sequence[str]) -> Iterator[tuple[str, bytes]]:
    """Keys and values. A list's key is its digest, so that no other list overwrites it."""
    if len(ids) == 1:
        yield REVOKED + ids[0], codec.wrap(b"")
        return
    for start in range(0, len(ids), IDS_IN_RECORD):
        content = " ".join(ids[start : start + IDS_IN_RECORD]).encode()
        yield _LISTS + xxhash.xxh3_128_hexdigest(content), codec.wrap(content)


def ids_in(item: Item) -> list[str]:
    if item.key.startswith(_LISTS):
        return codec.unwrap(item.value, item.key).decode().split()
    return [item.key.removeprefix(REVOKED)]
