"""A standby becomes the leader while its thread has marked ids that it has yet to count."""

import asyncio
import json
from pathlib import Path

import pytest

from kestrel.counting.ids import DamagedRun
from kestrel.partition import shard
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED, Scene


@pytest.mark.parametrize("meanwhile", ["nothing", "the fold is rebuilt", "folding stops", "a run is damaged"])
def test_it_counts_each_event_once(meanwhile, monkeypatch):
    async def story(world):
        scene, marked, released, run = Scene(world), [], asyncio.Event(), world.loop.run_in_executor
        await scene.until(scene.closes_at)
        scene.event = lambda name, _: Scene.event(scene, name, scene.closes_at)
        await scene.send("a")
        await asyncio.sleep(1)

        async def counted():
            while (answer := await scene.reader.read("acme", confirmed=True)) is None:
                await asyncio.sleep(0.01)
            window = json.loads(b"[%b]" % answer.windows)[5]
            return window["kind"], window["campaigns"]["c1"]["impressions"]

        async def slowly(judge):
            marked.append(judged := judge())
            await released.wait()
            if meanwhile == "a run is damaged" and any(judged is each for each in marked[:2]):
                raise DamagedRun(Path("ids.run"))
            return judged

        def in_thread(executor, work, *arguments):
            return slowly(work) if getattr(work, "__name__", "") == "judge" else run(executor, work, *arguments)

        monkeypatch.setattr(shard, "BESIDE_EVENTS", 0)
        world.loop.run_in_executor = in_thread
        await scene.send("a", "b", "c")
        await asyncio.sleep(1)
        assert len(marked) == 2
        (old := scene.leader).crash()
        await asyncio.sleep(1.5)
        heir = scene.leader.partitions[scene.number]
        assert scene.leader is not old and not heir.leading
        sending = asyncio.create_task(scene.send("b", "d"))
        if meanwhile == "the fold is rebuilt":
            heir.state.fold = None
        elif meanwhile == "folding stops":
            heir._stop_folding()
        await asyncio.sleep(0.3)
        assert heir.fold
        released.set()
        await sending
        assert await counted() == ("provisional", 4)
        await scene.send("a", "c", "e")
        assert await counted() == ("provisional", 5)

    simulate(SEED, story)
