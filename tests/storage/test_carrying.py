"""A stuck partition's entries are written again, so that they don't keep the files that others have filled."""

import contextlib
import os
from functools import partial

import pytest

from kestrel import limits
from kestrel.log.entry import Entry, Snapshot
from kestrel.storage.wal import Wal, carrying, read_located, space, tail
from kestrel.storage.wal import log as partition_log
from kestrel.storage.wal.carrying import Carrier
from kestrel.storage.wal.format import MAGIC, VERSION, Kind
from kestrel.storage.wal.recovery import last_positions_in
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import counted, with_startup_code
from tests.serving.reading import save, this_minute
from tests.storage import test_recovery
from tests.storage.waiting import flip, settle

STUCK, BUSY, FILES = 0, 1, 20
TICKS = [Entry(position, 1, position, position % 2 == 0, b"%d" % position) for position in range(1, FILES + 1)]


@pytest.fixture(autouse=True)
def quick_disk_without_cache(monkeypatch):
    monkeypatch.setattr(space, "BALLAST_BYTES", 1)
    monkeypatch.setattr(space.disk, "free_bytes", lambda _: 1 << 40)
    monkeypatch.setattr(tail, "CACHE_BYTES", 0)
    for name in "fsync", "fdatasync":
        monkeypatch.setattr(os, name, lambda descriptor: None)


def opened(folder):
    return contextlib.closing(Wal(folder, lambda: None, file_bytes=10_000))


async def fill_a_file(wal):
    busy = wal.log(BUSY)
    busy.append(Entry(busy.last + 1, 1, 0, True, bytes(10_000)))
    busy.checkpoint(Snapshot(busy.last, 0, b""))
    await settle(wal)


async def get_stuck(wal):
    for tick in TICKS:
        wal.log(STUCK).append(tick)
        await fill_a_file(wal)
    assert len(wal.ended_files) == FILES


@pytest.fixture
async def wal(tmp_path):
    with opened(tmp_path) as wal:
        await get_stuck(wal)
        yield wal


async def sweep(wal, after_s=carrying.OLD_S):
    carrier = Carrier(wal)
    assert not await carrier.sweep(0)
    return await carrier.sweep(after_s)


async def test_a_stuck_partition_does_not_keep_the_files_that_others_have_filled(wal):
    assert not await sweep(wal, carrying.OLD_S - 1)
    assert await sweep(wal)
    await fill_a_file(wal)
    assert wal.log(STUCK).read(1, limits.MIB) == TICKS
    wal.close()
    assert len([*wal.directory.glob("*.wal")]) == 1
    with opened(wal.directory) as again:
        assert again.log(STUCK).read(1, limits.MIB) == TICKS
        assert not again.log(STUCK).damaged


async def test_it_does_not_wait_for_the_disk_to_fill(tmp_path, monkeypatch):
    monkeypatch.setattr(space.disk, "free_bytes", lambda _: limits.FREE_DISK_BYTES + 100_000)
    with opened(tmp_path) as wal:
        await get_stuck(wal)
        assert await sweep(wal, carrying.OLD_IF_CROWDED_S)


@pytest.mark.parametrize("is_forgotten", [False, True])
async def test_a_reader_keeps_the_files_that_it_was_sent_to_but_not_for_ever(wal, monkeypatch, is_forgotten):
    monkeypatch.setattr(partition_log, "LENT_S", 0 if is_forgotten else 3600)
    located = wal.log(STUCK).locate(0, 3)
    await sweep(wal)
    await fill_a_file(wal)
    if not is_forgotten:
        assert len(wal.ended_files) == 3 + 1
        assert list(read_located(located)) == TICKS[:3]
        del located
        await fill_a_file(wal)
    assert min(file.number for file in wal.ended_files) > FILES


async def test_the_originals_stay_until_their_copies_are_durable(wal):
    log = wal.log(STUCK)
    with log.carrying(zip(log.slots(), TICKS, strict=True)) as are_durable:
        assert not are_durable()
    await fill_a_file(wal)
    assert len(wal.ended_files) == FILES + 1


async def test_entries_that_are_cut_off_meanwhile_do_not_come_back(wal):
    log, other = wal.log(STUCK), Entry(6, 1, 0, True, b"other")
    with log.carrying(zip(log.slots(), TICKS, strict=True)):
        log.adopt(1, 5)
        log.append(other)
        await settle(wal)
    await fill_a_file(wal)
    wal.close()
    with opened(wal.directory) as again:
        assert again.log(STUCK).read(1, limits.MIB) == [*TICKS[:5], other]


