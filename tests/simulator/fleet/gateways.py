"""Traffic that takes a gateway's way: through each node's production `Dispatcher`, within its leaders' credit."""

import asyncio
import json
import time
from collections import Counter

import numpy as np

from kestrel import limits
from kestrel.counting.decode import Router
from kestrel.counting.routing import Logs
from kestrel.ingest.dispatch import Dispatcher, PartitionBatch
from kestrel.partition.submit import Outcome, Submit, Submitted
from kestrel.times import TICK_S
from tests.simulator.fleet.network import Session
from tests.simulator.fleet.traffic import DAY_MS, Traffic
from tests.simulator.loop import OWNER
from tests.simulator.oracle import require


class Gateway:
    """Gives a dispatcher its turns, as `Ingest` does. It owns the batches, which have one event each."""

    def __init__(self, process):
        self._process, self._node, self._answers = process, process.node, {}
        self._partitions = process.world.settings.partitions
        self.dispatcher = Dispatcher(self._node.leaders, self._session_with, self._partitions)
        self._node.network.converse(Submitted, self._receive)
        self._reviewing = None

    async def post(self, event):
        """Returns "saved", "unconfirmed", or why the event was refused."""
        layouts = {home: self._node.view.layout(home).stripes for home in range(self._partitions)}
        (router := Router(self._partitions)).add(json.dumps(event).encode(), False)
        batch = PartitionBatch(self, *router.drain(logs=Logs(self._partitions, layouts)))
        answer = self._answers[batch] = asyncio.get_running_loop().create_future()
        self.dispatcher.offer([batch], time.monotonic())
        self._send()
        if self._reviewing is None or self._reviewing.done():
            self._reviewing = self._process.spawn(self._review())
        return await answer

    def settle(self, batch, result, cause):
        require(batch in self._answers, "a batch was settled twice")
        is_saved = result.status == "done" and Outcome.REFUSED not in result.outcomes
        if not (answer := self._answers.pop(batch)).done():
            answer.set_result("saved" if is_saved else "unconfirmed" if batch.maybe_written else cause)

    def may_surge(self, batch):
        return np.zeros(batch.chunk.count, np.bool_)

    async def _review(self):
        while self._answers:
            await asyncio.sleep(TICK_S / 2)
            self.dispatcher.review(now := time.monotonic())
            self.dispatcher.seek_leaders()
            self._send()
            waits_s = [now - batch.offered_at for batch in self._answers]
            require(max(waits_s, default=0) <= limits.INGEST_DEADLINE_S, "a batch outlasted its deadline", waits_s)
        require(not self.dispatcher.queued_bytes, "credit leaked")

    def _session_with(self, name):
        return Session(self._node.network, name) if name in self._process.world.running() else None

    def _send(self):
        for session, parts in self.dispatcher.take_parts(time.monotonic()).items():
            session.send(Submit(parts))

    def _receive(self, session, message):
        self.dispatcher.receive(message, time.monotonic())
        self._send()


class ThroughGateways(Traffic):
    """A refused event is dropped, so that the archives can show that it was not written."""

    def __init__(self, world):
        super().__init__(world)
        self.refused, self.answers, self._gateways = set(), Counter(), {}

    async def send(self, advertiser, days_ago=0, **fields):
        world, began, attempts = self.world, self.world.loop.time(), 0
        event = {"id": f"e{next(self._numbers)}", "type": "impression", "advertiser": advertiser, "campaign": "c"}
        event |= fields | {"time": world.true_ms() - int(days_ago * DAY_MS)}

        async def post(node):
            nonlocal attempts
            attempts, process = attempts + 1, OWNER.get()
            if process not in self._gateways:
                self._gateways[process] = Gateway(process)
            return await self._gateways[process].post(event)

        while True:
            self.answers[answer := await world.on_any_node(post)] += 1
            if answer == "saved":
                self.saved.add(event["id"])
                return self.waits_s.append(world.loop.time() - began)
            if answer != "unconfirmed" and attempts == 1:
                return self.refused.add(event["id"])
            await asyncio.sleep(TICK_S)
