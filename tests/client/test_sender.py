import asyncio
import json
import random
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from kestrel.client import AsyncClient, BufferFull, Client, Denied, SenderStats, Undelivered
from kestrel.errors import Conflict, Invalid
from tests.client.fake_gateway import FakeGateway, event


@pytest.fixture(params=["memory", "disk"])
def options(request, tmp_path):
    return {"queue_dir": tmp_path / "queue"} if request.param == "disk" else {}


async def test_every_event_ends_with_exactly_one_outcome(options):
    dice = random.Random(1)
    outcomes = ("saved", "pending", "rejected", "refused", "unconfirmed")
    rejected = []
    async with (
        FakeGateway(lambda *_: dice.choices(outcomes, (80, 5, 5, 5, 5))[0]) as gateway,
        AsyncClient(gateway.url, "t") as client,
    ):
        gateway.problems = [503, 429, 500]
        sender = client.sender(on_rejected=rejected.append, batch_bytes=4096, buffer_bytes=50_000, **options)
        for number in range(3000):
            await sender.put(event(number))
        await sender.flush(saved=True)
    ids = gateway.written + [json.loads(each.event)["id"] for each in rejected]
    assert sorted(ids) == sorted(f"e{number}" for number in range(3000))
    assert sender.stats == SenderStats(0, 0, len(gateway.written), len(rejected))
    assert len(gateway.request_times) < 1000


async def test_one_dead_partition_does_not_hold_up_the_others(options):
    async with (
        FakeGateway(lambda e, _: "refused" if e["advertiser"] == "down" else "saved") as gateway,
        AsyncClient(gateway.url, "t") as client,
    ):
        sender = client.sender(batch_bytes=500, concurrency=1, **options)
        for number in range(400):
            await sender.put(event(number, "down" if number % 2 else "up"))
        async with asyncio.timeout(30):
            while len(gateway.written) < 200:
                await asyncio.sleep(0.01)
        gateway.verdict = lambda *_: "saved"
    assert sorted(gateway.written) == sorted(f"e{number}" for number in range(400))


async def test_a_full_buffer_refuses_and_closing_hands_everything_back():
    async with FakeGateway(lambda *_: "refused") as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(buffer_bytes=1000)
        taken = []
        while sender.offer(event(len(taken))):
            taken.append(event(len(taken)))
        with pytest.raises(BufferFull):
            await sender.put(event(999), timeout=0.2)
        with pytest.raises(Undelivered) as caught:
            await sender.close(timeout=0.1)
    assert [json.loads(each) for each in caught.value.events] == taken


async def test_a_revoked_token_stops_the_sender_loudly():
    async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.problems = [401]
        sender = client.sender()
        await sender.put(event(1))
        with pytest.raises(Denied):
            await sender.flush()
        with pytest.raises(Denied):
            await sender.put(event(2))
        with pytest.raises(Undelivered) as caught:
            await sender.close()
    assert [json.loads(each) for each in caught.value.events] == [event(1)]


async def test_rejections_are_logged_when_nobody_listens(caplog):
    async with FakeGateway(lambda *_: "rejected") as gateway, AsyncClient(gateway.url, "t") as client:
        await client.sender().put(event(1))
    assert "no good" in caplog.text and '"e1"' in caplog.text


async def run_script(body, *arguments):
    prelude = "import os, sys\nfrom kestrel.client import Client\nclient = Client(sys.argv[1], 't')\n"
    process = await asyncio.create_subprocess_exec(sys.executable, "-c", prelude + body, *map(str, arguments))
    return await process.wait()


async def test_the_disk_queue_survives_a_crash(tmp_path):
    script = """
sender = client.sender(queue_dir=sys.argv[2], batch_bytes=2000, linger=0.001)
for number in range(5000):
    sender.put({"id": f"e{number}"})
os.kill(os.getpid(), 9)
"""
    async with FakeGateway(lambda e, _: "saved" if e["id"].endswith("0") else "refused") as gateway:
        assert await run_script(script, gateway.url, tmp_path) == -9
        gateway.verdict = lambda *_: "saved"
        async with AsyncClient(gateway.url, "t") as client:
            client.sender(queue_dir=tmp_path)
    assert set(gateway.written) == {f"e{number}" for number in range(5000)}
    assert not list(tmp_path.rglob("*.events"))


async def test_a_script_that_forgets_to_close_still_delivers(options):
    async with FakeGateway() as gateway:
        script = "client.sender(linger=5, queue_dir=sys.argv[2] or None).put({'id': 'e1'})"
        assert await run_script(script, gateway.url, options.get("queue_dir", "")) == 0
    assert gateway.written == ["e1"]


