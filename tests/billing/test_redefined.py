"""What a real cluster says of money while an epoch changes open windows, or what is a duplicate."""

import time
from pathlib import Path

import pytest

from kestrel.client import Access, Client
from tests.cluster import event, wait_until
from tests.serving.reading import MINUTE, save, this_minute
from tests.spread import spread


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    monkeypatch.setenv("KESTREL_PLUGINS", "examples.ids_in_any_case")
    return lambda *flags: start_cluster("--partitions", "1", *flags)


def order(client, state, **body):
    path = f"/v1/epochs/{client.call('POST', '/v1/epochs', body)['epoch']}"
    wait_until(lambda: client.call("GET", path)["state"] == state, state, 120)
    return path


def clicks(name, count, at, campaign="c1", advertiser="a1"):
    return [event(f"{name}{n}", advertiser, campaign, type="click", time=at, publisher="p") for n in range(count)]


def test_a_preview_prices_the_open_windows_that_the_epoch_would_count_again(cluster):
    cluster, now = cluster(), this_minute()
    with Client(Access.from_dir(cluster.dir), timeout=120) as client:
        client.set_rates("a1", {"currency": "USD", "cpc": "1"})
        client.set_rates("a1", {"currency": "USD", "cpc": "2"}, now - MINUTE)
        save(cluster, clicks("old", 10, now - 60 * MINUTE) + clicks("open", 90, now - 2 * MINUTE) * 2)
        save(cluster, clicks("dear", 1, now - MINUTE) + clicks("free", 5, now, advertiser="a2"))
        block = {"add": {"block_publishers": ["p"]}, "activate": False}
        for replay, total, money in ({"replay_from": now - 90 * MINUTE}, -106, "-102.00"), ({}, -96, "-92.00"):
            path = order(client, "staged", **block, **replay)
            wait_until(lambda path=path: client.call("GET", f"{path}/preview", silence=120)["current"]["clicks"] >= 5)
            preview = client.call("GET", f"{path}/preview", silence=120)
            assert preview["total"] == {"impressions": 0, "clicks": total, "money": {"USD": money}}
            assert preview["advertisers_affected"] == 2
            client.call("POST", f"{path}/cancel")


@pytest.mark.parametrize("is_open", [False, True])
@pytest.mark.parametrize(("kind", "is_spread"), [("click", False), ("click", True), ("impression", True)])
def test_a_spend_cursor_learns_from_a_new_leader_that_a_campaign_has_vanished(cluster, is_open, kind, is_spread):
    cluster, at = cluster("--lateness", "10m" if is_open else "1s"), this_minute() - (0 if is_open else 30 * MINUTE)
    if is_spread:
        spread(cluster)
    noon_zone = f"Etc/GMT{time.gmtime().tm_hour - 12:+}"
    with Client(Access.from_dir(cluster.dir), timeout=120) as client:

        def poll(after=None):
            answer = client.call("GET", "/v1/spend", query={"after": after})
            assert not answer["unavailable_partitions"]
            amounts = {name: own["amount"] for each in answer["advertisers"] for name, own in each["campaigns"].items()}
            return answer["cursor"], amounts

        client.set_rates("a1", {"currency": "USD", "cpc": "1", "cpm": "1000", "tz": noon_zone})
        save(cluster, [each | {"type": kind} for each in clicks("k", 100, at, "spring")])
        wait_until(poll)  # On a spread partition, this gives them their positions.
        save(cluster, [each | {"type": kind} for each in clicks("K", 30, at, "SPRING")])
        cursor, table = wait_until(poll)
        assert table == {"spring": "100.00", "SPRING": "30.00"}
        order(client, "active", definition=3, **({} if is_open else {"replay_from": at}))
        assert wait_until(poll)[1] == {"spring": "100.00"}
        cluster.kill(cluster.leader(0))
        assert wait_until(poll)[1] == {"spring": "100.00"}
        assert table | wait_until(lambda: poll(cursor))[1] == {"spring": "100.00", "SPRING": "0.00"}
