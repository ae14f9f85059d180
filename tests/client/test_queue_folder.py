"""A sender's events outlive forks, changes of folder, damage and its client's closing."""

import json
import os
import subprocess
import sys

import pytest

from kestrel.client import AsyncClient, Undelivered
from kestrel.errors import Unavailable
from tests.client.fake_gateway import FakeGateway, event

FORKS = """
import os, sys
from kestrel.client import Client
Client("http://127.0.0.1:1", "t").sender(queue_dir=sys.argv[1])
if not os.fork():
    print(flush=True)
    sys.stdin.read()
os._exit(0)
"""


async def test_a_forked_child_does_not_keep_the_lock(tmp_path):
    with subprocess.Popen([sys.executable, "-c", FORKS, tmp_path], stdin=-1, stdout=-1) as parent:
        assert parent.stdout.readline() and parent.wait() == 0
        async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
            await client.sender(queue_dir=tmp_path).put(event(1))
    assert gateway.written == ["e1"]


async def test_a_relative_queue_stays_where_it_was_opened(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(queue_dir="queue")
        sender.offer(event(1))
        monkeypatch.chdir(tmp_path / "queue")
        sender.offer(event(2))
    assert gateway.written == ["e1", "e2"]


@pytest.mark.parametrize("place", [0, 13, 14, 15])
async def test_a_flipped_bit_in_a_header_costs_no_event(tmp_path, place):
    async with FakeGateway(lambda *_: "refused") as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(queue_dir=tmp_path)
        sender.offer(event(1))
        await sender.close(timeout=0)
        (path,) = tmp_path.rglob("*.events")
        content = bytearray(path.read_bytes())
        content[place] ^= 1
        path.write_bytes(content)
        gateway.verdict = lambda *_: "saved"
        await client.sender(queue_dir=tmp_path).close()
    assert set(gateway.written) == {"e1"}


async def test_a_flush_that_times_out_leaves_the_queue_synced(tmp_path, monkeypatch):
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    async with FakeGateway(lambda *_: "refused") as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(queue_dir=tmp_path)
        sender.offer(event(1))
        file = next(tmp_path.rglob("*.events")).stat().st_ino
        with pytest.raises(Unavailable):
            await sender.flush(timeout=0)
        was_synced = file in synced
        await sender.close(timeout=0)
    assert was_synced


async def test_every_senders_undelivered_events_come_back_and_can_be_sent_again():
    async with FakeGateway(lambda *_: "refused") as gateway:
        with pytest.raises(Undelivered) as caught:
            async with AsyncClient(gateway.url, "t", timeout=0.1) as client:
                for number in range(3):
                    client.sender().offer(event(number))
        gateway.verdict = lambda *_: "saved"
        async with AsyncClient(gateway.url, "t") as client:
            delivery = await client.send([*caught.value.events, json.dumps(event(3), indent=2).encode()])
    assert delivery.saved == 4 and set(gateway.written) == {"e0", "e1", "e2", "e3"}
