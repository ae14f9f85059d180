"""Budgets and credits from after a backup come back from the bucket's journal, and no credit is given twice."""

from tests.backup.story import FLAGS, HOUR, confirm, run
from tests.backup.test_later_orders import SECOND, START, await_journal, back_up_before_any_block, clicks, invoice
from tests.backup.tokens import KEEP, successor
from tests.s3 import S3
from tests.serving.reading import ok, save

CREDITS = "/v1/advertisers/acme/credits"


def test_a_bucket_brings_back_budgets_and_credits(start_cluster, s3: S3, tmp_path):
    old = start_cluster(*FLAGS, "--archive", s3.url)
    back_up_before_any_block(old, backup := tmp_path / "backup")
    ok(old.request("PATCH", "/v1/advertisers/acme/rates", {"edits": [{"from": START, "budgets": {"total": "120"}}]}))
    ok(old.post(CREDITS, {"id": "listed", "amount": "7"}))
    sent = invoice(old)
    assert sent["total"] == "93.00"
    ok(old.post(CREDITS, {"id": "still-waiting", "amount": "5"}))
    await_journal(s3, "books/", sent["id"], "still-waiting")
    old.stop()

    with successor(old, tmp_path / "new", "--archive", s3.url) as new:
        run(new, "restore", backup, KEEP)
        confirm(new)
        assert invoice(new) == sent
        ok(new.post(CREDITS, {"id": "listed", "amount": "7"}))
        save(new, clicks("b", START + HOUR, 50))
        following = invoice(new, SECOND)
        assert (following["total"], [each["id"] for each in following["credits"]]) == ("15.00", ["still-waiting"])
        assert ok(new.post(f"/v1/invoices/{following['id']}/verify"))["ok"]
