"""The wait for pending events at the end of a run."""

from types import SimpleNamespace

from kestrel.bench.measures import Measures
from kestrel.bench.receipts import Receipts


async def test_it_waits_for_a_partition_whose_last_late_event_is_long_ago():
    asked = []

    async def json(_, path, patience):
        asked.append(path.rpartition("/")[2])
        return {"saved": True}

    receipts = Receipts(SimpleNamespace(json=json), measures := Measures())
    receipts.add("behind", 0, False, [7])
    for number in range(5000):
        receipts.add(f"r{number}", 0, False, [1])
    await receipts.drain()
    receipts.finish()
    assert "behind" in asked and "r4999" in asked and not measures.failures
