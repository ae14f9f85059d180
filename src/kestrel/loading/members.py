"""Takes lines of JSON apart into the columns that a mapping reads.

It works a level at a time, on all lines at once, and leaves every value as raw JSON until a key or path needs it. So
the members that are only passed on are never parsed. `journal/mapping-json.md` has the alternatives.
"""

import json
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from decimal import Decimal
from functools import partial
from itertools import repeat
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.counting.decode import without_half_pairs
from kestrel.loading import jsontext
from kestrel.loading.mapping import NAMES, Mapping
from kestrel.loading.paths import Ambiguous, name_for
from kestrel.loading.rows import Events, Rows, column_key, layout_of, lines_of, mask_of

Json = bytes | msgspec.Raw
Members = dict[str, Json]

_NULL = b"null"
_UNREADABLE = (msgspec.DecodeError, ArithmeticError, RecursionError)
_object = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
_container = msgspec.json.Decoder(dict[str, msgspec.Raw] | list[msgspec.Raw] | None).decode
_value = msgspec.json.Decoder(float_hook=Decimal).decode
_pairs = json.JSONDecoder(object_pairs_hook=list, parse_int=str).decode
_encode_lines = msgspec.json.Encoder().encode_lines


def to_rows(events: Events, mapping: Mapping) -> Rows:
    """A key may be a path, such as `device.ip`."""
    reader, lines = _Reader(), events.json.view(pa.binary()).to_pylist()
    mended = _mend_half_pairs(events, lines)
    records = reader.records(lines)
    found = reader.find(lines, records, {key: key for key in mapping.read_keys}, take=True)
    columns = {key: reader.texts(key, found[key]) for key in sorted(found)}
    for key in (key for name in NAMES for key in mapping.sources.get(name, ())):
        for row in (row for row in mended if "\ufffd" in (columns[key][row].as_py() or "")):
            reader.reasons.setdefault(row, f"{key} has half of a surrogate pair; send whole characters")
    rest = _rest(records, mapping)
    if not reader.reasons:
        return Rows(events.lines, columns, rest=rest, ids=events.ids)
    kept = np.delete(np.arange(len(lines)), list(reader.reasons))
    columns = {key: column.take(kept) for key, column in columns.items()}
    rejects = Events(events.lines, events.json).without(reader.reasons).rejects
    return Rows(events.lines[kept], columns, rejects, rest.take(kept), events.ids and events.ids.take(kept))


def _mend_half_pairs(events: Events, lines: list[bytes]) -> list[int]:
    """Returns the rows that it changed."""
    mended = []
    if (layout_of(events.json)[1] == ord("\\")).any():
        for row in np.flatnonzero(mask_of(pc.match_substring_regex(events.json, r"\\u[dD]"))).tolist():
            if (whole := without_half_pairs(lines[row].decode()).encode()) != lines[row]:
                lines[row] = whole
                mended.append(row)
    return mended


