"""Bug 2060: `consume` does not list an event that loses its id to another user's, as an import does."""

from tests.cluster import event, wait_until
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_kafka import brokers, consume, counted  # noqa: F401


@known_bug("a consumer compares only campaigns and amounts")
def test_another_users_event_with_a_used_id_is_listed(shared_cluster, brokers, consume):  # noqa: F811
    brokers.produce([event("1", "reused", "east", user=user) for user in ("u", "v")])
    member = consume(shared_cluster)
    wait_until(lambda: brokers.committed() == 2, timeout=120)
    member.process.terminate()
    assert member.process.wait(60) == 0 and counted(shared_cluster, "reused")["east"][0] == 1
    require(member.last["differing"] == 1, f"one of the two events does not count, and none is listed: {member.last}")
