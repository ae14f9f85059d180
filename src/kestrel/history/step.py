"""The slow path. A step archives a stretch of the log, counts its late records, and counts the windows that close."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from kestrel.counting.definition import DUPLICATE, LATE, id_keys
from kestrel.counting.epoch import Schedule
from kestrel.counting.fold import Fold
from kestrel.errors import Damaged
from kestrel.history import index
from kestrel.history.epochs import reigns
from kestrel.history.late import LateRecords
from kestrel.history.layout import Records, write_archive
from kestrel.history.restore import restore_fold
from kestrel.history.series import group_rows
from kestrel.history.tail import Batch, gather
from kestrel.history.tally import write_blocks
from kestrel.log.entry import Entry
from kestrel.settings import DAY_MINUTES, Settings
from kestrel.storage.shelf import Shelf
from kestrel.storage.wal import Located, read_located
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Cutover

STEP_BYTES = 256 * 1024 * 1024
"""A step holds its stretch of the log in memory, so it stops early after this much."""


class Step(Struct, frozen=True):
    partition: int
    settings: Settings
    after: int
    through: int
    through_time: int
    closed_until: int
    """The timeline's `exact_until`. No window closes within (after, through]."""
    close_until: int
    """Above `closed_until` if the windows in between close at `through`."""
    switched: int
    schedule: Schedule
    files: Sequence[FileRef]
    """All archives and indexes."""
    entries: Located


@dataclass
class _Rolling:
    """A fold at position `through`, and the flags that it gave to the events after `after`.

    A step that was never published is run again, perhaps over more entries. With the flags, the fold need not rewind.
    """

    fold: Fold
    closed_until: int
    after: int
    through: int
    flags: NDArray[np.uint8] = field(default_factory=lambda: np.empty(0, np.uint8))


_rolling: dict[tuple[Path, int], _Rolling] = {}


def forget_partition(shelf: Shelf, partition: int) -> None:
    _rolling.pop((shelf.root, partition), None)


def run_step(shelf: Shelf, step: Step) -> Cutover:
    """If the result's `through` is below the step's, it stopped early and closes nothing. It is safe to run again."""
    wanted = (entry for entry in read_located(step.entries) if step.after < entry.position <= step.through)
    entries = gather(wanted, STEP_BYTES)
    through, through_time, close_until = _reach(step, entries, stopped_early=next(wanted, None) is not None)
    batch = Batch.of(entries)
    del entries
    fold, flags = _fold(shelf, step, batch, through)

    late = (flags & LATE).astype(np.bool_)
    records = Records(batch.columns, id_keys(batch.columns), batch.position, (flags & DUPLICATE).astype(np.bool_))
    files: list[FileRef] = []
    amended = {}
    if late.any():
        amendment = LateRecords(shelf, step.settings, step.files, records, late)
        records.duplicate[late] = amendment.duplicate
        counts, amended = amendment.counts(step.schedule), amendment.amended()
        files += write_blocks(shelf, step.partition, step.schedule, counts, amendment.marks(through))
    files += _archive(shelf, step, records, late)
    digest = 0
    if close_until > step.closed_until:
        files += write_blocks(shelf, step.partition, step.schedule, fold.table(step.closed_until, close_until))
        digest = fold.digest(step.closed_until, close_until)
    return Cutover(step.after, through, through_time, close_until, step.switched, tuple(files), digest, amended)


def _reach(step: Step, entries: list[Entry], stopped_early: bool) -> tuple[int, int, int]:
    """The position and log time that the step reaches, and the minute until which windows are then exact."""
    reached = entries[-1].last if entries else step.after
    if sum(entry.count for entry in entries) != reached - step.after or not (stopped_early or reached == step.through):
        raise Damaged(f"partition {step.partition}'s log has a gap within positions {step.after + 1}-{step.through}")
    if stopped_early:
        return reached, entries[-1].time, step.closed_until
    return step.through, step.through_time, step.close_until


def _fold(shelf: Shelf, step: Step, batch: Batch, through: int) -> tuple[Fold, NDArray[np.uint8]]:
    # Taken out while it changes, so that a fold which fails halfway is never used again.
    state = _rolling.pop((shelf.root, step.partition), None)
    if state and state.through == step.after and state.closed_until <= step.closed_until:
        state = _Rolling(state.fold, step.closed_until, step.after, step.after)
    if not state or (state.after, state.closed_until) != (step.after, step.closed_until) or state.through > through:
        state = _Rolling(Fold(step.settings), step.closed_until, step.after, step.after)
        restore_fold(shelf, state.fold, step.files, step.closed_until, step.schedule)
    state.fold.forget(step.closed_until)
    unseen = batch.columns.take(batch.position > state.through) if len(state.flags) else batch.columns
    state.flags = np.append(state.flags, state.fold.add(unseen, step.closed_until, step.schedule))
    state.through = through
    _rolling[shelf.root, step.partition] = state
    return state.fold, state.flags


def _archive(shelf: Shelf, step: Step, records: Records, late: NDArray[np.bool_]) -> list[FileRef]:
    """One file for each day. Late records get their own, so that the large files cover few minutes."""
    files: list[FileRef] = []
    minute = records.columns.minute
    for place, rows in group_rows(minute // DAY_MINUTES * 2 + late):
        minutes = minute.take(rows)
        versions = {epoch.definition for *_, epoch in reigns(step.schedule, int(minutes.min()), int(minutes.max()) + 1)}
        definition = versions.pop() if len(versions) == 1 else 0
        bits = index.RICH_BITS if place % 2 else index.LEAN_BITS
        files += write_archive(shelf, step.partition, records, rows, definition, bits)
    return files
