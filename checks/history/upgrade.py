"""A rolling upgrade, done as the manual says. Any other faults come while releases are mixed, and after it."""

import asyncio
import signal
from pathlib import Path

from .gateways import Gateways
from .local import Local, Node
from .operators import Operators
from .record import Record, now
from .senders import Senders
from .strains import Strains

FINISHING_STEPS = 5
"""Those of `tripwires.py`."""


class Upgrade(Strains):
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
        await asyncio.sleep(3)
        half_time = (now() + self._record.ended) / 2
        if not (await self._suffer("upgrade-node") and await self._suffer_until(half_time)):
            return
        steps = ["upgrade-node"] * len(self._running(self._old)) + ["downgrade-node", "upgrade-node", "finish-upgrade"]
        for done, step in enumerate(steps):
            # Each mix of releases gets a share of the load.
            await asyncio.sleep(0 if self._kinds else (self._record.ended - now()) / 1000 / (len(steps) - done + 6))
            if now() > self._record.ended:
                self._record.troubles.append(("substance", f"the load had ended before {step}; raise --duration"))
            if not await self._suffer(step):
                return
        await self._suffer_until(self._record.ended)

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
            await asyncio.gather(*(each.end() for each in victims))
            if self._finishing == "power-cut":
                for node in nodes:
                    node.clear_memory()
            for each in victims:
                each.start()

    def _running(self, python: str) -> list[Node]:
        return [node for node in self._cluster.nodes + self._cluster.spares if node.command[0] == python]

    async def _switch(self, before: str, after: str) -> Node:
        node = self._draw.choice(self._running(before))
        self._note(node.name)
        await node.end(signal.SIGTERM)
        trips = self._finishing and after == self._new
        program = [str(Path(__file__).with_name("tripwires.py"))] if trips else ["-m", "kestrel"]
        node.command = [after, "-P", *program, *node.command[node.command.index("node") :]]
        node.env = node.env | {"KESTREL_TRIPWIRES": str(self._tripwires)}
        node.start()
        return node
