"""A disk queue that filled its disk is still sent."""

import errno
import os

from kestrel.client import AsyncClient
from tests.client.fake_gateway import FakeGateway, event


async def test_a_queue_on_a_full_disk_drains(tmp_path, monkeypatch):
    def used():
        return sum(path.stat().st_size for path in tmp_path.rglob("*.events"))

    def write(descriptor, data, real=os.write):
        if os.readlink(f"/proc/self/fd/{descriptor}").startswith(str(tmp_path)) and used() + len(data) > room:
            raise OSError(errno.ENOSPC, "No space left on device")
        return real(descriptor, data)

    async with FakeGateway(lambda *_: "pending") as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(queue_dir=tmp_path, batch_bytes=500)
        for number in range(200):
            assert sender.offer(event(number))
        await sender.close(timeout=0)
        room = used()
        assert room and not gateway.written
        monkeypatch.setattr(os, "write", write)
        try:
            async with client.sender(queue_dir=tmp_path, batch_bytes=500) as sender:
                await sender.flush(saved=True)
        except OSError as error:
            raise AssertionError(f"the sender raises {error!r}") from None
    assert len(set(gateway.written)) == 200
