"""Ids are hashed without a key."""

from kestrel.archive.index import filters_of
from tests.backup import story
from tests.cluster import event
from tests.known_bugs.clusters import QUICK
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import save

PAGE_BYTES = 2048


@known_bug("an id's key depends on no secret")
def test_two_clusters_hash_an_id_differently(start_cluster):
    late, indexes = event("e1", time=story.days_ago(3)), []
    for _ in range(2):
        save(cluster := start_cluster(*QUICK), [late])
        cluster.stop()
        index = next(cluster.dir.glob("n*/files/0/*.index"))
        (bloom,) = filters_of(index)
        indexes.append(index.read_bytes()[bloom.offset :][:PAGE_BYTES])
        assert any(indexes[-1])
    require(indexes[0] != indexes[1], "anyone can compute what a cluster stores for an id")
