"""Notes each run's progress in memory that outlives the process, but not the machine. See `journal/second-crash.md`.

A disk can be put back from a snapshot, and this memory is no part of one. So after a crash, the notes show whether
the disk still holds all that was acknowledged. Losing the notes is always safe: the replica then merely can't prove it.
"""

import contextlib
import hashlib
import logging
import mmap
import os
import struct
from pathlib import Path

from msgspec.structs import replace
from xxhash import xxh3_64_digest, xxh3_64_hexdigest

from kestrel.log.entry import COMMITS, Progress
from kestrel.storage import disk

log = logging.getLogger(__name__)

FOLDER = Path("/dev/shm")
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_PREFIX = "kestrel-progress-1-"
"""With the format's version. A file holds the log's path and a zero byte, and then slots, each with a checksum."""
_NOTE = struct.Struct("<Q32sQQ")
"""A partition, and the fields of `Progress`."""
_SLOT_BYTES = _NOTE.size + 8
_FILE_BYTES = 1 << 20
"""Only the pages that are in use take memory. One holds the notes of about 30 partitions."""


def path_for(directory: Path) -> Path:
    """The boot's id is part of the name, in case the folder is really on a disk, as in a chroot."""
    return FOLDER / (_PREFIX + hashlib.sha256(_BOOT_ID.read_bytes() + bytes(directory.resolve())).hexdigest()[:32])


class Memory:
    """The notes of one log's folder. Holding their lock proves that the process which wrote them has ended."""

    def __init__(self, directory: Path, cluster: str = "") -> None:
        self._commits = COMMITS + xxh3_64_hexdigest(cluster.encode())
        """The name under which `COMMITS` is stored. Another cluster's folder may take this one's path."""
        self._slots: dict[int, dict[str, int]] = {}
        """The offset of each note, by partition and incarnation."""
        self._offsets = range(0)
        """Of all slots. It stays empty if the file can't be had."""
        self._cleanup = contextlib.ExitStack()
        try:
            _delete_orphans()
            self._open(directory)
        except OSError as error:
            self._cleanup.close()
            log.warning("after a crash, this node won't be able to prove that its disk is current: %s", error)

    def read(self, partition: int) -> tuple[Progress, ...]:
        notes = (_unpack(self._map[at : at + _SLOT_BYTES]) for at in self._slots.get(partition, {}).values())
        found = (note[1] for note in notes if note)
        return tuple(
            replace(each, incarnation=COMMITS) if each.incarnation == self._commits else each for each in found
        )

    def write(self, partition: int, progress: Progress, keep: str) -> None:
        """Only a run's first note can fail, and that leaves it without one. So no note is ever out of date."""
        name = self._commits if progress.incarnation == COMMITS else progress.incarnation
        if name not in self._slots.get(partition, ()):
            if name != self._commits:
                self.forget(partition, keep, self._commits)
            if (free := self._allocate()) is None:
                return
            self._slots.setdefault(partition, {})[name] = free
        at = self._slots[partition][name]
        note = _NOTE.pack(partition, name.encode(), progress.term, progress.synced)
        self._map[at : at + _SLOT_BYTES] = note + xxh3_64_digest(note)

    def forget(self, partition: int, *keep: str) -> None:
        for incarnation, at in self._slots.pop(partition, {}).items():
            if incarnation in keep:
                self._slots.setdefault(partition, {})[incarnation] = at
            else:
                self._map[at : at + _SLOT_BYTES] = bytes(_SLOT_BYTES)

    def close(self) -> None:
        """The notes outlast a clean stop too, since an older disk would not know of that stop."""
        if self._offsets and not self._slots:
            with contextlib.suppress(OSError):
                self._path.unlink()
        self._slots, self._offsets = {}, range(0)
        self._cleanup.close()

    def _open(self, directory: Path) -> None:
        self._path = path_for(directory)
        self._file = os.open(self._path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        self._cleanup.callback(os.close, self._file)
        if os.fstat(self._file).st_uid != os.geteuid():
            raise OSError(f"{self._path} belongs to another user")
        if not disk.take_lock(self._file):
            raise OSError(f"another process still uses {self._path}")
        start = os.pwrite(self._file, bytes(directory.resolve()) + b"\0", 0)
        os.ftruncate(self._file, _FILE_BYTES)
        # Touching a hole through the map would take memory, or kill the process if there is none.
        found = os.pread(self._file, os.lseek(self._file, 0, os.SEEK_HOLE), 0)
        self._map = self._cleanup.enter_context(mmap.mmap(self._file, _FILE_BYTES))
        self._offsets = range(start + -start % _SLOT_BYTES, _FILE_BYTES, _SLOT_BYTES)
        for at in range(self._offsets.start, len(found), _SLOT_BYTES):
            if note := _unpack(found[at : at + _SLOT_BYTES]):
                partition, progress = note
                self._slots.setdefault(partition, {})[progress.incarnation] = at

    def _allocate(self) -> int | None:
        used = {at for slots in self._slots.values() for at in slots.values()}
        with contextlib.suppress(StopIteration, OSError):
            free = next(at for at in self._offsets if at not in used)
            os.posix_fallocate(self._file, free, _SLOT_BYTES)
            return free
        return None


def _unpack(slot: bytes) -> tuple[int, Progress] | None:
    """None for a free slot, and for one whose writer was killed half way."""
    note = slot[: _NOTE.size]
    if slot[_NOTE.size :] != xxh3_64_digest(note):
        return None
    partition, incarnation, term, synced = _NOTE.unpack(note)
    return partition, Progress(incarnation.rstrip(b"\0").decode(), term, synced)


def _delete_orphans() -> None:
    """The notes of folders that are gone, which would otherwise stay until the machine restarts."""
    for path in FOLDER.glob(_PREFIX + "*"):
        with contextlib.suppress(OSError):
            file = os.open(path, os.O_RDWR | os.O_NOFOLLOW)
            try:
                directory = os.pread(file, mmap.PAGESIZE, 0).partition(b"\0")[0]
                if directory and not os.path.exists(directory) and disk.take_lock(file, wait_s=0):
                    path.unlink()
            finally:
                os.close(file)
