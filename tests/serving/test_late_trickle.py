"""A trickle of late events holds up no stream."""

import asyncio
import json
from types import SimpleNamespace

from kestrel.serving.cache import View
from kestrel.serving.loader import Loader
from kestrel.serving.messages import Loaded
from tests.cluster import event
from tests.serving.reading import MINUTE, Stream, save, this_minute
from tests.slowpath import world as slow


def test_an_amendment_resends_only_the_minutes_that_it_changed(start_cluster):
    cluster, now = start_cluster("--partitions", "1"), this_minute()
    save(cluster, [event(f"e{back}", time=now - back * MINUTE) for back in range(14, 57)])
    with Stream(cluster, 0, advertiser="a1") as stream:
        messages = (json.loads(line[5:]) for line in stream.response if line.startswith(b"data:"))
        next(messages)
        save(cluster, [event(f"late{back}", time=now - back * MINUTE) for back in (55, 54, 15)])
        sent = {}
        while sum(count == 2 for count in sent.values()) < 3:
            windows = [each for each in next(messages)["windows"] if each["campaigns"]]
            sent |= {each["start"]: sum(sum(c.values()) for c in each["campaigns"].values()) for each in windows}
    assert len(sent) == 3


def test_a_cutover_names_the_runs_of_amended_minutes_and_joins_the_oldest_of_very_many(tmp_path):
    world, old = slow.World(tmp_path), slow.MIDNIGHT - 1000
    offsets = {"one": [0, 1], "two": [0, 1, 9], "many": range(0, 200, 2)}
    world.send(*(slow.event(f"{name}{n}", old + n, advertiser=name) for name in offsets for n in offsets[name]))
    assert world.step().amended_runs == {
        "two": ((old, old + 2), (old + 9, old + 10)),
        "many": ((old, old + 73), *((old + n, old + n + 1) for n in range(74, 200, 2))),
    }


async def test_a_view_that_fills_every_reply_and_always_wants_more_shuts_no_other_out():
    large, small = (View(name, b"", polled={0: 0.0}) for name in ("large", "small"))
    cache, served = SimpleNamespace(mark=SimpleNamespace(position=1), install=lambda *_: None), asyncio.Queue()

    async def ask(_, ranges):
        await asyncio.sleep(0)
        served.put_nowait(ranges[0][0])
        return Loaded(0, [[]])

    loader = Loader(lambda: cache, ask, lambda *_: loader.add(large, [1]), 1000, 0)
    loader.add(small, [1])
    loader.add(large, [1])
    running = asyncio.create_task(loader.run())
    assert [await served.get() for _ in range(2)] == ["large", "small"]
    running.cancel()
