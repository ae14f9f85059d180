"""What an import does to JSON events: takes them apart for mapping or, without flags, only cleans their fields."""

import re
from collections.abc import Iterable, Iterator
from contextlib import suppress

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.counting.columns import Columns
from kestrel.counting.decode import without_half_pairs
from kestrel.counting.types import BUILT_IN_TYPES, MOST_ADDED_TYPES, TYPE_NAME
from kestrel.loading import cleaning, jsontext
from kestrel.loading.cleaning import Spelling
from kestrel.loading.mapping import AGENT_AS_ONE_WORD, COMPARED, FIELDS, NAMES, Mapping
from kestrel.loading.members import to_rows, values_of
from kestrel.loading.rows import Events, Faults, Integers, column_key, mask_of

_PLAIN = re.compile(rb'".*|-?\d+')
_NULLS = dict.fromkeys(NAMES, r"\N NULL #N/A") | {"user": r"\N NULL #N/A NA N/A n/a NaN nan None <NA> (null) -"}
"""How programs write a null in a table. Many users would become one, and a click cap would take their clicks."""
_members = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


def mapped(events: Events, mapping: Mapping) -> Events:
    if not mapping.is_identity:
        return mapping.convert(to_rows(events, mapping))
    events = _with_field_names(events)
    return events if mapping.verbatim else _cleaned(events, mapping.spelling)


def _other_spellings(field: str) -> str:
    """A pattern for the keys that differ from a field's name only in case, spaces and hyphens."""
    loose = [f"[{each}{each.upper()}]" if each != "_" else "[_ -]" for each in field]
    others = [each.upper() if each != "_" else "[ -]" for each in field]
    return "|".join(field[:at] + other + "".join(loose[at + 1 :]) for at, other in enumerate(others))


_OTHER_SPELLING = rf'"(?:{"|".join(map(_other_spellings, FIELDS))}|(?i:{AGENT_AS_ONE_WORD}))"\s*:'
_FIELD_OF = dict(zip(FIELDS, FIELDS, strict=True)) | {AGENT_AS_ONE_WORD: "user_agent"}


def _with_field_names(events: Events) -> Events:
    """Renames a key such as `IP`, unless the event has `ip` too, or its value could not be that field's."""
    if not len(indexes := np.flatnonzero(mask_of(pc.match_substring_regex(events.json, _OTHER_SPELLING)))):
        return events
    lines = events.json.to_pylist()
    for index in indexes.tolist():
        with suppress(msgspec.DecodeError, RecursionError):  # The cluster says what is wrong with it.
            members = _members_of(lines[index])
            fields = {_FIELD_OF.get(column_key(key)): key for key, raw in members.items() if _PLAIN.fullmatch(raw)}
            names = {name: key for name, key in fields.items() if name and name not in members}
            if names and not _has_half_pair(lines[index], [names.get(name, name) for name in NAMES]):
                members |= {name: members.pop(key) for name, key in names.items()}
                lines[index] = jsontext.dumps(members) + "\n"
    return Events(events.lines, pa.array(lines, pa.string()), events.rejects)


def _members_of(line: str) -> dict[str, msgspec.Raw]:
    return _members(without_half_pairs(line.lstrip("\ufeff")))


def _has_half_pair(line: str, keys: Iterable[str]) -> bool:
    """Whether one of these members has one. The cluster rejects such a name, but would take a rewrite's U+FFFD."""
    if without_half_pairs(line) == line:
        return False
    members = _members_of(line.replace("\ufffd", "?"))
    return any("\ufffd".encode() in bytes(members[key]) for key in keys if key in members)


def of_any_type(events: Events) -> Iterator[tuple[Columns, Integers]]:
    """The events that would be valid if the cluster had their types, in groups, with their indexes."""
    columns, indexes, reasons = events.decoded()
    yield columns, indexes
    if len(others := np.array([*reasons], np.int64)):
        types = pc.ascii_trim(values_of(events.json.take(others), "type"), '"')
        names = [name for name in types.drop_null().unique().to_pylist() if name not in BUILT_IN_TYPES]
        names = [*filter(TYPE_NAME.fullmatch, names)]
        for some in (names[first : first + MOST_ADDED_TYPES] for first in range(0, len(names), MOST_ADDED_TYPES)):
            places = others[mask_of(pc.is_in(types, pa.array(some)))]
            columns, indexes, _ = Events(places, events.json.take(places)).decoded(some)
            yield columns, places[indexes]


def damaged(events: Events, mapping: Mapping) -> dict[int, str]:
    """By index, why the mapped events of any format have a name that is not what its sender wrote."""
    is_like_api, reasons = mapping.reads == "json" and mapping.is_identity, dict[int, str]()
    for columns, indexes in () if mapping.verbatim else of_any_type(events):
        faults = Faults()
        for name in (name for name in COMPARED if name not in mapping.constants):
            if (text := columns.text(name).to_arrow()).null_count < len(text):
                cleaning.reject_rewritten(name, text, faults, cleaning.ROUNDED if is_like_api else cleaning.RESPELLED)
                if mapping.reads == "table" and name in _NULLS:
                    _reject_nulls(name, text, faults)
        reasons |= {int(indexes[row]): reason for row, reason in faults.reasons.items()}
    return reasons


def _reject_nulls(name: str, text: pa.Array, faults: Faults) -> None:
    advice = "may mean no value; if so pass --null '{}', and if it is a real name pass --verbatim"
    is_null = mask_of(pc.is_in(text, pa.array(_NULLS[name].split())))
    faults.add(is_null, lambda row: f"{name} '{text[row]}' {advice.format(text[row])}")


def _cleaned(events: Events, spelling: Spelling) -> Events:
    """The events with their fields spelled as mapping would spell them. Only the lines that change are parsed here."""
    changes: dict[int, dict[str, str | None]] = {}
    reasons: dict[int, str] = {}
    for columns, indexes in of_any_type(events):
        faults = Faults()
        for name in (name for name in FIELDS if name not in ("type", "time")):
            sent = columns.text(name).to_arrow()
            clean = cleaning.cleaned(name, sent)
            if spelling is Spelling.UNDECLARED and name in NAMES:
                cleaning.reject_changed(name, sent, clean, faults)
            elif not clean.equals(sent):
                differs = mask_of(pc.not_equal(sent, clean))
                for index, text in zip(indexes[differs].tolist(), clean.filter(differs).to_pylist(), strict=True):
                    changes.setdefault(index, {})[name] = text
        reasons |= {int(indexes[row]): reason for row, reason in faults.reasons.items()}
    return changed(events, changes).without(reasons)


def changed(events: Events, changes: dict[int, dict[str, str | None]]) -> Events:
    """With other values for some fields of the events at these indexes."""
    if not changes:
        return events
    lines = events.json.to_pylist()
    for index, change in changes.items():
        with suppress(msgspec.DecodeError, RecursionError):  # The cluster says what is wrong with it.
            if not _has_half_pair(lines[index], NAMES):
                lines[index] = jsontext.dumps({**_members_of(lines[index]), **change}) + "\n"
    return Events(events.lines, pa.array(lines, pa.string()), events.rejects)
