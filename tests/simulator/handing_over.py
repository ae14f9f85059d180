"""Spread stories in which stripes keep changing their leaders, so that former leaders write many of the parts.

python -m tests.simulator.handing_over FIRST_SEED SEEDS
"""

import sys
from collections import Counter
from unittest.mock import patch

from kestrel.slowpath import writers
from kestrel.slowpath.archiver import LocalArchiver
from kestrel.timeline.stripes import is_stripe
from tests.simulator import going_back, upsets
from tests.simulator.run import FAULTS_S, simulate


def handing_over(seed):
    """Returns how many of the stripes' parts were written by leaders, and by former ones."""
    stories = [None, None, *upsets.STORIES.values(), going_back.story, upsets.mixed(seed)]
    write_part, parts = LocalArchiver.write_part, Counter()

    async def writing(archiver, step):
        shard, world, leads = archiver.shard, archiver.node.world, archiver.shard.leading
        if world.loop.time() >= FAULTS_S:
            world.retires_slowly = False  # That delay is for each step, and here there are far more.
        part = await write_part(archiver, step)
        if is_stripe(shard.number):
            parts["leader" if leads else "former"] += 1
            if leads and part.files and world.loop.time() < FAULTS_S and world.random.random() < 0.5:
                shard.avoid_leading("a test", world.random.uniform(2, 12))
        return part

    with (
        patch("kestrel.fastpath.state.STEP_EVENTS", 3),
        patch.object(writers, "LEAST_ROWS", 1),
        patch.object(LocalArchiver, "write_part", writing),
    ):
        simulate(seed, stories[seed % len(stories)], spread=True)
    return parts


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    for seed in range(first, first + count):
        print(seed, dict(handing_over(seed)), flush=True)
