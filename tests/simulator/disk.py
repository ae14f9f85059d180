"""A write-ahead log whose changes become durable in order, some time after a flush. Its mark follows them."""

import asyncio
from bisect import bisect_right
from operator import attrgetter

from kestrel.log.entry import COMMITS, Snapshot
from kestrel.storage.wal.format import Head
from tests.simulator.oracle import Broken

_POSITION = attrgetter("position")


class Image:
    """One partition's log as plain data."""

    def __init__(self, term=0, snapshot=None, entries=(), damaged=False, held=None, ended=(), remnant=(), torn=False):
        self.term, self.snapshot, self.entries, self.damaged = term, snapshot, list(entries), damaged
        self.held, self.ended, self.remnant, self.torn = held, ended, remnant, torn
        self.route = None
        self.marked = self.entries[-1].last if self.entries else 0
        """The last position that `log/synced` covers. A power cut between a commit's two syncs leaves it behind."""

    def copy(self):
        image = Image(
            self.term, self.snapshot, self.entries, self.damaged, self.held, self.ended, self.remnant, self.torn
        )
        image.marked, image.route = self.marked, self.route
        return image

    @property
    def base(self):
        return self.snapshot.base if self.snapshot else 0

    @property
    def last(self):
        return self.entries[-1].last if self.entries else self.base

    @property
    def may_grow_back(self):
        return any(entry.position == self.last + 1 for entry in self.remnant)

    @property
    def has_remnant(self):
        return any(entry.position > self.last for entry in self.remnant)

    def append(self, entry):
        assert entry.position == self.last + 1
        self.entries.append(entry)

    def adopt(self, term, keep, route=None):
        end, self.route = min(keep, self.last), route
        self.term, self.entries = term, [entry for entry in self.entries if entry.last <= keep]
        self.remnant = [entry for entry in self.remnant if entry.last <= keep]
        assert self.last == end
        self.marked = min(self.marked, end)

    def lose_end(self, count):
        """The last entries are zeroed or cut off. Recovery notices that only if the mark covers one of them."""
        had, self.entries = self.last, self.entries[: max(0, len(self.entries) - count)]
        if self.last < min(had, self.marked):
            self.damage(len(self.entries))

    def write_head(self):
        pass

    def damage(self, intact, end_known=False):
        earlier = self.held if self.damaged else 0
        self.held = max(earlier, self.last) if end_known and earlier is not None else None
        self.remnant = self.entries[intact + 1 :] if end_known else ()
        self.entries, self.damaged = self.entries[:intact], True

    def set_aside(self, intact):
        remnant = [*self.entries[intact:], *self.remnant]
        self.damage(intact, end_known=True)
        self.remnant = remnant

    def salvage(self):
        for entry in self.remnant:
            if entry.position == self.last + 1:
                self.append(entry)

    def mark_damaged(self, held=None):
        Head.damage(self, held)

    def note_ended(self, incarnations):
        self.ended = incarnations

    def clear_damage(self):
        self.damaged, self.held, self.remnant = False, None, ()

    def clear_torn(self):
        self.torn = False

    def checkpoint(self, snapshot):
        self.snapshot = Snapshot(snapshot.base, snapshot.time, bytes(snapshot.state), snapshot.reach)
        self.entries = [entry for entry in self.entries if entry.last > snapshot.base]

    def drop(self):
        self.__init__()


class Disk:
    """What outlives a process."""

    def __init__(self, calls):
        self.images, self.calls = {}, calls
        self.slow = self.hung = False
        self.notes = {}
        """In its machine's memory: each run's progress, by partition and incarnation. No backup has them."""
        self.reboots = lambda: True
        """Whether the machine has restarted too, when its process starts again."""

    def image(self, partition):
        return self.images.setdefault(partition, Image())

    def backup(self):
        return {partition: image.copy() for partition, image in self.images.items()}


