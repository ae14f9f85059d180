"""Users' addresses outlast retention in files that were set aside."""

from kestrel.storage.salvage import salvage
from kestrel.storage.store import FileStore
from tests.backup import story
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import save


@known_bug("nothing deletes from salvage/")
def test_a_salvaged_archive_expires_with_its_records(start_cluster):
    cluster = start_cluster(*QUICK)
    save(cluster, [event("e1", time=story.days_ago(30), ip="203.0.113.9")])
    folder = cluster.node_dir(cluster.leader(0))
    (archive,) = folder.glob("files/0/*.parquet")
    salvage(FileStore(folder / "files"), 0, 1, [f"0/{archive.name}"])  # As after `trust-disks`.
    assert cluster.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
    wait_until(lambda: not archive.exists(), "the archive to expire", 200)
    require(within(5, lambda: not any(folder.rglob(archive.name))), "the expired records are still in salvage/")
