"""Status warns while the nodes differ in `--archive`, since the only copy may be in the former bucket."""

from tests.bucket.test_archive import START, offload, problems
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK
from tests.serving.reading import save


def test_status_warns_while_the_leader_is_left_on_the_former_archive(start_cluster, s3):
    cluster, new = start_cluster(*QUICK, "--archive", s3.url), f"s3://{s3.name}-new"
    s3.server.client.create_bucket(Bucket=f"{s3.name}-new")
    save(cluster, [event("e", time=START)])
    offload(cluster)
    missed = cluster.leader(0)
    for node in cluster.nodes:
        if node["name"] != missed:
            node["command"] = [word.replace(s3.url, new) for word in node["command"]]
            cluster.restart(node["name"])
            cluster.wait_healthy()
    wait_until(lambda: f"--archive is {s3.url}, unlike" in problems(cluster), "the warning")
    assert cluster.cli("status", "--check").returncode != 0
