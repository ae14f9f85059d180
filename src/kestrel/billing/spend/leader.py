"""The leader's side of spend. Each answer comes from a snapshot that was taken after its request arrived."""

from __future__ import annotations

import asyncio
import time
from collections import defaultdict
from typing import TYPE_CHECKING

import pyarrow as pa
from msgspec import Struct

from kestrel.billing.advertisers import with_rates
from kestrel.billing.books import View
from kestrel.billing.money import RATES_KEY
from kestrel.billing.relay import Outbox
from kestrel.billing.spend.messages import CURSOR_MINUTES, KNOWN_MINUTES, ListRated, Place, ReadSpend, Snapshot, Spend
from kestrel.billing.spend.sheet import Written, write_spend
from kestrel.errors import Expired, Unavailable
from kestrel.serving import source
from kestrel.serving.direct import REST_AFTER_COPY
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.render import Watermark
from kestrel.settings import MINUTE_MS
from kestrel.timeline.files import visible
from kestrel.timeline.timeline import Timeline

if TYPE_CHECKING:
    from kestrel.partition.partition import Partition


def install(node: Host, outbox: Outbox) -> None:
    trackers: defaultdict[int, Tracker] = defaultdict(lambda: Tracker(node, outbox))

    async def list_rated(request: ListRated) -> list[str]:
        partition = node.partitions.get(request.partition)
        return _rated(partition.timeline) if partition else []

    node.network.handle(ReadSpend, lambda request: trackers[request.partition].read(request))
    node.network.handle(ListRated, list_rated)


def _rated(timeline: Timeline, changed_after: int = 0) -> list[str]:
    return [
        name for name, books in timeline.books.items() if books.version > changed_after and RATES_KEY in books.entries
    ]


class Sent(Struct):
    """What a sheet was last told."""

    began: float
    mark: Watermark
    position: int
    digests: dict[int, int]
    """Of each provisional minute."""
    version: tuple[int, int] = (0, 0)


class Tracker:
    """Keeps one partition's sheet up to date. Requests that arrive during an update share the next one."""

    def __init__(self, node: Host, outbox: Outbox) -> None:
        self._node, self._outbox = node, outbox
        self._turn = asyncio.Lock()
        self._sent: Sent | None = None
        self._rest_until = 0.0

    async def read(self, request: ReadSpend) -> Spend:
        asked = time.monotonic()
        source.check_open(self._node)
        if request.advertiser is not None:
            await with_rates(self._node, request.partition, request.advertiser)
        async with self._turn:
            sent, written = await with_new_snapshots(lambda: self._write(request, asked))
        place = Place(*written.version, sent.position, sent.mark.time // MINUTE_MS)
        if (after := request.after) and (after.position > place.position or source.is_lost(after.position, sent.mark)):
            raise Expired(
                "the cursor comes from records that this cluster lacks; discard what it showed, and start again"
            )
        if after and after.minute < place.minute - CURSOR_MINUTES:
            raise Expired(
                f"the cursor is over {CURSOR_MINUTES // 60} hours old; discard what it showed, and start again"
            )
        document = self._outbox.offer(request.advertiser or "", written.advertisers)
        return Spend(sent.mark, sent.began - asked, place, document, written.unknown)

    async def _write(self, request: ReadSpend, asked: float) -> tuple[Sent, Written]:
        sent, self._sent = self._sent, None
        if (
            sent
            and sent.began > asked
            and (written := await self._node.workers.run("spend", write_spend, request, sent.version))
        ):
            self._sent = sent
            return sent, written
        for before in sent, None:
            partition, sent, snapshot = await self._take_snapshot(request.partition, before)
            files = [*snapshot.volumes, *(block for block, _ in snapshot.blocks)]
            if written := await read_files(self._node, partition, "spend", files, write_spend, request, snapshot):
                sent.version, self._sent = written.version, sent
                return sent, written
        raise Unavailable(f"the totals of partition {request.partition} were lost while they were being added up")

    async def _take_snapshot(self, number: int, before: Sent | None) -> tuple[Partition, Sent, Snapshot]:
        """One minute is copied in each turn of the loop. What changes meanwhile only makes the snapshot newer."""
        await asyncio.sleep(self._rest_until - time.monotonic())
        began, partition = time.monotonic(), await source.confirmed(self._node, number)
        mark, copying_s = source.watermark(partition), 0.0
        before = before if before and before.mark.lost == mark.lost else None
        live: dict[int, pa.Table | None] = {}
        digests = {}
        for minute, _, _ in source.fold_of(partition).changed(among=[]):
            fold, copying = source.fold_of(partition), time.monotonic()
            digests[minute] = fold.digest(minute, minute + 1)
            is_known = before and before.digests.get(minute) == digests[minute]
            live[minute] = None if is_known else fold.table(minute, minute + 1, dictionaries=True)
            copying_s += time.monotonic() - copying
            await asyncio.sleep(0)
        self._rest_until = began + (1 + REST_AFTER_COPY) * copying_s

        timeline, follows = partition.timeline, (before.version, before.position) if before else (None, 0)
        snapshot = snapshot_of(timeline, mark.time // MINUTE_MS, live, *follows)
        return partition, Sent(began, mark, timeline.position, digests), snapshot


def snapshot_of(
    timeline: Timeline, now: int, live: dict[int, pa.Table | None], follows: tuple[int, int] | None, position: int
) -> Snapshot:
    """With the books that have changed since the position."""
    start, end = max(timeline.floor, now - KNOWN_MINUTES), timeline.exact_until
    shown = visible(timeline.select("block", start, end), timeline.schedule, start, end) if start < end else []
    uncounted = [(each.uncounted_from, each.end) for each in timeline.absent.values() if each.hides(0, each.end)]
    return Snapshot(
        follows=follows,
        minute=now,
        unreadable=[(0, timeline.floor), *uncounted],
        books=[View(name, 0, dict(timeline.books[name].entries), []) for name in _rated(timeline, position)],
        volumes=timeline.select("books"),
        blocks=[(block, (max(low, block.start), min(high, block.end))) for block, (low, high) in shown],
        live={minute: table for minute, table in live.items() if minute >= end},
    )
