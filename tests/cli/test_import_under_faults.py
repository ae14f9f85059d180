import json
import subprocess
import time

from kestrel.client import Access, Client
from tests.cluster import KESTREL

EVENTS = 300_000


def test_an_import_counts_every_event_once_while_nodes_die(start_cluster):
    cluster = start_cluster("--partitions", "3")
    cluster.wait_healthy()
    start = int(time.time()) // 60 * 60_000 - 86_400_000
    faults = [
        lambda: cluster.kill(0),
        lambda: (cluster.restart(0), cluster.wait_healthy()),
        lambda: cluster.restart(0, 1, 2),
        lambda: None,
    ]
    command = [*KESTREL, "import", "-", "--dir", str(cluster.dir), "--json"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as importing:
        importing.stdin.write("id,type,advertiser,campaign,time,padding\n")
        for first, fault in enumerate(faults):
            numbers = range(first, EVENTS, len(faults))
            importing.stdin.writelines(f"e{n},impression,a{n % 5},c,{start + n * 10},{'x' * 100}\n" for n in numbers)
            fault()
        summary = json.loads(importing.communicate()[0])
    assert (importing.returncode, summary["saved"], summary["pending"]) == (0, EVENTS, 0)
    with Client(Access.from_dir(cluster.dir)) as client:
        for advertiser in range(5):
            windows = client.counts(f"a{advertiser}", start, start + EVENTS * 10)["windows"]
            assert {(each["kind"], each["campaigns"]["c"]["impressions"]) for each in windows} == {("exact", 1200)}
