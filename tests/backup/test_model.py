"""A few seeds of the model of restores. `python -m tests.backup.model 1000` runs more."""

import pytest

from tests.backup.model.rig import play
from tests.backup.model.story import story


@pytest.mark.parametrize("seed", [*range(12), 91, 111, 149, 322, 522])
def test_bills_survive_a_disaster(seed):
    play(seed, story)
