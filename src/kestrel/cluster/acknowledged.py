"""How far a gateway has seen each log committed. Disks that all go back look sound, unless it outlives them."""

import asyncio
import contextlib

from kestrel.cluster.records import WITNESSES
from kestrel.cluster.view import ClusterView
from kestrel.errors import Damaged, NotLeader, Unavailable
from kestrel.log.candidate import LEAST_SKIP
from kestrel.log.route import Witness
from kestrel.meta import codec
from kestrel.times import until_tick
from kestrel.troubles import Troubles

LOOK_EVERY_S = 0.25
"""Replicas need the store in order to start, and then wait a second before a takeover."""
LOST = (
    "its disks have gone back, and it has lost events that this gateway had acknowledged. "
    "Have ad servers send again what they have, and then restart this node"
)


class Acknowledged:
    def __init__(self, view: ClusterView, troubles: Troubles) -> None:
        self._view, self._troubles = view, troubles
        self._newest: dict[int, tuple[int, int]] = {}
        """A position and its log time, by partition."""
        self._before_skip: dict[int, int] = {}
        """The newest from before positions were last skipped."""

    def note(self, partition: int, position: int, time: int) -> None:
        newest, _ = self._newest.get(partition, (0, 0))
        if position > newest:
            self._newest[partition] = position, time
            if position - newest > LEAST_SKIP // 2:
                self._before_skip[partition] = newest

    def review(self) -> None:
        """Raises an alarm over a takeover that came before anyone could tell the store."""
        for partition, (position, _) in self._newest.items():
            loss = route.loss if (route := self._view.routes.get(partition)) else None
            seen = position, self._before_skip.get(partition, 0)
            if loss and not loss.ordered and any(loss.end < each <= loss.resume for each in seen):
                self._troubles.note(f"recovery of partition {partition}", Unavailable(LOST))

    async def run(self) -> None:
        """Once the store is back from an outage, tells it what the leaders may no longer be there to tell."""
        owed = False
        while True:
            await asyncio.sleep(until_tick(LOOK_EVERY_S))
            self.review()
            if owed := bool(self._newest) and (owed or bool(self._view.meta.problem)):
                with contextlib.suppress(Unavailable):
                    await self._tell_store()
                    owed = False

    async def _tell_store(self) -> None:
        """Any later term holds an earlier one's commits, so the witness is true whichever term it came from."""
        view = self._view
        stored = {item.key: item.value for item in (await view.meta.snapshot(WITNESSES)).items}
        for partition, (position, time) in list(self._newest.items()):
            key, route, witness = f"{WITNESSES}{partition}", view.routes[partition], Witness()
            with contextlib.suppress(KeyError, Damaged):
                witness = codec.decode(stored[key], Witness, key)
            if position > witness.least_end(route):
                with contextlib.suppress(NotLeader):
                    await view.witness(partition, Witness(route.term, position, time), durable=True)