class _Reader:
    def __init__(self) -> None:
        self.reasons: dict[int, str] = {}
        """The first thing wrong with each row that must be rejected."""

    def records(self, lines: list[bytes]) -> list[Members]:
        def refuse(row: int, error: Exception) -> Members:
            why = "nested too deeply" if isinstance(error, RecursionError) else error
            self.reasons[row] = f"is not a JSON object: {why}"
            return {}

        return _parsed(_object, lines, refuse)

    def find(
        self, texts: Sequence[Json], objects: list[Members], paths: dict[str, str], take: bool = False
    ) -> dict[str, list[Json]]:
        """For each key, what lies at its path in each object. With `take`, a member that a key names is removed.

        A path can also be one member's name, dots and all. That wins.
        """
        names = set().union(*objects)
        by_step: dict[str, dict[str, str]] = defaultdict(dict)
        for key, path in paths.items():
            if "." in path:
                step, _, below_step = path.partition(".")
                by_step[step][key] = below_step
        self._refuse_repeats(texts, objects, {*paths.values(), *by_step})
        found: dict[str, list[Json]] = {}
        for step, below in by_step.items():
            inner = self._member(step, objects, names, dict.get)
            found |= self.find(inner, _opened(inner), below)
        for key, path in paths.items():
            own = self._member(path, objects, names, dict.pop if take else dict.get)
            if key not in found:
                found[key] = own
            elif any(column_key(name) == column_key(path) for name in names):
                found[key] = [nested if flat is _NULL else flat for flat, nested in zip(own, found[key], strict=True)]
        return found

    def _member(self, key: str, objects: list[Members], names: set[str], get: Callable[..., Json]) -> list[Json]:
        spellings = [name for name in names if column_key(name) == column_key(key)]
        if len(spellings) < 2:
            return list(map(get, objects, repeat(spellings[0]), repeat(_NULL))) if spellings else [_NULL] * len(objects)
        found = []
        for row, members in enumerate(objects):
            try:
                found.append(get(members, name_for(key, members), _NULL))
            except Ambiguous as error:
                found.append(_NULL)
                self.reasons.setdefault(row, str(error))
        return found

    def _refuse_repeats(self, texts: Sequence[Json], objects: list[Members], keys: Iterable[str]) -> None:
        """The parser keeps the last of two members of one name. Its object then has fewer colons than its text."""
        written = _encode_lines(objects)
        if _colons(written) == _colons(b"".join(texts)):
            return
        for row, (text, line) in enumerate(zip(map(bytes, texts), written.split(b"\n"), strict=False)):
            if objects[row] and text[:1] != b"[" and text.count(b":") != line.count(b":"):
                try:
                    counts = Counter(name for name, _ in _pairs(text.decode()))
                    for key in keys:
                        if counts[name_for(key, objects[row])] > 1:
                            raise Ambiguous(f"{key} appears twice; send it once")
                except (ValueError, RecursionError) as error:
                    self.reasons.setdefault(row, str(error))

    def texts(self, key: str, found: list[Json]) -> pa.Array:
        """Strings without escapes and whole numbers need no parser. Of the others, equal ones are parsed once."""
        data, offsets = b"".join(found), np.zeros(len(found) + 1, np.int32)
        np.cumsum(np.fromiter(map(len, found), np.int32, len(found)), out=offsets[1:])
        raw = pa.StringArray.from_buffers(len(found), pa.py_buffer(offsets), pa.py_buffer(data))
        first = np.frombuffer(data, np.uint8)[offsets[:-1]]
        is_plain = (first == ord('"')) | mask_of(pc.ascii_is_decimal(raw))
        if b"\\" in data:
            is_plain &= ~mask_of(pc.match_substring(raw, "\\"))
        text = pc.ascii_trim(raw, '"')
        if is_plain.all():
            return text
        others, rows, reasons = raw.filter(~is_plain).dictionary_encode(), np.flatnonzero(~is_plain), {}

        def refuse(index: int, error: Exception) -> None:
            reasons[index] = str(error) if isinstance(error, _NotText) else f"{key} must be text or a number"

        parsed = pa.array(_parsed(partial(_text, key), others.dictionary.to_pylist(), refuse), pa.string())
        for row, index in zip(rows.tolist(), others.indices.to_pylist(), strict=True) if reasons else ():
            if index in reasons:
                self.reasons.setdefault(row, reasons[index])
        return pc.replace_with_mask(text, ~is_plain, parsed.take(others.indices))


class _NotText(msgspec.DecodeError):
    pass


def _text(key: str, raw: str) -> str | None:
    if isinstance(value := _value(raw), list):
        if len(value) > 1:
            raise _NotText(f"{key} is a list of {len(value)} values; name one, as in {key}.0")
        value = value[0] if value else None
    if isinstance(value, dict | list):
        raise _NotText(f"{key} must be text or a number")
    return value if value is None or isinstance(value, str) else jsontext.dumps(value)


def _parsed(parse: Callable[[Any], Any], texts: Sequence[Any], instead: Callable[[int, Exception], Any]) -> list[Any]:
    """Without a loop in Python while all goes well."""
    results: list[Any] = []
    remaining = map(parse, texts)
    while len(results) < len(texts):
        try:
            results.extend(remaining)
        except _UNREADABLE as error:
            results.append(instead(len(results), error))
    return results


def _opened(values: list[Json]) -> list[Members]:
    """An array's members are named by their indexes. Other values have none."""
    return [
        each if type(each) is dict else {str(index): item for index, item in enumerate(each or ())}
        for each in _parsed(_container, values, lambda *_: None)
    ]


def _colons(text: bytes) -> int:
    return int(np.count_nonzero(np.frombuffer(text, np.uint8) == ord(":")))


def _rest(records: list[Members], mapping: Mapping) -> pa.Array:
    """`Rows.rest`, from the members that no key has taken."""
    for name in sorted(set().union(*records)):
        if (kept := mapping.kept_name(name)) != name:
            for record in records:
                if name in record:
                    record[kept] = record.pop(name)
    members = pc.binary_replace_slice(lines_of(_encode_lines(records)), 0, 1, ",")
    members = pc.binary_replace_slice(members, -2, 2**31 - 1, "")
    return pc.if_else(pc.equal(pc.binary_length(members), 1), "", members)
