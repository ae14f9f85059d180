"""A node that has just started can't know what its disk should hold, so it asks every partition's file replicator."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping

from msgspec import Struct

from kestrel.errors import KestrelError, Unconfirmed
from kestrel.log.route import Route, Voter
from kestrel.net.rpc import Network
from kestrel.topics import topic

_TIMEOUT_S = 5.0
_LONGEST_TIMEOUT_S = 320.0
_FIRST_PAUSE_S = 0.05
_LONGEST_PAUSE_S = 3.0


@topic(0x8B67F236)
class Enrol(Struct, frozen=True):
    """Answered once the file replicator has sent this node its whole list of files."""

    partition: int
    node: str
    voter: Voter | None
    """The file replicator must know of it, because a voter holds files."""


class Enrolment:
    def __init__(self, name: str, network: Network, routes: Callable[[], Mapping[int, Route]]) -> None:
        self._name = name
        self._network = network
        self._routes = routes
        self._enrolled: dict[int, str | None] = {}
        """The incarnation in which it was a voter then. A takeover keeps that, and so makes no node unready."""
        self._timeouts: dict[int, float] = {}
        self._news = asyncio.Event()

    @property
    def complete(self) -> bool:
        return not self._owed()

    def wake(self) -> None:
        """Call it when a route has changed."""
        self._news.set()

    def forget(self, partition: int) -> None:
        self._enrolled.pop(partition, None)
        self.wake()

    async def run(self) -> None:
        pause_s = _FIRST_PAUSE_S
        while True:
            self._news.clear()
            await asyncio.gather(*(self._ask(route) for route in self._owed() if route.leader))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None if self.complete else pause_s):
                    await self._news.wait()
            pause_s = _FIRST_PAUSE_S if self._news.is_set() else min(1.5 * pause_s, _LONGEST_PAUSE_S)

    def _voter(self, route: Route) -> Voter | None:
        return next((voter for voter in route.voters if voter.node == self._name), None)

    def _owed(self) -> list[Route]:
        return [
            route
            for number, route in self._routes().items()
            if number not in self._enrolled
            or ((voter := self._voter(route)) and voter.incarnation != self._enrolled[number])
        ]

    async def _ask(self, route: Route) -> None:
        request = Enrol(route.partition, self._name, self._voter(route))
        try:
            await self._network.call(route.leader, request, bool, self._timeouts.get(route.partition, _TIMEOUT_S))
        except Unconfirmed:
            # A long list takes long, and each further request would wait behind the last.
            self._timeouts[route.partition] = min(
                _LONGEST_TIMEOUT_S, 2 * self._timeouts.get(route.partition, _TIMEOUT_S)
            )
        except KestrelError:
            return
        else:
            self._timeouts.pop(route.partition, None)
            self._enrolled[route.partition] = request.voter.incarnation if request.voter else None
