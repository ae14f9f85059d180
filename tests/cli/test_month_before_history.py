"""A month that begins before the cluster's history is refused, with the flags that bill the rest of it."""

from datetime import UTC, datetime, timedelta

from tests.cluster import event


def test_the_refusal_names_the_flags_that_bill_the_rest(start_cluster):
    cluster, now = start_cluster("--partitions", "1", "--retention", "40d"), datetime.now(UTC)
    assert cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpm": "1"}).status == 200
    assert cluster.send([event("e1")]).status == 200
    refused = cluster.cli("invoice", "issue", "--all", "--month", f"{now - timedelta(days=40, hours=1):%Y-%m}")
    assert refused.returncode == 1 and "pass --from and --to in place of --month" in refused.stderr
    assert cluster.cli("invoice", "issue", "--all", "--from", "39d", "--to", "9d").returncode == 0
