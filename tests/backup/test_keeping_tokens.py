"""`kestrel restore --keep-tokens`, and secrets that were retired."""

import base64
import shutil

from kestrel.http.tokens import Kind, Tokens
from tests.backup.story import FLAGS, confirm, refusal, run
from tests.backup.tokens import END, KEEP, command, expect, issue, namespace_of, restored, revoke, successor
from tests.cluster import Etcd, wait_until
from tests.serving.reading import ok


def delete_namespace(etcd, cluster):
    first, end = (base64.b64encode(f"/{namespace_of(cluster)}{last}".encode()).decode() for last in "/0")
    etcd.call(0, "kv/deleterange", {"key": first, "range_end": end})


def retire(cluster):
    """The rotation, but for its last step. Returns a token of the next secret."""
    (following := cluster.dir / "secret.next").write_text("6" * 64)
    assert cluster.cli("cluster", "wait", "--secret", following).returncode == 0
    token = Tokens("6" * 64).mint(Kind.ADMIN, between=((cluster.dir / "cluster-id").read_text().strip(),))
    result = command(cluster, token, "cluster", "retire-secret", "--yes")
    assert result.returncode == 0, result.stderr
    return token


def test_agencies_keep_their_advertisers(start_cluster, tmp_path):
    old = start_cluster(*FLAGS)
    lists = [[f"a{number}", "shared"] for number in range(6)]
    tokens = [old.post("/v1/tokens", {"kind": "agency", "advertisers": each}).json()["token"] for each in lists]
    run(old, "backup", tmp_path / "backup")
    old.stop()
    with restored(old, tmp_path / "new", KEEP) as new:
        expect(new, valid=tokens)
        assert [ok(new.get("/v1/token", token=token))["advertisers"] for token in tokens] == lists


def test_other_namespaces_add_their_revocations_and_nothing_else(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        in_etcd, backup = ("--etcd", etcd.location), tmp_path / "backup"
        old = start_cluster(*FLAGS, *in_etcd)
        sender, leaked, leaked_later = (issue(old, "ingest") for _ in range(3))
        run(old, "backup", backup)
        ok(revoke(old, leaked))
        old.stop()
        with restored(old, tmp_path / "drill", KEEP, *in_etcd) as drill:
            expect(drill, valid=[sender, leaked_later], ended=[leaked])
        delete_namespace(etcd, drill)
        with restored(old, tmp_path / "staging", END, *in_etcd) as staging:
            expect(staging, ended=[sender])
            ok(revoke(staging, leaked_later))
            retire(staging)
        with successor(old, tmp_path / "new", *in_etcd) as new:
            result = new.cli("restore", backup, KEEP)
            assert result.returncode == 0 and "retired" not in result.stderr, result.stderr
            assert "were read from the old cluster" in result.stderr
            assert result.stderr.count("an earlier restore, could not be read") == 1
            confirm(new)
            expect(new, valid=[sender, old.admin_token], ended=[leaked, leaked_later])


def test_it_says_if_etcd_lacks_revocations_or_knows_of_a_retired_secret(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        in_etcd, backup = ("--etcd", etcd.location), tmp_path / "backup"
        old = start_cluster(*FLAGS, *in_etcd)
        leaked, kept = issue(old, "admin"), issue(old, "admin")
        etcd.pause(0)
        shutil.copytree(tmp_path / "etcd/e0", tmp_path / "snapshot")
        etcd.resume(0)
        wait_until(lambda: revoke(old, leaked).status == 200, "a revocation")
        run(old, "backup", backup)
        retire(old)
        old.stop()
        with successor(old, tmp_path / "refusing", *in_etcd) as refusing:
            assert "had retired" in refusal(refusing, "restore", backup, KEEP)
            assert command(refusing, retire(refusing), "restore", backup, KEEP).returncode == 0
            expect(refusing, ended=[kept])
        with successor(old, tmp_path / "warned", *in_etcd) as warned:
            result = warned.cli("restore", backup, END)
            assert result.returncode == 0 and "had retired after the backup" in result.stderr
            expect(warned, ended=[kept])
        etcd.kill(0)
        shutil.rmtree(tmp_path / "etcd/e0")
        (tmp_path / "snapshot").rename(tmp_path / "etcd/e0")
        etcd.start(0)
        with successor(old, tmp_path / "new", *in_etcd) as new:
            assert "of the old cluster could not be read" in new.cli("restore", backup, KEEP).stderr
            confirm(new)
            expect(new, valid=[kept], ended=[leaked])


def test_a_secret_that_a_backup_calls_retired_must_be_retired_again(start_cluster, tmp_path):
    """The backup of a restored cluster knows that too."""
    old, backup = start_cluster(*FLAGS), tmp_path / "backup"
    assert command(old, retire(old), "backup", backup).returncode == 0
    old.stop()
    run(second := start_cluster(*FLAGS, "--restoring"), "restore", backup, KEEP)
    run(second, "backup", backup, "--replace")
    second.stop()
    with successor(old, tmp_path / "third") as third:
        assert "had retired" in refusal(third, "restore", backup, KEEP)
        assert command(third, retire(third), "restore", backup, KEEP).returncode == 0


def test_a_secret_that_the_journal_calls_retired_is_refused(start_cluster, s3, tmp_path):
    run(old := start_cluster(*FLAGS, "--archive", s3.url), "backup", backup := tmp_path / "backup")
    retire(old)
    wait_until(lambda: any("/orders/metadata/retired" in key for key in s3.sizes()), "the journal")
    old.stop()
    with successor(old, tmp_path / "new", "--archive", s3.url) as new:
        assert "had retired" in refusal(new, "restore", backup, KEEP)
