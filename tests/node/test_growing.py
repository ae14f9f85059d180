"""A cluster that was created on three nodes grows to twelve under traffic, and uses them."""

import threading
from concurrent.futures import ThreadPoolExecutor

from kestrel.client import Client
from tests.backup import story
from tests.cluster import Cluster, event, wait_until
from tests.serving.reading import MINUTE, this_minute

BATCH = 50


def test_nodes_that_are_added_under_traffic_get_stripes_and_every_event_counts_once(tmp_path, monkeypatch):
    """The threshold is a fixed rate, since a busy test machine has no room to spread by CPU time."""
    monkeypatch.setenv("KESTREL_SPREAD_ABOVE", "1")
    minute, done = this_minute(), threading.Event()

    def send(gateways):
        """Each batch repeats half of the one before."""
        sent = BATCH
        with Client(gateways, cluster.admin_token) as client:
            while not done.wait(0.1):
                sent += BATCH
                client.wait_saved(
                    client.send([event(f"e{i}", "a0", time=minute) for i in range(sent - 2 * BATCH, sent)])
                )
        return sent

    def uses_new_nodes():
        stripes = cluster.status()["partitions"][0]["stripes"]
        return sender.done() or len({each["leader"] for each in stripes if each["events_per_s"]} & added) >= 6

    with Cluster(tmp_path, "--partitions", "1", "--lateness", "10m", room=9) as cluster, ThreadPoolExecutor() as pool:
        sender = pool.submit(send, list(cluster.gateways))
        try:
            added = {f"n{cluster.add_node()}" for _ in range(9)}
            wait_until(uses_new_nodes, "the new nodes to lead stripes that take events", timeout=240)
        finally:
            done.set()
        sent = sender.result()
        wait_until(lambda: story.total(story.counts(cluster, minute, minute + MINUTE, "minute")) == sent, "all events")
