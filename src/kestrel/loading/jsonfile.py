"""NDJSON, and JSON documents of any size. Both become lines."""

import json
import re
from collections.abc import Collection, Iterator
from contextlib import suppress
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.errors import Invalid
from kestrel.loading.paths import has_key
from kestrel.loading.rows import Events, lines_of, mask_of, view_of
from kestrel.loading.text import PIECE_CHARACTERS, Text

_WRAPPING_KEYS = ("events", "data", "rows", "records", "items", "results")
_MEMBER = re.compile(r'\s*[{,]\s*("(?:[^"\\]|\\.)*+")\s*:\s*')
_ARRAY = re.compile(r"\s*\[\s*")
_BETWEEN_VALUES = re.compile(r"[\s,]*")
_RUN_TOGETHER = r"\}[ \t]*\{"
_scan = json.JSONDecoder(parse_int=str, parse_float=str).raw_decode


def read_ndjson(text: Text) -> Iterator[Events]:
    while piece := text.read_lines():
        # Files that were joined keep their byte-order marks.
        lines = lines_of(piece.replace("\n\ufeff", "\n").removeprefix("\ufeff").encode())
        filled = ~mask_of(pc.ascii_is_space(lines))
        numbers = text.line - len(lines) + np.flatnonzero(filled)
        yield taken_apart(Events(numbers, lines if filled.all() else lines.filter(filled)))


def taken_apart(events: Events) -> Events:
    """Each object on a line of its own. They run together where files without a last line end were joined."""
    if not re.search(_RUN_TOGETHER.encode(), view_of(events.json)):
        return events
    groups = [_values(line) if re.search(_RUN_TOGETHER, line) else [line] for line in events.json.to_pylist()]
    lines = pa.array([value for group in groups for value in group], pa.string())
    return Events(np.repeat(events.lines, [len(group) for group in groups]), lines)


def _values(line: str) -> list[str]:
    values, at = [], 0
    try:
        while (at := _next_value(line, at)) < len(line):
            start, at = at, _scan(line, at)[1]
            values.append(line[start:at] + "\n")
    except (ValueError, RecursionError):
        values.append(line[at:])
    return values


def _next_value(text: str, at: int) -> int:
    return _BETWEEN_VALUES.match(text, at).end()  # type: ignore[union-attr]


def wrapped_array(head: str, needed: Collection[str]) -> int:
    """Where the events begin in an object such as `{"count": 2, "events": [`. 0 if the object is itself an event."""
    outer: dict[str, Any] = {}
    arrays: list[tuple[float, bool, int]] = []
    at = 0
    with suppress(ValueError, RecursionError):  # The head may end anywhere.
        while member := _MEMBER.match(head, at):
            key, at = json.loads(member[1]), member.end()
            if array := _ARRAY.match(head, at):
                if key in _WRAPPING_KEYS and not outer:
                    return array.end()
                if not head.startswith("]", array.end()):
                    arrays.append((_share(_scan(head, array.end())[0], needed), key in _WRAPPING_KEYS, array.end()))
                elif key in _WRAPPING_KEYS:
                    arrays.append((0, True, array.end()))
            outer[key], at = _scan(head, at)
    own = _share(outer, needed)
    likely = [start for share, is_usual, start in arrays if share > 0.5 and (share, is_usual) > (own, False)]
    empty = [start for _, is_usual, start in arrays if is_usual and not own and head.startswith("]", start)]
    return [*likely, *empty, 0][0]


def _share(value: Any, needed: Collection[str]) -> float:
    """How much of an event it is."""
    return sum(has_key(value, key) for key in needed) / max(1, len(needed)) if isinstance(value, dict) else 0


def read_json(text: Text, needed: Collection[str]) -> Iterator[Events]:
    """An array of objects, bare or under a key such as "events"; or objects one after another."""
    text.head(whole=True)
    piece = text.read()
    at = array.end() if (array := _ARRAY.match(piece)) else wrapped_array(piece, needed)
    opening = piece[:at]
    line = 1 + piece.count("\n", 0, at)
    while True:
        more = text.read()
        piece, at = piece[at:] + more, 0
        numbers, values = [], []
        while True:
            start = _next_value(piece, at)
            line, at = line + piece.count("\n", at, start), start
            if at == len(piece) or (opening and piece[at] == "]"):
                break
            try:
                _, end = _scan(piece, at)
            except (json.JSONDecodeError, RecursionError) as error:
                if more and len(piece) - at < PIECE_CHARACTERS:
                    break  # Only cut short by the end of the piece, perhaps.
                where = line + piece.count("\n", at, getattr(error, "pos", at))
                raise Invalid(f"line {where:,} is not JSON: {getattr(error, 'msg', 'nested too deeply')}") from None
            numbers.append(line)
            values.append(piece[at:end].replace("\n", " ") + "\n")
            line, at = line + piece.count("\n", at, end), end
        yield Events(np.array(numbers, np.int64), pa.array(values, pa.string()))
        if opening and piece[at : at + 1] == "]":
            text.head(whole=True)
            if not _ends_well(opening + piece[at:] + text.read() + text.read(), needed):
                raise Invalid(
                    f"the array that ends on line {line:,} is not the last of the events, or the end of the document; "
                    "keep one array in each file, or pass --format ndjson if each line is an event"
                )
            return
        if not more:
            if opening:
                raise Invalid(f"the array is not closed by line {line:,}; the file was probably cut short")
            return


def _ends_well(around: str, needed: Collection[str]) -> bool:
    """Whether the text around the array is one document, with no other events in it."""
    try:
        return not _holds_events(json.loads(around), needed)
    except (ValueError, RecursionError):
        return False


def _holds_events(value: Any, needed: Collection[str]) -> bool:
    if isinstance(value, list):
        return any(_share(each, needed) > 0.5 or _holds_events(each, needed) for each in value)
    return isinstance(value, dict) and any(_holds_events(each, needed) for each in value.values())
