"""Disks fail under a real cluster that is taking events. Afterwards every acknowledged event must be counted once."""

import contextlib
import http.client
import json
import os
import random
import shutil
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import pytest

from kestrel.storage.store import FileStore
from kestrel.storage.wal.recovery import recover
from kestrel.timeline.stripes import is_stripe
from kestrel.timeline.timeline import Timeline
from tests.cluster import event, wait_until
from tests.storage.waiting import flip

ADVERTISERS = [f"a{number}" for number in range(6)]
PARTITIONS = 2
FLAGS = ("--lateness", "2s", "--partitions", str(PARTITIONS))
PATIENCE_S = 180


class Traffic:
    """Sends live and late events, each batch until it is acknowledged."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.acknowledged = []
        self.receipts = set()
        self._stopping = self._abandoned = False
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def goes_on(self):
        enough = len(self.acknowledged) + 500
        wait_until(lambda: len(self.acknowledged) >= enough, "events to be acknowledged", PATIENCE_S)

    def abandon(self):
        self._stopping = self._abandoned = True
        self._thread.join()

    def check(self):
        self.goes_on()
        self._stopping = True
        wait_until(lambda: not self._thread.is_alive(), "the last batch", PATIENCE_S)
        for receipt in self.receipts:
            wait_until(lambda r=receipt: self.cluster.get(f"/v1/receipts/{r}").json().get("saved"), "a receipt", 120)
        minutes = [sent["time"] // 60_000 for sent in self.acknowledged]
        for advertiser in ADVERTISERS:
            query = {"advertiser": advertiser, "from": min(minutes) * 60_000, "to": (max(minutes) + 1) * 60_000}
            own = [sent for sent in self.acknowledged if sent["advertiser"] == advertiser]
            windows = json.loads(self._read("/v1/counts", query))["windows"]
            counts = [window["campaigns"].get("c1", {}).get("impressions", 0) for window in windows]
            assert +Counter(dict(enumerate(counts, min(minutes)))) == Counter(sent["time"] // 60_000 for sent in own)
            logged = {json.loads(line)["event"]["id"] for line in self._read("/v1/log", query).splitlines()}
            assert logged == {sent["id"] for sent in own}

    def _read(self, path, query):
        def answered():
            reply = self.cluster.get(path, query)
            assert reply.status == 200, reply.body
            return reply

        return wait_until(answered, path).body

    def _run(self):
        chance = random.Random(1)
        while not self._stopping:
            batch = [event(f"e{len(self.acknowledged) + n}", chance.choice(ADVERTISERS)) for n in range(50)]
            batch[0]["time"] -= chance.randrange(120_000, 1_200_000)
            while not self._abandoned and not self._deliver(batch):
                time.sleep(0.05)
            self.acknowledged += batch
            time.sleep(0.02)

    def _deliver(self, batch):
        with contextlib.suppress(OSError, http.client.HTTPException):
            reply = self.cluster.send(batch, timeout=10)
            if reply.status == 202:
                self.receipts.add(reply.json()["receipt"])
            return reply.status in (200, 202)
        return False


@pytest.fixture
def begin(start_cluster):
    """A cluster under traffic, which has archived some of it."""
    with contextlib.ExitStack() as cleanup:

        def begin(*flags, nodes=3):
            cluster = start_cluster(*FLAGS, *flags, nodes=nodes)
            traffic = Traffic(cluster)
            cleanup.callback(traffic.abandon)
            traffic.goes_on()
            receipt = next(iter(traffic.receipts))
            wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json()["saved"], "an archive", PATIENCE_S)
            wait_until(lambda: all(part["files"] for part in cluster.status()["partitions"]), "files", PATIENCE_S)
            return cluster, traffic

        yield begin


def stored(cluster, node):
    """The node's whole files, by name."""
    root, found = cluster.node_dir(node) / "files", {}
    for path in root.glob("*/*"):
        with contextlib.suppress(FileNotFoundError):
            if path.suffix not in (".part", ".damaged"):
                found[str(path.relative_to(root))] = path.read_bytes()
    return found


def log_files(cluster, node):
    return sorted((cluster.node_dir(node) / "log").glob("*.wal"))


def repaired(cluster):
    cluster.wait_healthy(PATIENCE_S)
    wait_until(lambda: not any(p["missing_copies"] for p in cluster.status()["partitions"]), "copies", PATIENCE_S)


def published(cluster, node):
    """The files that the node's latest checkpoints list. The folders also hold retired ones for a while."""
    with tempfile.TemporaryDirectory() as folder:
        for path in log_files(cluster, node):
            shutil.copy(path, folder)
        snapshots = [head.snapshot for log, (head, *_) in recover(Path(folder)).logs.items() if not is_stripe(log)]
    assert len(snapshots) == PARTITIONS and all(snapshots)
    return [ref for snapshot in snapshots for ref in Timeline.restore(snapshot).files.values()]


