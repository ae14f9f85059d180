"""Any of the faults, on partitions that are spread over several logs. Many come while that number is changing."""

import asyncio
import itertools
import random
import shutil
from pathlib import Path

from .gateways import Gateways
from .local import Node
from .machines import Machines
from .record import now
from .upgrade import Upgrade

RESIZE_FAULTS = ["trip-resizes", "rush-resizes"]
_STEPS = [
    f"{moment} {record}"
    for record in ("Planned", "Drained", "Announced", "Adopted", "Passed", "Opened", "Cutover", "Released")
    for moment in ("before logging", "after committing")
]
_TRIPPED_WITHIN_MS = 30_000
_RESIZING_SHARE = 0.6
_RESIZE_S = 2
"""About how long a change takes, so that faults fall into each of its steps."""


async def order_logs(gateways: Gateways, advertiser: str, logs: int | str) -> int:
    """Returns the advertiser's partition."""
    call = await gateways.insist([], "POST", "/v1/spread", {"advertiser": advertiser, "over": logs})
    if call.status != 202:
        raise ConnectionError(f"spreading got {call.status}: {call.reply}")
    return int(call.reply["partition"])


class Spreading(Machines):
    def __init__(self, *arguments, **options) -> None:
        super().__init__(*arguments, **options)
        self._wanted: dict[int, int] = {}
        self._advertisers: dict[int, str] = {}
        """One of each partition."""
        self._steps: list[str] = []

    async def _go_on(self) -> None:
        for name in self._record.advertisers:
            await self._order(name, 3)
        if await self._suffer("spread"):
            await super()._go_on()

    async def spread(self) -> None:
        """Nothing fails. This only waits for the first stripes, under the deadline of a recovery."""

    async def rush_resizes(self) -> None:
        """New orders overtake the last ones, amid a storm."""
        resizing = asyncio.create_task(self._keep_resizing(overtaken=[True]))
        try:
            await self.storm()
        finally:
            resizing.cancel()
        await self._order_again()

    async def trip_resizes(self) -> None:
        """At four steps in turn, the first node to get there is paused or killed, or every node loses power."""
        folder = self._cluster.folder / "steps"
        for node in self._cluster.nodes:
            if node.env.get("KESTREL_TRIPWIRES") != str(folder):
                await node.end()
                node.start_with(node.command[0], folder)
        resizing = asyncio.create_task(self._keep_resizing(overtaken=[False, True]))
        try:
            for _ in range(4):
                self._steps = self._steps or self._draw.sample(_STEPS, len(_STEPS))
                await self._harm_at(folder / self._steps.pop())
        finally:
            resizing.cancel()
        await self._order_again()

    async def _harm_at(self, step: Path) -> None:
        harm = self._draw.choice(["pause", "kill", "kill", "power cut"])
        if (node := await self._first_at(step)) is None:
            self._record.troubles.append(("recovery", f"no resize got to the step {step.name} in time"))
            return
        self._note(f"{harm} {step.name},")
        if harm == "power cut":
            await self._cut_power(self._cluster.nodes)
        else:
            await (self._freeze if harm == "pause" else self._down)([node])
        await asyncio.sleep(self._draw.uniform(2, 5))

    async def _first_at(self, step: Path) -> Node | None:
        step.mkdir(parents=True, exist_ok=True)
        until = now() + _TRIPPED_WITHIN_MS
        while not (step / "node").is_symlink() and now() < until:
            await asyncio.sleep(0.005)
        disarmed = step.rename(step.with_name("disarmed"))
        frozen = [int(path.readlink().name) for path in disarmed.iterdir()]
        shutil.rmtree(disarmed)
        return next((node for node in self._cluster.nodes if node.pid in frozen), None)

    async def _keep_resizing(self, overtaken: list[bool]) -> None:
        """Orders are overtaken or left to finish, in turn. On a slow machine, only the latter reach every step."""
        draw = random.Random(self._draw.random())
        for is_overtaken in itertools.cycle(overtaken):
            for name in list(self._advertisers.values()):
                await self._order(name, draw.randint(1, 5))
            await (asyncio.sleep(draw.choice([0.2, 0.5, 1, 2, 3])) if is_overtaken else self._resized())

    async def _order_again(self) -> None:
        """An order that was cut short may take effect all the same."""
        await super()._recovered()
        for partition, name in self._advertisers.items():
            await self._order(name, self._wanted[partition])

    async def _order(self, advertiser: str, logs: int) -> None:
        partition = await order_logs(self._gateways, advertiser, logs)
        self._wanted[partition], self._advertisers[partition] = logs, advertiser

    async def _aim(self) -> str:
        if not self._advertisers or self._draw.random() >= _RESIZING_SHARE:
            return await super()._aim()
        for name in self._advertisers.values():
            await self._order(name, self._draw.choice([1, 2, 3, 4, 5]))
        await asyncio.sleep(self._draw.uniform(0, _RESIZE_S))
        return f" while resizing to {' '.join(map(str, self._wanted.values()))}"

    async def _find_leaders(self) -> None:
        """Half of the faults aim at the partitions' own leaders. Nearly every other node leads a stripe."""
        await super()._find_leaders()
        if self._draw.random() < 0.5:
            self._leaders = set()

    async def _recovered(self) -> None:
        await super()._recovered()
        await self._resized()

    async def _resized(self) -> None:
        while self._wanted:
            reply = await self._gateways.request("GET", "/v1/status", seconds=2)
            partitions = reply.json()["partitions"] if reply.status == 200 else []
            if self._wanted.items() <= {(number, each["logs"]) for number, each in enumerate(partitions)}:
                return
            await asyncio.sleep(0.2)


class SpreadUpgrade(Spreading, Upgrade):
    """Spreads under the previous release, so that most restarts come amid a resize."""

    async def _upgrade(self, planned_end: float) -> bool:
        for name in self._record.advertisers:
            await self._order(name, 2)
        return await self._suffer("spread") and await super()._upgrade(planned_end)
