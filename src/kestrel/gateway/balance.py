"""A gateway that is busier than its peers sends some of its senders away, so that roles divide themselves.

The leader of the largest advertiser has several times the others' work, and nearly every request waits for it.
"""

import asyncio
import math
import random
import time
from collections.abc import Callable, Sequence
from statistics import median_low

from msgspec import Struct

from kestrel import resources
from kestrel.control.speed import Steal
from kestrel.http.server import Server
from kestrel.net.rpc import Network
from kestrel.times import until_tick
from kestrel.topics import topic

BUSY = 0.5
"""Below this share of its time, a node holds nobody up."""
MARGIN = 0.08
MOST_SHARE = 0.3
"""Of its senders, in one round."""
ROUND_S = 1.0
FUTILE_ROUNDS = 3
REST_ROUNDS = 60
_PEERS = 5


@topic(0xE5CCB258)
class Load(Struct, frozen=True, array_like=True):
    busy: float
    asking: bool = False


class Shedding:
    """How many connections to end in each round. Pure.

    Senders that know no other gateway come straight back. Then it rests, since reconnecting costs this node too.
    """

    def __init__(self) -> None:
        self._expected = math.inf
        self._futile = self._resting = 0

    def review(self, senders: int, own: float, peers: Sequence[float]) -> int:
        self._futile = self._futile + 1 if senders > self._expected else 0
        self._expected, self._resting = math.inf, max(0, self._resting - 1)
        if self._futile >= FUTILE_ROUNDS:
            self._resting = REST_ROUNDS
        if self._resting or own < BUSY or len(peers) < 2 or (excess := own - median_low(peers)) < MARGIN:
            return 0
        surplus = int(senders * min(MOST_SHARE, excess))
        self._expected = senders - surplus / 4
        return surplus


class Balance:
    def __init__(self, network: Network, gateways: Callable[[], list[str]], server: Server) -> None:
        self._network, self._gateways, self._server = network, gateways, server
        self._busy = 0.0
        self._heard: dict[str, float] = {}
        network.listen(Load, self._hear)

    async def run(self) -> None:
        shedding, server, steal = Shedding(), self._server, Steal()
        while True:
            began, before = time.monotonic(), resources.runnable_s()
            await asyncio.sleep(until_tick(ROUND_S))
            self._busy = (resources.runnable_s() - before) * steal.stretch() / (time.monotonic() - began)
            peers, self._heard = list(self._heard.values()), {}
            senders = [each for each in server.connections if each.sends_events] if self._busy >= BUSY else []
            for connection in random.sample(senders, shedding.review(len(senders), self._busy, peers)):
                connection.dismiss()
            if senders:
                others = [name for name in self._gateways() if name != self._network.name]
                for name in random.sample(others, min(_PEERS, len(others))):
                    self._network.send(name, Load(self._busy, asking=True))

    def _hear(self, sender: str, load: Load) -> None:
        if not load.asking:
            self._heard[sender] = load.busy
        else:
            self._network.send(sender, Load(self._busy))
