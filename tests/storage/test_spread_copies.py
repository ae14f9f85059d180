"""A copy that nobody waits for is spread over some seconds."""

import asyncio
import time

import pytest

from kestrel.counting.fold import Fold
from kestrel.fastpath import runs
from kestrel.files import transfer
from kestrel.files.transfer import UNPACED_BYTES, Urgency
from kestrel.settings import Settings
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef, RunRef
from tests.storage import test_files
from tests.storage.waiting import until

rig = test_files.rig


async def test_spread_copies_take_no_turns_and_speed_up_for_whoever_waits(rig):
    slow, *others = [rig.write(size=size) for size in (2 * UNPACED_BYTES, 1000)]
    node = rig.nodes["g"].files.transfers
    node._turns[Urgency.NOW] = asyncio.Semaphore(1)
    spread = asyncio.create_task(node.download(slow, Urgency.NOW, "a", spread_s=3600))
    await until(lambda: node.bytes_received == UNPACED_BYTES)
    await node.download(others[0], Urgency.NOW, "a")
    assert not spread.done() and node.bytes_received < slow.size
    await asyncio.wait_for(node.download(slow, Urgency.NOW, "a"), 30)
    await spread
    assert rig.nodes["g"].files.store.has(slow)


@pytest.mark.parametrize(("sync_s", "pause_s"), [(0, 15), (transfer.BUSY_SYNC_S / 2, 50), (5, 100)])
async def test_slow_syncs_spread_a_copy_further_up_to_its_limit(sync_s, pause_s):
    download = transfer._Download(Urgency.NOW, set(), None, spread_s=1000)
    await download.await_chunk(0.1, sync_s)
    assert download.next_at - time.monotonic() == pytest.approx(pause_s, abs=10)


async def test_a_spread_copy_leaves_asking_ahead_to_others_until_someone_waits(rig, monkeypatch):
    """Bug 1730."""
    slow, node, ahead = rig.write(size=5 * UNPACED_BYTES), rig.nodes["g"].files.transfers, []
    rig.trips_s["a"] = 0.07
    spread = asyncio.create_task(node.download(slow, Urgency.NOW, "a", spread_s=3600))
    await until(lambda: node.bytes_received == UNPACED_BYTES)
    assert not node._window.size
    monkeypatch.setattr(node, "pace", lambda *_: asyncio.sleep(0, ahead.append(node._window.size)))
    await asyncio.wait_for(node.download(slow, Urgency.NOW, "a"), 30)
    await spread
    assert max(ahead) >= UNPACED_BYTES


async def test_only_the_newest_run_is_fetched_slowly(tmp_path):
    """Bug 1731: each earlier one held up the newest for half a minute, also if no node had it."""

    async def fetch(files, spread_s):
        asked.extend((file.name, spread_s) for file in files)

    files = [FileRef(f"0/{number}.run", "index", 1 << 30, b"", 1, 0, 10) for number in range(3)]
    refs, asked = [RunRef(file, number, number + 1) for number, file in enumerate(files)], []
    await runs.keep_up(fetch, FileStore(tmp_path), Fold(Settings()), refs, "abc")
    assert asked == [("0/0.run", 0), ("0/1.run", 0), ("0/2.run", runs.SPREAD_S)]
