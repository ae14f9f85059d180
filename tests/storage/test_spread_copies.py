"""A copy that nobody waits for is spread over some seconds."""

import asyncio
import time

import pytest

from kestrel.files import transfer
from kestrel.files.transfer import UNPACED_BYTES, Urgency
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
