"""The one reader of amounts that are written as text: in events, rates, budgets and credits.

A *mark* is the point or comma before the fraction. Other values may let an amount pass, but never change its value.
"""

import re
from collections.abc import Collection

import pyarrow as pa
import pyarrow.compute as pc

MARKS = {"point": ".", "comma": ","}
PLAIN = r"(?:0|[1-9][0-9]{0,8})(?:\.[0-9]+)?"
"""Most of what a sum takes as it is."""
EITHER = r"\+?[1-9][0-9]{0,2}[.,][0-9]{3}"
"""Its point or comma may be the mark, or group thousands."""
_SPACES = " \u00a0\u202f\u2009'\u2019"
_LAKHS = r"|[1-9][0-9]?(?:,[0-9]{2})+,[0-9]{3}"
_SPELLINGS = {
    mark: re.compile(
        rf"\+?(?=[{mark}]?[0-9])(?P<whole>[0-9]*|(?!.*[eE])"
        rf"(?:[1-9][0-9]{{0,2}}(?P<gap>[{gaps}])[0-9]{{3}}(?:(?P=gap)[0-9]{{3}})*{lakhs}))"
        rf"(?:[{mark}](?P<fraction>[0-9]*))?(?P<exponent>[eE][-+]?[0-9]+)?"
    )
    for mark, gaps, lakhs in ((".", "," + _SPACES, _LAKHS), (",", "." + _SPACES, ""))
}


def marks_in(texts: pa.Array) -> set[str]:
    """The marks that a column's values prove. A refund or `$2,50` is no amount, but proves one too."""
    clear = texts.filter(pc.invert(pc.match_substring_regex(texts, rf"^\D*{EITHER}\D*$")))
    return {
        mark
        for mark, gap in (".,", ",.")
        if pc.match_substring_regex(clear, rf"^[^{mark}]*[{mark}]\d[^.,]*$|\d[{gap}]\d\d\d?[{gap}]\d{{3}}\b").true_count
    }


def plain(text: str, declared: str | None, proven: Collection[str] = ()) -> str | None:
    """The number with a decimal point and without grouping, or None if it is no number.

    Raises `ValueError`, with the rest of a sentence about `text`, if it reads two ways. Only a `declared` mark makes
    1.250 or 1,250 a thousand times larger. Without one, they pass only where their own mark is the only `proven` one.
    """
    marks: Collection[str] = declared or ".,"
    if not declared and re.fullmatch(EITHER, text) and {*proven} != {marks := text[-4]}:
        raise ValueError(
            f"is ambiguous: it may be {re.sub('[.,]', '', text)} or {text.replace(',', '.')}0; "
            "pass --decimal point or --decimal comma"
        )
    for found in filter(None, (_SPELLINGS[mark].fullmatch(text) for mark in marks)):
        whole = re.sub("[^0-9]", "", found["whole"]).lstrip("0") or "0"
        return f"{whole}.{found['fraction'] or ''}".removesuffix(".") + (found["exponent"] or "")
    return None
