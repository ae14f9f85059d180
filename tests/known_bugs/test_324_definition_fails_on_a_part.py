"""A definition may raise on a part of a batch that it passed, for the values that this part holds."""

from kestrel.client import Client
from tests.backup import story
from tests.cluster import event
from tests.known_bugs.clusters import QUICK, order
from tests.known_bugs.expecting import known_bug, require
from tests.node.test_failing_batches import PLUGIN
from tests.serving.reading import MINUTE


@known_bug("an event of an exact count can't be exempted, and has no stored verdict")
def test_its_minute_can_be_audited(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "frail.py").write_text(PLUGIN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "frail")
    cluster, minute = start_cluster(*QUICK), story.days_ago(1)
    order(cluster, definition=5, replay_from=minute)
    with Client(cluster.gateways, cluster.admin_token, timeout=120) as client:
        events = [event("e1", "a1", time=minute, user="other"), event("e2", "a2", time=minute, user="u")]
        client.wait_saved(client.send(events))
    reply = cluster.post("/v1/audit", {"advertiser": "a1", "from": minute, "to": minute + MINUTE})
    require(reply.status == 200, reply.body)
