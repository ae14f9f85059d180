"""Which logs a gateway sends each partition's events to. A wrong guess costs a detour, and never a count."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from kestrel import limits
from kestrel.cluster import layouts
from kestrel.cluster.layouts import AskLayout, Layout
from kestrel.cluster.leaders import Leaders
from kestrel.cluster.view import ClusterView
from kestrel.counting.batches import unpacked_size
from kestrel.counting.columns import Columns, pack_selected
from kestrel.counting.decode import Chunk
from kestrel.counting.routing import Logs, share_indexes
from kestrel.counting.text import Mask
from kestrel.errors import KestrelError
from kestrel.ingest.dispatch import Dispatcher, PartitionBatch
from kestrel.partition.submit import MOVED, Outcome, Result
from kestrel.timeline.stripes import home_of, is_stripe

ASK_EVERY_S, ASK_S = 0.05, 0.5


class Gateway(Protocol):
    dispatcher: Dispatcher

    def now(self) -> float: ...

    def send_pieces(self, batches: list[PartitionBatch]) -> None: ...


class Spreading:
    """It follows the published layouts. After a refusal it asks the home too, since the metadata store may be down.

    Impressions that reach a log after a resize has stopped it are cut again, and go on to the new logs.
    """

    def __init__(self, view: ClusterView, leaders: Leaders) -> None:
        self._view, self._leaders = view, leaders
        self._layouts = [Layout()] * view.settings.partitions
        self._logs = Logs(len(self._layouts), {})
        self._asking: dict[int, asyncio.Task[None]] = {}
        self._moved = defaultdict[int, dict[PartitionBatch, Result]](dict)
        """By home, the batches that wait until this gateway knows the new logs."""

    def serve(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._view.on_change(self._follow_view)
        self._follow_view()

    def logs(self) -> Logs:
        return self._logs

    def take_refused(self, batch: PartitionBatch, result: Result) -> bool:
        """Returns whether it takes the batch. It then has the owner divide it, or settle it after all."""
        home = home_of(log := batch.chunk.partition)
        if self._moved[home].pop(batch, None):
            return False
        if (result.reason == MOVED or (is_stripe(log) and result.status != "done")) and home not in self._asking:
            self._asking[home] = asyncio.create_task(self._ask(home))
        if result.reason != MOVED:
            return False
        if log in self._destinations(home):
            self._moved[home][batch] = result
        else:
            self._send_on(batch, result)
        return True

    def _destinations(self, home: int) -> tuple[int, ...]:
        return self._layouts[home].destinations or (home,)

    def _send_on(self, batch: PartitionBatch, result: Result) -> None:
        """A home has saved the clicks, and refused the rest."""
        chunk, owner = batch.chunk, batch.owner
        outcomes = np.frombuffer(result.outcomes or bytes([Outcome.REFUSED]) * chunk.count, np.uint8)
        events = Columns.from_rows(chunk.rows)
        stay = events.click | (outcomes != Outcome.REFUSED)
        chunks = list(_cut(chunk, events, ~stay, self._destinations(home_of(chunk.partition))))
        rest = replace(chunk, rows=b"", count=int(stay.sum()), places=chunk.ordinals[stay].tobytes())
        rest = replace(rest, size=max(0, chunk.size - sum(each.size for each in chunks)))
        answered, *moved = owner.divide(batch, rest, *chunks)
        for each in answered, *moved:
            each.number, each.offered_at, each.maybe_written = batch.number, batch.offered_at, batch.maybe_written
        self._gateway.dispatcher.offer_moved(moved, self._gateway.now())
        owner.settle(answered, replace(result, status="done", outcomes=outcomes[stay].tobytes(), reason=""), "leader")

    async def _ask(self, home: int) -> None:
        moved = self._moved[home]
        while True:
            earlier = list(moved)
            with contextlib.suppress(KestrelError):
                self._learn(home, await self._leaders.call(home, AskLayout(home), Layout, ASK_S))
            due_before = self._gateway.now() - limits.INGEST_DEADLINE_S + ASK_S
            for batch in earlier:
                if batch in moved and (batch.offered_at < due_before or not self._layouts[home].draining):
                    batch.owner.settle(batch, moved[batch], "moved")
                    self._gateway.send_pieces([])
            await asyncio.sleep(ASK_EVERY_S)
            if not moved:
                break
        del self._asking[home]

    def _follow_view(self) -> None:
        for home in range(len(self._layouts)):
            self._learn(home, layouts.read(self._view.documents, home))

    def _learn(self, home: int, layout: Layout) -> None:
        if layout.version <= self._layouts[home].version:
            return
        old, self._layouts[home] = self._destinations(home), layout
        if old != self._destinations(home):
            self._logs = Logs(len(self._layouts), dict(enumerate(each.destinations for each in self._layouts)))
            self._gateway.dispatcher.replace_logs(old, self._destinations(home))
            if moved := dict(self._moved[home]):
                self._moved[home].clear()
                for batch, result in moved.items():
                    self._send_on(batch, result)
                self._gateway.send_pieces([])


def _cut(chunk: Chunk, events: Columns, some: Mask, logs: Sequence[int]) -> Iterator[Chunk]:
    indexes = share_indexes(events.text("id"), len(logs))
    for index, log in enumerate(logs):
        if (own := some & (indexes == index)).any():
            rows, times, places = pack_selected(events, own), events.time[own], chunk.ordinals[own].tobytes()
            yield Chunk(log, rows, unpacked_size(rows), len(times), int(times.min()), int(times.max()), places)
