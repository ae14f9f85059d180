"""Two producers number their events from 1. An import lists the rows that then don't count, but `consume` does not."""

from tests.cluster import event, wait_until
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_kafka import brokers, consume  # noqa: F401


@known_bug("a consumer does not ask the log which of its events are duplicates")
def test_another_event_with_a_used_id_is_listed(shared_cluster, brokers, consume, tmp_path):  # noqa: F811
    brokers.produce(event("1", "numbered", campaign) for campaign in ("east", "west"))
    member = consume(shared_cluster)
    wait_until(lambda: brokers.committed() == 2, timeout=120)
    member.process.terminate()
    member.process.wait(60)
    require((tmp_path / "events.rejects.ndjson").exists(), "one of the two events does not count, and none is listed")
