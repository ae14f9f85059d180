"""Added types, sums and views in the simulator: through its faults and changing rules, plain and spread.

More seeds: `python -m tests.measures.test_simulated 0 200`.
"""

import sys
from functools import partial
from unittest.mock import patch

import pytest

from kestrel.counting import tallies
from tests.simulator import measures, test_open_windows
from tests.simulator.oracle import Broken
from tests.simulator.run import simulate


async def story(world, most_keys):
    async with measures.added(world, most_keys):
        await test_open_windows.story(world)


def run(seed):
    return simulate(seed, partial(story, most_keys=[10_000, 6][seed // 2 % 2]), spread=seed % 2 == 1).oracle.seen


@pytest.mark.parametrize("seed", [0, 3])
def test_sums_and_views_equal_the_model_through_faults(seed):
    seen = run(seed)
    assert seen["provisional sums"] and seen["exact sums"] and seen["provisional geo"] and seen["exact geo"]
    assert bool(seen["overflow"]) == (seed >= 2)


@pytest.mark.parametrize("seed", [1, 2])
def test_they_do_so_while_views_keep_moving_to_the_shelf(seed):
    with patch.object(tallies, "VIEW_BYTES", (5000, 5000)):
        seen = run(seed)
    assert seen["provisional geo"] and seen["exact geo"]


def test_a_fold_that_loses_the_sums_of_counts_that_it_loads_is_caught():
    load = tallies.Tallies.load

    def lossy(self, table):
        basic = [not str(name).startswith("b'\\xf8/") for name in table["advertiser"].to_pylist()]
        load(self, table.filter(basic) if basic else table)

    with patch.object(tallies.Tallies, "load", lossy), pytest.raises(Broken):
        run(1)


if __name__ == "__main__":
    for each in range(*map(int, sys.argv[1:])):
        try:
            run(each)
        except Broken as error:
            print(f"seed {each}: {str(error)[:600]}", flush=True)
