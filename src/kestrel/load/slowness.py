"""Whether this node's machine is slow or cut off, by comparison with its peers. Pure: ticks and answers go in.

Time that a loop spends on its own work never counts against it, and neither does what its peers suffer too. Nor does
distance: a link to another zone is judged by what it adds to its usual round trip.
"""

from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from enum import StrEnum
from itertools import islice
from statistics import fmean, median_high, median_low
from typing import NamedTuple

from msgspec import Struct

from kestrel.load.pace import Pace
from kestrel.topics import topic

TICK_S = 0.1
RATIO = 4.0
"""A slow node waits this many times as long as the median peer did at its worst."""
HOLD_S = 10.0
"""A node stays slow for this long after its last symptom. It doubles with each relapse."""
LONGEST_HOLD_S = 320.0
_RELAPSE_S = 600.0
_WINDOW = 8
_PAUSE_S = 0.5
_AFTER_PAUSE_S = 10.0
_STARVED = 0.7
"""A loop that loses this share of its time is of no use to clients either."""
_FED = 1 / 3
"""A node whose processes get this much of a core is late for its own work, and for the kernel's that comes with it."""
_MISSED = 5
"""A peer is silent after this many pings. They are counted, not timed, since this node may have been paused."""
_MISSED_AT_FIRST = 30
"""For one that has never answered, since connecting takes longer."""


class Resource(StrEnum):
    NETWORK = "network"
    DISK = "disk"
    PROCESSOR = "processor"


class Tolerance(NamedTuple):
    harmless_s: float
    ticks: int
    forgiven: int
    """The worst of those ticks don't count, so that one hiccup is nothing."""


TOLERANCES = {
    Resource.NETWORK: Tolerance(0.05, 5, 1),
    Resource.DISK: Tolerance(0.3, _WINDOW, 2),
}
"""The network's figure is already a median of peers, and a slow network does the most harm, so it has fewer ticks."""

Waits = dict[Resource, float]
"""Seconds. A resource that the node has not used is absent."""


@topic(0x2CE65B8A)
class Ping(Struct, frozen=True, array_like=True):
    sent: float


@topic(0x7E5CA77D)
class Pong(Struct, frozen=True, array_like=True):
    sent: float
    worst: Waits
    late_s: float
    """The longest that its event loop has lately kept a message waiting."""
    slow: bool
    wall_ms: int = 0
    pace: Pace | None = None


class Tick(NamedTuple):
    now: float
    late_s: float
    """How much later than planned it came."""
    computed_s: float
    """The CPU time of the node since the last, with that of its workers and serving processes."""
    sync_s: float | None
    """What a sync of the log takes, if the node holds one."""
    planned_s: float = TICK_S
    """The pause that was planned before it."""
    recent: Pace = Pace()
    lasting: Pace = Pace()
    """Its loop's, with and without the worst moment."""


class Symptom(NamedTuple):
    resource: Resource
    own_s: float
    peers_s: float


@dataclass(slots=True)
class _Peer:
    missed: int = 0
    pong: Pong | None = None
    trip_s: float = 0.0
    """Beyond the usual one."""
    usual_s: float = 0.0
    asked_at: float = 0.0
    """When the first of the missed pings left."""

    def is_overdue(self, now: float) -> bool:
        return self.missed > 0 and now > self.asked_at + 2 * self.usual_s


