"""Status is clean while the nodes differ in `--archive`, and the only copy is in the former bucket."""

from tests.bucket.test_archive import START, offload, old_files, problems
from tests.cluster import event
from tests.known_bugs.clusters import QUICK
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import save


@known_bug("only the leader's own setting is compared with the objects", strict=False)
def test_status_warns_while_the_leader_is_left_on_the_former_archive(start_cluster, s3):
    """It passes if a busy machine causes a takeover, since the other nodes move the objects."""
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

    def is_moved_or_named():
        said = problems(cluster)
        return "--archive" in said or s3.name in said or old_files(cluster)[0]["object"].startswith(new)

    require(within(8, is_moved_or_named), "the only copy is in the former bucket, and status does not say so")
