"""Rows that a source's record alone can't judge: it is missing, or only their partition would reject them."""

import asyncio
import json
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from kestrel.cli.main import main
from kestrel.client import Access
from kestrel.client.gateways import Gateways
from kestrel.loading import claiming, fingerprints
from kestrel.loading.loader import Loader
from kestrel.names import partition_of
from kestrel.sources import registry, stored
from kestrel.sources.wire import BEGUN_WITH_COPIES
from tests.cluster import event, wait_until
from tests.loading.test_source_registry import source
from tests.loading.test_sources import Importer, load  # noqa: F401
from tests.storage.test_lost_files import DAY_MS, FLAGS, delete_everywhere, names, save

# ruff: noqa: F811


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
    moved = [*rows[:-1], rows[-1].replace(advertisers[1], advertisers[0])]
    later = [row.replace(str(load.minute)[:-1], str(load.minute + 60_000)[:-1]) for row in rows]
    for edited in [*rows[:-1], rows[-1].replace(",c,", ",edited,")], moved, later:
        assert "has been edited or moved" in load(edited) and clicks() == [0, 5]
    assert "same first row" in load(rows, source="2")
    for _ in range(2):
        assert not load(rows) and clicks() == [5, 5]
    assert not load(rows[1:2], "--id-salt", "other", source="2") and clicks() == [5, 6]
    grown = [*rows, rows[-1].replace(",c,", ",new,")]
    assert not load(grown) and clicks() == [5, 7]

    for backup in "first", "second":
        assert main(["backup", backup, "--dir", str(cluster.dir)]) == 0
        cluster.stop()
        cluster = start_cluster("--partitions", "2")
        assert main(["restore", backup, "--keep-tokens", "--dir", str(cluster.dir)]) == 0
        load.use(cluster)
        assert not load(grown) and clicks() == [5, 7]


@pytest.mark.parametrize("cause", ["unrecorded", "forgotten"])
def test_a_row_that_an_old_source_rejected_at_a_time_without_records_stays_rejected(load, monkeypatch, cause):
    async def ask(claimant, names, real=claiming.Claimant._ask):
        answers = await real(claimant, names)
        return {name: replace(each, **{cause: each.newest}) for name, each in answers.items()}

    rows = [*load.rows[:2], load.rows[2].replace("click", "clik")]
    with monkeypatch.context() as patch:
        patch.setattr(fingerprints, "BEGUN_WITH_COPIES", "another note")
        assert "1 row rejected" in load(rows)
    monkeypatch.setattr(claiming.Claimant, "_ask", ask)
    assert "may count under another id" in load(load.rows[:5]) and load.clicks == 4


def test_a_new_source_from_before_a_loss_without_copies_is_sent_only_on_the_users_word(load, monkeypatch):
    async def ask(claimant, names, real=claiming.Claimant._ask):
        return {name: replace(each, forgotten=each.newest) for name, each in (await real(claimant, names)).items()}

    monkeypatch.setattr(claiming.Claimant, "_ask", ask)
    assert "loss of partition 0" in load(load.rows[:3], "--id-salt", "s") and load.clicks == 0
    assert not (load(load.rows[:3], "--count-again") or load(load.rows[:4])) and load.clicks == 4


async def test_sources_from_before_level_7_are_copied_to_every_partition(monkeypatch):
    async def ask_leader(_, partition, request, __):
        given[partition] = [*request.values]

    new = source(b"b", [(1, 10, 20)])
    new = replace(new, fingerprint=replace(new.fingerprint, flags={BEGUN_WITH_COPIES: b""}))
    values = {"old": registry.encode(source(b"a", [(1, 10, 20)])), "new": registry.encode(new), "\0file 1": b"?"}
    timeline, given = SimpleNamespace(sources=values, settings=SimpleNamespace(partitions=3)), {}
    node, duty = SimpleNamespace(leading=lambda _: SimpleNamespace(timeline=timeline)), stored.OldSources()
    monkeypatch.setattr(stored.serving, "ask_leader", ask_leader)
    await duty.work(node, None)
    assert given == {1: ["old"], 2: ["old"]}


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
