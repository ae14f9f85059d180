"""Rows that a source's record alone can't judge: it is missing, or only their partition would reject them."""

import asyncio
import json
import subprocess
import sys

import pytest

from kestrel.cli.main import main
from kestrel.client import Access
from kestrel.client.gateways import Gateways
from kestrel.loading import screening
from kestrel.loading.loader import Loader
from kestrel.names import partition_of
from tests.cluster import event, wait_until
from tests.loading.test_previous_loaders import earlier  # noqa: F401
from tests.loading.test_sources import Importer, load  # noqa: F401
from tests.serving.reading import ok
from tests.storage.test_lost_files import DAY_MS, FLAGS, delete_everywhere, names, save
from tests.upgrade.test_finishing import old_cluster, switch  # noqa: F401

# ruff: noqa: F811


def test_rows_that_0_4_0_left_out_are_not_counted_again(old_cluster, earlier, tmp_path, monkeypatch, capsys):
    def old(rows, *flags):
        command = [earlier.python, "-m", "kestrel", "import", load.write(rows), "--make-ids", *flags]
        subprocess.run(command, check=True)

    load = Importer(cluster := old_cluster, tmp_path, monkeypatch, capsys)
    rows = [f"click,{load.name},c,{load.minute - 540_000 + 7013 * number},n{number}\n" for number in range(40)]
    monkeypatch.setenv("KESTREL_TOKEN", cluster.token("admin"))
    old(rows[:20])
    for at in 12, 19:
        rows[at] = rows[at].replace(",c,", ",edited,")
    old(second := rows[10:15] + rows[20:30] + rows[15:20], "--lookalikes", "skip")
    assert load.clicks == 30
    for node in range(3):
        switch(cluster, node, sys.executable)
    wait_until(lambda: ok(cluster.post("/v1/upgrade/finish")))

    wait_until(lambda: all(ok(cluster.get("/v1/sources", {"name": "s"}, node=n)).get("unrecorded") for n in range(3)))
    load.use(cluster)
    monkeypatch.setattr(screening, "KEYS_IN_LOOKUP", 7)
    monkeypatch.setattr(screening, "PLACES_IN_LOOKUP", 2)
    second += [rows[20], *rows[30:35]]  # A row that is like one of the file's own is a new event.
    assert "10 rows rejected" in load(second, "--imported-before") and load.clicks == 36
    assert "10 rows rejected" in load(second + rows[35:]) and load.clicks == 41


def test_a_source_that_is_lost_with_partition_0_adds_only_its_lost_rows(start_cluster, tmp_path, monkeypatch, capsys):
    def clicks():
        counts = []
        for load.name in advertisers:
            counts.append(wait_until(lambda: [load.clicks], "the counts")[0])
        return counts

    cluster = start_cluster("--partitions", "2", nodes=6)
    cluster.wait_healthy()
    load = Importer(cluster, tmp_path, monkeypatch, capsys)
    advertisers = [next(name for n in range(99) if partition_of(name := f"a{n}", 2) == home) for home in (0, 1)]
    rows = [row.replace(load.name, name) for row in load.rows[:5] for name in advertisers]
    load.name = advertisers[-1]
    assert "1 row rejected" in load([rows[0].replace("click", "clik"), *rows[1:]])
    assert not load(rows) and clicks() == [5, 5]

    lost, kept = ({each["node"] for each in partition["replicas"]} for partition in cluster.status()["partitions"])
    assert len(lost & kept) <= 1
    cluster.kill(*lost)
    for node in lost:
        cluster.wipe(node)
    cluster.restart(*lost)
    wait_until(lambda: cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0, "the order")
    cluster.wait_healthy()
    for edited in [*rows[:-1], rows[-1].replace(",c,", ",edited,")], [row.replace(",c,", ",edited,") for row in rows]:
        assert "whether the row was edited" in load(edited) and clicks() == [0, 5]
    for _ in range(2):
        assert "5 rows rejected" in load(rows) and clicks() == [5, 5]
    assert not load(rows[1:2], "--id-salt", "other", source="2") and clicks() == [5, 6]
    grown = [*rows, rows[-1].replace(",c,", ",new,")]
    assert "--imported-before" in load(grown) and clicks() == [5, 6]
    assert "5 rows rejected" in load(grown, "--imported-before") and clicks() == [5, 7]

    for backup in "first", "second":
        assert main(["backup", backup, "--dir", str(cluster.dir)]) == 0
        cluster.stop()
        cluster = start_cluster("--partitions", "2")
        assert main(["restore", backup, "--keep-tokens", "--dir", str(cluster.dir)]) == 0
        load.use(cluster)
        assert "5 rows rejected" in load(grown) and clicks() == [5, 7]


