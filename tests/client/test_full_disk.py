"""A disk queue that filled its disk is still sent."""

import errno
import os
from collections import Counter

import pytest

from kestrel.client import AsyncClient
from kestrel.client.diskqueue import DiskBacklog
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


@pytest.mark.parametrize("lacking", [1, 5])
@pytest.mark.parametrize("taken", [0, 2])
def test_an_event_that_did_not_fit_leaves_nothing_in_the_queue(tmp_path, monkeypatch, taken, lacking):
    def write(descriptor, data, real=os.write):
        if not os.readlink(f"/proc/self/fd/{descriptor}").startswith(str(tmp_path)):
            return real(descriptor, data)
        if len(data) <= lacking:
            raise OSError(errno.ENOSPC, "No space left on device")
        return real(descriptor, data[:-lacking])

    backlog = DiskBacklog(500, tmp_path, Counter())
    for _ in range(taken):
        backlog.add(b'{"id":"taken"}')
    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        patch.setattr(os, "write", write)
        backlog.add(b'{"id":"refused","more":"text"}')
    backlog.close()
    content = b"".join(path.read_bytes() for path in tmp_path.glob("*.events"))
    assert (content.count(b'"taken"}\n'), b"refused" in content) == (taken, False)
