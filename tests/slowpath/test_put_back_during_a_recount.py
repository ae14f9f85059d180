"""Status hears that a lost file is back, however long a recount takes."""

import asyncio
from types import SimpleNamespace

from kestrel.slowpath import lost_files
from kestrel.storage.store import Unfetchable
from kestrel.timeline.records import Missing, encode_record
from tests.slowpath.world import MIDNIGHT, World, event


async def test_a_file_that_returns_while_another_is_recounted_is_not_called_lost(tmp_path, monkeypatch):
    monkeypatch.setattr(lost_files, "TRACK_EVERY_S", 0, raising=False)
    world = World(tmp_path)
    for name, minute in ("a", MIDNIGHT - 3000), ("b", MIDNIGHT - 50):
        world.send(event(name, minute))
        world.settle()
    block = min(world.files("block"), key=lambda file: file.start)
    archive = max(world.files("archive"), key=lambda file: file.start)
    lacking, recounting = {block.name, archive.name}, asyncio.Event()
    world.publish(Missing((block.name, archive.name)))

    async def fetch(files):
        if names := tuple(file.name for file in files if file.name in lacking):
            raise Unfetchable("no copy", names)

    async def propose(record):
        return world.append(1, False, encode_record(record))

    async def never_ends(*_):
        recounting.set()
        await asyncio.Future()

    partition = SimpleNamespace(number=0, timeline=world.timeline, propose=propose)
    work = asyncio.create_task(lost_files.Backfiller(partition, fetch, never_ends, never_ends).work(()))
    await asyncio.wait_for(recounting.wait(), 60)
    assert "accept-loss" in str(lost_files.describe_absences(world.timeline))
    lacking.remove(archive.name)
    for _ in range(20):
        await asyncio.sleep(0)
    work.cancel()
    assert "accept-loss" not in str(lost_files.describe_absences(world.timeline))
