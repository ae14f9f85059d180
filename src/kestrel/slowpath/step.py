"""The slow path. A step archives a stretch of the log, counts its late records, and counts the windows that close."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel.archive import index, packing
from kestrel.archive.keys import NOTHING, Loaded
from kestrel.archive.layout import write_archive
from kestrel.archive.minutes import Minutes
from kestrel.archive.records import Packer, Records
from kestrel.archive.refold import NEVER_SPREAD, adopt_runs, restore_fold, skip_over
from kestrel.archive.runs import discard_run, write_run
from kestrel.archive.scan import ScanPart, Selection
from kestrel.archive.schema import EVENT_FIELDS
from kestrel.archive.series import Integers, distinct, group_rows, sort_order
from kestrel.archive.sharing import ARCHIVE_PERIOD, step_edges
from kestrel.archive.spills import spill_if_crowded
from kestrel.archive.tally import counted_in, write_blocks
from kestrel.counting.columns import Columns
from kestrel.counting.definition import DUPLICATE, Counter
from kestrel.counting.epoch import Schedule
from kestrel.counting.fold import Fold
from kestrel.counting.identities import own_ranges
from kestrel.counting.ids import DamagedRun
from kestrel.counting.salting import Keying
from kestrel.counting.schedule import epoch_ranges
from kestrel.counting.shares import Share
from kestrel.counting.text import Mask
from kestrel.counting.versions import duplicates_version
from kestrel.errors import Damaged, Unavailable
from kestrel.log.entry import Entry
from kestrel.settings import DAY_MINUTES, Settings
from kestrel.slowpath.caps import KeptCaps
from kestrel.slowpath.imported import Imported
from kestrel.slowpath.late import LateRecords
from kestrel.slowpath.remembered import MOST_MINUTES, NOTHING_KNOWN, Memory, Remembered
from kestrel.slowpath.subtotals import count_archive
from kestrel.slowpath.tail import TailEvents, gather, size_of
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located, read_located
from kestrel.timeline.absences import Absence, outside
from kestrel.timeline.files import FileRef, RunRef
from kestrel.timeline.records import Cutover, Held
from kestrel.timeline.revisions import ADVERTISERS
from kestrel.timeline.stripes import Lineage, home_of
from kestrel.timeline.timeline import Timeline
from kestrel.workers.memory import release_freed_memory

MOST_PACKED_BYTES = 384 * 1024 * 1024
"""A step holds its records in memory, so it stops early after this much of the log."""
SLICE_BYTES = 2 * 1024 * 1024
"""A slice of the log stays in the processor's cache while it is packed."""
FOLD_ROWS = 2**19
_ORDERED_BITS = 13
"""With a row's index they fit 32 bits, which sort twice as fast."""
_USUAL_ROW_BYTES = 200
MOST_DEFERRED = 500_000
"""Each step that defers writes the last one's deferred records again. Beyond this many, they are held instead."""
STEPS_AT_ONCE = 4
"""Steps that have begun, and are not yet published. A shard writes one of them at a time."""
RECENT_MINUTES = 60
"""A step is given the files of this many closed minutes unasked. Most late records fall there."""


class Placed(NamedTuple):
    """A stretch of a stripe's log, and the positions that its home gave to the events."""

    through: int
    first: int
    events: int