def test_an_import_sends_nothing_to_a_cluster_that_was_restored_meanwhile(start_cluster, tmp_path, monkeypatch, capsys):
    async def load_elsewhere(loader, *args, real=Loader.load):
        transport = loader._client.transport
        transport.access, transport.gateways = Access.from_dir(restored.dir), Gateways(restored.gateways)
        await transport.close()
        await real(loader, *args)

    cluster, restored = start_cluster("--partitions", "2"), start_cluster("--partitions", "2")
    load = Importer(cluster, tmp_path, monkeypatch, capsys)
    assert main(["backup", "copy", "--dir", str(cluster.dir)]) == 0
    assert main(["restore", "copy", "--keep-tokens", "--dir", str(restored.dir)]) == 0
    rows = load.rows[:10]
    assert "1 row rejected" in load([rows[0].replace("click", "clik"), *rows[1:]])
    with monkeypatch.context() as patch:
        patch.setattr(Loader, "load", load_elsewhere)
        said = load(rows)
    load.use(restored)
    assert not load(rows) and load.clicks == 10
    assert "Send every file again" in said


@pytest.mark.parametrize("is_during_import", [False, True])
def test_a_row_beside_a_lost_archive_can_be_mended(start_cluster, tmp_path, monkeypatch, capsys, is_during_import):
    def accept_loss():
        assert cluster.cli("cluster", "accept-loss", name).returncode == 0

    async def send_after_the_loss(*arguments):
        await asyncio.to_thread(accept_loss)
        await send(*arguments)

    cluster, send = start_cluster(*FLAGS), Loader.load
    cluster.wait_healthy()
    load = Importer(cluster, tmp_path, monkeypatch, capsys)
    save(cluster, [event("old", time=(gone := load.minute - 50 * DAY_MS))])
    (name,) = names(cluster, ".parquet")
    wait_until(lambda: len([*cluster.dir.glob(f"n*/files/{name}")]) == 3, "its copies")
    delete_everywhere(cluster, name)
    cluster.send([event("old", time=gone)])
    wait_until(lambda: f"no copy of {name}" in json.dumps(cluster.status()), "the loss")

    wrong, right = (f"click,{load.name},c,{time},n\n" for time in (gone, load.minute - 1))
    with monkeypatch.context() as patch:
        patch.setattr(Loader, "load", send_after_the_loss) if is_during_import else accept_loss()
        error = load([right, wrong])
    assert ("1 row rejected" if is_during_import else "archive was lost") in error and load.clicks == 1
    assert not load([right, right]) and load.clicks == 2


def test_another_sources_rows_can_not_be_appended(load):
    assert not (load(load.rows[:4]) or load(load.rows[4:8], source="2"))
    assert "has grown to overlap" in load(load.rows[:8]) and load.clicks == 8
    assert not load(load.rows[:4] + load.rows[8:10]) and load.clicks == 10
    ours = load.rows[:4] + load.rows[8:12]
    assert not load(ours) and load.clicks == 12
    assert "has grown to overlap" in load(ours + load.rows[4:8]) and load.clicks == 12
    assert "has grown to overlap" in load(load.rows[4:10], source="2") and load.clicks == 12
    assert not load(ours + load.rows[4:6], "--apart-from", f"{load.name}2") and load.clicks == 14
    assert "has grown to overlap" in load(ours + load.rows[4:8]) and load.clicks == 14
