"""Keeps the files that an accepted loss has left behind. They may hold the last trace of saved events."""

import logging
import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from kestrel.storage import disk
from kestrel.storage.store import FileStore

log = logging.getLogger(__name__)


def is_salvaged(store: FileStore, partition: int, term: int) -> bool:
    return _mark(store, partition, term).exists()


def salvage(store: FileStore, partition: int, term: int, names: Iterable[str]) -> None:
    """Blocks. Each file gets a second name, which outlasts garbage collection and takes no space until then."""
    folder = _folder(store)
    links = {name: folder / name for name in names}
    for name, link in links.items():
        disk.make_directory(link.parent)
        with suppress(FileNotFoundError, FileExistsError):
            os.link(store.path(name), link)
    for parent in {link.parent for link in links.values()}:
        disk.sync_path(parent)
    _mark(store, partition, term).touch()
    if links:
        log.warning("partition %d no longer lists %d files; they stay in %s", partition, len(links), folder)


def salvaged_archives(store: FileStore, partition: int) -> list[Path]:
    return sorted(_folder(store).glob(f"{partition}/*.parquet"))


def _folder(store: FileStore) -> Path:
    return store.root.parent / "salvage"


def _mark(store: FileStore, partition: int, term: int) -> Path:
    return store.root / f"salvaged-{partition}-{term}"
