"""Says where each field of an event comes from, and turns rows into events."""

import unicodedata
import uuid
from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.errors import Invalid
from kestrel.loading import jsontext
from kestrel.loading.rows import Events, Faults, Mask, Reject, Rows, column_key, layout_of, mask_of, shown
from kestrel.loading.timeformat import TimeFormat

REQUIRED = ("id", "type", "advertiser", "campaign", "time")
FIELDS = (*REQUIRED, "user", "ip", "user_agent", "publisher", "server")
_TYPES = pa.array(["impression", "click"])
_YES = pa.array(["1", "1.0", "true", "t", "yes", "y"])
_NO = pa.array(["0", "0.0", "false", "f", "no", "n"])
_NUMBER_FROM_SPREADSHEET = r"^(\d([.,]\d+)?[Ee]\+\d+|\d+\.0)$"


@dataclass(frozen=True)
class Mapping:
    columns: dict[str, tuple[str, ...]] = field(default_factory=dict)
    """Field to columns, whose values are joined. A field that isn't named comes from the column of its own name."""
    constants: dict[str, str] = field(default_factory=dict)
    values: dict[str, dict[str, str]] = field(default_factory=dict)
    """For each field, the values to replace."""
    nulls: tuple[str, ...] = ()
    click_column: str | None = None
    """Each row is an impression, and also a click where this column says yes."""
    time: TimeFormat = field(default_factory=TimeFormat)
    drop_unmapped: bool = False
    verbatim: bool = False

    def __post_init__(self) -> None:
        if both := self.columns.keys() & self.constants.keys():
            raise Invalid(f"{min(both)} has both --map and --set; keep one")
        if self.click_column and "type" in {*self.columns, *self.constants}:
            raise Invalid("--click-column decides each event's type, so leave out --map type and --set type")
        if unknown := self.values.keys() - {*FIELDS, *self.columns}:
            raise Invalid(f"--value names {min(unknown)!r}, which is not a field; the fields are {', '.join(FIELDS)}")

    @property
    def is_identity(self) -> bool:
        changes = (self.columns, self.constants, self.values, self.nulls, self.click_column, self.drop_unmapped)
        return self.time.is_default and not any(changes)

    @property
    def sources(self) -> dict[str, tuple[str, ...]]:
        """The keys of the columns behind each field that isn't constant."""
        fixed = {*self.constants, *(["type"] if self.click_column else [])}
        named = {**{name: (name,) for name in FIELDS if name not in fixed}, **self.columns}
        return {name: tuple(map(column_key, columns)) for name, columns in named.items()}

    @property
    def read_keys(self) -> set[str]:
        return {key for keys in self.sources.values() for key in keys} | self.needed_keys

    @property
    def needed_keys(self) -> set[str]:
        needed = {key for name, keys in self.sources.items() if name in (*REQUIRED, *self.columns) for key in keys}
        return needed | ({column_key(self.click_column)} if self.click_column else set())

    def check_columns(self, names: Iterable[str], where: str) -> None:
        names = list(names)
        keys = [column_key(name) for name in names]
        if missing := sorted(self.needed_keys - set(keys)):
            example = next((name for name in REQUIRED if name in missing), "campaign")
            raise Invalid(
                f"no column is named {' or '.join(missing)} {where}, which has {', '.join(map(shown, names[:30]))}; "
                f"name the right one, as in --map {example}=COLUMN, or give a constant with --set {example}=VALUE"
            )
        if twice := sorted(key for key in self.read_keys if keys.count(key) > 1):
            raise Invalid(f"two columns are named {twice[0]} {where}; rename one")

    def kept_name(self, name: str) -> str:
        """The name under which an unmapped column is kept. It must not be taken for a field."""
        return f"source_{name}" if name in FIELDS or name in self.columns or name in self.constants else name

    def convert(self, rows: Rows) -> Events:
        if not len(rows.lines):
            return Events(rows.lines, pa.array([], pa.string()), rows.rejects)
        faults = Faults()
        plain = {name: _plain(column) for name, column in rows.columns.items()}
        members = self._fields({column_key(name): column for name, column in plain.items()}, len(rows.lines), faults)
        if not self.drop_unmapped:
            read = self.read_keys
            for name, column in plain.items():
                if column_key(name) not in read:
                    members[self.kept_name(name)] = self._clean(column) if pa.types.is_string(column.type) else column
        clicked = self._clicked(plain, faults) if self.click_column else None
        good = np.ones(len(rows.lines), np.bool_)
        good[list(faults.reasons)] = False
        order, rest = np.flatnonzero(good), None if self.drop_unmapped else rows.rest
        if clicked is not None:
            order = np.repeat(order, 1 + clicked[order])
        if clicked is not None or faults.reasons:
            members = {name: column.take(order) for name, column in members.items()}
            rest = None if rest is None else rest.take(order)
        if clicked is not None:
            members["type"] = _TYPES.take((np.diff(order, prepend=-1) == 0).astype(np.int8))
        rejects = [Reject(int(rows.lines[row]), reason, _content(rows, row)) for row, reason in faults.reasons.items()]
        rejects = sorted(rows.rejects + rejects, key=lambda reject: reject.line)
        return Events(rows.lines[order], jsontext.objects(members.items(), rest), rejects)

    def _fields(self, columns: dict[str, pa.Array], count: int, faults: Faults) -> dict[str, pa.Array]:
        fields = {name: pa.repeat(value, count) for name, value in self.constants.items()}
        for name, keys in self.sources.items():
            if all(key in columns for key in keys):
                fields[name] = self._field(name, [columns[key] for key in keys], faults)
        if self.click_column:
            fields["type"] = pa.repeat("impression", count)
        for name in REQUIRED:
            _require(name, fields[name], self.sources.get(name, ()), faults)
        for name in () if self.verbatim else ("id", "advertiser", "campaign"):
            if name not in self.constants:
                _refuse_mangled_numbers(name, fields[name], faults)
        written, fields["type"] = fields["type"], pc.ascii_lower(fields["type"])
        advice = "is neither impression nor click; translate it, as in --value type:1=impression"
        faults.add(~mask_of(pc.is_in(fields["type"], _TYPES)), lambda row: f"type {shown(written[row])} {advice}")
        fields["time"] = pa.array(self.time.read(fields["time"], faults))
        return {name: fields.pop(name) for name in FIELDS if name in fields} | fields

    def _field(self, name: str, columns: list[pa.Array], faults: Faults) -> pa.Array:
        if name == "time" and len(columns) == 1 and pa.types.is_timestamp(columns[0].type):
            return columns[0]
        parts = [self._clean(_text(name, column, faults)) for column in columns]
        text = parts[0] if len(parts) == 1 else pc.binary_join_element_wise(*parts, " " if name == "time" else ":")
        if name in ("advertiser", "campaign") and not self.verbatim:
            text = _one_spelling(text)
        if replacements := self.values.get(name):
            found = pc.index_in(text.fill_null(""), pa.array(list(replacements)))
            text = pc.coalesce(pa.array(list(replacements.values())).take(found), text)
        return text

    def _clean(self, text: pa.Array) -> pa.Array:
        if not self.verbatim:
            text = pc.utf8_trim_whitespace(text)
        absent = pc.is_in(text, pa.array(["", *self.nulls])) if self.nulls else pc.equal(pc.binary_length(text), 0)
        return pc.if_else(absent, None, text) if absent.true_count else text

    def _clicked(self, columns: dict[str, pa.Array], faults: Faults) -> Mask:
        name = next(name for name in columns if column_key(name) == column_key(self.click_column or ""))
        text = pc.ascii_lower(self._clean(_text(name, columns[name], faults))).fill_null("0")
        clicked = mask_of(pc.is_in(text, _YES))
        faults.add(~clicked & ~mask_of(pc.is_in(text, _NO)), lambda row: f"{name} {shown(text[row])} is not 0 or 1")
        return clicked


