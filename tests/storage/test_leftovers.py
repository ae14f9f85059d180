"""Users' addresses expire also in files that were set aside."""

import os

from kestrel.storage.salvage import salvage
from kestrel.storage.store import FileStore
from tests.backup import story
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK
from tests.serving.reading import save


def test_a_salvaged_archive_expires_with_its_records(start_cluster):
    cluster = start_cluster(*QUICK)
    save(cluster, [event("e1", time=story.days_ago(30), ip="203.0.113.9")])
    folder = cluster.node_dir(cluster.leader(0))
    (archive,) = folder.glob("files/0/*.parquet")
    save(cluster, [event("e2", time=story.days_ago(1))])
    (recent,) = set(folder.glob("files/0/*.parquet")) - {archive}
    salvage(FileStore(folder / "files"), 0, 1, [f"0/{archive.name}", f"0/{recent.name}"])  # As after `trust-disks`.
    old, new = (folder / "log" / f"{name}.unreadable" for name in ("old", "new"))
    old.touch(), new.touch()
    os.utime(old, (0, story.days_ago(5) // 1000))
    assert cluster.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
    wait_until(lambda: not archive.exists(), "the archive to expire", 200)
    wait_until(lambda: not any(folder.rglob(archive.name)) and not old.exists(), "the leftovers to expire")
    assert [path.name for path in folder.glob("salvage/0/*")] == [recent.name] and new.exists()
