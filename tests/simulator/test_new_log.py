"""What a leader reports while it can't tell the age of its answers."""

import asyncio
from unittest.mock import patch

import pytest

from kestrel.limits import STALE_AFTER_MS
from kestrel.node.report import describe
from tests.simulator.clients import Sender
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import leading


def test_a_log_without_a_record_is_not_as_old_as_1970():
    async def story(world):
        await Sender(world).run(2)
        with patch.object((partition := leading(world, 0)).timeline, "time", 0):
            assert describe(partition, None, None).lag_ms == 0

    simulate(0, story)


@pytest.mark.parametrize("behind_ms", [2500, 3_600_000])
def test_the_lag_counts_as_stale_while_the_clocks_are_behind(behind_ms):
    async def story(world):
        await Sender(world).run(2)
        world.skew_ms = dict.fromkeys(world.names, -behind_ms)
        async with asyncio.timeout(10):
            while (partition := leading(world, 0)).age_ms() is not None:
                await asyncio.sleep(0.05)
        assert STALE_AFTER_MS < describe(partition, None, None).lag_ms == pytest.approx(behind_ms, abs=2000)

    simulate(0, story)
