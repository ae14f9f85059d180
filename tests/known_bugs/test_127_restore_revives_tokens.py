"""A restore revives ingest tokens that were revoked after the backup."""

import shutil

from tests.backup import story
from tests.cluster import Cluster, wait_until
from tests.known_bugs.clusters import QUICK
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import ok


@known_bug("the restored cluster knows only the backup's revocations")
def test_a_revoked_token_stays_revoked_after_a_restore(start_cluster, tmp_path):
    old = start_cluster(*QUICK)
    leaked = old.post("/v1/tokens", {"kind": "ingest"}).json()
    story.run(old, "backup", tmp_path / "backup")
    ok(old.request("DELETE", f"/v1/tokens/{leaked['id']}"))
    wait_until(lambda: old.get("/v1/token", token=leaked["token"]).status == 401, "the revocation")
    old.stop()
    (tmp_path / "new").mkdir()
    shutil.copy(old.dir / "secret", tmp_path / "new")
    with Cluster(tmp_path / "new", *QUICK, "--restoring") as new:
        story.run(new, "restore", tmp_path / "backup")
        require(within(4, lambda: new.get("/v1/token", token=leaked["token"]).status == 401), "the token works again")
