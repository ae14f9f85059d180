"""A disk queue that filled its disk can never be sent."""

import errno
import os

from kestrel.client import AsyncClient
from tests.client.fake_gateway import FakeGateway, event
from tests.known_bugs.expecting import Broken, known_bug


@known_bug("draining needs room for a second copy")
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
            raise Broken(f"after {len(set(gateway.written))} of 200 events, the sender raises {error!r}") from None
    assert len(set(gateway.written)) == 200
