"""A gateway that is busier than its peers sends some of its senders away, so that roles divide themselves.

The leader of the largest advertiser has several times the others' work, and nearly every request waits for it. In a
large cluster, the coordinator also has nodes with replicas refer all their senders to nodes without.
"""

import asyncio
import math
import random
import time
from collections.abc import Callable, Sequence
from statistics import median_low

from msgspec import Struct

from kestrel import resources
from kestrel.http.server import Server
from kestrel.net.rpc import Network
from kestrel.times import until_tick

BUSY = 0.5
"""Below this share of its time, a node holds nobody up."""
MARGIN = 0.08
MOST_SHARE = 0.3
"""Of its senders, in one round."""
ROUND_S = 1.0
FUTILE_ROUNDS = 3
REST_ROUNDS = 60
FUTILE_REFERRAL_ROUNDS = 5
_FEW_SENDERS = 10
"""It costs next to nothing if this many keep coming back."""
_PEERS = 5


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


class Referral:
    """Whether to advise all senders to leave. Pure.

    Each tries gateways until one keeps it, so ever fewer should come. If not, it rests, for longer each time.
    """

    def __init__(self) -> None:
        self._resting, self._rest = 0, REST_ROUNDS
        self._rounds = self._most = 0

    def review(self, wanted: bool, senders: int) -> bool:
        self._resting = max(0, self._resting - 1)
        if self._resting or not wanted:
            self._rounds = self._most = 0
            return False
        self._most = max(self._most, senders, 2 * _FEW_SENDERS)
        self._rounds = self._rounds + 1 if 2 * senders > self._most else 0
        if self._rounds > FUTILE_REFERRAL_ROUNDS:
            self._resting, self._rest = self._rest, min(2 * self._rest, 16 * REST_ROUNDS)
        return not self._resting


class Balance:
    def __init__(
        self, network: Network, gateways: Callable[[], list[str]], server: Server, told_to_refer: Callable[[], bool]
    ) -> None:
        self._network, self._gateways, self._server, self._told_to_refer = network, gateways, server, told_to_refer
        self._busy = 0.0
        self._heard: dict[str, float] = {}
        network.listen(Load, self._hear)

    async def run(self) -> None:
        shedding, referral, server = Shedding(), Referral(), self._server
        while True:
            began, before = time.monotonic(), resources.runnable_s()
            await asyncio.sleep(until_tick(ROUND_S))
            self._busy = (resources.runnable_s() - before) / (time.monotonic() - began)
            peers, self._heard = list(self._heard.values()), {}
            told = self._told_to_refer()
            senders = [each for each in server.connections if each.sends_events] if told or self._busy >= BUSY else []
            server.referring = referral.review(told, len(senders))
            if server.referring:
                continue
            for connection in random.sample(senders, shedding.review(len(senders), self._busy, peers)):
                connection.dismiss()
            if senders:
                others = [name for name in self._gateways() if name != self._network.name]
                for name in random.sample(others, min(_PEERS, len(others))):
                    self._network.send(name, Load(self._busy, asking=True))

    def _hear(self, sender: str, load: Load) -> None:
        if not load.asking:
            self._heard[sender] = load.busy
        elif not self._server.referring:
            self._network.send(sender, Load(self._busy))
