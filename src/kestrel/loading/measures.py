"""Fits events to the cluster's sums and views, whatever format they came from.

Those read a field by its exact name, and pass over a value that they can't use. An event can't be corrected once its
id is used, so both are settled before it is sent.
"""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable
from contextlib import suppress
from dataclasses import replace
from decimal import Decimal
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.client.errors import Denied
from kestrel.client.transport import Request, Transport
from kestrel.counting.decode import without_half_pairs
from kestrel.errors import NotFound, Unavailable
from kestrel.loading import amounts, values
from kestrel.loading.commas import DecimalCommas
from kestrel.loading.jsonrows import changed
from kestrel.loading.mapping import Mapping
from kestrel.loading.members import Members, mend_half_pairs
from kestrel.loading.rows import Events, Integers, Mask, mask_of, measure_key, shown

EPOCHS_S = 5.0
"""An import must not wait out an outage that holds up only the list of epochs."""
_PLAIN_KEY = r'"[!#-\[\]-~](?:[^\\]*[!#-\[\]-~])?"|-?[0-9]+'
_SHORT_NUMBER = re.compile(r"-?[0-9]+(\.[0-9]+)?([eE][-+]?[0-9]{1,2})?")
_PLAIN_AMOUNT = f'"{amounts.PLAIN}"|{amounts.PLAIN}'


async def with_measured_fields(mapping: Mapping, transport: Transport, patience: float) -> Mapping:
    """The mapping keeps those that it has: a restored cluster lacks the later ones until they are declared again."""

    async def get(path: str, seconds: float = patience) -> Any:
        return (await transport.call(Request("GET", path), seconds)).json()

    question = Request("GET", "/v1/measured-fields")
    for _ in range(len(transport.gateways)):  # They are taken in turn, and those of 0.5.0 lack the path.
        with suppress(NotFound):
            fields = (await transport.call(question, patience)).json()
            sums = [(kind, each["field"]) for each in fields["sums"] for kind in each["types"]]
            return _with_more(mapping, sums, fields["views"])
    try:
        await get("/v1/types")
    except NotFound:  # Beside a node of 0.4.0, a cluster has no sums or views.
        return mapping
    try:
        orders = (await get("/v1/epochs", min(patience, EPOCHS_S)))["epochs"]
    except (Denied, NotFound, Unavailable):
        if question.in_doubt and mapping.knows_fields is None:
            raise Unavailable("a gateway that may name the summed fields can't answer; see `kestrel status`") from None
        return replace(mapping, knows_fields=bool(mapping.knows_fields))
    epochs = [each for each in orders if each["state"] != "cancelled" or each["activated"]]
    sums = [pair for each in epochs for pair in each.get("sums", {}).items()]
    viewed = {field for each in epochs for view in each.get("views", {}).values() for field in view}
    return _with_more(mapping, sums, viewed)


def _with_more(mapping: Mapping, sums: Iterable[tuple[str, str]], viewed: Iterable[str]) -> Mapping:
    """Each sum is a type and a field."""
    named = set(sums)
    pairs = sorted({*named, *((kind, field) for field, kinds in mapping.summed.items() for kind in kinds)})
    summed = {field: tuple(kind for kind, own in pairs if own == field) for _, field in pairs}
    former, viewed = frozenset(pairs) - named, sorted({*viewed, *mapping.viewed})
    return replace(mapping, summed=summed, formerly_summed=former, viewed=tuple(viewed), knows_fields=True)


def fitted(
    events: Events,
    mapping: Mapping,
    flaws: dict[int, str],
    columns: Collection[str] = (),
    commas: DecimalCommas | None = None,
) -> tuple[Events, dict[int, str]]:
    """The same events in the same order, and by index the reasons to reject some. Those include `Rows.flaws`."""
    flawed = np.flatnonzero(np.isin(events.lines, [*flaws])).tolist()
    reasons = {index: flaws[int(events.lines[index])] for index in flawed}
    if not (mapping.measured and len(events.lines)):
        return events, reasons
    members, cells = _cells(events, mapping, columns)
    if (shows_commas := _show_commas(cells, mapping)) and commas:
        commas.note()
    changes = defaultdict[int, dict[str, str | None]](dict)
    for field, named, raw, is_summed in cells:
        rows = members.rows[named]
        is_loose = np.zeros(len(events.lines), np.bool_)
        is_loose[rows] = ~members.are_named(named, field)
        for row in rows[1:][rows[1:] == rows[:-1]].tolist():
            reasons.setdefault(row, f"{field} appears twice, and a sum or view reads it; keep one")
        former, has_commas = mapping.formerly_summed, shows_commas
        is_checked = _are_summed(events, field, mapping, former) if former else is_summed
        if commas and not has_commas and (is_undecided := _are_undecided(raw, is_summed)).any():
            has_commas = commas.are_elsewhere(int(events.lines[is_undecided.argmax()]))
        needs_look = is_loose | (is_summed & has_commas) | _are_odd(raw, field, is_summed, mapping)
        for row, value in zip(np.flatnonzero(needs_look).tolist(), raw.filter(needs_look).to_pylist(), strict=True):
            text = None if value is None else _text(value, mapping)
            try:
                text = amounts.plain(text, has_commas and value[0] == '"') if text and is_summed[row] else text
            except ValueError as error:
                if is_checked[row]:
                    reasons.setdefault(row, f"{field} {shown(text)} {error}")
            else:
                if value is not None and value[0] not in "[{":
                    changes[row][field] = text
    sound = {row: change for row, change in changes.items() if row not in reasons}
    return changed(events, sound), reasons


