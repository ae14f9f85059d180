"""Seeds history through the late path, oldest first and as fast as the cluster takes it."""

import asyncio
import math
import time

import numpy as np
from msgspec import Struct

from kestrel.bench.api import Api
from kestrel.bench.events import EventSource, Shape, tag_of
from kestrel.bench.ledger import Ledger, LedgerWriter, Span
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Access, Lane
from kestrel.bench.processes import say
from kestrel.bench.receipts import Receipts
from kestrel.bench.sender import Outcome, Post, Sender
from kestrel.errors import Unavailable
from kestrel.settings import MINUTE_MS

_BATCH_BYTES = 3_000_000
_IN_FLIGHT = 3
_BY_MINUTE = 60
_PATIENCE_S = 600.0
_REPORT_S = 15.0


class History(Struct, frozen=True):
    shape: Shape
    seed: int
    events: int
    start: int
    end: int

    def spans(self) -> list[Span]:
        """Ninety days by minute are 1.5 billion windows to fetch, so all but the last hour is compared by day."""
        tag, split = tag_of(self.seed), max(self.start, self.end - _BY_MINUTE)
        spans = (Span(tag, self.start, split, "day"), Span(tag, split, self.end))
        return [span for span in spans if span.start < span.end]


class _Progress:
    def __init__(self, receipts: Receipts) -> None:
        self.events = 0
        self.moved = asyncio.Event()
        self._receipts = receipts

    def answered(self, batch: Post, outcome: Outcome, now: float) -> None:
        if outcome.receipt:
            self._receipts.add(outcome.receipt, now, timed=False)
        if done := outcome.saved + len(outcome.pending):
            self.events += done
            self.moved.set()

    def abandoned(self, batch: Post) -> None:
        raise Unavailable("history is never given up")

    async def wait(self, sender: Sender, unfinished: int) -> None:
        while sender.unfinished > unfinished:
            self.moved.clear()
            await asyncio.wait_for(self.moved.wait(), _PATIENCE_S)


async def seed_lane(history: History, lane: Lane, access: Access) -> tuple[Measures, list[Ledger]]:
    measures = Measures()
    async with Api(access, lane.number) as api, asyncio.TaskGroup() as tasks:
        receipts = Receipts(api, measures)
        progress = _Progress(receipts)
        first = lane.number * _IN_FLIGHT
        sender = Sender(access, range(first, first + _IN_FLIGHT), math.inf, progress, measures)
        sending = tasks.create_task(sender.run())
        try:
            ledgers = await _send(history, lane, sender, progress)
            await asyncio.wait_for(receipts.drain(), _PATIENCE_S)
        except TimeoutError:
            cause = measures.failures[0] if measures.failures else "see `kestrel status`"
            raise Unavailable(f"the cluster saved no history for {_PATIENCE_S:.0f} s: {cause}") from None
        sending.cancel()
    return measures, ledgers


async def _send(history: History, lane: Lane, sender: Sender, progress: _Progress) -> list[Ledger]:
    source = EventSource(history.shape, history.seed, lane.number, lane.total, phase=2)
    tallies = [LedgerWriter(span, history.shape.advertisers) for span in history.spans()]
    size = max(1, _BATCH_BYTES // (400 + history.shape.extra_bytes))
    spacing = (history.end - history.start) * MINUTE_MS / history.events
    began = reported = time.time()
    for chunk in lane.share(math.ceil(history.events / size)):
        serials = np.arange(chunk * size, min((chunk + 1) * size, history.events))
        events = source.draw(history.start * MINUTE_MS + (serials * spacing).astype(np.int64))
        for tally in tallies:
            tally.settle(int(events.time[0]) // MINUTE_MS)
            tally.add(events)
        batch = Post(events, source.render(events), range(len(events)), time.time())
        await progress.wait(sender, (_IN_FLIGHT - 1) * size)
        # With a distant --start-at, the end of the history has not happened yet.
        await asyncio.sleep(max(0.0, events.time[-1] / 1000 - time.time()))
        sender.submit(batch)
        if lane.number == 0 and time.time() - reported > _REPORT_S:
            reported, sent = time.time(), progress.events * lane.total
            say(f"history: {sent / history.events:.0%}, {sent / (reported - began):,.0f} events/s")
    await progress.wait(sender, 0)
    return [tally.finish() for tally in tallies]
