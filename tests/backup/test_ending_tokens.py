"""`kestrel restore --end-tokens`."""

import random
import secrets
import time

import pytest

from kestrel.cli import admin_token
from kestrel.errors import Invalid
from kestrel.http.tokens import Kind, Signer, Token, Tokens
from tests.backup.story import FLAGS, confirm, refusal, run
from tests.backup.tokens import END, KEEP, command, expect, issue, restored, successor


def dated(secret, seconds):
    """An admin token that was made from the secret under a clock which showed that time. 0.3.0 wrote none."""
    return Signer(secret, "token").sign(f"kst1.admin.{secrets.token_hex(8)}.....{seconds}".rstrip("."))


def test_all_old_tokens_end_whatever_the_clocks_showed_and_stay_ended(start_cluster, tmp_path):
    old, backup = start_cluster(*FLAGS), tmp_path / "backup"
    secret, now = (old.dir / "secret").read_text().strip(), int(time.time())
    own = Tokens(secret).mint(Kind.ADMIN)
    ended = [old.admin_token, admin := issue(old, "admin"), issue(old, "ingest"), issue(old, "ingest", own)]
    run(old, "backup", backup)
    old.stop()
    with restored(old, tmp_path / "drill", KEEP) as drill:  # Nothing that a later restore can read names this cluster.
        ended.append(unnamed := issue(drill, "admin"))
        assert "has kept the old tokens" in refusal(drill, "restore", backup, END)
        expect(drill, valid=ended)

    with successor(old, tmp_path / "second") as second:
        ended += [dated(secret, made) for made in ("", now - 1, int(time.time()), now + 365 * 86_400)]
        leaked = [admin, unnamed, old.admin_token, ended[-1]]
        for each in leaked:
            ended += [child := issue(second, "admin", each), issue(second, "ingest", child)]
        undecided = second.cli("restore", backup)
        assert undecided.returncode == 2 and KEEP in undecided.stderr and END in undecided.stderr
        assert "admin-token" in command(second, admin, "restore", backup, END).stderr
        expect(second, valid=ended)

        valid = [own, issue(second, "ingest", own), second.admin_token]
        result = command(second, own, "restore", backup, END)
        assert result.returncode == 0 and f"--cluster {second.status()['cluster']}" in result.stderr
        valid += [command(second, "", "cluster", "admin-token", second.dir / "secret").stdout.strip()]
        valid += [issue(second, "admin")]
        expect(second, valid=valid, ended=ended)
        assert "--cluster ID" in second.get("/v1/token", token=leaked[-1]).json()["detail"]
        second.stop()
        second.start()
        expect(second, valid=[*valid, second.admin_token], ended=ended)
        run(second, "backup", backup, "--replace")

    with successor(old, tmp_path / "third") as third:
        ended += [issue(third, "ingest", each) for each in leaked]
        valid += [issue(third, "ingest", each) for each in (own, valid[-1], third.admin_token)]
        run(third, "restore", backup, KEEP)
        confirm(third)
        expect(third, valid=[*valid, issue(third, "analyst")], ended=ended)
    with restored(old, tmp_path / "fourth", END) as fourth:
        assert run(fourth, "restore", backup, END)["outcome"] == "already restored"
        expect(fourth, valid=[fourth.admin_token], ended=ended + valid)


def test_the_callers_ancestors_end_and_so_do_the_other_tokens_that_they_issued(start_cluster, tmp_path):
    old, backup = start_cluster(*FLAGS), tmp_path / "backup"
    run(old, "backup", backup)
    old.stop()
    with successor(old, tmp_path / "new") as new:
        parent, other = (issue(new, "admin", old.admin_token) for _ in range(2))
        caller = issue(new, "admin", parent)
        ended = [old.admin_token, parent, other, issue(new, "ingest", other), issue(new, "ingest", parent)]
        valid = [caller, issue(new, "ingest", caller)]
        result = command(new, caller, "restore", backup, END)
        assert result.returncode == 0, result.stderr
        expect(new, valid=[*valid, issue(new, "ingest", caller)], ended=ended)


def test_the_marks_of_a_restore_by_0_4_0_keep_their_meaning():
    """It ended the tokens that were made from the secret before some second. Naming the cluster gets past that."""
    draw, cluster = random.Random(1), "c" * 16
    for limit in 1, 2**31, *(draw.randrange(2**33) for _ in range(200)):
        blocks = {f"{'d' * 16}{bits:02x}{(limit >> bits) - 1:014x}" for bits in range(34) if limit >> bits & 1}
        revoked = {"d" * 32, "e" * 32, "e" * 16 + cluster, *blocks}
        for made in 0, limit - 1, limit, limit + 1, draw.randrange(2**33):
            assert Token("a" * 16, Kind.ADMIN, made=made).is_among(revoked) == (made < limit)
            assert not Token("a" * 16, Kind.ADMIN, between=(cluster,), made=made).is_among(revoked)


def test_an_admin_token_names_the_cluster_of_the_flag_or_else_of_the_file(tmp_path):
    def named(*cluster):
        return Tokens("s" * 16).read(admin_token.make("s" * 16, tmp_path, *cluster)).between

    assert named() == ()
    (tmp_path / "cluster-id").write_text("a" * 16 + "\r\n", "utf-8-sig")
    assert (named(), named("b" * 16)) == (("a" * 16,), ("b" * 16,))
    (tmp_path / "cluster-id").write_text("production")
    with pytest.raises(Invalid, match="cluster-id must be a cluster's id"):
        named()
