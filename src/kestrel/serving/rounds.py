"""Fetches from the change feeds for all of a process's channels, with one message to each leading node in a round."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable

from kestrel import metrics
from kestrel.errors import KestrelError, NotLeader, Unconfirmed, Unreachable
from kestrel.overload import Level, Overload
from kestrel.serving import source
from kestrel.serving.channel import Channel
from kestrel.serving.host import Asker
from kestrel.serving.messages import Fetch, Fetched, Fetches, Update
from kestrel.times import AFTER_TURN_S, TICK_S, until_next

CROWD = 8
"""With so many readers in a round, the next comes after the gateways' turn in the next tick. Then all
processes' fetches reach a leader together, and one check of its leadership serves them all."""
UPDATE_S, SLOWEST_UPDATE_S = 0.15, 0.6
"""The time between a stream's messages: most of its delay, and of its cost. `journal/streams.md` has the trade-off."""
_UPDATE_CHANGE = {Level.NONE: -0.1, Level.BACKGROUND: 0.0, Level.READS: 0.05, Level.EVENTS: 0.15}
"""What a second at each level adds to that time, so that it settles at the least that the machine can afford."""
_EARLY_S = 0.004
"""A timer may fire this early."""
DOUBT_S = 0.25
"""After this long without an answer, the replicas are asked who leads, and to stand in for readers with a cursor."""
FETCH_TIMEOUT_S = 10.0

_WAITS = metrics.histogram("feed_wait_seconds", "How long a sample of fetches, and then their writes, took.", "stage")


def _until(period_s: float) -> float:
    """About so long, until just after a turn."""
    return period_s - TICK_S / 2 + until_next(TICK_S, AFTER_TURN_S - period_s + TICK_S / 2)


class Rounds:
    def __init__(self, host: Asker) -> None:
        self._host = host
        self.channels: list[Channel] = []
        self.before: list[Callable[[float], bool]] = []
        """Each is called with the time as a round begins, and returns whether it wants one at the next tick."""
        self.overload = Overload()
        """Of this process. Its signal is how late the rounds are."""
        self.machine = Level.NONE
        self._woken = asyncio.Event()
        self.wake = self._woken.set
        self._timer: asyncio.TimerHandle | None = None
        self._asked: dict[Channel, tuple[str, Fetch]] = {}
        """The node whose reply each channel waits for, and the fetch."""
        self._stand_ins: dict[Channel, asyncio.Task[None]] = {}
        self._update_s, self._update_at, self._review_at, self._linger_s = UPDATE_S, 0.0, 0.0, 0.0

    async def run(self) -> None:
        while await self._woken.wait():
            if self._linger_s:
                await asyncio.sleep(until_next(self._linger_s, AFTER_TURN_S))
            now = time.monotonic()
            more = any([prepare(now) for prepare in self.before])  # noqa: C419
            self._woken.set() if more else self._woken.clear()
            readers = CROWD if more else sum(channel.waiting for channel in self.channels)
            # A client that reads alone would gain nothing by waiting for others.
            self._linger_s = TICK_S if readers >= CROWD else TICK_S / 4 if readers > 1 else 0.0
            if now > self._review_at - _EARLY_S:
                self._review(now)
            stalled = self._fetch(now)
            if self._review_at:
                self._wake_in(min(TICK_S / 2 if stalled else UPDATE_S, self._review_at - now - self._linger_s / 2))

    def _review(self, now: float) -> None:
        self.overload.observe(now - self._review_at if self._review_at else 0.0, now)
        if update := now > self._update_at - TICK_S / 2:
            change = _UPDATE_CHANGE[max(self.machine, self.overload.level)] * self._update_s
            self._update_s = min(max(self._update_s + change, UPDATE_S), SLOWEST_UPDATE_S)
            self._update_at = now + _until(round(self._update_s / TICK_S) * TICK_S)
        in_use = [channel for channel in self.channels if channel.review(now, update)]
        self._review_at = min(self._update_at, now + _until(UPDATE_S)) if in_use else 0.0

    def _fetch(self, now: float) -> bool:
        """Returns whether a channel has waited since before this round."""
        batches: defaultdict[tuple[str, bool], dict[Channel, Fetch]] = defaultdict(dict)
        leaders, stalled = self._host.leaders, False
        for channel in self.channels:
            leader, (asked, fetch) = leaders.leader_of(channel.partition), self._asked.get(channel, ("", None))
            if fetch is None or asked != leader:  # A frozen node would hold the old fetch until its time-out.
                self._asked.pop(channel, None)
                if (fetch := channel.request()) is None:
                    self._stop_waiting(channel)
                    continue
                if leader:
                    self._asked[channel] = leader, fetch
                    batches[leader, bool(fetch.large)][channel] = fetch
            if channel.unanswered_since is None:
                channel.unanswered_since = now
                continue
            stalled = True
            if now > channel.unanswered_since + DOUBT_S:
                leaders.doubt(channel.partition)
                if channel not in self._stand_ins and (cursors := channel.cursors()):
                    self._stand_ins[channel] = self._host.spawn(self._ask_replicas(channel, fetch, min(cursors)))
        for (leader, bulk), batch in batches.items():
            self._host.spawn(self._ask_leader(leader, batch, bulk))
        return stalled

    def _stop_waiting(self, channel: Channel) -> None:
        channel.unanswered_since = None
        if stand_in := self._stand_ins.pop(channel, None):
            stand_in.cancel()

    def _wake_in(self, delay_s: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(delay_s, self.wake)

    async def _ask_leader(self, leader: str, batch: dict[Channel, Fetch], bulk: bool) -> None:
        sent, request = time.monotonic(), Fetches([*batch.values()], self._linger_s == TICK_S)
        outcomes: list[Update | KestrelError | None] = [None] * len(batch)
        try:
            outcomes = [*(await self._host.network.call(leader, request, Fetched, FETCH_TIMEOUT_S, bulk)).updates]
        except (NotLeader, Unreachable, Unconfirmed):
            pass
        except KestrelError as error:
            outcomes = [error] * len(batch)
        answered = time.monotonic()
        for (channel, fetch), outcome in zip(batch.items(), outcomes, strict=True):
            if self._asked.get(channel, ("", None))[1] is not fetch:
                continue
            del self._asked[channel]
            if isinstance(outcome, Update):
                self._stop_waiting(channel)
                channel.take(fetch, outcome, sent)
                continue
            if outcome is not None:
                channel.refuse(outcome)
            self._host.leaders.doubt(channel.partition)
            self._wake_in(TICK_S / 2)
        if metrics.is_sampled():
            _WAITS.labels("fetch").observe(answered - sent)
            _WAITS.labels("write").observe(time.monotonic() - answered)

    async def _ask_replicas(self, channel: Channel, fetch: Fetch, cursor: int) -> None:
        with contextlib.suppress(KestrelError):
            update = await source.ask_replicas(self._host, fetch, Update, max(cursor, fetch.since))
            self._asked.pop(channel, None)
            channel.take(fetch, update, time.monotonic())
        del self._stand_ins[channel]
