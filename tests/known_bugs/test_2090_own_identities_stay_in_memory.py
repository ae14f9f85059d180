"""Bug 2090: a node that is short of memory spills ids, but not those under a plugin's own identity."""

import asyncio

import msgspec

from kestrel import resources
from kestrel.archive import spills
from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs import orders, progress
from kestrel.limits import FREE_MEMORY_BYTES
from kestrel.settings import MINUTE_MS
from tests.backup.model import acts
from tests.backup.model.rig import simulated
from tests.billing.test_adjustments import ANY_CASE
from tests.known_bugs.expecting import known_bug, require


@known_bug("only a fold's own tables are spilled")
@simulated
async def test_a_live_fold_without_spare_memory_keeps_no_ids_in_it(site, monkeypatch):
    cluster = await site.start("old", acts.NOW_MS)
    order = orders.Order(Epoch(2, Rules(), ANY_CASE), None, activated=True, based_on=1)
    order = await progress.with_open_minutes(cluster.node, order)
    await cluster.node.view.write(orders.key_of(2), msgspec.json.encode(order), 0)
    await acts.await_active(cluster, 2)
    await acts.send(cluster, acts.clicks("k", 1000, cluster.true_ms() // MINUTE_MS))
    monkeypatch.setattr(resources, "free_memory", lambda: FREE_MEMORY_BYTES)
    monkeypatch.setattr(spills, "LEAST_IDS", 8)
    await asyncio.sleep(10)
    state = cluster.partition.state
    assert state.fold.ids.runs and not state.fold.ids.spillable
    held = sum(ids.spillable for *_, ids in state._own_ids.tables)
    require(not held, f"{held} ids are still in memory")
