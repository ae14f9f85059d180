"""While the exact windows of a replay's switch are being read, live counts go on at no extra cost."""

import asyncio
from pathlib import Path

import pytest

from kestrel.counting.epoch import Epoch, Rules
from kestrel.errors import Unavailable
from kestrel.http.messages import Request
from kestrel.serving import source
from kestrel.serving.messages import Loaded
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.slowpath.replay import count_range
from kestrel.timeline import records
from tests.serving.feeding import read_ranges
from tests.serving.site import Site, clicks
from tests.serving.world import HISTORY, START, World


@pytest.mark.parametrize("failures", [0, 2])
async def test_a_stream_gets_live_counts_meanwhile_and_then_all_exact_windows_at_once(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, failures: int
) -> None:
    world, readable, errors = World(tmp_path, 1), asyncio.Event(), []
    world.send()
    timeline, epoch = world.timeline, Epoch(2, Rules(block_publishers=("p1",)))
    assert world.propose(records.BeginEpoch(epoch, START - HISTORY)) and world.propose(records.Activate(2))
    world.now += 10 * MINUTE_MS
    world.tick()
    while world.state.next_step():
        world.step()
    governs = timeline.replay.governs
    scope = 0, timeline.archived, START - HISTORY
    blocks, *_ = count_range(world.store, 0, world.settings, timeline.select("archive"), epoch, *scope, governs)
    assert world.propose(records.Staged(2, *scope, END_OF_TIME, blocks))
    site = Site(world)

    async def read(_, load, *__):
        await readable.wait()
        if errors:
            raise errors.pop()
        return Loaded(world.state.feed.revised, read_ranges(world, load.ranges)), 0

    def exact_epochs():
        exact = [[each["epoch"] for each in m["windows"] if each["kind"] == "exact"] for m in site.messages()]
        return [epochs for epochs in exact if epochs]

    monkeypatch.setattr(source, "ask", read)
    readable.set()
    query = {"advertiser": "a1", "from": str((START - HISTORY) * MINUTE_MS)}
    (await asyncio.wait_for(site.reads.stream(Request("GET", "", {}, query, {}, b"", None)), 10)).attach(site)
    channel = site.reads._streams[0, False]
    (stream,) = channel._streams

    readable.clear()
    assert world.propose(records.Switch(2))
    await site.until(lambda: stream.owed)
    site.received = b""
    site.send("live")
    await site.until(lambda: site.messages() and clicks(site.messages()[-1]))
    assert (exact_epochs(), channel._owing) == ([], {})

    errors += [Unavailable("the replica is restarting")] * failures
    readable.set()
    await site.until(exact_epochs)
    (epochs,) = exact_epochs()
    assert epochs == [2] * (governs - (START - HISTORY))
    for task in site.tasks:
        task.cancel()
