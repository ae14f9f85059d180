"""Bug 1404: each late event is looked for in every row group near its minute, so an import slows down as it goes."""

from unittest.mock import patch

from kestrel.archive import index
from tests.known_bugs.expecting import known_bug, require
from tests.serving.world import START, World

STEPS, EVENTS = 12, 50


@known_bug("a late event's cost grows with the archives of its minute")
def test_a_late_event_costs_no_more_at_the_end_of_an_import(tmp_path):
    world, time, probed = World(tmp_path, seed=1), (START - 600) * 60_000, []
    for step in range(STEPS):
        common = {"type": "impression", "advertiser": "a1", "campaign": "c1", "time": time}
        world.accept([common | {"id": f"{step}-{number}"} for number in range(EVENTS)])
        with patch.object(index, "probe", wraps=index.probe) as probe:
            world.settle()
        probed.append(sum(len(call.args[2]) for call in probe.call_args_list))
    assert probed[1] >= EVENTS
    require(probed[-1] <= 4 * probed[1], f"keys probed in each step: {probed}")
