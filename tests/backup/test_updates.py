"""An update never costs a backup anything that only it holds, and a restore keeps what the backup covers."""

import os
import shutil

from kestrel.backup.folder import Folder
from kestrel.backup.in_bucket import InBucket
from kestrel.backup.put_back import Restoration
from tests.backup import story
from tests.backup.story import refusal, run
from tests.cluster import Cluster, event, wait_until
from tests.serving.reading import MINUTE, ok, save
from tests.spread import in_first_share

FLAGS = ("--partitions", "1")


def events(prefix, count, time):
    return [event(in_first_share(f"{prefix}{number}"), time=time) for number in range(count)]


def contents(folder):
    return {path: path.read_bytes() for path in (folder / "manifest.json", *folder.glob("files/*/*"))}


def test_a_cluster_that_went_back_and_took_more_events_does_not_replace_its_backup(start_cluster, tmp_path):
    cluster, start, folder = start_cluster(*FLAGS), story.days_ago(3), tmp_path / "backup"
    save(cluster, events("first", 100, start))
    run(cluster, "backup", folder)
    cluster.stop()
    shutil.copytree(cluster.dir, tmp_path / "earlier")
    cluster.start()
    save(cluster, events("lost", 100, start))
    run(cluster, "backup", folder)
    before = contents(folder)
    cluster.stop()
    shutil.rmtree(cluster.dir)
    shutil.move(tmp_path / "earlier", cluster.dir)
    cluster.cut_power(0, 1, 2)  # Or the machines would remember more than their disks, and wait.
    cluster.start()
    save(cluster, events("later", 3000, start))
    run(cluster, "backup", tmp_path / "other")
    assert "may have gone back" in refusal(cluster, "backup", folder)
    assert contents(folder) == before
    next(folder.glob("files/0/*.timeline")).write_bytes(b"damaged")
    assert "may have gone back" in refusal(cluster, "backup", folder)


def test_the_last_copy_of_a_given_up_archive_stays(start_cluster, tmp_path):
    cluster, folder = start_cluster(*FLAGS), tmp_path / "backup"
    save(cluster, events("old", 100, story.days_ago(3)))
    assert cluster.cli("cluster", "wait").returncode == 0
    run(cluster, "backup", folder)
    [kept] = folder.glob("files/0/*.parquet")
    name = f"0/{kept.name}"
    for copy in cluster.dir.glob(f"n*/files/{name}"):
        copy.unlink()
    wait_until(lambda: f"no copy of {name}" in str(cluster.status()["problems"]), "status to name the file", 120)
    assert not run(cluster, "backup", folder)["lacking"]
    assert cluster.cli("cluster", "accept-loss", name).returncode == 0
    assert f"has given up {name}" in refusal(cluster, "backup", folder)
    assert kept.exists()


def test_a_cursor_from_after_the_last_event_works_after_a_restore(start_cluster, tmp_path):
    cluster, start, folder = start_cluster(*FLAGS), story.days_ago(1), tmp_path / "backup"
    save(cluster, events("e", 100, start))
    query = {"advertiser": "a1", "from": start, "to": start + MINUTE}
    cursor = ok(cluster.get("/v1/counts", query))["cursor"]
    run(cluster, "backup", folder)
    (tmp_path / "new").mkdir()
    shutil.copy(cluster.dir / "secret", tmp_path / "new")
    with Cluster(tmp_path / "new", *FLAGS, "--restoring") as new:
        story.restore(new, folder)
        wait_until(lambda: ok(new.get("/v1/counts", query)))
        ok(new.get("/v1/counts", query | {"after": cursor}))


def test_an_update_leaves_a_folder_alone_while_a_restore_reads_it(shared_cluster, tmp_path):
    folder = tmp_path / "backup"
    run(shared_cluster, "backup", folder)
    older = shutil.copytree(folder, tmp_path / "older", copy_function=os.link)
    before = contents(folder)
    with Folder(folder).reading():
        assert "`kestrel restore` is reading" in refusal(shared_cluster, "backup", folder)
        assert contents(folder) == before
    with Folder(older).reading():
        run(shared_cluster, "backup", folder)
    assert contents(folder) != before


def test_an_update_deletes_no_object_that_a_restore_reads(shared_cluster, s3):
    url = f"s3://{s3.name}/backup"
    run(shared_cluster, "backup", url)
    s3.put("backup/readers/1000-abandoned", b"")
    source = InBucket(url, 0)
    with source.reading():
        files = Restoration(source).files
        run(shared_cluster, "backup", url)
        source.check(files)
    run(shared_cluster, "backup", url)
    assert not s3.sizes("backup/readers/")
    assert not any(f"backup/files/{ref.name}" in s3.sizes("backup/") for ref in files if ref.kind == "incoming")
