"""A sender outlives passing errors."""

import asyncio
import contextlib
import errno
import os
import threading

from kestrel.client import AsyncClient
from kestrel.errors import KestrelError
from tests.client.fake_gateway import FakeGateway, event


async def require_delivery(sender, gateway):
    try:
        await sender.put(event(2))
        await sender.flush(timeout=30)
    except (OSError, KestrelError) as error:
        with contextlib.suppress(OSError, KestrelError):
            await sender.close(timeout=0)
        raise AssertionError(f"the sender raises {error!r}") from None
    assert set(gateway.written) == {"e1", "e2"}


async def test_a_sender_outlives_a_proxys_stray_404():
    async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.problems, sender = [404], client.sender()
        await sender.put(event(1))
        while gateway.problems:
            await asyncio.sleep(0.01)
        await require_delivery(sender, gateway)


async def test_a_sender_outlives_a_lack_of_descriptors(tmp_path, monkeypatch):
    def open_file(*arguments, real=os.open, **options):
        if is_short:
            refused.set()
            raise OSError(errno.EMFILE, "Too many open files")
        return real(*arguments, **options)

    async with FakeGateway(lambda *_: "refused") as gateway, AsyncClient(gateway.url, "t") as client:
        sender, refused = client.sender(queue_dir=tmp_path), threading.Event()
        sender.offer(event(1))
        is_short = True
        monkeypatch.setattr(os, "open", open_file)
        await asyncio.to_thread(refused.wait, 5)
        is_short, gateway.verdict = False, lambda *_: "saved"
        await require_delivery(sender, gateway)
