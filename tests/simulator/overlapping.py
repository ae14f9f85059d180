"""Steps so small, and copies so slow, that several steps are nearly always under way.

python -m tests.simulator.overlapping FIRST_SEED SEEDS
"""

import asyncio
import contextlib
import sys
from collections import Counter
from unittest.mock import patch

from kestrel.slowpath import duties, writers
from tests.simulator.process import Background
from tests.simulator.run import FAULTS_S, simulate


@contextlib.contextmanager
def counted():
    """Gives the numbers of steps that began with 0, 1, 2 or 3 others unpublished."""
    begin, behind = duties._begin, Counter()

    def counting(*arguments):
        behind[len(arguments[-1])] += 1
        return begin(*arguments)

    with patch.object(duties, "_begin", counting):
        yield behind


def overlapping(seed):
    """Odd seeds are spread."""
    spread = Background.spread_or_delete

    async def slowly(background, files, *rest):
        if background.world.loop.time() >= FAULTS_S:
            background.world.retires_slowly = False  # That delay is for each step, and here there are far more.
        elif any(file.kind == "archive" for file in files):
            await asyncio.sleep(background.world.random.expovariate(0.7))
        return await spread(background, files, *rest)

    with (
        patch("kestrel.fastpath.state.STEP_EVENTS", 3),
        patch.object(writers, "LEAST_ROWS", 1),
        patch.object(Background, "spread_or_delete", slowly),
        counted() as behind,
    ):
        simulate(seed, spread=seed % 2 == 1)
    return behind


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    for seed in range(first, first + count):
        print(seed, dict(overlapping(seed)), flush=True)
