"""A node's immutable files, as any of its processes sees them. Every method blocks."""

import contextlib
import os
import re
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from functools import lru_cache
from pathlib import Path
from typing import Any, Protocol, TypeVar

import xxhash

from kestrel.errors import Damaged, Invalid, Unavailable, Unreadable
from kestrel.storage import disk
from kestrel.storage.missing import MissingFiles as MissingFiles
from kestrel.storage.ranges import RangeCache, Remote
from kestrel.timeline.files import FileKind, FileRef

T = TypeVar("T")

FETCH_ROUNDS = 32
_NAME = re.compile(r"\d{1,9}(/[\w=-][\w.=-]{0,199}){1,4}", re.ASCII)
_READ_BYTES = 1024 * 1024

Checksum = xxhash.xxh3_128
Source = Path | Remote


class DamagedFile(Damaged):
    """A local copy failed a checksum. Discard it, fetch it, and run the job again."""

    def __init__(self, name: str) -> None:
        self.name = name
        super().__init__(name)

    def __str__(self) -> str:
        return f"this node's copy of {self.name} is damaged"


class UnreadableFile(Unreadable):
    """A local copy can't be read. It may be sound, and the last one: only a verified copy may take its place."""

    def __init__(self, name: str, cause: str) -> None:
        self.name, self.cause = name, cause
        super().__init__(name, cause)

    def __str__(self) -> str:
        return f"this node's copy of {self.name} can't be read: {self.cause}"


@contextlib.contextmanager
def reading(name: str) -> Iterator[None]:
    """Turns a failure that may lie in the file into `UnreadableFile`. A missing file and a shortage stay `OSError`."""
    try:
        yield
    except OSError as error:
        if isinstance(error, FileNotFoundError) or not disk.blames_file(error):
            raise
        raise UnreadableFile(name, str(error.strerror)) from error


def look_up(path: str | Path, name: str) -> os.stat_result | None:
    """None if there is no such file. Raises `UnreadableFile` if its folder is in order, and its own inode is not."""
    try:
        return os.stat(path)
    except FileNotFoundError:
        return None
    except OSError:
        os.stat(os.path.join(os.path.dirname(path), os.curdir))
        with reading(name):
            raise


def new_name(partition: int, suffix: str) -> str:
    return f"{partition}/{int(time.time()):x}-{secrets.token_hex(10)}{suffix}"


def partition_of_file(name: str) -> int:
    return int(name.partition("/")[0])


@lru_cache(maxsize=16_384)
def _path(root: Path, name: str) -> Path:
    """Cached, because building paths was a quarter of a 90-day read."""
    if not _NAME.fullmatch(name):
        raise Invalid(f"{name!r} is not the name of a stored file")
    return root / name


