"""Polls of any size honour gzip and carry an `ETag`."""

import gzip
import json

import pytest

from tests.backup.story import HOUR
from tests.cluster import event, wait_until
from tests.serving.reading import MINUTE, ok, save, this_minute


@pytest.mark.parametrize(("campaigns", "width"), [(60, 1), (300, 100), (500, 1)], ids=["cached", "long", "scanned"])
def test_a_poll_of_an_hour_has_gzip_and_an_etag(shared_cluster, campaigns, width):
    cluster, end, name = shared_cluster, this_minute() - 20 * MINUTE, f"a{campaigns}"
    for back in range(1, 61, 20):
        minutes = range(back, back + 20)
        cells = [(f"{n:0{width}}", end - m * MINUTE) for m in minutes for n in range(campaigns)]
        save(cluster, [event(f"{campaign}-{time}", name, campaign, time=time) for campaign, time in cells])
    query = {"advertiser": name, "from": end - HOUR, "to": end}

    def poll(headers):
        def fresh():
            reply = cluster.get("/v1/counts", query, headers=headers)
            return reply.status < 400 and reply

        return wait_until(fresh, "an answer")

    plain, packed = poll({}), poll({"Accept-Encoding": "gzip"})
    assert "Content-Encoding" not in plain.headers and packed.headers["Content-Encoding"] == "gzip"
    assert json.loads(gzip.decompress(packed.body))["windows"] == ok(plain)["windows"]
    known = {"If-None-Match": plain.headers["ETag"]}
    assert packed.headers["ETag"] == plain.headers["ETag"]
    unchanged = wait_until(lambda: (reply := poll(known)).status == 304 and reply, "a fresh answer")
    assert int(unchanged.headers["Kestrel-Cursor"]) >= ok(plain)["cursor"]
    save(cluster, [event("late", name, time=end - MINUTE)])
    assert poll(known).status == 200
