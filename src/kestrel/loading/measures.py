"""Reads the fields that `--amount` and `--key` name, and rejects the rows that a sum or view would miss.

Sums and views read a field by its exact name, and pass over a value that they can't use. An event can't be corrected
once its id is used, so both are settled before it is sent. Only flags change an event. What the cluster says can only
reject one.
"""

import re
import shlex
from collections import defaultdict
from collections.abc import Callable, Collection
from dataclasses import replace
from decimal import Decimal
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.client.transport import Request, Transport
from kestrel.counting.decode import without_half_pairs
from kestrel.counting.reference import amount_of
from kestrel.counting.types import BUILT_IN_TYPES
from kestrel.errors import Invalid
from kestrel.loading import amounts, cleaning, values
from kestrel.loading.jsonrows import changed, damaged, mapped
from kestrel.loading.mapping import FIELDS, Mapping
from kestrel.loading.members import Members, members_of, unknown_members
from kestrel.loading.rows import Events, Mask, mask_of, measure_key, shown

_PLAIN_KEY = r'"[!#-\[\]-~](?:[^\\]*[!#-\[\]-~])?"|-?[0-9]+'
_SHORT_NUMBER = re.compile(r"-?[0-9]+(\.[0-9]+)?([eE][-+]?[0-9]{1,2})?")


class Survey(NamedTuple):
    """What a file as a whole shows about a field, wherever its parts begin and end."""

    marks: Callable[[str], set[str]]
    """The decimal marks that its column proves."""
    has: Callable[[str], bool]


async def with_measured_fields(mapping: Mapping, transport: Transport, patience: float) -> Mapping:
    fields = (await transport.call(Request("GET", "/v1/measured-fields"), patience)).json()
    summed = {each["field"]: tuple(each["types"]) for each in fields["sums"] if each["field"] not in mapping.without}
    viewed = tuple(field for field in fields["views"] if field not in mapping.without)
    return replace(mapping, summed=summed, viewed=viewed)


def check_names(events: Events, mapping: Mapping) -> list[str]:
    """`Mapping.check_measured` for JSON that is not yet mapped, where each row has its own names. Returns them all."""
    members = _unmapped_members(events, mapping)
    for field in mapping.measured:
        for name in members.names_of(members.named(field, measure_key)) or [""]:
            mapping.check_measured([name])
    return members.names


def _unmapped_members(events: Events, mapping: Mapping) -> Members:
    """At least those whose names resemble a measured field's."""
    is_like_a_field = not {*map(measure_key, mapping.measured)}.isdisjoint(map(measure_key, FIELDS))
    return members_of(events.json) if is_like_a_field or not mapping.is_identity else unknown_members(events)


def mapped_messages(events: Events, mapping: Mapping, is_unset: Callable[[int, str], bool] | None) -> Events:
    """For a consumer. It stops only if it would itself lose or invent a value, and leaves others to their senders.

    `is_unset` says whether the message of a line leaves out the key for which its format has put a 0.
    """
    if mapping.measured:
        mapping.check_measured(mapping.measured.intersection(_unmapped_members(events, mapping).names))
    events, reasons = fitted(mapped(events, mapping), replace(mapping, summed={}, viewed=()), {})
    events = events.without(reasons)
    if is_unset is None or mapping.unset == "zero" or not len(events.lines):
        return events
    for field in mapping.summed.keys() - mapping.constants.keys():
        is_zero = _match(unknown_members(events).values_of(field), r'"?0(\.0)?"?') & _are_summed(events, field, mapping)
        unset = [
            row for row in np.flatnonzero(is_zero).tolist() if is_unset(events.lines[row], mapping.columns_of(field)[0])
        ]
        if unset and not mapping.unset:
            raise Invalid(
                f"a sum reads {field}, and a message has 0 or no value for it. Protobuf writes those alike unless the "
                "field is `optional`, so pass --unset zero or --unset missing"
            )
        events = changed(events, {row: {field: None} for row in unset})
    return events


def _were_texts(events: Events, field: str, raw: pa.Array) -> Mask:
    return mask_of(pc.starts_with(raw, '"')) & ~events.numeric.get(field, np.zeros(len(raw), np.bool_))


def marks_of(events: Events, field: str) -> set[str]:
    raw = unknown_members(events).values_of(field)
    return amounts.marks_in(raw.filter(_were_texts(events, field, raw)))


