"""Bug 1404: each late event was looked for in every row group near its minute, so an import slowed down as it went."""

from unittest.mock import patch

import numpy as np
import pytest

from kestrel.archive import index
from kestrel.archive.scan import Selection
from kestrel.slowpath import imported
from kestrel.slowpath.step import forget_partition
from tests.serving.world import START, World

STEPS, EVENTS = 12, 50
TIME = (START - 600) * 60_000


def impressions(ids, time=TIME):
    return [{"type": "impression", "advertiser": "a1", "campaign": "c1", "time": time, "id": each} for each in ids]


def counted(world):
    """How many archived records are no duplicates."""
    parts = Selection().parts(world.store, world.timeline.select("archive"))
    return sum(int((~Selection().open(part).duplicate()).sum()) for part in parts)


def test_a_late_event_costs_no_more_at_the_end_of_an_import(tmp_path, monkeypatch):
    monkeypatch.setattr(imported, "IMPORT_RECORDS", EVENTS)
    world, probed = World(tmp_path, seed=1), []
    for step in range(STEPS):
        world.accept(impressions(f"{step}-{number}" for number in range(EVENTS)))
        with patch.object(index, "probe", wraps=index.probe) as probe:
            world.settle()
        probed.append(sum(len(call.args[2]) for call in probe.call_args_list))
    assert sum(probed) < EVENTS and counted(world) == STEPS * EVENTS


def test_a_new_worker_stops_probing_the_row_groups_that_it_has_had_to_read(tmp_path, monkeypatch):
    """Every filter of a row group gives a false hit, as it does for the many keys of a real import."""
    monkeypatch.setattr(imported, "IMPORT_RECORDS", EVENTS)
    real_probe = index.probe
    monkeypatch.setattr(index, "probe", lambda *arguments: np.append(True, real_probe(*arguments)[1:]))
    world, probed = World(tmp_path, seed=1), []
    for step in range(STEPS):
        if step == STEPS // 2:
            forget_partition(world.store, 0)
        world.accept(impressions(f"{step}-{number}" for number in range(EVENTS)))
        with patch.object(index, "probe", wraps=index.probe) as probe:
            world.settle()
        probed.append(sum(len(call.args[2]) for call in probe.call_args_list))
    assert probed[STEPS // 2] == STEPS // 2 * EVENTS and not any(probed[STEPS // 2 + 1 :])
    assert counted(world) == STEPS * EVENTS


@pytest.mark.parametrize("levels", [imported.LEVELS, (16, 64, 128)], ids=["with room", "full"])
@pytest.mark.parametrize("idle_minutes", [1000, 12])
@pytest.mark.parametrize("import_records", [imported.IMPORT_RECORDS, EVENTS])
def test_every_repeated_event_is_still_found(tmp_path, monkeypatch, levels, idle_minutes, import_records):
    """Also one that first came on time, or before the worker started, and after compaction."""
    monkeypatch.setattr(imported, "LEVELS", levels)
    monkeypatch.setattr(imported, "IMPORT_RECORDS", import_records)
    monkeypatch.setattr(imported, "IDLE_MINUTES", idle_minutes)
    world, sent = World(tmp_path, seed=1), []
    for step in range(STEPS):
        new = impressions(f"{step}-{number}" for number in range(EVENTS)) + impressions([f"live-{step}"], world.now)
        world.accept(new + sent[::7] + sent[EVENTS :: EVENTS + 1])
        sent += new
        world.settle()
        if step == 2:
            forget_partition(world.store, 0)
        if step % 4 == 3:
            world.compact()
    assert counted(world) == len(sent)
