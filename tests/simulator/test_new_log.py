"""What a leader reports before its log has a time."""

from unittest.mock import patch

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