async def test_damage_in_the_disk_queue_is_reported_and_the_rest_is_sent(tmp_path):
    rejected = []
    async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(queue_dir=tmp_path)
        for number in range(4):
            sender.offer(event(number))
        await sender.close(timeout=0)
        (path,) = tmp_path.rglob("*.events")
        path.write_bytes(path.read_bytes().replace(b'"e1"', b'"e9"')[:-5])
        await client.sender(queue_dir=tmp_path, on_rejected=rejected.append).close()
    assert gateway.written == ["e0", "e2"]
    assert len(rejected) == 2 and all("damaged" in each.reason for each in rejected)


async def test_a_disk_queue_has_one_user_and_one_version(tmp_path):
    async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
        async with client.sender(queue_dir=tmp_path):
            with pytest.raises(Conflict, match="another sender"):
                client.sender(queue_dir=tmp_path)
        (tmp_path / "retries" / "1.events").write_bytes(b"kestrel-queue 2\nsomething new\n")
        with pytest.raises(Invalid, match="another version"):
            client.sender(queue_dir=tmp_path)


async def test_threads_share_a_blocking_sender(options):
    def send(url):
        with (
            Client(url, "t") as client,
            client.sender(buffer_bytes=20_000, **options) as sender,
            ThreadPoolExecutor(4) as pool,
        ):
            list(pool.map(sender.put, map(event, range(2000))))
        return sender.stats

    async with FakeGateway() as gateway:
        assert await asyncio.to_thread(send, gateway.url) == SenderStats(0, 0, 2000, 0)
    assert len(set(gateway.written)) == 2000


@pytest.mark.parametrize("status", [404, 409])
async def test_the_events_of_a_lost_receipt_are_sent_again(options, status):
    def verdict(each, seen):
        return "pending" if each["id"] in ("e1", "e3") else "saved"

    async with FakeGateway(verdict) as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.receipt_problems = [status]
        async with client.sender(**options) as sender:
            for number in range(4):
                assert sender.offer(event(number))  # It never yields, so all four share a request and a receipt.
            await sender.flush(saved=True)
            assert sender.stats == SenderStats(waiting=0, pending=0, saved=4, rejected=0)
    assert gateway.written == ["e0", "e1", "e2", "e3", "e1", "e3"]


async def test_pending_events_stay_in_the_disk_queue_until_they_are_saved(tmp_path):
    async with FakeGateway(lambda *_: "pending") as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.receipts_due = False
        async with client.sender(queue_dir=tmp_path) as sender:
            await sender.put(event(0))
        gateway.receipts_due = True
        async with client.sender(queue_dir=tmp_path) as sender:
            await sender.flush(saved=True)
    assert gateway.written == ["e0", "e0"] and not list(tmp_path.rglob("*.events"))


async def test_new_events_go_first_and_what_piled_up_gets_every_fourth_request_and_larger_ones(options):
    def show_an_ad(*_):
        if len(gateway.requests) <= 20 and len(shown) < len(gateway.requests):
            shown.append(sender.offer(event(5000 + len(shown))))
        return "saved"

    async with FakeGateway(show_an_ad) as gateway, AsyncClient(gateway.url, "token") as client:
        sender, shown = client.sender(**options | {"batch_bytes": 1000, "concurrency": 1}), []
        for number in range(1000, 2000):
            sender.offer(event(number))
        await sender.flush()
    first, *following = gateway.requests[:21]
    assert first[-1] == "e1999" and sorted(gateway.written) == [
        f"e{n}" for n in (*range(1000, 2000), *range(5000, 5020))
    ]
    assert [ids[0] >= "e5000" for ids in following] == [True, True, False, True] * 5
    assert following[2][0] == "e1000" and len(following[2]) > 30  # A batch holds 12.


async def test_the_small_batches_of_an_outage_are_retried_together(options):
    async with FakeGateway(lambda *_: "refused") as gateway, AsyncClient(gateway.url, "token") as client:
        sender = client.sender(**options | {"batch_bytes": 100_000, "linger": 0.001, "concurrency": 1})
        for number in range(5):
            sender.offer(event(number))
            while gateway.seen[f"e{number}"] < 2:
                await asyncio.sleep(0.01)
        gateway.verdict = lambda *_: "saved"
        await sender.flush()
    assert len(gateway.requests[-1]) == 5
