"""An order with a recent `replay_from` misses an earlier window that closes during its activation."""

from types import SimpleNamespace

from kestrel.counting.epoch import Epoch
from kestrel.epochs.orders import Order
from kestrel.epochs.progress import with_open_minutes
from tests.known_bugs.expecting import known_bug, require

OLDEST_OPEN = 30_000_000


@known_bug("only orders without a replay note which windows were open")
async def test_an_order_owes_its_rules_to_every_window_that_was_open():
    async def call(*_):
        return OLDEST_OPEN

    view = SimpleNamespace(settings=SimpleNamespace(partitions=1))
    node = SimpleNamespace(leaders=SimpleNamespace(call=call), view=view)
    order = await with_open_minutes(node, Order(Epoch(2), replay_from=OLDEST_OPEN + 9, activated=True))
    require(min(order.open_from or [order.replay_from]) == OLDEST_OPEN, "nothing will recount the oldest open window")
