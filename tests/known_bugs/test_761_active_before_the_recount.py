"""An epoch reads `active` while a window that closed during its activation waits behind another replay."""

import asyncio

from kestrel.counting.epoch import Epoch
from kestrel.epochs import progress
from tests.known_bugs.expecting import known_bug, require
from tests.simulator.run import simulate
from tests.simulator.test_activation import miss_a_closing
from tests.simulator.test_hard_times import order
from tests.simulator.test_named_failures import SEED, Scene


@known_bug("a partition runs one replay at a time")
def test_an_active_epoch_has_every_window_that_was_open_at_its_activation():
    seen = []

    async def story(world):
        scene = Scene(world)
        await scene.send("a")
        order(world, Epoch(2))
        timeline = await miss_a_closing(world, scene, 3)
        await asyncio.sleep(60)
        (part,) = await progress._progress(scene.leader, progress.AskProgress(scene.number, [(3, False, True)]))
        seen.extend((part.finished and not part.catching_up, timeline.epoch_of(scene.minute).number))

    simulate(SEED, story)
    is_active, epoch = seen
    require(not is_active or epoch == 3, f"epoch 3 is active, and the window has epoch {epoch}")
