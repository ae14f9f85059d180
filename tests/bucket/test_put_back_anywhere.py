"""A lost object's copy is used even on a node without a replica."""

from tests.bucket.test_archive import START, key_of, offload, problems
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK
from tests.serving.reading import save


def test_a_lost_object_is_made_again_from_a_copy_on_any_node(start_cluster, s3, tmp_path):
    cluster = start_cluster(*QUICK, "--archive", s3.url, nodes=4)
    save(cluster, [event("e", time=START)])
    (file,) = offload(cluster)
    (copy := tmp_path / "copy").write_bytes(s3.get(key_of(file)))
    s3.delete(key_of(file))
    wait_until(lambda: file["name"] in problems(cluster), "the alarm")
    replicas = {each["node"] for each in cluster.status()["partitions"][0]["replicas"]}
    (other,) = {node["name"] for node in cluster.nodes} - replicas
    (place := cluster.node_dir(other) / "files" / file["name"]).parent.mkdir(parents=True, exist_ok=True)
    copy.rename(place)
    wait_until(lambda: key_of(file) in s3.sizes(), "the object to be made again", 90)


def test_a_loss_is_refused_from_the_moment_when_a_follower_has_a_copy(start_cluster, s3, tmp_path, monkeypatch):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event("e", time=START)])
    (file,) = offload(cluster)
    (copy := tmp_path / "copy").write_bytes(s3.get(key_of(file)))
    cluster.stop()
    s3.delete(key_of(file))
    monkeypatch.delenv("KESTREL_SETTLE")
    cluster.start()
    wait_until(lambda: file["name"] in problems(cluster), "the alarm")
    follower = min({node["name"] for node in cluster.nodes} - {cluster.leader(0)})
    copy.rename(cluster.node_dir(follower) / "files" / file["name"])
    reply = cluster.post("/v1/lost-files/accept", {"file": file["name"]})
    assert reply.status == 409 and "is not lost" in reply.json()["detail"]
    wait_until(lambda: key_of(file) in s3.sizes(), "the object to be made again", 90)
