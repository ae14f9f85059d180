"""A breakdown by advertiser, from blocks and provisional counts. Runs in the dashboards' worker, in short jobs."""

import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct

from kestrel.archive.block import campaign_spaces, read_batches, read_totals
from kestrel.archive.series import ALL_KEYS, SEPARATOR, Series, in_space, key_range
from kestrel.breakdown.groups import Rows, Table, added
from kestrel.breakdown.messages import Found, Question
from kestrel.breakdown.types import by_advertiser, empty_sums, for_ranking, typed
from kestrel.counting.epoch import Schedule
from kestrel.counting.spaces import split_space
from kestrel.counting.text import utf8
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

JOB_S = 0.015
"""A job ends at the first chance after this much CPU time, since dashboards may be waiting behind it."""
JOB_BLOCKS = 128

Shown = tuple[FileRef, tuple[int, int]]
"""A block, and the minutes to take from it."""


class Subtotal(Struct, frozen=True):
    rows: bytes = b""
    blocks: int = 0
    """So many are in the rows."""
    key: bytes = b""
    """So are the next block's keys before this one."""

    def next_of(self, blocks: Sequence[Shown]) -> Sequence[Shown]:
        return blocks[self.blocks : self.blocks + JOB_BLOCKS]


def add_up(
    store: FileStore,
    question: Question,
    done: Subtotal,
    blocks: Sequence[Shown],
    live: Sequence[pa.Table],
) -> Subtotal:
    """Adds the live counts, and some of the blocks that come after those that are done."""
    table, paths = Table(), store.need(block for block, _ in blocks)
    if done.rows:
        table.add(Rows.unpack(done.rows))
    for each in live:
        table.add(_live_sums(each, question))
    deadline, key = time.process_time() + JOB_S, done.key
    for at, ((block, minutes), path) in enumerate(zip(blocks, paths, strict=True), done.blocks):
        last = None
        for piece in _pieces(path, block, minutes, question, key):
            # It can only go on from an advertiser of which nothing has been added.
            first = int(piece.keys[0] == last)
            ends = last is not None and first < len(piece.keys) and time.process_time() >= deadline
            table.add(_rows_of(piece.cut(0, first) if ends else piece))
            if ends:
                return Subtotal(table.rows().pack(), at, piece.keys[first])
            last = piece.keys[-1]
        key = b""
        if time.process_time() >= deadline:
            return Subtotal(table.rows().pack(), at + 1)
    return Subtotal(table.rows().pack(), done.blocks + len(blocks))


def largest(store: FileStore, question: Question, done: Subtotal, schedule: Schedule = ()) -> Found:
    """An advertiser lives in one partition, so only this one's top can be in the network's."""
    everything = Rows.unpack(done.rows)
    sums = map(Rows.unpack, empty_sums(schedule, question.start, question.end))
    rows, types = for_ranking(everything), added([typed(everything), *sums])
    top = rows.take(rows.events.nonzero()[0]).ranked(1, question.top)
    return Found(rows.counts.sum(axis=0).tolist(), top.pack(), types=types.pack() if len(types.keys) else None)


def most_events(store: FileStore, question: Question, done: Subtotal) -> dict[str, int]:
    top = Rows.unpack(largest(store, question, done).rows or b"")
    return dict(zip(map(bytes.decode, top.keys.to_pylist()), top.events.tolist(), strict=True))


def _pieces(path: Path, block: FileRef, minutes: tuple[int, int], question: Question, low: bytes) -> Iterator[Series]:
    keys = ALL_KEYS if question.advertiser is None else key_range(question.advertiser, question.campaign)
    for first, end in sorted(in_space(space, keys) for space in campaign_spaces(path)):
        yield from _totals(path, block, np.array(minutes), question, (max(low, first), end))


def _totals(
    path: Path, block: FileRef, edges: np.ndarray, question: Question, keys: tuple[bytes, bytes]
) -> Iterator[Series]:
    if question.campaign is None:
        yield from read_totals(path, block, edges, keys)
        return
    ending = SEPARATOR + utf8(question.campaign)
    for rows in read_batches(path, block, edges, keys):
        own = np.array([key.endswith(ending) for key in rows.keys]).take(rows.key)
        yield Series(rows.keys, rows.key, rows.minute, rows.values * own).by_advertiser(minutes=False)


def _rows_of(totals: Series) -> Rows:
    return Rows(pc.binary_slice(pa.array(totals.keys, pa.binary()), 0, -1), totals.values.T.astype(np.int64))


def _live_sums(table: pa.Table, question: Question) -> Rows:
    rows = by_advertiser(
        table if question.campaign is None else table.filter(pc.equal(table["campaign"], question.campaign))
    )
    if question.advertiser is None:
        return rows
    return rows.take(
        np.flatnonzero([split_space(key)[1] == utf8(question.advertiser) for key in rows.keys.to_pylist()])
    )
