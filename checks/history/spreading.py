"""Any of the faults, on partitions that are spread over several logs. Many come while that number is changing."""

import asyncio

from .strains import Strains

_RESIZING_SHARE = 0.6
_RESIZE_S = 2
"""About how long a change takes, so that faults fall into each of its steps."""


class Spreading(Strains):
    async def run(self) -> None:
        self._wanted: dict[int, int] = {}
        self._advertisers: dict[int, str] = {}
        """One of each partition."""
        for name in self._record.advertisers:
            await self._order(name, 3)
        if await self._suffer("spread"):
            await super().run()

    async def spread(self) -> None:
        """Nothing fails. This only waits for the first stripes, under the deadline of a recovery."""

    async def _order(self, advertiser: str, logs: int) -> None:
        call = await self._gateways.insist([], "POST", "/v1/spread", {"advertiser": advertiser, "over": logs})
        if call.status != 202:
            raise ConnectionError(f"spreading got {call.status}: {call.reply}")
        self._wanted[call.reply["partition"]] = logs
        self._advertisers[call.reply["partition"]] = advertiser

    async def _aim(self) -> str:
        if self._draw.random() >= _RESIZING_SHARE:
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
        while True:
            reply = await self._gateways.request("GET", "/v1/status", seconds=2)
            partitions = reply.json()["partitions"] if reply.status == 200 else []
            if self._wanted.items() <= {(number, each["logs"]) for number, each in enumerate(partitions)}:
                return
            await asyncio.sleep(0.2)
