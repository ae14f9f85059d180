"""A copy that was restored for staging, and then got a secret of its own, bars the original's secret from restores."""

import shutil

from tests.backup.story import FLAGS, run
from tests.backup.test_lapsed_tokens import restored
from tests.backup.test_tokens_from_the_secret import retire
from tests.cluster import Cluster, Etcd
from tests.known_bugs.expecting import known_bug, require


@known_bug("retired secrets are gathered from every cluster that was ever restored from this one")
def test_a_restore_takes_the_secret_that_is_in_force_in_the_backup(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        old, backup = start_cluster(*FLAGS, "--etcd", etcd.location), tmp_path / "backup"
        run(old, "backup", backup)
        with restored(old, tmp_path / "staging", "--etcd", etcd.location) as staging:
            retire(staging)
        run(old, "backup", backup)
        old.stop()
        (tmp_path / "new").mkdir()
        shutil.copy(old.dir / "secret", tmp_path / "new")
        with Cluster(tmp_path / "new", *FLAGS, "--etcd", etcd.location, "--restoring") as new:
            result = new.cli("restore", backup, "--keep-tokens")
            require("had retired" not in result.stderr, result.stderr)
            assert result.returncode == 0, result.stderr
