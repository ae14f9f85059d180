"""Bug 1002. Every rejected event goes to a private file, and one whose cause may pass is tried again."""

import json

import pytest

from kestrel.client import AsyncClient, Client, SenderStats
from kestrel.client import sender as sending
from tests import cluster as real
from tests.client.fake_gateway import FakeGateway, event
from tests.client.test_resending import deliver, options, until  # noqa: F401


@pytest.fixture(autouse=True)
def _tries_often(monkeypatch, tmp_path):
    monkeypatch.setattr(sending, "DEFERRED_REST_S", 0.05)
    monkeypatch.chdir(tmp_path)


async def test_it_is_reported_once_holds_up_nothing_and_counts_when_its_time_comes(options, tmp_path):  # noqa: F811
    verdicts = {"e0": "too early", "e1": "rejected"}
    async with (
        FakeGateway(lambda e, _: verdicts.get(e["id"], "saved")) as gateway,
        AsyncClient(gateway.url, "t") as client,
    ):
        sender = client.sender(**(options or {"rejects": tmp_path / "named.ndjson"}))
        await deliver(sender, range(20))
        await until(lambda: gateway.seen["e0"] > 3)
        assert sender.stats == SenderStats(0, 0, 18, 2)
        verdicts.clear()
        await until(lambda: sender.stats == SenderStats(0, 0, 19, 1))
    path = tmp_path / ("queue/rejects.ndjson" if options else "named.ndjson")
    records = [json.loads(line) for line in path.read_text().splitlines()]
    assert [(json.loads(each["content"]), each["temporary"]) for each in records] == [
        (event(0), True),
        (event(1), False),
    ]
    assert path.stat().st_mode & 0o777 == 0o600 and gateway.seen["e1"] == 1


async def test_without_a_queue_it_is_logged_whole_and_the_working_folder_is_left_alone(tmp_path, monkeypatch, caplog):
    """Bug 1381. A deploy may have deleted that folder."""
    (gone := tmp_path / "release").mkdir()
    monkeypatch.chdir(gone)
    gone.rmdir()
    async with FakeGateway(lambda *_: "rejected") as gateway, AsyncClient(gateway.url, "t") as client:
        await (sender := client.sender()).put(event(0) | {"note": "n" * 2000})
        await sender.close()
    assert sender.stats.rejected == 1 and "n" * 2000 in caplog.text


async def test_a_queue_keeps_them_for_the_next_sender_however_briefly_it_runs(tmp_path):
    async with FakeGateway(lambda *_: "too early") as gateway, AsyncClient(gateway.url, "t") as client:
        async with client.sender(queue_dir=tmp_path) as sender:
            await deliver(sender, range(30))
        gateway.verdict = lambda *_: "saved"
        async with client.sender(queue_dir=tmp_path) as sender:
            pass
    assert (len(gateway.written), sender.stats) == (30, SenderStats(0, 0, 30, 0))
    assert not list((tmp_path / "deferred").iterdir())


async def test_a_misspelt_type_cannot_fill_the_buffer(options):  # noqa: F811
    async with FakeGateway(lambda *_: "too early") as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(buffer_bytes=8000, on_rejected=lambda _: None, **options)
        for number in range(400):
            await sender.put(event(number), timeout=10)
        await sender.flush()
        await until(lambda: sender._deferred.size <= 2000)
    assert sender.stats == SenderStats(0, 0, 0, 400)


async def test_they_are_given_up_after_a_day(options, monkeypatch):  # noqa: F811
    async with FakeGateway(lambda *_: "too early") as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(on_rejected=lambda _: None, **options)
        await deliver(sender, range(5))
        await until(lambda: gateway.seen["e0"] > 2)
        monkeypatch.setattr(sending, "DEFERRED_FOR_S", 0.0)
        await until(lambda: not sender._deferred.count)
    assert sender.stats == SenderStats(0, 0, 0, 5)


def test_a_cluster_says_which_causes_may_pass_and_takes_a_type_that_is_added_later(start_cluster):
    cluster, rejected = start_cluster("--partitions", "1"), []
    now = real.event("x")["time"]
    flaws = [{"type": "sale"}, {"time": now + 10**7}, {"type": "No type"}, {"time": now - 10**11}, {"campaign": ""}]
    with Client(cluster.gateways, cluster.token("ingest")) as client:
        sender = client.sender(on_rejected=rejected.append)
        for number, flaw in enumerate(flaws):
            sender.put(real.event(f"e{number}") | flaw)
        sender.flush()
        assert [each.temporary for each in sorted(rejected, key=lambda each: each.event)] == [True] * 2 + [False] * 3
        assert cluster.post("/v1/settings", {"add_types": ["sale"]}).status < 300
        real.wait_until(lambda: sender.stats == SenderStats(0, 0, 1, 4), "the sale")
