"""Each release's client works with the other's gateways, and an upgrade neither loses a mark nor has events resent."""

import subprocess
import sys

from kestrel.client import Client
from tests.cluster import event
from tests.node.test_marks import acknowledge, counted, holds_invoices, traffic, verdicts
from tests.upgrade.conftest import start_with, switch

OLD_SENDER = """
import sys, time
from kestrel.client import Access, Client
with Client(Access.from_dir(sys.argv[1])) as client, client.sender(queue_dir=sys.argv[2]) as sender:
    for kind in "click", "sale":
        sender.put({"id": "old", "type": kind, "advertiser": "a1", "campaign": "c1", "time": int(time.time() * 1000)})
print(sender.stats.saved, sender.stats.rejected)
"""


def test_senders_of_both_releases_through_an_upgrade(previous, start_cluster, tmp_path):
    cluster, queue = start_with(previous, start_cluster, "--partitions", "2"), tmp_path / "queue"

    def send(numbers):
        assert all(sender.offer(event(f"e{number}")) for number in numbers)

    with Client(cluster.gateways, cluster.token("ingest"), timeout=120) as client:
        with client.sender(queue_dir=queue) as sender, traffic(send) as sent:
            for node in range(3):
                switch(cluster, node, sys.executable)
            early = acknowledge(cluster, "early")
            assert cluster.post("/v1/marks", {"marks": [early]}).json() == {"marks": ["kept"]}
            assert cluster.cli("cluster", "finish-upgrade").returncode == 0
            assert verdicts(cluster, early, acknowledge(cluster, "late")) == ["kept", "kept"]
        with client.sender(queue_dir=queue) as later:
            pass
    assert sender.stats.saved + sender.stats.pending == sent[0] and not sender.stats.resent
    assert not later.stats.resent
    old = subprocess.run([previous, "-P", "-c", OLD_SENDER, cluster.dir, queue], capture_output=True, text=True)
    assert old.stdout.split()[1:] == ["1"], old.stderr
    assert counted(cluster) == sent[0] + 3 and not holds_invoices(cluster)
