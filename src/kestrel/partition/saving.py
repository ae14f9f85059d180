"""Whether a node's replicas can save events now: by their leaders' word, on a record written after the question."""

import asyncio
import contextlib

from msgspec import Struct

from kestrel import limits
from kestrel.errors import KestrelError
from kestrel.log.route import Route
from kestrel.partition.host import Host
from kestrel.storage import disk
from kestrel.topics import topic

SYNC_S = 1.5
"""How long a leader waits for a replica to sync the record."""
ASK_LEADER_S = SYNC_S + 0.5
ANSWER_S = 2 * ASK_LEADER_S + 0.5
"""For `AskCanSave`, which may first have to wait for an earlier check to end."""
_LOOK_EVERY_S = 0.01


@topic(0xC9C2170A)
class AskCanSave(Struct, frozen=True):
    """Answered by any node with what keeps it from saving, in words, or with nothing."""


@topic(0xB9195FF1)
class AwaitSync(Struct, frozen=True):
    """Answered by the leader: whether this node, as a voter, has synced a record that was written after the request."""

    partition: int
    node: str


class SavingCheck:
    def __init__(self, node: Host) -> None:
        self._node = node
        self._checking = asyncio.Lock()
        self._begun = self._ended = 0
        self._obstacle = ""
        node.network.handle(AskCanSave, self._answer)
        node.network.handle(AwaitSync, self._await_sync)

    async def _answer(self, _: AskCanSave) -> str:
        """Those who wait together share a check that began after they came, since `/healthz` takes no token."""
        begun = self._begun
        async with self._checking:
            if self._ended <= begun:
                self._begun += 1
                self._obstacle = await self._check()
                self._ended = self._begun
            return self._obstacle

    async def _check(self) -> str:
        node = self._node
        if not (routes := [route for route in node.view.open_routes().values() if node.name in route.nodes]):
            return ""
        found = await asyncio.gather(self._lack_of_room(), *map(self._ask_leader, routes))
        return next(filter(None, found), "")

    async def _lack_of_room(self) -> str:
        node = self._node
        try:
            async with asyncio.timeout(ASK_LEADER_S):
                free_bytes = await asyncio.to_thread(disk.free_bytes, node.wal.directory)
        except OSError as error:
            return f"disk: {node.name} can't tell how much room it has ({error.strerror or 'no answer'})"
        return f"disk: {node.name} is nearly full" if free_bytes < limits.FREE_DISK_BYTES else node.full

    async def _ask_leader(self, route: Route) -> str:
        node, subject = self._node, f"partition {route.partition}"
        if not route.leader:
            return f"{subject} has no leader yet"
        try:
            synced = await node.network.call(route.leader, AwaitSync(route.partition, node.name), bool, ASK_LEADER_S)
        except KestrelError as error:
            return f"{subject}: {node.name} can't ask its leader: {error}"
        return "" if synced else f"{subject}: the leader has not seen {node.name} sync; check its disk and network"

    async def _await_sync(self, request: AwaitSync) -> bool:
        node = self._node
        partition = node.replication.leading(request.partition)
        leader, after = partition.replica.leader, partition.log.last
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SYNC_S):
                while leader and leader is partition.replica.leader:
                    if leader.synced_by(request.node) > after:
                        return True
                    if partition.log.last == after:
                        leader.tick_soon()
                        node.replication.wake(partition, wholly=False)
                    await asyncio.sleep(_LOOK_EVERY_S)
        return False
