import json
import os
import signal
import socket
import stat
import subprocess
from pathlib import Path

import psutil
import pytest

from tests.cluster import KESTREL, Ports, event, wait_until


@pytest.fixture
def port():
    ports = Ports(40)
    yield ports.first
    ports.release()


def refusal(*arguments):
    result = subprocess.run([*KESTREL, *map(str, arguments)], capture_output=True, text=True, timeout=100)
    assert result.returncode == 1 and "Traceback" not in result.stderr, result.stderr
    return result.stderr


def impressions(cluster, sent):
    start = sent["time"] // 60_000 * 60_000
    answer = cluster.get("/v1/counts", {"advertiser": "a1", "from": start, "to": start + 60_000}).json()
    return answer["windows"][0]["campaigns"]["c1"]["impressions"]


def ended(processes):
    def gone(process):
        try:
            return process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    return all(map(gone, processes))


def test_the_listing_is_as_documented_and_no_secret_is_in_an_argument(start_cluster):
    cluster = start_cluster(nodes=4)
    assert stat.S_IMODE((cluster.dir / "cluster.json").stat().st_mode) == 0o600
    assert cluster.gateways == [f"http://127.0.0.1:{cluster.port + 10 * index}" for index in range(4)]
    for index, node in enumerate(cluster.nodes):
        assert node["name"] == f"n{index}" and Path(node["dir"]).parent == cluster.dir
        assert os.getpgid(node["pid"]) == node["pid"]
        assert cluster.send([event(f"e{index}")], node=index).status == 200
    for process in psutil.Process(cluster.up.pid).children(recursive=True):
        shown = " ".join(process.cmdline())
        assert (cluster.dir / "secret").read_text() not in shown and cluster.admin_token not in shown
        for connection in process.net_connections():
            if connection.status == psutil.CONN_LISTEN:
                assert connection.laddr.ip == "127.0.0.1" and 0 <= connection.laddr.port - cluster.port < 40
    assert "in use by another `kestrel up`" in refusal("up", "--dir", cluster.dir)
    assert "in use by another node" in refusal(*cluster.nodes[0]["command"][4:])
    assert (cluster.dir / "cluster.json").exists()


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nothing_outlives_up_and_the_folder_reopens(start_cluster, ending):
    cluster = start_cluster()
    sent = event("e1")
    assert cluster.send([sent]).status == 200
    if ending != signal.SIGKILL:
        cluster.pause(1)
    family = psutil.Process(cluster.up.pid).children(recursive=True)
    cluster.up.send_signal(ending)
    assert cluster.up.wait(30) == (-ending if ending == signal.SIGKILL else 0)
    wait_until(lambda: ended(family), "every process to end")
    old_token = cluster.admin_token
    cluster.start()
    assert impressions(cluster, sent) == 1
    assert cluster.get("/v1/status", token=old_token).status == 200


def test_a_dead_node_is_started_again_and_its_command_works_on_an_empty_folder(start_cluster):
    cluster = start_cluster(supervised=True)
    sent, before = event("e1"), cluster.pid(1)
    assert cluster.send([sent]).status == 200
    os.killpg(before, signal.SIGKILL)
    wait_until(lambda: json.loads((cluster.dir / "cluster.json").read_text())["nodes"][1]["pid"] != before)
    cluster.reload()
    cluster.wait_healthy()
    cluster.stop()
    cluster.wipe(2)
    cluster.restart(0, 1, 2)
    cluster.wait_healthy()
    assert impressions(cluster, sent) == 1


def test_a_cluster_reopens_on_other_ports(start_cluster, port):
    cluster = start_cluster()
    sent = event("e1")
    assert cluster.send([sent]).status == 200
    cluster.stop()
    cluster.port = port
    cluster.start()
    assert impressions(cluster, sent) == 1


def test_reopening_with_other_settings_is_an_error(start_cluster):
    cluster = start_cluster("--lateness", "5s", "--partitions", "2", nodes=4)
    cluster.stop()
    again = "up", "--dir", cluster.dir, "--port", cluster.port
    assert "--lateness 5s, not 10m" in refusal(*again, "--lateness", "10m")
    assert "--partitions 2, not 3" in refusal(*again, "--partitions", "3")
    assert "has 4 nodes, not 3" in refusal(*again, "--nodes", "3")
    assert "without --etcd" in refusal(*again, "--etcd", f"http://127.0.0.1:{cluster.port + 5}")
    assert not (cluster.dir / "cluster.json").exists()


def test_a_port_in_use_is_named(tmp_path, port):
    with socket.create_server(("127.0.0.1", port + 11)):
        assert f"port {port + 11}" in refusal("up", "--dir", tmp_path, "--port", port)


@pytest.mark.parametrize(
    ("flags", "cause"),
    [
        (["--nodes", "2"], "at least 3"),
        (["--partitions", "0"], "--partitions must be"),
        (["--lateness", "soon"], "not a duration"),
        (["--retention", "5m"], "--retention must be"),
        (["--port", "70000"], "out of range"),
        (["--etcd", "nonsense"], "must be URLs"),
    ],
)
def test_bad_flags_are_explained(tmp_path, port, flags, cause):
    assert cause in refusal("up", "--dir", tmp_path, "--port", port, *flags)
