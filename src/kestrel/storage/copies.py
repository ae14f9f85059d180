"""This node's copies, from the event loop: each step runs on a thread."""

import asyncio
import contextlib
import os
import threading
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import BinaryIO, TypeVar

from msgspec.structs import replace

from kestrel.errors import NotFound, Unavailable
from kestrel.limits import FREE_DISK_BYTES, MIB
from kestrel.python import Threads
from kestrel.storage import deleting, disk
from kestrel.storage.direct import read_direct, write_direct
from kestrel.storage.store import Checksum, DamagedFile, FileStore, UnreadableFile, look_up, reading
from kestrel.timeline.files import RUN_SUFFIX, FileRef

T = TypeVar("T")
U = TypeVar("U")

CHUNK_BYTES = MIB
CHECKED_BYTES = 4 * MIB
"""Of copies, for each time that a thread is woken."""
_SYNCED_BYTES = 8 * MIB
"""A copy is synced as it grows, so that a large one doesn't hold up the log's next sync."""
DAMAGED = ".damaged"
PARTIAL = ".part"
_UPLOAD = ".upload"
_SENT = ".sent"
_HOT_MINUTES = 60
_SCANNED_AT_ONCE = 512
_ARRIVING_S = 5.0
"""A copy that is too short, and was written this lately, is taken to be on its way."""


