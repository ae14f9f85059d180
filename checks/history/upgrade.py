"""A rolling upgrade, done as the manual says. Any other faults come while releases are mixed, and after it."""

import asyncio
import re
import signal
from pathlib import Path

from .events import plan_spans
from .gateways import Gateways
from .local import Local, Node
from .machines import Machines
from .operators import Operators
from .record import MINUTE, Record, now
from .senders import Senders

FINISHING_STEPS = 5
"""Those of `tripwires.py`."""
_LEAST_LEFT_MS, _MOST_ADDED_MS = 10_000, 5 * MINUTE


class Upgrade(Machines):
    def __init__(
        self,
        cluster: Local,
        kinds: list[str],
        record: Record,
        gateways: Gateways,
        operators: Operators,
        senders: Senders,
        *,
        python: str,
        finishing: str | None,
    ) -> None:
        super().__init__(cluster, kinds, record, gateways, operators, senders)
        self._old, self._new, self._finishing = cluster.python, python, finishing
        self._tripwires = cluster.folder / "tripwires"
        self._tripwires.mkdir()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            upgrading = group.create_task(self._upgrade(self._record.ended))
            group.create_task(self._prolong_load(upgrading))
            if await upgrading:
                await self._go_on()

    async def _prolong_load(self, upgrading: asyncio.Task[bool]) -> None:
        """Every step of the upgrade and an epoch's activation must meet the load, also on a slow machine."""
        record, latest = self._record, self._record.ended + _MOST_ADDED_MS
        while now() < record.ended < latest:
            if upgrading.done() and (record.may_wait or any(each["activated"] for each in record.epochs[1:])):
                return
            record.ended = max(record.ended, now() + record.settings.ahead_ms + _LEAST_LEFT_MS)
            record.spans[:] = plan_spans(record.settings, record.began, record.ended)
            await asyncio.sleep(0.2)

    async def _upgrade(self, planned_end: float) -> bool:
        await asyncio.sleep(3)
        half_time = (now() + planned_end) / 2
        if not (await self._suffer("upgrade-node") and await self._suffer_until(half_time)):
            return False
        steps = ["upgrade-node"] * len(self._running(self._old)) + ["downgrade-node", "upgrade-node", "finish-upgrade"]
        for done, step in enumerate(steps):
            # Each mix of releases gets a share of the load.
            await asyncio.sleep(0 if self._kinds else (planned_end - now()) / 1000 / (len(steps) - done + 6))
            if now() > self._record.ended:
                self._record.troubles.append(("substance", f"the load had ended before {step}; raise --duration"))
            if not await self._suffer(step):
                return False
        return True

    async def upgrade_node(self) -> None:
        await self._switch(self._old, self._new)

    async def downgrade_node(self) -> None:
        node = await self._switch(self._new, self._old)
        await self._recovered()
        reply = await self._gateways.request("POST", "/v1/upgrade/finish", url=self._running(self._new)[0].url)
        if reply.status != 409 or node.name not in reply.json()["detail"]:
            self._record.troubles.append(("gates", f"finishing got {reply.status} while {node.name} was old"))

    async def finish_upgrade(self) -> None:
        self._cluster.python = self._new
        await asyncio.gather(self._cluster.command("cluster", "finish-upgrade"), self._crash_at_each_step())
        await self._recovered()
        await self._cluster.command("cluster", "finish-upgrade")
        for node in self._cluster.nodes:
            reply = await self._gateways.request("GET", "/v1/status", url=node.url)
            if reply.status != 200 or any(each["subject"] == "upgrade" for each in reply.json()["problems"]):
                self._record.troubles.append(("status", f"{node.name} does not show the upgrade as finished"))
            for line in re.findall(r".* was sent to a node of level .*", node.log.read_text(errors="replace")):
                self._record.troubles.append(("gates", line))

    async def _crash_at_each_step(self) -> None:
        cluster, seen = self._cluster, set[Path]()
        while self._finishing and len(seen) < FINISHING_STEPS:
            await asyncio.sleep(0.005)
            if not (tripped := set(self._tripwires.iterdir()) - seen):
                continue
            seen |= tripped
            frozen, nodes = {int(path.readlink().name) for path in tripped}, cluster.nodes + cluster.spares
            everything = self._finishing != "kill"
            victims = [each for each in [*nodes, *cluster.etcd] if everything or each.pid in frozen]
            self._note(f"{self._finishing} {' and '.join(path.name for path in tripped)},")
            cut = self._finishing == "power-cut"
            await asyncio.gather(*(each.lose_power() if cut else each.end() for each in victims))
            for each in victims:
                each.start()

    def _running(self, python: str) -> list[Node]:
        return [node for node in self._cluster.nodes + self._cluster.spares if node.command[0] == python]

    async def _switch(self, before: str, after: str) -> Node:
        node = self._draw.choice(self._running(before))
        self._note(node.name)
        await node.end(signal.SIGTERM)
        node.start_with(after, self._tripwires if self._finishing and after == self._new else None)
        return node
