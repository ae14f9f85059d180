"""Who reads the ids for new stripes, and how often a stripe's leader decodes its events."""

from unittest.mock import patch

import pytest

from kestrel.errors import JobKilled
from kestrel.partition.intake import Intake
from kestrel.stripes import loading
from tests.simulator.test_hard_times import jobs_go_through
from tests.simulator.test_retiring import play

NAMES = [f"e{number}" for number in range(12)]
FIVE_NODES = 7
"""A seed."""


@pytest.mark.parametrize("others_fail", [False, True])
def test_new_stripes_nodes_divide_archives_too_and_the_holders_do_if_they_fail(others_fail):
    dividers, holders = set(), set()

    async def note(process, lane, function):
        if function is loading.divide:
            dividers.add(process.name)
            if others_fail and process.name not in holders:
                raise JobKilled("its process ended")

    async def script(scene):
        await scene.send(*NAMES)
        await scene.leader.partitions[scene.number].archive_all_written()
        holders.update(scene.world.routes[scene.number].nodes)
        with jobs_go_through(note), patch.object(loading, "PIECE_ROWS", 1):
            await scene.spread(4)
        await scene.send(*NAMES, "new")
        assert (await scene.window())[2] == len(NAMES) + 1

    play(script, FIVE_NODES)
    assert dividers - holders


def test_a_stripes_leader_folds_the_events_that_it_decoded_to_check_their_share():
    decoded, reused = Intake.decoded, []

    def noting(intake, entry):
        if (events := decoded(intake, entry)) is not None:
            assert list(events.position()) == list(range(entry.position, entry.last + 1))
            reused.append(len(events))
        return events

    async def script(scene):
        await scene.spread(2)
        await scene.send(*NAMES)
        await scene.send(*NAMES[:3], "new")
        assert (await scene.window())[2] == len(NAMES) + 1

    with patch.object(Intake, "decoded", noting):
        play(script)
    assert sum(reused) >= len(NAMES) + 4
