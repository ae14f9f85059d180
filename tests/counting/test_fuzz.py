import pytest

from tests.counting import fuzz


@pytest.mark.parametrize("first", range(0, 1000, 250))
def test_a_short_fuzzing_run(first):
    for seed in range(first, first + 250):
        print(seed)
        fuzz.run(seed)
