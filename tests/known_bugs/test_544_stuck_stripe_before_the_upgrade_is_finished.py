"""Below level 6, a stuck partition keeps every file of the shared log."""

import asyncio
import contextlib

from kestrel.storage.wal import carrying
from tests.known_bugs.expecting import known_bug, require
from tests.storage.test_carrying import FILES, fill_a_file, quick_disk_without_cache, wal  # noqa: F401


@known_bug("release 0.5.0 could overlook damage among copied entries")
async def test_old_files_go_at_level_5(wal, monkeypatch):  # noqa: F811
    monkeypatch.setattr(carrying, "OLD_S", 0)
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(carrying.Carrier(wal).run(lambda: 5), 2)
    await fill_a_file(wal)
    require(len(wal.ended_files) < FILES, f"{len(wal.ended_files)} files stay")
