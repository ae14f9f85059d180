"""Takes lines of JSON apart into the columns that a mapping reads.

It works a level at a time, on all lines at once, and leaves every value where it lies until a key or path needs it. So
the members that are only passed on are never parsed. `journal/mapping-json.md` has the alternatives.
"""

from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from decimal import Decimal
from weakref import WeakKeyDictionary

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.counting.decode import without_half_pairs
from kestrel.counting.text import Text
from kestrel.loading import jsontext
from kestrel.loading.mapping import AGENT_AS_ONE_WORD, FIELDS, NAMES, Mapping
from kestrel.loading.rows import Events, Integers, Rows, bytes_of, column_key, layout_of, mask_of

_value = msgspec.json.Decoder(float_hook=Decimal).decode
_PARSED = r"^[\[{]|^-0$|^-?[\d.]+[.eE][-+]?\d+$"
"""JSON values whose text may differ from their spelling."""
_unknown: "WeakKeyDictionary[Events, Members]" = WeakKeyDictionary()


def to_rows(events: Events, mapping: Mapping) -> Rows:
    """A key may be a path, such as `device.ip`."""
    reader, (lines, mended) = _Reader(), _mend_half_pairs(events.json)
    members = Members(lines, arrays=False)
    if len(unread := members.unread):
        why = Events(unread, events.json.take(unread)).decoded().reasons
        reader.reasons = {row: f"is not a JSON object: {why.get(at, '')}" for at, row in enumerate(unread.tolist())}
    guessed = {AGENT_AS_ONE_WORD} & mapping.read_keys - mapping.needed_keys
    found = reader.find(members, {key: key for key in mapping.read_keys - guessed})
    found |= {key: _agents(members, found["user_agent"]) for key in guessed}
    columns = {key: reader.texts(key, found[key]) for key in sorted(found)}
    for key in (key for name in NAMES for key in mapping.sources.get(name, ())):
        for row in (row for row in mended if "\ufffd" in (columns[key][row].as_py() or "")):
            reader.reasons.setdefault(row, f"{key} has half of a surrogate pair; send whole characters")
    rest = members.rest(mapping)
    own = (key for name, keys in mapping.sources.items() if name not in FIELDS for key in keys)
    numeric = {key: ~mask_of(pc.match_substring(found[key], '"')) for key in own}
    if not reader.reasons:
        return Rows(events.lines, columns, rest=rest, ids=events.ids, numeric=numeric)
    kept = np.delete(np.arange(len(lines)), list(reader.reasons))
    columns = {key: column.take(kept) for key, column in columns.items()}
    rejects = Events(events.lines, events.json).without(reader.reasons).rejects
    ids, numeric = events.ids and events.ids.take(kept), {key: rows[kept] for key, rows in numeric.items()}
    return Rows(events.lines[kept], columns, rejects, rest.take(kept), ids, numeric=numeric)


def _agents(members: "Members", own: pa.Array) -> pa.Array:
    """Takes `userAgent` where it is text or a number, and `own` has no value. Elsewhere it stays an unknown field."""
    named = members.named(AGENT_AS_ONE_WORD)
    if len(named):
        is_plain = mask_of(pc.match_substring_regex(members.column(named), r'^["\d-]'))
        named = named[(is_plain & ~mask_of(pc.not_equal(own, "null")))[members.rows[named]]]
    return members.column(named, take=True)


def members_of(lines: pa.Array) -> "Members":
    return Members(_mend_half_pairs(lines)[0], arrays=False)


def unknown_members(events: Events) -> "Members":
    """Those that are no field of a valid event, which its decoder has set aside, and all those of an invalid one."""
    if events not in _unknown:
        decoded = events.decoded()
        objects = decoded.text("extra").fill_null("{}")
        if decoded.reasons:
            objects = pc.replace_with_mask(events.json, np.isin(np.arange(len(events.lines)), decoded.indexes), objects)
        _unknown[events] = members_of(objects)
    return _unknown[events]


def texts_at(events: Events, path: str) -> pa.Array:
    """One column of `to_rows`, also for the rows that it would reject."""
    exact = Text.from_arrow(events.json).member(path).to_arrow()
    if not pc.match_substring_regex(exact.fill_null("["), _PARSED).true_count:
        return exact
    return _Reader().texts(path, _Reader().find(members_of(events.json), {path: path})[path])


def _mend_half_pairs(lines: pa.Array) -> tuple[pa.Array, list[int]]:
    """Also returns the rows that it changed."""
    if b"\\" not in bytes_of(lines):
        return lines, []
    suspect = mask_of(pc.match_substring_regex(lines, r"\\u[dD]"))
    whole = pa.array(map(without_half_pairs, lines.filter(suspect).to_pylist()), pa.string())
    changed = np.flatnonzero(suspect)[mask_of(pc.not_equal(whole, lines.filter(suspect)))].tolist()
    return pc.replace_with_mask(lines, suspect, whole) if changed else lines, changed


