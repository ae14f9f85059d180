"""A former leader's worker keeps its fold for a while, unless the log may have lost events since."""

import asyncio
from types import SimpleNamespace

from kestrel.log.route import Loss
from kestrel.slowpath import keeping, step
from tests.storage.waiting import until


class Replica:
    def __init__(self):
        self.number, self.leading, self.replica = 0, True, SimpleNamespace(route=SimpleNamespace(loss=None))


async def test_the_fold_goes_after_a_loss_with_a_new_replica_and_in_time(monkeypatch):
    def notify(lane, job, number):
        if job is step.forget_partition:
            forgotten.append(number)

    shard, forgotten = Replica(), []
    workers, partitions = SimpleNamespace(notify=notify), {0: shard}
    node = SimpleNamespace(workers=workers, replication=SimpleNamespace(partitions=partitions))

    def forgets_on_leading(replica):
        forgotten.clear()
        with keeping.keeping_fold(node, replica):
            return bool(forgotten)

    assert forgets_on_leading(shard) and not forgets_on_leading(shard)
    shard.replica.route.loss = Loss(2, 10, 10, 2**32)
    assert forgets_on_leading(shard) and not forgets_on_leading(shard)
    partitions[0] = shard = Replica()
    monkeypatch.setattr(keeping, "KEPT_S", 0)
    assert forgets_on_leading(shard) and not forgets_on_leading(shard)
    await asyncio.sleep(0.01)
    assert not forgotten
    assert not forgets_on_leading(shard)
    shard.leading = False
    await until(lambda: forgotten)


async def test_the_time_counts_from_the_last_term(monkeypatch):
    shard, jobs = Replica(), []
    workers = SimpleNamespace(notify=lambda lane, job, number: jobs.append(job))
    node = SimpleNamespace(workers=workers, replication=SimpleNamespace(partitions={0: shard}))
    for kept_s in 0, 45:
        monkeypatch.setattr(keeping, "KEPT_S", kept_s)
        with keeping.keeping_fold(node, shard):
            jobs.clear()
    shard.leading = False
    await asyncio.sleep(0.01)
    assert step.forget_partition not in jobs
