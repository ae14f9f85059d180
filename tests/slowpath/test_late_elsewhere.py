"""Late events whose earlier copies lie in an archive that only other nodes hold."""

import json
import shutil

import pytest
from msgspec.structs import replace

from kestrel.archive.keys import Division, divide
from kestrel.counting.decode import Router
from kestrel.counting.epoch import Epoch
from kestrel.errors import NotFound
from kestrel.settings import MINUTE_MS, Settings
from kestrel.slowpath.step import Step, run_step
from kestrel.storage.store import FileStore, MissingFiles
from kestrel.storage.wal import Located

MINUTE, ARCHIVED = 30_000_000, 2000


def step_with(ids, after, closed_until):
    router, fields = Router(1), {"type": "impression", "campaign": "c", "time": MINUTE * MINUTE_MS}
    events = [fields | {"id": f"e{each}", "advertiser": f"a{each % 10}"} for each in ids]
    router.add(json.dumps(events).encode(), True)
    (chunk,), time = router.drain(), closed_until * MINUTE_MS
    entries = Located(unwritten=[(after + 1, len(ids), time, True, chunk.rows)])
    scope = after, after + len(ids), time, closed_until, closed_until
    return Step(0, Settings(1), *scope, 0, [(0, Epoch(1))], (), entries)


@pytest.mark.parametrize("is_supplied", [True, False])
def test_a_step_reads_only_their_row_groups_unless_no_holder_supplies_those(tmp_path, monkeypatch, is_supplied):
    def from_holder(ref, offset, size):
        if not is_supplied:
            raise NotFound(ref.name)
        return memoryview(holder.path(ref.name).read_bytes())[offset : offset + size]

    monkeypatch.setattr("kestrel.archive.layout.GROUP_ROWS", 200)
    monkeypatch.setattr("kestrel.slowpath.late.STRIPED_BYTES", 0)
    holder, store = FileStore(tmp_path / "holder"), FileStore(tmp_path / "other")
    archive, _ = files = run_step(holder, step_with(range(ARCHIVED), 0, MINUTE)).files
    shutil.copytree(holder.root, store.root)
    store.path(archive.name).unlink()
    store.ranges.from_holders, store.ranges.waits = from_holder, False
    late = replace(step_with([3, ARCHIVED + 4], ARCHIVED, MINUTE + 60), files=files)
    if is_supplied:
        assert list(run_step(store, late).amended) == ["a4"]
    else:
        with pytest.raises(MissingFiles, match=archive.name):
            run_step(store, late)


def test_a_piece_of_its_ids_is_divided_from_a_part_of_its_bytes(tmp_path, monkeypatch):
    def from_holder(ref, offset, size):
        sizes.append(size)
        return memoryview(holder.path(ref.name).read_bytes())[offset : offset + size]

    monkeypatch.setattr("kestrel.archive.layout.GROUP_ROWS", 200)
    monkeypatch.setattr("kestrel.storage.ranges._TAIL_BYTES", 64)
    monkeypatch.setattr("kestrel.storage.ranges.GAP_BYTES", 0)
    holder, store, sizes = FileStore(tmp_path / "holder"), FileStore(tmp_path / "other"), []
    archive, _ = run_step(holder, step_with(range(ARCHIVED), 0, MINUTE)).files
    store.ranges.from_holders, store.ranges.whole_bytes = from_holder, 0
    job = Division(archive, Settings(1), 0, 0, ARCHIVED, 1, 5, 3)
    assert all(keys := divide(store, job)) and keys == divide(holder, job)
    assert 0 < sum(sizes) < archive.size / 2
