"""Printing. Names come from outside, so none may move the cursor, recolour the terminal or reorder a line."""

import json
import sys
import unicodedata
from collections.abc import Iterable, Sequence

_JOINERS = "\u200c\u200d"


def printable(text: str) -> str:
    if text.isprintable():
        return text
    return "".join(c if c.isprintable() or c in _JOINERS else c.encode("unicode_escape").decode() for c in text)


def say(text: str = "") -> None:
    """A line of the command's result."""
    print(printable(text), flush=True)


def note(text: str) -> None:
    """A line for the person at the terminal, which stays out of pipes."""
    print(printable(text), file=sys.stderr, flush=True)


def print_json(value: object, one_line: bool = False) -> None:
    print(json.dumps(value, indent=None if one_line else 2), flush=True)


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """A heading that starts with `>` aligns its column to the right. Integers get thousands separators."""
    cells = [[name.removeprefix(">") for name in header]]
    cells += [[f"{value:,}" if type(value) is int else printable(str(value)) for value in row] for row in rows]
    widths = [max(map(_width, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        padded = []
        for name, cell, width in zip(header, row, widths, strict=True):
            padding = " " * (width - _width(cell))
            padded.append(padding + cell if name.startswith(">") else cell + padding)
        print("  ".join(padded).rstrip())
    sys.stdout.flush()


def plural(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def _width(text: str) -> int:
    if text.isascii():
        return len(text)
    return sum(0 if unicodedata.combining(c) else 2 if unicodedata.east_asian_width(c) in "WF" else 1 for c in text)
