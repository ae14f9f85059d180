from collections import Counter
from unittest.mock import patch

import pytest

from tests.simulator import failing_calls
from tests.simulator.disk import Image
from tests.simulator.oracle import Broken
from tests.simulator.run import simulate

SEEDS = [seed for seed in range(500, 700) if failing_calls.is_injected(seed)]


def test_the_promises_hold_while_calls_fail_on_one_node_or_on_all():
    seen = sum((simulate(seed).oracle.seen for seed in SEEDS[:8]), Counter())
    assert seen["set aside"] and all(seen[f"failed {kind}"] for kind in failing_calls.KINDS)


def test_cutting_what_cant_be_read_is_noticed():
    def cut(image, intact):
        image.damage(intact, end_known=True)
        image.remnant = ()

    with patch.object(Image, "set_aside", cut), pytest.raises(Broken):
        for seed in SEEDS:
            simulate(seed)
