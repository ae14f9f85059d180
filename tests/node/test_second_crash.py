"""One machine is down, and then the others crash, go back to old copies, or lose their power."""

import shutil
from argparse import Namespace
from types import SimpleNamespace

from kestrel.cli import cluster as command
from kestrel.errors import Conflict, NotFound
from tests.cluster import Etcd, event, wait_until
from tests.node.test_gateway_as_witness import copy_disks
from tests.node.test_lost_disks import advice, read, save


def test_crashes_beside_a_dead_machine_end_by_themselves_and_a_power_cut_takes_one_command(start_cluster):
    cluster = start_cluster("--partitions", "2")
    save(cluster, "first")
    cluster.wait_healthy()
    assert "no partition is unavailable" in cluster.cli("cluster", "trust-disks", "--all", "--accept-loss").stderr
    cluster.kill(0)
    for crashed in (1,), (2,), (1, 2):
        cluster.restart(*crashed)
        save(cluster, f"after {crashed}")
        wait_until(lambda: cluster.send(event("live", f"a{n}") for n in range(20)).status == 200, "both partitions")

    cluster.restart(0)
    cluster.wait_healthy()
    cluster.pause(0, 1, 2)
    cluster.cut_power(0, 1, 2)
    cluster.restart(1, 2)
    said = advice(cluster, "`--all`")
    assert "too few replicas can vouch" in said and "may be missing, but the metadata store knows of none" in said
    wait_until(lambda: {each["state"] for each in cluster.status()["partitions"]} == {"unavailable"})
    assert cluster.cli("cluster", "trust-disks", "--all", "--accept-loss").stdout.count("goes on") == 2
    assert read(cluster)[0] == 4


def test_old_copies_that_were_written_over_the_folders_are_exposed(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster = start_cluster("--partitions", "1", "--etcd", etcd.location)
        save(cluster, "first")
        cluster.wait_healthy()
        etcd.kill(0)
        copy_disks(cluster, tmp_path / "old")
        save(cluster, "second")
        cluster.kill(0, 1, 2)
        etcd.start(0)
        for node in range(3):
            (cluster.node_dir(node) / "acknowledged").unlink(missing_ok=True)  # As `rsync --inplace --delete` would.
            shutil.copytree(tmp_path / "old" / str(node), cluster.node_dir(node), dirs_exist_ok=True)
        cluster.restart(0, 1, 2)
        assert "trust-disks 0" in advice(cluster, "the disks are outdated")


def test_all_goes_on_past_logs_that_have_ended_or_recovered_meanwhile(monkeypatch):
    logs = {number: SimpleNamespace(state="unavailable", leader=None) for number in range(3)}

    def call(method, path):
        number = int(path.split("/")[3])
        if number == 0:
            del logs[0]
            raise NotFound("there is no partition 0")
        logs[number].leader = "n0"
        if number == 1:
            raise Conflict("partition 1 is not waiting for a replica")

    monkeypatch.setattr(command, "_status", lambda client: SimpleNamespace(logs=lambda: logs))
    command._trust_disks(SimpleNamespace(call=call), Namespace(all=True, partitions=[], accept_loss=True, timeout="1s"))
    assert logs[2].leader
