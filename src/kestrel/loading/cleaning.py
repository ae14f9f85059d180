"""Cleaning gives a value one spelling, whichever program saved it.

The API takes ids and names byte for byte. So an event that also reaches the cluster by another route would count twice
if a loader cleaned it, and only the user knows whether there is such a route. See `journal/cleaning-is-declared.md`.
"""

import ipaddress
from enum import Enum
from functools import reduce

import pyarrow as pa
import pyarrow.compute as pc

from kestrel.loading import values
from kestrel.loading.rows import Faults, layout_of, mask_of
from kestrel.names import clean_name

ADVICE = "pass --clean to clean it, or --verbatim if the same events also reach the cluster by another route"
_FIRST_ADDRESS = int(ipaddress.ip_address("1.0.0.0"))
"""No sender has an address in 0.0.0.0/8, so a smaller number is some log's code for one."""


class Spelling(Enum):
    CLEAN = "clean"
    """Copies that different programs saved then count once. Off by default, for the reason above: choose it when these
    events arrive by no other route."""
    VERBATIM = "verbatim"
    UNDECLARED = "undeclared"
    """Optional fields are cleaned. An event is rejected if cleaning would change its id or one of its names."""
    TABLE = "table"
    """A text table without either flag. It is cleaned, but a row is rejected if that would change its id."""


def cleaned(field: str, text: pa.Array) -> pa.Array:
    text = pc.utf8_trim_whitespace(text)
    data = layout_of(text)[1]
    if field in ("advertiser", "campaign") and (data.max(initial=0) >= 0x80 or not data.all()):
        return values.each(text, clean_name)  # Plain ASCII needs nothing but the trimming.
    if field == "ip" and (is_number := pc.ascii_is_decimal(text)).true_count:
        return pc.if_else(is_number, values.each(pc.if_else(is_number, text, None), _numbered_address), text)
    return text


def reject_changed(field: str, written: pa.Array, clean: pa.Array, faults: Faults) -> None:
    if not clean.equals(written):
        faults.add(mask_of(pc.not_equal(written, clean)), lambda row: why_rejected(field, written[row].as_py()))


def without_padding(written: pa.Array, clean: pa.Array, columns: list[pa.Array]) -> pa.Array:
    """Without its leading spaces where the row has some after every delimiter, since that is the file's style."""
    if clean.equals(written):
        return written
    is_style = reduce(pc.and_, (pc.match_substring_regex(each, "^( |$)") for each in columns[1:]), pa.scalar(True))
    return pc.if_else(is_style, pc.utf8_ltrim(written, " "), written)


def why_rejected(field: str, written: str) -> str:
    return f"{field} {written[:60]!a} has odd spaces or accents; {ADVICE}"


def _numbered_address(digits: str) -> str:
    if len(digits) < 40 and _FIRST_ADDRESS <= int(digits) < 2**128:
        return values.address(int(digits))
    return digits
