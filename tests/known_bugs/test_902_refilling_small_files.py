"""Two reasons why a node has many small files after resizes and restarts."""

import asyncio
from types import SimpleNamespace

from kestrel.files.garbage import READER_ROUNDS, Collector, Verdicts
from kestrel.storage.copies import Copies
from kestrel.storage.store import FileStore
from tests.known_bugs.expecting import known_bug, require
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


@known_bug("bug 902: archives of different shares are never merged, even when no stripe has those shares any more")
def test_the_small_archives_of_retired_shares_are_merged():
    async def story(world):
        scene, counts = SpreadScene(world), range(2, 8)
        for count in counts:
            await scene.spread(count)
            await scene.send(*(f"{count}-{number}" for number in range(40)))
        await scene.spread(0)
        await scene.end_with(40 * len(counts))
        await asyncio.sleep(60)
        archives = len(scene.timeline.select("archive"))
        require(archives < 16, f"one minute's {40 * len(counts)} events stay in {archives} archives")

    simulate(SEED, story)


@known_bug("bug 902: a node counts the leader's answers only in memory")
async def test_a_node_that_keeps_restarting_deletes_replaced_files(tmp_path):
    async def retire_all(partition, question, *_):
        return Verdicts(question.names, [], [])

    async def start_and_run(rounds):
        node = SimpleNamespace(partitions={}, name="n0", leaders=SimpleNamespace(call=retire_all))
        collector = Collector(node, Copies(FileStore(tmp_path)), None)
        for _ in range(rounds):
            await collector.collect(0, ["0/replaced"])

    (path := tmp_path / "0/replaced").parent.mkdir()
    path.touch()
    for _ in range(10):
        await start_and_run(READER_ROUNDS - 1)
    was_kept = path.exists()
    await start_and_run(READER_ROUNDS)
    assert not path.exists()
    require(not was_kept, f"the file outlasted {10 * (READER_ROUNDS - 1)} answers that it is retired")
