"""Cuts many writes into commits that etcd takes."""

from collections.abc import Iterator, Mapping

from kestrel.limits import KIB
from kestrel.meta.store import MAX_KEYS_IN_COMMIT

_COMMIT_BYTES = 256 * KIB


def batches(values: Mapping[str, bytes]) -> Iterator[dict[str, bytes]]:
    """At least one, each with room for one more key."""
    batch: dict[str, bytes] = {}
    for key, value in values.items():
        if len(batch) >= MAX_KEYS_IN_COMMIT - 1 or (batch and sum(map(len, [value, *batch.values()])) > _COMMIT_BYTES):
            yield batch
            batch = {}
        batch[key] = value
    yield batch