class Step(Struct, frozen=True):
    """One log's part of a step. A stripe's part has its home's positions too, and closes no windows."""

    partition: int
    """The log's number."""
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
    """Archives and indexes: at least those of the minutes from `files_since` on, and of `older_minutes`."""
    entries: Located
    files_since: int = 0
    older_minutes: tuple[int, ...] = ()
    """The edges of a `Minutes`."""
    absent: Sequence[Absence] = ()
    runs: Sequence[RunRef] = ()
    deferred: Absence | None = None
    """The timeline's. The step takes these records up again, as if they were its own."""
    defers: bool = False
    """It leaves old late records to the next step, and so needs nothing from the bucket."""
    refolded: int = 0
    """The timeline's."""
    lineage: Lineage = NEVER_SPREAD
    stretches: tuple[Placed, ...] = ()
    may_lack_events: bool = False
    """The stripe is broken, so its log may have lost some of the stretches' events."""
    striped_counts: tuple[bytes, ...] = msgspec.field(default=(), name="counts_of_stripes")
    """For the home: what stripes have archived in the windows that close."""
    loaded: Loaded = NOTHING
    """Inherited ids that the fast path had, which spare a new fold their archives."""
    ends_era: bool = False
    """The next step will have stripes' parts."""
    linear_digest: bool = True

    @property
    def may_defer(self) -> bool:
        """A part may not, since another part's amendment would carry a window's `through` past its records."""
        has_room = self.deferred is None or self.deferred.file.rows <= MOST_DEFERRED
        return has_room and not (self.defers or self.is_part or self.ends_era)

    @property
    def is_part(self) -> bool:
        """Whether other logs take part in the step too."""
        return self.lineage.share is not None or not self.lineage.takes_impressions

    def with_files(
        self, timeline: Timeline, older_minutes: tuple[int, ...] = (), earlier: Sequence[Cutover] = ()
    ) -> "Step":
        """With only the files that it will probably read, since a whole catalog is slow to send to a worker.

        `earlier` has this log's parts of the steps just before, which may not be published yet.
        """
        since, older = self.settings.dedup_start(self.closed_until) - RECENT_MINUTES, Minutes(*older_minutes)
        lineage, deferred = timeline.lineage(share := self.lineage.share), None if share else timeline.deferred
        deferred = deferred and replace(deferred, file=timeline.files[deferred.file.name])
        without = timeline.unfoldable().union(_files_of(deferred))
        files = [
            file
            for kind in ("archive", "index")
            for file in timeline.table.search(kind, lambda start, end: end > since or older.overlaps(start, end), share)
            if file.name not in without
        ]
        if earlier:
            files += _unpublished_files(timeline, self, earlier)
        if timeline.spread.serials:
            others = {file.stem for file in files if file.kind == "archive" and not lineage.may_need(file)}
            files = [file for file in files if file.stem not in others]
        runs = timeline.spread.runs_of(share, timeline.spread.archiving) if share else list(timeline.runs)
        step = replace(self, absent=list(timeline.absent.values()), runs=runs, deferred=deferred, lineage=lineage)
        return replace(step, files=files, files_since=since, older_minutes=older_minutes, refolded=timeline.refolded)


def _unpublished_files(timeline: Timeline, step: Step, earlier: Sequence[Cutover]) -> list[FileRef]:
    """With the timeline's files, they must hold each of the log's records before the step exactly once."""
    waiting = [part for part in earlier if part.through > timeline.archived]
    ends = [timeline.archived, *(part.through for part in waiting)]
    has_gap = ends != [*(part.after for part in waiting), step.after]
    if has_gap or timeline.absent or timeline.deferred or any(part.deferred for part in waiting):
        raise Outrun("the step before did not end as planned")
    return [file for part in waiting for file in part.files if file.kind in ("archive", "index")]


class Outrun(Unavailable):
    """A step began before the last was published, and must begin again from what was."""


def _files_of(deferred: Absence | None) -> tuple[str, ...]:
    return (deferred.file.name, index.index_name(deferred.file.name)) if deferred else ()


class NeedsOlderFiles(Unavailable):
    """Run `step.with_files(timeline, error.minutes)` instead. It goes on from where this one stopped."""

    def __init__(self, minutes: tuple[int, ...]) -> None:
        self.minutes = minutes
        super().__init__(minutes)

    def __str__(self) -> str:
        return "a step's late records need the archives of older minutes"


class _Folded(NamedTuple):
    records: Records | None
    through: int
    through_time: int
    remembered: Remembered


@dataclass
class _Rolling:
    """A fold at position `through`, and its verdicts on the events of its last few steps.

    Steps that were never published are run again, perhaps with other bounds. The verdicts spare them a rewind.
    """

    fold: Fold
    closed_until: int
    starts: list[int]
    """Where those steps began."""
    through: int
    epoch: int
    """The one in force when it last counted."""
    basis: tuple[int, bool]
    """The step's `refolded` and `may_lack_events`. With others, the fold may know too few ids or too many."""
    imported: Imported
    memory: Memory = field(default_factory=Memory)
    caps: KeptCaps = field(default_factory=KeptCaps)
    terms: object = None
    """The `_terms` of its last step."""
    is_aside: bool = False
    """Another leader may have done its last step again, under another `basis`. So it seals only after the next."""
    outdated_until: int = 0
    """Its counts of earlier minutes may be under an epoch that has been replaced since."""
    duplicates: Integers = field(default_factory=lambda: np.empty(0, np.int64))
    """Their positions, in ascending order."""
    waiting: dict[tuple[int, int, bool], _Folded] = field(default_factory=dict)
    """The records of a step that has asked for more files or parts of them, by its bounds and `deferred`."""

    def duplicates_in(self, after: int, through: int) -> Integers:
        return self.duplicates[slice(*self.duplicates.searchsorted((after, through), "right"))]


