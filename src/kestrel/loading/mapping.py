"""Says where each field of an event comes from, and turns rows into events."""

import shlex
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from functools import cached_property, partial
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.counting.types import BUILT_IN_TYPES, TYPE_NAME
from kestrel.errors import Invalid
from kestrel.loading import cleaning, jsontext, values
from kestrel.loading.cleaning import Spelling
from kestrel.loading.rows import Events, Faults, Mask, Reject, Rows, column_key, mask_of, measure_key, shown
from kestrel.loading.timeformat import TimeFormat

REQUIRED = ("id", "type", "advertiser", "campaign", "time")
NAMES = ("id", "advertiser", "campaign")
FIELDS = (*REQUIRED, "user", "ip", "user_agent", "publisher", "server")
COMPARED = (*NAMES, "user", "ip", "publisher", "server")
"""The fields whose whole text decides what counts."""
AGENT_AS_ONE_WORD = "useragent"
"""The key of `UserAgent`. Sources store digests of keys, so `column_key` can't make it `user_agent`."""
_ZERO = pa.scalar(0, pa.int32())
_TYPES = pa.array(BUILT_IN_TYPES)
_YES = pa.array(["1", "1.0", "true", "t", "yes", "y"])
_NO = pa.array(["0", "0.0", "false", "f", "no", "n"])


