"""A node can't start on a full disk."""

from tests.cluster import wait_until
from tests.docs.pages import ROOT
from tests.known_bugs.expecting import known_bug, require


@known_bug("the start writes before the ballast can be given up")
def test_a_node_gives_up_its_ballast_to_start(start_cluster):
    cluster = start_cluster("--partitions", "1")
    wait_until((ballast := cluster.node_dir(2) / "log/ballast").exists, "the ballast")
    cluster.restart(2, env={"PYTHONPATH": str(ROOT / "tests/storage/full_disk"), "FULL_DISK_FLAG": str(ballast)})
    wait_until(lambda: not cluster.running(2) or cluster.get("/healthz", node=2).status == 200, "the start to end")
    require(cluster.running(2), (cluster.dir / "logs/n2.log").read_text()[-200:])