async def test_a_damaged_entry_keeps_only_its_own_file(wal):
    slot = wal.log(STUCK).slots()[3]
    flip(wal.directory / slot.segment.name, slot.offset + slot.size - 1)
    await sweep(wal)
    await fill_a_file(wal)
    assert [file.number for file in wal.ended_files] == [slot.segment.number, FILES + 1]


async def test_a_copy_does_not_hide_the_loss_of_a_later_entry(wal):
    log = wal.log(STUCK)
    with log.carrying([(log.slots()[0], TICKS[0])]):
        await settle(wal)
    wal.close()
    (wal.directory / log.slots()[-1].segment.name).unlink()
    with opened(wal.directory) as again:
        assert again.log(STUCK).damaged
        assert again.log(STUCK).held is None


async def test_a_damaged_log_knows_that_it_held_the_entries_of_which_only_copies_are_left(wal):
    log = wal.log(STUCK)
    with log.carrying([(log.slots()[-1], TICKS[-1])]):
        await settle(wal)
    wal.close()
    (wal.directory / log.slots()[3].segment.name).unlink()
    with opened(wal.directory) as again:
        assert (again.log(STUCK).last, again.log(STUCK).held) == (3, FILES)
        for tick in TICKS[3:-1]:
            again.log(STUCK).append(tick)
        again.log(STUCK).salvage()
        assert again.log(STUCK).read(1, limits.MIB) == TICKS


async def test_a_copy_does_not_make_an_unreadable_file_look_needless(wal):
    log = wal.log(STUCK)
    with log.carrying([(log.slots()[0], TICKS[0])]):
        log.write_head()
        await settle(wal)
    wal.close()
    assert last_positions_in(wal.directory / log.slots()[9].segment.name)[STUCK] == 10


EAGERLY = """
from kestrel.storage.wal import carrying, wal
wal.FILE_SECONDS, carrying.OLD_S, carrying.GAIN = 0.5, 0.5, 1
"""


def test_nodes_carry_saved_events_forward_and_count_them_after_a_crash(start_cluster, tmp_path):
    cluster, minute, saved = start_cluster("--partitions", "1"), this_minute(), []
    cluster.kill(0, 1, 2)
    cluster.restart(0, 1, 2, env=with_startup_code(tmp_path, EAGERLY))
    cluster.wait_healthy()

    def has_carried_events(node):
        saved.append(event(f"e{len(saved)}", time=minute))
        save(cluster, saved[-1:])
        with contextlib.suppress(FileNotFoundError):
            paths = cluster.node_dir(node).glob("log/*.wal")
            return any(MAGIC + bytes([VERSION, Kind.EVENTS, True]) in path.read_bytes() for path in paths)

    for node in range(3):
        wait_until(partial(has_carried_events, node), "copies of events", 120)
    cluster.kill(0, 1, 2)
    cluster.restart(0, 1, 2)
    cluster.wait_healthy()
    wait_until(lambda: counted(cluster, minute) == len(saved), "all saved events")


class Carrying(test_recovery.Subject):
    def change(self):
        """A copy may be in the batch that a power cut tears."""
        super().change()
        with self.carry_some():
            pass

    def carry_some(self):
        log = self.wal.log(self.random.choice(test_recovery.PARTITIONS))
        pairs = zip(log.slots(), log.read(log.base + 1, limits.MIB), strict=True)
        return log.carrying([pair for pair in pairs if self.random.random() < 0.4])

    async def work(self):
        for _ in range(self.random.randrange(15)):
            with self.carry_some():
                for _ in range(self.random.randrange(6)):
                    super().change()
                await settle(self.wal)
        await settle(self.wal)
        slots = [slot for partition in test_recovery.PARTITIONS for slot in self.wal.log(partition).slots()]
        for file in self.wal.ended_files:
            sizes = [slot.size for slot in slots if slot.segment is file]
            assert (file.entries, file.live_bytes) == (len(sizes), sum(sizes))


@pytest.mark.parametrize("seed", test_recovery.SEEDS)
async def test_power_cuts_and_damage_are_told_apart_among_copies(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(test_recovery, "Subject", Carrying)
    await test_recovery.test_a_power_cut_keeps_what_was_synced_and_is_not_damage(tmp_path / "cut", seed)
    await test_recovery.test_damage_is_reported_and_leaves_a_state_that_the_log_once_had(tmp_path / "harmed", seed)
