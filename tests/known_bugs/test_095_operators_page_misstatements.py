"""Pausing a staged replay hides its money."""

from tests.dashboard.pages import minutes_ago
from tests.known_bugs.clusters import QUICK, order
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import ok


@known_bug("a preview must catch up, which a paused replay may not")
def test_a_paused_replay_can_be_previewed(start_cluster):
    cluster = start_cluster(*QUICK)
    number = order(cluster, "staged", add={"block_publishers": ["bot"]}, replay_from=minutes_ago(60), activate=False)
    ok(cluster.post(f"/v1/epochs/{number}/pause"))
    reply = cluster.get(f"/v1/epochs/{number}/preview")
    require(reply.status == 200, reply.body)
