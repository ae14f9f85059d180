"""Takes the snapshots that keep a sheet up to date. Pure."""

from __future__ import annotations

import struct
from collections.abc import Iterator

from msgspec.structs import replace

from kestrel.billing import balances
from kestrel.billing.books import View
from kestrel.billing.money import BUDGETS_KEY, RATES_KEY
from kestrel.billing.spend.messages import (
    KNOWN_MINUTES,
    Live,
    Snapshot,
)
from kestrel.billing.spend.sheet import Written
from kestrel.billing.spend.unsent import Changed, Unsent
from kestrel.counting.cells import Cells
from kestrel.counting.fold import Fold
from kestrel.counting.spaces import CAMPAIGNS, Space
from kestrel.fastpath.state import State
from kestrel.serving.render import Watermark
from kestrel.settings import DAY_MINUTES, END_OF_TIME, MINUTE_MS
from kestrel.timeline.files import visible
from kestrel.timeline.timeline import Timeline

_ADVERTISERS_IN_TURN = 1000
_NO_CELLS = Cells(b"", b"")


class Look:
    """Brings a sheet up to one watermark. That may take several snapshots, since each changes the allowances."""

    def __init__(self, state: State, fold: Fold, mark: Watermark, before: Look | None) -> None:
        self.mark, self.definition, self._state, self._fold = mark, state.timeline.in_force.definition, state, fold
        self.version: tuple[int, int] | None = before.version if before else None
        """The sheet, and its update."""
        self.position: int = before.position if before else 0
        """The log position of the books and blocks that the sheet has."""
        self.unsent: Unsent = before.unsent if before else Unsent()
        self.is_behind: bool = before.is_behind if before else False
        self._quiet: Snapshot | None = before._quiet if before else None
        """A snapshot that would tell the sheet nothing."""
        changed = state.feed.folded(before.mark.position if before else 0, state.timeline, fold, END_OF_TIME, None)
        self._is_afresh = before is None or changed is None
        """After a recount or a rebuild, nothing of the fold's last counts need hold."""
        self.unsent.forget(END_OF_TIME if self._is_afresh else state.timeline.exact_until)
        if changed and before:
            self.unsent.note(fold.counter.tallies, changed)

    def copy(self, changed: Changed) -> Iterator[Live]:
        return copy_live(self._fold, None if self._is_afresh else changed)

    def snapshot(self, live: list[Live]) -> Snapshot:
        """After `copy`, so that its blocks have any minute that the fold has dropped meanwhile."""
        snapshot = snapshot_of(self._state.timeline, self.mark.time // MINUTE_MS, live, self.version, self.position)
        return replace(snapshot, live_from=END_OF_TIME) if self._is_afresh else snapshot

    def is_news(self, snapshot: Snapshot) -> bool:
        return self._is_afresh or self.is_behind or replace(snapshot, follows=None, position=0) != self._quiet

    def note_update(self, snapshot: Snapshot, written: Written) -> None:
        self.version, self.is_behind = written.version, written.is_behind
        self.position, self._is_afresh = snapshot.position, False
        self._quiet = replace(snapshot, follows=None, position=0, books=[], live=[])
        if written.allowances:
            self.unsent.allow(written.allowances)


def has_any_budgets(timeline: Timeline) -> bool:
    return any(BUDGETS_KEY in books.entries for books in timeline.books.values())


def rated_advertisers(timeline: Timeline, changed_after: int = 0) -> list[str]:
    return [
        name for name, books in timeline.books.items() if books.version > changed_after and RATES_KEY in books.entries
    ]


def copy_live(fold: Fold, changed: Changed | None) -> Iterator[Live]:
    """The provisional counts of those advertisers in each minute, or else of all, in pieces."""
    if changed is None:
        changed = {minute: names for minute, _, names in fold.changed()}
    for minute, names in changed.items():
        for at in range(0, len(names), _ADVERTISERS_IN_TURN):
            some = names[at : at + _ADVERTISERS_IN_TURN]
            if fold.counter.tallies.has_types():
                rows = [fold.counter.tallies.rows(name, minute, minute + 1).get(minute, {}) for name in some]
                for space in {CAMPAIGNS}.union(*rows):
                    yield _joined(minute, some, [each.get(space, _NO_CELLS) for each in rows], space)
            else:
                yield _joined(
                    minute, some, [fold.cells(name, minute, minute + 1).get(minute, _NO_CELLS) for name in some]
                )


def _joined(minute: int, advertisers: list[str], found: list[Cells], space: Space = CAMPAIGNS) -> Live:
    cells = Cells(b"".join(each.names for each in found), b"".join(each.counts for each in found), space.code)
    cell_bytes = struct.calcsize(4 * space.code)
    return Live(minute, advertisers, [len(each.counts) // cell_bytes for each in found], cells, space)


def snapshot_of(
    timeline: Timeline, now: int, live: list[Live], follows: tuple[int, int] | None, position: int
) -> Snapshot:
    """With the books that have changed since the position."""
    # From a UTC midnight, or the oldest block would be cut anew, and read again by the minute, in every minute.
    # Windows that are still open use budgets however old they are, so the sheet must have them when they turn exact.
    end = timeline.exact_until
    oldest = min(now - KNOWN_MINUTES, end or timeline.settings.closed_until(timeline.time))
    start = max(timeline.counts_floor, oldest // DAY_MINUTES * DAY_MINUTES)
    shown = visible(timeline.campaign_blocks(start, end), timeline.schedule, start, end) if start < end else []
    volumes = timeline.select("books")
    absent = {volume for volume in volumes if not timeline.holds([volume.name])}
    rated = rated_advertisers(timeline, 0) if absent else ()
    unpriced = frozenset(name for name in rated if absent.intersection(View.of(timeline, name).volumes))
    changed = [name for name in rated_advertisers(timeline, position) if name not in unpriced]
    snapshot = Snapshot(
        follows=follows,
        minute=now,
        unreadable=[(0, timeline.counts_floor), *timeline.uncounted(), *timeline.incomplete],
        books=[View(name, 0, dict(timeline.books[name].entries), []) for name in changed],
        volumes=[volume for volume in volumes if volume not in absent],
        unpriced=unpriced,
        blocks=[(block, (max(low, block.start), min(high, block.end))) for block, (low, high) in shown],
        live=[each for each in live if each.minute >= end],
        live_from=end,
        emptied=timeline.select("emptied", start, end) if start < end else [],
        position=timeline.position,
        start=start,
    )
    if not has_any_budgets(timeline):
        return snapshot
    return replace(
        snapshot,
        history=balances.History.of(timeline),
        uncounted=balances.uncounted(timeline),
        incomplete=[*timeline.incomplete],
        unread_budgets=[name for name in unpriced if BUDGETS_KEY in timeline.books[name].entries],
    )
