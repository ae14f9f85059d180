"""Finds what gives an adjustment its causes: a billed period's late events, new sums and new rules. For a worker."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cache

import pyarrow.compute as pc

from kestrel.archive.minutes import Minutes
from kestrel.archive.scan import Selection
from kestrel.billing.books import Epochs, Period, View, epoch_key
from kestrel.billing.changes import LateRecords
from kestrel.billing.charges import LateEvents
from kestrel.billing.stored import decode
from kestrel.counting.epoch import LISTS, Epoch, Schedule, Summed
from kestrel.counting.schedule import piece_ranges
from kestrel.counting.versions import duplicates_version
from kestrel.errors import KestrelError
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline


class NeedsArchives(KestrelError):
    """Few invoices do, and the list of archives and the rules are long, so a job gets them only when it asks."""


def duplicates_versions(epoch: Epoch) -> set[int]:
    return {duplicates_version(piece.definition) for _, piece in epoch.pieces()}


def late_records(
    store: FileStore, timeline: Timeline, archives: Sequence[FileRef] | None, advertiser: str
) -> LateRecords:
    @cache
    def count(period: Period, after: int) -> Mapping[str, int] | None:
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


def late_events(store: FileStore, records: LateRecords, shared: View, scheduled: Mapping[int, set[int]]) -> LateEvents:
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
        return None if len(ideas) == 1 and None not in ideas else records(period, after)

    return count


class EpochChanges:
    """Compares the epochs under which a period was billed, or is counted now."""

    def __init__(self, store: FileStore, outline: Schedule, shared: View, rules: Mapping[int, Epoch] | None) -> None:
        @cache
        def pinned(number: int) -> Epoch | None:
            stored = shared.get(store, epoch_key(number))
            return decode(stored, Epoch) if stored else None

        self._outlined, self._rules, self._pinned = {epoch.number: epoch for _, epoch in outline}, rules, pinned

    def sums(self, name: str, earlier: Epochs, later: Epochs) -> set[tuple[Summed | None, Summed | None]]:
        """An epoch that is neither scheduled nor pinned may have summed anything, so it gets a field of its own."""

        def find(number: int) -> Epoch:
            return self._outlined.get(number) or self._pinned(number) or Epoch(number, sums={name: f"?{number}"})

        fields = ((old.sums.get(name), new.sums.get(name)) for old, new in _side_by_side(find, earlier, later))
        return {(old, new) for old, new in fields if old != new}

    def may_admit(self, name: str, first: Epochs, second: Epochs) -> bool:
        """An epoch that is neither scheduled nor pinned may have blocked anything, so it gets its own definition."""
        if (rules := self._rules) is None:
            raise NeedsArchives("whether an invoice must ask depends on the rules")

        def find(number: int) -> Epoch:
            return rules.get(number) or self._pinned(number) or Epoch(number, definition=-number)

        return not all(blocks_all_of(other, one, name) for one, other in _side_by_side(find, first, second))


def _side_by_side(find: Callable[[int], Epoch], first: Epochs, second: Epochs) -> Iterator[tuple[Epoch, Epoch]]:
    ones, others = ([(start, find(number)) for start, _, number in epochs] for epochs in (first, second))
    for since, until, _ in first:
        for start, end, one in piece_ranges(ones, since, until):
            for _, _, other in piece_ranges(others, start, end):
                yield one, other


def blocks_all_of(strict: Epoch, lax: Epoch, kind: str) -> bool:
    """Whether each event of a type that is invalid under `lax` surely is so under `strict`."""
    if strict.definition != lax.definition:
        return False
    if lax.needs_screening() and strict.number != lax.number and (strict.exempt or lax.exempt):
        return False
    if kind == "click" and (cap := lax.rules.max_clicks_per_user) is not None:
        # A click that is blocked leaves its place under the cap to another.
        lower = strict.rules.max_clicks_per_user
        if lower is None or lower > cap or not _has_filters_of(lax, strict):
            return False
    return _has_filters_of(strict, lax)


def _has_filters_of(strict: Epoch, lax: Epoch) -> bool:
    return (
        lax.rules.custom.items() <= strict.rules.custom.items()
        and all({*getattr(lax.rules, rule)} <= {*getattr(strict.rules, rule)} for rule in LISTS)
        and all(rule in strict.lists and strict.lists[rule].digest == each.digest for rule, each in lax.lists.items())
    )
