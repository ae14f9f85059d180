"""Which of an advertiser's exact minutes have changed since an invoice, and why. It runs in a worker."""

from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from msgspec import Struct

from kestrel import limits
from kestrel.billing.books import Cause, Invoice, Period
from kestrel.billing.caps import OWN
from kestrel.settings import MINUTE_MS
from kestrel.timeline.absences import Range
from kestrel.timeline.records import Restatement
from kestrel.timeline.timeline import Timeline

LateRecords = Callable[[Period, int], Mapping[str, int] | None]
"""By campaign, the events of some minutes that came after a position. None if their records are gone."""


class Replayed(Struct, frozen=True):
    """The minutes in which one replay changed an advertiser's counts."""

    epoch: int
    campaigns: Mapping[str, tuple[Range, ...]] = {}
    others: tuple[Range, ...] = ()
    """Where any campaign that is not listed may have changed."""

    @classmethod
    def of(cls, epoch: int, restated: Restatement, advertiser: str) -> "Replayed":
        if advertiser not in restated.counts:
            return cls(epoch)
        listed = restated.minutes.get(advertiser, {})
        is_whole = listed and advertiser not in restated.abridged
        return cls(epoch, listed, () if is_whole else ((restated.start, restated.end),))

    def touches(self, owner: str, minutes: Period) -> bool:
        ranges = (self.others, *self.campaigns.values()) if owner == OWN else (self.campaigns.get(owner, self.others),)
        return any(start < minutes[1] and minutes[0] < end for own in ranges for start, end in own)


def replays_of(timeline: Timeline, advertiser: str) -> list[Replayed]:
    """All that the timeline remembers, in the order in which they switched."""
    return [Replayed.of(epoch, restated, advertiser) for epoch, restated in timeline.restated.items()]


class Changes(NamedTuple):
    timeline: Timeline
    replays: list[Replayed]
    late: LateRecords

    def was_replayed(self, since: Invoice, owner: str, minutes: Period) -> bool | None:
        """Whether a replay has changed the owner's counts in any of the minutes. None if one may be forgotten."""
        if self.timeline.switched <= since.position:
            return False
        epochs = [each.epoch for each in self.replays]
        known = epochs.index(since.last_restated) + 1 if since.last_restated in epochs else 0
        if any(each.touches(owner, minutes) for each in self.replays[known:]):
            return True
        is_old = since.issued_at // MINUTE_MS < self.timeline.counts_floor
        return None if is_old or (not known and len(epochs) >= limits.RESTATEMENTS) else False

    def why(
        self, since: Invoice, owner: str, minutes: Period, stated: set[Cause], uninvoiced: Iterable[Period]
    ) -> set[Cause]:
        """The causes of a change in the owner's counts. Whatever no replay has done, late events have.

        `stated` are those that adjustments give for the invoiced minutes. Of the others, `uninvoiced` have traffic.
        """
        if (replayed := self.was_replayed(since, owner, minutes)) is False:
            return {"amendment"}
        causes: set[Cause] = {*stated, "epoch"} if replayed else {*stated}
        if "amendment" not in causes and any(self._had_late(since, owner, each) for each in uninvoiced):
            causes.add("amendment")
        return causes or {"amendment", "epoch"}

    def _had_late(self, since: Invoice, owner: str, minutes: Period) -> bool:
        start = max(minutes[0], self.timeline.floor)
        found = self.late((start, minutes[1]), since.position) if start < minutes[1] else None
        return bool(found and (owner == OWN or owner in found))
