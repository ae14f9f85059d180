"""What a restore does about tokens that no cluster issued, and about secrets that were retired."""

import os
import random
import shutil
import subprocess

import pytest

from kestrel.http.tokens import Kind, Signer, Token, Tokens, made_before
from tests.backup.story import FLAGS, run
from tests.backup.test_lapsed_tokens import issue, restored, statuses
from tests.cluster import KESTREL, Cluster, Etcd, wait_until


def command(cluster, token, *arguments):
    env = os.environ | {"KESTREL_URL": cluster.gateways[0], "KESTREL_TOKEN": token}
    return subprocess.run([*KESTREL, *arguments], env=env, capture_output=True, text=True)


def test_exactly_the_earlier_tokens_end():
    draw = random.Random(1)
    for limit in 1, 2**31, *(draw.randrange(2**33) for _ in range(200)):
        revoked = made_before(limit)
        for made in 0, limit - 1, limit, limit + 1, draw.randrange(2**33):
            assert Token("a" * 16, Kind.ADMIN, made=made).is_among(revoked) == (made < limit)


def test_older_ones_end_with_what_they_issued_except_the_one_that_restores(start_cluster, tmp_path):
    old = start_cluster(*FLAGS)
    secret = (old.dir / "secret").read_text().strip()
    leaked, own = (Tokens(secret).mint(Kind.ADMIN) for _ in range(2))
    undated = Signer(secret, "token").sign(f"kst1.admin.{'a' * 16}")
    run(old, "backup", tmp_path / "backup")
    old.stop()
    (tmp_path / "second").mkdir()
    shutil.copy(old.dir / "secret", tmp_path / "second")
    with Cluster(tmp_path / "second", *FLAGS, "--restoring") as new:
        stolen = [leaked, undated, child := issue(new, "admin", leaked), issue(new, "ingest", child)]
        kept = [own, issue(new, "ingest", own), new.admin_token, issue(new, "ingest")]
        assert command(new, own, "restore", tmp_path / "backup").returncode == 0
        kept.append(Tokens(secret).mint(Kind.ADMIN))
        wait_until(lambda: statuses(new, *stolen, *kept) == [401] * 4 + [200] * 5, "the older tokens to end")
        run(new, "backup", tmp_path / "backup", "--replace")
    with restored(old, tmp_path / "third", keep=["--keep-tokens"]) as new:
        wait_until(lambda: statuses(new, *stolen, *kept) == [401] * 4 + [200] * 5, "the same tokens to stay")
    with restored(old, tmp_path / "fourth") as new:
        wait_until(lambda: statuses(new, *stolen, *kept) == [401] * 9, "all to end")


def retire(cluster):
    """The rotation, but for its last step. Returns a token of the next secret."""
    (following := cluster.dir / "secret.next").write_text("6" * 64)
    assert cluster.cli("cluster", "wait", "--secret", following).returncode == 0
    token = Tokens("6" * 64).mint(Kind.ADMIN)
    result = command(cluster, token, "cluster", "retire-secret", "--yes")
    assert result.returncode == 0, result.stderr
    return token


@pytest.mark.parametrize("known_from", ["the backup", "etcd"])
def test_a_retired_secret_must_be_retired_again(start_cluster, tmp_path, known_from):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        flags, backup = (*FLAGS, "--etcd", etcd.location) if known_from == "etcd" else FLAGS, tmp_path / "backup"
        old = start_cluster(*flags)
        run(old, "backup", backup)
        ended, token = issue(old, "ingest"), retire(old)
        if known_from == "the backup":
            assert command(old, token, "backup", backup).returncode == 0
        old.stop()
        (tmp_path / "new").mkdir()
        shutil.copy(old.dir / "secret", tmp_path / "new")
        with Cluster(tmp_path / "new", *flags, "--restoring") as new:
            refused = new.cli("restore", backup, "--keep-tokens")
            assert refused.returncode == 1 and "had retired" in refused.stderr
            token = retire(new)
            wait_until(lambda: statuses(new, ended) == [401], "the retirement")
            assert command(new, token, "restore", backup, "--keep-tokens").returncode == 0


def test_a_later_backup_still_knows_the_retired_secret(start_cluster, tmp_path):
    old, backup = start_cluster(*FLAGS), tmp_path / "backup"
    assert command(old, retire(old), "backup", backup).returncode == 0
    old.stop()
    run(second := start_cluster(*FLAGS, "--restoring"), "restore", backup)
    run(second, "backup", backup, "--replace")
    second.stop()
    (tmp_path / "third").mkdir()
    shutil.copy(old.dir / "secret", tmp_path / "third")
    with Cluster(tmp_path / "third", *FLAGS, "--restoring") as third:
        assert "had retired" in third.cli("restore", backup).stderr
