import pytest

from tests.simulator.bugs import BUGS
from tests.simulator.oracle import Broken
from tests.simulator.run import simulate


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.__name__)
def test_a_planted_bug_breaks_a_promise(bug):
    with bug(), pytest.raises(Broken, match=r"P\d"):
        for seed in range(200):
            simulate(seed)
