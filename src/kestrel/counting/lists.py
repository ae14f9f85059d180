"""The values of an epoch's block lists, whether it holds them itself or names files."""

import contextlib
import ipaddress
import re
import socket
from collections.abc import Callable, Collection, Iterator, Sequence
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel.counting.epoch import LISTS, Epoch, Rules, StoredList
from kestrel.counting.text import Text, hash_keys, utf8


class Inside(NamedTuple):
    """Asks for the substrings that these texts may contain."""

    texts: pa.Array


Reader = Callable[[StoredList, Collection[int] | Inside | None], pa.Array]
"""Gives the values in some buckets, or at least those inside some texts, or else all of them in their order."""

BUCKETS = 256
KEYED_BYTES = 256
"""A longer substring has the key of its beginning."""
KEY_BITS = 44
ADDRESSES, SUBSTRINGS = "block_ips", "block_user_agents"
_IPV4 = r"^(?P<key>\d+\.\d+)\.\d+\.\d+(?:/(?:1[6-9]|2\d|3[0-2]))?$"
_readers: list[Reader] = []


def buckets_of(rule: str, values: pa.Array) -> NDArray[np.int64]:
    """Of a list's values. Files store this: never change it. Bucket 0 has the networks that are too wide for a key."""
    import pyarrow.compute as pc  # Slow to import, and most processes never need it.

    if rule == SUBSTRINGS:
        return substring_keys(values) * BUCKETS >> KEY_BITS
    if rule != ADDRESSES:
        return _buckets(values)
    ipv6 = pc.match_substring(values, ":")
    ipv6_keys = pa.array(map(_ipv6_network_key, values.filter(ipv6).to_pylist()), pa.string())
    return _buckets(pc.replace_with_mask(pc.struct_field(pc.extract_regex(values, _IPV4), "key"), ipv6, ipv6_keys))


def buckets_for(rule: str, texts: pa.Array) -> set[int]:
    """The buckets of all the names or networks that events with these texts could match."""
    if rule == ADDRESSES:
        texts = pa.array([key for text in texts.to_pylist() for key in _address_keys(text)], pa.string())
    return {0, *_buckets(texts).tolist()}


def _buckets(keys: pa.Array) -> NDArray[np.int64]:
    buckets = (hash_keys(Text.from_arrow(keys))[:, 0] % np.uint64(BUCKETS - 1)).astype(np.int64) + 1
    return np.where(np.asarray(keys.is_valid()), buckets, 0)


def _ipv6_network_key(listed: str) -> str | None:
    """The first 48 bits. Those that begin with zeros, as IPv4 addresses in this form do, have none."""
    address, _, prefix = listed.partition("/")
    with contextlib.suppress(OSError, ValueError):
        if any(first := socket.inet_pton(socket.AF_INET6, address)[:6]) and int(prefix or 128) >= 48:
            return first.hex()
    return None


def _address_keys(text: str) -> Iterator[str]:
    """Of whatever some version of the definition could take for an address."""
    yield from re.findall(r"(\d+\.\d+)\.\d+\.\d+", text)
    for run in re.findall(r"[0-9A-Fa-f:.]+", text):
        for candidate in {run, run.rpartition(":")[0]}:
            with contextlib.suppress(ValueError):
                packed = (address := ipaddress.IPv6Address(candidate)).packed
                yield f"{packed[12]}.{packed[13]}" if address.ipv4_mapped else packed[:6].hex()


def substring_keys(values: pa.Array) -> NDArray[np.int64]:
    """Files store these: never change them."""
    data, edges = _in_lower_case(values)
    return _keys(data, edges[:-1], np.minimum(edges[1:], edges[:-1] + KEYED_BYTES))


def keys_inside(texts: pa.Array) -> Iterator[NDArray[np.int64]]:
    """For each text, the keys of all the substrings that it contains."""
    data, edges = _in_lower_case(texts)
    for first, end in pairwise(edges.tolist()):
        starts, lengths = np.mgrid[first:end, 1 : 1 + min(end - first, KEYED_BYTES)]
        fits = starts + lengths <= end
        yield _keys(data, starts[fits], (starts + lengths)[fits])


def _in_lower_case(texts: pa.Array) -> tuple[bytes, NDArray[np.int32]]:
    """Their bytes, and where each begins and the last ends."""
    _, edges, data = texts.buffers()
    return bytes(data or b"").lower(), np.frombuffer(edges, np.int32, len(texts) + 1, 4 * texts.offset)


def _keys(data: bytes, starts: NDArray[np.int32], ends: NDArray[np.int32]) -> NDArray[np.int64]:
    bounds = np.column_stack((starts, ends)).astype(np.int32).ravel()
    return (hash_keys(Text(data, bounds, 0, 2, len(starts)))[:, 0] >> np.uint64(64 - KEY_BITS)).astype(np.int64)


def read_lists_with(reader: Reader) -> None:
    """Each process that counts says once how it reads a stored list."""
    _readers[:] = [reader]


class Values(Sequence[str]):
    """A stored list. It is read whenever its values are asked for, so that only its compiled form stays in memory."""

    def __init__(self, stored: StoredList) -> None:
        self.stored = stored

    def array(self, wanted: Collection[int] | Inside | None = None) -> pa.Array:
        return _readers[0](self.stored, wanted)

    def __len__(self) -> int:
        return self.stored.values

    def __iter__(self) -> Iterator[str]:
        yield from self.array().to_pylist()

    def __getitem__(self, index: Any) -> Any:
        return self.array().to_pylist()[index]


def as_array(values: Sequence[str]) -> pa.Array:
    """As bytes."""
    if isinstance(values, Values):
        return values.array().view(pa.binary())
    return pa.array([utf8(value) for value in values], pa.binary())


def rules_of(epoch: Epoch) -> Rules:
    """With the stored lists in their places."""
    return replace(epoch.rules, **{rule: Values(stored) for rule, stored in epoch.lists.items()})


def without_lists(epoch: Epoch) -> Epoch:
    """Enough to tell which code it needs, and quick to compile."""
    rules = replace(epoch.rules, **dict.fromkeys(LISTS, ()))
    return Epoch(epoch.number, rules, epoch.definition, exempt=epoch.suspensions())
