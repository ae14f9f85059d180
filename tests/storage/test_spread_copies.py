"""A copy that nobody waits for is spread over some seconds."""

import asyncio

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
