"""Holds a cut of retention that a log must repeat after an accepted loss, where no journal gives its rates back."""

from __future__ import annotations

from typing import TYPE_CHECKING

from kestrel.backup.host import Host
from kestrel.cluster import changes, holds, restore

if TYPE_CHECKING:
    from kestrel.partition.home import Home

_CAUSE = (
    "it has lost records, and must repeat a cut of retention. "
    "That would delete the counts of any advertiser whose first rates were lost"
)


async def hold_repeated_cut(node: Host, partition: Home) -> None:
    """Call it before anything expires. It looks once after each loss, so that it holds no later cut."""
    view, timeline, lost_until = node.view, partition.timeline, partition.lost_until
    if node.config.archive or view.level < 8 or await holds.has_reviewed_cut(view, partition.number, lost_until):
        return
    floor = change.counts_floor if (change := changes.newest(view.documents)) else 0
    drops_counts = timeline.counts_floor < floor and timeline.select("block", timeline.counts_floor, floor)
    if drops_counts and not restore.is_unconfirmed(view):
        await holds.place(view, partition.number, f"cut until {lost_until}", _CAUSE)
    await holds.note_cut_reviewed(view, partition.number, lost_until)
