"""A backlog on disk, which outlives its process.

Each batch is one file: the line `kestrel-queue 1`, then a line `CRC32 JSON` for each event, with the checksum in 8 hex
digits. A file is only appended to, unless a `put` fails and blanks its line. It is deleted once all its events have an
outcome or lie in another file.

`N.receipt` holds a `_ReceiptFile` in JSON, for the pending events in `N.events`. Without it, those are sent again.
"""

import fcntl
import os
import re
import time
import zlib
from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence, Set
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Literal

import msgspec

from kestrel.client.backlog import Backlog, Batch, Receipt
from kestrel.client.delivery import Rejection
from kestrel.errors import Conflict, Invalid
from kestrel.storage.disk import sync_path

MAGIC = b"kestrel-queue "
HEADER = MAGIC + b"1\n"
SUFFIX, _RECEIPT_SUFFIX = ".events", ".receipt"

_locks: set[int] = set()


class _ReceiptFile(msgspec.Struct):
    format: Literal[1]
    checksum: int
    """Of the events. Earlier releases leave this file behind, and may give its number to other events."""
    receipt: str
    marks: list[str]


def _checksum(events: Sequence[bytes]) -> int:
    return zlib.crc32(b"\n".join(events))


def _forget_locks() -> None:
    """A forked child shares its parent's locks, and would keep them after the parent has gone."""
    while _locks:
        os.close(_locks.pop())


os.register_at_fork(after_in_child=_forget_locks)


def _checked(event: bytes) -> bytes:
    return b"%08x %b" % (zlib.crc32(event), event)


def lines_of(events: Iterable[bytes]) -> bytes:
    return b"".join([b"%08x %b\n" % (zlib.crc32(event), event) for event in events])


def parse(content: bytes) -> tuple[list[bytes], list[bytes]]:
    """A file's sound events, and what is left of the others."""
    found: tuple[list[bytes], list[bytes]] = [], []
    for line in _lines(content):
        found[line != _checked(line[9:])].append(line[9:])
    return found


def append(path: Path, content: bytes, sync: bool = False) -> None:
    """A new file is private, since events hold visitors' addresses."""
    with open(path, "ab", opener=partial(os.open, mode=0o600)) as file:
        file.write(content)
        file.flush()
        if sync and path.is_file():
            os.fsync(file.fileno())


