"""Which values of a block list mean the same, and which of them a list still blocks."""

import ipaddress
import socket

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.counting import _native
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.lists import ADDRESSES, SUBSTRINGS
from kestrel.counting.text import BOOL, Mask, Text

_MAPPED = 0xFFFF
"""The upper 96 bits of `::ffff:a.b.c.d`."""


def canonical(rule: str, values: pa.Array) -> pa.Array:
    """One spelling for all the values that block the same events."""
    if rule == SUBSTRINGS:
        return pc.ascii_lower(values)
    if rule != ADDRESSES:
        return values
    unusual = pc.match_substring_regex(values, "[/:]")
    return pc.replace_with_mask(values, unusual, pa.array(map(_network, values.filter(unusual).to_pylist()), "string"))


def covered(rule: str, listed: pa.Array, values: pa.Array) -> Mask:
    """Which canonical values a shorter substring in the list matches, or its networks at both their ends."""
    found = np.zeros(len(values), BOOL)
    if rule == SUBSTRINGS:
        _native.substrings(Text.from_arrow(listed)).flag(Text.from_arrow(values), found)
    elif rule == ADDRESSES:
        networks, at_end = AsLogged.networks(listed.view(pa.binary())), np.zeros(len(values), BOOL)
        networks.flag(Text.from_arrow(pc.replace_substring_regex(values, "/.*", "")), found)
        networks.flag(Text.from_arrow(pa.array(map(_last_address, values.to_pylist()), "string")), at_end)
        found &= at_end
    return found


def _last_address(value: str) -> str:
    try:
        return str(ipaddress.ip_network(value)[-1]) if "/" in value else value
    except ValueError:
        return ""


def _network(value: str) -> str:
    """A single address loses its prefix. What is no network stays as it is."""
    address, slash, given = value.partition("/")
    family, width = (socket.AF_INET6, 128) if ":" in address else (socket.AF_INET, 32)
    try:
        number, hosts = int.from_bytes(socket.inet_pton(family, address)), width - int(given) if slash else 0
    except (OSError, ValueError):
        return value
    if not 0 <= hosts <= width:
        return value
    if number >> 32 == _MAPPED and hosts <= 32:
        family, width, number = socket.AF_INET, 32, number & 0xFFFF_FFFF
    first = socket.inet_ntop(family, (number >> hosts << hosts).to_bytes(width // 8))
    return f"{first}/{width - hosts}" if hosts else first
