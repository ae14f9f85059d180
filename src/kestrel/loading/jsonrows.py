"""What an import does to JSON events: takes them apart for mapping or, without flags, only cleans their fields."""

import re
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.counting.decode import without_half_pairs
from kestrel.counting.types import BUILT_IN_TYPES, MOST_ADDED_TYPES, TYPE_NAME
from kestrel.loading import cleaning, jsontext
from kestrel.loading.cleaning import Spelling
from kestrel.loading.decoded import Decoded
from kestrel.loading.mapping import AGENT_AS_ONE_WORD, COMPARED, FIELDS, NAMES, Mapping
from kestrel.loading.members import members_of, to_rows, unknown_members
from kestrel.loading.rows import Events, Faults, Rows, column_key, mask_of

_PLAIN = re.compile(rb'".*|-?\d+')
_NULLS = dict.fromkeys(NAMES, r"\N NULL #N/A") | {"user": r"\N NULL #N/A NA N/A n/a NaN nan None <NA> (null) -"}
"""How programs write a null in a table. Many users would become one, and a click cap would take their clicks."""
_members = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
_FIELD_OF = dict(zip(FIELDS, FIELDS, strict=True)) | {AGENT_AS_ONE_WORD: "user_agent"}
_Object = dict[str, Any]


def mapped(batch: Rows | Events, mapping: Mapping) -> Events:
    if isinstance(batch, Rows) or not mapping.is_identity:
        return mapping.convert(batch if isinstance(batch, Rows) else to_rows(batch, mapping))
    members = unknown_members(batch)
    misspelt = members.where(lambda name: name not in FIELDS and re.sub("[ -]", "_", name.lower()) in _FIELD_OF)
    events = _rewritten(batch, {*members.rows[misspelt].tolist(), *members.unread.tolist()}, _with_field_names)
    return events if mapping.verbatim else _cleaned(events, mapping.spelling)


def _with_field_names(_: int, members: _Object) -> _Object:
    """Renames a key such as `IP`, unless the event has `ip` too, or its value could not be that field's."""
    fields = {_FIELD_OF.get(column_key(key)): key for key, raw in members.items() if _PLAIN.fullmatch(raw)}
    names = {name: key for name, key in fields.items() if name and name not in members}
    kept = {key: raw for key, raw in members.items() if key not in names.values()}
    return kept | {name: members[key] for name, key in names.items()}


def changed(events: Events, changes: dict[int, dict[str, str | None]]) -> Events:
    """With other values for some fields of the events at these indexes."""
    return _rewritten(events, changes, lambda index, members: members | changes[index])


def _rewritten(events: Events, indexes: Collection[int], edit: Callable[[int, _Object], _Object]) -> Events:
    """It leaves a line alone if a name has half a surrogate pair. The cluster rejects that, but would take U+FFFD."""
    if not indexes:
        return events
    lines = events.json.to_pylist()
    for index in indexes:
        with suppress(msgspec.DecodeError, RecursionError):  # The cluster says what is wrong with it.
            before = _members_of(line := lines[index])
            after = edit(index, before)
            marked = edit(index, _members_of(line.replace("\ufffd", "?"))) if without_half_pairs(line) != line else {}
            if after != before and not any("\ufffd" in jsontext.dumps(marked.get(name)) for name in NAMES):
                lines[index] = jsontext.dumps(after) + "\n"
    return Events(events.lines, pa.array(lines, pa.string()), events.rejects)


def _members_of(line: str) -> _Object:
    return _members(without_half_pairs(line.lstrip("\ufeff")))


def of_any_type(events: Events) -> Iterator[Decoded]:
    """The events that would be valid if the cluster had their types, in groups."""
    yield events.decoded()
    if len(others := np.array([*events.decoded().reasons], np.int64)):
        types = pc.ascii_trim(members_of(events.json.take(others)).values_of("type"), '"')
        names = [name for name in types.drop_null().unique().to_pylist() if name not in BUILT_IN_TYPES]
        names = [*filter(TYPE_NAME.fullmatch, names)]
        for some in (names[first : first + MOST_ADDED_TYPES] for first in range(0, len(names), MOST_ADDED_TYPES)):
            places = others[mask_of(pc.is_in(types, pa.array(some)))]
            group = Events(places, events.json.take(places)).decoded(some)
            yield replace(group, indexes=places[group.indexes])


def damaged(events: Events, mapping: Mapping) -> dict[int, str]:
    """By index, why the mapped events of any format have a name that is not what its sender wrote."""
    is_like_api, reasons = mapping.reads == "json" and mapping.is_identity, dict[int, str]()
    for group in () if mapping.verbatim else of_any_type(events):
        faults = Faults()
        for name in (name for name in COMPARED if name not in mapping.constants):
            if (text := group.text(name)).null_count < len(text):
                cleaning.reject_rewritten(name, text, faults, cleaning.ROUNDED if is_like_api else cleaning.RESPELLED)
                if mapping.reads == "table" and name in _NULLS:
                    _reject_nulls(name, text, faults)
        reasons |= faults.by(group.indexes)
    return reasons


def _reject_nulls(name: str, text: pa.Array, faults: Faults) -> None:
    advice = "may mean no value; if so pass --null '{}', and if it is a real name pass --verbatim"
    is_null = mask_of(pc.is_in(text, pa.array(_NULLS[name].split(), pa.string())))
    faults.add(is_null, lambda row: f"{name} '{text[row]}' {advice.format(text[row])}")


def _cleaned(events: Events, spelling: Spelling) -> Events:
    """The events with their fields spelled as mapping would spell them. Only the lines that change are parsed here."""
    changes: dict[int, dict[str, str | None]] = {}
    reasons: dict[int, str] = {}
    for group in of_any_type(events):
        faults = Faults()
        for name in (name for name in FIELDS if name not in ("type", "time")):
            clean = cleaning.cleaned(name, sent := group.text(name))
            if spelling is Spelling.UNDECLARED and name in NAMES:
                cleaning.reject_changed(name, sent, clean, faults)
            elif not clean.equals(sent):
                rows = np.flatnonzero(mask_of(pc.not_equal(sent, clean)))
                for index, text in zip(group.indexes[rows].tolist(), clean.take(rows).to_pylist(), strict=True):
                    changes.setdefault(index, {})[name] = text
        reasons |= faults.by(group.indexes)
    return changed(events, changes).without(reasons)
