"""Reads an amount as people and spreadsheets write it, if it can be read in only one way."""

import re

from kestrel.counting.reference import amount_of

PLAIN = r"(?:0|[1-9][0-9]{0,8})(?:\.[0-9]+)?"
"""Most of what a sum takes as it is."""
EITHER = r"\+?[1-9][0-9]{0,2}[.,][0-9]{3}"
"""Its mark may be decimal, or group thousands."""
_SPACES = " \u00a0\u202f\u2009'\u2019"
_SPELLINGS = {
    mark: re.compile(
        rf"\+?(?=.*[0-9])(?P<whole>[0-9]*|[1-9][0-9]{{0,2}}(?P<gap>[{gaps}])[0-9]{{3}}(?:(?P=gap)[0-9]{{3}})*)"
        rf"(?:[{mark}](?P<fraction>[0-9]*))?"
    )
    for mark, gaps in ((".", "," + _SPACES), (",", "." + _SPACES))
}


def has_decimal_comma(text: str) -> bool:
    return bool(_SPELLINGS[","].fullmatch(text)) and not _SPELLINGS["."].fullmatch(text)


def is_written_amount(text: str) -> bool:
    return any(spelling.fullmatch(text) for spelling in _SPELLINGS.values())


def plain(text: str, among_decimal_commas: bool) -> str:
    """The amount as a sum takes it. Raises `ValueError`, with the rest of a sentence about `text`."""
    if re.fullmatch(EITHER, text) and ("," in text or among_decimal_commas):
        raise ValueError(f"is ambiguous; write {re.sub('[.,]', '', text)} or {text.replace(',', '.')}0")
    if amount_of(text) is None and (found := _SPELLINGS["."].fullmatch(text) or _SPELLINGS[","].fullmatch(text)):
        whole = re.sub("[^0-9]", "", found["whole"]).lstrip("0") or "0"
        text = f"{whole}.{found['fraction'] or ''}".removesuffix(".")
    if amount_of(text) is None:
        raise ValueError(
            "is summed, but is not a plain number from 0 to below 1000000000; mend it, "
            "name it with --null if it means no value, or pass --verbatim to count the event without it"
        )
    return text
