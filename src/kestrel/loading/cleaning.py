"""Cleaning gives a value one spelling, whichever program saved it.

The API takes ids and names byte for byte. So an event that also reaches the cluster by another route would count twice
if a loader cleaned it, and only the user knows whether there is such a route. See `journal/cleaning-is-declared.md`.
"""

from enum import Enum
from functools import reduce

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.loading import values
from kestrel.loading.rows import Faults, bytes_of, layout_of, mask_of, shown
from kestrel.names import clean_name

ADVICE = "pass --clean to clean it, or --verbatim if the same events also reach the cluster by another route"
REWRITTEN = "looks like a number that a spreadsheet rewrote; export the column as text, or pass --verbatim"
ROUNDED = r"-?\d[.,]\d+[Ee]\+?\d+|-?\d[Ee]\+\d+"
"""1.23457E+18 would merge different names."""
_GROUPS = r"(?:\.\d{3}){1,2}(?:,0+)?|(?:,\d{3})+(?:\.0+)?|(?:[ '\x{a0}\x{202f}\x{2019}]\d{3})+(?:[.,]0+)?"
"""Never three points, which make an address."""
RESPELLED = rf"{ROUNDED}|-?\d+[.,]0+|[1-9]\d?\d?(?:{_GROUPS})"
"""And 4711.00 or 4,711 would be another name than 4711."""


class Spelling(Enum):
    CLEAN = "clean"
    """Copies that different programs saved then count once. Off by default, for the reason above: choose it when these
    events arrive by no other route."""
    VERBATIM = "verbatim"
    UNDECLARED = "undeclared"
    """Optional fields are cleaned. An event is rejected if cleaning would change its id, or outside a table a name."""


def cleaned(field: str, text: pa.Array) -> pa.Array:
    offsets, data = layout_of(text)
    ends = data.take([offsets[:-1], offsets[1:] - 1], mode="clip") if len(data) else data
    if ends.view(np.int8).min(initial=0x21) <= 0x20:  # White space begins and ends with such a byte.
        data = layout_of(text := pc.utf8_trim_whitespace(text))[1]
    if field in ("advertiser", "campaign") and (data.max(initial=0) >= 0x80 or not data.all()):
        return values.each(text, clean_name)  # Plain ASCII needs nothing but the trimming.
    if field == "ip" and (is_number := pc.ascii_is_decimal(text)).true_count:
        return pc.if_else(is_number, values.each(pc.if_else(is_number, text, None), values.numbered_address), text)
    return text


def reject_rewritten(field: str, text: pa.Array, faults: Faults, pattern: str = RESPELLED) -> None:
    """The one test of a damaged name, for whatever is compared as text: in events, rates and block lists."""
    if any(map(bytes_of(text).__contains__, b".,+ '\xa0\x80")):  # Each pattern needs one of these bytes.
        is_rewritten = mask_of(pc.match_substring_regex(text, f"^(?:{pattern})$"))
        if field == "ip" and is_rewritten.any():  # For privacy, an address may be cut to three octets.
            is_rewritten = is_rewritten & ~mask_of(pc.match_substring_regex(text, r"^\d+\.\d+\.\d+$"))
        faults.add(is_rewritten, lambda row: f"{field} {shown(text[row])} {REWRITTEN}")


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