class Members:
    """Those of a column of JSON objects, in order. With `arrays`, an array's items are named by their indexes."""

    def __init__(self, objects: pa.Array, arrays: bool) -> None:
        counts, names, self._values = Text.from_arrow(objects).split(arrays)
        self.unread = np.flatnonzero(counts < 0)
        self._size, self.rows = len(counts), np.arange(len(counts)).repeat(counts.clip(0))
        quoted = names.to_arrow()
        if quoted.null_count:
            indexes = pa.array(np.arange(len(self.rows)) - self.rows.searchsorted(self.rows)).cast(pa.string())
            quoted = pc.coalesce(quoted, indexes)
        encoded = quoted.dictionary_encode()
        self.names = [str(_value(name)) for name in encoded.dictionary.to_pylist()]
        self._keys, self._codes = list(map(column_key, self.names)), encoded.indices.to_numpy().astype(np.int64)
        self._is_taken = np.zeros(len(self.rows), np.bool_)

    def named(self, key: str, simplified: Callable[[str], str] = column_key) -> Integers:
        """The members of this key. Its exact spelling wins. If an object has several, the key is ambiguous there."""
        wanted = simplified(key)
        members = self.where(lambda name: simplified(name) == wanted)
        if sum(simplified(name) == wanted for name in self.names) > 1:
            exact = self.where(lambda name: name == key)
            members = np.union1d(exact, members[~np.isin(self.rows[members], self.rows[exact])])
        return members

    def where(self, has_name: Callable[[str], object]) -> Integers:
        is_wanted = np.array([*map(has_name, self.names)], np.bool_)
        return np.flatnonzero(is_wanted.take(self._codes) if is_wanted.any() else is_wanted)

    def repeating(self, members: Integers) -> list[int]:
        """The objects that have several of these."""
        rows = self.rows[members]
        return [*map(int, rows[1:][rows[1:] == rows[:-1]])]

    def names_of(self, members: Integers) -> list[str]:
        return [self.names[code] for code in np.unique(self._codes[members]).tolist()]

    def column(self, members: Integers, take: bool = False) -> pa.Array:
        """Their values as JSON, with null for each other object. `rest` leaves out those that were taken."""
        places = np.full(self._size, -1, np.int32)
        places[self.rows[members]] = members
        if take:
            self._is_taken[members] = True
        return self._values.take(places).to_arrow()

    def values_of(self, name: str) -> pa.Array:
        """Each object's member of exactly this name, as JSON."""
        return self.column(self.named(name, str))

    def rest(self, mapping: Mapping) -> pa.Array:
        """`Rows.rest`."""
        is_kept = np.array([mapping.keeps(key) for key in self._keys], np.bool_)[self._codes]
        left = np.flatnonzero(is_kept if mapping.drop_unmapped else is_kept | ~self._is_taken).astype(np.int32)
        names, codes = [mapping.kept_name(name, ()) for name in self.names], self._codes[left]
        keys = set(self._keys)
        clashing = [code for code, name in enumerate(names) if name != self.names[code] and column_key(name) in keys]
        for place in np.flatnonzero(np.isin(codes, clashing)).tolist():
            first, end = self.rows.searchsorted(self.rows[left[place]] + np.arange(2))
            beside = [self._keys[code] for code in self._codes[first:end]]
            names.append(mapping.kept_name(self.names[codes[place]], beside))
            codes[place] = len(names) - 1
        openings = pa.array([f",{jsontext.dumps(name)}:" for name in names], pa.string())
        parts = openings.take(codes), self._values.take(left).to_arrow(), pa.scalar("", pa.string())
        offsets, data = layout_of(pc.binary_join_element_wise(*parts))
        starts = offsets[self.rows[left].searchsorted(np.arange(self._size + 1))]
        return pa.StringArray.from_buffers(self._size, pa.py_buffer(starts), pa.py_buffer(data))


class _Reader:
    def __init__(self) -> None:
        self.reasons: dict[int, str] = {}
        """The first thing wrong with each row that must be rejected."""

    def find(self, members: Members, paths: dict[str, str]) -> dict[str, pa.Array]:
        """For each key, what lies at its path in each object.

        A path can also be one member's name, dots and all. That wins.
        """
        by_step: dict[str, dict[str, str]] = defaultdict(dict)
        for key, path in paths.items():
            if "." in path:
                step, _, below_step = path.partition(".")
                by_step[step][key] = below_step
        found: dict[str, pa.Array] = {}
        for step, below in by_step.items():
            found |= self.find(Members(self._column(members, step, take=False), arrays=True), below)
        for key, path in paths.items():
            own = self._column(members, path, take=True)
            found[key] = pc.coalesce(own, found[key]) if key in found else own
        return found

    def _column(self, members: Members, key: str, take: bool) -> pa.Array:
        for row in members.repeating(named := members.named(key)):
            self.reasons.setdefault(row, f"{key} appears twice; send it once")
        return members.column(named, take)

    def texts(self, key: str, raw: pa.Array) -> pa.Array:
        """Strings without escapes and whole numbers need no parser. Of the others, equal ones are parsed once."""
        is_plain = ~mask_of(pc.invert(pc.or_(pc.starts_with(raw, '"'), pc.ascii_is_decimal(raw))))
        if b"\\" in bytes_of(raw):
            is_plain &= ~mask_of(pc.match_substring(raw, "\\"))
        text = pc.ascii_trim(raw, '"')
        if is_plain.all():
            return text
        others, rows = raw.filter(~is_plain).dictionary_encode(), np.flatnonzero(~is_plain)
        parsed, reasons = zip(*(_text(key, other) for other in others.dictionary.to_pylist()), strict=True)
        for row, index in zip(rows.tolist(), others.indices.to_pylist(), strict=True) if any(reasons) else ():
            if reasons[index]:
                self.reasons.setdefault(row, reasons[index])
        return pc.replace_with_mask(text, ~is_plain, pa.array(parsed, pa.string()).take(others.indices))


def _text(key: str, raw: str) -> tuple[str | None, str]:
    """Also the reason to reject it, if there is one."""
    with suppress(msgspec.DecodeError, ArithmeticError, RecursionError):
        if isinstance(value := _value(raw), list):
            if len(value) > 1:
                return None, f"{key} is a list of {len(value)} values; name one, as in {key}.0"
            value = value[0] if value else None
        if not isinstance(value, dict | list):
            return value if value is None or isinstance(value, str) else jsontext.dumps(value), ""
    return None, f"{key} must be text or a number"
