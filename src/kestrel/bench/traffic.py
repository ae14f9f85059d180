"""One lane's open-loop schedule of requests, and the record of what became of them."""

import asyncio
import random
import time
from collections.abc import Iterator
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from kestrel.bench.events import SERVERS, Events, EventSource, Ints
from kestrel.bench.ledger import LedgerWriter
from kestrel.bench.measures import Measures
from kestrel.bench.plan import GATHER_S, Access, Lane, Plan, sleep_until
from kestrel.bench.probes import Probe, ProbeBoard
from kestrel.bench.receipts import Receipts
from kestrel.bench.sender import Outcome, Post, Sender

_BLOCK_EVENTS = 4000
"""Made at once: enough to be cheap, and few enough to hold up the loop for only 2 or 3 ms."""
_LONGEST_BLOCK_S = 0.1
_PROBES_PER_STREAM_S = 1.0
_MOST_PROBES = 0.05
_LARGEST_PROBES_PER_S = 20.0
"""Further ones for the largest advertiser, so that ten seconds have enough for a p99."""


class StepPost(Post):
    """It goes through the step's own senders."""

    __slots__ = ()


class Traffic:
    def __init__(
        self, plan: Plan, lane: Lane, access: Access, boards: list[ProbeBoard], receipts: Receipts, measures: Measures
    ) -> None:
        load = plan.load
        self._plan, self._boards, self._receipts, self._measures = plan, boards, receipts, measures
        self._source = EventSource(load.shape, plan.seed, lane.number, lane.total)
        self._rate, self._requests = load.rate / lane.total, load.requests / lane.total
        self._probe_share = min(_MOST_PROBES, len(boards) * _PROBES_PER_STREAM_S / self._rate)
        self._largest = next((board for board in boards if board.advertiser == 0), None) if lane.number == 0 else None
        self._step = load.step / lane.total
        self._backlog_limit = max(2 * max(self._rate, self._step) * load.give_up, 10 * self._rate / self._requests)
        self._acknowledged_at = plan.start
        self.tally = LedgerWriter(plan.span, load.shape.advertisers)
        senders = max(load.senders, lane.total)
        first, stop = (senders * number // lane.total for number in (lane.number, lane.number + 1))
        kinds = (Post, StepPost) if load.step else (Post,)
        self.senders = {kind: Sender(access, range(first, stop), load.give_up, self, measures) for kind in kinds}

    @property
    def unfinished(self) -> int:
        return sum(sender.unfinished for sender in self.senders.values())

    async def run(self) -> None:
        plan = self._plan
        lag = self._measures.histogram("generator_lag")
        for batches in self._blocks():
            for batch in batches:
                if batch.due > (now := time.time()):
                    await sleep_until(batch.due)
                    now = time.time()
                if plan.measures(batch.due):
                    lag.add(now - batch.due)
                    self._measures.add("offered", len(batch.rows))
                if (sender := self.senders[type(batch)]).unfinished < self._backlog_limit:
                    sender.submit(batch)
                else:
                    self.abandoned(batch)
            await asyncio.sleep(0)

    def _blocks(self) -> Iterator[list[Post]]:
        """Requests fall at random moments, as those of many independent servers do."""
        plan, rng = self._plan, self._source.rng
        size, added = self._rate / self._requests, self._step / self._requests
        before_step = round(self._requests * (plan.load.warm_up + plan.load.step_at))
        per_block = max(1, int(min(_BLOCK_EVENTS / (size + added), self._requests * _LONGEST_BLOCK_S)))
        total = round(self._requests * (plan.end - plan.begin))
        for first in range(0, total, per_block):
            count = min(per_block, total - first)
            due = plan.begin + np.sort(rng.uniform(first, first + count, count)) / self._requests
            numbers = np.arange(first, first + count + 1)
            sizes = np.diff(np.floor(numbers * size)).astype(np.int64)
            additions = np.diff(np.floor(np.maximum(numbers - before_step, 0) * added)).astype(np.int64)
            yield self._make(np.minimum(due, plan.end - 1e-3), sizes, additions)
            # An event can still be taken back until its batch is given up.
            self.tally.settle(int(due[0] - plan.load.reach - plan.load.give_up - 10) // 60)

    def _make(self, due: NDArray[np.float64], sizes: Ints, additions: Ints) -> list[Post]:
        """Each moment has an ordinary request, and one of the step if that has additions."""
        load, rng, kinds = self._plan.load, self._source.rng, [Post] * len(due)
        if has_step := additions.any():
            due, sizes, kinds = due.repeat(2), np.column_stack((sizes, additions)).ravel(), [Post, StepPost] * len(due)
        edges, request = np.append(0, np.cumsum(sizes)), np.repeat(np.arange(len(due)), sizes)
        age = rng.uniform(0, GATHER_S, len(request))
        luck = rng.random(len(request))
        late, too_late = luck < load.late, luck >= 1 - load.too_late
        age[late] = rng.uniform(0, load.lateness, np.count_nonzero(late))
        age[too_late] = load.lateness + 60 + rng.uniform(0, load.too_late_by, np.count_nonzero(too_late))
        times = ((due[request] - age) * 1000).astype(np.int64)
        events = self._source.draw(times, rng.integers(0, SERVERS, len(due))[request])
        moments, bounds = due.tolist(), edges.tolist()
        is_probe = rng.random(len(request)) < self._probe_share
        spans = list(pairwise(bounds))
        if has_step:
            events.campaign[request % 2 == 1], is_probe[request % 2 == 1] = 0, False
        further = self._further_probes(spans[1::2] if has_step else spans, is_probe)
        boards = dict.fromkeys(np.flatnonzero(is_probe).tolist(), None) | further
        probes = {row: self._plant(events, row, moments[request[row]], boards[row]) for row in sorted(boards)}
        self.tally.add(events)
        lines = self._source.render(events)
        batches = [kind(events, lines, range(*spans[i]), moments[i]) for i, kind in enumerate(kinds)]
        for row, probe in probes.items():
            batches[request[row]].probes[row] = probe
        return [batch for batch in batches if batch.rows] if has_step else batches

    def _further_probes(
        self, spans: list[tuple[int, int]], is_probe: NDArray[np.bool_]
    ) -> dict[int, ProbeBoard | None]:
        if self._largest is None:
            return {}
        chance = min(_LARGEST_PROBES_PER_S, _MOST_PROBES * self._rate) / self._requests
        firsts = (first for first, stop in spans if first < stop and random.random() < chance)
        return {row: self._largest for row in firsts if not is_probe[row]}

    def _plant(self, events: Events, row: int, due: float, unpooled_on: ProbeBoard | None) -> Probe:
        probe = (unpooled_on or random.choice(self._boards)).launch(due)
        probe.is_pooled = unpooled_on is None
        events.campaign[row], events.click[row], events.time[row] = probe.campaign, False, int(due) * 1000
        return probe

    def answered(self, batch: Post, outcome: Outcome, now: float) -> None:
        plan, measures = self._plan, self._measures
        if outcome.receipt:
            pending = batch.events.campaign[[batch.rows[index] for index in outcome.pending]]
            advertisers = pending % plan.load.shape.advertisers
            self._receipts.add(outcome.receipt, now, plan.measures(now), advertisers.tolist())
        complete = not outcome.refused and not outcome.unconfirmed
        if plan.measures(now):
            measures.add("attempted", len(batch.rows))
            measures.add("requests")
            measures.add("batches", complete)
            if not batch.copy:
                measures.add(plan.series("saved", now), outcome.saved + len(outcome.pending))
            if not complete:
                measures.add("refused", len(outcome.refused))
                measures.add("unconfirmed", len(outcome.unconfirmed))
        if batch.copy:
            return
        if batch.probes:
            unsaved = {batch.rows[index] for index in (*outcome.pending, *outcome.refused, *outcome.unconfirmed)}
            for row in batch.probes.keys() - unsaved:
                if row in batch.rows:
                    batch.probes[row].saved_at = now
        if complete:
            self._completed(batch, now)

    def _completed(self, batch: Post, now: float) -> None:
        plan = self._plan
        self.note_pause(now)
        if plan.measures(batch.due):
            self._measures.histogram(plan.series("acknowledgement", batch.due)).add(now - batch.due)
        # As if the answer had been lost: the request goes again, through another gateway.
        for _ in range(int(plan.load.resent + random.random())):
            if (sender := self.senders[kind := type(batch)]).unfinished < self._backlog_limit:
                sender.submit(kind(batch.events, batch.lines, batch.rows, now, copy=True, gateway=batch.gateway))

    def note_pause(self, now: float) -> None:
        if now > self._acknowledged_at and self._acknowledged_at < self._plan.end:
            self._measures.peak("pause", now - self._acknowledged_at)
            self._acknowledged_at = now

    def abandoned(self, batch: Post) -> None:
        if batch.copy:
            return
        self.tally.add(batch.events.take(np.array(batch.rows, np.int64)), sign=-1)
        if self._plan.measures(batch.due):
            self._measures.add("given_up", len(batch.rows))
        for row, probe in batch.probes.items():
            if row in batch.rows:
                probe.board.abandon(probe)
