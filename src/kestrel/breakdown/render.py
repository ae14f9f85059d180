"""A breakdown's answer, as JSON or CSV. Runs in a worker."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise, starmap
from pickle import PickleBuffer
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow.compute as pc

from kestrel import limits
from kestrel.archive.series import Integers
from kestrel.breakdown.as_csv import as_csv
from kestrel.breakdown.cells import from_keys
from kestrel.breakdown.groups import KINDS, Rows, added
from kestrel.breakdown.messages import Found, Question, Snapshot
from kestrel.breakdown.types import summed_in, with_types
from kestrel.counting.figures import Tally
from kestrel.errors import Invalid
from kestrel.limits import MIB
from kestrel.serving.render import SHORTEST_ROW_BYTES
from kestrel.storage.store import FileStore
from kestrel.times import format_minute, format_time

Json = dict[str, Any]


class Details(NamedTuple):
    """What the passes after the search for the top have found."""

    types: Sequence[bytes] = ()
    """By key, or by cell if it has windows."""
    cells: Sequence[bytes] = ()
    summed: Mapping[int, set[str]] = {}
    """By window, the types that some of its minutes sum."""
    users: Integers | None = None
    """By cell. In place of `other`, each window has all of its own."""


NO_DETAILS = Details()


def render_in_pieces(
    store: FileStore, question: Question, top: Found, snapshots: Sequence[Snapshot], csv: bool, details: Details
) -> list[PickleBuffer]:
    """They reach the node as bytes, and it never joins them."""
    text = render(store, question, top, snapshots, csv, details)
    return [PickleBuffer(text[at : at + MIB]) for at in range(0, len(text), MIB)]


def render(
    store: FileStore,
    question: Question,
    top: Found,
    snapshots: Sequence[Snapshot],
    csv: bool,
    details: Details = NO_DETAILS,
) -> bytes:
    rows = Rows.unpack(top.rows or b"")
    values = [[value.decode() or None for value in each.to_pylist()] for each in rows.fields(len(question.by))]
    keys = [dict(zip(question.by, key, strict=True)) for key in zip(*values, strict=True)]
    answer: Json = {
        "kind": "exact" if all(each.exact for each in snapshots) else "provisional",
        "as_of": format_time(min(each.as_of for each in snapshots)),
        "epochs": sorted({number for each in snapshots for number in each.epochs}),
    }
    if question.edges:
        answer["windows"] = [*_windows(question, rows, keys, details)]
    else:
        types = added(map(Rows.unpack, details.types))
        tallies, summed = _tallies(rows, (top.total - rows.counts.sum(axis=0)).tolist(), types), summed_in(types)
        answer |= _group(keys, dict(enumerate(tallies)), summed, details.users)
    return as_csv(question.by, answer).encode() if csv else msgspec.json.encode(answer)


def _tallies(rows: Rows, other: list[int], types: Rows) -> list[Tally]:
    return with_types(rows, other, types) if len(types.keys) else [*starmap(Tally, [*rows.counts.tolist(), other])]


def _group(keys: list[Json], tallies: dict[int, Tally], summed: set[str] | None, users: Integers | None) -> Json:
    """`tallies` are by row, in the order of the answer. The row after the last key is `other`."""

    def figures(tally: Tally) -> Json:
        return dict(msgspec.to_builtins(tally.summing(summed) if summed else tally))

    other = figures(tallies.pop(len(keys), Tally()))
    if users is None:
        return {"rows": [keys[row] | figures(tally) for row, tally in tallies.items()], "other": other}
    rows = [keys[row] | figures(tally) | {"users": int(users[row])} for row, tally in tallies.items()]
    return {"rows": rows, "other": other, "users": int(users[-1])}


def _windows(question: Question, listed: Rows, keys: list[Json], details: Details) -> Iterator[Json]:
    """Each lists those of the top that have events in it, in the same order as a whole answer would."""
    found, width = added(map(Rows.unpack, details.cells)), len(keys) + 1
    window, row = np.divmod(from_keys(found.keys), width)
    sizes = np.append(pc.binary_length(listed.keys).to_numpy(), 0)
    if sizes.take(row).sum() + SHORTEST_ROW_BYTES * len(row) > limits.ANSWER_BYTES:
        raise Invalid(
            f"the answer would take over {limits.ANSWER_BYTES >> 20} MiB; ask for a smaller top or a longer step"
        )
    tallies = _tallies(found, [0] * KINDS, added(map(Rows.unpack, details.types)))
    by_name = sorted(range(len(keys)), key=lambda at: [(value or "").encode() for value in keys[at].values()])
    order = np.lexsort((np.argsort([*by_name, len(keys)]).take(row), -found.events, window))
    bounds, rows = window.take(order).searchsorted(np.arange(len(question.edges))), row.tolist()
    for number, (start, end) in enumerate(pairwise(question.edges)):
        own = {rows[at]: tallies[at] for at in order[bounds[number] : bounds[number + 1]].tolist()}
        users = None if details.users is None else details.users[number * width : (number + 1) * width]
        group = _group(keys, own, details.summed.get(number), users)
        yield {"start": format_minute(start), "end": format_minute(end), **group}
