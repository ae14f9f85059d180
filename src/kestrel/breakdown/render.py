"""A breakdown's answer, as JSON or CSV. Runs in a worker."""

from collections.abc import Sequence
from pickle import PickleBuffer
from typing import Any

import msgspec

from kestrel.breakdown.as_csv import as_csv
from kestrel.breakdown.groups import Rows, added
from kestrel.breakdown.messages import Found, Question, Snapshot
from kestrel.breakdown.types import with_types
from kestrel.counting.definition import COUNT_NAMES
from kestrel.limits import MIB
from kestrel.storage.store import FileStore
from kestrel.times import format_time


def render_in_pieces(
    store: FileStore,
    question: Question,
    top: Found,
    snapshots: Sequence[Snapshot],
    csv: bool,
    types: Sequence[bytes] = (),
) -> list[PickleBuffer]:
    """They reach the node as bytes, and it never joins them."""
    text = render(store, question, top, snapshots, csv, types)
    return [PickleBuffer(text[at : at + MIB]) for at in range(0, len(text), MIB)]


def render(
    store: FileStore,
    question: Question,
    top: Found,
    snapshots: Sequence[Snapshot],
    csv: bool,
    types: Sequence[bytes] = (),
) -> bytes:
    rows, names = Rows.unpack(top.rows or b""), (*question.by, *COUNT_NAMES)
    values = [[value.decode() or None for value in each.to_pylist()] for each in rows.fields(len(question.by))]
    other = (top.total - rows.counts.sum(axis=0)).tolist()
    answer: dict[str, Any] = {
        "kind": "exact" if all(each.exact for each in snapshots) else "provisional",
        "as_of": format_time(min(each.as_of for each in snapshots)),
        "epochs": sorted({number for each in snapshots for number in each.epochs}),
        "rows": [dict(zip(names, row, strict=True)) for row in zip(*values, *rows.counts.T.tolist(), strict=True)],
        "other": dict(zip(COUNT_NAMES, other, strict=True)),
    }
    if types:
        tallies = msgspec.to_builtins(with_types(rows, other, added(map(Rows.unpack, types))))
        for row, tally in zip([*answer["rows"], answer["other"]], tallies, strict=True):
            row.update(tally)
    return as_csv(question.by, answer).encode() if csv else msgspec.json.encode(answer)
