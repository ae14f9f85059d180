"""An exported file does not say that an accepted loss may have left its counts too low."""

from tests.backup import story
from tests.known_bugs.clusters import QUICK, clicks, give_up_all_files, polls
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import MINUTE, ok, save


@known_bug("CSV and Parquet have no column for the mark")
def test_an_export_says_that_its_counts_are_incomplete(start_cluster, tmp_path):
    cluster, minute, path = start_cluster(*QUICK), story.days_ago(5), tmp_path / "a1.csv"
    save(cluster, clicks(100, minute))
    give_up_all_files(cluster, minute)
    assert ok(polls(cluster, minute))["windows"][0]["incomplete"]
    result = cluster.cli("export", "a1", "--from", str(minute), "--to", str(minute + MINUTE), "-o", path)
    assert result.returncode == 0, result.stderr
    said = path.read_text() + result.stderr
    require("incomplete" in said or "too low" in said, f"100 clicks are missing, and the export has no mark: {said!r}")
