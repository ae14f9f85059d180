"""What is left of bug 1404: a new step worker looks for each late event in every earlier row group near its minute."""

from unittest.mock import patch

from kestrel.archive import index
from kestrel.slowpath.step import forget_partition
from tests.known_bugs.expecting import known_bug, require
from tests.serving.world import World
from tests.slowpath.test_imports import EVENTS, STEPS, impressions


@known_bug("after a takeover, a late event's cost grows with the archives of its minute")
def test_a_late_event_costs_no_more_under_a_new_leader(tmp_path):
    world, probed = World(tmp_path, seed=1), []
    for step in range(STEPS):
        forget_partition(world.store, 0)
        world.accept(impressions(f"{step}-{number}" for number in range(EVENTS)))
        with patch.object(index, "probe", wraps=index.probe) as probe:
            world.settle()
        probed.append(sum(len(call.args[2]) for call in probe.call_args_list))
    assert probed[1] >= EVENTS
    require(probed[-1] <= 4 * probed[1], f"keys probed in each step: {probed}")
