"""Archives that are full with a few records, and are joined at once, through the faults of any other seed."""

import asyncio

import pytest
from msgspec.structs import replace

from kestrel.archive import sharing
from kestrel.epochs import staging
from kestrel.slowpath import compaction, replay
from kestrel.timeline import checkpoint, files, records
from kestrel.timeline.effects.catalog import rewrite
from kestrel.timeline.timeline import EFFECTS
from tests.simulator.run import simulate
from tests.simulator.test_stripes import changing_rules


@pytest.fixture
def joined(monkeypatch):
    """The joined files that have been published."""
    published = set()

    def noting(timeline, record):
        if took_effect := rewrite(timeline, record):
            published.update(file for file in record.added if file.is_joined)
        return took_effect

    monkeypatch.setitem(EFFECTS, records.Rewrite, noting)
    monkeypatch.setattr(checkpoint, "FILES_AT_ONCE", 0.25)  # A day in each turn, as if each were long.
    monkeypatch.setattr(files, "FULL_ROWS", 8)
    monkeypatch.setattr(compaction, "_ARCHIVES", replace(compaction._ARCHIVES, most_rows=8))
    monkeypatch.setattr(compaction, "MANY_FILES", 0)
    monkeypatch.setattr(compaction, "JOINED_AFTER_MINUTES", (-60, -60))
    return published


@pytest.mark.parametrize("seed", [0, 1])
def test_the_promises_hold_while_archives_are_joined(joined, seed):
    """Not every run joins a stripe's archives, and any change of timing alters which do. Each run must pass."""
    for each in range(seed, 12, 2):
        simulate(each, spread=True)
        if any(file.share for file in joined):
            break
    assert any(file.share for file in joined)


def test_they_hold_while_replays_are_planned_in_parts_and_their_blocks_are_merged(joined, monkeypatch):
    async def run_slowly(*task):
        await asyncio.sleep(1.5)
        return await staging.run_task(*task)

    merge_staged, jobs = compaction._merge_staged, []
    monkeypatch.setattr("tests.simulator.process.run_task", run_slowly)
    monkeypatch.setattr(sharing, "BUSY_DAY_ROWS", 1)
    monkeypatch.setattr(compaction, "_merge_staged", lambda *given: jobs.append(merge_staged(*given)) or jobs[-1])
    monkeypatch.setattr(compaction, "_STAGED_BLOCKS", replace(compaction._STAGED_BLOCKS, fan=2))
    monkeypatch.setattr(replay, "TASK_RECORDS", 1)
    monkeypatch.setattr(staging, "FIRST_TASKS", 1)
    monkeypatch.setattr(staging, "DRAFT_S", 0)
    switches = (simulate(seed, changing_rules).oracle.seen["Switch"] for seed in range(1, 9))
    assert any(switched and any(jobs) for switched in switches), "no seed has merged a replay's blocks"
