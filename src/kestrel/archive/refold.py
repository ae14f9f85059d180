"""Rebuilds a fold from runs, and from the archive where there is no run."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import takewhile

from kestrel.archive.minutes import Minutes
from kestrel.archive.repeats import find_duplicates
from kestrel.archive.runs import load_counts, open_run
from kestrel.archive.scan import Part, Selection
from kestrel.archive.tally import Verdicts, caps_clicks, count_parts, prime_parts
from kestrel.counting.definition import id_keys
from kestrel.counting.epoch import Schedule
from kestrel.counting.fold import Fold
from kestrel.settings import END_OF_TIME
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef, RunRef

SLICE_ROWS = 32_768
"""The fold holds the interpreter lock while it works, and a node's loop may be waiting for it."""


def restore_fold(
    store: FileStore,
    fold: Fold,
    files: Sequence[FileRef],
    closed_until: int,
    schedule: Schedule,
    runs: Sequence[RunRef] = (),
    is_wanted: Callable[[], bool] = lambda: True,
) -> None:
    """Brings an empty fold to the end of the archive. If it raises `MissingFiles`, start again with another fold."""

    def wanted(parts: Iterable[Part]) -> Iterator[Part]:
        return takewhile(lambda _: is_wanted(), parts)

    def verdicts(selection: Selection, parts: Sequence[Part]) -> Verdicts:
        """What was archived while a file was absent may be a duplicate of a record in that file."""
        judged = all(part.group.definition for part in parts)
        return None if judged else find_duplicates(store, fold.settings, files, selection, schedule)

    recent = Minutes(fold.settings.dedup_start(closed_until), END_OF_TIME)
    # After a restore some may be in the bucket, and they are too much for a cache.
    store.need(
        file for file in files if file.bucket and file.kind == "archive" and recent.overlaps(file.start, file.end)
    )
    fold.forget(closed_until)
    gaps = [(ref, Selection(recent, ref.file.first - 1, ref.file.last)) for ref in adopt_runs(store, fold, runs)]
    sealed = runs[-1].file.last if runs else 0
    later = Selection(recent, sealed)
    gap_parts, later_parts = [selection.parts(store, files) for _, selection in gaps], later.parts(store, files)
    # The last run lacks the click caps, and the minutes whose rules have changed since they began.
    since = load_counts(store, runs[-1], fold, closed_until, schedule) if runs else closed_until
    uncounted = [Selection(Minutes(closed_until, since), 0, sealed)] if since > closed_until else []
    if runs and since < END_OF_TIME and caps_clicks(schedule):
        clicks = Selection(Minutes(since, END_OF_TIME), 0, sealed, only_clicks=True)
        parts = clicks.parts(store, files)
        prime_parts(fold.counter, clicks, wanted(parts), schedule, verdicts(clicks, parts))
    for selection in *uncounted, Selection(Minutes(closed_until, END_OF_TIME), sealed):
        if parts := selection.parts(store, files):
            _count(fold, selection, wanted(parts), schedule, verdicts(selection, parts))
    # An archived late record is already counted, so its echoes are saved like any other duplicate.
    for (ref, selection), parts in zip(gaps, gap_parts, strict=True):
        fold.ids.expect(ref.file.rows)
        _remember(fold, selection, wanted(parts), ref.until - 1)
    fold.ids.expect(max(sum(part.group.rows for part in later_parts), runs[-1].file.rows if runs else 0))
    _remember(fold, later, wanted(later_parts), None)


def _count(fold: Fold, selection: Selection, parts: Iterable[Part], schedule: Schedule, verdicts: Verdicts) -> None:
    """Whole row groups at a time, as a replay does, so that a rule judges each distinct value once."""
    table = count_parts(fold.counter, selection, parts, schedule, verdicts)[0].to_table(fold.table(0, 0).schema)
    for start in range(0, len(table), SLICE_ROWS):
        fold.counter.load(table.slice(start, SLICE_ROWS))


def _remember(fold: Fold, selection: Selection, parts: Iterable[Part], generation: int | None) -> None:
    for reading in filter(len, map(selection.open, parts)):
        keys = id_keys(events := reading.events(), fold.settings.salt)
        for start in range(0, len(keys), SLICE_ROWS):
            some = slice(start, start + SLICE_ROWS)
            fold.ids.restore(keys[some], events.minute[some], None, generation)


def adopt_runs(store: FileStore, fold: Fold, runs: Iterable[RunRef]) -> list[RunRef]:
    """Gives the fold the runs that it lacks. Returns those of which this node has no sound copy."""
    missing, anew = [], not fold.ids.runs
    for ref in runs:
        if fold.ids.lacks(ref.since, ref.file.end):
            if run := open_run(store, ref, fold.ids.runs, lean=anew and fold.ids.is_old(ref.until)):
                fold.ids.adopt(run)
            else:
                missing.append(ref)
    return missing