def holds(cluster, node, refs):
    store = FileStore(cluster.node_dir(node) / "files")
    return all(store.has(ref) and store.checksum(ref.name) == ref.checksum for ref in refs)


def rely_on(cluster, survivor):
    """Once the survivor has every file the other nodes lose theirs, so that all history must come from it."""
    repaired(cluster)
    others = [node for node in range(3) if node != survivor]

    def held_by_survivor():
        refs = published(cluster, others[0])
        return holds(cluster, survivor, refs) and refs

    for ref in wait_until(held_by_survivor, "the survivor to hold every file", PATIENCE_S):
        for node in others:
            (cluster.node_dir(node) / "files" / ref.name).unlink(missing_ok=True)
    cluster.kill(others[0])


def empty(cluster, node, earlier):
    cluster.wipe(node)


def roll_back(cluster, node, earlier):
    shutil.rmtree(cluster.node_dir(node))
    shutil.copytree(earlier, cluster.node_dir(node))


def flip_bits(cluster, node, earlier):
    for path in log_files(cluster, node):
        for back in 1, 5000, 50_000:
            flip(path, -back)
    for name in stored(cluster, node):
        flip(cluster.node_dir(node) / "files" / name, 100)


def delete_files(cluster, node, earlier):
    log_files(cluster, node)[-1].unlink()
    for name in sorted(stored(cluster, node))[::2]:
        (cluster.node_dir(node) / "files" / name).unlink()


@pytest.mark.parametrize("harm", [empty, roll_back, flip_bits, delete_files])
def test_a_leaders_harmed_disk_is_repaired_from_its_peers(begin, tmp_path, harm):
    cluster, traffic = begin()
    victim = cluster.index(cluster.leader(0))
    cluster.pause(victim)
    shutil.copytree(cluster.node_dir(victim), tmp_path / "earlier", ignore=shutil.ignore_patterns("ballast"))
    cluster.resume(victim)
    traffic.goes_on()
    cluster.wait_healthy()
    cluster.kill(victim)
    harm(cluster, victim, tmp_path / "earlier")
    traffic.goes_on()
    cluster.restart(victim)
    rely_on(cluster, victim)
    traffic.check()


def test_torn_writes_on_all_three_disks_lose_nothing(begin):
    cluster, traffic = begin()
    cluster.cut_power(0, 1, 2)
    for node, tear in enumerate([bytes(4096), random.Random(1).randbytes(700), b"KWAL\x01"]):
        with log_files(cluster, node)[-1].open("ab") as file:
            file.write(tear)
    cluster.restart(0, 1, 2)
    repaired(cluster)
    traffic.check()


def test_files_that_rot_under_a_running_node_are_replaced(begin):
    cluster, traffic = begin()
    flip_bits(cluster, 1, None)
    delete_files(cluster, 1, None)
    rely_on(cluster, 1)
    traffic.check()


def test_a_machine_that_is_gone_for_good_is_replaced(begin):
    cluster, traffic = begin("--gone-after", "5s", nodes=4)
    victim = cluster.leader(0)
    cluster.kill(victim)
    cluster.wipe(victim)
    wait_until(lambda: all(victim not in str(p["replicas"]) for p in cluster.status()["partitions"]), "new voters", 180)
    repaired(cluster)

    def three_copies():
        living = [node for node in range(4) if cluster.running(node)]
        refs = published(cluster, living[0])
        return all(holds(cluster, node, refs) for node in living)

    wait_until(three_copies, "three copies of every file", PATIENCE_S)
    cluster.kill(cluster.leader(0))
    traffic.check()


def test_full_disks_refuse_events_and_recover(begin, tmp_path):
    cluster, traffic = begin()
    flags = [tmp_path / f"full{node}" for node in range(3)]
    shim = os.pathsep.join(filter(None, [str(Path(__file__).parent / "full_disk"), os.environ.get("PYTHONPATH")]))
    for node, flag in enumerate(flags):
        cluster.restart(node, env={"PYTHONPATH": shim, "FULL_DISK_FLAG": str(flag)})
        cluster.wait_healthy()
    flags[cluster.index(cluster.leader(0))].touch()
    for _ in range(3):
        traffic.goes_on()
    for flag in flags:
        flag.touch()
    wait_until(lambda: cluster.send([event("refused", "other")]).status == 429, "a refusal")
    assert "disk" in json.dumps(cluster.status()["problems"])
    assert all(map(cluster.running, range(3)))
    for flag in flags:
        flag.unlink()
    repaired(cluster)
    traffic.check()
