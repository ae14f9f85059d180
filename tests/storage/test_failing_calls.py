"""System calls fail under a real cluster with traffic. No node may die or cut anything, and it must all come back."""

import contextlib
import http.client
import os
import resource
import socket
import threading
import time
from pathlib import Path

import psutil
import pytest

from tests.cluster import wait_until
from tests.storage.test_disk_failures import ADVERTISERS, FLAGS, PATIENCE_S, Traffic, repaired

ERRORS = ("EMFILE", "ENOMEM", "EIO", "ENOSPC", "EACCES")
FAULT_S = 0.8
LASTING_S = 5.0
"""As `failing_calls/sitecustomize.py` sets it."""
EVERY_NODE = pytest.param((0, 1, 2), id="all nodes")
ONE_NODE = pytest.param((0,), id="one node")


class Readers:
    """Keeps every kind of read going, and a replay, on new connections. Any answer will do."""

    def __init__(self, cluster):
        self._cluster, self._stopping = cluster, threading.Event()
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def stop(self):
        self._stopping.set()
        self._thread.join()

    def _run(self):
        cluster, start = self._cluster, (int(time.time()) // 60 - 30) * 60_000
        query = {"advertiser": ADVERTISERS[0], "from": start, "to": start + 3_600_000}
        replay = {"rules": {"block_publishers": ["nobody"]}, "replay_from": start}
        requests = [
            lambda **to: cluster.get("/v1/counts", query, **to),
            lambda **to: cluster.get("/v1/log", query, **to),
            lambda **to: cluster.get("/v1/breakdown", query | {"by": "publisher"}, **to),
            lambda **to: cluster.post("/v1/epochs", replay, **to),
            *(lambda path=path, **to: cluster.get(path, **to) for path in ("/v1/status", "/metrics", "/healthz", "/")),
        ]
        turn = 0
        while not self._stopping.wait(0.05):
            with contextlib.suppress(OSError, http.client.HTTPException):
                requests[(turn := turn + 1) % len(requests)](node=turn % 3, timeout=1)


class Scene:
    def __init__(self, cluster, links, traffic):
        self.cluster, self.links, self.traffic = cluster, links, traffic

    def fail(self, nodes, kind, error):
        for node in nodes:
            (self.links / f"n{node}").symlink_to(f"{kind} {error}")

    def heal(self):
        for link in self.links.iterdir():
            link.unlink()

    def logs(self):
        return self.cluster.logs(lines=100_000)

    def check_unharmed(self):
        assert all(map(self.cluster.running, range(3)))
        assert "fetching the log again" not in self.logs() and "is damaged" not in self.logs()
        self.check_whole()

    def check_whole(self):
        repaired(self.cluster)
        self.traffic.check()


@contextlib.contextmanager
def scene_in(folder, start_cluster, patch):
    """A cluster under traffic and reads, which has archived some events."""
    (links := folder / "failing").mkdir()
    patch.setenv("FAILING_CALLS", str(links))
    patch.setenv("PYTHONPATH", str(Path(__file__).parent / "failing_calls"), prepend=os.pathsep)
    cluster = start_cluster(*FLAGS)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback((traffic := Traffic(cluster)).abandon)
        cleanup.callback(Readers(cluster).stop)
        cleanup.callback((scene := Scene(cluster, links, traffic)).heal)
        wait_until(lambda: all(part["files"] for part in cluster.status()["partitions"]), "files", PATIENCE_S)
        yield scene


@pytest.fixture
def scene(start_cluster, tmp_path, monkeypatch, request):
    if hasattr(request, "param"):
        monkeypatch.setenv("FAILING_CALLS_CACHE", str(request.param))
    with scene_in(tmp_path, start_cluster, monkeypatch) as scene:
        yield scene


@contextlib.contextmanager
def descriptors_limited(processes, spare):
    """Each process gets room for this many more descriptors, or none at all."""
    limits = {}
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            limits[process] = _, hard = process.rlimit(resource.RLIMIT_NOFILE)
            process.rlimit(resource.RLIMIT_NOFILE, (process.num_fds() + spare if spare else 3, hard))
    try:
        yield
    finally:
        # A child that started meanwhile has inherited the low limit.
        for process, limit in limits.items():
            with contextlib.suppress(psutil.NoSuchProcess):
                for each in process, *process.children():
                    each.rlimit(resource.RLIMIT_NOFILE, limit)


def family(cluster, nodes):
    parents = [psutil.Process(cluster.pid(node)) for node in nodes]
    return [process for parent in parents for process in (parent, *parent.children(recursive=True))]


@pytest.mark.parametrize("nodes", [ONE_NODE, EVERY_NODE])
def test_each_kind_of_call_fails_with_each_error(scene, nodes):
    for kind in "open", "read", "list", "name", "spawn", "socket":
        for error in ERRORS:
            scene.fail(nodes, kind, error)
            time.sleep(FAULT_S)
            scene.heal()
            assert all(map(scene.cluster.running, range(3))), (kind, error)
        scene.traffic.goes_on()
    for error in "ENOMEM", "ENOSPC":
        scene.fail(nodes, "write", error)
        time.sleep(FAULT_S)
        scene.heal()
    scene.check_unharmed()


def test_descriptors_run_out_on_all_nodes(scene):
    cluster = scene.cluster
    with descriptors_limited(family(cluster, range(3)), 20), contextlib.ExitStack() as crowd:
        for node in 0, 1, 2:
            for _ in range(100):
                crowd.enter_context(socket.create_connection(("127.0.0.1", cluster.port + 10 * node)))
        time.sleep(LASTING_S)
    scene.traffic.goes_on()
    with descriptors_limited(family(cluster, range(3)), 0):
        time.sleep(2 * LASTING_S + 2)
    scene.check_unharmed()


@pytest.mark.parametrize("scene", [0], ids=["no cache"], indirect=True)
def test_entries_that_no_running_node_can_read_are_joined_up_again(scene):
    scene.fail((0, 1, 2), "read", "EIO")
    wait_until(lambda: scene.logs().count("fetching the log again") >= 3, "entries to be set aside")
    time.sleep(LASTING_S)
    scene.heal()
    assert all(map(scene.cluster.running, range(3)))
    scene.check_whole()


@pytest.mark.parametrize("scene", [16 << 20], ids=["a whole cache"], indirect=True)
def test_logs_that_stay_unreadable_on_all_nodes_are_joined_up_again(scene):
    """Events go on while no disk can be read, but only if entries stay cached until they are applied."""
    cluster = scene.cluster
    scene.fail((0, 1, 2), "read", "EIO")
    scene.traffic.goes_on()
    cluster.kill(0, 1, 2)
    cluster.restart(0, 1, 2)  # Each must now read its log from the disk.
    wait_until(lambda: scene.logs().count("fetching the log again") >= 2, "entries to be set aside")
    time.sleep(LASTING_S)
    scene.heal()
    assert all(map(cluster.running, range(3)))
    scene.check_whole()


def test_nodes_wait_for_logs_that_none_can_read_and_one_goes_on_without_its_own_once_the_others_save(scene):
    cluster = scene.cluster
    cluster.kill(0, 1, 2)
    scene.fail((0, 1, 2), "open-log", "EIO")
    cluster.restart(0, 1, 2)
    wait_until(lambda: scene.logs().count("waiting for the log") >= 3, "the nodes to wait")
    time.sleep(LASTING_S + 3)
    assert not list(cluster.dir.glob("n*/log/*.unreadable"))
    for node in 0, 1:
        (scene.links / f"n{node}").unlink()
    wait_until(lambda: "may hold the last copy" in cluster.logs(), "the last node to say why it waits")
    assert not list(cluster.dir.glob("n*/log/*.unreadable"))
    (scene.links / "n2").unlink()
    repaired(cluster)

    cluster.kill(2)
    scene.fail([2], "open-log", "EIO")
    cluster.restart(2)
    wait_until(lambda: list(cluster.dir.glob("n2/log/*.unreadable")), "a file to be set aside")
    scene.heal()
    scene.check_whole()
    assert not list(cluster.dir.glob("n[01]/log/*.unreadable"))


@pytest.mark.parametrize(("kind", "error"), [("sync", "EIO"), ("sync", "ENOSPC"), ("write", "EIO")])
def test_a_failed_sync_ends_all_nodes_and_loses_nothing(scene, kind, error):
    cluster = scene.cluster
    scene.fail((0, 1, 2), kind, error)
    wait_until(lambda: sum(map(cluster.running, range(3))) <= 1, "the nodes that write to stop")
    scene.heal()
    cluster.restart(0, 1, 2)
    scene.check_whole()


def test_a_node_that_hangs_while_it_stops_is_ended(scene):
    scene.fail([0], "hang", "ENOMEM")
    scene.cluster.terminate(0)
    scene.heal()
    scene.cluster.restart(0)
    scene.check_whole()
