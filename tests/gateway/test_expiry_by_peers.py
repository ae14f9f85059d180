"""One wrong clock neither ends a token nor prolongs one."""

import contextlib
import time

import pytest

from kestrel.control.peer_clocks import KEPT_S, PeerClocks
from kestrel.errors import Unavailable
from kestrel.times import now_ms, parse_time, uptime
from tests.backup.story import HOUR
from tests.cluster import event, wait_until
from tests.node.test_wrong_clocks import Clock
from tests.serving.reading import MINUTE, this_minute


def test_a_gateway_with_a_wrong_clock_goes_by_its_peers(start_cluster, tmp_path):
    cluster, clock = start_cluster("--partitions", "1"), Clock(tmp_path / "clock")
    cluster.restart(0, env=clock.env)
    cluster.wait_healthy()

    def issue(node, life):
        return cluster.post("/v1/tokens", {"kind": "analyst", "expires_in": life}, node=node).json()

    def statuses(issued):
        """Of the node, and of a serving process."""
        query = {"advertiser": "a1", "from": this_minute(), "to": this_minute() + MINUTE}
        asks = ("/v1/token", None), ("/v1/counts", query)
        return {cluster.get(*ask, token=issued["token"], node=0).status for ask in asks}

    clock.set(-2 * HOUR)
    brief, lasting = issue(1, "1s"), issue(1, "1h")
    wait_until(lambda: statuses(brief) == {401}, "the token to expire")
    clock.set(2 * HOUR)
    wait_until(lambda: statuses(lasting) == {200}, "the token to hold")
    assert parse_time(issue(0, "1s")["expires"]) < 1000 * time.time() + MINUTE


def test_a_right_clock_stands_whatever_one_peer_says():
    clocks = PeerClocks()
    clocks.hear("wrong", now_ms() + HOUR, 0.0, uptime())
    clocks.hear("slow to answer", now_ms() + HOUR, 5.0, uptime())
    assert now_ms() <= clocks.bounds(uptime()).now_ms() <= now_ms()
    clocks.hear("right", now_ms(), 0.0, uptime())
    assert now_ms() <= clocks.bounds(uptime()).now_ms() <= now_ms()


def test_the_last_two_peers_outlast_a_silence():
    clocks = PeerClocks()
    clocks.hear("gone", now_ms() + HOUR, 0.0, uptime() - 1)
    for name in "a", "b":
        clocks.hear(name, now_ms(), 0.0, uptime())
    assert clocks.bounds(uptime()).most_s - clocks.bounds(uptime()).least_s > 3600
    least_s, most_s, _ = clocks.bounds(uptime() + 100 * KEPT_S)
    assert least_s <= time.time() - uptime() <= most_s < least_s + 4


def test_a_gateway_that_starts_with_a_wrong_clock_never_goes_by_it(start_cluster, tmp_path):
    cluster, clock = start_cluster("--partitions", "1"), Clock(tmp_path / "clock")
    token = cluster.post("/v1/tokens", {"kind": "analyst", "expires_in": "1h"}).json()["token"]
    clock.set(2 * HOUR)
    cluster.restart(0, env=clock.env)
    query = {"advertiser": "a1", "from": this_minute(), "to": this_minute() + MINUTE}
    while True:
        with contextlib.suppress(ConnectionError):
            assert cluster.get("/v1/counts", query, token=token, node=0).status != 401
            assert cluster.get("/v1/token", token=token, node=0).status == 200
            break


@pytest.mark.parametrize(
    ("peers", "verdicts"),
    [
        ([], [None, None]),
        ([0], [True, False]),
        ([2 * HOUR], [True, None]),
        ([-2 * HOUR], [None, False]),
        ([2 * HOUR, 0], [True, False]),
        ([2 * HOUR, 2 * HOUR], [True, True]),
    ],
)
def test_it_takes_two_clocks_to_say_whether_a_time_has_passed(peers, verdicts):
    """The peers are so far ahead, and the verdicts are on an hour ago and in an hour. None is a 503."""
    clocks = PeerClocks()
    for number, ahead in enumerate(peers):
        clocks.hear(str(number), now_ms() + ahead, 0.0, uptime())

    def has_passed(time_ms):
        with contextlib.suppress(Unavailable):
            return clocks.bounds(uptime()).has_passed(time_ms)

    assert [has_passed(now_ms() - HOUR), has_passed(now_ms() + HOUR)] == verdicts


def test_a_gateway_that_starts_with_a_wrong_clock_beside_one_peer_judges_no_expiry(start_cluster, tmp_path):
    cluster, clock = start_cluster("--partitions", "1"), Clock(tmp_path / "clock")
    lasting, brief = (cluster.post("/v1/tokens", {"kind": "admin", "expires_in": life}).json() for life in ("1h", "1s"))
    query = {"advertiser": "a1", "from": this_minute(), "to": this_minute() + MINUTE}

    def statuses(issued, node=0):
        with contextlib.suppress(OSError):
            sent = cluster.post("/v1/events", [event("e")], node=node, token=issued["token"])
            return {sent.status, cluster.get("/v1/counts", query, node=node, token=issued["token"]).status}

    wait_until(lambda: statuses(brief, 1) == {401} and now_ms() > parse_time(brief["expires"]) + 2000)
    clock.set(2 * HOUR)
    cluster.kill(2)
    cluster.restart(0, env=clock.env)
    assert wait_until(lambda: statuses(lasting), "an answer") == {503}
    assert cluster.post("/v1/tokens", {"kind": "ingest", "expires_in": "1s"}, node=0).status == 503
    assert cluster.get("/v1/token", node=0).status == 200
    clock.set(-2 * HOUR)
    wait_until(lambda: cluster.get("/v1/token", node=0, token=lasting["token"]).status == 200, "both clocks to agree")
    assert statuses(brief) == {503}
    cluster.restart(2)
    wait_until(lambda: statuses(brief) == {401}, "the peers to outvote it")
