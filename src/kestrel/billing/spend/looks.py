"""Takes the snapshots that keep a sheet up to date. Pure."""

from __future__ import annotations

import struct
from collections.abc import Iterator

from msgspec import Struct
from msgspec.structs import replace

from kestrel.billing import balances
from kestrel.billing.books import View
from kestrel.billing.documents import Pieces
from kestrel.billing.money import BUDGETS_KEY, RATES_KEY
from kestrel.billing.spend.messages import (
    KNOWN_MINUTES,
    Live,
    Snapshot,
)
from kestrel.billing.spend.unsent import Changed, Unsent
from kestrel.counting.cells import Cells
from kestrel.counting.fold import Fold
from kestrel.counting.spaces import CAMPAIGNS, Space
from kestrel.fastpath.state import State
from kestrel.serving.render import Watermark
from kestrel.settings import DAY_MINUTES, END_OF_TIME
from kestrel.timeline.files import visible
from kestrel.timeline.timeline import Timeline

_ADVERTISERS_IN_TURN = 1000
_NO_CELLS = Cells(b"", b"")


class Sent(Struct):
    """What a sheet was last told."""

    began: float
    mark: Watermark
    position: int
    """That of the books and blocks, which are taken last."""
    definition: int
    setting: Snapshot
    """The snapshot, without what changes from one to the next while only events arrive."""
    unsent: Unsent
    version: tuple[int, int] = (0, 0)
    states: dict[tuple[int, int] | None, Pieces] = {}
    """The answers for the stream, by the version that the gateway had seen."""


class Look:
    """Takes one snapshot. `copy` gives `snapshot` and `setting` their values."""

    snapshot: Snapshot
    setting: Snapshot

    def __init__(self, state: State, fold: Fold, before: Sent | None, minute: int) -> None:
        self._state, self._fold, self._before, self._minute = state, fold, before, minute
        self.unsent = before.unsent if before else Unsent()
        self._live: list[Live] = []

    def copy(self, for_stream: bool) -> Iterator[None]:
        """The loop may do other work after each item."""
        state, before, unsent = self._state, self._before, self.unsent
        since = before.mark.position if before else 0
        changed = state.feed.folded(since, state.timeline, self._fold, END_OF_TIME, None)
        if before is None or changed is None:  # After a recount or a rebuild, nothing of the last counts need hold.
            unsent.forget()
            yield from self._copy(None)
            self.snapshot = replace(self.snapshot, live_from=END_OF_TIME)
            return
        unsent.note(self._fold.counter.tallies, changed, state.timeline.exact_until)
        if for_stream:
            yield from self._copy(unsent.take_urgent())
            # Allowances hold only for the prices, budgets, minute and exact counts that they were worked out from.
            if not self.snapshot.books and self.setting == before.setting:
                return
        yield from self._copy(unsent.take_all())

    def _copy(self, changed: Changed | None) -> Iterator[None]:
        for each in copy_live(self._fold, changed):
            self._live.append(each)
            yield
        follows = (self._before.version, self._before.position) if self._before else (None, 0)
        self.snapshot = snapshot_of(self._state.timeline, self._minute, self._live, *follows)
        self.setting = replace(self.snapshot, follows=None, position=0, books=[], live=[])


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
    start, end = max(timeline.counts_floor, (now - KNOWN_MINUTES) // DAY_MINUTES * DAY_MINUTES), timeline.exact_until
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