class FileStore:
    """Writing, receiving or using a file changes its modification time, which restarts garbage collection's wait."""

    def __init__(self, root: str | Path) -> None:
        self.root = Path(root)
        self.ranges = RangeCache()

    def path(self, name: str) -> Path:
        return _path(self.root, name)

    def has(self, ref: FileRef) -> bool:
        found = look_up(self.path(ref.name), ref.name)
        return found is not None and found.st_size == ref.size

    def lacking(self, refs: Iterable[FileRef]) -> list[str]:
        """`has` for a long list, whose paths would only push the useful ones out of their cache.

        A copy that can't be looked up is listed too, since it must be replaced.
        """
        root, found = str(self.root), []
        for ref in refs:
            with contextlib.suppress(UnreadableFile):
                here = _NAME.fullmatch(ref.name) and look_up(f"{root}/{ref.name}", ref.name)
                if here and here.st_size == ref.size:
                    continue
            found.append(ref.name)
        return found

    def touch(self, name: str) -> None:
        with contextlib.suppress(OSError):
            os.utime(self.path(name))

    def need(self, refs: Iterable[FileRef]) -> list[Path]:
        """The files' local paths, in order. Raises `MissingFiles` with all that are absent or have the wrong size."""
        wanted = list(refs)
        if missing := [ref for ref in wanted if not self.has(ref)]:
            raise MissingFiles(missing)
        for ref in wanted:
            self.touch(ref.name)
        return [self.path(ref.name) for ref in wanted]

    def sources(self, refs: Iterable[FileRef]) -> list[Source]:
        """`need`, for a reader of parts: what the bucket holds, and large files of other nodes, are read there."""
        wanted = list(refs)
        elsewhere = (ref for ref in wanted if self.ranges.reads(ref) and not self.has(ref))
        remote = {ref.name: Remote(ref.name, ref, self.ranges) for ref in elsewhere}
        paths = iter(self.need(ref for ref in wanted if ref.name not in remote))
        if remote:
            self.ranges.prefetch(file.tail for file in remote.values())
        return [remote.get(ref.name) or next(paths) for ref in wanted]

    def new(self, partition: int, suffix: str) -> tuple[str, Path]:
        """A name that has never been used, and the path to write. A file that is never published is collected."""
        name = new_name(partition, suffix)
        path = self.path(name)
        disk.make_directory(path.parent)
        disk.require_room(path.parent, 0)
        return name, path

    def new_scratch(self, room: int) -> Path:
        """The path for a file that its writer deletes as soon as it is open. Raises `OSError` without so much room."""
        disk.make_directory(self.root)
        disk.require_room(self.root, room)
        return self.root / f"scratch-{secrets.token_hex(10)}"

    def seal(self, name: str, kind: FileKind, rows: int, start: int, end: int, **fields: Any) -> FileRef:
        """Make a finished file durable, and describe it."""
        path = self.path(name)
        disk.sync_path(path)
        disk.sync_path(path.parent)
        return self.describe(name, kind, rows, start, end, **fields)

    def describe(self, name: str, kind: FileKind, rows: int, start: int, end: int, **fields: Any) -> FileRef:
        return FileRef(name, kind, self.path(name).stat().st_size, self.checksum(name), rows, start, end, **fields)

    def checksum(self, name: str) -> bytes:
        digest = Checksum()
        with reading(name), self.path(name).open("rb", buffering=0) as file:
            while block := file.read(_READ_BYTES):
                digest.update(block)
        return digest.digest()

    def verify(self, ref: FileRef) -> None:
        """Raises `DamagedFile` unless the whole local copy matches its checksum."""
        try:
            intact = self.checksum(ref.name) == ref.checksum
        except FileNotFoundError:
            raise MissingFiles([ref]) from None
        if not intact:
            raise DamagedFile(ref.name)

    def partitions(self) -> list[int]:
        """The partitions that have a folder here."""
        return sorted(int(path.name) for path in self.root.glob("*") if path.name.isdecimal())

    def names(self, partition: int) -> set[str]:
        """Raises `OSError` if a folder can't be listed, since its files would otherwise seem to be gone."""

        def unless_missing(error: OSError) -> None:
            if not isinstance(error, FileNotFoundError):
                raise error

        found: set[str] = set()
        for folder, _, names in os.walk(self.root / str(partition), onerror=unless_missing):
            prefix = os.path.relpath(folder, self.root)
            found.update(filter(_NAME.fullmatch, (f"{prefix}/{name}" for name in names)))
        return found


class Unfetchable(Unavailable):
    """No holder supplied these files."""

    def __init__(self, message: str, names: tuple[str, ...]) -> None:
        super().__init__(message)
        self.names = names


class FileSource(Protocol):
    async def fetch(self, refs: Iterable[FileRef]) -> None: ...

    async def discard(self, name: str) -> None: ...

    async def replace(self, error: UnreadableFile) -> None: ...


async def with_files(files: FileSource, job: Callable[[], Awaitable[T]]) -> T:
    """Run `job` until it stops asking for files that are missing, damaged or unreadable here."""
    replaced = set()
    for _ in range(FETCH_ROUNDS):
        try:
            return await job()
        except MissingFiles as error:
            await files.fetch(error.refs)
        except DamagedFile as error:
            await files.discard(error.name)
        except UnreadableFile as error:
            if error.name in replaced:
                raise
            replaced.add(error.name)
            await files.replace(error)
    raise Unavailable("a job's files are still missing or damaged after many fetches; see /v1/status")
