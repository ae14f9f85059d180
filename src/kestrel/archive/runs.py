"""The run file: the ids of a stretch of the log, and the counts of the open windows at its end. See `docs/ids.md`.

All that it holds follows from the archive. So a damaged copy is deleted, and a missing one is done without.
"""

import contextlib
import logging
import os
import weakref
from collections.abc import Iterable
from itertools import islice
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct

from kestrel.archive.frames import CHECKSUM_BYTES, Extent, FrameReader, FrameWriter
from kestrel.archive.packing import pack, unpack
from kestrel.counting.epoch import Schedule
from kestrel.counting.fold import Fold
from kestrel.counting.id_pages import PAGES, Bytes, Contents, zeros
from kestrel.counting.ids import Integers, Run
from kestrel.counting.schedule import number_ranges
from kestrel.errors import KestrelError
from kestrel.limits import FREE_DISK_BYTES, MIB
from kestrel.settings import END_OF_TIME
from kestrel.storage import disk
from kestrel.storage.store import DamagedFile, FileStore
from kestrel.storage.writeback import trickle
from kestrel.timeline.files import RUN_SUFFIX, RunRef

logger = logging.getLogger(__name__)

MAGIC = b"KRUN"
FORMAT = 1
SHELF_FORMAT = 2
"""Format 1, with packed rows of views."""
LEAST_IDS = 2**18
"""Fewer stay in memory, and go into a later run."""
TRICKLED_IDS, TRICKLE_S = 2**20, 25.0
"""A larger run is published from the page cache, and reaches the disk over that time. All runs come at a closing."""
_PAGES_AT_ONCE = 128


class _Header(Struct, frozen=True, omit_defaults=True):
    width: int
    offsets: Extent
    filters: list[list[Extent]]
    counts: Extent
    epochs: list[tuple[int, int, int]]
    """The ranges of minutes that have counts, each with the number of the epoch that they were counted under."""
    shelf: list[tuple[int, Extent]] = []
    """Further rows of views, as `Shelf.export` gives them."""


def write_run(
    store: FileStore,
    partition: int,
    fold: Fold,
    positions: tuple[int, int],
    generations: range,
    counted_from: int,
    schedule: Schedule,
) -> RunRef | None:
    """The fold must be at the end of the positions (after, through], and its counts right from that minute on."""
    if (contents := fold.ids.seal(generations.start, LEAST_IDS)) is None:
        return None
    (name, path), is_large = store.new(partition, RUN_SUFFIX), contents.ids >= TRICKLED_IDS
    if disk.free_bytes(path.parent) < contents.ids * contents.width + FREE_DISK_BYTES:
        return None  # The next run covers these ids.
    table = (tallies := fold.counter.tallies).table(counted_from, dictionaries=True, shelf=False)
    end = int(table["minute"].to_numpy().max(initial=counted_from)) + 1
    try:
        with FrameWriter(path, stays_in_cache=is_large) as file:
            offsets, ids = write_pages(file, contents)
            pieces = [
                [file.write(bits.data[at : at + MIB]) for at in range(0, len(bits), MIB)] for bits in contents.filters
            ]
            epochs = number_ranges(schedule, counted_from, end)
            parts = tallies.shelf.export(counted_from)
            shelf = [(minute, file.write(part)) for minute, part in parts]
            counts = file.write(pack(table))
            header = _Header(contents.width, file.write(offsets.tobytes()), pieces, counts, epochs, shelf)
            file.finish(msgspec.msgpack.encode(header), MAGIC, SHELF_FORMAT if shelf else FORMAT)
        extent = ids, contents.start, contents.end
        finish = store.describe if is_large else store.seal
        ref = finish(name, "index", *extent, first=positions[0] + 1, last=positions[1])
    except (OSError, KestrelError):
        path.unlink(missing_ok=True)
        raise
    if is_large:
        trickle(path, TRICKLE_S)
    return RunRef(ref, generations.start, generations.stop)


def write_pages(file: FrameWriter, contents: Contents) -> tuple[Integers, int]:
    """At the file's start. Returns the pages' bounds, and how many ids they hold."""
    sizes = [0]
    while pages := list(islice(contents.pages, _PAGES_AT_ONCE)):
        file.write_all(pages)
        sizes += (len(page) + CHECKSUM_BYTES for page in pages)
    return np.cumsum(sizes, dtype="<i8"), (sum(sizes) - PAGES * CHECKSUM_BYTES) // contents.width


def wanted_runs(fold: Fold, runs: Iterable[RunRef]) -> list[RunRef]:
    """Those that the fold should adopt, of all the log's runs. It must have passed them."""
    return [ref for ref in runs if fold.ids.await_run(Path(ref.file.name).name, ref.since, ref.file.end)]


def open_run(store: FileStore, ref: RunRef, others: Iterable[Run], lean: bool = False) -> Run | None:
    """Reads its filters. None if there is no sound copy.

    The other runs leave the page cache. This one stays until the next, since followers may be fetching it.
    """
    path = store.path(ref.file.name)
    try:
        with FrameReader(path) as file:
            header = _header(file)
            offsets = np.frombuffer(file.read(*header.offsets), "<i8")
            first, second = _read_filter(file, header.filters[0]), _read_filter(file, [] if lean else header.filters[1])
        descriptor = os.open(path, os.O_RDONLY)
    except (OSError, KestrelError) as error:
        _do_without(path, error)
        return None
    extent = ref.file.rows, ref.file.start, ref.file.end
    run = Run(path, descriptor, range(ref.since, ref.until), *extent, header.width, (first, second), offsets)
    weakref.finalize(run, os.close, descriptor)
    with contextlib.suppress(OSError):
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        for each in others:
            disk.uncache(each.descriptor)
    return run


def _read_filter(file: FrameReader, pieces: list[Extent]) -> Bytes:
    bits, at = zeros(sum(size for _, size in pieces)), 0
    for offset, size in pieces:
        bits[at : (at := at + size)] = np.frombuffer(file.read(offset, size), np.uint8)
    return bits


def load_counts(store: FileStore, ref: RunRef, fold: Fold, closed_until: int, schedule: Schedule) -> int:
    """Gives the fold the run's counts from the minute that it returns on. Earlier ones were under other epochs."""
    path = store.path(ref.file.name)
    try:
        with FrameReader(path) as file:
            header = _header(file)
            table = unpack(file.read(*header.counts))
            shelf = [(minute, file.read(*extent)) for minute, extent in header.shelf if minute >= closed_until]
    except (OSError, KestrelError) as error:
        _do_without(path, error)
        return END_OF_TIME
    since = max(closed_until, header.epochs[0][0])
    for start, end, number in header.epochs:
        if any(now != number for _, _, now in number_ranges(schedule, max(since, start), end)):
            since = end
    while shelf:
        if (part := shelf.pop())[0] >= since:
            fold.counter.tallies.shelf.load(part[1])
    fold.counter.load(table.slice(int(table["minute"].to_numpy().searchsorted(since))))
    return since


def discard_run(path: Path, cause: Exception) -> None:
    logger.warning("deleting a run of ids, to get them elsewhere: %s", cause)
    with contextlib.suppress(OSError):
        path.unlink()


def _do_without(path: Path, cause: Exception) -> None:
    """A run that merely can't be read now stays for the next attempt."""
    if isinstance(cause, DamagedFile):
        discard_run(path, cause)


def _header(file: FrameReader) -> _Header:
    return msgspec.msgpack.decode(file.header(MAGIC, FORMAT, SHELF_FORMAT), type=_Header)
