"""Finds the true top among more keys than memory holds. Runs in a worker.

If the first pass ends with a sketch, each further one counts the keys of the fullest buckets that are left. The search
is over once the last of the top has more events than any of those buckets.
"""

import math
from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from kestrel import limits
from kestrel.archive.series import sort_order
from kestrel.breakdown.groups import Buckets, Groups, Rows, added, bucket_count
from kestrel.breakdown.messages import Found, Pass, Question
from kestrel.errors import Invalid
from kestrel.storage.store import FileStore

FILL = 0.7
"""The share of its memory that a pass aims to use."""


class Search(Struct, frozen=True):
    wanted: Pass
    """The next pass."""
    passes: int
    total: list[int]
    best: bytes
    sketch: bytes
    """Of the buckets whose keys are still unknown."""
    crowd: int
    """A bucket is taken to hold this many keys, or one for each event if that is fewer."""
    room: float
    """How many such keys a pass may take on."""


def combine(store: FileStore, question: Question, wanted: Pass, parts: Sequence[Found]) -> Found:
    most_bytes = limits.BREAKDOWN_BYTES if wanted.cells_of is None else wanted.most_bytes
    groups = Groups(len(question.by), Pass(wanted.buckets, most_bytes))
    for part in parts:
        groups.add(part)
    return groups.result()


def top_of(store: FileStore, question: Question, parts: Sequence[Found]) -> Found:
    """In order. The parts all have rows."""
    rows = added(Rows.unpack(part.rows or b"") for part in parts).ranked(len(question.by), question.top)
    return Found(np.sum([part.total for part in parts], axis=0).tolist(), rows.pack())


def advance(store: FileStore, question: Question, search: Search | None, parts: Sequence[Found]) -> Search | Found:
    """Takes the results of a pass. Gives what to do next, or else the top in order."""
    found, fields = combine(store, question, search.wanted if search else Pass(), parts), len(question.by)
    if search is None:
        if found.rows is not None:
            return top_of(store, question, [found])
        left, best, total = Buckets.unpack(found.sketch or b""), added([]), found.total
        crowd, room = 4 + 2 * sum(total) // bucket_count(), FILL * limits.BREAKDOWN_BYTES / found.row_bytes
    else:
        left, best, total = Buckets.unpack(search.sketch), Rows.unpack(search.best), search.total
        crowd, room = search.crowd, search.room / 4
        if found.rows is not None:
            rows, read = Rows.unpack(found.rows), Buckets.unpack(search.wanted.buckets or b"")
            best = added([best, rows.ranked(fields, question.top)]).ranked(fields, question.top)
            if best.size > limits.ANSWER_BYTES:
                raise Invalid(
                    f"the answer would take over {limits.ANSWER_BYTES >> 20} MiB; ask for a smaller top or fewer fields"
                )
            room = FILL * limits.BREAKDOWN_BYTES / max(1, rows.size) * int(read.events.clip(0, crowd).sum())
            left.events[left.numbers.searchsorted(read.numbers)] = 0
    left = left.take((left.events >= (best.events[-1] if len(best.keys) == question.top else 1)).nonzero()[0])
    if not len(left.events):
        return Found(total, best.pack())
    fullest = sort_order(left.events.max() - left.events)
    keys, passes = left.events.take(fullest).clip(0, crowd).cumsum(), search.passes + 1 if search else 1
    # Until some keys are known, nothing says how many of the buckets can be passed over.
    if passes + (math.ceil(keys[-1] / room) if len(best.keys) else 1) > limits.BREAKDOWN_PASSES:
        raise _too_many(question, int((best.events > left.events.max()).sum()), sum(total), room)
    chosen = left.take(np.sort(fullest[: max(1, int(keys.searchsorted(room, "right")))]))
    return Search(Pass(chosen.pack(), limits.BREAKDOWN_BYTES), passes, total, best.pack(), left.pack(), crowd, room)


def _too_many(question: Question, certain: int, events: int, room: float) -> Invalid:
    """Each way out applies to this question. The range that it names fits even if each event has a key of its own."""
    minutes = int((question.end - question.start) * FILL * room * (limits.BREAKDOWN_PASSES - 2) / events)
    ways = [
        certain and f"the top {certain:,}, which stand out from the rest",
        f"about {minutes:,} minutes of such traffic"
        if 0 < minutes < question.end - question.start
        else "a shorter range",
        question.advertiser is None and "one advertiser",
        question.campaign is None and "one campaign",
        len(question.by) > 1 and "fewer fields",
    ]
    return Invalid(
        f"too many values of {','.join(question.by)} have nearly equal counts to find the top {question.top:,} exactly "
        f"in {limits.BREAKDOWN_PASSES} passes; ask for {', or '.join(way for way in ways if way)}"
    )
