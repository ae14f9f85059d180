"""A backup in a bucket. It has its own copy of every file, so nothing that a cluster deletes can harm it.

A bucket has no locks. Of two backups that overlap, only the first to finish can swap the manifest, and it deletes only
objects that were there before it began, which no later backup can need. A restore announces itself before it reads the
manifest, and a backup looks for restores after it has swapped that, so one of them always sees the other.
"""

import asyncio
import contextlib
import re
import secrets
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

from kestrel.backup.destination import MANIFEST, Chunks, Destination, Manifest, envelope_of
from kestrel.errors import Conflict, Damaged, KestrelError, NotFound
from kestrel.storage import versions
from kestrel.storage.bucket import Bucket, BucketTrouble
from kestrel.timeline.files import FileRef

T = TypeVar("T")

RETRY_S = 1.0
_MARK = "kestrel-backup"
_VERSION_PROBE = "versions"
_READERS = "readers"
_READER = re.compile(rf"{_READERS}/(\d+)-\w+")
READER_S = 7 * 86_400
"""A restore that was killed keeps old files from being deleted for this long."""
_OWN_FILE = re.compile(r"\d+/.+")


class InBucket(Destination):
    def __init__(self, url: str, timeout_s: float) -> None:
        """Reads the manifest and the list of files."""
        self.name = url
        self._root, self._files, self._timeout_s = Bucket(url), Bucket(f"{url}/files"), timeout_s
        self._envelope: bytes | None = None
        self._tag: str | None = None
        self._load()

    def _load(self) -> None:
        # A wrong address or key is reported at once. Only later failures are waited out.
        with contextlib.suppress(NotFound):
            self._envelope, self._tag = asyncio.run(self._root.get(MANIFEST))
        self._sizes = self._wait(self._files.sizes)

    @contextlib.contextmanager
    def writing(self) -> Iterator[None]:
        if self._envelope is None and _MARK not in (found := self._wait(self._root.sizes)):
            # A console makes a folder by putting an empty object there.
            if any(found.values()):
                raise Conflict(f"{self.name} holds other objects and no backup; name a new prefix")
            self._wait(lambda: self._swap(_MARK, b"", None))
        yield

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        name, announced = f"{_READERS}/{int(time.time())}-{secrets.token_hex(8)}", False
        if self.has_backup:
            with contextlib.suppress(KestrelError):  # Keys that may only read must still restore.
                asyncio.run(self._root.set(name, b""))
                announced = True
            self._load()
        try:
            yield
        finally:
            if announced:
                with contextlib.suppress(KestrelError):
                    asyncio.run(self._root.delete([name]))

    def envelope(self) -> bytes | None:
        return self._envelope

    def has(self, ref: FileRef, verify: bool, unfinished: bool = False) -> bool:
        if self._sizes.get(ref.name) != ref.size:
            return False
        try:
            if verify:
                self._wait(lambda: self._files.verify(ref))
        except (NotFound, Damaged):
            return False
        return True

    def chunk(self, ref: FileRef, offset: int, size: int) -> bytes:
        return bytes(self._wait(lambda: self._files.read(ref, offset, min(size, ref.size - offset))))

    async def receive(self, ref: FileRef, chunks: Chunks) -> bool:
        try:
            await self._patiently(lambda: self._files.put(ref, chunks(0)))
        except Damaged:
            return False
        return True

    def commit(self, manifest: Manifest, refs: list[FileRef]) -> None:
        unneeded = sorted(filter(_OWN_FILE.fullmatch, self._sizes.keys() - {ref.name for ref in refs}))
        self._sizes = self._wait(self._files.sizes)
        self.check(refs, contents=False)
        versioned = self._wait(lambda: self._swap(MANIFEST, envelope_of(manifest), self._tag))
        if self._has_readers():
            self.warning = f"a restore is reading {self.name}, so its former files stay until the next backup"
        else:
            self._wait(lambda: self._files.delete(unneeded))
        if versioned and self._wait(lambda: versions.days_kept(self._root, _VERSION_PROBE)) is not None:
            self.warning = f"{self.name} {versions.WHAT}. {versions.CURE}"

    def _has_readers(self) -> bool:
        found = list(filter(None, map(_READER.fullmatch, self._wait(lambda: self._root.sizes(_READERS)))))
        abandoned = [each[0] for each in found if int(each[1]) + READER_S < time.time()]
        self._wait(lambda: self._root.delete(abandoned))
        return len(found) > len(abandoned)

    async def _swap(self, name: str, content: bytes, tag: str | None) -> bool:
        """Returns whether the bucket is known to keep versions."""
        try:
            return bool(await self._root.swap(name, content, tag))
        except Conflict:
            # A retry conflicts with an attempt of its own whose answer was lost.
            if (await self._root.get(name))[0] != content:
                raise Conflict(f"another backup was written to {self.name} meanwhile, and stands") from None
        return False

    def _wait(self, request: Callable[[], Awaitable[T]]) -> T:
        return asyncio.run(self._patiently(request))

    async def _patiently(self, request: Callable[[], Awaitable[T]]) -> T:
        failing_since = 0.0
        while True:
            try:
                return await request()
            except BucketTrouble:
                failing_since = failing_since or time.monotonic()
                if time.monotonic() > failing_since + self._timeout_s:
                    raise
                await asyncio.sleep(RETRY_S)
