"""The whole network's counts while a partition is out of reach."""

from collections.abc import Callable, Iterable
from contextlib import closing

from tests.cluster import Cluster, event, wait_until
from tests.network.model import Json
from tests.network.test_answers import ALL, Stream
from tests.serving.reading import MINUTE, ok, save, this_minute


def total(windows: Iterable[Json]) -> int:
    return sum(row["impressions"] for each in windows for row in (*each["advertisers"].values(), each["other"]))


def test_an_answer_is_stale_or_refused_and_never_lower(start_cluster: Callable[..., Cluster]) -> None:
    cluster, now = start_cluster("--partitions", "3"), this_minute()
    query: Json = ALL | {"from": now - 30 * MINUTE, "to": now + 5 * MINUTE, "top": 2}
    save(cluster, [event(f"e{n}", f"a{n % 9}", time=now - n % 2 * 20 * MINUTE) for n in range(90)])
    token = cluster.post("/v1/tokens", {"kind": "agency", "advertisers": ["a1"]}).json()["token"]
    before = ok(cluster.get("/v1/counts", query, node=0))
    with closing(Stream(cluster, **ALL, top=2)) as stream:
        stream.next()
        cluster.kill(1, 2)
        assert total(stream.windows.values()) == 90 and stream.until(lambda message: message["stale"])
        for path, span in ("/v1/counts", query), ("/v1/counts/stream", ALL):
            reply = cluster.get(path, span)
            assert reply.status == 503 and "no leader" in reply.json()["detail"]
        reply = cluster.get("/v1/counts", query | {"after": before["cursor"]})
        assert reply.status == 503 or (reply.json()["stale"] and total(reply.json()["windows"]) == 90)
        stale = wait_until(
            lambda: (reply := cluster.get("/v1/counts", query | {"after": 0})).status == 200 and reply.json()
        )
        assert stale["stale"] and stale["age_ms"] is None
        with closing(Stream(cluster, **ALL, top=3, after=0)) as late:
            assert late.next()["stale"]
        assert cluster.get("/v1/token", token=token).json()["advertisers"] == ["a1"]

        cluster.restart(1, 2)
        save(cluster, [event(f"later{n}", f"a{n}") for n in range(9)])
        stream.until(lambda message: not message["stale"] and total(stream.windows.values()) == 99)
