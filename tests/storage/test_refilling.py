"""An emptied disk gets its files back. These tests count calls, and measure no time."""

import asyncio
import shutil
from types import SimpleNamespace
from unittest.mock import Mock, patch

from kestrel.files.holdings import Holding, Holdings
from kestrel.files.transfer import ReadChunk, ReadFiles
from kestrel.storage.copies import CHUNK_BYTES
from kestrel.timeline.files import FileRef
from tests.simulator.loop import VirtualLoop
from tests.storage import test_files
from tests.storage.test_files import told
from tests.storage.waiting import flip, until

rig = test_files.rig


def test_one_slow_file_holds_up_no_other():
    names = [f"0/{number}.parquet" for number in range(200)]
    holding = Holding(refs={name: FileRef(name, "archive", 2 * CHUNK_BYTES, b"", 1, 0, 1) for name in names})
    seconds = iter([60])

    async def ensure(ref, urgency):
        return await asyncio.sleep(next(seconds, 0.01), True)

    async def story():
        holdings = Holdings(Mock(), Mock(), SimpleNamespace(ensure=ensure, has_room=lambda size: True))
        holdings.of[0] = holding
        for name in names:
            holdings.lacks(name)
        repairing = asyncio.create_task(holdings.repair())
        await asyncio.sleep(30)
        held_up = holdings.missing - 1
        await asyncio.sleep(60)
        assert repairing.cancel() and holdings.repaired == len(names)
        assert not held_up

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(story())


async def test_small_files_come_together_and_a_damaged_one_from_another_holder(rig):
    refs, files = [rig.write() for _ in range(100)], rig.nodes["c"].files
    await rig.publish(*refs)
    await until(lambda: all(files.holdings.ref(ref.name) for ref in refs))
    await told(rig, "ab", refs[0])
    flip(rig.path("a", refs[0]), 5)
    flip(rig.path("b", refs[1]), 5)
    with patch.object(rig.nodes["c"].network, "call", wraps=rig.nodes["c"].network.call) as call:
        shutil.rmtree(rig.path("c", refs[0]).parent)
        for ref in refs:
            files.holdings.lacks(ref.name)
        await until(lambda: not files.holdings.missing)
    assert all("c" in rig.copies(ref) for ref in refs)
    requests = [each.args[1] for each in call.call_args_list]
    assert sum(isinstance(each, ReadFiles) for each in requests) == 2
    singly = {each.ref.name for each in requests if isinstance(each, ReadChunk)}
    assert singly <= {refs[0].name, refs[1].name}
