"""Gateways behind wrong firewall rules. These tests need root."""

import ctypes
import shutil
import subprocess

import pytest

from tests.cluster import event, wait_until

CLONE_NEWNET = 0x40000000
GROUP = 42000
"""The firewall knows the gateway's connections by this group id."""


@pytest.fixture
def own_network():
    """Moves this thread, and what it starts, into a new network namespace."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original:
        if not (shutil.which("nft") and shutil.which("ip")) or libc.unshare(CLONE_NEWNET):
            pytest.skip("it needs root, nftables and iproute2")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert libc.setns(original.fileno(), CLONE_NEWNET) == 0


def in_group(cluster, node):
    cluster.nodes[node]["command"][:0] = "setpriv", "--regid", str(GROUP), "--clear-groups"
    cluster.restart(node)
    cluster.wait_healthy()


def cut_group_from(cluster, *nodes):
    peers = ", ".join(str(cluster.port + 10 * node + 1) for node in nodes)
    rule = f"type filter hook output priority 0; meta skgid {GROUP} tcp dport {{ {peers} }} drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table inet cuts {{ chain out {{ {rule} }}; }}", text=True, check=True)


def test_a_leader_that_its_gateway_cannot_reach_gives_way(own_network, start_cluster):
    cluster = start_cluster("--partitions", "1")
    in_group(cluster, gateway := cluster.add_node("--roles", "gateway"))
    wait_until(lambda: cluster.status()["partitions"][0]["state"] == "healthy", "the planned leader")
    cut_group_from(cluster, old := cluster.index(cluster.leader(0)))
    wait_until(lambda: cluster.send([event("e1")], node=gateway).status == 200, "the gateway to save again")
    assert cluster.leader(0) != f"n{old}"
    wait_until(lambda: f"can't connect to n{old}" in str(cluster.status()["problems"]), "status to name the link")


def test_a_gateway_that_can_connect_to_nobody_is_not_ready(own_network, start_cluster):
    cluster = start_cluster()
    in_group(cluster, 0)
    cut_group_from(cluster, 1, 2)
    events = [event("e1", f"a{n}") for n in range(60)]
    wait_until(lambda: cluster.send(events, node=0).json().get("saved") == 0, "the gateway to save nothing")
    wait_until(lambda: cluster.send(events, node=1).status == 200, "the others to go on")
    wait_until(lambda: all(cluster.get("/readyz", node=0).status == 503 for _ in range(3)), "/readyz to fail", 8)