class Log:
    def __init__(self, wal, partition):
        self.wal, self.partition = wal, partition
        self.durable = wal.disk.image(partition)
        self.memory = self.durable.copy()
        self._summed = None, 0, 0
        """A list of entries, how many of them have been added up, and their size. Only appending keeps the list."""
        if self.durable.marked < self.durable.last:
            self.change("write_head")

    damaged = property(lambda self: self.memory.damaged)
    held = property(lambda self: self.memory.held)
    ended = property(lambda self: self.memory.ended)
    term = property(lambda self: self.memory.term)
    route = property(lambda self: self.memory.route)
    base = property(lambda self: self.memory.base)
    last = property(lambda self: self.memory.last)

    @property
    def unarchived_bytes(self):
        entries = self.memory.entries
        _, count, size = self._summed if self._summed[0] is entries else (None, 0, 0)
        if count < len(entries):
            size += sum(len(entry.payload) + 72 for entry in entries[count:])
            self._summed = entries, len(entries), size
        return size

    @property
    def synced(self):
        durable, memory = self.durable, self.memory
        is_current = durable.term == memory.term and durable.damaged == memory.damaged
        return durable.last if is_current and durable.marked >= durable.last else 0

    @property
    def last_time(self):
        newest = self.memory.entries[-1] if self.memory.entries else self.memory.snapshot
        return newest.time if newest else 0

    def append(self, entry):
        self.change("append", entry)

    def adopt(self, term, keep, route=None):
        self.change("adopt", term, keep, route)

    def checkpoint(self, snapshot):
        self.change("checkpoint", snapshot)

    def clear_damage(self):
        self.change("clear_damage")

    def clear_torn(self):
        if self.torn:
            self.change("clear_torn")

    has_remnant = property(lambda self: self.memory.has_remnant)
    torn = property(lambda self: self.memory.torn)
    remnant = property(lambda self: self.memory.remnant)
    may_grow_back = property(lambda self: self.memory.may_grow_back)

    def salvage(self):
        if not self.wal.disk.calls.error("read"):
            Image.salvage(self)

    def set_aside(self, intact):
        self.change("set_aside", intact)

    def mark_damaged(self, held=None):
        self.change("mark_damaged", held)

    def remember(self, progress, keep):
        if self.wal.process.alive:
            notes = self.wal.disk.notes.get(self.partition, {})
            kept = {
                name: note for name, note in notes.items() if COMMITS in (name, progress.incarnation) or name == keep
            }
            self.wal.disk.notes[self.partition] = kept | {progress.incarnation: progress}

    def remembered(self):
        return tuple(self.wal.disk.notes.get(self.partition, {}).values())

    def note_ended(self, incarnations):
        self.change("note_ended", incarnations)

    def rot(self, intact, end_known=False):
        """All but the first `intact` entries are gone, from the disk too."""
        self.change("damage", intact, end_known)
        self.wal.commit(len(self.wal.unsynced))

    def cut_damaged(self):
        if not self.damaged and not self.wal.world.routes[self.partition].loss:
            raise Broken("P1: a job found a gap in a log that no fault has damaged")

    def snapshot(self):
        return self.memory.snapshot

    def read(self, position, max_bytes):
        """A few at a time, so that catching up takes several messages."""
        self.wal.disk.calls.read_log()
        entries = self.locate(position - 1, self.last)[:8]
        assert entries[0].position == position
        return entries

    def locate(self, after, through):
        assert after >= self.base
        return self.memory.entries[self._index_after(after) : self._index_after(through)]

    def _index_after(self, position):
        index = bisect_right(entries := self.memory.entries, position, key=_POSITION)
        if position != (entries[index - 1].last if index else self.base):
            raise ValueError(f"no entry ends at {position}")
        return index

    def change(self, name, *arguments):
        getattr(self.memory, name)(*arguments)
        self.wal.unsynced.append((self, name, arguments))


class Wal:
    full, free_bytes, unarchived_sizes = False, 1 << 40, ()

    def room(self):
        return self.free_bytes

    def __init__(self, world, process, disk, on_synced):
        self.world, self.process, self.disk, self.on_synced = world, process, disk, on_synced
        self.unsynced = []
        self._logs = {}
        self._syncing = False
        self._persisted = 0
        if disk.reboots():
            disk.notes = {}

    @property
    def unsynced_bytes(self):
        """Only those of checkpoints."""
        return sum(len(arguments[0].state) for _, name, arguments in self.unsynced if name == "checkpoint")

    def log(self, partition):
        if partition not in self._logs:
            self._logs[partition] = Log(self, partition)
        return self._logs[partition]

    def partitions(self):
        return [partition for partition, image in self.disk.images.items() if image.term]

    def drop(self, partition):
        self.log(partition).change("drop")
        self.disk.notes.pop(partition, None)

    def put_back(self, partition, image):
        """As if that log had a disk of its own."""
        self.commit(len(self.unsynced))
        self._logs.pop(partition, None)
        self.disk.images[partition] = image.copy()

    def flush(self):
        if self.unsynced and not self._syncing:
            self._syncing = True
            delay = self.world.random.uniform(0.2, 1.5) if self.disk.slow else self.world.random.expovariate(200)
            asyncio.get_running_loop().call_later(delay, self._synced, self._persisted + len(self.unsynced))

    def commit(self, count):
        """Both syncs: that of the changes, and that of the mark."""
        self.persist(count)
        for image in self.disk.images.values():
            image.marked = image.last

    def persist(self, count):
        """The changes reach the disk, and the mark doesn't."""
        done, self.unsynced = self.unsynced[:count], self.unsynced[count:]
        self._persisted += count
        for log, name, arguments in done:
            getattr(log.durable, name)(*arguments)
            if name == "append":
                self.world.oracle.synced(self.process.name, log.partition, arguments[0])

    def _synced(self, goal):
        if self.process.alive and (self.disk.hung or self.disk.calls.error("write")):
            asyncio.get_running_loop().call_later(0.1, self._synced, goal)
        elif self.process.alive:
            self.commit(max(0, goal - self._persisted))
            self._syncing = False
            self.on_synced()
            self.flush()
