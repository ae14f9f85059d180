"""A spread partition's long reads wait for a round before their worker, and that wait counts too."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from kestrel import limits
from kestrel.errors import Overloaded
from kestrel.load.overload import REFUSE_AFTER_S
from kestrel.serving import direct, source
from kestrel.serving.counts import ReadCounts
from kestrel.serving.windows import Query
from kestrel.workers.fair import Haste
from tests.serving.test_channel import on_virtual_clock


class Queued(Exception):
    """The read has reached its worker's queue, with this haste."""


@pytest.mark.parametrize("round_s", [0.1, 2])
def test_a_flood_is_refused_at_once_and_never_after_a_slow_round(monkeypatch, round_s):
    def turn(lane, client, haste):
        raise Queued(haste)

    partition = SimpleNamespace(timeline=SimpleNamespace(spread=SimpleNamespace(stripes=[1])))
    reads = direct.DirectReads(SimpleNamespace(homes={0: partition}, workers=SimpleNamespace(turn=turn)))
    monkeypatch.setattr(source, "partition_for", lambda *_: asyncio.sleep(round_s, partition))
    monkeypatch.setattr(direct, "_check_view", lambda *_: ())
    monkeypatch.setattr(direct, "_live_rows", lambda *_: 0)
    monkeypatch.setattr(reads, "_look_up", lambda *_: (None, [None]))
    refused, ages_s = [], []

    async def read(name, after_s, overdue_s=0):
        await asyncio.sleep(after_s)
        began = time.monotonic()
        try:
            await reads.read(
                ReadCounts(Query(name, None, [0, 1], True, None), False, Haste(True, overdue_s), partition=0)
            )
        except Overloaded:
            refused.append((name, time.monotonic() - began < 0.01))
        except Queued as queued:
            ages_s.append(queued.args[0].overdue_s)

    async def story():
        flood = [read("flood", number / 1000) for number in range(1000)]
        await asyncio.gather(read("light", 0.9), read("flood", 0.9, overdue_s=1), *flood)

    on_virtual_clock(story(), monkeypatch)
    if round_s < direct.SLOW_ROUND_S:
        assert sorted(ages_s) == [0] * 1001 + [1]
    else:
        assert set(refused) == {("flood", True)} and limits.WAITING_READS_EACH < len(ages_s) < 260
        assert set(ages_s) == {REFUSE_AFTER_S, 1}
    assert not reads._awaiting_round
