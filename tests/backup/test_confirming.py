"""Bug 1386. An order that had ended before the loss is replayed again, and confirming must wait for that too."""

from unittest.mock import AsyncMock, Mock, patch

import pytest

from kestrel.backup import confirming
from kestrel.counting.epoch import Epoch
from kestrel.epochs.orders import FIRST, Order
from kestrel.epochs.progress import Progress
from kestrel.errors import Unavailable


async def test_confirming_waits_for_an_ended_order_that_a_partition_has_lost():
    order, node = Order(Epoch(2), replay_from=1, activated=True, finished_events=100), Mock()
    node.view.settings.partitions = 1
    with patch.object(confirming, "all_orders", AsyncMock(return_value=[FIRST, order])):
        node.leaders.call = AsyncMock(return_value=[Progress(finished=False)])
        with pytest.raises(Unavailable, match="epoch 2 is not yet active"):
            await confirming._require_orders_applied(node)
        node.leaders.call = AsyncMock(side_effect=Unavailable("partition 0 has no leader"))
        with pytest.raises(Unavailable, match="no leader"):  # Bug 1572: silence was taken for having kept it.
            await confirming._require_orders_applied(node)
        node.leaders.call = AsyncMock(return_value=[Progress(finished=True)])
        await confirming._require_orders_applied(node)
