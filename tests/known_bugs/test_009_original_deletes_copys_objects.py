"""A cluster deletes objects that a stopped copy of its folders needs."""

import shutil

from tests.bucket.test_archive import END, QUICK, START, key_of, offload, old_files
from tests.cluster import Cluster, event, wait_until
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import save


@known_bug("nothing tells the original that a stopped copy exists")
def test_a_stopped_copy_keeps_its_history_when_the_original_drops_it(start_cluster, s3, tmp_path):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event("e", time=START)])
    (file,) = offload(cluster)
    cluster.stop()
    shutil.copytree(cluster.dir, tmp_path / "copy")
    cluster.start()
    assert cluster.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
    wait_until(lambda: not old_files(cluster), "the original to drop its history")
    wait_until(lambda: key_of(file) not in s3.sizes(), "retention to delete the object")
    cluster.stop()
    with Cluster(tmp_path / "copy", *QUICK) as copy:
        assert wait_until(lambda: old_files(copy))[0]["name"] == file["name"]
        query = {"advertiser": "a1", "from": START, "to": END}
        require(within(3, lambda: copy.get("/v1/log", query).status == 200), "the copy can't read its raw records")
