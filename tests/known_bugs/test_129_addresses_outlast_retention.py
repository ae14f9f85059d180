"""Users' addresses outlast retention in a former `--archive`."""

from tests.bucket.test_archive import START, key_of, offload
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import save


@known_bug("a cluster that has moved can't be told from a clone, whose original needs those objects")
def test_the_objects_of_a_former_archive_expire(start_cluster, s3):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event("e", time=START, ip="203.0.113.9")])
    (former,) = offload(cluster)
    cluster.stop()
    cluster.start("--archive", f"{s3.url}2")
    (moved,) = wait_until(lambda: [file for file in offload(cluster) if file != former], "the move")
    assert cluster.cli("cluster", "set", "--retention", "1h", "--yes").returncode == 0
    wait_until(lambda: key_of(moved) not in s3.sizes(), "the new object to go", 300)
    require(within(10, lambda: key_of(former) not in s3.sizes()), "the expired records are still in the bucket")
