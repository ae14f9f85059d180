"""Runs of ids give the verdicts of the tables that they replace, and losing one changes no answer."""

import os
from pathlib import Path
from random import Random

import numpy as np
import pytest

from kestrel.archive import runs
from kestrel.archive.refold import adopt_runs, restore_fold
from kestrel.counting.definition import DUPLICATE, ECHOES_LATE
from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.fold import Fold
from kestrel.counting.ids import DamagedRun
from kestrel.fastpath.runs import keep_up
from kestrel.settings import MINUTE_MS, Settings
from kestrel.slowpath import step
from kestrel.slowpath.step import forget_partition, seal_ids
from kestrel.storage.store import FileStore
from kestrel.timeline.files import RunRef
from kestrel.timeline.records import Sealed, encode_record
from tests.counting.test_ids import fresh_keys, plain_flags
from tests.counting.traffic import columns_of
from tests.slowpath.traffic import RULE_SETS, Traffic
from tests.slowpath.world import MIDNIGHT, World, as_table, event

PLAIN = [(0, Epoch(1))]


@pytest.fixture(autouse=True)
def small_runs(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(runs, "LEAST_IDS", 10)


class Sealing(World):
    def step(self):
        timeline, closed = self.timeline, self.timeline.exact_until
        try:
            cutover = super().step()
        except DamagedRun:
            return self.step()
        (after, since), until = timeline.unsealed(), timeline.settings.generation(timeline.exact_until)
        sealing = step.Sealing(0, after, timeline.archived, since, until, timeline.exact_until, timeline.schedule)
        if until > timeline.settings.generation(closed) and (run := seal_ids(self.store, sealing)):
            self.publish(Sealed(run))
        return cutover

    def restored(self, files=None, schedule=None) -> Fold:
        fold, timeline = Fold(self.timeline.settings), self.timeline
        files = self.files("archive") if files is None else files
        restore_fold(self.store, fold, files, timeline.exact_until, schedule or timeline.schedule, timeline.runs)
        return fold

    def open_counts(self, epoch=None):
        return {key: n for key, n in self.expected(epoch=epoch).items() if key[2] >= self.timeline.exact_until}


def spoil(path: Path, random: Random, times: int = 1) -> None:
    size = path.stat().st_size
    with path.open("r+b") as file:
        for at in random.sample(range(size), times):
            file.seek(at)
            byte = file.read(1)[0]
            file.seek(at)
            file.write(bytes([byte ^ 1 << random.randrange(8)]))


def sealed(store: FileStore, fold: Fold, generations: range = range(10**6)) -> RunRef:
    ref = runs.write_run(store, 0, fold, (0, 1), generations, 0, PLAIN)
    assert not adopt_runs(store, fold, [ref])
    return ref


@pytest.mark.parametrize("seed", range(8))
def test_a_history_with_lost_and_damaged_runs_equals_its_recount(tmp_path: Path, tiny_sizes, seed: int) -> None:
    traffic = Traffic(seed)
    random, dedup = traffic.random, [3, 3, 0, 7][seed % 4]
    world = Sealing(tmp_path, Settings(1, 3 * MINUTE_MS, MINUTE_MS, dedup * MINUTE_MS), random.choice(RULE_SETS))
    names = set()
    for _ in range(30):
        now = world.now_ms // MINUTE_MS
        world.send(*(traffic.draw(now - random.choice([-1, 0, 0, 0, 2, 5]), now - 20, now + 1) for _ in range(15)))
        world.wait(random.choice([0.3, 0.5, 1, 1, 2]))
        world.settle()
        names |= {run.file.name for run in world.timeline.runs}
        paths = [path for run in world.timeline.runs if (path := world.store.path(run.file.name)).exists()]
        if paths and random.random() < 0.3:
            path, harm = random.choice(paths), random.choice(["delete", "spoil", "shorten"])
            spoil(path, random, 5000 * (harm == "spoil"))
            os.truncate(path, path.stat().st_size - (harm == "shorten"))
            if harm == "delete":
                path.unlink()
        if random.random() < 0.3:
            forget_partition(world.store, 0)
            assert as_table(world.restored().table()) == world.open_counts()
    world.wait(20)
    world.settle()
    world.check()
    assert len(names) > 5 and not world.timeline.runs


def test_a_restore_reads_no_impression_that_a_run_holds(tmp_path: Path) -> None:
    world = Sealing(tmp_path, Settings())
    for minute in range(MIDNIGHT, MIDNIGHT + 20):
        world.send(*(event(f"{minute}-{n}", minute) for n in range(20)))
        world.wait(1.01)
        world.settle()
    fold = world.restored(files=[])
    assert as_table(fold.table()) == world.open_counts() != {}
    assert fold.remembered == 20 * len(world.timeline.runs) == 20 * 15


def test_stored_counts_serve_only_their_own_epoch(tmp_path: Path) -> None:
    world, other = Sealing(tmp_path), Epoch(2, Rules(block_publishers=("p",)))
    world.send(*(event(f"{n}", MIDNIGHT - n % 3 + 1, publisher="p") for n in range(20)))
    world.wait(1.01)
    world.settle()
    assert world.timeline.runs
    assert as_table(world.restored(schedule=[(0, other)]).table()) == world.open_counts(other) != world.open_counts()
    for change in MIDNIGHT, MIDNIGHT + 1:
        earlier = {key: n for key, n in world.open_counts(other).items() if key[2] < change}
        restored = world.restored(schedule=[(0, other), (change, Epoch(1))])
        assert as_table(restored.table()) == world.open_counts() | earlier


def test_only_the_run_that_continues_the_last_is_published(tmp_path: Path) -> None:
    world = Sealing(tmp_path)
    world.send(*(event(f"{n}", MIDNIGHT) for n in range(20)))
    world.wait(1.01)
    world.settle()
    (run,) = world.timeline.runs
    assert not world.append(1, False, encode_record(Sealed(run))) and world.timeline.runs == [run]


@pytest.mark.parametrize("minutes", [10, 200, 100_000])
def test_runs_give_the_flags_of_a_plain_dictionary(tmp_path: Path, minutes: int) -> None:
    random, store, fold, seen = np.random.default_rng(minutes), FileStore(tmp_path), Fold(Settings()), {}
    pool, found = fresh_keys(random, 3000), set()
    for generation in range(4):
        keys, late = pool[random.integers(0, len(pool), 5000)], random.random(5000) < 0.1
        minute = MIDNIGHT + random.integers(0, 20, 5000) + minutes * random.integers(0, 2, 5000)
        flags = fold.ids.flags(keys, minute, late).tolist()
        assert flags == list(plain_flags(seen, keys, minute, late, 5, 0))
        found |= set(flags)
        sealed(store, fold, range(-generation, 1))
    assert found == {0, DUPLICATE, DUPLICATE | ECHOES_LATE} and len(fold.ids.runs) == 4


def test_a_run_takes_little_memory_and_few_new_ids_reach_the_disk(tmp_path: Path) -> None:
    random, fold = np.random.default_rng(1), Fold(Settings())
    keys, minute = fresh_keys(random, 1_000_000), np.full(1_000_000, MIDNIGHT)
    fold.ids.mark_keys(keys, minute)
    assert sealed(FileStore(tmp_path), fold).file.size < 16.6 * len(keys)
    assert fold.ids.memory_bytes < 3.4 * len(keys)
    batches = np.split(fresh_keys(random, len(keys)), 1000)
    assert 0 < sum(fold.ids.look_up(batch, minute[:1000]).needs_disk for batch in batches) < 20
    assert not fold.ids.mark_keys(np.concatenate(batches), minute).any()
    assert fold.ids.mark_keys(keys[::2], minute[::2] + 5).all()
    assert not fold.ids.mark_keys(keys[1::2], minute[::2] + 6).any()


def test_an_old_run_has_its_second_filter_only_while_it_is_read_often(tmp_path: Path) -> None:
    random, store, fold = np.random.default_rng(4), FileStore(tmp_path), Fold(Settings())
    keys, minute = fresh_keys(random, 200_000), np.full(200_000, MIDNIGHT)
    fold.ids.mark_keys(keys, minute)
    fold.forget(MIDNIGHT - 1)
    ref = sealed(store, fold, range(1))
    lean = fold.ids.memory_bytes
    assert lean < 2.5 * len(keys) and not adopt_runs(store, fold, [ref]) and fold.ids.memory_bytes == lean
    assert not fold.ids.mark_keys(fresh_keys(random, len(keys)), minute).any()
    (before,) = fold.ids.runs
    assert 200 < before.reads < 600 and not adopt_runs(store, fold, [ref])
    assert not fold.ids.mark_keys(fresh_keys(random, len(keys)), minute).any()
    (after,) = fold.ids.runs
    assert after is not before and after.reads - before.reads < 10 and fold.ids.mark_keys(keys, minute).all()


def test_a_lookup_made_before_a_run_came_is_made_again(tmp_path: Path) -> None:
    fold, keys, minute = Fold(Settings()), fresh_keys(np.random.default_rng(2), 100), np.full(100, MIDNIGHT)
    fold.ids.mark_keys(keys, minute)
    lookup = fold.ids.look_up(keys, minute)
    sealed(FileStore(tmp_path), fold)
    assert fold.ids.flags(keys, minute, None, lookup).all()


def test_no_flipped_bit_gives_a_wrong_verdict(tmp_path: Path) -> None:
    store, fold, random, noticed = FileStore(tmp_path), Fold(Settings()), Random(3), 0
    keys, minute = fresh_keys(np.random.default_rng(3), 100_000), np.full(100_000, MIDNIGHT)
    fold.ids.mark_keys(keys, minute)
    ref = sealed(store, fold)
    sound = (path := store.path(ref.file.name)).read_bytes()
    for _ in range(40):
        path.write_bytes(sound)
        spoil(path, random)
        fold = Fold(Settings())
        try:
            assert adopt_runs(store, fold, [ref]) or fold.ids.mark_keys(keys, minute).all()
        except DamagedRun:
            noticed += 1
    assert noticed > 20


def test_a_fold_that_was_set_aside_seals_nothing_until_it_has_stepped_again(tmp_path: Path) -> None:
    world = World(tmp_path)
    for number in range(2):
        world.send(*(event(f"{number}-{each}", world.now_ms // MINUTE_MS) for each in range(20)))
        world.step()
        timeline = world.timeline
        sealing = step.Sealing(0, 0, timeline.archived, 0, 1, timeline.exact_until, timeline.schedule)
        assert seal_ids(world.store, sealing)
        step.set_aside(world.store, 0)
        assert seal_ids(world.store, sealing) is None


@pytest.mark.parametrize("seed", range(12))
async def test_a_new_fold_forgets_no_id_whichever_runs_it_gets(tmp_path: Path, seed: int) -> None:
    """One that is built between a closing and its run gives that run's ids the next generation."""
    random, world, folds, sent = Random(seed), Sealing(tmp_path, Settings()), [], []

    async def fetch_nothing(*_) -> None:
        pass

    for minute in range(MIDNIGHT, MIDNIGHT + 6):
        sent += (events := [event(f"{minute}-{n}", minute) for n in range(20)])
        world.send(*events)
        for fold in folds:
            fold.judge(columns_of(events), world.timeline.exact_until)
        world.wait(1.01)
        world.settle()
        newest = world.timeline.runs.pop()
        folds.append(world.restored())
        world.timeline.runs.append(newest)
        if random.random() < 0.5:
            world.store.path(newest.file.name).unlink()
        for fold in folds:
            fold.forget(world.timeline.exact_until)
            await keep_up(fetch_nothing, world.store, fold, world.timeline.runs, [])
    for fold in folds:
        assert (fold.judge(columns_of(sent), world.timeline.exact_until) & DUPLICATE).all()


def test_a_lacking_run_keeps_only_the_generations_in_memory_that_may_hold_its_ids(tmp_path: Path) -> None:
    world, fold = Sealing(tmp_path, Settings()), Fold(Settings())
    for minute in range(MIDNIGHT, MIDNIGHT + 8):
        world.send(*(events := [event(f"{minute}-{n}", minute) for n in range(20)]))
        fold.judge(columns_of(events), world.timeline.exact_until)
        world.wait(1.01)
        world.settle()
        if minute == MIDNIGHT:
            world.store.path(world.timeline.runs[0].file.name).unlink()
        fold.forget(world.timeline.exact_until)
        assert adopt_runs(world.store, fold, world.timeline.runs) == world.timeline.runs[:1]
    assert fold.remembered - sum(run.ids for run in fold.ids.runs) == 2 * 20
