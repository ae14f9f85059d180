"""Each event is in a sender's `stats` once."""

from kestrel.client import AsyncClient
from tests.client.fake_gateway import FakeGateway, event


async def test_events_count_once_while_their_copies_for_a_retry_are_synced(tmp_path, monkeypatch):
    async with (
        FakeGateway(lambda _, seen: "saved" if seen else "refused") as gateway,
        AsyncClient(gateway.url, "t") as client,
    ):
        sender, seen = client.sender(queue_dir=tmp_path), []
        monkeypatch.setattr("os.fsync", lambda _: seen.append(sender.stats))
        assert all(sender.offer(event(number)) for number in range(10))
        await sender.flush()
        assert {stats.waiting + stats.saved for stats in [*seen, sender.stats]} == {10}
