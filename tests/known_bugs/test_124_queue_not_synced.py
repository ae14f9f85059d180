"""The client's disk queue loses its last 0.1 s at a power cut."""

import os

from kestrel.client import AsyncClient
from tests.client.fake_gateway import FakeGateway, event
from tests.known_bugs.expecting import known_bug, require


@known_bug("the queue is synced by a timer")
async def test_a_queued_event_is_synced_when_put_returns(tmp_path, monkeypatch):
    synced = set()
    for name in "fsync", "fdatasync":
        monkeypatch.setattr(os, name, lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    async with FakeGateway(lambda *_: "refused") as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(queue_dir=tmp_path)
        await sender.put(event(1))
        files = {path.stat().st_ino for path in tmp_path.rglob("*.events")}
        unsynced = files - synced
        await sender.close(timeout=0)
    assert files
    require(not unsynced, "the event is neither sent nor synced")
