"""A replay that has been overtaken lifts no block in silence."""

import pytest

from tests.cluster import wait_until
from tests.known_bugs.clusters import order
from tests.serving.reading import MINUTE, ok, this_minute


@pytest.mark.parametrize("member", ["add", "rules"])
def test_an_edit_is_refused_and_a_whole_set_names_what_it_lifts(start_cluster, member):
    cluster = start_cluster("--partitions", "1", "--lateness", "1s", "--ahead", "1s")
    block = order(cluster, "staged", add={"block_publishers": ["bot"]}, activate=False)
    body = {member: {"block_publishers": ["farm"]}, "replay_from": this_minute() - 60 * MINUTE, "activate": False}
    path = f"/v1/epochs/{order(cluster, 'staged', **body)}"
    wait_until(lambda: ok(cluster.get(path, node=0))["past_changes"] == [], "its difference")
    ok(cluster.post(f"/v1/epochs/{block}/activate"))
    lifted = [{"rule": "block_publishers", "change": "removed", "values": ["bot"], "total": 1}]
    wait_until(lambda: ok(cluster.get(path, node=0))["past_changes"] == lifted, "what it would lift")
    order(cluster, add={"block_users": ["u"]})
    assert cluster.post(f"{path}/activate", {"history_only": True}).status == (409 if member == "add" else 200)