_rolling: dict[tuple[Path, int], _Rolling] = {}


def forget_partition(store: FileStore, partition: int) -> None:
    _rolling.pop((store.root, partition), None)


def set_aside(store: FileStore, partition: int) -> None:
    if state := _rolling.get((store.root, partition)):
        state.is_aside, state.waiting = True, {}


def run_step(store: FileStore, step: Step) -> Cutover:
    """If the result's `through` is below the step's, it stopped early and closes nothing. It is safe to run again."""
    earlier = Selection().parts(store, [step.deferred.file]) if step.deferred else []
    # Taken out while it changes, so that a fold which fails halfway is never used again.
    state = _resume(store, step, _rolling.pop((store.root, step.partition), None))
    state.fold.ids.settings, state.terms, state.is_aside = step.settings, _terms(step), False
    if state.epoch != (in_force := step.schedule[-1][1].number):
        counted_until = [minute + 1 for minute, _, _ in state.fold.counter.changed()]
        state.epoch, state.outdated_until = in_force, max([state.outdated_until, *counted_until])
    waiting, state.waiting, key = state.waiting, {}, (step.after, step.through, bool(earlier))
    spill_if_crowded(store, state.fold.ids)
    state.memory.update(state.fold.ids, [*step.runs, *step.lineage.runs], step.closed_until)
    try:
        records, through, through_time, remembered = folded = waiting.get(key) or _fold_log(step, state, earlier)
    except DamagedRun as error:
        discard_run(error.path, error)
        raise
    _rolling[store.root, step.partition] = state
    state.waiting = {key: folded}
    if records and (older := _older_minutes(step, records)) and older != step.older_minutes:
        raise NeedsOlderFiles(older)

    # A step that defers leaves out some of its late clicks.
    state.caps.begin(step.after, step.closed_until, (step.switched, [*step.schedule], step.defers and object()))
    files: list[FileRef] = []
    home = home_of(step.partition)
    amended, runs = {}, {}
    held: Held = {}
    deferred: Held = {}
    advertisers = tuple(records.advertisers[0][:ADVERTISERS].to_pylist()) if records else ()
    if records:
        late = records.minute < step.closed_until
        judged = late.copy()
        for each in step.absent:
            judged &= ~_within(records, each.start, each.end)
        # No fold knows the ids of these minutes, so no verdict on an open window depends on them.
        postponed = judged & (records.minute < step.settings.dedup_start(step.closed_until) * step.defers)
        if (judged := judged & ~postponed).any():
            earlier_files = [file for file in step.files if step.lineage.takes_impressions or not file.share]
            amendment = LateRecords(store, step.settings, earlier_files, records, judged, state.imported, remembered)
            records.duplicate[amendment.rows] = amendment.duplicate
            counts, amended = amendment.counts(step.schedule, state.caps), amendment.amended()
            marks, runs = amendment.marks(through), amendment.amended_runs()
            files += write_blocks(store, home, step.schedule, {"counts": counts, "marks": marks}, step_edges)
        held = _held(step, records, late)
        state.imported.add(step.after, through, step.closed_until, records.keys[late.nonzero()])
        state.waiting = {}
        if postponed.any():
            files += write_archive(store, home, records, postponed.nonzero()[0], 0, index.RICH_BITS)
            copies = _near_duplicates(step, records, files[-2].start, files[-2].end)
            deferred = {files[-2].name: _waiting(step, records, postponed | copies)}
        files += _archive(store, step, records, late & ~postponed, ~late)
    else:
        state.imported.add(step.after, through, step.closed_until, np.empty((0, 2), np.uint64))
    state.waiting = {}
    state.caps.end(through)
    close_until, digest = step.close_until if through == step.through else step.closed_until, 0
    if close_until > step.closed_until:
        counter = _closing_counts(store, step, state, files)
        unknown = [(each.uncounted_from, each.end) for each in step.absent]
        for minutes in outside(unknown, step.closed_until, close_until):
            files += counted_in(counter.tallies, *minutes).write(store, home, step.schedule)
        closed = step.closed_until, close_until
        digest = (
            counter.digest(*closed) if step.linear_digest else [*counter.tallies.digest_of_level_5(*closed)][-1] or 0
        )
    cutover = Cutover(step.after, through, through_time, close_until, step.switched, tuple(files), digest, amended)
    cutover = replace(cutover, amended_runs=runs, held_in_stripes=_held_in_stripe(step, held))
    cutover = replace(cutover, linear_digest=step.linear_digest)
    return replace(cutover, held=held, deferred=deferred, removed=_files_of(step.deferred), advertisers=advertisers)


