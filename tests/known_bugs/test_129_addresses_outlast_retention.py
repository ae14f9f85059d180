"""Users' addresses outlast retention in objects that the log doesn't name."""

from tests.bucket.test_archive import START, key_of, offload
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK, polls
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import save


@known_bug("only the objects that the log has dropped are deleted")
def test_an_object_that_the_log_has_forgotten_expires(start_cluster, s3):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event("e", time=START, ip="203.0.113.9")])
    (file,) = offload(cluster)
    forgotten = key_of(file).replace(".parquet", "0.parquet")  # As after `trust-disks`.
    s3.server.client.put_object(Bucket=s3.name, Key=forgotten, Body=s3.get(key_of(file)))
    assert cluster.cli("cluster", "set", "--retention", "1h", "--yes").returncode == 0
    wait_until(lambda: polls(cluster, START).status == 410, "the records to expire")
    wait_until(lambda: key_of(file) not in s3.sizes(), "the named object to go", 300)
    require(within(10, lambda: forgotten not in s3.sizes()), "the expired records are still in the bucket")
