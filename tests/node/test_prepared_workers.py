"""Workers that must be running before their first job."""

from types import SimpleNamespace

from tests.node.test_workers import IDLE, pool, until  # noqa: F401


async def test_a_replica_that_does_not_lead_has_its_reader_running(pool):  # noqa: F811
    assert not pool._lanes["read"].running
    state = SimpleNamespace(awaits_step=False, unarchived_bytes=0)
    pool.node.partitions[0] = SimpleNamespace(leading=False, state=state, fold=None, intake=IDLE)
    await until(lambda: (process := pool._lanes["read"].running) and process.has_answered)
