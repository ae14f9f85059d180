"""Which state of a later order a restore takes, and holds on invoices."""

import pytest
from msgspec.structs import replace

from kestrel.backup.merging import later_orders
from kestrel.cluster import holds
from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs import orders
from kestrel.epochs.orders import Order
from kestrel.errors import Conflict

STAGED = Order(Epoch(2, Rules(("bad",))), 100, based_on=1)
ACTIVATED = replace(STAGED, activated=True)
FINISHED = replace(ACTIVATED, finished_events=5)
CANCELLED = orders.cancelled(STAGED)
STAND_IN = Order(Epoch(2), cancelled=True)


@pytest.mark.parametrize(
    ("own", "found", "stored"),
    [
        (None, [FINISHED], [ACTIVATED]),
        (None, [FINISHED, STAGED], [ACTIVATED]),
        (STAGED, [FINISHED], [ACTIVATED]),
        (None, [FINISHED, replace(ACTIVATED, paused=True)], [ACTIVATED]),  # Bug 2225.
        (None, [orders.expired(FINISHED), FINISHED], [ACTIVATED]),  # Bug 2032.
        (STAGED, [CANCELLED, STAGED], [CANCELLED]),
        (STAND_IN, [STAGED], [STAGED]),
        (ACTIVATED, [STAGED], []),
        (FINISHED, [ACTIVATED], []),
        (ACTIVATED, [orders.expired(FINISHED)], []),
        (None, [replace(STAGED, epoch=Epoch(3))], []),
    ],
)
def test_no_order_goes_back_and_none_follows_a_gap(own, found, stored):
    assert later_orders({2: own}.get, found) == stored


class Store:
    def __init__(self):
        self.documents, self.revision = {}, 0

    async def read(self, key):
        return self.documents.get(key), self.revision

    async def write(self, key, value, revision):
        assert revision == self.revision
        self.documents[key], self.revision = value, revision + 1
        return True


async def test_a_loss_holds_one_partition_once_however_many_report_it():
    view = Store()
    for _ in range(3):
        await holds.place(view, 1, "term 2", "events are lost")
    await holds.require_none(view, 0, 0)
    with pytest.raises(Conflict, match=r"events are lost.*kestrel cluster confirm"):
        await holds.require_none(view, 1, 0)
    assert await holds.release(view) == (holds.Hold(1, "term 2", "events are lost"),)
    await holds.place(view, 1, "term 2", "events are lost")
    await holds.require_none(view, 1, 0)
    await holds.place(view, 1, "term 5", "more are lost")
    assert [each.key for each in holds.known(view)] == ["term 5"]