def fitted(
    events: Events, mapping: Mapping, flaws: dict[int, str], survey: Survey | None = None
) -> tuple[Events, dict[int, str]]:
    """The same events in the same order, and by index the reasons to reject some. Those include `Rows.flaws`.

    A topic has no `survey`, and its values prove nothing: which of them arrive together is chance.
    """
    flawed = np.flatnonzero(np.isin(events.lines, [*flaws])).tolist()
    reasons = damaged(events, mapping) | {index: flaws[int(events.lines[index])] for index in flawed}
    if not ((fields := {*mapping.measured, *mapping.amounts, *mapping.keys}) and len(events.lines)):
        return events, reasons
    members, changes = unknown_members(events), defaultdict[int, dict[str, str | None]](dict)
    for field in sorted(fields):
        for row in members.repeating(named := members.named(field, str)):
            reasons.setdefault(row, f"{field} appears twice, and a sum or view reads it; keep one")
        raw, is_named = members.column(named), field in (*mapping.amounts, *mapping.keys)
        is_amount = np.ones(len(raw), np.bool_) if field in mapping.amounts else _are_summed(events, field, mapping)
        is_filled = is_named or len(named) or field in (*mapping.columns, *mapping.constants)
        if survey and not is_filled and is_amount.any() and not survey.has(field):
            raise Invalid(
                f"a sum reads the field {shown(field)}, and no row has it; name its column with "
                f"--amount {shlex.quote(f'{field}=COLUMN')}, or pass --without {shlex.quote(field)} if there is none"
            )
        is_key, is_text = field in (*mapping.keys, *mapping.viewed), _were_texts(events, field, raw)
        is_either = is_amount & is_text & (not mapping.decimal) & _match(raw, rf'"\s*{amounts.EITHER}\s*"')
        proven = survey.marks(field) if survey and is_either.any() else set()
        is_odd = is_amount & ~_match(raw, f'"?{amounts.PLAIN}"?') | is_either & (proven != {"."})
        if mapping.decimal == ",":
            is_odd |= is_amount & is_text & mask_of(pc.match_substring(raw, "."))
        if is_key:
            is_odd |= ~_match(raw, _PLAIN_KEY) | _match(raw, f'"(?:{cleaning.ROUNDED})"')
        if (is_named or is_key) and mapping.nulls:
            is_odd |= mask_of(pc.is_in(pc.ascii_trim(raw, '"'), pa.array(mapping.nulls, pa.string())))
        is_odd &= mask_of(pc.not_equal(raw, "null"))
        for row, value in zip(np.flatnonzero(is_odd).tolist(), raw.filter(is_odd).to_pylist(), strict=True):
            try:
                read = _read(value, mapping, is_key, is_amount[row], mapping.decimal if is_text[row] else ".", proven)
                if is_named and value[0] not in "[{":
                    changes[row][field] = read
                elif not _reaches(value, read, is_amount[row]):
                    flag = f"{'--amount' if is_amount[row] else '--key'} {shlex.quote(field)}"
                    raise ValueError(f"would miss its {'sum' if is_amount[row] else 'view'} as written; pass {flag}")
            except ValueError as error:
                also = "" if is_named or "--decimal" not in str(error) else f", and --amount {shlex.quote(field)}"
                reasons.setdefault(row, f"{field} {shown(_text(value))} {error}{also}")
    return changed(events, {row: change for row, change in changes.items() if row not in reasons}), reasons


def _match(raw: pa.Array, pattern: str) -> Mask:
    return mask_of(pc.match_substring_regex(raw, f"^(?:{pattern})$"))


def _are_summed(events: Events, field: str, mapping: Mapping) -> Mask:
    is_summed = np.zeros(len(events.lines), np.bool_)
    if types := mapping.summed.get(field):
        decoded = events.decoded([name for name in types if name not in BUILT_IN_TYPES])
        is_summed[decoded.indexes] = mask_of(pc.is_in(decoded.text("type"), pa.array(types, pa.string())))
    return is_summed


def _text(value: str) -> str:
    return str(msgspec.json.decode(without_half_pairs(value))) if value[0] == '"' else value


def _read(
    value: str, mapping: Mapping, is_key: bool, is_amount: bool, mark: str | None, proven: Collection[str]
) -> str | None:
    """A JSON value of any format's row, as a sum or view takes it. Raises like `amounts.plain`."""
    text, is_number = _text(value), bool(_SHORT_NUMBER.fullmatch(value))
    text = text if mapping.verbatim and not is_amount else text.strip()
    if text in ("", *mapping.nulls):
        return None
    is_rounded = re.fullmatch(cleaning.ROUNDED, text) and (not is_number or Decimal(text) >= 2**53)
    if is_key and is_rounded and not (is_amount or mapping.verbatim):
        raise ValueError(cleaning.REWRITTEN)
    if is_number:
        text, mark = values.without_idle_zeros(Decimal(text)), "."
    if not is_amount or amount_of(number := amounts.plain(text, mark, proven)) is not None:
        return number if is_amount else text
    written = f" with a decimal {'point' if mark == '.' else 'comma'}" if mark else ""
    raise ValueError(
        f"is not a number from 0 to below 1000000000{written}; mend it, or name it with --null if it means no value"
    )


def _reaches(value: str, read: str | None, is_amount: bool) -> bool:
    """Whether a value does for its sum or view as it is written. No flag makes a key of a list or object."""
    if value[0] == '"':
        return (read or "") == _text(value)
    return read is not None if is_amount else value[0] in "[{"