def shows_decimal_commas(events: Events, mapping: Mapping, columns: Collection[str]) -> bool:
    return bool(len(events.lines)) and _show_commas(_cells(events, mapping, columns)[1], mapping)


class _Cells(NamedTuple):
    field: str
    named: Integers
    raw: pa.Array
    is_summed: Mask


def _cells(events: Events, mapping: Mapping, columns: Collection[str]) -> tuple[Members, list[_Cells]]:
    members, cells = Members(mend_half_pairs(events.json)[0], arrays=False), []
    for field in sorted(mapping.measured):
        named = _members_for(field, members, mapping, columns)
        cells.append(_Cells(field, named, members.column(named, take=False), _are_summed(events, field, mapping)))
    return members, cells


def _show_commas(cells: list[_Cells], mapping: Mapping) -> bool:
    grouped = (each.raw.filter(each.is_summed & _match(each.raw, r",|\..*\.")).unique().to_pylist() for each in cells)
    return any(amounts.has_decimal_comma(_text(value, mapping) or "") for each in grouped for value in each)


def _are_undecided(raw: pa.Array, is_summed: Mask) -> Mask:
    """Texts like 750.000, unless another amount's point can only be decimal."""
    is_either = is_summed & _match(raw, rf'^"\s*{amounts.EITHER}\s*"$')
    if is_either.any() and (is_summed & ~is_either & _match(raw, r'^"?[\s+0-9,]*\.[0-9]+\s*"?$')).any():
        return np.zeros_like(is_either)
    return is_either


def _match(raw: pa.Array, pattern: str) -> Mask:
    return mask_of(pc.match_substring_regex(raw, pattern))


def _members_for(field: str, members: Members, mapping: Mapping, columns: Collection[str]) -> Integers:
    if flagged := mapping.flags_for(field):
        return np.sort(np.concatenate([members.named(name, str) for name in flagged]))
    named = members.named(field, measure_key)
    for other in {*mapping.columns, *mapping.constants, *mapping.passed_over(field, columns)}:
        named = named[~members.are_named(named, other)]
    return named


def _are_summed(events: Events, field: str, mapping: Mapping, without: Collection[tuple[str, str]] = ()) -> Mask:
    is_summed = np.zeros(len(events.lines), np.bool_)
    if field in mapping.summed and not mapping.verbatim:
        columns, valid, _ = events.decoded(mapping.added_types or ())
        types = columns.to_arrow(("type",))["type"].combine_chunks()
        kinds = [kind for kind in mapping.summed[field] if (kind, field) not in without]
        is_summed[valid] = mask_of(pc.is_in(types, pa.array(kinds, pa.string())))
    return is_summed


def _are_odd(raw: pa.Array, field: str, is_summed: Mask, mapping: Mapping) -> Mask:
    """The values that may read otherwise than the same cell of a text table."""

    def unlike(pattern: str) -> Mask:
        return mask_of(pc.invert(pc.match_substring_regex(raw, f"^(?:{pattern}|null)$")))

    is_odd = mask_of(pc.is_in(pc.ascii_trim(raw, '"'), pa.array(mapping.nulls, pa.string())))
    if field in mapping.viewed and not mapping.verbatim:
        is_odd = is_odd | unlike(_PLAIN_KEY)
    return is_odd | (is_summed & unlike(_PLAIN_AMOUNT)) if is_summed.any() else is_odd


def _text(value: str, mapping: Mapping) -> str | None:
    """A JSON value as a text table would hold it."""
    if value == "null":
        return None
    if value.startswith('"'):
        value = msgspec.json.decode(without_half_pairs(value))
    elif _SHORT_NUMBER.fullmatch(value) and not mapping.verbatim:
        value = values.without_idle_zeros(Decimal(value))
    text = value if mapping.verbatim else value.strip()
    return None if text in ("", *mapping.nulls) else text
