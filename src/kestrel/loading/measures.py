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

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.client.transport import Request, Transport
from kestrel.counting.decode import without_half_pairs
from kestrel.loading import amounts, values
from kestrel.loading.jsonrows import changed, mapped
from kestrel.loading.mapping import Mapping
from kestrel.loading.members import Members, mend_half_pairs
from kestrel.loading.rows import Events, Mask, mask_of, measure_key, shown

Marks = Callable[[str], set[str]]
"""For a field, the decimal marks that its column proves elsewhere in the file."""

_PLAIN_KEY = r'"[!#-\[\]-~](?:[^\\]*[!#-\[\]-~])?"|-?[0-9]+'
_SHORT_NUMBER = re.compile(r"-?[0-9]+(\.[0-9]+)?([eE][-+]?[0-9]{1,2})?")


async def with_measured_fields(mapping: Mapping, transport: Transport, patience: float) -> Mapping:
    fields = (await transport.call(Request("GET", "/v1/measured-fields"), patience)).json()
    summed = {each["field"]: tuple(each["types"]) for each in fields["sums"] if each["field"] not in mapping.without}
    viewed = tuple(field for field in fields["views"] if field not in mapping.without)
    return replace(mapping, summed=summed, viewed=viewed)


def _members(events: Events) -> Members:
    return Members(mend_half_pairs(events.json)[0], arrays=False)


def check_names(events: Events, mapping: Mapping) -> None:
    """`Mapping.check_measured` for JSON that is not yet mapped, where each row has its own names."""
    members = _members(events)
    for field in mapping.measured:
        for name in members.names_of(members.named(field, measure_key)) or [""]:
            mapping.check_measured([name])


def mapped_messages(events: Events, mapping: Mapping) -> Events:
    """For a consumer. It stops only if its own flags would drop a field, and leaves other values to their senders."""
    if mapping.measured:
        mapping.check_measured(mapping.measured.intersection(_members(events).names))
    events, reasons = fitted(mapped(events, mapping), replace(mapping, summed={}, viewed=()), {})
    return events.without(reasons)


def marks_of(events: Events, field: str) -> set[str]:
    return _marks_in((members := _members(events)).column(members.named(field, str), take=False))


def _marks_in(raw: pa.Array) -> set[str]:
    return amounts.marks_in(raw.filter(pc.starts_with(raw, '"')))


def fitted(
    events: Events, mapping: Mapping, flaws: dict[int, str], marks: Marks | None = None
) -> tuple[Events, dict[int, str]]:
    """The same events in the same order, and by index the reasons to reject some. Those include `Rows.flaws`.

    A stream has no `marks`, and its values prove nothing: which of them arrive together is chance.
    """
    flawed = np.flatnonzero(np.isin(events.lines, [*flaws])).tolist()
    reasons = {index: flaws[int(events.lines[index])] for index in flawed}
    if not ((fields := {*mapping.measured, *mapping.amounts, *mapping.keys}) and len(events.lines)):
        return events, reasons
    members, changes = _members(events), defaultdict[int, dict[str, str | None]](dict)
    for field in sorted(fields):
        rows = members.rows[named := members.named(field, str)]
        for row in rows[1:][rows[1:] == rows[:-1]].tolist():
            reasons.setdefault(row, f"{field} appears twice, and a sum or view reads it; keep one")
        raw, is_amount = members.column(named, take=False), _are_amounts(events, field, mapping)
        is_key, is_named = field in (*mapping.keys, *mapping.viewed), field in (*mapping.amounts, *mapping.keys)
        mark = "." if field in events.numeric else mapping.decimal
        is_either = is_amount & (mark is None) & _match(raw, rf'"\s*{amounts.EITHER}\s*"')
        proven = _marks_in(raw) | marks(field) if marks and is_either.any() else set()
        text = "[0-9]" if mark == "," else "[0-9.]"
        is_odd = is_amount & ~(_match(raw, f'"?{amounts.PLAIN}"?') & _match(raw, f'"{text}+"|[0-9.]+'))
        is_odd |= is_either & (proven != {"."})
        if is_key:
            is_odd |= ~_match(raw, _PLAIN_KEY) | _match(raw, f'"(?:{values.ROUNDED})"')
        if (is_named or is_key) and mapping.nulls:
            is_odd |= mask_of(pc.is_in(pc.ascii_trim(raw, '"'), pa.array(mapping.nulls, pa.string())))
        is_odd &= mask_of(pc.not_equal(raw, "null"))
        for row, value in zip(np.flatnonzero(is_odd).tolist(), raw.filter(is_odd).to_pylist(), strict=True):
            try:
                read = _read(value, mapping, is_key, is_amount[row], mark, proven)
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


def _are_amounts(events: Events, field: str, mapping: Mapping) -> Mask:
    is_amount = np.full(len(events.lines), field in mapping.amounts)
    if field in mapping.summed and field not in mapping.amounts:
        columns, valid, _ = events.decoded(mapping.added_types or ())
        types = columns.to_arrow(("type",))["type"].combine_chunks()
        is_amount[valid] = mask_of(pc.is_in(types, pa.array(mapping.summed[field], pa.string())))
    return is_amount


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
    is_rounded = re.fullmatch(values.ROUNDED, text) and (not is_number or Decimal(text) >= 2**53)
    if is_key and is_rounded and not (is_amount or mapping.verbatim):
        raise ValueError(values.REWRITTEN)
    if is_number:
        text, mark = values.without_idle_zeros(Decimal(text)), "."
    return amounts.plain(text, mark, proven) if is_amount else text


def _reaches(value: str, read: str | None, is_amount: bool) -> bool:
    """Whether a value does for its sum or view as it is written. No flag makes a key of a list or object."""
    if value[0] == '"':
        return (read or "") == _text(value)
    return read is not None if is_amount else value[0] in "[{"
