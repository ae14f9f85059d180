"""An answer's age covers its last wait in the gateway, and distance alone puts no leader in doubt."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from kestrel import limits
from kestrel.cluster.distances import LONGEST_TRIP_S, Distances
from kestrel.partition.rounds import Rounds
from kestrel.serving import render, source
from tests.serving.test_channel import on_virtual_clock


@pytest.mark.parametrize("true_ms", [0, 2700, 2900])
def test_an_age_holds_for_as_long_as_its_answer_may_be_sent(true_ms):
    age_ms = render.Watermark(0, 0, 0, 0, true_ms).age_after(0)
    assert age_ms >= true_ms + 1000 * limits.TRANSIT_S
    if not render.is_stale(age_ms):
        assert true_ms + 1000 * render.good_for_s(age_ms) <= age_ms
        assert limits.TRANSIT_S <= render.fresh_for_s(age_ms) <= (limits.STALE_AFTER_MS - true_ms) / 1000


class FarLeader:
    """A spread partition's leader and a gateway, with the same distance between any two nodes."""

    lost_until = 0

    def __init__(self, trip_s):
        self.trip_s, self.rounds, self.view = trip_s, Rounds(), SimpleNamespace(distances=Distances())
        self.view.distances.hear("far", trip_s, 0)
        self.timeline = SimpleNamespace(spread=SimpleNamespace(stripes=[1]))
        self.network = self.workers = self.leaders = self
        self.confirm, self.reads_have_stalled = self.rounds.await_complete, bool
        source.install(self)

    def handle(self, kind, handler):
        if kind is source.Confirm:
            self.handler = handler

    def leading(self, _):
        return self

    async def confirm_leadership(self):
        await asyncio.sleep(self.trip_s)

    async def call(self, _, request, *__, **___):
        await asyncio.sleep(self.trip_s / 2)
        return await asyncio.sleep(self.trip_s / 2, await self.handler(request))

    async def gather(self):
        while True:
            self.rounds.begin()
            await asyncio.sleep(3 * self.trip_s + 0.03)
            self.rounds.complete()


@pytest.mark.parametrize(("trip_s", "noticed_s"), [(0.001, 0.7), (LONGEST_TRIP_S, 1.2)])
def test_a_spread_partitions_leader_is_doubted_only_once_its_rounds_stop(monkeypatch, trip_s, noticed_s):
    async def story():
        async def doubt():
            await asyncio.sleep(source.DOUBT_S)
            await source._until_leaderless(node, 0, source._CONFIRM_TIMEOUT_S)

        gathering = asyncio.create_task((node := FarLeader(trip_s)).gather())
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(doubt(), 30)
        await asyncio.sleep(1)
        gathering.cancel()
        read, began = asyncio.create_task(node.confirm()), time.monotonic()
        await doubt()
        assert time.monotonic() - began < noticed_s
        read.cancel()

    on_virtual_clock(story(), monkeypatch)
