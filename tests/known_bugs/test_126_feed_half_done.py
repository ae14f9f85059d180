"""`export --changes` reports success without a partition's changes."""

from tests.backup.story import HOUR
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK, polls
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import save, this_minute


@known_bug("an unread partition is only a warning")
def test_an_export_that_could_not_read_a_partition_fails(start_cluster, tmp_path):
    cluster = start_cluster(*QUICK)
    save(cluster, [event("e1", time=this_minute() - HOUR)])
    cluster.kill(1, 2)
    wait_until(lambda: polls(cluster, this_minute()).status == 503, "the quorum to be missed")
    result = cluster.cli("export", "--changes", "--state", tmp_path / "state", "-o", tmp_path / "changes.csv")
    assert "unavailable" in result.stderr, result.stderr
    require(result.returncode, f"it exited with 0: {result.stderr}")
