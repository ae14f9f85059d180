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


def test_a_gateway_that_can_connect_to_nobody_is_not_ready(own_network, start_cluster):
    cluster = start_cluster()
    cluster.nodes[0]["command"][:0] = "setpriv", "--regid", str(GROUP), "--clear-groups"
    cluster.restart(0)
    cluster.wait_healthy()
    peers = f"{cluster.port + 11}, {cluster.port + 21}"
    rule = f"type filter hook output priority 0; meta skgid {GROUP} tcp dport {{ {peers} }} drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table inet cuts {{ chain out {{ {rule} }}; }}", text=True, check=True)
    events = [event("e1", f"a{n}") for n in range(60)]
    wait_until(lambda: cluster.send(events, node=0).json().get("saved") == 0, "the gateway to save nothing")
    wait_until(lambda: cluster.send(events, node=1).status == 200, "the others to go on")
    wait_until(lambda: all(cluster.get("/readyz", node=0).status == 503 for _ in range(3)), "/readyz to fail", 8)
