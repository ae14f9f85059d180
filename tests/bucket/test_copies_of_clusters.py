"""A cluster and a copy of its folders, of which one is stopped."""

import shutil
import time

import pytest

from kestrel.cluster import identity
from kestrel.meta import codec
from tests.backup import story
from tests.bucket.test_archive import END, QUICK, START, key_of, offload, old_files, problems
from tests.cluster import Cluster, event, wait_for_all_clear, wait_until
from tests.s3 import S3
from tests.serving.reading import save


@pytest.mark.parametrize("suffix", ["-copy", None], ids=["another archive", "the same archive"])
def test_a_copy_that_stops_before_it_has_its_objects_loses_none_to_a_merge(start_cluster, s3: S3, tmp_path, suffix):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event("e", "a0", time=START)])
    (file,) = offload(cluster)
    cluster.stop()
    shutil.copytree(cluster.dir, tmp_path / "copy")
    with Cluster(tmp_path / "copy", *QUICK, "--archive", f"s3://{s3.name}{suffix}" if suffix else s3.url) as copy:
        wait_until(lambda: any("/borrowed/0/" in key for key in s3.sizes()), "the copy's mark")
        copy.stop()
        cluster.start()
        save(cluster, [event("later", "a0", time=START)])
        (later,) = (each for each in offload(cluster) if each != file)
        for number in range(9):
            save(cluster, [event(f"e{number}", "a0", time=START)])
        wait_until(lambda: file not in offload(cluster) and key_of(later) not in s3.sizes(), "a merge, and deletions")
        s3.server.client.create_bucket(Bucket=f"{s3.name}-copy")
        copy.start("--archive", f"s3://{s3.name}-copy")
        wait_until(lambda: "-copy" in old_files(copy)[0]["object"], "the copy to fetch its object")
        assert len(story.raw_log(copy, START, END)) == 1
    assert cluster.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
    wait_until(lambda: key_of(file) not in s3.sizes(), "retention to delete the object")


@pytest.fixture
def of_earlier_release(start_cluster, s3: S3) -> tuple[Cluster, dict]:
    """A stopped cluster, with folders of format 1 and no list of owners, and its object."""
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    for path in cluster.dir.glob(f"n*/{identity.FILE_NAME}"):
        found = identity.read_folder(path.parent)
        path.write_bytes(codec.encode(identity.Identity(found.cluster, found.node, 1)))
    save(cluster, [event("e", "a0", time=START)])
    (file,) = offload(cluster)
    cluster.stop()
    s3.delete(next(key for key in s3.sizes() if key.endswith("owners/0")))
    time.sleep(1)  # Files' names have whole seconds.
    return cluster, file


def cut_retention(cluster: Cluster) -> None:
    assert cluster.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
    wait_until(lambda: not old_files(cluster), "the history to be dropped")


@pytest.mark.parametrize("copy_file", [shutil.copy, shutil.copy2], ids=["new times", "same times"])
def test_a_copy_that_is_upgraded_first_leaves_the_objects_to_its_original(of_earlier_release, s3, tmp_path, copy_file):
    cluster, file = of_earlier_release
    shutil.copytree(cluster.dir, tmp_path / "copy", copy_function=copy_file)
    with Cluster(tmp_path / "copy", *QUICK) as copy:
        cut_retention(copy)
        time.sleep(8)
        assert key_of(file) in s3.sizes()
        wait_until(lambda: "just before its upgrade" in problems(copy), "the alarm")
    cluster.start()
    assert len(story.raw_log(cluster, START, END)) == 1
    cut_retention(cluster)
    wait_until(lambda: key_of(file) not in s3.sizes(), "the original to delete it")


@pytest.mark.parametrize("way_out", ["an empty object", "another archive"])
def test_a_cluster_that_was_moved_for_its_upgrade_gets_to_delete(of_earlier_release, s3, tmp_path, way_out):
    cluster, file = of_earlier_release
    shutil.copytree(cluster.dir, tmp_path / "moved")
    with Cluster(tmp_path / "moved", *QUICK) as moved:
        wait_until(lambda: "just before its upgrade" in problems(moved), "the alarm")
        if way_out == "an empty object":
            s3.put(key_of(file).removesuffix(file["name"]) + "owners/0", b"")
        else:
            moved.stop()
            moved.start("--archive", f"{s3.url}2")
            (file,) = wait_until(lambda: [each for each in offload(moved) if each != file], "the move")
        cut_retention(moved)
        wait_until(lambda: key_of(file) not in s3.sizes(), "the deletion")
        wait_for_all_clear(moved)
