"""What views add to runs and blocks, and what they must leave as it is."""

from pathlib import Path
from random import Random

import numpy as np
import pyarrow as pa
import pytest

from kestrel.archive import runs
from kestrel.archive.block import spaces_in
from kestrel.archive.query import visible_rows
from kestrel.archive.series import Series
from kestrel.archive.tally import count_apart, counted_in, series_of, write_blocks
from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch
from kestrel.counting.fold import Fold
from kestrel.settings import DAY_MINUTES, END_OF_TIME, Settings
from kestrel.slowpath.compaction import Job, compact
from kestrel.slowpath.replay import LONG_TASK_RECORDS, plan_tasks
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from tests.measures.test_rows import EPOCH, MINUTE, counted, packed, shelve_early, traffic

SCHEDULE = [(0, EPOCH)]


def test_a_run_brings_back_the_shelf_s_open_minutes(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    store, events = FileStore(tmp_path), traffic(Random(1), 300)
    expected = counted(events)
    shelve_early(monkeypatch)
    monkeypatch.setattr(runs, "LEAST_IDS", 1)
    fold, restored = Fold(Settings()), Fold(Settings())
    for at in range(0, 300, 50):
        fold.add(Columns.from_rows(packed(events[at : at + 50])), MINUTE, SCHEDULE)
    run = runs.write_run(store, 0, fold, (0, 300), range(10**6), MINUTE, SCHEDULE)
    assert runs.load_counts(store, run, restored, MINUTE + 1, SCHEDULE) == MINUTE + 1
    assert fold.counter.tallies.shelf
    assert restored.digest(0, END_OF_TIME) == expected.digest(MINUTE + 1, END_OF_TIME)


def test_compaction_gives_views_a_block_of_their_own(tmp_path: Path) -> None:
    store, events = FileStore(tmp_path), traffic(Random(2), 300)
    mixed = [block for at in range(3) for block in counted_in(counted(events[at::3]).tallies).write(store, 0, SCHEDULE)]
    merged = compact(store, Job(tuple(mixed), 0, END_OF_TIME)).added
    assert [{space.view for space in spaces_in(store.path(each.name))} for each in merged] == [{""}, {*EPOCH.views}]
    assert [each.has_only_views for each in merged] == [False, True]
    rows = Series.merge([*visible_rows(store, merged, SCHEDULE, "counts", 0, END_OF_TIME)], np.add)
    assert all(rows.tallies(view) == series_of(counted(events).tallies).tallies(view) for view in ("", *EPOCH.views))


def test_quiet_days_share_a_block_whatever_views_they_have(tmp_path: Path) -> None:
    """Bug 445. The views' rows made each day look busy, so a reader of campaigns opened a block for each."""
    store, number = FileStore(tmp_path), np.arange(80_000)
    fields = {"advertiser": number % 50, "campaign": number % 7, "server": number, "type": ["click"] * len(number)}
    columns = Columns.from_arrow(pa.table(fields | {"time": MINUTE * 60_000 + number * 3000}))
    spans = []
    for views in {}, {"one": ("server",), "two": ("campaign",)}:
        schedule = [(0, Epoch(1, views=views))]
        rows, _ = count_apart(Counter(), [(columns, number >= 0)], schedule)
        for blocks in rows.write(store, 0, schedule), write_blocks(store, 0, schedule, {"counts": rows.whole()}):
            spans.append([(block.start, block.end, block.rows) for block in blocks])
    assert spans == [[(MINUTE, MINUTE + 4000, len(number))]] * 4


def test_views_shorten_a_replay_s_tasks_only_where_memory_needs_it() -> None:
    """Bug 445. Each short task writes its keys again, in a block that must then be merged."""

    def tasks(records_a_day: int, epoch: Epoch) -> int:
        end = MINUTE + 90 * DAY_MINUTES
        archive = FileRef("0/a", "archive", 1, b"", 90 * records_a_day, MINUTE, end, 1, 9)
        return len(plan_tasks([archive], [(MINUTE, end)], 0, 9, [(0, epoch)]))

    assert tasks(15_000, EPOCH) == tasks(15_000, Epoch(1))
    assert tasks(10**7, EPOCH) * LONG_TASK_RECORDS >= 90 * 10**7 * EPOCH.rows_for_an_event()
