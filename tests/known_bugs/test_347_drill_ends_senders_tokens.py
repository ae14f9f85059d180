"""A drill leaves its name in the original's namespace. Once it is cleaned up, a real restore ends all tokens."""

import base64

from tests.backup.story import FLAGS, run
from tests.backup.test_lapsed_tokens import issue, restored, statuses
from tests.cluster import Cluster, Etcd
from tests.known_bugs.expecting import known_bug, require, within


def delete_namespace(etcd, cluster):
    words = cluster.nodes[0]["command"]
    name = words[words.index("--namespace") + 1]
    first, end = (base64.b64encode(f"/{name}{last}".encode()).decode() for last in "/0")
    etcd.call(0, "kv/deleterange", {"key": first, "range_end": end})


@known_bug("a drill under another secret counts as a successor whose revocations are lost")
def test_senders_keep_their_tokens_beside_the_intact_namespace(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        old, backup = start_cluster(*FLAGS, "--etcd", etcd.location), tmp_path / "backup"
        sender = issue(old, "ingest")
        run(old, "backup", backup)
        with Cluster(tmp_path / "drill", *FLAGS, "--etcd", etcd.location, "--restoring") as drill:
            run(drill, "restore", backup)
        delete_namespace(etcd, drill)
        run(old, "backup", backup)
        old.stop()
        with restored(old, tmp_path / "new", "--etcd", etcd.location) as new:
            require(not within(3, lambda: statuses(new, sender) == [401]), "the ad servers get 401")
