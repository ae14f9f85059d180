"""What a leader knows of the nodes, and so where each of its partition's files belongs."""

from __future__ import annotations

import time
from collections.abc import Iterable
from typing import TYPE_CHECKING

from kestrel.files import placement
from kestrel.files.catalog import Catalog
from kestrel.files.drafts import is_draft, needs_copies
from kestrel.files.host import Host
from kestrel.files.offloading import is_final
from kestrel.files.placement import Move
from kestrel.files.slices import summaries
from kestrel.log.route import COPIES, Route
from kestrel.settings import END_OF_TIME
from kestrel.timeline.files import FileRef

if TYPE_CHECKING:
    from kestrel.partition.home import Home

SETTLE_S = 120.0
"""A new archive of an old day stays with the replicas this long, because compaction will probably merge it."""


class Targets:
    """Each method that learns something returns whether any file's targets may have changed."""

    def __init__(self, node: Host, partition: Home, catalog: Catalog) -> None:
        self._node, self._partition, self._catalog = node, partition, catalog
        self.replicas: tuple[str, ...] = ()
        self.gone: set[str] = set()
        self.down: set[str] = set()
        self.refusing: set[str] = set()
        """Those whose last attempt to take files failed."""
        self.moves: dict[str, Move] = {}
        """By file, for the sake of free space."""
        self._draining: set[str] = set()
        self._stripes: dict[int | None, tuple[str, ...]] = {}
        """The replicas of each open stripe."""
        self._homes: dict[int, tuple[str, ...]] = {}
        self._offered: dict[int, tuple[str, ...]] = {}
        self._tentative: set[int] = set()
        """The periods whose offers all came while a holder was down. Their homes take only files that have to move."""

    def of(self, ref: FileRef) -> tuple[str, ...]:
        if ref.bucket:
            return ()
        if self.stays_draft(ref):
            return ref.holders
        period = placement.cold_period(ref, self._partition.timeline.exact_until)
        published = self._catalog.published.get(ref.name)
        if self.is_under_way(ref):
            move = self.moves[ref.name]
            preferred = (*(name for name in ref.holders if name != move.giver), move.taker)
        elif period is not None and (published is None or time.monotonic() >= published + SETTLE_S):
            # Without homes, as while the coordinator is down, a cold file stays where it is.
            unfit = self._draining
            if len(ref.holders) < COPIES or not self.gone.isdisjoint(ref.holders):
                unfit = unfit | self.refusing.difference(ref.holders)
            elif period in self._tentative and self._draining.isdisjoint(ref.holders):
                unfit = set(self._homes[period])
            homes = (name for name in self._homes.get(period, ()) if name not in unfit)
            preferred = (*homes, *self._in_place(ref))
        elif self._follows_log(ref):
            preferred = self.keepers(ref)
        else:
            preferred = self._in_place(ref)  # Neither a resize nor a new replica moves history.
        return placement.targets(preferred, self.gone, self._node.view.machine_of)

    def is_free(self, ref: FileRef) -> bool:
        """Whether the archive stays with its holders, wherever those are, since no log or history node claims it."""
        period = placement.cold_period(ref, self._partition.timeline.exact_until)
        is_claimed = self._follows_log(ref) if period is None else bool(self._homes.get(period))
        return not is_claimed and set(self.of(ref)) == set(ref.holders)

    def is_under_way(self, ref: FileRef) -> bool:
        """Whether its move goes on. Trouble with any node that it concerns ends it, so that repairs come first."""
        if (move := self.moves.get(ref.name)) is None or move.giver not in ref.holders:
            return False
        nodes = {*ref.holders, move.taker}
        return len(nodes) == COPIES + 1 and all(map(nodes.isdisjoint, (self.gone, self.down, self._draining)))

    @property
    def is_draining(self) -> bool:
        """Whether any node that holds the partition's files is being drained."""
        return not self._draining.isdisjoint(self._catalog.holders)

    def stays_draft(self, ref: FileRef) -> bool:
        timeline = self._partition.timeline
        return is_draft(timeline, ref) and not needs_copies(timeline, ref) and ref.holders[0] not in self._draining

    def keepers(self, ref: FileRef) -> tuple[str, ...]:
        """The replicas of the log that works on the file."""
        return self._stripes.get(self._partition.timeline.spread.keeper_of(ref.share), self.replicas)

    def all_replicas(self) -> set[str]:
        return set(self.replicas).union(*self._stripes.values())

    def may_include(self, name: str) -> bool:
        is_home = any(name in homes for homes in self._homes.values())
        is_home |= any(name == move.taker for move in self.moves.values())
        leaving = name in self._draining or name in self.gone or name in self.down
        return name in self.all_replicas() or (is_home and not leaving)

    def follow(self, route: Route, of_stripes: Iterable[Route]) -> bool:
        stripes: dict[int | None, tuple[str, ...]] = {each.partition: tuple(sorted(each.nodes)) for each in of_stripes}
        if changed := set(route.nodes) != set(self.replicas) or stripes != self._stripes:
            self.replicas, self._stripes = route.nodes, stripes
        return changed

    def hear_from(self, name: str) -> bool:
        was_gone = name in self.gone
        self.gone, self.down = self.gone - {name}, self.down - {name}
        return was_gone

    async def ask_health(self) -> bool:
        homes = (name for names in self._homes.values() for name in names)
        names = {*self._catalog.holders, *self.all_replicas(), *homes, *(move.taker for move in self.moves.values())}
        health = await self._node.control.health(sorted(names))
        before = self.gone, self._draining
        self.gone, self._draining, self.down = (
            {name for name in health if health[name] == state} for state in ("gone", "draining", "down")
        )
        return before != (self.gone, self._draining)

    async def ask_homes(self, staying: bool) -> bool:
        """Files that are not `staying` are about to go to the bucket, and are not worth moving first."""
        table, until = self._partition.timeline.table, placement.cold_until(self._partition.timeline.exact_until)
        days = await summaries(table, _periods_on_disks, "archive", "incoming") if staying else ()
        cold = sorted({period for periods in days for period, end in periods.items() if end <= until})
        offered = await self._node.control.homes(self._partition.number, cold) if cold else {}
        before, leaving = (self._homes, self._tentative), self.gone | self._draining
        firm = {period: names for period, names in self._homes.items() if period not in self._tentative}
        self._homes = {
            period: placement.homes(firm.get(period, ()), self._offered.get(period, ()), names, self.down, leaving)
            for period, names in offered.items()
        }
        self._offered, self._tentative = offered, offered.keys() - firm.keys() if self.down else set()
        return before != (self._homes, self._tentative)

    def _follows_log(self, ref: FileRef) -> bool:
        """Full archives don't, except those from which a home's new replica would build its fold."""
        timeline, spread = self._partition.timeline, self._partition.timeline.spread
        is_full = ref.kind == "archive" and is_final(ref)
        if ref.share is None:
            return not is_full or ref.end > timeline.settings.dedup_start(timeline.exact_until)
        return not is_full and ref.first > spread.opened and spread.keeper_of(ref.share) in self._stripes

    def _in_place(self, ref: FileRef) -> tuple[str, ...]:
        """The holders that stay, and then nodes to fill their gaps."""
        staying = [name for name in ref.holders if name not in self._draining and name not in self.gone]
        return placement.zones_first(staying, self.keepers(ref), self._node.view.zone_of)


def _periods_on_disks(files: Iterable[FileRef]) -> dict[int, int]:
    """Those with which the files will move to history nodes, each with its files' earliest end."""
    ends: dict[int, int] = {}
    for ref in files:
        if not ref.bucket and (period := placement.cold_period(ref, END_OF_TIME)) is not None:
            ends[period] = min(ref.end, ends.get(period, ref.end))
    return ends