class Sealing(Struct, frozen=True):
    """Follows a step that ended at `through`, and seals the ids after `after`: the generations [since, until)."""

    partition: int
    after: int
    through: int
    since: int
    until: int
    closed_until: int
    schedule: Schedule
    """The step's."""
    share: Share | None = None


def seal_ids(store: FileStore, job: Sealing) -> RunRef | None:
    state = _rolling.get((store.root, job.partition))
    if state is None or state.is_aside or state.through != job.through:
        return None
    state.fold.forget(job.closed_until)
    scope = (job.after, job.through), range(job.since, job.until), max(job.closed_until, state.outdated_until)
    spill_if_crowded(store, state.fold.ids)
    try:
        run = write_run(store, home_of(job.partition), state.fold, *scope, job.schedule)
    except DamagedRun:
        forget_partition(store, job.partition)
        raise
    if run is None:
        release_freed_memory()  # A busy partition's next step would only fault the same pages in again.
    return run and replace(run, file=replace(run.file, share=job.share))


def _closing_counts(store: FileStore, step: Step, state: _Rolling, written: list[FileRef]) -> Counter:
    has_counts = _has_counts(state, step.schedule, step.closed_until)
    own = state.fold.counter if has_counts else _count_again(store, step, written)
    if not step.striped_counts:
        return own
    total = Counter()
    total.load(own.table(step.closed_until, step.close_until, dictionaries=True))
    for counts in step.striped_counts:
        packing.load(counts, total)
    return total


def _has_counts(state: _Rolling, schedule: Schedule, start: int) -> bool:
    """Whether the fold's counts are right from that minute on. It knows duplicates only by their ids."""
    return start >= state.outdated_until and not own_ranges(schedule, start)


def _count_again(store: FileStore, step: Step, written: list[FileRef]) -> Counter:
    """The windows that close. Each is counted again only then, however often the rules changed while it was open."""
    scope = step.closed_until, step.close_until, step.through
    return count_archive(store, step.settings, [*step.files, *written], step.schedule, scope)


def _held(step: Step, records: Records, late: Mask) -> Held:
    """`Cutover.held`, once the other late records have been judged."""
    held = {}
    for each in step.absent:
        waiting = late & _within(records, each.start, each.end)
        if not each.frozen and (each.held or waiting.any()):
            waiting |= _near_duplicates(step, records, each.start, each.end)
        if waiting.any():
            held[each.file.name] = _waiting(step, records, waiting)
    return held


def _held_in_stripe(step: Step, held: Held) -> dict[int, tuple[int, int]]:
    if not (step.lineage.share and (ends := {end for entries, _ in held.values() for end in entries})):
        return {}
    return {entry.last: (step.partition, own_end) for own_end, entry in _placed(step) if entry.last in ends}


def _near_duplicates(step: Step, records: Records, start: int, end: int) -> Mask:
    """Each may be the copy of a record that waits in these minutes, and then its receipt must wait too."""
    return records.duplicate & _within(records, *step.settings.dedup_reach(start, end))


def _within(records: Records, start: int, end: int) -> Mask:
    return (records.minute >= start) & (records.minute < end)


def _waiting(step: Step, records: Records, some: Mask) -> tuple[tuple[int, ...], tuple[str, ...]]:
    """Where the log entries of some records end, and their advertisers."""
    ends, positions = np.array([entry.last for entry in _entries(step)], np.int64), records.position[some]
    entries = distinct(ends.take(ends.searchsorted(positions[positions > step.after]))).tolist()
    if step.deferred and positions[0] <= step.after:
        # All of its entries go on waiting, since it has not kept the copies for which some of them wait.
        entries = [*step.deferred.held, *entries]
    names, advertiser = records.advertisers
    return tuple(entries), tuple(names.take(distinct(advertiser[some])).to_pylist())


