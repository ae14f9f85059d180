"""Random histories, crashes and damage, against a model that remembers every state that each log has had."""

import contextlib
import os
import random
import shutil
from typing import NamedTuple

import pytest

from kestrel.log.entry import Entry, Snapshot
from kestrel.storage.wal import Wal, space
from kestrel.storage.wal.format import pack_mark, unpack_mark
from tests.storage.waiting import flip, settle

SEEDS = range(int(os.environ.get("KESTREL_SEEDS", "40")))
PARTITIONS = range(3)


class State(NamedTuple):
    term: int = 0
    snapshot: Snapshot | None = None
    entries: tuple[Entry, ...] = ()

    @classmethod
    def of(cls, log):
        return cls(log.term, log.snapshot(), tuple(log.read(log.base + 1, 1 << 30)))

    @property
    def base(self):
        return self.snapshot.base if self.snapshot else 0

    @property
    def last(self):
        return self.entries[-1].last if self.entries else self.base

    def is_prefix_of(self, other):
        return self[:2] == other[:2] and self.entries == other.entries[: len(self.entries)]

    def holds_all_of(self, other):
        """An earlier snapshot will do, if the entries since it are there."""
        since = tuple(entry for entry in self.entries if entry.position > other.base)
        return (self.term, self.last, since) == (other.term, other.last, other.entries) and self.base <= other.base


class Subject:
    def __init__(self, directory, seed):
        self.directory = directory
        self.random = random.Random(seed)
        self.history = {partition: [State()] for partition in PARTITIONS}
        self.open()

    def open(self):
        self.wal = Wal(self.directory, lambda: None, file_bytes=1500)
        return {partition: self.wal.log(partition) for partition in PARTITIONS}

    def change(self):
        chance, partition = self.random, self.random.choice(PARTITIONS)
        log, state, draw = self.wal.log(partition), self.history[partition][-1], chance.random()
        end = chance.choice([state.base, *(entry.last for entry in state.entries)])
        if draw < 0.7:
            payload = chance.randbytes(chance.randrange(200))
            entry = Entry(state.last + 1, chance.randint(1, 3), chance.randrange(999), draw < 0.5, payload)
            log.append(entry)
            state = state._replace(entries=(*state.entries, entry))
        elif draw < 0.8:
            state = State(state.term + 1, state.snapshot, tuple(e for e in state.entries if e.last <= end))
            log.adopt(state.term, end)
        elif draw < 0.98:
            snapshot = Snapshot(end if draw < 0.95 else state.last + 5, 1, chance.randbytes(20))
            log.checkpoint(snapshot)
            state = State(state.term, snapshot, tuple(e for e in state.entries if e.last > snapshot.base))
        else:
            self.wal.drop(partition)
            state = State()
        self.history[partition].append(state)
        assert State.of(log) == state

    async def work(self):
        for _ in range(self.random.randrange(60)):
            self.change()
            if self.random.random() < 0.3:
                await settle(self.wal)
        await settle(self.wal)

    def files(self):
        return sorted(self.directory.glob("*.wal"))

    def continue_from(self, logs):
        """What lies beyond the mark is kept, but counts as synced only after the next commit."""
        mark, files = unpack_mark((self.directory / "synced").read_bytes()), self.files()
        is_marked = not files or (int(files[-1].name[:12]), files[-1].stat().st_size) <= mark[:2]
        for partition, log in logs.items():
            self.history[partition].append(State.of(log))
            assert log.synced == (log.last if is_marked else 0)


@pytest.fixture(autouse=True)
def quick_disk(monkeypatch):
    """The tests decide for themselves which bytes survive."""
    monkeypatch.setattr(space, "BALLAST_BYTES", 1)
    for name in "fsync", "fdatasync":
        monkeypatch.setattr(os, name, lambda descriptor: None)


def tear(data, start, chance):
    """Any sectors after `start` may be missing, in any order, and the size may be any."""
    data = bytearray(data[: chance.randint(start, len(data))])
    for sector in range(start, len(data), 64):
        if chance.random() < 0.2:
            size = len(data[sector : sector + 64])
            data[sector : sector + size] = chance.choice([bytes(size), chance.randbytes(size)])
    return bytes(data)


@pytest.mark.parametrize("seed", SEEDS)
async def test_a_power_cut_keeps_what_was_synced_and_is_not_damage(tmp_path, seed):
    subject = Subject(tmp_path / "log", seed)
    for _ in range(6):
        if subject.random.random() < 0.8:
            await subject.work()
        durable = {partition: len(states) - 1 for partition, states in subject.history.items()}
        before = {subject.directory / "synced": pack_mark(0, 0)}  # That is synced before the first file is made.
        for path in [*subject.files(), subject.directory / "synced"]:
            with contextlib.suppress(FileNotFoundError):
                before[path] = path.read_bytes()
        pending = subject.wal._tail.batch
        synced_bytes = {pending.segment.name: pending.offset}
        for _ in range(subject.random.randrange(15)):
            subject.change()
        subject.wal.close()
        last = subject.files()[-1]
        old = before.get(last, b"")
        torn = tear(last.read_bytes(), synced_bytes.get(last.name, len(old)), subject.random)
        before[last] = torn + old[len(torn) :]  # A file may have had its space in advance.
        shutil.rmtree(subject.directory)
        subject.directory.mkdir()
        for path, data in before.items():
            path.write_bytes(data)

        logs = subject.open()
        for partition, log in logs.items():
            assert State.of(log) in subject.history[partition][durable[partition] :]
            assert not log.damaged
        subject.continue_from(logs)
    subject.wal.close()


def harm(subject):
    chance = subject.random
    for _ in range(chance.randint(1, 3)):
        if not (files := [path for path in subject.files() if path.stat().st_size]):
            return
        path, draw = chance.choice(files), chance.random()
        data = path.read_bytes()
        start = chance.randrange(len(data))
        if draw < 0.4:
            flip(path, start, chance.randrange(8))
        elif draw < 0.6:
            path.unlink()
        elif draw < 0.7:
            os.truncate(path, start)
        elif draw < 0.8:
            os.truncate(path, max(0, data.rfind(b"KWAL", 0, start)))
        else:
            other = chance.choice([chance.choice(files).read_bytes(), bytes(300), chance.randbytes(300), b"KWAL" * 50])
            patch = other[chance.randrange(len(other)) :][:300]
            path.write_bytes(data[:start] + patch + data[start + len(patch) :])


@pytest.mark.parametrize("seed", SEEDS)
async def test_damage_is_reported_and_leaves_a_state_that_the_log_once_had(tmp_path, seed):
    subject = Subject(tmp_path / "log", seed)
    for _ in range(6):
        await subject.work()
        subject.wal.close()
        harm(subject)
        logs = subject.open()
        for partition, log in logs.items():
            found, history = State.of(log), subject.history[partition]
            assert any(found.is_prefix_of(state) or found.holds_all_of(state) for state in history)
            assert log.damaged or found.holds_all_of(history[-1])
            assert log.held is None or log.held >= history[-1].last
        subject.continue_from(logs)

        damaged = {partition: log.damaged for partition, log in logs.items()}
        subject.wal.close()
        logs = subject.open()
        assert {partition: log.damaged for partition, log in logs.items()} == damaged
        for partition, log in logs.items():
            assert State.of(log) == subject.history[partition][-1]
            log.clear_damage()
    subject.wal.close()
