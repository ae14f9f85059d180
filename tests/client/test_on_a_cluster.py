import time
from collections import Counter
from contextlib import closing

from kestrel.client import Access, Client
from tests.cluster import event


def test_every_event_counts_once_while_nodes_die_and_hang(start_cluster, tmp_path):
    cluster = start_cluster("--partitions", "3")
    cluster.wait_healthy()
    start = int(time.time()) // 60 * 60_000 - 3_600_000
    faults = {
        2000: lambda: cluster.kill(0),
        4000: lambda: (cluster.restart(0), cluster.wait_healthy()),
        6000: lambda: cluster.pause(1),
        8000: lambda: cluster.resume(1),
    }
    sent = Counter()
    with Client(Access.from_dir(cluster.dir), timeout=120) as client:
        reader = client.reader("a0")
        with client.sender(queue_dir=tmp_path / "queue") as sender, closing(reader.stream(start)) as stream:
            versions = {}
            for number in range(10_000):
                faults.get(number, lambda: None)()
                late = {"time": start} if number % 50 == 0 else {}
                sender.put(event(f"e{number}", f"a{number % 7}", **late))
                sent[f"a{number % 7}"] += 1
                if number % 500 == 0:
                    for window in next(stream)["windows"]:
                        assert window["version"] >= versions.get(window["start"], 0)
                        versions[window["start"]] = window["version"]
            sender.flush(saved=True)
        assert (sender.stats.saved, sender.stats.rejected) == (10_000, 0)
        for advertiser, count in sent.items():
            (window,) = client.counts(advertiser, start, start + 7_200_000, step="total")["windows"]
            assert window["campaigns"]["c1"]["impressions"] == count
        assert len({record["event"]["id"] for record in client.log("a0", start, start + 7_200_000)}) == sent["a0"]


def test_closing_a_client_with_a_stream_open_is_quiet(shared_cluster, caplog):
    with Client(shared_cluster.gateways, shared_cluster.admin_token) as client:
        streams = [client.reader("a1").stream() for _ in range(10)]
        for stream in streams:
            next(stream)
    assert not caplog.records
