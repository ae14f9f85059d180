"""A restore ends the tokens made before its own wrong clock's time, which are all that the secret can make."""

from pathlib import Path

import pytest

from kestrel.http.tokens import Kind, Tokens
from tests.backup.story import FLAGS, run
from tests.cluster import Cluster
from tests.known_bugs.expecting import known_bug, require


@known_bug("the limit of `made_before` lies in the future")
def test_the_secret_gives_access_once_the_clock_is_put_right(start_cluster, tmp_path, monkeypatch):
    if not (library := next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)):
        pytest.skip("it needs libfaketime")
    old = start_cluster(*FLAGS)
    run(old, "backup", tmp_path / "backup")
    old.stop()
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("FAKETIME", "+365d")
    monkeypatch.setenv("NO_FAKE_STAT", "1")
    with Cluster(tmp_path / "new", *FLAGS, "--restoring") as new:
        run(new, "restore", tmp_path / "backup")
        new.stop()
        monkeypatch.delenv("LD_PRELOAD")
        new.restart(0, 1, 2)
        new.wait_healthy()  # With the token that ran the restore.
        reply = new.get("/v1/token", token=Tokens((new.dir / "secret").read_text().strip()).mint(Kind.ADMIN))
        require(reply.status == 200, f"a new admin token gets {reply.body}")
