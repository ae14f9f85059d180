"""Fetches from the change feeds for all of a process's channels, with one message to each leading node in a round.

A process with few streams would pay more for its fetches than for them, and so would its leaders. So its fetches
*stand*: a leader answers each again and again, and the process sends another only if it wants something else.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Callable
from itertools import count
from typing import NamedTuple

from msgspec.structs import replace

from kestrel import metrics
from kestrel.errors import KestrelError, Unavailable
from kestrel.load.overload import Level, Overload
from kestrel.net.session import Session
from kestrel.serving import referrals, source
from kestrel.serving.channel import Channel
from kestrel.serving.host import Asker
from kestrel.serving.messages import Fetch, Fetched, Fetches, Update
from kestrel.serving.referrals import Referral
from kestrel.times import AFTER_TURN_S, TICK_S, until_next, uptime

CROWD = 8
"""With so many readers in a round, the next comes after the gateways' turn in the next tick. Then all processes'
fetches reach a leader together, and share one check. `journal/cost-of-readers.md` has what shorter rounds cost."""
UPDATE_S, SLOWEST_UPDATE_S = 0.15, 0.6
"""The time between a stream's messages: most of its delay, and of its cost. `journal/streams.md` has the trade-off."""
STRAINED_UPDATE_S = 0.4
"""The most while a node keeps up. Its acknowledgements then take up to half a second, and freshness is the sum."""
FASTEST_UPDATE_S = 0.1
"""For streams that are few enough to be cheap. It is also the time between a spread partition's rounds."""
_UPDATE_CHANGE = {Level.NONE: -0.1, Level.BACKGROUND: 0.0, Level.READS: 0.05, Level.EVENTS: 0.15}
"""What a second at each level adds to that time, so that it settles at the least that the machine can afford."""
CHEAP_MESSAGES_PER_S = 1000
"""They take a few percent of a core. So a busy or slow node slows a process's streams no further, and a few hardly."""
FETCH_TIMEOUT_S = 10.0

_WAITS = metrics.histogram("feed_wait_seconds", "How long a sample of fetches, and then their writes, took.", "stage")


def until_update(period_s: float) -> float:
    """About so long, until just after a turn. If it can, one after which spread partitions have their rounds."""
    ticks = round(period_s / TICK_S)
    grid_s = TICK_S if ticks % 2 else 2 * TICK_S
    least_s = ticks * TICK_S - grid_s / 2 - TICK_S / 10
    return least_s + until_next(grid_s, AFTER_TURN_S - least_s)


class _Asked(NamedTuple):
    number: int
    fetch: Fetch
    session: Session
    sent: float
    began: float
    """The same moment as an `uptime`."""
    stands: bool = False
    """It has been answered, and its leader goes on from there. So another fetch may replace it at any time."""
    referral: Referral | None = None
    """If it went to a standby."""

    def is_awaited(self, leader: str, now: float) -> bool:
        asked = self.referral.leader if self.referral else self.session.peer
        return asked == leader and not self.session.closed and now < self.sent + FETCH_TIMEOUT_S


def _is_repeated(fetch: Fetch, standing: Fetch) -> bool:
    """The leader knows what was closed at its own last answer."""
    return replace(fetch, closed_until=standing.closed_until) == standing


def _is_overdue(channel: Channel, now: float) -> bool:
    return channel.unanswered_since is not None and now > channel.unanswered_since + referrals.PATIENCE_S


