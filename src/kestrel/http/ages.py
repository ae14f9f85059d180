"""Raises the age that an encoded answer states, after a relay or a full socket has held it up. Pure.

An age is followed by white space, so it can grow without a change of length. Under gzip it lies in a stored block, and
has more white space: a choice of spaces and tabs there keeps the checksum, which may be megabytes further on.
"""

import re
import zlib
from functools import cache

from kestrel import limits

REACH_BYTES = 8 * limits.KIB
"""An answer states its age within so many bytes of a write's start."""
_DIGITS, _CHECKSUM_BITS = len(str(limits.STALE_AFTER_MS)), 32
_FRESH = re.compile(rb'"stale":false,"age_ms":(\d+ *),')
"""No name can hold this, since its quotes are escaped."""


def as_text(age_ms: int | None) -> str:
    return "null" if age_ms is None else str(age_ms).ljust(_DIGITS)


def for_gzip(opening: bytes) -> bytes:
    return _FRESH.sub(lambda found: found[0][:-1] + b" " * _CHECKSUM_BITS + b",", opening, 1)


def brought_up_to_date(content: bytes, fresh_for_s: float) -> bytes:
    """`content` begins a write, and its counts turn stale in that time. A new age leaves `TRANSIT_S` for sending it."""
    age_ms = limits.STALE_AFTER_MS - 1000 * fresh_for_s
    if not (found := _FRESH.search(content, 0, REACH_BYTES)) or age_ms <= int(found[1]):
        return content
    old, age_ms = found[0][:-1], age_ms + 1000 * limits.TRANSIT_S
    if fresh_for_s >= 0:
        new = b'"stale":false,"age_ms":%d' % min(age_ms, limits.STALE_AFTER_MS)
    else:  # The shorter word leaves room for one more digit.
        new = b'"stale":true,"age_ms":' + (b"%d" % age_ms if age_ms < 10 ** (_DIGITS + 1) else b"null")
    new = new.ljust(len(old))
    if len(found[1]) > _CHECKSUM_BITS:
        new = new[:-_CHECKSUM_BITS] + _white_space(_reduced(zlib.crc32(old) ^ zlib.crc32(new), 0, _basis())[1])
    return b"".join((content[: found.start()], new, content[found.end(1) :]))


def _white_space(tabs: int) -> bytes:
    return f"{tabs:0{_CHECKSUM_BITS}b}".encode().translate(bytes.maketrans(b"01", b" \t"))


@cache
def _basis() -> list[tuple[int, int]]:
    """Changes to a CRC-32, each with the tabs that make it. A CRC is linear, so this is Gaussian elimination."""
    basis: list[tuple[int, int]] = []
    for tabs in (1 << place for place in range(_CHECKSUM_BITS)):
        basis.append(_reduced(zlib.crc32(_white_space(tabs)) ^ zlib.crc32(_white_space(0)), tabs, basis))
    return basis


def _reduced(change: int, tabs: int, basis: list[tuple[int, int]]) -> tuple[int, int]:
    for other, its_tabs in basis:
        if change ^ other < change:
            change, tabs = change ^ other, tabs ^ its_tabs
    return change, tabs
