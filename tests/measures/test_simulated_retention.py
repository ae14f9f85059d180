"""Counts outlast their raw records in the simulator, while retention is cut and raised, rules change and nodes fail.

More seeds: `python -m tests.measures.test_simulated_retention 0 200`.
"""

import sys
from functools import partial
from unittest.mock import patch

import pytest

from kestrel.settings import Change, CountsRetention
from tests.simulator import lost_files, settings, test_open_windows
from tests.simulator.clients import HISTORY_MINUTES
from tests.simulator.oracle import Broken
from tests.simulator.run import simulate


async def story(world, loses_files):
    """Readers ask for every minute to the end, whatever has become of its raw records."""
    world.changes_settings, world.loses_files = True, loses_files
    keeping = partial(Change, counts=CountsRetention(86_400_000, 0))
    with patch.object(settings, "Change", keeping), patch.object(world, "oldest_minute", int):
        await test_open_windows.story(world)
    first = world.start_ms // 60_000 - HISTORY_MINUTES
    world.oracle.seen["outlasted"] = sum(each.counts_floor < first < each.floor for each in lost_files.timelines(world))


def run(seed):
    return simulate(seed, partial(story, loses_files=seed % 3 == 2), spread=seed % 2 == 1).oracle.seen


@pytest.mark.parametrize("seed", [0, 5])
def test_counts_stay_right_after_their_raw_records_have_expired(seed):
    seen = run(seed)
    assert seen["Expire"] and seen["outlasted"] and seen["invoices"]


if __name__ == "__main__":
    for each in range(*map(int, sys.argv[1:])):
        try:
            print(f"seed {each}: outlasted in {run(each)['outlasted']} partitions", flush=True)
        except Broken as error:
            print(f"seed {each}: {str(error)[:600]}", flush=True)
