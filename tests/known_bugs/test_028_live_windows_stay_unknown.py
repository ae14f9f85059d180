"""Live windows can't be read after their lost archive is put back."""

import asyncio

from tests.known_bugs.expecting import known_bug, require
from tests.simulator.run import simulate
from tests.simulator.test_lost_files import lose_a_recent_archive
from tests.simulator.test_named_failures import SEED


@known_bug("the fold is not rebuilt when the archive returns")
def test_open_windows_are_served_once_their_archive_is_back():
    async def story(world):
        scene, _, _, put_back = await lose_a_recent_archive(world)
        put_back()
        await asyncio.sleep(15)
        require(await scene.reader.read("acme", True, scene.leader.name), "reads still fail 15 s later")

    simulate(SEED, story)
