"""A bucket that lists its objects, but returns or takes none, holds `cluster wait` up and names the cause."""

from types import SimpleNamespace

from kestrel.files.objects import Objects
from tests.bucket import test_objects
from tests.bucket.test_archive import QUICK, START, offload, problems
from tests.cluster import Cluster, event, wait_until
from tests.s3 import S3, Fault
from tests.serving.reading import ok, save
from tests.slowpath import world as slow


def obstacles(cluster: Cluster) -> str:
    return " ".join(ok(cluster.post("/v1/census"))["obstacles"])


def test_an_object_that_is_listed_but_not_returned_is_noticed(start_cluster, s3: S3, monkeypatch):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event("e", time=START)])
    offload(cluster)
    s3.fault = Fault.DISABLED_KEY
    wait_until(lambda: "the bucket doesn't return" in problems(cluster), "the scrub's alarm")
    assert "accept-loss" not in problems(cluster)
    s3.fault = Fault.NONE
    wait_until(lambda: "the bucket doesn't return" not in problems(cluster) and not obstacles(cluster), "its end")

    cluster.stop()
    monkeypatch.setenv("KESTREL_SETTLE", "3600s")  # The scrub then comes too late to help.
    s3.fault = Fault.DISABLED_KEY
    cluster.start()
    wait_until(lambda: "KMS.DisabledException" in obstacles(cluster), "the census to find the cause")


async def test_an_object_that_is_listed_but_gone_is_lost_once_the_wait_has_asked_for_it(tmp_path, s3: S3):
    world = slow.World(tmp_path)
    world.send(slow.event("e", slow.MIDNIGHT))
    world.step()
    test_objects.offload(world, s3, (archive := world.files("archive")))
    objects = Objects(SimpleNamespace(number=0, timeline=world.timeline), s3.url, None, None, None)
    s3.fault = Fault.STALE_LIST
    await objects.require_readable()
    assert objects.lost == {archive[0].name}
    await objects.recount()
    assert objects.lost, "the list does not outweigh the read"


def test_the_wait_after_a_new_disk_lasts_until_the_bucket_names_it(start_cluster, s3: S3):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    wait_until(lambda: not obstacles(cluster), "the first owners")
    s3.fault = Fault.QUOTA
    cluster.terminate(0)
    (folder := cluster.node_dir(0)).rename(cluster.dir / "old-disk")  # It stays, so its inode isn't used again.
    folder.mkdir()
    cluster.restart(0)
    wait_until(lambda: "owners/0 has yet to name" in (found := obstacles(cluster)) and "QuotaExceeded" in found)
    s3.fault = Fault.NONE
    wait_until(lambda: not obstacles(cluster), "the new owners")