def _plain(column: pa.Array) -> pa.Array:
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if pa.types.is_large_string(column.type) or pa.types.is_string_view(column.type):
        return column.cast(pa.string())
    return column


def _text(name: str, column: pa.Array, faults: Faults) -> pa.Array:
    if column.type == pa.uuid() or column.type == pa.binary(16):
        storage = column.storage if column.type == pa.uuid() else column
        return pa.array([raw and str(uuid.UUID(bytes=raw)) for raw in storage.to_pylist()], pa.string())
    if pa.types.is_floating(column.type):
        exact_below = 2.0 ** (53 if column.type == pa.float64() else 24)
        numbers = column.cast(pa.float64()).to_numpy(zero_copy_only=False)
        is_whole = (numbers == np.floor(numbers)) & (abs(numbers) < exact_below)
        advice = "is stored as a floating-point number, which has lost its last digits; export it as text"
        faults.add(abs(numbers) >= exact_below, lambda row: f"{name} {numbers[row]} {advice}")
        whole = pa.array(np.where(is_whole, numbers, 0).astype(np.int64)).cast(pa.string())
        return pc.if_else(is_whole, whole, pa.array(numbers, from_pandas=True).cast(pa.string()))
    try:
        return column.cast(pa.string())
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
        raise Invalid(f"{name} comes from a column of {column.type}, which is not text or a number") from None


def _one_spelling(names: pa.Array) -> pa.Array:
    """Names that look the same must not become two campaigns because of the editor that saved them."""
    if layout_of(names)[1].max(initial=0) < 0x80:
        return names
    encoded = names.dictionary_encode()
    spellings = [unicodedata.normalize("NFC", name).replace("\xa0", " ") for name in encoded.dictionary.to_pylist()]
    return pa.array(spellings, pa.string()).take(encoded.indices)


def _require(name: str, column: pa.Array, keys: tuple[str, ...], faults: Faults) -> None:
    if column.null_count:
        source = "" if keys == (name,) else f" (from {' and '.join(keys)})"
        faults.add(mask_of(column.is_null()), lambda _: f"{name}{source} is missing or empty")


def _refuse_mangled_numbers(name: str, text: pa.Array, faults: Faults) -> None:
    """1.00002E+19 would merge different ids, and 7.0 would be another campaign than 7."""
    _, data = layout_of(text)
    if ((data == ord(".")) | (data == ord("+"))).any():
        advice = "looks like a number that a spreadsheet rewrote; export the column as text, or pass --verbatim"
        mangled = mask_of(pc.match_substring_regex(text, _NUMBER_FROM_SPREADSHEET))
        faults.add(mangled, lambda row: f"{name} {shown(text[row])} {advice}")


def _content(rows: Rows, row: int) -> str:
    values = {name: str(column[row]) for name, column in rows.columns.items() if column[row].is_valid}
    rest = "" if rows.rest is None else rows.rest[row].as_py()
    return "{" + (jsontext.dumps(values)[1:-1] + rest).lstrip(",") + "}"
