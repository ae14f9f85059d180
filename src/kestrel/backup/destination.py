"""Where a backup is kept. Replacing `manifest.json` is the one step that turns the last backup into the next.

Every method but `receive` blocks.
"""

from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable, Container, Iterable
from contextlib import AbstractContextManager

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kestrel import levels
from kestrel.backup.wire import Shared
from kestrel.errors import Conflict, Damaged, NotFound
from kestrel.log.entry import Snapshot
from kestrel.settings import Settings
from kestrel.storage.store import Checksum
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

FORMATS = {4: 3, 5: 4, 6: 5, 7: 6, 8: 7}
"""By the cluster's level, so that the previous release can restore a backup that was taken during an upgrade.

Format 2 records the definition of epoch 1. Each later one has fields that the releases before it would ignore.
"""
MANIFEST = "manifest.json"

Chunks = Callable[[int], AsyncIterator[bytes]]
"""A file's bytes from an offset on."""


class Manifest(Struct, frozen=True):
    cluster: str
    began: str
    """Every event that was acknowledged before this time is in the backup."""
    settings: Settings
    timelines: list[FileRef]
    """One for each partition. Each lists its own files."""
    shared: Shared
    lacking: list[str] = []
    """Files that the timelines list, but of which the cluster had no copy left."""
    marked: bool = False
    """Each partition's log has recorded its timeline's mark, as it does from format 3 on."""
    namespace: str = ""
    """Formats before 3 name none."""
    ancestors: tuple[str, ...] = ()
    level: int = levels.OLDEST
    """The highest level of the cluster and of its timelines."""


class _Envelope(Struct, frozen=True):
    format: int
    checksum: str = ""
    backup: msgspec.Raw = msgspec.Raw(b"null")


def envelope_of(manifest: Manifest) -> bytes:
    body = msgspec.json.encode(manifest)
    envelope = _Envelope(FORMATS[manifest.level], Checksum(body).hexdigest(), msgspec.Raw(body))
    return msgspec.json.encode(envelope) + b"\n"


def _decode_manifest(body: msgspec.Raw) -> Manifest:
    manifest = msgspec.json.decode(body, type=Manifest)
    if "lacking" not in msgspec.json.decode(body, type=dict[str, msgspec.Raw]):
        # Only 0.1.0 wrote no such key, and its epoch 1 always named the first definition.
        return replace(manifest, shared=replace(manifest.shared, definition=1))
    return manifest


class Destination(ABC):
    name: str
    warning = ""
    """For the operator, after a commit."""

    @abstractmethod
    def writing(self) -> AbstractContextManager[None]:
        """For the length of a backup. Committing deletes files, so it refuses a place that holds other things."""

    @abstractmethod
    def reading(self) -> AbstractContextManager[None]:
        """For the length of a restore, from before it reads the manifest. No update deletes a file meanwhile."""

    @abstractmethod
    def envelope(self) -> bytes | None:
        """The content of the manifest's file."""

    @abstractmethod
    def has(self, ref: FileRef, verify: bool, unfinished: bool = False) -> bool:
        """Whether the complete backup has the file, or else, if asked, an unfinished one."""

    @abstractmethod
    def chunk(self, ref: FileRef, offset: int, size: int) -> bytes:
        """Of a file of the complete backup."""

    @abstractmethod
    async def receive(self, ref: FileRef, chunks: Chunks) -> bool:
        """Keeps the file for the next commit, unless it fails its checksum."""

    @abstractmethod
    def commit(self, manifest: Manifest, refs: list[FileRef]) -> None:
        """Adds, switches, and only then deletes. No name is ever given other contents."""

    @property
    def has_backup(self) -> bool:
        return self.envelope() is not None

    def read(self) -> tuple[str, Manifest]:
        """The backup's id, which is its checksum, and its manifest."""
        if (content := self.envelope()) is None:
            raise NotFound(f"{self.name} holds no complete backup; take or finish one with `kestrel backup`")
        try:
            envelope = msgspec.json.decode(content, type=_Envelope)
            if not 1 <= envelope.format <= FORMATS[levels.NEWEST]:
                raise Conflict(f"{self.name} has backup format {envelope.format}, which needs a newer Kestrel")
            if Checksum(bytes(envelope.backup)).hexdigest() == envelope.checksum:
                return envelope.checksum, _decode_manifest(envelope.backup)
        except (msgspec.DecodeError, UnicodeDecodeError):
            pass
        raise Damaged(
            f"{self.name}/{MANIFEST} is damaged; use another copy, or write a new one: `kestrel backup --replace`"
        )

    def timeline(self, ref: FileRef) -> Timeline:
        self.check([ref])
        return Timeline.restore(Snapshot(0, 0, self.chunk(ref, 0, ref.size)))

    def files_of(self, timeline: FileRef, lacking: Container[str]) -> list[FileRef]:
        """A partition's files in the complete backup, the timeline's own among them."""
        return [*(ref for ref in self.timeline(timeline).files.values() if ref.name not in lacking), timeline]

    def check(self, refs: Iterable[FileRef], contents: bool = True) -> None:
        for ref in refs:
            if not self.has(ref, contents):
                raise Damaged(
                    f"{self.name}/files/{ref.name} is missing or damaged; take it from another copy of the backup, "
                    "or run `kestrel backup` if the old cluster still runs"
                )
