"""Reaches a partition's leader from any node, through takeovers."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Protocol, TypeVar

from msgspec import Struct

from kestrel.cluster.unreached import complain
from kestrel.errors import KestrelError, NotLeader, Unavailable, Unconfirmed, Unreachable
from kestrel.log.route import Route
from kestrel.settings import Settings
from kestrel.timeline.stripes import home_of
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.net.rpc import Network

T = TypeVar("T")

RETRY_S = 0.05
"""A new leader is named in the route a moment before it is ready, so waiting for a route change is not enough."""
DOUBT_AFTER_S = 0.5
_ASK_EVERY_S = 0.25
_ASK_TIMEOUT_S = 1.0
_SLOW_ANSWER_S, _REST_FACTOR, _LONGEST_REST_S = 0.12, 8, 2.0
"""A leader that answers so late is there, but short of CPU. Asking its replicas as often would only slow them more."""


@topic(0xC8A6BBDC)
class AskRoute(Struct, frozen=True):
    partition: int


class KnownRoute(Struct, frozen=True):
    route: Route | None


class Routing(Protocol):
    """What a `ClusterView` knows of partitions."""

    settings: Settings
    routes: dict[int, Route]

    def learn(self, route: Route) -> None: ...


class Leaders:
    def __init__(self, view: Routing, network: Network) -> None:
        self._view = view
        self._network = network
        self._ask_at: dict[int, float] = {}
        self._asking: set[asyncio.Task[None]] = set()
        self._unreached: set[tuple[int, str]] = set()
        network.handle(AskRoute, self._tell_route)

    def leader_of(self, partition: int) -> str:
        """The leader as far as this node knows, or "" if there is none."""
        route = self._view.routes.get(partition)
        return route.leader if route else ""

    async def call(
        self,
        partition: int,
        request: Struct,
        reply_type: type[T],
        timeout: float = 5.0,
        *,
        bulk: bool = False,
        repeat: bool = True,
    ) -> T:
        """Sends `request` to the leader, and follows the leadership until `timeout` has passed.

        With `repeat`, a request whose fate is unknown is sent again, so it must be safe to run twice. Raises the
        handler's error, or `Unconfirmed` if an attempt may have taken effect, or else `Unavailable`.
        """
        deadline = time.monotonic() + timeout
        failure: type[Unavailable] = Unavailable
        cause = "it has no leader yet"
        while (left := deadline - time.monotonic()) > 0:
            if leader := self.leader_of(partition):
                try:
                    return await self._attempt(partition, leader, request, reply_type, left, bulk)
                except (NotLeader, Unreachable) as error:
                    cause = str(error)
                except Unconfirmed as error:
                    if not repeat:
                        raise
                    failure, cause = Unconfirmed, str(error)
            self.doubt(partition)
            if self.leader_of(partition) == leader:
                await asyncio.sleep(RETRY_S)
        if failure is Unconfirmed and any(log != partition == home_of(log) for log in self._view.routes):
            cause += ", perhaps because it is waiting for one of the partition's stripes"
        raise failure(f"partition {partition} did not answer in {timeout:g} s ({cause}); try again, or see /v1/status")

    async def each(
        self, request_for: Callable[[int], Struct], reply_type: type[T], timeout: float = 5.0, *, bulk: bool = False
    ) -> list[T]:
        """Calls every partition's leader at once. Returns the replies by partition, or raises the first error."""
        calls = [
            asyncio.ensure_future(self.call(partition, request_for(partition), reply_type, timeout, bulk=bulk))
            for partition in range(self._view.settings.partitions)
        ]
        try:
            return await asyncio.gather(*calls)
        finally:
            for call in calls:
                call.cancel()

    def doubt(self, partition: int) -> None:
        """Asks the replicas who leads, in case this node's watch on the metadata store is behind or cut off.

        For a stripe that it has never heard of, it asks the replicas of the home.
        """
        now = time.monotonic()
        route = self._view.routes.get(partition) or self._view.routes.get(home_of(partition))
        if route is None or now < self._ask_at.get(partition, 0.0):
            return
        self._ask_at[partition] = now + _ASK_EVERY_S
        for node in route.nodes:
            task = asyncio.create_task(self._ask(node, partition))
            self._asking.add(task)
            task.add_done_callback(self._asking.discard)

    async def _attempt(
        self, partition: int, leader: str, request: Struct, reply_type: type[T], timeout: float, bulk: bool
    ) -> T:
        """One call, given up as soon as another node leads: a paused leader would hold it until the timeout."""
        loop, started, ended = asyncio.get_running_loop(), time.monotonic(), False
        timer: asyncio.TimerHandle

        # It is passed to itself, since a reference to its own name would leave each call's objects to the collector.
        def look(again: Callable[..., None]) -> None:
            nonlocal timer
            if ended:
                return
            if self.leader_of(partition) != leader:
                patience.reschedule(loop.time())
                return
            if time.monotonic() > started + DOUBT_AFTER_S:
                self.doubt(partition)
            timer = loop.call_later(RETRY_S, again, again)

        timer = loop.call_later(2 * RETRY_S, look, look)
        try:
            async with asyncio.timeout(None) as patience:
                return await self._network.call(leader, request, reply_type, timeout, bulk=bulk)
        except TimeoutError:
            raise Unconfirmed(f"{leader} lost the lead before it answered") from None
        finally:
            timer.cancel()
            ended = True

    async def _ask(self, node: str, partition: int) -> None:
        began = time.monotonic()
        try:
            known = await self._network.call(node, AskRoute(partition), KnownRoute, _ASK_TIMEOUT_S)
        except KestrelError as error:
            if isinstance(error, Unreachable) and node == self.leader_of(partition):
                await self._complain(node, partition)
        else:
            if known.route is not None:
                self._view.learn(known.route)
            if node == self.leader_of(partition) and (took_s := time.monotonic() - began) > _SLOW_ANSWER_S:
                self._ask_at[partition] = began + min(_REST_FACTOR * took_s, _LONGEST_REST_S)

    async def _complain(self, node: str, partition: int) -> None:
        if (partition, node) not in self._unreached:
            self._unreached.add((partition, node))
            try:
                await asyncio.sleep(_ASK_TIMEOUT_S)  # A leader that has died is replaced meanwhile.
                if (route := self._view.routes.get(partition)) and route.leader == node:
                    await complain(self._network, lambda: self._view.routes.get(partition, route), node)
            finally:
                self._unreached.discard((partition, node))

    async def _tell_route(self, request: AskRoute) -> KnownRoute:
        return KnownRoute(self._view.routes.get(request.partition))
