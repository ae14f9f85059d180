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
