"""A spread partition's sums may have millions of rows. No turn of a node's loop handles more than a piece of them."""

import asyncio
import random
from io import BytesIO
from unittest.mock import Mock, patch

import pyarrow as pa
import pytest

from kestrel.archive import packing
from kestrel.counting.definition import Counter
from kestrel.counting.fold import Fold
from kestrel.counting.subtotal import Subtotal
from kestrel.counting.tallies import Tallies
from kestrel.fastpath import striped_counts
from kestrel.fastpath.rebuild import Rebuild
from kestrel.fastpath.state import State
from kestrel.fastpath.striped_counts import Piece, Sum, merge
from kestrel.log import peer
from kestrel.log.entry import Snapshot
from kestrel.log.messages import Append
from kestrel.partition.replication import BUNDLE_BYTES, Replication
from kestrel.settings import END_OF_TIME, Settings
from kestrel.stripes.recounting import RECORD_ROWS, cut_by_hash
from kestrel.workers import wire

ROWS = 300_000


def counts(numbers, minute=5):
    numbers, counter = list(numbers), Counter()
    names = [f"a{number % 7}" for number in numbers], [f"campaign {number}" for number in numbers]
    counter.load(pa.table([*names, [minute] * len(numbers), *[[1] * len(numbers)] * 4], counter.table().schema))
    return packing.export(counter)


def digest(*exports):
    packing.load(packing.add_up(exports), total := Counter())
    return total.digest(0, END_OF_TIME)


@pytest.fixture(scope="module")
def parts():
    """Two stripes', which share most campaigns."""
    return counts(range(ROWS - 1000)), counts(range(1000, ROWS))


@pytest.fixture(scope="module")
def pieces(parts):
    return cut_by_hash(None, parts, 0)


def test_a_minute_is_recounted_in_small_records_and_any_leader_can_go_on(parts, pieces):
    assert max(len(packing.unpack(piece)) for piece, _ in pieces) <= RECORD_ROWS + 2
    assert sum(len(piece) for piece, _ in pieces) < 2 * sum(map(len, parts))
    rest = cut_by_hash(None, parts[::-1], pieces[2][1])
    assert digest(*(piece for piece, _ in (*pieces[:3], *rest))) == digest(*parts)
    assert [hashed for _, hashed in rest].index(0) == len(rest) - 1
    assert cut_by_hash(None, (), 0) == [(b"", 0)]


def test_a_checkpoint_and_a_new_fold_take_the_sum_in_pieces(parts, pieces):
    load, table, turns = Tallies.load, Tallies.table, [0]

    def loading(self, rows):
        turns[-1] += len(rows)
        load(self, rows)

    def exporting(self, *arguments):
        turns[-1] += len(rows := table(self, *arguments))
        return rows

    async def next_turn(_=0):
        turns.append(0)

    async def story():
        state = State(Settings(), None)
        for piece, _ in pieces:
            state.striped.current.add(piece)
            await next_turn()
        state = State(Settings(), state.snapshot())
        await Rebuild(state).catch_up(Fold(Settings()), None, next_turn, lambda: True)
        return state.fold

    with patch.object(Tallies, "load", loading), patch.object(Tallies, "table", exporting):
        fold = asyncio.run(story())
    assert fold.digest(0, END_OF_TIME) == digest(*parts)
    assert max(turns) < ROWS / 2 < sum(turns)


@pytest.mark.parametrize("seed", range(5))
def test_a_sum_keeps_its_counts_through_merges_closings_and_new_rules(seed, monkeypatch):
    monkeypatch.setattr(striped_counts, "RECENT_BYTES", 1)
    monkeypatch.setattr(striped_counts, "SLICE_ROWS", 3)
    chance, sums, plain, floor = random.Random(seed), [Sum(), Sum()], [Counter(), Counter()], 0
    merges = []
    for _ in range(150):
        which, move = chance.randrange(2), chance.random()
        if move < 0.7:
            rows = packing.add_up(counts(chance.sample(range(20), 5), floor + chance.randrange(4)) for _ in range(2))
            sums[which].add(rows)
            packing.load(rows, plain[which])
        elif move < 0.8:
            merges = [(sums[which], old := list(sums[which].pieces), merge(None, old, floor))]
        elif move < 0.9 and merges:
            Sum.take_merged(*merges.pop())
        elif move < 0.95:
            floor += 1
            for each in *sums, *plain:
                each.forget(floor)
        else:
            plain[0].take_over(plain[1], minute := floor + chance.randrange(3))
            sums, plain[1] = [sums[0].followed_by(sums[1], minute), Sum()], Counter()
        list(sums[which].copy_to(copy := Counter()))
        assert copy.digest(floor, END_OF_TIME) == plain[which].digest(floor, END_OF_TIME)


def test_a_checkpoint_stays_small_however_large_the_sum_is(parts):
    state = State(Settings(), None)
    state.timeline.spread.counted_until = END_OF_TIME
    state.striped.current.pieces = [Piece(5, 6, parts[0])] * (64 * 2**20 // len(parts[0]))
    assert len((snapshot := state.snapshot()).state) < 2**20
    assert State(Settings(), State(Settings(), snapshot).snapshot()).striped.current.is_missing


def test_a_borrowed_sum_has_each_record_once():
    own, other, records = Sum(None), Sum(), [counts([number, 0]) for number in range(1, 6)]
    own.add(records[0], 1)
    with own.noting_additions():
        for position in range(2, 5):
            own.add(records[position - 1], position)
        for each in records[:3]:
            other.add(each)
        own.fill(other.whole(), 3)
    own.add(records[4], 5)
    assert digest(*(piece.packed for piece in own.whole())) == digest(*records)


def test_no_message_outgrows_its_limit_by_checkpoints(monkeypatch):
    monkeypatch.setattr(peer, "SNAPSHOT_BYTES", 10)
    snapshot, node = Snapshot(5, 0, bytes(BUNDLE_BYTES + 1)), Mock()
    assert peer.read_after(Mock(base=5, last=5, snapshot=lambda: snapshot), 0) == (None, [])
    Replication._send(Mock(node=node), "n1", [Append(None, 0, 0, 0.0, snapshot=snapshot)] * 3)
    assert [len(call.args[1].messages) for call in node.network.send.call_args_list] == [1, 1, 1]


def test_a_workers_large_reply_crosses_the_loop_in_parts():
    reply = [(bytes([number]) * 2**20, number) for number in range(40)]
    parts = wire.read(BytesIO(b"".join(wire.pack_reply(reply))))
    assert max(map(len, parts)) == 2**20 and wire.unpack(parts) == reply
    assert type(wire.unpack(parts)[0][0]) is bytes


def test_a_recount_of_very_many_rows_crosses_the_loop_in_parts(parts):
    table, total = packing.unpack(parts[0]), Counter()
    sent = wire.read(BytesIO(b"".join(wire.pack_reply(Subtotal(table, {}, {})))))
    list(wire.unpack(sent).add_to(total))
    assert max(map(len, sent)) < table.nbytes / 8 and total.digest(0, END_OF_TIME) == digest(parts[0])
