"""An example of a fix changes only what it says, on a cluster with today's definition."""

from examples.anonymous_clicks import CapAnonymousClicks
from kestrel.counting.decode import Router
from kestrel.counting.epoch import Rules
from tests.cluster import event
from tests.gateway.stage import ndjson


def test_capping_anonymous_clicks_reads_addresses_and_users_as_the_newest_version_does():
    router = Router(1)
    clicks = [event(str(n), type="click", user="null", ip=ip) for n, ip in enumerate(["203.0.113.9:443", "10.0.0.1"])]
    router.add(ndjson(*clicks), array=False)
    columns, definition = router.drain_columns()[0], CapAnonymousClicks(Rules(block_ips=("203.0.113.9",)))
    assert definition.blocked(columns).tolist() == [True, False]
    assert definition.clicker(columns).to_arrow().to_pylist() == ["ip:203.0.113.9:443", "ip:10.0.0.1"]
