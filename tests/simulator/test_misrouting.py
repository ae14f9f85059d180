"""A stripe knows only the ids of its share, so it must take no other event, whatever a gateway sends it."""

import pytest
from msgspec.structs import replace

from kestrel.partition.submit import Outcome
from tests.simulator.clients import log_of
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


async def misroute(scene, kind):
    """Sends an impression again to the other stripe, or a click to that of its id. Returns the log and its result."""
    await scene.spread(2)
    await scene.send("a")
    event, logs = scene.event("a", scene.world.start_ms), [each.number for each in scene.timeline.spread.stripes]
    (log,) = (each for each in logs if (each == log_of(event, scene.number, logs)) == (kind == "click"))
    chunk = replace(*scene.sender._route([event | {"type": kind}]), partition=log)
    while (result := await scene.sender._submit(chunk)).status != "done":
        pass
    return log, result


@pytest.mark.parametrize("kind", ["impression", "click"])
def test_a_stripe_refuses_another_logs_event(kind):
    async def story(world):
        _, result = await misroute(scene := SpreadScene(world), kind)
        assert (await scene.window())[2] == 1
        assert result.outcomes == bytes([Outcome.REFUSED]) and result.reason.startswith("routing:")
        await scene.send("b", "c", "d")
        await scene.end_with(4)

    simulate(SEED, story)
