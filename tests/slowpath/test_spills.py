"""A fold that is short of memory moves its ids to the disk, and judges and seals them as before."""

import asyncio
import os
from pathlib import Path
from random import Random

import numpy as np
import pytest

from kestrel import resources
from kestrel.archive import runs, spills
from kestrel.archive.refold import adopt_runs
from kestrel.archive.spills import spill_if_crowded, write_spills
from kestrel.counting.fold import Fold
from kestrel.counting.ids import DamagedRun
from kestrel.fastpath.runs import spill_while_crowded
from kestrel.limits import FREE_MEMORY_BYTES, MIB
from kestrel.settings import MINUTE_MS, Settings
from kestrel.slowpath import step
from kestrel.slowpath.step import forget_partition
from kestrel.storage import disk
from kestrel.storage.store import FileStore
from tests.counting.test_ids import fresh_keys, plain_flags
from tests.slowpath.test_runs import PLAIN, Sealing, sealed
from tests.slowpath.traffic import RULE_SETS, Traffic
from tests.slowpath.world import MIDNIGHT, World, as_table, event


@pytest.fixture(autouse=True)
def no_spare_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(resources, "free_memory", lambda: FREE_MEMORY_BYTES)
    monkeypatch.setattr(spills, "LEAST_IDS", 8)
    monkeypatch.setattr(spills, "MOST_IDS", 3000)
    monkeypatch.setattr(runs, "LEAST_IDS", 10)


def sealing_fold() -> Fold:
    fold = Fold(Settings())
    fold.ids.will_seal = True
    return fold


def in_tables(fold: Fold) -> int:
    return fold.remembered - sum(run.ids for run in fold.ids.runs)


def test_a_backlog_between_two_closings_is_neither_stepped_nor_rebuilt_in_memory(tmp_path: Path) -> None:
    world = World(tmp_path, Settings())
    for batch in range(10):
        world.send(*(event(f"{batch}-{n}", MIDNIGHT - n % 9) for n in range(100)), event("0-0", MIDNIGHT))
        world.step()
        assert in_tables(step._rolling[world.store.root, 0].fold) <= 101
    restored = Sealing.restored(world)
    assert restored.remembered >= 1000 and in_tables(restored) == 0
    world.wait(20)
    world.settle()
    world.check()


@pytest.mark.parametrize("seed", range(4))
def test_a_history_with_spills_and_lost_runs_equals_its_recount(tmp_path: Path, tiny_sizes, seed: int) -> None:
    traffic = Traffic(seed)
    random, dedup = traffic.random, [3, 3, 0, 7][seed % 4]
    world = Sealing(tmp_path, Settings(1, 3 * MINUTE_MS, MINUTE_MS, dedup * MINUTE_MS), random.choice(RULE_SETS))
    for _ in range(20):
        now = world.now_ms // MINUTE_MS
        world.send(*(traffic.draw(now - random.choice([-1, 0, 0, 0, 2, 5]), now - 20, now + 1) for _ in range(15)))
        world.wait(random.choice([0.3, 0.5, 0.6, 1]))
        world.settle()
        if world.timeline.runs and random.random() < 0.3:
            world.store.path(random.choice(world.timeline.runs).file.name).unlink(missing_ok=True)
        if random.random() < 0.3:
            forget_partition(world.store, 0)
            assert as_table(world.restored().table()) == world.open_counts()
    world.wait(20)
    world.settle()
    world.check()


@pytest.mark.parametrize("seed", range(3))
def test_spills_and_the_run_made_of_them_give_the_flags_of_a_plain_dictionary(tmp_path: Path, seed: int) -> None:
    random, store, fold, seen = np.random.default_rng(seed), FileStore(tmp_path), sealing_fold(), {}
    pool = fresh_keys(random, 20_000)

    def judge() -> None:
        keys, late = pool[random.integers(0, len(pool), 4000)], random.random(4000) < 0.1
        minute = MIDNIGHT + random.integers(0, random.choice([5, 20, 300]), 4000)
        assert fold.ids.flags(keys, minute, late).tolist() == list(plain_flags(seen, keys, minute, late, 5, 0))

    for _ in range(3):
        judge()
        leaving = fold.ids.begin_spill()
        judge()
        written = write_spills(store, leaving, will_seal=True)
        judge()
        fold.ids.finish_spill(leaving, written)
    remembered = fold.remembered
    assert len(fold.ids.runs) > 3 and 0 < in_tables(fold) <= 8000
    assert sealed(store, fold).file.rows == remembered == fold.remembered and len(fold.ids.runs) == 1
    judge()