class Copies:
    def __init__(self, store: FileStore) -> None:
        self.store = store
        self._threads = Threads(4, "files")
        self._scanning = asyncio.Lock()
        self._still_damaged: dict[str, int] = {}
        """The stamps of the copies that were set aside, and have been read again since."""
        self._naming = threading.Lock()
        """Orders a deletion against the arrival or the claim of the same name."""

    async def run(self, step: Callable[..., T], *arguments: object) -> T:
        """Cancelling waits for the step, so that nobody closes or reuses a file that the thread is still working on."""
        loop, ended, job = asyncio.get_running_loop(), asyncio.Event(), self._threads.submit(step, *arguments)
        job.add_done_callback(lambda _: loop.call_soon_threadsafe(ended.set))
        try:
            await ended.wait()
            return job.result()
        except OSError as error:
            raise Unavailable(f"the disk of {self.store.root} failed: {error.strerror}") from error
        finally:
            while not ended.is_set():
                with contextlib.suppress(asyncio.CancelledError):
                    await ended.wait()

    async def scan(self, step: Callable[[Sequence[U]], list[T]], items: Sequence[U]) -> list[T]:
        """`run` over a long list, in slices that take turns with those of other lists.

        That leaves threads for closing. Several at once would also spend most of their time passing Python's lock.
        """
        found: list[T] = []
        for start in range(0, len(items), _SCANNED_AT_ONCE):
            async with self._scanning:
                found += await self.run(step, items[start : start + _SCANNED_AT_ONCE])
        return found

    async def read(self, ref: FileRef, offset: int, size: int = CHUNK_BYTES) -> bytes:
        return await self.run(self._read, ref, offset, size)

    async def intact(self, ref: FileRef, pace: Callable[[int], Awaitable[None]]) -> bool:
        """Whether there is a copy here, and it matches its checksum. Raises `UnreadableFile` if that can't be told."""
        digest = Checksum()
        try:
            for offset in range(0, max(1, ref.size), CHECKED_BYTES):
                await self.run(self._add_to, digest, ref, offset)
                await pace(min(CHECKED_BYTES, ref.size - offset))
        except (NotFound, DamagedFile):
            return False
        return digest.digest() == ref.checksum

    async def take_back(self, ref: FileRef, pace: Callable[[int], Awaitable[None]]) -> bool:
        """Whether a copy that was set aside has proved intact. Whoever was writing it may have finished since."""
        aside = replace(ref, name=ref.name + DAMAGED)
        if (stamp := await self.run(self.stamp, aside.name)) in (None, self._still_damaged.get(ref.name)):
            return False
        if not await self.intact(aside, pace):
            self._still_damaged[ref.name] = stamp or 0
            return False
        await self.run(self._rename_back, ref.name)
        return True

    def _rename_back(self, name: str) -> None:
        disk.sync_path(aside := self.store.path(name + DAMAGED))
        with self._naming:
            aside.replace(self.store.path(name))
        disk.sync_path(aside.parent)

    def is_arriving(self, ref: FileRef) -> bool:
        """Blocks. Whether someone seems to be copying the file here, as an operator does with a lost one."""
        for name in ref.name, ref.name + DAMAGED:  # A copy that paused goes on under the second.
            with contextlib.suppress(UnreadableFile):
                if found := look_up(self.store.path(name), ref.name):
                    return found.st_size < ref.size and abs(time.time() - found.st_mtime) < _ARRIVING_S
        return False

    async def write(self, ref: FileRef, chunk_at: Callable[[int], Awaitable[memoryview]]) -> None:
        """The copy appears only once it is whole, verified and durable. Raises `DamagedFile` if the chunks are not."""
        partial, digest = self.store.path(ref.name + PARTIAL), Checksum()
        file: BinaryIO | None = None
        spare = FREE_DISK_BYTES if ref.name.endswith(RUN_SUFFIX) else 0  # A fold can do without a run.

        def add(chunk: memoryview, start: int, is_last: bool) -> None:
            """It also begins and ends the file, since waking a thread costs about as much as a MiB does."""
            nonlocal file
            if file is None:
                disk.make_directory(partial.parent)
                file = partial.open("wb", buffering=0)
            disk.require_room(partial.parent, ref.size - start + spare)
            digest.update(chunk)
            if is_last and digest.digest() != ref.checksum:
                raise DamagedFile(ref.name)
            write_direct(file.fileno(), chunk)
            if is_last or start % _SYNCED_BYTES + len(chunk) >= _SYNCED_BYTES:
                disk.sync_or_stop(file.fileno(), partial)
            if is_last:
                with self._naming:
                    partial.replace(self.store.path(ref.name))
                disk.sync_path(partial.parent)

        try:
            offset, is_last = 0, False
            while not is_last:
                chunk = await chunk_at(offset) if ref.size else memoryview(b"")
                is_last = not chunk or offset + len(chunk) >= ref.size
                await self.run(add, chunk, offset, is_last)
                offset += len(chunk)
        except BaseException:
            with contextlib.suppress(OSError):
                partial.unlink()
            raise
        finally:
            with contextlib.suppress(OSError):
                if file:
                    file.close()

    def read_small(self, refs: Sequence[FileRef]) -> dict[str, bytes]:
        """Blocks. Each file fits in a chunk."""
        return {ref.name: self._read(ref, 0) for ref in refs}

    def read_intact(self, refs: Sequence[FileRef]) -> dict[str, bytes]:
        """Blocks. `read_small`, without the files that are not plainly intact."""
        contents = {}
        for ref in refs:
            with contextlib.suppress(NotFound, DamagedFile, UnreadableFile):
                if Checksum(data := self._read(ref, 0)).digest() == ref.checksum:
                    contents[ref.name] = data
        return contents

    def doubtful(self, refs: Sequence[FileRef]) -> list[FileRef]:
        """Blocks. Those of some files that are not plainly intact. Each is within `CHECKED_BYTES`."""
        found = list(refs)
        for ref in refs:
            with contextlib.suppress(NotFound, DamagedFile, UnreadableFile):
                self._add_to(digest := Checksum(), ref, 0)
                if digest.digest() == ref.checksum:
                    found.remove(ref)
        return found

    def write_small(self, refs: Sequence[FileRef], contents: dict[str, bytes]) -> None:
        """Blocks. `write`, for whole files."""
        for ref in refs:
            if Checksum(data := contents[ref.name]).digest() != ref.checksum:
                raise DamagedFile(ref.name)
            disk.make_directory((partial := self.store.path(ref.name + _SENT)).parent)
            disk.require_room(partial.parent, ref.size)
            try:
                with partial.open("wb") as file:
                    file.write(data)
                    file.flush()
                    disk.sync_or_stop(file.fileno(), partial)
                with self._naming:
                    partial.replace(self.store.path(ref.name))
            except OSError:
                partial.unlink(missing_ok=True)
                raise
        for folder in {self.store.path(ref.name).parent for ref in refs}:
            disk.sync_path(folder)

    def append(self, ref: FileRef, offset: int, data: bytes | memoryview) -> int:
        """Blocks. Adds to a file that a client sends, if `offset` is its end, and returns the new end.

        The copy appears once it is whole and verified. If it fails its checksum, the end is 0 again.
        """
        if self.store.has(ref):
            return ref.size
        name = ref.name + _UPLOAD
        path = self.store.path(name)
        disk.make_directory(path.parent)
        with path.open("ab") as file:
            if file.tell() == offset:
                file.write(data)
                file.flush()
                disk.sync_or_stop(file.fileno(), path)
            if (end := file.tell()) >= ref.size:
                # After an earlier piece's sync has failed, only the disk can say what it holds.
                disk.sync_or_stop(file.fileno(), path)
                disk.uncache(file.fileno())
        if end < ref.size:
            return end
        if self.store.checksum(name) != ref.checksum:
            path.unlink()
            return 0
        with self._naming:
            path.replace(self.store.path(ref.name))
        disk.sync_path(path.parent)
        return ref.size

    def claim(self, name: str) -> bool:
        """Blocks. Whether the file is here; if so its name is durable, and no deletion decided earlier takes it."""
        path = self.store.path(name)
        try:
            with self._naming:
                os.utime(path)
        except FileNotFoundError:
            return False
        disk.sync_path(path.parent)
        return True

    def stamp(self, name: str) -> int | None:
        """Blocks. It changes whenever the file is written, used or claimed. Without one, a file is left as it is."""
        with contextlib.suppress(UnreadableFile):
            if found := look_up(self.store.path(name), name):
                return found.st_mtime_ns
        return None

    def delete(self, name: str, stamp: int) -> bool:
        """Blocks. Deletes the file unless it was touched since `stamp`."""
        with self._naming:
            if self.stamp(name) != stamp:
                return False
            deleting.delete(self.store.path(name))
            return True

    def set_aside(self, name: str, stamp: int | None) -> None:
        """Blocks. A damaged copy is kept until a good one has come: it may be the best that is left."""
        with self._naming:
            if stamp is not None and self.stamp(name) == stamp:
                self.store.path(name).replace(self.store.path(name + DAMAGED))

    def _add_to(self, digest: Checksum, ref: FileRef, offset: int) -> None:
        """`CHECKED_BYTES` of a copy. A large one is read from the disk itself."""
        if ref.size <= CHUNK_BYTES:
            return digest.update(self._read(ref, 0))
        with self._opened(ref) as descriptor:
            for start in range(offset, min(offset + CHECKED_BYTES, ref.size), CHUNK_BYTES):
                digest.update(read_direct(descriptor, start))

    def _read(self, ref: FileRef, offset: int, size: int = CHUNK_BYTES) -> bytes:
        with self._opened(ref) as descriptor:
            chunk = os.pread(descriptor, min(size, max(0, ref.size - offset)), offset)
            if _is_cold(ref):
                disk.uncache(descriptor, offset, size)
            return chunk

    @contextlib.contextmanager
    def _opened(self, ref: FileRef) -> Iterator[int]:
        try:
            with reading(ref.name), self.store.path(ref.name).open("rb", buffering=0) as file:
                if os.fstat(file.fileno()).st_size != ref.size:
                    raise DamagedFile(ref.name)
                yield file.fileno()
        except FileNotFoundError:
            raise NotFound(f"{ref.name} is not on that node") from None


def _is_cold(ref: FileRef) -> bool:
    """A new run stays in the cache, since both followers fetch it."""
    if ref.name.endswith(RUN_SUFFIX):
        return ref.end < time.time() / 60 - 1
    return ref.kind == "archive" and ref.end < time.time() / 60 - _HOT_MINUTES