class Rounds:
    def __init__(self, host: Asker) -> None:
        self._host = host
        self.channels: list[Channel] = []
        self.before: list[Callable[[float], bool]] = []
        """Each is called with the time as a round begins, and returns whether it wants the next round too."""
        self.overload = Overload()
        """Of this process. Its signal is how late the rounds are."""
        self.machine = Level.NONE
        self.strain = 0.0
        """The node's, from 0 to 1."""
        self._woken = asyncio.Event()
        self.wake = self._woken.set
        self._timer: asyncio.TimerHandle | None = None
        self._numbers = count()
        self._asked: dict[Channel, _Asked] = {}
        self._referrals: dict[Channel, Referral] = {}
        """Each is for its channel's next fetch."""
        self._wary_until: dict[str, float] = {}
        """By leader."""
        self._stand_ins: dict[Channel, dict[int, asyncio.Task[None]]] = {}
        """By the cursor that each asks for."""
        self._update_s, self._update_at, self._review_at, self._round_at = UPDATE_S, 0.0, 0.0, 0.0
        host.network.listen(Fetched, self._take)
        host.network.on_connect(self.wake)

    async def run(self) -> None:
        while await self._woken.wait():
            if (rest_s := self._round_at - time.monotonic()) > 0:
                await asyncio.sleep(rest_s)
            now = time.monotonic()
            more = any([prepare(now) for prepare in self.before])  # noqa: C419
            self._woken.set() if more else self._woken.clear()
            readers = CROWD if more else sum(channel.waiting for channel in self.channels)
            # A client that reads alone would gain nothing by waiting for others.
            rest_s = until_next(TICK_S if readers >= CROWD else TICK_S / 4, AFTER_TURN_S) if readers > 1 else 0.0
            self._round_at = now + rest_s
            if now > self._review_at - TICK_S / 10:  # A timer may fire early.
                self._review(now)
            stalled = self._fetch(now, readers >= CROWD)
            if self._review_at and not more:
                self._wake_in(min(TICK_S / 2 if stalled else UPDATE_S, self._review_at - now))

    def _review(self, now: float) -> None:
        self.overload.observe(now - self._review_at if self._review_at else 0.0, now)
        if update := now > self._update_at - TICK_S / 2:
            change = _UPDATE_CHANGE[max(self.machine, self.overload.level)] * self._update_s
            self._update_s = min(max(self._update_s + change, UPDATE_S), SLOWEST_UPDATE_S)
            self._update_at = now + until_update(self.period_s())
        in_use = [channel for channel in self.channels if channel.review(now, update)]
        self._review_at = min(self._update_at, now + until_update(UPDATE_S)) if in_use else 0.0

    def period_s(self) -> float:
        cheap_s = sum(channel.streams for channel in self.channels) / CHEAP_MESSAGES_PER_S
        if cheap_s <= FASTEST_UPDATE_S and self.overload.level < Level.READS:
            return FASTEST_UPDATE_S if self.machine < Level.EVENTS else UPDATE_S
        wanted_s = max(self._update_s, UPDATE_S + math.sqrt(self.strain) * (STRAINED_UPDATE_S - UPDATE_S))
        least_s = self._update_s if self.overload.level >= Level.READS else UPDATE_S
        return max(least_s, min(cheap_s, wanted_s))

    def _fetch(self, now: float, on_tick: bool) -> bool:
        """Returns whether a channel has waited since before this round, or can't reach its leader."""
        batches: defaultdict[Session, dict[int, Fetch]] = defaultdict(dict)
        standing: defaultdict[Session, list[tuple[int, int]]] = defaultdict(list)
        stalled, may_stand = False, self.period_s() == FASTEST_UPDATE_S
        for key, channel in enumerate(self.channels):
            leader, asked = self._host.leaders.leader_of(channel.partition), self._asked.get(channel)
            if asked and asked.referral and (asked.session.closed or _is_overdue(channel, now)):
                self._wary_until[leader], asked = now + referrals.WARY_S, None
            if asked and not asked.is_awaited(leader, now):
                asked = None
            fetch = asked.fetch if asked and not asked.stands else channel.request()
            if not asked or (asked.stands and fetch and not _is_repeated(fetch, asked.fetch)):
                self._asked.pop(channel, None)
                stands = bool(fetch and may_stand and channel.streams and fetch.may_stand)
                if fetch and leader and (asked := self._address(channel, fetch, leader, stands, now)):
                    self._asked[channel] = asked
                    sent = replace(fetch, at_least=fetch.since) if asked.referral else fetch
                    batches[asked.session][asked.number] = sent
                    if stands:
                        standing[asked.session].append((asked.number, key))
            if fetch is None:
                self._stop_waiting(channel)
            elif source.is_doubted(self._host, channel.partition):
                channel.unanswered_since, stalled = channel.unanswered_since or now, True
                self._doubt(channel, fetch, True)
            elif channel.unanswered_since is None:
                channel.unanswered_since, stalled = now, stalled or channel not in self._asked
            else:
                stalled = True
                self._doubt(channel, fetch, now > channel.unanswered_since + source.DOUBT_S)
        for session, fetches in batches.items():
            takes_referrals = bool(standing[session]) and now >= self._wary_until.get(session.peer, now)
            session.send(Fetches(fetches, on_tick, tuple(standing[session]), takes_referrals))
        return stalled

    def _address(self, channel: Channel, fetch: Fetch, leader: str, stands: bool, now: float) -> _Asked | None:
        """None while there is no connection."""
        network, referral = self._host.network, self._referrals.pop(channel, None)
        referral = referral if referral and stands and not referral.has_ended(uptime()) else None
        if referral and referral.leader == leader and (session := network.session_with(referral.standby)):
            return _Asked(next(self._numbers), fetch, session, now, uptime(), referral=referral)
        session = network.session_with(leader, bool(fetch.large))
        return _Asked(next(self._numbers), fetch, session, now, uptime()) if session else None

    def _doubt(self, channel: Channel, fetch: Fetch, overdue: bool) -> None:
        """Asks the replicas who leads, and at length to stand in for readers with a cursor."""
        if overdue or channel not in self._asked:
            self._host.leaders.doubt(channel.partition)
        cursors = {max(cursor, fetch.since) for cursor in channel.cursors()} if overdue else set()
        # A replica that lags answers the first at once, and none may have the second. So neither waits for the other.
        due = cursors & {fetch.since} | set(sorted(cursors - {fetch.since})[:1])
        stand_ins = self._stand_ins.setdefault(channel, {})
        for cursor in due - stand_ins.keys():
            stand_ins[cursor] = self._host.spawn(self._ask_replicas(channel, fetch, cursor))

    def _stop_waiting(self, channel: Channel) -> None:
        channel.unanswered_since = None
        for stand_in in self._stand_ins.pop(channel, {}).values():
            stand_in.cancel()

    def _wake_in(self, delay_s: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(delay_s, self.wake)

    def _take(self, _: str, reply: Fetched) -> None:
        channel = next((channel for channel, asked in self._asked.items() if asked.number == reply.number), None)
        if channel is None:
            return
        asked, answered = self._asked.pop(channel), time.monotonic()
        if asked.referral:
            self._take_from_standby(channel, asked, asked.referral, reply)
        elif isinstance(update := reply.outcome, Update):
            began = min(asked.began + reply.waited_s, now := uptime())
            self._take_update(channel, asked, update, began, reply.goes_on)
            if reply.standby:
                self._referrals[channel] = Referral(asked.session.peer, reply.standby, update.watermark, began, now)
        else:
            if update is not None:
                channel.refuse(Unavailable(update))
            self._host.leaders.doubt(channel.partition)
            self._wake_in(TICK_S / 2)
        if metrics.is_sampled():
            _WAITS.labels("fetch").observe(answered - asked.sent - reply.waited_s * asked.stands)
            _WAITS.labels("write").observe(time.monotonic() - answered)

    def _take_update(self, channel: Channel, asked: _Asked, update: Update, began: float, goes_on: bool) -> None:
        self._stop_waiting(channel)
        channel.take(asked.fetch, update, began)
        if goes_on:
            fetch = replace(asked.fetch, since=update.watermark.position)
            self._asked[channel] = asked._replace(fetch=fetch, stands=True)

    def _take_from_standby(self, channel: Channel, asked: _Asked, referral: Referral, reply: Fetched) -> None:
        """Whatever else a standby says, the leader is asked next."""
        now = uptime()
        dated = referral.dated(reply.outcome) if isinstance(reply.outcome, Update) else None
        if lags := not dated or referral.lags(dated, now):
            self._wary_until[referral.leader] = time.monotonic() + referrals.WARY_S
        if dated:
            goes_on = reply.goes_on and not (lags or referral.has_ended(now))
            self._take_update(channel, asked, dated, referral.began, goes_on)
        else:
            self.wake()

    async def _ask_replicas(self, channel: Channel, fetch: Fetch, cursor: int) -> None:
        with contextlib.suppress(KestrelError):
            update = await source.ask_replicas(self._host, fetch, Update, cursor, bulk=bool(fetch.large))
            if not (channel in self._asked and channel.needs_leaders_reply):
                self._asked.pop(channel, None)
                channel.take(fetch, update, uptime())
        del self._stand_ins[channel][cursor]
