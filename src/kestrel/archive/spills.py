"""Moves a fold's ids to files of its own, when they would fill the memory before a run can take their place.

A run comes only once a closing has been archived. A backlog brings many minutes' ids before then, and the step that
archives them needs memory too. See `docs/ids.md`.
"""

import contextlib
import os
import threading
import weakref
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from kestrel import resources
from kestrel.archive.frames import Extent, FrameReader, FrameWriter
from kestrel.archive.runs import write_pages
from kestrel.counting.id_pages import ENTRY_BYTES, SECTIONS, Bytes, Sections, contents_of, sections_of
from kestrel.counting.ids import DamagedRun, Ids, Leaving, Run, Spill
from kestrel.errors import KestrelError
from kestrel.limits import FREE_DISK_BYTES, FREE_MEMORY_BYTES
from kestrel.storage import disk
from kestrel.storage.store import FileStore

SPARE_FOR_EACH_BYTE = 3
"""A fold keeps its tables while this many times their size is spare. However many folds and nodes share the memory,
that leaves room to spill or seal any of them, and for the steps."""
LEAST_IDS, MOST_IDS = 2**19, 2**22
"""In one spill. Each costs every later event a probe of its filter, and writing the largest takes about 100 MiB."""
DISK_FOR_STEPS = FREE_DISK_BYTES // 2
"""A spill leaves this much of the disk free, since only steps can end the need for it."""

_one_at_a_time = threading.Lock()


def is_crowded(ids: Ids) -> bool:
    if ids.spillable < LEAST_IDS:
        return False
    return SPARE_FOR_EACH_BYTE * ids.table_bytes > resources.free_memory() - FREE_MEMORY_BYTES


def spill_if_crowded(store: FileStore, ids: Ids) -> None:
    """For a fold that no other thread uses. Without room on the disk its ids stay in memory, where they may yet fit."""
    with contextlib.suppress(OSError):
        while is_crowded(ids):
            ids.finish_spill(leaving := ids.begin_spill(), write_spills(store, leaving, ids.will_seal))


def write_spills(store: FileStore, leaving: Leaving, will_seal: bool) -> list[Spill]:
    with _one_at_a_time:
        return [_write(store, leaving, piece, will_seal) for piece in _pieces(leaving.entries)]


def _pieces(entries: list[Bytes]) -> Iterator[list[Bytes]]:
    """Each takes an equal share of every table."""
    count = -(-sum(map(len, entries)) // (MOST_IDS * ENTRY_BYTES))
    shares = [np.array_split(each.reshape(-1, ENTRY_BYTES), count) for each in entries]
    return ([each.reshape(-1) for each in piece] for piece in zip(*shares, strict=True))


def _write(store: FileStore, leaving: Leaving, entries: list[Bytes], will_seal: bool) -> Spill:
    """The file loses its name at once, so it lasts only as long as the fold has it open."""
    contents = contents_of(entries, leaving.start, leaving.end)
    path = store.new_scratch(contents.ids * (contents.width + ENTRY_BYTES * will_seal) + DISK_FOR_STEPS)
    with contextlib.ExitStack() as closing:
        with FrameWriter(path) as file:
            try:
                closing.callback(os.close, descriptor := os.open(path, os.O_RDONLY))
                reader = closing.enter_context(FrameReader(path)) if will_seal else None
            finally:
                path.unlink()
            offsets, ids = write_pages(file, contents)
            sections = _reading(reader, path, _write_sections(file, entries)) if reader else None
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        disk.uncache(descriptor)
        generations, span = range(leaving.generation, leaving.generation + 1), (contents.start, contents.end)
        run = Run(path, descriptor, generations, ids, *span, contents.width, contents.filters, offsets)
        weakref.finalize(run, closing.pop_all().close)
    return Spill(run, sections)


def _write_sections(file: FrameWriter, entries: list[Bytes]) -> list[Extent]:
    tables = list(map(sections_of, entries))
    return [file.write(np.concatenate([each(at) for each in tables]).data) for at in range(SECTIONS)]


def _reading(file: FrameReader, path: Path, extents: list[Extent]) -> Sections:
    def read(section: int) -> Bytes:
        try:
            return np.frombuffer(file.read(*extents[section]), np.uint8)
        except KestrelError as error:
            raise DamagedRun(path) from error

    return read
