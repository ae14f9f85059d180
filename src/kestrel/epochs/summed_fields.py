"""Refuses a new sum of a field that events don't have, since every event would then be `missing` and cost nothing."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Sequence
from difflib import get_close_matches
from functools import partial
from operator import attrgetter
from typing import TypeVar

import msgspec
import numpy as np
import pyarrow.compute as pc
from msgspec import Struct

from kestrel.archive.scan import Reading, Selection, as_mask
from kestrel.counting.epoch import Epoch
from kestrel.counting.fields import NamedFields
from kestrel.counting.reference import amount_of
from kestrel.counting.types import BUILT_IN_TYPES
from kestrel.epochs.host import Host
from kestrel.errors import Invalid, Unavailable
from kestrel.serving.files import read_files
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.topics import topic

T = TypeVar("T")

ARCHIVING_S, ASK_S = 5.0, 30.0
FILES, ROW_GROUPS = 8, 32
"""A partition looks at its newest files, as many others, and at most so many row groups of them."""
DECODED_EVENTS, NAMES = 16, 100
"""Of each row group. They only supply the names to suggest."""

Found = dict[str, dict[str, bool]]
"""By type: the fields in which its events have an amount (true) or an object, which may hold one (false)."""


@topic(0x6E1D40A7)
class AskAmounts(Struct, frozen=True):
    partition: int
    sums: dict[str, str]
    start: int | None
    """It looks at the events from this minute on, and at those of the last day."""


def install(node: Host) -> None:
    node.network.handle(AskAmounts, partial(_of_partition, node), stoppable=True)


async def require_amounts(node: Host, sums: dict[str, str], start: int | None) -> None:
    """If a type's events have no field that could be meant, or there are no events, the field must be yet to come."""
    if not sums:
        return
    parts = await node.leaders.each(partial(AskAmounts, sums=sums, start=start), Found, ASK_S)
    for kind, field in sums.items():
        found = [each for part in parts for each in part.get(kind, {}).items()]
        if found and (field, True) not in found:
            nearest = get_close_matches(field, sorted({name for name, is_amount in found if is_amount}), 1, 0)
            hint = f"The nearest that they have is {nearest[0]!r}" if nearest else "A sum can't read inside an object"
            raise Invalid(
                f"no recent event of the type {kind} has an amount in a top-level field named {field!r}, so each would "
                f'be missing from the sum. {hint}. If the field is yet to come, add "new_fields": true (--new-field)'
            )


async def _of_partition(node: Host, request: AskAmounts) -> Found:
    partition = node.leading(request.partition)
    with contextlib.suppress(TimeoutError, Unavailable):
        await asyncio.wait_for(partition.archive_all_written(), ARCHIVING_S)
    timeline = partition.timeline
    start = timeline.time // MINUTE_MS - DAY_MINUTES
    archives = timeline.select("archive", start if request.start is None else min(start, request.start))
    archives = sorted((file for file in archives if file.name not in timeline.absent), key=attrgetter("last"))
    if not (files := [*archives[-FILES:], *_evenly(archives[:-FILES], FILES)]):
        return {}
    return await read_files(node, partition, "lists", files, find_amounts, files, request.sums)


def find_amounts(store: FileStore, files: Sequence[FileRef], sums: dict[str, str]) -> Found:
    found, parts = Found(), Selection().parts(store, files)
    for kind, field in sums.items():
        own = [part for part in parts if part.group.clicks == (kind == "click")]
        for part in _evenly([part for part in own if part.group.added_types or kind in BUILT_IN_TYPES], ROW_GROUPS):
            records = Reading(part)
            if not (wanted := as_mask(pc.equal(records.array("type"), kind))).any():
                continue
            if (NamedFields(records.events(), Epoch(0, sums={kind: field})).amounts(field, wanted)[wanted] >= 0).any():
                found[kind] = {field: True}
                break
            names = found.setdefault(kind, {})
            for extra in records.array("extra").take(_evenly(np.flatnonzero(wanted).tolist(), DECODED_EVENTS)):
                members = msgspec.json.decode(extra.as_py() or "{}", type=dict[str, msgspec.Raw])
                for name, raw in members.items():
                    text = bytes(raw).decode(errors="replace")
                    is_amount = amount_of(text.strip('"')) is not None
                    if (is_amount or text.startswith("{")) and len(names) < NAMES:
                        names[name] = is_amount or names.get(name, False)
    return found


def _evenly(items: Sequence[T], most: int) -> Sequence[T]:
    return items[:: len(items) // most + 1]
