"""A restored cluster's epoch 1 names the definition that the old cluster's did."""

import tarfile

from tests.backup import story
from tests.cluster import wait_until
from tests.compatibility.write_folder import FOLDERS
from tests.serving.reading import ok


def test_the_first_definition_survives_a_restore_and_a_further_backup(start_cluster, tmp_path):
    with tarfile.open(FOLDERS / "0.1.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    for source, copy in ("backup", "second"), ("second", "third"):
        cluster = start_cluster(*story.FLAGS, "--retention", "36500d")
        assert ok(cluster.get("/v1/epochs/1"))["definition"] != 1
        story.restore(cluster, tmp_path / source)
        for node in range(3):
            wait_until(lambda: ok(cluster.get("/v1/epochs/1", node=node))["definition"] == 1)  # noqa: B023
        story.run(cluster, "backup", tmp_path / copy)
        cluster.stop()
