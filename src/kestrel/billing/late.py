"""Finds the late events and new sums of a period that was billed, which give an adjustment its causes. For a worker."""

from collections import Counter
from collections.abc import Mapping, Sequence
from functools import cache

import pyarrow.compute as pc

from kestrel.archive.minutes import Minutes
from kestrel.archive.scan import Selection
from kestrel.billing.books import Epochs, Period, View, epoch_key
from kestrel.billing.charges import LateEvents, SumChanges
from kestrel.billing.stored import decode
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.schedule import piece_ranges
from kestrel.counting.versions import duplicates_version
from kestrel.errors import KestrelError
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline


class NeedsArchives(KestrelError):
    """Few invoices do, and the list of archives is long, so a job gets it only when it asks."""


def duplicates_versions(epoch: Epoch) -> set[int]:
    return {duplicates_version(piece.definition) for _, piece in epoch.pieces()}


def late_events(
    store: FileStore,
    timeline: Timeline,
    archives: Sequence[FileRef] | None,
    advertiser: str,
    shared: View,
    scheduled: Mapping[int, set[int]],
) -> LateEvents:
    """`scheduled` has the `duplicates_versions` of the schedule's epochs. Those that were billed are in `shared`."""

    @cache
    def ideas_of_a_duplicate(number: int) -> set[int | None]:
        if number in scheduled:
            return {*scheduled[number]}
        pinned = shared.get(store, epoch_key(number))
        return {*duplicates_versions(decode(pinned, Epoch))} if pinned else {None}

    @cache
    def count(period: Period, after: int, epochs: Epochs) -> Mapping[str, int] | None:
        ideas = {idea for _, _, number in epochs for idea in ideas_of_a_duplicate(number)}
        if len(ideas) == 1 and None not in ideas:
            return None
        lost = (each.file for each in timeline.absent.values() if each.file.kind == "archive")
        if period[0] < timeline.floor or any(after < file.last and file.overlaps(*period) for file in lost):
            return None
        if archives is None:
            raise NeedsArchives("the causes of an adjustment depend on raw records")
        selection, found = Selection(Minutes(*period), after, timeline.archived, [advertiser]), Counter[str]()
        for part in selection.parts(store, archives):
            records = selection.read(part, ("campaign", "duplicate"))
            new = records["campaign"].filter(pc.invert(records["duplicate"]))
            found.update({each["values"]: each["counts"] for each in pc.value_counts(new).to_pylist()})
        return found

    return count


def sum_changes(store: FileStore, schedule: Schedule, shared: View) -> SumChanges:
    """An epoch that is neither scheduled nor pinned may have summed anything, so it gets a field of its own."""
    scheduled = {epoch.number: epoch for _, epoch in schedule}

    @cache
    def find(number: int) -> Epoch | None:
        if number in scheduled:
            return scheduled[number]
        pinned = shared.get(store, epoch_key(number))
        return decode(pinned, Epoch) if pinned else None

    def schedule_of(name: str, epochs: Epochs) -> Schedule:
        return [(start, find(number) or Epoch(number, sums={name: f"?{number}"})) for start, _, number in epochs]

    @cache
    def changes(name: str, earlier: Epochs, later: Epochs) -> set[tuple[str | None, str | None]]:
        before, after = schedule_of(name, earlier), schedule_of(name, later)
        return {
            (old.sums.get(name), new.sums.get(name))
            for first, until, _ in earlier
            for start, end, old in piece_ranges(before, first, until)
            for _, _, new in piece_ranges(after, start, end)
            if old.sums.get(name) != new.sums.get(name)
        }

    return changes