def _older_minutes(step: Step, records: Records) -> tuple[int, ...]:
    """The minutes before `files_since` in which the records' earlier copies may lie."""
    margin = step.settings.dedup_minutes
    old = records.minute[records.minute < step.files_since + margin]
    return Minutes.of(old).widen(margin).edges if step.files_since and len(old) else ()


def _terms(step: Step) -> object:
    """While these stay, the log's own archives have all that a fold has missed, and it is of one generation.

    A restore brings archives of earlier positions, but only to a partition that has no file.
    """
    lineage, has_files = step.lineage, any(file.version for file in step.files)
    return has_files and (step.closed_until, step.switched, step.settings, lineage.opened, lineage.takes_impressions)


def _catch_up(store: FileStore, step: Step, state: _Rolling) -> None:
    """With the steps that another leader has taken. Their minutes are counted from the archive when they close."""
    own = [file for file in step.files if file.share == step.lineage.share]
    end = skip_over(store, state.fold, own, step.closed_until, (state.through, step.after))
    state.through, state.starts, state.outdated_until = step.after, [], max(state.outdated_until, end)
    state.imported = Imported(step.lineage.share, step.after, step.closed_until)


def _resume(store: FileStore, step: Step, state: _Rolling | None) -> _Rolling:
    basis = step.refolded, step.may_lack_events
    # A broken stripe may have lost further events since its last step.
    state = state if state and state.basis == basis and not step.may_lack_events else None
    has_same_terms = state and state.terms and state.terms == _terms(step)
    if state and has_same_terms and state.through < step.after and not (step.absent or step.deferred):
        _catch_up(store, step, state)
    if state and state.through == step.after and state.closed_until <= step.closed_until:
        state.fold.forget(step.closed_until)
        adopt_runs(store, state.fold, step.runs)
        kept = state.starts if state.closed_until == step.closed_until else []
        state.closed_until, state.starts = step.closed_until, [*dict.fromkeys([*kept, step.after])][-STEPS_AT_ONCE:]
        state.duplicates = state.duplicates_in(state.starts[0], state.through)
        if state.imported.is_idle(step.closed_until):
            state.imported = Imported(step.lineage.share, step.after, step.closed_until)
        return state
    is_repeat = state and state.closed_until == step.closed_until and state.starts[0] <= step.after < state.through
    # Its counts can't be rewound, but only a closing needs them.
    if state and is_repeat and (state.through <= step.through or step.close_until == step.closed_until):
        return state
    fold = Fold(step.settings)
    fold.ids.will_seal = True
    is_current = step.loaded.basis == (step.refolded, step.lineage.opened) and not step.may_lack_events
    scope = step.files, step.closed_until, step.schedule, step.runs
    restore_fold(store, fold, *scope, lineage=step.lineage, loaded=step.loaded if is_current else NOTHING)
    imported = Imported(step.lineage.share, step.after, step.closed_until)
    return _Rolling(fold, step.closed_until, [step.after], step.after, step.schedule[-1][1].number, basis, imported)


