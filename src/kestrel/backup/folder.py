"""A backup on disk."""

import asyncio
import contextlib
import fcntl
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from kestrel.backup.destination import MANIFEST, Chunks, Destination, Manifest, envelope_of
from kestrel.cluster.identity import write_private
from kestrel.errors import Conflict
from kestrel.storage import disk
from kestrel.storage.lock import locked
from kestrel.storage.store import Checksum, DamagedFile, FileStore, MissingFiles
from kestrel.timeline.files import FileRef

_OWN_NAMES = {"lock", "lost+found"}
_PARTIAL = ".part"
_READERS = "readers"
"""Restores share a lock on this empty file, and a commit needs it alone."""


class Folder(Destination):
    def __init__(self, root: Path) -> None:
        self.root = root
        self.name = str(root)
        self.complete = FileStore(root / "files")
        self.unfinished = FileStore(root / "unfinished")
        """New files wait here, so that `files` holds exactly the last complete backup."""
        self._manifest = root / MANIFEST

    @contextlib.contextmanager
    def writing(self) -> Iterator[None]:
        ours = self.has_backup or self.unfinished.root.is_dir() or not self.root.exists()
        if not ours and {path.name for path in self.root.iterdir()} - _OWN_NAMES:
            raise Conflict(f"{self.root} holds other files and no backup; name a new or empty folder")
        os.umask(0o077)
        with locked(self.root, "`kestrel backup`"):
            self._make_private()
            if self.has_backup:
                (self.root / _READERS).touch()
            yield

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        """It writes nothing, so the folder may be mounted read-only."""
        with contextlib.ExitStack() as held:
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                readers = held.enter_context((self.root / _READERS).open("rb"))
                fcntl.lockf(readers, fcntl.LOCK_SH, 1, self._own_byte())
            yield

    def envelope(self) -> bytes | None:
        try:
            return self._manifest.read_bytes()
        except (FileNotFoundError, NotADirectoryError):
            return None

    def has(self, ref: FileRef, verify: bool, unfinished: bool = False) -> bool:
        store = self.unfinished if unfinished and self.unfinished.has(ref) else self.complete
        try:
            if verify:
                store.verify(ref)
        except (DamagedFile, MissingFiles):
            return False
        return store.has(ref)

    def chunk(self, ref: FileRef, offset: int, size: int) -> bytes:
        with self.complete.path(ref.name).open("rb") as file:
            file.seek(offset)
            return file.read(size)

    async def receive(self, ref: FileRef, chunks: Chunks) -> bool:
        """Goes on from what an earlier run has left."""
        path, digest = self.unfinished.path(ref.name), Checksum()
        partial = path.with_name(path.name + _PARTIAL)
        disk.make_directory(path.parent)
        with partial.open("a+b") as file:

            def read_back() -> None:
                file.seek(0)
                while block := file.read(1 << 20):
                    digest.update(block)

            await asyncio.to_thread(read_back)
            async for chunk in chunks(file.tell()):
                digest.update(chunk)
                file.write(chunk)
            file.flush()
            try:
                await asyncio.to_thread(os.fsync, file.fileno())
            except OSError:
                # The cache still has the bytes, so the next run would find them sound, and its sync would pass.
                partial.unlink()
                raise
        if digest.digest() != ref.checksum:
            partial.unlink()
            return False
        partial.replace(path)
        return True

    def commit(self, manifest: Manifest, refs: list[FileRef]) -> None:
        with (self.root / _READERS).open("ab") as readers:
            byte = self._own_byte()
            try:
                fcntl.lockf(readers, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte)
            except (BlockingIOError, PermissionError):
                raise Conflict(
                    f"`kestrel restore` is reading {self.root}, so it is left as it is; run this again afterwards"
                ) from None
            self._commit(manifest, refs)

    def _own_byte(self) -> int:
        """Copies by `cp -al` share the file, so each folder locks a byte of its own."""
        return self.root.stat().st_ino % 2**31

    def _commit(self, manifest: Manifest, refs: list[FileRef]) -> None:
        for ref in refs:
            if self.unfinished.has(ref):
                target = self.complete.path(ref.name)
                disk.make_directory(target.parent)
                self.unfinished.path(ref.name).replace(target)
        for folder in {self.complete.path(ref.name).parent for ref in refs}:
            disk.sync_path(folder)
        self.check(refs, contents=False)
        write_private(self._manifest, envelope_of(manifest))
        kept = {ref.name for ref in refs}
        for partition in self.complete.partitions():
            for name in self.complete.names(partition) - kept:
                self.complete.path(name).unlink()
        shutil.rmtree(self.unfinished.root)

    def _make_private(self) -> None:
        """It holds users' addresses. Some file systems have no modes, and the folder may be someone else's."""
        stores = [store.root for store in (self.complete, self.unfinished) if store.root.exists()]
        for path in self.root, *stores, *(path for store in stores for path in store.rglob("*")):
            if (mode := path.stat().st_mode) & 0o077:
                with contextlib.suppress(PermissionError):
                    path.chmod(mode & 0o700)