class Comparison:
    def __init__(self) -> None:
        self.slow: Symptom | None = None
        self.lags: Symptom | None = None
        """Its loop loses far more time than most, at present. Each log's leader decides what follows from that."""
        self.resource: Resource | None = None
        """What is slow, or has lately lagged."""
        self.cut_off = False
        """Most of the peers are silent."""
        self._peers: dict[str, _Peer] = {}
        self._waits: deque[Waits] = deque(maxlen=_WINDOW)
        self._lates: deque[float] = deque([0.0], maxlen=_WINDOW)
        self._ticks: deque[Tick] = deque(maxlen=_WINDOW)
        self._harmed_at: dict[Resource, float] = {}
        """Since when each resource has had a harmful wait among those that are judged."""
        self._turn = 0
        self._hold_s = HOLD_S
        self._lagged_at = self._slow_until = self._syncs_void_until = float("-inf")

    def compare_with(self, names: Iterable[str]) -> None:
        self._peers = {name: self._peers.get(name) or _Peer() for name in names}

    def answer(self, ping: Ping, wall_ms: int = 0) -> Pong:
        worst: Waits = {}
        for waits in self._waits:
            for resource, wait_s in waits.items():
                worst[resource] = max(wait_s, worst.get(resource, 0.0))
        pace = self._ticks[-1].recent if self._ticks else None
        return Pong(ping.sent, worst, max(self._lates), self.slow is not None, wall_ms, pace)

    def answered(self, name: str, pong: Pong, now: float, usual_s: float = 0.0) -> None:
        if peer := self._peers.get(name):
            peer.missed, peer.pong, peer.usual_s = 0, pong, usual_s
            peer.trip_s = now - pong.sent - pong.late_s - usual_s

    def tick(self, tick: Tick) -> list[str]:
        """Returns the peers to ping: one in turn, or all while anything looks amiss."""
        known = [peer for peer in self._peers.values() if peer.pong or peer.missed >= _MISSED_AT_FIRST]
        heard = [(peer.trip_s, peer.pong) for peer in known if peer.pong and peer.missed < _MISSED]
        self.cut_off = 2 * len(heard) < len(known)
        self._lates.append(tick.late_s)
        self._ticks.append(tick)
        waits: Waits = {}
        if heard:
            waits[Resource.NETWORK] = max(0.0, median_low(trip_s for trip_s, _ in heard) - max(self._lates))
        if tick.late_s > _PAUSE_S:  # A sync that was under way has the pause in its time, and so has their mean.
            self._syncs_void_until = tick.now + min(tick.late_s, _AFTER_PAUSE_S)
        if tick.sync_s is not None and tick.now > self._syncs_void_until:
            waits[Resource.DISK] = tick.sync_s
        self._waits.append(waits)
        self._judge([pong for _, pong in heard], tick.now)
        lagged = Resource.PROCESSOR if tick.now < self._lagged_at + HOLD_S else None
        self.resource = self.slow.resource if self.slow else lagged

        names = list(self._peers)
        harmless_s = TOLERANCES[Resource.NETWORK].harmless_s
        amiss = any(peer.is_overdue(tick.now) or peer.trip_s > harmless_s for peer in self._peers.values())
        amiss = amiss or any(wait_s > TOLERANCES[resource].harmless_s for resource, wait_s in waits.items())
        if names and not (amiss or tick.lasting.suffers):
            self._turn += 1
            names = [names[self._turn % len(names)]]
        for peer in map(self._peers.__getitem__, names):
            peer.asked_at = peer.asked_at if peer.missed else tick.now
            peer.missed += 1
        return names

    def _judge(self, pongs: Sequence[Pong], now: float) -> None:
        symptom = next(filter(None, [self._symptom(resource, pongs, now) for resource in TOLERANCES]), None)
        if lags := self._lagging(pongs, now):
            self._lagged_at = now
        self.lags, symptom = lags, symptom or (lags if self._is_starved() else None)
        if symptom and not self.slow:
            if 2 * (1 + sum(pong.slow for pong in pongs)) > 1 + len(pongs):
                return  # Most machines must be left to do the work.
            self._hold_s = min(2 * self._hold_s, LONGEST_HOLD_S) if now < self._slow_until + _RELAPSE_S else HOLD_S
            self.slow = symptom
        if symptom:
            self._slow_until = now + self._hold_s
        elif now >= self._slow_until:
            self.slow = None

    def _lagging(self, pongs: Sequence[Pong], now: float) -> Symptom | None:
        if not (own := self._ticks[-1].lasting).suffers:
            self._harmed_at.pop(Resource.PROCESSOR, None)
            return None
        asked_after = self._harmed_at.setdefault(Resource.PROCESSOR, now) + TICK_S / 2
        theirs = [pong.pace for pong in pongs if pong.pace and pong.sent > asked_after]
        if len(theirs) < 2 or 2 * sum(map(own.loses_far_more_than, theirs)) <= len(theirs):
            return None
        return Symptom(Resource.PROCESSOR, own.wait_s, median_high(pace.wait_s for pace in theirs))

    def _is_starved(self) -> bool:
        seconds = sum(tick.planned_s + tick.late_s for tick in self._ticks)
        is_fed = sum(tick.computed_s for tick in self._ticks) >= _FED * seconds
        return self._ticks[-1].lasting.lost >= _STARVED and not is_fed

    def _symptom(self, resource: Resource, pongs: Sequence[Pong], now: float) -> Symptom | None:
        harmless_s, ticks, forgiven = TOLERANCES[resource]
        own = sorted(waits.get(resource, 0.0) for waits in islice(reversed(self._waits), ticks))
        if own[-1] <= harmless_s:
            self._harmed_at.pop(resource, None)
            return None
        # Peers that suffer the same may notice it a tick later, and what they said before that is no comparison.
        asked_after = self._harmed_at.setdefault(resource, now) + TICK_S / 2
        theirs = [pong.worst[resource] for pong in pongs if resource in pong.worst and pong.sent > asked_after]
        del own[-forgiven:]
        if len(self._waits) < _WINDOW or own[-1] <= harmless_s or len(theirs) < 2:
            return None
        if resource is Resource.NETWORK:  # What was taken off for busy loops is only an estimate.
            harmless_s = max(harmless_s, *self._lates, median_high(pong.late_s for pong in pongs))
        symptom = Symptom(resource, fmean(own), median_high(theirs))
        return symptom if symptom.own_s > max(harmless_s, RATIO * symptom.peers_s) else None
