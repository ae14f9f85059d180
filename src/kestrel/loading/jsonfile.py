"""NDJSON, and JSON documents of any size. Both become lines, which go to the cluster as they are unless mapped."""

import json
import re
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.errors import Invalid
from kestrel.loading import jsontext
from kestrel.loading.mapping import Mapping
from kestrel.loading.rows import Events, Reject, Rows, column_key, mask_of
from kestrel.loading.text import PIECE_CHARACTERS, Text

WRAPPER = re.compile(r'\s*\{\s*"(?:events|data|rows|records|items|results)"\s*:\s*\[')
_BETWEEN_VALUES = re.compile(r"[\s,]*")
_decode = msgspec.json.Decoder(dict[str, Any], float_hook=Decimal).decode


def read_ndjson(text: Text) -> Iterator[Events]:
    while piece := text.read_lines():
        data = piece.encode()
        ends = np.flatnonzero(np.frombuffer(data, np.uint8) == ord("\n")) + 1
        offsets = np.concatenate([[0], ends]).astype(np.int32)
        lines = pa.StringArray.from_buffers(len(ends), pa.py_buffer(offsets), pa.py_buffer(data))
        filled = ~mask_of(pc.ascii_is_space(lines))
        yield Events(text.line - len(ends) + np.flatnonzero(filled), lines if filled.all() else lines.filter(filled))


def read_json(text: Text) -> Iterator[Events]:
    """An array of objects, bare or under a key such as "events"; or objects one after another."""
    scan = json.JSONDecoder(parse_int=str, parse_float=str).raw_decode
    piece = text.read()
    opening = WRAPPER.match(piece) or re.match(r"\s*\[", piece)
    at = opening.end() if opening else 0
    line = 1 + piece.count("\n", 0, at)
    while True:
        more = text.read()
        piece, at = piece[at:] + more, 0
        numbers, values = [], []
        while True:
            start = _BETWEEN_VALUES.match(piece, at).end()  # type: ignore[union-attr]
            line, at = line + piece.count("\n", at, start), start
            if at == len(piece) or (opening and piece[at] == "]"):
                break
            try:
                _, end = scan(piece, at)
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
            try:
                json.loads(opening.group() + piece[at:] + text.read())
            except ValueError:
                raise Invalid(
                    f"the array that ends on line {line:,} is not the end of a JSON document; "
                    "keep one array in each file, or pass --format ndjson if each line is an event"
                ) from None
            return
        if not more:
            if opening:
                raise Invalid(f"the array is not closed by line {line:,}; the file was probably cut short")
            return


def to_rows(events: Events, mapping: Mapping) -> Rows:
    """Takes the objects apart for mapping. A key may be a path, such as `device.ip`."""
    columns: dict[str, list[str | None]] = {key: [] for key in sorted(mapping.read_keys)}
    paths = [key for key in columns if "." in key]
    numbers, rest, rejects = [], [], []
    for number, line in zip(events.lines.tolist(), events.json.to_pylist(), strict=True):
        try:
            record = _decode(line)
        except (msgspec.DecodeError, RecursionError) as error:
            rejects.append(Reject(number, f"is not a JSON object: {error}", line.rstrip("\n")))
            continue
        found = {path: _at_path(record, path) for path in paths}
        others = {}
        for name, value in record.items():
            if (key := column_key(name)) in columns and found.get(key) is None:
                found[key] = value
            else:
                others[mapping.kept_name(name)] = value
        if nested := [key for key, value in found.items() if isinstance(value, dict | list)]:
            rejects.append(Reject(number, f"{nested[0]} must be text or a number", line.rstrip("\n")))
            continue
        for key, values in columns.items():
            value = found.get(key)
            values.append(value if value is None or isinstance(value, str) else jsontext.dumps(value))
        numbers.append(number)
        rest.append("," + jsontext.dumps(others)[1:-1] if others else "")
    arrays = {key: pa.array(values, pa.string()) for key, values in columns.items()}
    return Rows(np.array(numbers, np.int64), arrays, rejects, pa.array(rest, pa.string()))


def _at_path(value: Any, path: str) -> Any:
    for step in path.split("."):
        if not isinstance(value, dict):
            return None
        value = next((inner for name, inner in value.items() if column_key(name) == step), None)
    return value