async def test_a_live_fold_keeps_a_fraction_of_the_memory_that_is_spare(tmp_path: Path, monkeypatch) -> None:
    random, fold, sent = np.random.default_rng(1), Fold(Settings()), []
    monkeypatch.setattr(spills, "MOST_IDS", 2**22)
    monkeypatch.setattr(resources, "free_memory", lambda: FREE_MEMORY_BYTES + 16 * MIB - fold.ids.memory_bytes)
    minute = np.full(50_000, MIDNIGHT)
    for _ in range(20):
        sent.append(keys := fresh_keys(random, len(minute)))
        assert not fold.ids.mark_keys(keys, minute).any()
        await spill_while_crowded(FileStore(tmp_path), fold, asyncio.Lock())
        assert fold.ids.memory_bytes < 10 * MIB
    assert all(fold.ids.mark_keys(keys, minute).all() for keys in sent)
    assert not list(tmp_path.iterdir())


def test_a_fold_with_memory_to_spare_spills_nothing(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(resources, "free_memory", lambda: FREE_MEMORY_BYTES + 64 * MIB)
    (fold := Fold(Settings())).ids.mark_keys(fresh_keys(np.random.default_rng(1), 100_000), np.full(100_000, MIDNIGHT))
    spill_if_crowded(FileStore(tmp_path), fold.ids)
    assert not fold.ids.runs


def test_a_run_that_comes_during_a_spill_makes_that_needless(tmp_path: Path) -> None:
    store, fold, other = FileStore(tmp_path), Fold(Settings()), Fold(Settings())
    keys, minute = fresh_keys(np.random.default_rng(1), 100), np.full(100, MIDNIGHT)
    for each in fold, other:
        each.ids.mark_keys(keys, minute)
    leaving = fold.ids.begin_spill()
    assert not adopt_runs(store, fold, [sealed(store, other)])
    fold.ids.finish_spill(leaving, write_spills(store, leaving, will_seal=False))
    assert fold.remembered == 100 and fold.ids.mark_keys(keys, minute).all()


def test_without_room_on_the_disk_the_ids_stay_until_there_is(tmp_path: Path, monkeypatch) -> None:
    store, fold = FileStore(tmp_path), Fold(Settings())
    keys, minute = fresh_keys(np.random.default_rng(1), 200), np.full(10, MIDNIGHT)
    with monkeypatch.context() as full:
        full.setattr(disk, "free_bytes", lambda _: spills.DISK_FOR_STEPS)
        for some in np.split(keys, 20):
            fold.ids.mark_keys(some, minute)
            spill_if_crowded(store, fold.ids)
        assert runs.write_run(store, 0, fold, (0, 1), range(10**6), 0, PLAIN) is None
    assert in_tables(fold) == 200 and len(fold.ids._tables) == 2
    spill_if_crowded(store, fold.ids)
    assert in_tables(fold) == 0 and fold.ids.mark_keys(keys, np.full(200, MIDNIGHT)).all()


def test_a_damaged_spill_gives_no_verdict_and_no_run(tmp_path: Path) -> None:
    store, fold = FileStore(tmp_path), sealing_fold()
    keys, minute = fresh_keys(np.random.default_rng(1), 2000), np.full(2000, MIDNIGHT)
    fold.ids.mark_keys(keys, minute)
    spill_if_crowded(store, fold.ids)
    with Path(f"/proc/self/fd/{fold.ids.runs[0].descriptor}").open("r+b") as file:
        file.write(Random(1).randbytes(os.fstat(file.fileno()).st_size))
    with pytest.raises(DamagedRun):
        runs.write_run(store, 0, fold, (0, 1), range(10**6), 0, PLAIN)
    with pytest.raises(DamagedRun):
        fold.ids.mark_keys(keys, minute)
    assert not store.names(0)
