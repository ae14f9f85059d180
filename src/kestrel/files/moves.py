"""A leader offers its archives on crowded disks to the coordinator, which says where they go."""

from __future__ import annotations

import time
from typing import TYPE_CHECKING

from kestrel.files import placement
from kestrel.files.catalog import Catalog
from kestrel.files.host import Host
from kestrel.files.offloading import is_final
from kestrel.files.placement import Move, Offer
from kestrel.files.slices import in_slices
from kestrel.files.targets import Targets
from kestrel.limits import MIB
from kestrel.log.route import COPIES
from kestrel.timeline.files import FileRef

if TYPE_CHECKING:
    from kestrel.partition.home import Home

MOVES_AT_ONCE = 8
LEAST_BYTES = 256 * MIB
"""A partition with less asks nothing."""
GIVE_UP_S = 900.0


class Mover:
    def __init__(self, node: Host, partition: Home, catalog: Catalog, targets: Targets) -> None:
        self._node, self._partition, self._catalog, self._targets = node, partition, catalog, targets
        self._crowded: list[str] = []
        self._began: dict[str, float] = {}

    async def review(self) -> None:
        moves = self._targets.moves
        for name in [name for name, move in moves.items() if self._is_over(move)]:
            del moves[name], self._began[name]
            self._catalog.changed[name] = None
        room = MOVES_AT_ONCE - len(moves)
        if not room or self._partition.timeline.table.size() < LEAST_BYTES:
            return
        offers = {offer.name: offer for node in self._crowded[:room] for offer in await self._offers_of(node, room)}
        ordered = sorted(offers.values(), key=lambda offer: offer.is_recent)
        self._crowded, chosen = await self._node.control.moves(list(self._catalog.holders), ordered, room)
        for move in chosen:
            moves[move.name], self._began[move.name] = move, time.monotonic()
            self._catalog.changed[move.name] = None

    def _is_over(self, move: Move) -> bool:
        ref = self._catalog.files.get(move.name)
        return not (ref and self._targets.is_under_way(ref)) or time.monotonic() > self._began[move.name] + GIVE_UP_S

    async def _offers_of(self, node: str, most: int) -> list[Offer]:
        """Roughly the oldest."""
        files, holder, timeline = self._catalog.files, self._catalog.holders.get(node), self._partition.timeline
        found: list[FileRef] = []
        async for names in in_slices(list(holder.names) if holder else []):
            found += (ref for name in names if (ref := files.get(name)) and self._may_move(ref))
            if len(found) >= most:
                break
        found.sort(key=lambda ref: ref.end)
        return [Offer(ref.name, ref.size, ref.holders, ref.end > timeline.exact_until) for ref in found[:most]]

    def _may_move(self, ref: FileRef) -> bool:
        """Compaction is done with it, no new fold would read it, and nothing else is moving it."""
        if ref.kind != "archive" or len(ref.holders) != COPIES or ref.name in self._targets.moves:
            return False
        timeline = self._partition.timeline
        is_merged = is_final(ref) or ref.end <= placement.cold_until(timeline.exact_until)
        is_sealed = ref.end <= timeline.exact_until or ref.last <= timeline.unsealed(ref.share)[0]
        return is_merged and is_sealed and self._targets.is_free(ref) and ref.name not in timeline.absent
