"""A gateway that is busier than its peers sends some of its senders away, so that roles divide themselves.

The leader of the largest advertiser has several times the others' work, and nearly every request waits for it.
A sender that moves must connect anew, which is costly under TLS. So only a lasting difference moves any, and few at a
time. See `journal/tls-in-the-node.md`.
"""

import asyncio
import math
import random
from collections import deque
from collections.abc import Callable, Sequence
from itertools import count
from statistics import fmean, median_low

from msgspec import Struct

from kestrel.control.pulse import Pulse
from kestrel.http.connection import Connection
from kestrel.http.server import Server
from kestrel.net.rpc import Network
from kestrel.times import until_tick
from kestrel.topics import topic

BUSY = 0.5
"""Below this share of its time, a node holds nobody up."""
BUSY_AMONG_MANY = 0.7
"""The same in a large cluster. Senders that others dismiss keep landing on the leaders, so only the busiest dismiss."""
FULL = 0.8
"""Above this, waits grow steeply. In a large cluster, a node then compares itself with its idler peers."""
LEADING = 0.25
"""A leader counts as this much busier. All requests wait for its loop, and several times each."""
MARGIN = 0.08
MOST_SHARE = 0.3
"""Of its senders, in one round."""
MOST_UNDER_TLS = 20
"""In one round. Their handshakes take a few percent of a core."""
FEW_GATEWAYS = 6
"""More share the handshakes, and one that is far busier than they may send more away. Half of them are always a little
busier than the median, and those send fewer, since some would land on the busiest."""
ROUND_S = 1.0
LASTING_ROUNDS = 3
FUTILE_ROUNDS = 3
FIRST_REST_ROUNDS, REST_ROUNDS = 2, 60
"""Rests double from the first to the second. Senders that others dismiss look like ones that come back, for a while."""
STEPS = 4
"""In each round, a slow gateway sends senders away so many times."""
LEAVING_SHARE = 0.08
"""Of its senders, in one step. All at once, their handshakes would hold up the clients and the other gateways."""
LONG_WAIT_S = 0.01
"""It keeps as many senders as let a message wait less than this for its loop."""
_PEERS = 5


@topic(0xE5CCB258)
class Load(Struct, frozen=True, array_like=True):
    busy: float
    asking: bool = False


class Shedding:
    """How many connections to end in each round. Pure.

    Senders that know no other gateway come straight back. Then it rests, since reconnecting costs this node too.
    """

    def __init__(self, has_tls: bool) -> None:
        self._most = MOST_UNDER_TLS if has_tls else math.inf
        self._expected = math.inf
        self._futile = self._resting = self._last_rest = self._staying = 0
        self._excesses = deque([0.0] * LASTING_ROUNDS, LASTING_ROUNDS)

    def review(self, senders: int, own: float, peers: Sequence[float], gateways: int = 0) -> int:
        self._futile = self._futile + 1 if senders > self._expected else 0
        if senders <= self._expected < math.inf:
            self._last_rest = 0
        self._expected, self._resting = math.inf, max(0, self._resting - 1)
        if self._futile >= FUTILE_ROUNDS:
            self._resting = self._last_rest = min(REST_ROUNDS, 2 * self._last_rest or FIRST_REST_ROUNDS)
            self._staying = senders
        elif senders > 2 * self._staying + MOST_UNDER_TLS:  # These have come from elsewhere, so they can go again.
            self._resting = 0
        is_large = gateways > 2 * FEW_GATEWAYS
        is_busy, is_urgent = own >= (BUSY_AMONG_MANY if is_large else BUSY), own >= FULL and is_large and len(peers) > 3
        sheds_all = is_urgent and senders <= MOST_UNDER_TLS  # Even one costs a message to each leader in each turn.
        compared = sorted(peers)[:-2] if is_urgent else peers
        self._excesses.append(own - median_low(compared) if is_busy and len(peers) >= 2 else 0.0)
        if (self._resting and not sheds_all) or (excess := min(self._excesses)) < MARGIN * (1 + is_urgent):
            return 0
        scale = min(gateways / FEW_GATEWAYS, (excess / (1.5 * MARGIN)) ** 2) if gateways > FEW_GATEWAYS else 1
        surplus = senders if sheds_all else int(min(self._most * scale, senders * min(MOST_SHARE, excess)))
        self._expected = senders - surplus / 4
        return surplus


class Leaving:
    """How many senders a gateway on a slow machine sends away in each step. Pure.

    Senders that know no other gateway come straight back, so it sends away only as many as it had at first. It
    begins again if their number has halved or doubled, since those have come from other gateways.
    """

    def __init__(self) -> None:
        self._had = self._gone = self._calm = 0

    def review(self, senders: int, is_slow: bool) -> int:
        self._calm = 0 if is_slow else self._calm + 1
        are_others = self._gone >= self._had and not self._had / 2 <= senders <= 2 * self._had
        if self._calm > STEPS * LASTING_ROUNDS or not self._gone or are_others:
            self._had, self._gone = senders, 0
        leaving = min(senders, math.ceil(LEAVING_SHARE * self._had), self._had - self._gone) if is_slow else 0
        self._gone += leaving
        return leaving


class Balance:
    def __init__(
        self,
        network: Network,
        gateways: Callable[[], list[str]],
        server: Server,
        leads: Callable[[], bool],
        pulse: Pulse,
    ) -> None:
        self._network, self._gateways, self._server, self._leads = network, gateways, server, leads
        self._pulse, self._busy = pulse, 0.0
        self._heard: dict[str, float] = {}
        network.listen(Load, self._hear)

    async def run(self) -> None:
        shedding, leaving, pulse = Shedding(self._server.relay is not None), Leaving(), self._pulse
        busy = deque([0.0], STEPS)
        for step in count(1):
            await asyncio.sleep(until_tick(ROUND_S / STEPS))
            pace = pulse.meter.recent
            busy.append(pace.busy + pace.lost)
            is_slow = pulse.lags and pace.wait_s > LONG_WAIT_S
            senders = self._senders() if is_slow else []
            _dismiss(senders, leaving.review(len(senders), is_slow))
            if step % STEPS == 0:
                self._compare(shedding, fmean(busy))

    def _compare(self, shedding: Shedding, busy: float) -> None:
        self._busy = busy + LEADING * self._leads()
        peers, self._heard = list(self._heard.values()), {}
        senders = self._senders() if busy >= BUSY else []
        others = [name for name in self._gateways() if name != self._network.name] if senders else []
        _dismiss(senders, shedding.review(len(senders), self._busy, peers, len(others)))
        for name in random.sample(others, min(_PEERS, len(others))):
            self._network.send(name, Load(self._busy, asking=True))

    def _senders(self) -> list[Connection]:
        return [each for each in self._server.connections if each.sends_events]

    def _hear(self, sender: str, load: Load) -> None:
        if not load.asking:
            self._heard[sender] = load.busy
        else:
            self._network.send(sender, Load(self._busy))


def _dismiss(senders: list[Connection], number: int) -> None:
    for connection in random.sample(senders, number):
        connection.dismiss()