def _fold_log(step: Step, state: _Rolling, deferred: Sequence[ScanPart]) -> _Folded:
    """The deferred records and the step's own, and the position and log time that it reaches."""
    entries, is_stripe = _entries(step), step.lineage.share is not None
    most = sum(each.events for each in step.stretches) if is_stripe else step.through - step.after
    packer = Packer(min(most, MOST_PACKED_BYTES // _USUAL_ROW_BYTES), step.settings.salt)
    if deferred:
        fields = [*EVENT_FIELDS, "position"]
        table = pa.concat_tables(Selection().read(part, fields) for part in deferred).sort_by("position")
        packer.add(columns := Columns.from_arrow(table), columns.position())
    reached, through_time, size = step.after, step.through_time, 0
    while gathered := gather(entries, SLICE_BYTES):
        if gathered[-1].last != (reached := reached + sum(entry.count for entry in gathered)) and not is_stripe:
            raise _gap(step)
        packer.add(*TailEvents.of(gathered))
        size += sum(map(size_of, gathered))
        if size >= MOST_PACKED_BYTES and state.through <= reached < step.through and not step.is_part:
            through_time = gathered[-1].time
            break
    else:
        if reached != step.after + most and not step.may_lack_events:
            raise _gap(step)
        reached = step.through
    remembered = NOTHING_KNOWN
    if records := packer.finish():
        if _may_ask_fold(step, state):
            remembered = state.memory.recall(state.fold.ids, records, step.closed_until)
        # Folding comes after packing, so that a rule judges each distinct value once and not each record.
        for start in range(records.position.searchsorted(state.through, "right"), len(records), FOLD_ROWS):
            found = _fold(step, state, records, rows := slice(start, start + FOLD_ROWS)) & DUPLICATE
            state.duplicates = np.concatenate([state.duplicates, records.position[rows][found.nonzero()]])
        records.duplicate[records.position.searchsorted(state.duplicates_in(step.after, reached))] = True
    state.through = max(state.through, reached)
    return _Folded(records, reached, through_time, remembered)


def _may_ask_fold(step: Step, state: _Rolling) -> bool:
    """Whether it knows the records before the step's first, and no later ones."""
    oldest = step.settings.dedup_start(step.closed_until) - MOST_MINUTES
    lacks_files = any(each.end > oldest for each in step.absent)
    return state.through == step.after and not (step.deferred or step.may_lack_events or lacks_files)


def _entries(step: Step) -> Iterator[Entry]:
    if step.lineage.share:
        return (entry for _, entry in _placed(step))
    return (entry for entry in read_located(step.entries) if step.after < entry.position <= step.through)


def _placed(step: Step) -> Iterator[tuple[int, Entry]]:
    """A stripe's entries of events, moved to their positions at home. Each comes with its end in the stripe's log."""
    stretches, through, position = iter(step.stretches), 0, 0
    for entry in (entry for entry in read_located(step.entries) if entry.events):
        while through < entry.last:
            through, position, _ = next(stretches)
        yield entry.last, replace(entry, position=position)
        position += entry.count


def _fold(step: Step, state: _Rolling, records: Records, rows: slice) -> NDArray[np.uint8]:
    """`Fold.add`, with the ids in the order of the fold's tables and filters, which spares each a miss of the cache."""
    keying, columns = Keying(records.minute[rows], step.settings), records.columns(rows)
    keys, minute = keying.keys(columns, records.keys[rows]), keying.minute
    order, flags = (
        sort_order((keys[:, 1] >> np.uint64(64 - _ORDERED_BITS)).view(np.int64)),
        np.empty(len(keys), np.uint8),
    )
    flags[order] = state.fold.judge_keys(keys.take(order, axis=0), minute.take(order), step.closed_until)
    flags = keying.verdicts(flags)
    if step.lineage.share is None:
        # Outdated minutes are counted from the archive when they close.
        state.fold.counter.add(columns, step.schedule, np.logical_not(flags) & (columns.minute >= state.outdated_until))
    return flags


def _gap(step: Step) -> Damaged:
    return Damaged(f"partition {step.partition}'s log has a gap within positions {step.after + 1}-{step.through}")


def _archive(store: FileStore, step: Step, records: Records, late: Mask, on_time: Mask) -> list[FileRef]:
    """The records can't be used afterwards."""
    files: list[FileRef] = []
    home, shares = home_of(step.partition), list(_files(records.minute, late, on_time))
    for rows, bits in shares:
        minutes = records.minute.take(rows)
        span = int(minutes.min()), int(minutes.max()) + 1
        versions = {duplicates_version(epoch.definition) for *_, epoch in epoch_ranges(step.schedule, *span)}
        judged = len(versions) == 1 and not any(each.overlaps(*span) for each in step.absent)
        definition = versions.pop() if judged else 0
        files += write_archive(store, home, records, rows, definition, bits, last_use=rows is shares[-1][0])
    return [replace(file, share=step.lineage.share) for file in files]


def _files(minute: Integers, late: Mask, left: Mask) -> Iterator[tuple[Integers, int]]:
    """Each file's rows and filter bits. Late records get files of their own, so that large files cover few minutes."""
    if len(rows := late.nonzero()[0]):
        old = minute.take(rows)
        for _, some in group_rows(step_edges(old, ARCHIVE_PERIOD).searchsorted(old, "right")):
            yield rows.take(some), index.RICH_BITS
    while left.any():
        day = minute[left.argmax()] // DAY_MINUTES * DAY_MINUTES
        taken = left & (minute >= day) & (minute < day + DAY_MINUTES)
        yield taken.nonzero()[0], index.LEAN_BITS
        left ^= taken
