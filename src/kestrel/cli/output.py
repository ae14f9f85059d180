"""Printing. Names come from outside, so none may move the cursor, recolour the terminal or reorder a line."""

import json
import os
import shutil
import sys
import tempfile
import unicodedata
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO, cast

from kestrel.errors import Invalid
from kestrel.limits import MIB
from kestrel.storage.descriptors import open_descriptor

_JOINERS = "\u200c\u200d"
_HELD_IN_MEMORY = 64 * MIB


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


@contextmanager
def whole_file(name: str | None, mode: int = 0o600) -> Iterator[BinaryIO]:
    """It appears only once it is complete, so the writer may begin again. Without a name it is standard output.

    By default only its owner may read it, since it may hold users' addresses or an advertiser's figures.
    """
    if name is None:
        yield from _held_back(sys.stdout.buffer)
        return
    if (inherited := open_descriptor(Path(name))) is not None:
        with inherited:
            yield from _held_back(inherited)
        return
    path = Path(name).resolve()
    if path.exists() and not path.is_file():  # A pipe or a device must not be replaced.
        with path.open("wb") as file:
            yield from _held_back(file)
        return
    if not path.parent.is_dir():
        raise Invalid(f"the folder {path.parent} does not exist")
    draft = path.with_name(f".{path.name}.{os.getpid()}")
    try:
        with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)


def _held_back(stream: BinaryIO) -> Iterator[BinaryIO]:
    with tempfile.SpooledTemporaryFile(_HELD_IN_MEMORY) as spool:
        yield cast(BinaryIO, spool)
        spool.seek(0)
        shutil.copyfileobj(spool, stream)
        stream.flush()


def _width(text: str) -> int:
    if text.isascii():
        return len(text)
    return sum(0 if unicodedata.combining(c) else 2 if unicodedata.east_asian_width(c) in "WF" else 1 for c in text)
