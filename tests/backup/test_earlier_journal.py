"""The backup and the journal of release 0.7.0 restore whole."""

from tests import cluster as clusters
from tests.backup.story import FLAGS, confirm, run
from tests.backup.test_later_orders import FARM, SECOND, START, await_journal, block, clicks, invoice, set_price
from tests.backup.tokens import KEEP, expect, issue, revoke, successor
from tests.s3 import S3
from tests.serving.reading import ok, save
from tests.upgrade.conftest import previous  # noqa: F401


def test_all_that_was_ordered_later_comes_back(start_cluster, previous, s3: S3, monkeypatch, tmp_path):  # noqa: F811
    with monkeypatch.context() as patch:
        patch.setattr(clusters, "KESTREL", [previous, "-m", "kestrel"])
        old = start_cluster(*FLAGS, "--archive", s3.url)
        leaked = issue(old, "ingest")
        save(old, clicks("a", START, 100) + clicks("b", SECOND["from"], 50))
        run(old, "backup", backup := tmp_path / "backup")
    ok(revoke(old, leaked))
    block(old, [FARM, *(f"10.1.{n // 256}.{n % 256}" for n in range(2000))])
    ok(old.post("/v1/settings", {"retention": "200d"}))
    set_price(old, "0.5")
    sent = invoice(old)
    await_journal(s3, "lists/", "PAR1")
    await_journal(s3, "metadata/", '"200d"', '"activated":true')
    await_journal(s3, "books/", sent["id"])
    old.stop()
    assert not any("head" in key for key in s3.sizes())

    with successor(old, tmp_path / "new", "--archive", s3.url) as new:
        run(new, "restore", backup, KEEP)
        confirm(new)
        expect(new, ended=[leaked])
        assert ok(new.get("/v1/settings"))["retention"] == "200d" and invoice(new) == sent
        following = invoice(new, SECOND)
        assert (following["total"], following["adjustments"]) == ("2.50", [])
