"""An answer says when its advertiser has neither rates nor counts, by whichever way it is served."""

import pytest

from tests.cluster import Cluster, event
from tests.serving.reading import MINUTE, Stream, ok, save, this_minute


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster("--partitions", "1")
    ok(cluster.post("/v1/settings", {"add_types": ["conversion"]}))
    return cluster


def marks(cluster: Cluster, advertiser: str) -> list[object]:
    """Of a poll of old minutes, a poll of open ones, and a roll-up, at each gateway."""
    now = this_minute()
    old = {"from": now - 180 * MINUTE, "to": now - 179 * MINUTE}
    queries = old, {"from": now - 5 * MINUTE, "to": now - 4 * MINUTE}, old | {"step": "total"}
    replies = (cluster.get("/v1/counts", q | {"advertiser": advertiser}, node=n) for q in queries for n in range(3))
    return [ok(reply).get("known", "absent") for reply in replies]


BECOMING_KNOWN = {
    "rates": lambda cluster: ok(cluster.request("PUT", "/v1/advertisers/rates/rates", {"currency": "USD", "cpc": "1"})),
    "live": lambda cluster: save(cluster, [event("e", "live")]),
    "late": lambda cluster: save(cluster, [event("e", "late", time=this_minute() - 90 * MINUTE)]),
    "typed": lambda cluster: save(cluster, [event("e", "typed", type="conversion")]),
}


@pytest.mark.parametrize("name", BECOMING_KNOWN)
def test_the_mark_ends_with_the_first_rates_or_event(cluster: Cluster, name: str) -> None:
    with Stream(cluster, 0, advertiser=name) as stream:
        assert stream.next()["known"] is False
        assert marks(cluster, name) == [False] * 9
        BECOMING_KNOWN[name](cluster)
        assert marks(cluster, name) == ["absent"] * 9
        stream.until(lambda message: "known" not in message)
    with Stream(cluster, 1, advertiser=name) as stream:
        assert "known" not in stream.next()


def test_a_list_of_names_is_one_unknown_name(cluster: Cluster) -> None:
    save(cluster, [event("e", "a"), event("e", "b")])
    assert marks(cluster, "a,b") == marks(cluster, "*") == [False] * 9
    query = {"advertiser": "*", "from": this_minute(), "to": this_minute() + MINUTE, "format": "csv"}
    assert cluster.get("/v1/counts", query).headers["Kestrel-Known"] == "false"
    assert "Kestrel-Known" not in cluster.get("/v1/counts", query | {"advertiser": "a"}).headers
    assert "No advertiser named 'a,b'" in cluster.cli("counts", "a,b").stdout
