"""Bug 2108: a new cluster can't invoice the month in which its history begins, even if all traffic came later."""

from datetime import UTC, datetime, timedelta

from tests.cluster import event
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import ok


@known_bug("an advertiser that began later leaves the same counts as one whose earlier traffic was too old to import")
def test_the_month_is_invoiced(start_cluster):
    cluster = start_cluster("--partitions", "1", "--retention", "40d")
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpm": "1"}))
    ok(cluster.send([event("e1")]))
    month = f"{datetime.now(UTC) - timedelta(days=40, hours=1):%Y-%m}"
    issued = cluster.cli("invoice", "issue", "--all", "--month", month)
    assert issued.returncode == 0 or "have expired" in issued.stderr, issued.stderr
    require(issued.returncode == 0, issued.stderr)
