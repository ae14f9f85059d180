"""Turns the plain values of any format into a field's text: numbers, lists, bytes and addresses."""

import ipaddress
import re
import uuid
from base64 import b64encode
from collections.abc import Callable
from contextlib import suppress
from decimal import Decimal
from functools import lru_cache
from hashlib import sha256
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.errors import Invalid
from kestrel.limits import NAME_BYTES
from kestrel.loading import jsontext
from kestrel.loading.paths import element, is_list
from kestrel.loading.rows import Faults, Mask, mask_of, shown

INEXACT = "is stored as a floating-point number, which has lost its last digits; export it as text"
_CONTROL = re.compile(r"[\x00-\x08\x0e-\x1f]")
_FIRST_ADDRESS = int(ipaddress.ip_address("1.0.0.0"))
"""No sender has an address in 0.0.0.0/8, so a smaller number is some log's code for one."""


class Binary:
    """Bytes in a message. Unlike `bytes`, no encoder takes them for Base64 before their field is known."""

    def __init__(self, raw: bytes, is_fixed: bool = False) -> None:
        self.raw, self.is_fixed = raw, is_fixed


def plain(column: pa.Array) -> pa.Array:
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if pa.types.is_large_string(column.type) or pa.types.is_string_view(column.type):
        return column.cast(pa.string())
    if pa.types.is_large_binary(column.type) or pa.types.is_binary_view(column.type):
        return column.cast(pa.binary())
    return column


def item_type(kind: pa.DataType) -> pa.DataType:
    """A list of one value is read as that value."""
    return item_type(kind.value_type) if is_list(kind) else kind


@lru_cache(4096)
def as_written(single: float) -> float:
    """The shortest decimal with the same 32 bits. A price of 0.1 would otherwise be summed as 0.100000001."""
    return float(str(np.float32(single)))


def are_rounded(floats: pa.Array) -> Mask:
    """Whether they are so large that their type no longer tells all whole numbers apart."""
    limit = 2.0 ** (53 if floats.type == pa.float64() else 24)
    return mask_of(pc.greater_equal(pc.abs(floats.cast(pa.float64())), limit))


def as_text(name: str, column: pa.Array, faults: Faults) -> pa.Array:
    kind = column.type
    if is_list(kind):
        return as_text(name, _only_items(name, column, faults), faults)
    if kind == pa.uuid():
        return each(column.storage, lambda raw: str(uuid.UUID(bytes=raw)))
    if (is_fixed := pa.types.is_fixed_size_binary(kind)) or pa.types.is_binary(kind):
        text = each(column, lambda raw: field_text(name, raw, is_fixed))
        unread = mask_of(column.is_valid()) & mask_of(text.is_null())
        faults.add(unread, lambda row: f"{name} {shown(column[row].as_py())} is not UTF-8 text")
        return text
    if pa.types.is_decimal(kind):
        return each(column, without_idle_zeros)
    if pa.types.is_floating(kind):
        numbers, is_rounded = column.cast(pa.float64()).to_numpy(zero_copy_only=False), are_rounded(column)
        is_whole = (numbers == np.floor(numbers)) & ~is_rounded
        faults.add(is_rounded, lambda row: f"{name} {numbers[row]} {INEXACT}")
        whole = pa.array(np.where(is_whole, numbers, 0).astype(np.int64)).cast(pa.string())
        return pc.if_else(is_whole, whole, pa.array(numbers, from_pandas=True).cast(pa.string()))
    if name == "ip" and kind == pa.int32():
        column = column.view(pa.uint32())  # Many stores have no unsigned type, so half of all addresses are negative.
    try:
        return column.cast(pa.string())
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
        raise Invalid(f"{name} comes from a column of {kind}, which is not text or a number") from None


def _only_items(name: str, lists: pa.Array, faults: Faults) -> pa.Array:
    several = mask_of(pc.greater(pc.list_value_length(lists), 1))
    faults.add(several, f"{name} comes from a list of several values; name one, as in COLUMN.0")
    return plain(element(lists, 0))


def as_kept_text(name: str, column: pa.Array, faults: Faults, for_digest: bool) -> pa.Array:
    """For a field of the user's own, which must read as the column would if it were not mapped."""
    if is_list(column.type):
        return as_kept_text(name, _only_items(name, column, faults), faults, for_digest)
    if pa.types.is_floating(column.type) and column.type != pa.float64():
        return as_text(name, column, Faults()) if for_digest else jsontext.numbers(column)
    return as_text(name, column if for_digest else as_kept(column), faults)


def as_kept(column: pa.Array) -> pa.Array:
    """An unmapped column."""
    is_fixed = pa.types.is_fixed_size_binary(column.type)
    return each(column, lambda raw: kept_text(raw, is_fixed)) if is_fixed or pa.types.is_binary(column.type) else column


def shortened(ids: pa.Array) -> pa.Array:
    """An id that is too long for the cluster becomes its SHA-256."""
    is_long = pc.greater(pc.binary_length(ids), NAME_BYTES)
    if not is_long.true_count:
        return ids
    return pc.if_else(is_long, each(ids, lambda value: sha256(value.encode()).hexdigest()), ids)


def each(column: pa.Array, convert: Callable[[Any], str | None]) -> pa.Array:
    """Text for each value that is not null. Equal values are converted once."""
    encoded = column.dictionary_encode()
    return pa.array([convert(value) for value in encoded.dictionary.to_pylist()], pa.string()).take(encoded.indices)


def without_idle_zeros(number: Decimal) -> str:
    whole, _, fraction = f"{number:f}".partition(".")
    return f"{whole}.{fraction.rstrip('0')}".removesuffix(".")


def address(value: int | bytes | str) -> str:
    address = ipaddress.ip_address(value)
    return str(getattr(address, "ipv4_mapped", None) or address)


def numbered_address(digits: str) -> str:
    return address(int(digits)) if len(digits) < 40 and _FIRST_ADDRESS <= int(digits) < 2**128 else digits


def field_text(name: str, raw: bytes, is_fixed: bool) -> str | None:
    """Stores keep text, addresses, UUIDs and hashes alike as bytes. None for a name that is not text."""
    with suppress(ValueError):
        text = (raw.rstrip(b"\0") if is_fixed else raw).decode()
        if name == "ip" and len(raw) in (4, 16):
            return address(text.strip())
        if not is_fixed or (text and text.isprintable()):
            return text
    if name == "ip" and len(raw) in (4, 16):
        return address(raw)
    if is_fixed and len(raw) == 16:
        return str(uuid.UUID(bytes=raw))
    if name in ("advertiser", "campaign"):
        return None
    return raw.hex() if name in ("id", "user") else raw.rstrip(b"\0").decode(errors="replace")


def untrimmed_if_binary(column: pa.Array, written: pa.Array, clean: pa.Array) -> pa.Array:
    """Bytes with a control character are no text, even if they are UTF-8. Trimming would merge neighbouring numbers."""
    if item_type(column.type) not in (pa.binary(), pa.large_binary(), pa.binary_view()):
        return clean
    return pc.if_else(pc.match_substring_regex(written, _CONTROL.pattern), written, clean)


def kept_text(raw: bytes, is_fixed: bool) -> str:
    """Outside an event's own fields. Hive and ClickHouse may store text as bytes, and sums and views need text."""
    with suppress(ValueError):
        if not _CONTROL.search(text := (raw.rstrip(b"\0") if is_fixed else raw).decode()):
            return text
    return str(uuid.UUID(bytes=raw)) if is_fixed and len(raw) == 16 else b64encode(raw).decode()
