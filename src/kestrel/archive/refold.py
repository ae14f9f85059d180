"""Rebuilds a fold from runs, and from the archive where there is no run."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import takewhile
from typing import NamedTuple

from kestrel.archive.keys import NOTHING, SLICE_ROWS, Gap, Loaded, keys_with_shares, remember
from kestrel.archive.minutes import Minutes
from kestrel.archive.repeats import find_duplicates
from kestrel.archive.runs import load_counts, open_run, wanted_runs
from kestrel.archive.scan import END_OF_LOG, ScanPart, Selection
from kestrel.archive.spills import spill_if_crowded
from kestrel.archive.tally import Verdicts, caps_clicks, count_parts, prime_parts
from kestrel.counting.epoch import Schedule
from kestrel.counting.fold import Fold
from kestrel.counting.ids import INHERITED
from kestrel.counting.shares import Share
from kestrel.settings import END_OF_TIME
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import outside
from kestrel.timeline.files import FileRef, RunRef
from kestrel.timeline.stripes import Lineage

NEVER_SPREAD = Lineage()


class _Reading(NamedTuple):
    selection: Selection
    parts: list[ScanPart]
    generation: int | None
    """None for the current one."""
    expected: int
    """About how many ids the generation has."""


def _always() -> bool:
    return True


def restore_fold(
    store: FileStore,
    fold: Fold,
    files: Sequence[FileRef],
    closed_until: int,
    schedule: Schedule,
    runs: Sequence[RunRef] = (),
    is_wanted: Callable[[], bool] = _always,
    lineage: Lineage = NEVER_SPREAD,
    loaded: Loaded = NOTHING,
) -> None:
    """Brings an empty fold to the end of the archive. If it raises `MissingFiles`, start again with another fold.

    A home's fold counts only the records of its own log, and a stripe's counts none.
    """
    recent = _recent(fold, closed_until)
    # After a restore some may be in the bucket, and they are too much for a cache.
    store.need(
        file for file in files if file.bucket and file.kind == "archive" and recent.overlaps(file.start, file.end)
    )
    fold.forget(closed_until)
    if lineage.takes_impressions:
        _inherit_ids(store, fold, files, closed_until, lineage, loaded, is_wanted)
    readings = _own_readings(store, fold, files, closed_until, runs, lineage, END_OF_LOG)
    if lineage.share is None:
        _restore_counts(store, fold, files, closed_until, schedule, runs, is_wanted)
    _remember(store, fold, readings, is_wanted)


def restore_ids(
    store: FileStore,
    fold: Fold,
    files: Sequence[FileRef],
    closed_until: int,
    runs: Sequence[RunRef],
    lineage: Lineage,
    through: int,
    is_wanted: Callable[[], bool] = _always,
) -> None:
    """Those that the log itself saved, up to a position."""
    _remember(store, fold, _own_readings(store, fold, files, closed_until, runs, lineage, through), is_wanted)


def skip_over(store: FileStore, fold: Fold, own: Sequence[FileRef], closed_until: int, gap: tuple[int, int]) -> int:
    """Gives a fold the ids, but not the counts, of the positions (after, through]. Returns where their minutes end."""
    parts = (selection := Selection(_recent(fold, closed_until), *gap)).parts(store, own)
    expected = max([sum(part.group.rows for part in parts), *(run.ids for run in fold.ids.runs[:1])])
    _remember(store, fold, [_Reading(selection, parts, None, expected)], _always)
    return max((part.group.end for part in parts), default=0)


def inherit_runs(
    store: FileStore, fold: Fold, files: Sequence[FileRef], lineage: Lineage, after: int, loaded: Sequence[Gap] = ()
) -> list[Gap]:
    """Of the ids that earlier logs saved after a position, takes those in runs, and says where the others lie.

    A run is taken whole, since surplus ids do no harm.
    """
    gaps = []
    for share in dict.fromkeys(file.share for file in files if lineage.share or file.share):
        covered = [(gap.after, gap.through) for gap in loaded if gap.share == share]
        for ref in lineage.runs:
            is_needed = ref.file.share == share and any(outside(covered, ref.file.first - 1, ref.file.last))
            if is_needed and (run := open_run(store, ref, fold.ids.runs, fold.ids.is_old(ref.until))):
                fold.ids.inherit(run)
                covered.append((ref.file.first - 1, ref.file.last))
        gaps += [Gap(share, *each) for each in outside(covered, after, lineage.opened)]
    return gaps


def _inherit_ids(
    store: FileStore,
    fold: Fold,
    files: Sequence[FileRef],
    closed_until: int,
    lineage: Lineage,
    loaded: Loaded,
    is_wanted: Callable[[], bool],
) -> None:
    recent, readings = _recent(fold, closed_until), []
    for gap in inherit_runs(store, fold, files, lineage, 0, loaded.gaps):
        parts = (selection := Selection(recent, gap.after, gap.through)).parts(store, _of_share(files, gap.share))
        readings.append(_Reading(selection, [part for part in parts if not part.group.clicks], INHERITED, 0))
    if loaded.keys:
        remember(fold, loaded.keys, is_wanted)
    rows = sum(part.group.rows for each in readings for part in each.parts)
    expected = rows // (lineage.share[1] if lineage.share else 1)
    _remember(
        store, fold, [each._replace(expected=expected) for each in readings if each.parts], is_wanted, lineage.share
    )


def _recent(fold: Fold, closed_until: int) -> Minutes:
    return Minutes(fold.settings.dedup_start(closed_until), END_OF_TIME)


def _of_share(files: Iterable[FileRef], share: Share | None) -> list[FileRef]:
    return [file for file in files if file.share == share]


def _own_readings(
    store: FileStore,
    fold: Fold,
    files: Sequence[FileRef],
    closed_until: int,
    runs: Sequence[RunRef],
    lineage: Lineage,
    through: int,
) -> list[_Reading]:
    """Adopts the runs, and returns what they leave to be read from the archive."""
    recent, own, readings = _recent(fold, closed_until), _of_share(files, lineage.share), []
    for ref in adopt_runs(store, fold, runs):
        gap = Selection(recent, ref.file.first - 1, ref.file.last)
        readings.append(_Reading(gap, gap.parts(store, own), ref.until - 1, ref.file.rows))
    later = Selection(recent, runs[-1].file.last if runs else lineage.opened if lineage.share else 0, through)
    parts = later.parts(store, own)
    expected = max(sum(part.group.rows for part in parts), runs[-1].file.rows if runs else 0)
    return [*readings, _Reading(later, parts, None, expected)]


def _restore_counts(
    store: FileStore,
    fold: Fold,
    files: Sequence[FileRef],
    closed_until: int,
    schedule: Schedule,
    runs: Sequence[RunRef],
    is_wanted: Callable[[], bool],
) -> None:
    def wanted(parts: Iterable[ScanPart]) -> Iterator[ScanPart]:
        return takewhile(lambda _: is_wanted(), parts)

    def verdicts(selection: Selection, parts: Sequence[ScanPart]) -> Verdicts:
        """What was archived while a file was absent may be a duplicate of a record in that file."""
        judged = all(part.group.definition for part in parts)
        return None if judged else find_duplicates(store, fold.settings, files, selection, schedule)

    own, sealed = _of_share(files, None), runs[-1].file.last if runs else 0
    # The last run lacks the click caps, and the minutes whose rules have changed since they began.
    since = load_counts(store, runs[-1], fold, closed_until, schedule) if runs else closed_until
    uncounted = [Selection(Minutes(closed_until, since), 0, sealed)] if since > closed_until else []
    if runs and since < END_OF_TIME and caps_clicks(schedule):
        clicks = Selection(Minutes(since, END_OF_TIME), 0, sealed, only_clicks=True)
        parts = clicks.parts(store, own)
        prime_parts(fold.counter, clicks, wanted(parts), schedule, verdicts(clicks, parts))
    for selection in *uncounted, Selection(Minutes(closed_until, END_OF_TIME), sealed):
        if parts := selection.parts(store, own):
            _count(fold, selection, wanted(parts), schedule, verdicts(selection, parts))


def _count(fold: Fold, selection: Selection, parts: Iterable[ScanPart], schedule: Schedule, verdicts: Verdicts) -> None:
    """Whole row groups at a time, as a replay does, so that a rule judges each distinct value once."""
    table = count_parts(fold.counter, selection, parts, schedule, verdicts)[0].to_table(fold.table(0, 0).schema)
    for start in range(0, len(table), SLICE_ROWS):
        fold.counter.load(table.slice(start, SLICE_ROWS))


def _remember(
    store: FileStore, fold: Fold, readings: Iterable[_Reading], is_wanted: Callable[[], bool], only: Share | None = None
) -> None:
    """An archived late record is already counted, so its echoes are saved like any other duplicate."""
    for selection, parts, generation, expected in readings:
        fold.ids.expect(expected)
        for reading in filter(len, map(selection.open, takewhile(lambda _: is_wanted(), parts))):
            keys, minute, share = keys_with_shares(reading.events(), fold.ids.settings, only[1] if only else 1)
            if only:
                keys, minute = keys[share == only[0]], minute[share == only[0]]
            for start in range(0, len(keys), SLICE_ROWS):
                some = slice(start, start + SLICE_ROWS)
                fold.ids.restore(keys[some], minute[some], None, generation)
            spill_if_crowded(store, fold.ids)


def adopt_runs(store: FileStore, fold: Fold, runs: Iterable[RunRef]) -> list[RunRef]:
    """Gives the fold the runs that it lacks. Returns those of which this node has no sound copy."""
    missing, anew = [], not fold.ids.runs
    for ref in wanted_runs(fold, runs):
        if run := open_run(store, ref, fold.ids.runs, lean=anew and fold.ids.is_old(ref.until)):
            fold.ids.adopt(run)
        else:
            missing.append(ref)
    return missing
