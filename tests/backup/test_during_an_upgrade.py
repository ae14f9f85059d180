"""Backups beside the real previous release."""

import json
import subprocess
import sys

from tests import cluster as clusters
from tests.backup import story
from tests.backup.story import DAY, FLAGS, run
from tests.serving.reading import ok, save
from tests.upgrade.conftest import previous  # noqa: F401


def test_it_restores_what_is_backed_up_before_the_finish_and_takes_no_backup_after(
    start_cluster,
    previous,  # noqa: F811
    monkeypatch,
    tmp_path,
):
    def old_command(cluster, *words):
        return subprocess.run([previous, "-m", "kestrel", *words, "--dir", cluster.dir], capture_output=True, text=True)

    with monkeypatch.context() as patch:
        patch.setattr(clusters, "KESTREL", [previous, "-m", "kestrel"])
        cluster, fallback = start_cluster(*FLAGS), start_cluster(*FLAGS, "--restoring")
    start, backup = story.days_ago(3), tmp_path / "backup"
    save(cluster, story.history(start))
    for node in range(3):
        cluster.terminate(node)
        cluster.nodes[node]["command"][0] = sys.executable
        cluster.restart(node)
        cluster.wait_healthy()
    run(cluster, "backup", backup)
    assert (restored := old_command(fallback, "restore", backup, "--keep-tokens")).returncode == 0, restored.stderr
    assert story.counts(fallback, start, start + 2 * DAY) == story.counts(cluster, start, start + 2 * DAY)

    assert cluster.cli("cluster", "finish-upgrade").returncode == 0
    manifest = (backup / "manifest.json").read_bytes()
    assert "newer `kestrel` command" in old_command(cluster, "backup", backup).stderr
    assert (backup / "manifest.json").read_bytes() == manifest
    run(cluster, "backup", backup)
    assert json.loads((backup / "manifest.json").read_bytes())["format"] == 7
    assert "newer Kestrel" in old_command(fallback, "restore", backup, "--check").stderr


def test_a_cluster_that_waits_for_a_restore_can_be_upgraded(start_cluster, previous, monkeypatch, tmp_path):  # noqa: F811
    source, start = start_cluster(*FLAGS), story.days_ago(3)
    save(source, story.history(start))
    run(source, "backup", backup := tmp_path / "backup")
    counts = story.counts(source, start, start + 2 * DAY)
    source.stop()
    with monkeypatch.context() as patch:
        patch.setattr(clusters, "KESTREL", [previous, "-m", "kestrel"])
        cluster = start_cluster(*FLAGS, "--restoring")
    for node in range(3):
        cluster.terminate(node)
        cluster.nodes[node]["command"][0] = sys.executable
    cluster.restart(0, 1, 2)
    clusters.wait_until(lambda: ok(cluster.post("/v1/drain-check", {"nodes": ["n0"]})))
    clusters.wait_until(lambda: ok(cluster.post("/v1/upgrade/finish")))
    assert cluster.cli("cluster", "finish-upgrade").returncode == 0
    assert cluster.cli("cluster", "wait").returncode == 0
    run(cluster, "restore", backup, "--keep-tokens")
    assert story.counts(cluster, start, start + 2 * DAY) == counts