class DiskBacklog(Backlog):
    def __init__(self, batch_bytes: int, directory: Path, users: Counter[Path]) -> None:
        """`users` counts the batches that need each file, and is shared by a sender's backlogs."""
        super().__init__(batch_bytes)
        self._users = users
        made = [folder for folder in directory.parents if not folder.exists()]
        directory.mkdir(parents=True, exist_ok=True, mode=0o700)
        self._directory = directory
        self._file: int | None = None
        self._path_filling = directory
        self._unsynced: set[Path] = {directory, *(folder.parent for folder in [directory, *made])}
        """A folder is among them only if it may have a new name, since each sync waits for the disk."""
        self._unsynced.update(_writable_parents(directory))
        self._failed_syncs: set[Path] = set()
        """Also those of a sync that has not ended yet."""
        self._lock = os.open(directory, os.O_RDONLY)
        _locks.add(self._lock)
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self._recover()
        except BaseException as error:
            self._unlock()
            if isinstance(error, BlockingIOError):
                raise Conflict(f"another sender is using {directory.parent}; give each its own folder") from None
            raise

    def _recover(self) -> None:
        for path in sorted(self._directory.glob(f"[0-9]*{SUFFIX}")):
            content = path.read_bytes()
            if _is_of_another_version(content):
                raise Invalid(f"{path} was written by another version of Kestrel; send it with that version")
            since = time.monotonic() - max(0.0, time.time() - path.stat().st_mtime)
            batch = Batch(int(path.stem), max(1, len(_lines(content))), len(content), since=since)
            self._need(batch, {path})
            self._waiting.append(batch)
            self._next_number = batch.number + 1
            self.count += batch.count
            self.size += batch.size

    def _unlock(self) -> None:
        if self._lock in _locks:
            _locks.remove(self._lock)
            fcntl.flock(self._lock, fcntl.LOCK_UN)  # A child that is just being forked may still have a copy.
            os.close(self._lock)

    def _need(self, batch: Batch, files: Set[Path]) -> None:
        self._users.update(files - batch.files)
        batch.files |= files

    def keep_files(self, batch: Batch, sources: Iterable[Batch]) -> None:
        self._need(batch, {path for source in sources for path in source.files})

    def note_receipt(self, batch: Batch, events: Sequence[bytes], receipt: Receipt) -> None:
        path = self._path(batch).with_suffix(_RECEIPT_SUFFIX)
        with suppress(OSError):
            append(path, msgspec.json.encode(_ReceiptFile(1, _checksum(events), *receipt)))
            self._unsynced |= {path, self._directory}
        self._need(batch, {path})

    def take_receipted(self) -> list[tuple[Batch, Receipt]]:
        found, waiting = [], {self._path(batch).with_suffix(_RECEIPT_SUFFIX): batch for batch in self._waiting}
        for path in sorted(self._directory.glob(f"[0-9]*{_RECEIPT_SUFFIX}")):
            with suppress(KeyError, ValueError):
                batch, stored = waiting[path], msgspec.json.decode(path.read_bytes(), type=_ReceiptFile)
                if stored.checksum == _checksum(self.read(batch)[0]):
                    self._need(batch, {path})
                    self._taken.add(batch)
                    found.append((batch, Receipt(stored.receipt, stored.marks)))
                    continue
            path.unlink()
        self._waiting = deque(batch for batch in self._waiting if batch not in self._taken)
        return found

    def _store_copy(self, batch: Batch, events: Sequence[bytes], sources: Sequence[Batch]) -> None:
        try:
            self._write(batch, lines_of(events))
        except OSError:  # A queue that has filled its disk must still drain.
            with suppress(OSError):
                self._path(batch).unlink()
            batch.events = list(events)
            self.keep_files(batch, sources)
        self._seal()

    def _path(self, batch: Batch) -> Path:
        return self._directory / f"{batch.number:016}{SUFFIX}"

    def _store(self, batch: Batch, event: bytes) -> None:
        self._write(batch, _checked(event) + b"\n")

    def _erase(self, batch: Batch, event: bytes) -> None:
        """Overwrites its line with empty ones, which readers skip."""
        try:
            with self._path(batch).open("r+b") as file:
                if (start := file.read().rfind(line := b"\n%b\n" % _checked(event))) >= 0:
                    os.pwrite(file.fileno(), b"\n" * len(line), start)
                    self._unsynced.add(self._path(batch))
        except OSError:
            batch.withdrawn.append(event)

    def _write(self, batch: Batch, line: bytes) -> None:
        written = 0
        try:
            if self._file is None:
                self._path_filling = self._path(batch)
                self._need(batch, {self._path_filling})
                self._unsynced.add(self._directory)
                self._file = os.open(self._path_filling, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
                line = HEADER + line
            self._unsynced.add(self._path_filling)
            while written < len(line):
                written += os.write(self._file, line[written:])
        except OSError:
            if written and self._file is not None:  # A line that lacks only its end would be sent.
                with suppress(OSError):
                    os.ftruncate(self._file, os.fstat(self._file).st_size - written)
            self._seal()  # The disk is full, say. No later event may be glued to a half-written one.
            raise

    def _seal(self) -> None:
        super()._seal()
        if self._file is not None:
            file, self._file = self._file, None
            with suppress(OSError):  # The next sync reports a failed write.
                os.close(file)

    def read(self, batch: Batch) -> tuple[list[bytes], list[Rejection]]:
        if batch.events or not batch.count:
            return batch.events, []
        path = self._path(batch)
        try:
            content = path.read_bytes()
        except FileNotFoundError:
            return [], [Rejection(b"", f"deleted from the disk queue ({path.name}), so not sent")] * batch.count
        events, damaged = parse(content)
        for event in batch.withdrawn:
            with suppress(ValueError):
                events.remove(event)
        reason = f"cut short or damaged in the disk queue ({path.name}), so not sent"
        return events, [Rejection(event, reason) for event in damaged]

    def drop(self, batch: Batch) -> None:
        for path in batch.files:
            self._users[path] -= 1
            if not self._users[path]:
                del self._users[path]
                with suppress(OSError):  # The next sender repeats its events, which count once.
                    path.unlink()
        super().drop(batch)

    def syncer(self) -> Callable[[], None] | None:
        paths, self._unsynced = self._unsynced | self._failed_syncs, set()
        self._failed_syncs = paths

        def sync() -> None:
            for path in paths:
                with suppress(FileNotFoundError):  # Delivered in the meantime.
                    sync_path(path)
            self._failed_syncs = set()

        return sync if paths else None

    def close(self, durable: Set[Batch] = frozenset()) -> list[bytes]:
        self._seal()
        try:
            if sync := self.syncer():
                sync()
        finally:
            self._unlock()
        return []


def _writable_parents(directory: Path) -> list[Path]:
    """Those on its disk. Another sender, or one that was killed, may have made a folder there and not synced it."""
    device = directory.stat().st_dev
    return [each for each in directory.parents if os.access(each, os.R_OK | os.W_OK) and each.stat().st_dev == device]


def _is_of_another_version(content: bytes) -> bool:
    """A file with sound lines is this version's, whatever damage has made of its number."""
    if content.startswith(HEADER) or not re.match(MAGIC + rb"\d+\n", content):
        return False
    return not any(line == _checked(line[9:]) for line in _lines(content))


def _lines(content: bytes) -> list[bytes]:
    if HEADER.startswith(content):
        return []
    has_header = sum(found != expected for found, expected in zip(content, HEADER, strict=False)) <= 1
    return [line for line in content[len(HEADER) if has_header else 0 :].split(b"\n") if line]
