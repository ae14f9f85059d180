"""Measures what idle real nodes cost, and how long planned moves pause a partition.

python -m tests.control.footprint --nodes 48 --partitions 24
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import psutil

from tests.cluster import Cluster, wait_for_all_clear
from tests.control.traffic import Traffic


def spread(values, unit):
    return f"median {statistics.median(values):.1f}, most {max(values):.1f} {unit}"


def idle(cluster, seconds):
    nodes = [psutil.Process(node["pid"]) for node in cluster.nodes]
    before = [sum(node.cpu_times()[:2]) for node in nodes]
    time.sleep(seconds)
    shares = [100 * (sum(node.cpu_times()[:2]) - had) / seconds for node, had in zip(nodes, before, strict=True)]
    print("idle CPU:", spread(shares, "% of a core"))
    print("resident memory:", spread([node.memory_info().rss / 1e6 for node in nodes], "MB"))
    print("private memory:", spread([node.memory_full_info().uss / 1e6 for node in nodes], "MB"))
    print("workers:", spread([len(node.children()) for node in nodes], "processes"))
    print("connections:", spread([len(node.net_connections()) - 2 for node in nodes], "sockets"))


def pauses(cluster):
    def longest(what, change):
        began = time.monotonic()
        change()
        traffic.flows()
        waits = [1000 * took for start, took in traffic.waits if start + took >= began]
        print(f"{what}: {time.monotonic() - began:.1f} s; a batch was saved in", spread(waits, "ms"))

    def restart():
        name = cluster.leader(0)
        cluster.terminate(name)
        cluster.restart(name)
        cluster.wait_healthy()

    with Traffic(cluster) as traffic:
        traffic.flows(200)
        longest("no change", lambda: time.sleep(5))
        longest("restart of a leader", restart)
        wait_for_all_clear(cluster)
        longest("drain of a leader", lambda: cluster.cli("cluster", "drain", cluster.leader(0), "--wait", check=True))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--partitions", default="6")
    args = parser.parse_args()
    began = time.monotonic()
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), "--partitions", args.partitions, nodes=args.nodes) as cluster,
    ):
        print(f"up in {time.monotonic() - began:.1f} s")
        time.sleep(3)
        idle(cluster, 10)
        pauses(cluster)


if __name__ == "__main__":
    main()
