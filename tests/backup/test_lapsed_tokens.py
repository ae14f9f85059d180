"""A restore that can't know which tokens were revoked after the backup."""

import os
import shutil
import subprocess

from tests.backup.story import FLAGS, run
from tests.cluster import KESTREL, Cluster, wait_until
from tests.serving.reading import ok


def issue(cluster, kind, token=None):
    return cluster.post("/v1/tokens", {"kind": kind}, token=token).json()["token"]


def test_it_ends_the_old_clusters_tokens_but_lets_ad_servers_go_on(start_cluster, tmp_path):
    old, folder = start_cluster(*FLAGS), tmp_path / "backup"
    analyst, admin, sender = (issue(old, kind) for kind in ("analyst", "admin", "ingest"))
    run(old, "backup", folder)
    for leaked in analyst, admin:
        ok(old.request("DELETE", f"/v1/tokens/{leaked.split('.')[2]}"))
    old.stop()
    (tmp_path / "new").mkdir()
    shutil.copy(old.dir / "secret", tmp_path / "new")
    with Cluster(tmp_path / "new", *FLAGS, "--restoring") as new:
        stolen = [analyst, admin, child := issue(new, "admin", admin), issue(new, "ingest", child)]
        env = os.environ | {"KESTREL_URL": new.gateways[0], "KESTREL_TOKEN": admin}
        refused = subprocess.run([*KESTREL, "restore", folder], env=env, capture_output=True, text=True)
        assert refused.returncode == 1 and "admin-token" in refused.stderr
        early = issue(new, "analyst")
        assert "its tokens have ended" in new.cli("restore", str(folder)).stderr
        tokens = [*stolen, sender, early, issue(new, "analyst")]
        for node in range(3):
            wait_until(
                lambda node=node: (
                    [new.get("/v1/token", token=token, node=node).status for token in tokens] == [401] * 4 + [200] * 3
                ),
                "the old tokens to end",
            )
