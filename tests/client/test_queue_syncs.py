"""What `put` has taken survives a power cut."""

import asyncio
import errno
import json
import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from kestrel.client import AsyncClient, Client, SenderStats
from kestrel.client.diskqueue import DiskBacklog
from tests.client.fake_gateway import FakeGateway, event

NOWHERE = "http://127.0.0.1:1"


class Disk:
    """Keeps only what was synced: a file's bytes, and a folder's names."""

    def __init__(self, root):
        self.root, self.kept, self.syncs = str(root), {}, 0

    def fsync(self, descriptor):
        self.syncs += 1
        path = os.readlink(f"/proc/self/fd/{descriptor}")
        self.kept[path] = os.listdir(descriptor) if os.path.isdir(path) else os.pread(descriptor, 1 << 20, 0)

    def has(self, number, path=None):
        content = self.kept.get(path := path or self.root, [])
        if isinstance(content, bytes):
            return b'"e%d"' % number in content
        return any(self.has(number, f"{path}/{name}") for name in content)


@pytest.fixture
def disk(tmp_path, monkeypatch):
    disk = Disk(tmp_path)
    monkeypatch.setattr(os, "fsync", disk.fsync)
    return disk


async def test_tasks_share_the_syncs_that_put_waits_for(tmp_path, disk):
    async def put(number):
        await sender.put(event(number))
        assert disk.has(number)

    async with AsyncClient(NOWHERE, "t") as client:
        sender = client.sender(queue_dir=tmp_path / "new" / "queue", linger=60)
        await asyncio.gather(*map(put, range(200)))
        await sender.close(timeout=0)
    assert disk.syncs < 100


def test_the_blocking_put_waits_for_its_sync(tmp_path, disk):
    def put(number):
        sender.put(event(number))
        return disk.has(number)

    with Client(NOWHERE, "t") as client, ThreadPoolExecutor(4) as threads:
        sender = client.sender(queue_dir=tmp_path / "queue")
        kept = list(threads.map(put, range(40)))
        sender.close(timeout=0)
    assert all(kept)


def test_the_folder_is_synced_only_for_a_new_file(tmp_path, disk):
    backlog, syncs = DiskBacklog(16, tmp_path / "queue", Counter()), []
    for number in range(9):
        before = disk.syncs
        backlog.add(b'{"e%d"}' % number)
        backlog.syncer()()
        assert disk.has(number)
        syncs.append(disk.syncs - before)
    backlog.close()
    assert syncs[1:] == [1, 1, 2, 1, 1, 2, 1, 1]  # The first also syncs the folders above.


def test_a_queue_does_not_rely_on_another_to_sync_the_folder_that_they_share(tmp_path, disk):
    """Bug 1930."""
    first, second = (DiskBacklog(16, tmp_path / "queue" / worker / "fresh", Counter()) for worker in "01")
    second.add(b'{"e0"}')
    second.syncer()()
    is_kept = disk.has(0)
    first.close()
    second.close()
    assert is_kept


async def test_a_failed_sync_fails_every_put_that_waited_for_it(tmp_path, monkeypatch):
    errors = [OSError(errno.EIO, "I/O error")]

    def fsync(_):
        while errors and sender.stats.waiting < 3:
            time.sleep(0.001)
        if errors:
            raise errors.pop()

    monkeypatch.setattr(os, "fsync", fsync)
    async with AsyncClient(NOWHERE, "t") as client:
        sender = client.sender(queue_dir=tmp_path)
        outcomes = await asyncio.gather(*(sender.put(event(n)) for n in range(3)), return_exceptions=True)
        await sender.put(event(3))
        await sender.close(timeout=0)
    assert all(isinstance(each, OSError) for each in outcomes)


@pytest.mark.parametrize("is_reopened", [False, True])
@pytest.mark.parametrize("is_blocking", [False, True])
async def test_a_put_that_raises_is_never_sent(tmp_path, monkeypatch, is_blocking, is_reopened):
    """Bug 2020. The sync takes long enough for the batch to leave, and then fails."""
    failing = threading.Event()

    def fsync(_):
        if failing.is_set():
            time.sleep(0.05)
            raise OSError(errno.ENOSPC, "No space left on device")

    async def put(number):
        await (asyncio.to_thread(sender.put_if_room, event(number)) if is_blocking else sender.put(event(number)))

    monkeypatch.setattr(os, "fsync", fsync)
    async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.problems = [503] * 1000 * is_reopened
        sender = client.sender(queue_dir=tmp_path, linger=60 if is_reopened else 0.001)
        await put(0)
        failing.set()
        assert sender.offer(event(1))
        with pytest.raises(OSError, match="could not be synced"):
            await put(2)
        failing.clear()
        await sender.sync()
        await put(3)
        if is_reopened:
            await sender.close(timeout=0)
            gateway.problems = []
            sender = client.sender(queue_dir=tmp_path)
        await sender.close()
    assert set(gateway.written) == {"e0", "e1", "e3"} and sender.stats == SenderStats(0, 0, len(gateway.written), 0)


def test_an_event_that_cannot_be_erased_from_its_file_is_still_not_sent(tmp_path, monkeypatch):
    def pwrite(*_):
        raise OSError(errno.EIO, "I/O error")

    backlog = DiskBacklog(100, tmp_path, Counter())
    batch, _ = backlog.add(b'{"e0"}'), backlog.add(b'{"e1"}')
    monkeypatch.setattr(os, "pwrite", pwrite)
    backlog.withdraw(batch, b'{"e0"}')
    assert (backlog.read(batch), backlog.count) == (([b'{"e1"}'], []), 1)
    backlog.close()


async def test_line_ends_in_an_events_json_do_not_cut_it_up(tmp_path):
    """Bug 2019."""
    async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(queue_dir=tmp_path)
        assert await sender.put_while_room([json.dumps(event(n), indent=2).encode() for n in range(2)]) == 2
    assert gateway.written == ["e0", "e1"] and sender.stats == SenderStats(0, 0, 2, 0)