def advice_on(missing: Collection[str]) -> str:
    """What to do about columns that a file lacks."""
    advice = ["name the column of ids with --map id=COLUMN, or pass --make-ids if there is none"] * ("id" in missing)
    if name := next((name for name in REQUIRED[1:] if name in missing), None):
        constant = "" if name == "time" else f", or give a constant with --set {name}=VALUE"
        advice.append(f"name the right one, as in --map {name}=COLUMN{constant}")
    return "; ".join(advice) or "check the spelling in --map, --amount, --key and --click-column"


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
    spelling: Spelling = Spelling.UNDECLARED
    make_ids: bool = False
    id_salt: str | None = None
    """Gives a file made ids of its own."""
    added_types: tuple[str, ...] | None = ()
    """Those that the cluster has. None leaves it to the cluster to reject the others."""
    amounts: dict[str, str] = field(default_factory=dict)
    """The fields that are read as amounts, each with its column. A field that another flag fills ignores that."""
    keys: dict[str, str] = field(default_factory=dict)
    """The fields that are read as a view's keys, each with its column, as in `amounts`."""
    decimal: str | None = None
    """The decimal mark of amounts that are written as text."""
    summed: dict[str, tuple[str, ...]] = field(default_factory=dict)
    """The fields that the cluster sums, and for which types. They can refuse a file or a row, but change no event."""
    viewed: tuple[str, ...] = ()
    """The fields of the cluster's views. Like `summed`, they can refuse a file or a row, but change no event."""
    without: tuple[str, ...] = ()
    """Fields of sums and views that these events may miss."""
    optional: tuple[str, ...] = ()
    """The keys of JSON that are rare, so that their absence shows no typing error."""
    unset: str | None = None
    """Whether an amount that Protobuf leaves out is `zero` or `missing`."""
    reads: Literal["json", "table", "parquet"] = "json"
    for_digest: bool = False
    """Gives the events of which sources store a digest. Those may depend on neither the cluster nor the release."""

    def __post_init__(self) -> None:
        if "id" in self.constants:
            raise Invalid(
                "--set id would make the rows duplicates of each other, and duplicates don't count; "
                "name the column of ids with --map id=COLUMN, or pass --make-ids if there is none"
            )
        if self.make_ids and "id" in self.columns:
            raise Invalid("id has both --map and --make-ids; keep one")
        if self.id_salt is not None and not (self.make_ids and self.id_salt):
            raise Invalid("--id-salt needs a name, and --make-ids")
        if both := self.columns.keys() & self.constants.keys():
            raise Invalid(f"{min(both)} has both --map and --set; keep one")
        if self.click_column and "type" in {*self.columns, *self.constants}:
            raise Invalid("--click-column decides each event's type, so leave out --map type and --set type")
        named = {**self.amounts, **self.keys}
        if own := named.keys() & FIELDS:
            raise Invalid(f"--amount and --key are for other fields than {min(own)}, which every event may have")
        if len(self.renamed) < len(named.keys() - {*self.columns, *self.constants}):
            raise Invalid("--amount and --key name one column for two fields; fill one of them with --map")
        if unknown := self.values.keys() - {*FIELDS, *self.columns}:
            raise Invalid(f"--value names {min(unknown)!r}, which is not a field; the fields are {', '.join(FIELDS)}")

    @property
    def verbatim(self) -> bool:
        return self.spelling is Spelling.VERBATIM

    @property
    def is_identity(self) -> bool:
        changes = (self.columns, self.constants, self.values, self.nulls, self.click_column, self.drop_unmapped)
        return self.time.is_default and not (any(changes) or self.make_ids or self.renamed)

    @property
    def sources(self) -> dict[str, tuple[str, ...]]:
        """The keys of the columns behind each field that isn't constant."""
        fixed = {*self.constants, *(["type"] if self.click_column else []), *(["id"] if self.make_ids else [])}
        named = {**{name: (name,) for name in FIELDS if name not in fixed}, **self.columns}
        return {name: tuple(map(column_key, columns)) for name, columns in named.items()}

    def columns_of(self, name: str) -> tuple[str, ...]:
        """Those behind any field, also one that is only kept."""
        return self.sources.get(name) or ((self.amounts | self.keys).get(name, name),)

    @cached_property
    def read_keys(self) -> set[str]:
        keys = {key for keys in self.sources.values() for key in keys} | self.needed_keys
        return keys | {AGENT_AS_ONE_WORD} if self._finds_agent else keys

    @property
    def _finds_agent(self) -> bool:
        return not (self.for_digest or "user_agent" in (*self.columns, *self.constants))

    @property
    def may_drop_keys(self) -> bool:
        moves = any(name != column for name, column in (self.amounts | self.keys).items())
        return self.drop_unmapped or moves or not self.read_keys.issubset([*FIELDS, AGENT_AS_ONE_WORD])

    @property
    def needed_keys(self) -> set[str]:
        needed = {key for name, keys in self.sources.items() if name in (*REQUIRED, *self.columns) for key in keys}
        return needed | ({column_key(self.click_column)} if self.click_column else set())

    @property
    def measured(self) -> set[str]:
        return {*self.summed, *self.viewed} - {*FIELDS}

    @cached_property
    def renamed(self) -> dict[str, str]:
        """By a column's key, the field that --amount or --key makes of it."""
        named = {**self.amounts, **self.keys}
        return {column_key(named[name]): name for name in named if name not in (*self.columns, *self.constants)}

    def keeps(self, key: str) -> bool:
        """Whether a column stays in the event. One that --map reads alone moves to its field instead."""
        if not self.for_digest and (key in self.renamed or (key in self._joined_keys and not self.drop_unmapped)):
            return True
        return not (self.drop_unmapped or key in self.read_keys)

    @cached_property
    def _joined_keys(self) -> set[str]:
        """Those that no field has by themselves. A time has all of its columns' digits."""
        moved = {key for name, keys in self.sources.items() if len(keys) == 1 or name == "time" for key in keys}
        return {key for keys in self.sources.values() for key in keys} - moved - {*FIELDS}

    def is_own_digest(self, names: dict[str, str]) -> bool:
        """Whether `for_digest` changes nothing for a text table with these `Rows.names`."""
        is_respelled = any(key != name and self.keeps(key) and key not in FIELDS for key, name in names.items())
        has_source = any(name.startswith("source_") for name in (*names, *self.columns, *self.constants))
        return not (self.renamed or self._joined_keys or is_respelled or has_source or AGENT_AS_ONE_WORD in names)

    def check_measured(self, names: Collection[str]) -> None:
        """Raises if a sum or view would miss one of these columns, because it is spelled otherwise or not kept."""
        flagged = {*self.columns, *self.constants, *self.amounts, *self.keys}
        for wanted in sorted(self.measured - flagged):
            if wanted in names and self.keeps(key := column_key(wanted)) and key not in self.renamed:
                continue
            for name in (*flagged, *names):
                if measure_key(name) == measure_key(wanted) and (name == wanted or name not in self.measured):
                    flag, reader = ("--amount", "sum") if wanted in self.summed else ("--key", "view")
                    pair = shlex.quote(wanted if name == wanted else f"{wanted}={name}")
                    advice = "spell it so in your flags" if name in flagged else f"pass {flag} {pair}"
                    cause = "your flags move or drop it" if name == wanted else f"would miss {shown(name)}"
                    raise Invalid(
                        f"a {reader} reads the field {shown(wanted)}, and {cause}; {advice}, "
                        f"or --without {shlex.quote(wanted)} if it should not read that"
                    )

    def flags(self) -> dict[str, object]:
        """What each flag says, in a form that doesn't depend on how it was typed. Sources store digests of these."""
        return {
            "--map": {name: keys for name, keys in self.sources.items() if name not in FIELDS or keys != (name,)},
            "--set": self.constants,
            "--value": self.values,
            "--null": sorted(set(self.nulls)),
            "--click-column": self.click_column and column_key(self.click_column),
            "--drop-unmapped": self.drop_unmapped,
            "--verbatim": self.verbatim,
            **self.time.flags(),
        }

    def check_columns(self, names: Iterable[str], where: str) -> None:
        names = list(names)
        keys = [column_key(name) for name in names]
        if missing := sorted({*self.needed_keys, *self.renamed} - set(keys)):
            raise Invalid(
                f"no column is named {' or '.join(missing)} {where}, which has {', '.join(map(shown, names[:30]))}; "
                + advice_on(missing)
            )
        twice = [key for key in {*self.read_keys, *self.renamed} if keys.count(key) > 1]
        twice += [name for name in self.measured - {*self.columns, *self.constants} if names.count(name) > 1]
        if twice:
            raise Invalid(f"two columns are named {min(twice)} {where}; rename one")

    def kept_name(self, name: str, keys: Collection[str]) -> str:
        """The name under which an unmapped column is kept. It must not be a field's, or among its row's other keys."""
        renamed = {} if self.for_digest else self.renamed
        if column_key(name) in renamed:
            return renamed[column_key(name)]
        fields = (*FIELDS, *self.columns, *self.constants, *renamed.values())
        if name not in fields:
            return name
        kept = f"source_{name}"
        while not self.for_digest and (kept in fields or column_key(kept) in keys):
            kept = f"source_{kept}"
        return kept

    def convert(self, rows: Rows) -> Events:
        if not len(rows.lines):
            return Events(rows.lines, pa.array([], pa.string()), rows.rejects)
        faults = Faults()
        plain = {name: values.plain(column) for name, column in rows.columns.items()}
        by_key = {column_key(name): column for name, column in plain.items()}
        agents, unread = by_key.get(AGENT_AS_ONE_WORD) if self._finds_agent else None, set[str]()
        if agents is not None and pa.types.is_nested(agents.type):
            unread = set() if self.drop_unmapped else {AGENT_AS_ONE_WORD} - self.needed_keys
        elif agents is not None:
            both = (values.as_text("user_agent", each, faults) for each in (by_key.get("user_agent", agents), agents))
            by_key["user_agent"] = pc.coalesce(*both)
        members = self._fields(by_key, rows, faults)
        names = {} if self.for_digest else rows.names
        for name, column in plain.items():
            if rows.rest is None and (self.keeps(key := column_key(name)) or key in unread) and name not in rows.paths:
                kept = column if self.for_digest else values.as_kept(column)
                kept = self._spelled("", kept) if pa.types.is_string(kept.type) else kept
                members[self.kept_name(name if name in FIELDS else names.get(name, name), by_key)] = kept
        clicked = self._clicked(plain, faults) if self.click_column else None
        good = np.ones(len(rows.lines), np.bool_)
        good[list(faults.reasons)] = False
        order, rest = np.flatnonzero(good), rows.rest
        if clicked is not None:
            order = np.repeat(order, 1 + clicked[order])
        if clicked is not None or faults.reasons:
            members = {name: column.take(order) for name, column in members.items()}
            rest = None if rest is None else rest.take(order)
        if clicked is not None:
            members["type"] = _TYPES.take((np.diff(order, prepend=-1) == 0).astype(np.int8))
        rejects = [Reject(int(rows.lines[row]), reason, _content(rows, row)) for row, reason in faults.reasons.items()]
        rejects = sorted(rows.rejects + rejects, key=lambda reject: reject.line)
        numeric = {name: rows.numeric[keys[0]][order] for name, keys in self.sources.items() if keys[0] in rows.numeric}
        return Events(rows.lines[order], jsontext.objects(members.items(), rest), rejects, numeric=numeric)

    def _fields(self, columns: dict[str, pa.Array], rows: Rows, faults: Faults) -> dict[str, pa.Array]:
        count = len(rows.lines)
        fields = {name: pa.repeat(self._constant(name, value), count) for name, value in self.constants.items()}
        if rows.ids is not None:
            fields["id"] = rows.ids
        for name, keys in self.sources.items():
            if all(key in columns for key in keys):
                decode = rows.decoders.get(name)
                parts = [values.each(columns[key], decode) if decode else columns[key] for key in keys]
                fields[name] = self.read_field(name, parts, [*columns.values()], faults)
        if self.click_column:
            fields["type"] = pa.repeat("impression", count)
        for name in REQUIRED:
            _require(name, fields[name], self.sources.get(name, ()), faults)
        written, fields["type"] = fields["type"], pc.ascii_lower(fields["type"])
        faults.add(~self._are_types(fields["type"]), lambda row: f"type {shown(written[row])} {self._type_advice}")
        fields["time"] = pa.array(self.time.read(fields["time"], faults))
        return {name: fields.pop(name) for name in FIELDS if name in fields} | fields

    def read_field(self, name: str, columns: list[pa.Array], row: list[pa.Array], faults: Faults) -> pa.Array:
        if name == "time" and len(columns) == 1 and pa.types.is_timestamp(columns[0].type):
            return columns[0]
        as_text = values.as_text if name in FIELDS else partial(values.as_kept_text, for_digest=self.for_digest)
        written = [as_text(name, column, faults) for column in columns]
        parts = [self._spelled(name, each) for each in written]
        for at, column in enumerate(columns) if name in ("id", "user") and not self.for_digest else ():
            parts[at] = values.untrimmed_if_binary(column, written[at], parts[at])
        is_strict = self._rejects_changes(name)
        if is_strict or (name == "id" and self.spelling is Spelling.UNDECLARED):
            for before, after in zip(written, parts, strict=True):
                own = before if is_strict else cleaning.without_padding(before, after, row)
                cleaning.reject_changed(name, own, after, faults)
        text = parts[0] if len(parts) == 1 else pc.binary_join_element_wise(*parts, " " if name == "time" else ":")
        for part in parts if name in COMPARED and len(parts) > 1 and not self.verbatim else ():
            cleaning.reject_rewritten(name, part, faults, cleaning.ROUNDED)  # An id may have a price of 2.0 in it.
        if name == "id" and len(parts) > 1:
            text = values.shortened(text)
        if replacements := self.values.get(name):
            found = pc.index_in(text.fill_null(""), pa.array(list(replacements)))
            text = pc.coalesce(pa.array(list(replacements.values())).take(found), text)
        return text

    def _are_types(self, names: pa.Array) -> Mask:
        if self.added_types is None and pc.is_in(names, _TYPES).false_count:
            return mask_of(pc.match_substring_regex(names, f"^{TYPE_NAME.pattern}$"))
        return mask_of(pc.is_in(names, pa.array([*BUILT_IN_TYPES, *(self.added_types or ())], pa.string())))

    @property
    def _type_advice(self) -> str:
        types = " nor ".join([*BUILT_IN_TYPES, *(self.added_types or ())])
        return f"is neither {types}; translate it, as in --value type:1=impression, or use `cluster set --add-type`"

    def _rejects_changes(self, name: str) -> bool:
        return self.spelling is Spelling.UNDECLARED and name in NAMES and self.reads != "table"

    def _constant(self, name: str, value: str) -> pa.Scalar:
        spelled = self._spelled(name, pa.array([value]))[0]
        if self._rejects_changes(name) and spelled.as_py() not in (value, None):
            raise Invalid(f"--set {cleaning.why_rejected(name, value)}")
        return spelled

    def _spelled(self, name: str, text: pa.Array) -> pa.Array:
        """`name` is empty for a column that is no field. An absent value becomes null."""
        if not self.verbatim:
            text = cleaning.cleaned(name, text)
        absent = pc.is_in(text, pa.array(["", *self.nulls])) if self.nulls else pc.equal(pc.binary_length(text), _ZERO)
        return pc.if_else(absent, None, text) if absent.true_count else text

    def _clicked(self, columns: dict[str, pa.Array], faults: Faults) -> Mask:
        name = next(name for name in columns if column_key(name) == column_key(self.click_column or ""))
        text = pc.ascii_lower(self._spelled("", values.as_text(name, columns[name], faults))).fill_null("0")
        clicked = mask_of(pc.is_in(text, _YES))
        faults.add(~clicked & ~mask_of(pc.is_in(text, _NO)), lambda row: f"{name} {shown(text[row])} is not 0 or 1")
        return clicked


def _require(name: str, column: pa.Array, keys: tuple[str, ...], faults: Faults) -> None:
    if column.null_count:
        source = "" if keys == (name,) else f" (from {' and '.join(keys)})"
        faults.add(mask_of(column.is_null()), f"{name}{source} is missing or empty")


def _content(rows: Rows, row: int) -> str:
    cells = {name: str(column[row]) for name, column in rows.columns.items() if column[row].is_valid}
    rest = "" if rows.rest is None else rows.rest[row].as_py()
    return "{" + (jsontext.dumps(cells)[1:-1] + rest).lstrip(",") + "}"
