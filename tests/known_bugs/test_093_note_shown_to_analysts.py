"""A note for admins only is shown to analysts."""

from tests.backup import story
from tests.known_bugs.clusters import QUICK, order
from tests.known_bugs.expecting import known_bug, require


@known_bug("epochs are described alike to admins and analysts")
def test_an_analyst_gets_no_note(start_cluster):
    cluster = start_cluster(*QUICK)
    number = order(cluster, add={"block_users": ["u7"]}, note="a private matter")
    for path in "/v1/epochs", f"/v1/epochs/{number}":
        assert b"a private matter" in story.read(cluster, path).body
        reply = cluster.get(path, token=cluster.token("analyst"))
        assert reply.status == 200
        require(b"a private matter" not in reply.body, f"{path} gives the note")
