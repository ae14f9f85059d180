"""When a new stripe hands over to its planned leader, its third replica can begin a fold, and read the ids again."""

from unittest.mock import patch

from kestrel.archive import keys, refold
from kestrel.stripes import loading
from tests.known_bugs.expecting import known_bug, require
from tests.simulator.run import simulate
from tests.simulator.test_resize_pause import steps_at_a_small_scale
from tests.simulator.test_stripes import SpreadScene

SEEDS = dict.fromkeys([22, 51, *range(60)])
"""The first two have shown it. Any change of timing alters which do."""


async def story(world):
    scene, read, keys_with_shares = SpreadScene(world), [], keys.keys_with_shares

    def watch(events, *others):
        read.append(len(events))
        return keys_with_shares(events, *others)

    await scene.send(*map(str, range(30)))
    await scene.leader.partitions[scene.number].archive_all_written()
    await scene.send(*map(str, range(30, 50)))
    with patch.object(keys, "keys_with_shares", watch), patch.object(refold, "keys_with_shares", watch):
        await scene.spread(4)
        await scene.send(*map(str, range(60)))
        await scene.window()
        await scene.leader.partitions[scene.number].archive_all_written()
    await scene.end_with(60)
    assert sum(read) >= 50
    require(sum(read) == 50, f"50 events took {sum(read)} reads")


@known_bug("bug 910: a replica that is not the standby begins a fold in a new term", strict=False)
def test_each_event_is_read_once_under_any_schedule():
    with steps_at_a_small_scale(), patch.object(loading, "PIECE_ROWS", 16):
        for seed in SEEDS:
            simulate(seed, story)
