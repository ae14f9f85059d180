"""A restore beside an etcd whose folder was put back revives the tokens that were revoked after that copy."""

import shutil

from tests.backup.story import FLAGS, run
from tests.backup.test_lapsed_tokens import issue, restored, statuses
from tests.backup.test_old_offspring import revoke
from tests.cluster import Etcd, wait_until
from tests.known_bugs.expecting import known_bug, require, within


@known_bug("such an etcd looks as if nothing had been revoked")
def test_a_revoked_token_stays_revoked_after_a_restore(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        old = start_cluster(*FLAGS, "--etcd", etcd.location)
        leaked = issue(old, "ingest")
        run(old, "backup", tmp_path / "backup")
        etcd.pause(0)
        shutil.copytree(tmp_path / "etcd/e0", tmp_path / "snapshot")
        etcd.resume(0)
        wait_until(lambda: revoke(old, leaked).status == 200, "the revocation")
        old.stop()
        etcd.kill(0)
        shutil.rmtree(tmp_path / "etcd/e0")
        (tmp_path / "snapshot").rename(tmp_path / "etcd/e0")
        etcd.start(0)
        with restored(old, tmp_path / "new", "--etcd", etcd.location) as new:
            require(within(4, lambda: statuses(new, leaked) == [401]), "the token works again")
