import pytest

from tests.simulator.bugs import BUGS
from tests.simulator.oracle import Broken
from tests.simulator.run import simulate

SEEDS = 200
FIRST_SEED = {"no_fence": 35, "believing_the_leaders_monotonic_clock": 63}
"""Few seeds catch these, and trying all earlier ones takes minutes. An outdated entry costs only time."""


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.__name__)
def test_a_planted_bug_breaks_a_promise(bug):
    with bug(), pytest.raises(Broken, match=r"P\d"):
        for turn in range(SEEDS):
            simulate((FIRST_SEED.get(bug.__name__, 0) + turn) % SEEDS)
