from collections.abc import Iterator
from pathlib import Path

import pytest

from kestrel.archive import block, layout, merge, series, sharing, tally
from kestrel.archive import refold as restore
from kestrel.slowpath import compaction, replay, step
from kestrel.storage import disk
from kestrel.storage.store import FileStore
from tests.slowpath.world import World


@pytest.fixture(autouse=True)
def quick_disk(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Iterator[None]:
    monkeypatch.setattr(disk, "sync_path", lambda path: None)
    yield
    step.forget_partition(FileStore(tmp_path), 0)


@pytest.fixture
def world(tmp_path: Path) -> World:
    return World(tmp_path)


@pytest.fixture
def tiny_sizes(monkeypatch: pytest.MonkeyPatch) -> None:
    """So that a few hundred events meet every boundary that millions do."""
    for module, name, value in [
        (sharing, "BUSY_DAY_ROWS", 12),
        (block, "PAGE_KEYS", 3),
        (block, "VIEW_PAGE_KEYS", 5),
        (block, "PAGE_ROWS", 7),
        (block, "ROLL_UP_GAIN", 1),
        (compaction, "SPLICE_ROWS", 8),
        (layout, "GROUP_ROWS", 12),
        (layout, "BAND_ROWS", 5),
        (layout, "SHARED_BAND_ROWS", 16),
        (merge, "PIECE_ROWS", 10),
        (replay, "TASK_RECORDS", 150),
        (replay, "LONG_TASK_RECORDS", 60),
        (replay, "FEW_RECORDS", 20),
        (restore, "SLICE_ROWS", 5),
        (series.Sum, "SLACK_ROWS", 20),
        (series.Sum, "SMALL_ROWS", 2),
        (step, "FOLD_ROWS", 7),
        (step, "RECENT_MINUTES", 1),
        (step, "SLICE_BYTES", 1500),
        (step, "MOST_PACKED_BYTES", 6000),
        (tally, "SORTED_RECORDS", 25),
    ]:
        monkeypatch.setattr(module, name, value)
