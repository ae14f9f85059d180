"""Clusters that have had many epochs, or several restores."""

import shutil
from types import SimpleNamespace

from kestrel.backup.destination import MANIFEST, envelope_of
from kestrel.backup.export import stored_orders
from kestrel.backup.folder import Folder
from kestrel.backup.take import Backup
from kestrel.cluster.records import SHARED
from kestrel.cluster.view import ClusterView
from kestrel.counting.epoch import Epoch
from kestrel.epochs.orders import Order, key_of
from kestrel.meta import codec
from kestrel.meta.sqlite import SqliteStore
from kestrel.timeline.files import FileRef
from tests.backup import story
from tests.backup.story import run
from tests.cluster import Cluster, event, wait_until
from tests.serving.reading import ok

FLAGS = ("--partitions", "1")


def test_more_orders_than_fit_in_one_request_are_restored(start_cluster, tmp_path):
    old, folder = start_cluster(*FLAGS), Folder(tmp_path / "backup")
    run(old, "backup", folder.root)
    old.stop()
    _, manifest = folder.read()
    orders = [Order(Epoch(number), cancelled=True, notice="x" * 20_000) for number in range(2, 902)]
    manifest.shared.orders.extend(orders)
    (folder.root / MANIFEST).write_bytes(envelope_of(manifest))
    new = start_cluster(*FLAGS, "--restoring")
    assert story.restore(new, folder.root)["outcome"] == "restored"
    run(new, "backup", tmp_path / "again")
    assert Folder(tmp_path / "again").read()[1].shared.orders == orders


async def test_all_orders_are_read_in_one_request(tmp_path):
    view = ClusterView(SqliteStore(tmp_path / "meta"))
    orders = [Order(Epoch(number), finished_events=0) for number in range(2, 102)]
    await view.meta.commit({}, {SHARED + key_of(each.epoch.number): codec.encode(each) for each in orders})
    before = view.meta.operations
    assert await stored_orders(SimpleNamespace(view=view)) == orders
    assert view.meta.operations - before <= 2
    await view.meta.close()


async def test_a_run_that_passes_over_a_partition_again_rereads_no_file():
    reads = []
    backup = Backup(None, SimpleNamespace(has=lambda ref, **_: reads.append(ref) or True))
    for _ in range(2):
        await backup._copy_file(FileRef("0/a", "archive", 1, b"", 1, 0, 1))
    assert len(reads) == 1


def test_a_receipt_outlasts_two_restores(start_cluster, tmp_path):
    first = start_cluster(*FLAGS)
    receipt = wait_until(lambda: first.send([event("late", time=story.days_ago(1))]).json()["receipt"])
    run(first, "backup", tmp_path / "backup0")
    first.stop()
    for turn in 0, 1:
        (folder := tmp_path / f"restored{turn}").mkdir()
        shutil.copy(first.dir / "secret", folder)
        with Cluster(folder, *FLAGS, "--restoring") as new:
            story.restore(new, tmp_path / f"backup{turn}")
            run(new, "backup", tmp_path / f"backup{turn + 1}")
            assert ok(new.get(f"/v1/receipts/{receipt}")) == {"saved": True}
