"""Billing on a real cluster, while leaders die and periods expire."""

import contextlib
import http.client
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from tests.backup import story
from tests.billing.test_endpoints import HOUR, order, rows, set_rates
from tests.cluster import Cluster, event, wait_until
from tests.serving.reading import MINUTE, ok, save, this_minute

ADVERTISERS = [f"a{n}" for n in range(8)]
CAMPAIGNS = [f"campaign-{n:040}" for n in range(60)]
PERIODS = 12


def filed(cluster: Cluster) -> bool:
    return sum(any(cluster.node_dir(node).glob("files/*/*.books")) for node in range(3)) >= 2


def test_requests_repeated_through_takeovers_bill_everything_once(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    """There are enough lines for the invoices to be filed several times on the way."""
    cluster = start_cluster("--partitions", "1")
    start = this_minute() - (PERIODS + 2) * HOUR
    times = [start + period * HOUR for period in range(PERIODS + 1)]
    for advertiser in ADVERTISERS:
        set_rates(cluster, advertiser)
        save(cluster, [event(f"{name}{at}", advertiser, name, time=at) for name in CAMPAIGNS for at in times[:-1]])
    answers: dict[tuple[str, int], list[Any]] = {}

    def insist(advertiser: str, at: int, node: int) -> None:
        def ask() -> Any:
            with contextlib.suppress(OSError, http.client.HTTPException):
                reply = cluster.post("/v1/invoices", order(advertiser, at, at + HOUR), node=node)
                if reply.status != 503:
                    return reply

        answers.setdefault((advertiser, at), []).append(ok(wait_until(ask, "an answer")))

    with ThreadPoolExecutor(24) as pool:
        for batch in (times[:4], times[4:8], times[8:PERIODS]):
            save(cluster, [event(f"late{batch[0]}", name, time=start, type="click") for name in ADVERTISERS])
            leader, before = cluster.index(cluster.leader(0)), len(answers)
            asked = [pool.submit(insist, name, at, node) for at in batch for name in ADVERTISERS for node in range(3)]
            wait_until(lambda before=before: len(answers) > before + 4, "the first invoices")
            cluster.kill(leader)
            cluster.wipe(leader)
            cluster.restart(leader)
            for each in asked:
                each.result()
            cluster.wait_healthy()
            wait_until(lambda: cluster.status()["partitions"][0]["missing_copies"] == 0, "files to be copied")
    wait_until(lambda: filed(cluster), "invoices to be filed")

    cluster.stop()
    cluster.start()
    check_books(cluster, answers, times)
    story.run(cluster, "backup", tmp_path / "backup")
    cluster.stop()
    restored = start_cluster("--partitions", "1")
    story.restore(restored, tmp_path / "backup")
    check_books(restored, answers, times)


def check_books(cluster: Cluster, answers: dict[tuple[str, int], list[Any]], times: list[int]) -> None:
    start = times[0]
    for advertiser in ADVERTISERS:
        invoices = [answers[advertiser, at][0] for at in times[:-1]]
        for at, invoice in zip(times, invoices, strict=False):
            assert answers[advertiser, at] == [invoice] * 3
            assert ok(cluster.get(f"/v1/invoices/{invoice['id']}")) == invoice
        listed = ok(cluster.get("/v1/invoices", {"advertiser": advertiser}))["invoices"]
        assert [each["id"] for each in listed] == [each["id"] for each in invoices]
        lines = [line for invoice in invoices for line in invoice["lines"] + invoice["adjustments"]]
        assert [sum(line[kind] for line in lines) for kind in ("impressions", "clicks")] == [60 * PERIODS, 3]
        assert ok(cluster.post("/v1/invoices", order(advertiser, start, start + HOUR))) == invoices[0]
        assert ok(cluster.post(f"/v1/invoices/{invoices[0]['id']}/verify"))["ok"]
    path = f"/v1/invoices/{answers['a0', start][0]['id']}"
    assert [cluster.get(path, token=cluster.token("advertiser", name)).status for name in ("a0", "a1")] == [200, 404]


def test_a_late_event_is_billed_after_its_period_has_begun_to_expire(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--partitions", "1", "--lateness", "1s", "--ahead", "1s", "--retention", "30m")
    set_rates(cluster, "a1")
    start = this_minute() - 29 * MINUTE
    save(cluster, [event("early", type="click", time=start + MINUTE)])
    period = order("a1", start, start + 3 * MINUTE)
    first = ok(cluster.post("/v1/invoices", period))
    save(cluster, [event("late", type="click", time=start + 2 * MINUTE)])
    recent = order("a1", this_minute() - 3 * MINUTE, this_minute() - 2 * MINUTE)
    wait_until(lambda: cluster.get("/v1/counts", period).status == 410, "the period to begin expiring", timeout=240)
    wait_until(lambda: filed(cluster), "the invoice to be filed")
    leader = cluster.index(cluster.leader(0))
    cluster.kill(leader)
    second = wait_until(lambda: ok(cluster.post("/v1/invoices", recent)))
    assert rows(first["lines"]) == rows(second["adjustments"]) == [("c1", 0, 1, "0.55")]
    assert ok(cluster.post("/v1/invoices", period)) == first
    assert cluster.post(f"/v1/invoices/{first['id']}/verify").status == 410
    verdict = ok(cluster.post(f"/v1/invoices/{second['id']}/verify"))
    assert (verdict["ok"], verdict["expired"]) == (True, [first["id"]])
