"""The keys of ids depend on a secret, which stays with the history that was indexed under it."""

import hashlib

from kestrel.archive.index import filters_of
from kestrel.counting.definition import id_keys
from tests.backup import story
from tests.cluster import event, wait_until
from tests.counting import traffic
from tests.known_bugs.clusters import QUICK, counted
from tests.serving.reading import save

PAGE_BYTES = 2048


def test_two_clusters_hash_an_id_differently(start_cluster):
    late, indexes = event("e1", time=story.days_ago(3)), []
    for _ in range(2):
        save(cluster := start_cluster(*QUICK), [late])
        cluster.stop()
        index = next(cluster.dir.glob("n*/files/0/*.index"))
        (bloom,) = filters_of(index)
        indexes.append(index.read_bytes()[bloom.offset :][:PAGE_BYTES])
        assert any(indexes[-1])
    assert indexes[0] != indexes[1]


def test_the_distance_between_two_advertisers_keys_depends_on_the_salt():
    """A crafted id sets that distance to zero, for one salt at most."""
    events = traffic.columns_of([traffic.event(advertiser=name) for name in ("victim", "outsider")])
    keys = [id_keys(events, hashlib.sha256(bytes([seed])).digest()[:16]) for seed in range(100)]
    for word in 0, 1:
        assert len({(int(one[word]) - int(other[word])) % 2**64 for one, other in keys}) == len(keys)


def test_resends_count_once_after_a_restore_and_a_lost_index(start_cluster, tmp_path):
    minute, original = story.days_ago(3), start_cluster(*QUICK)
    events = [event(f"e{number}", time=minute) for number in range(6)]
    save(original, events[:2])
    story.run(original, "backup", tmp_path / "backup")
    original.stop()
    story.restore(cluster := start_cluster(*QUICK, "--restoring"), tmp_path / "backup")
    save(cluster, events[:4])
    assert counted(cluster, minute) == 4
    cluster.stop()
    for path in list(cluster.dir.glob("n*/files/0/*.index")):
        path.unlink()
    cluster.start()
    save(cluster, events)
    wait_until(lambda: counted(cluster, minute) >= 6, "the late events", 120)
    assert counted(cluster, minute) == 6
