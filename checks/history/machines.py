"""Machines that half work: disks that hang, fail or fill up, and links that are cut one way."""

import asyncio
import contextlib
import subprocess
from collections.abc import Iterator, Sequence
from urllib.parse import urlsplit

from .local import Node
from .process import Process
from .record import now
from .strains import Strains

MACHINE_FAULTS = [
    *("hang-disk", "hang-disks", "slow-disk", "fail-disk", "fill-disk", "fill-disks", "fill-and-power-cut"),
    *("cut-off", "cut-peers", "cut-inbound", "cut-outbound", "cut-replies", "cut-pair", "lose-packets"),
]
ETCD_MACHINE_FAULTS = ["cut-etcd", "cut-etcd-replies", "hang-etcd-disks"]
_LASTS_S = 25
"""Longer than saving may stop, and than a silent node is waited for."""


class Machines(Strains):
    # Disks

    async def hang_disk(self) -> None:
        async with self._ordeal(live=True, mendable=True):
            await _hang(self._nodes(1), _LASTS_S)

    async def hang_disks(self) -> None:
        await _hang(self._nodes(self._draw.choice([2, 3])), self._draw.choice([1.5, 4, 8]))

    async def slow_disk(self) -> None:
        nodes, stall, until = self._nodes(1), self._draw.choice([0.2, 0.6, 2]), now() + _LASTS_S * 1000
        self._note(f"by {stall} s")
        async with self._ordeal(live=True, mendable=True):
            while now() < until:
                await _hang(nodes, stall)
                await asyncio.sleep(0.01)

    async def hang_etcd_disks(self) -> None:
        async with self._ordeal(live=True, mendable=True):
            await _hang(self._draw.sample(self._cluster.etcd, self._draw.randint(1, 3)), _LASTS_S)

    async def fail_disk(self) -> None:
        """The node may end. It is started again once its disk works."""
        [node] = self._nodes(1)
        async with self._ordeal(live=True):
            await node.disk.fail()
            await asyncio.sleep(_LASTS_S)
        await node.end()
        await node.disk.mount_again()
        await self._cut_power([node])

    async def fill_disk(self) -> None:
        async with self._ordeal(live=True, mendable=True):
            await self._fill(self._nodes(1))

    async def fill_disks(self) -> None:
        async with self._ordeal(outage=True, mendable=True):
            await self._fill(self._nodes(self._draw.choice([2, len(self._cluster.nodes)])))

    async def fill_and_power_cut(self) -> None:
        nodes = self._cluster.nodes
        async with self._ordeal(outage=True, mendable=True, ends_nodes=True):
            await self._fill(nodes, 4, freeing=False)
            await self._cut_power(nodes, lambda: [node.disk.fill() for node in nodes])
            await self._fill(nodes, 10)

    async def _fill(self, nodes: list[Node], seconds: float = _LASTS_S, freeing: bool = True) -> None:
        """Another program takes whatever the node frees."""
        until = now() + seconds * 1000
        while now() < until:
            await asyncio.gather(*(asyncio.to_thread(node.disk.fill) for node in nodes), asyncio.sleep(0.3))
        for node in nodes if freeing else []:
            node.disk.free()

    # Links. Clients reach every node throughout.

    async def cut_off(self) -> None:
        node, others = self._one_and_others()
        await self._cut(_calls([node], _ports(others) + self._etcd_ports()), _calls(others, _ports([node])))

    async def cut_peers(self) -> None:
        """The node still reaches the metadata store."""
        node, others = self._one_and_others()
        await self._cut(_calls([node], _ports(others)), _calls(others, _ports([node])))

    async def cut_inbound(self) -> None:
        node, others = self._one_and_others()
        await self._cut(_calls(others, _ports([node])))

    async def cut_outbound(self) -> None:
        node, others = self._one_and_others()
        await self._cut(_calls([node], _ports(others)))

    async def cut_replies(self) -> None:
        node, others = self._one_and_others()
        await self._cut(_replies([node], _ports(others)))

    async def cut_pair(self) -> None:
        one, other = self._nodes(2)
        await self._cut(_calls([one], _ports([other])), _calls([other], _ports([one])))

    async def lose_packets(self) -> None:
        node, others = self._one_and_others()
        rules = _calls([node], _ports(others)), _calls(others, _ports([node]))
        await self._cut(*(f"{rule} numgen random mod 100 < 25" for rule in rules))

    async def cut_etcd(self) -> None:
        await self._cut(_calls(self._nodes(1), self._etcd_ports()))

    async def cut_etcd_replies(self) -> None:
        """What the node has just written takes effect, and it doesn't learn that."""
        await self._cut(_replies(self._nodes(1), self._etcd_ports()))

    def _one_and_others(self) -> tuple[Node, list[Node]]:
        [node] = self._nodes(1)
        return node, [each for each in self._cluster.nodes + self._cluster.spares if each is not node]

    def _etcd_ports(self) -> list[int | None]:
        return [urlsplit(url).port for url in self._cluster.etcd_urls]

    async def _cut(self, *rules: str) -> None:
        async with self._ordeal(live=True, mendable=True, ends_nodes=True):
            with _dropping(rules):
                await asyncio.sleep(self._draw.choice([2, 5, _LASTS_S, _LASTS_S]))


async def _hang(processes: Sequence[Process], seconds: float) -> None:
    with contextlib.ExitStack() as stack:
        for each in processes:
            stack.enter_context(each.disk.hanging())
        await asyncio.sleep(seconds)


def _ports(nodes: list[Node]) -> list[int]:
    return [int(node.flag("--port")) + 1 for node in nodes]


def _calls(callers: list[Node], ports: list) -> str:
    return f"ct mark {_set([node.group for node in callers])} tcp dport {_set(ports)}"


def _replies(callers: list[Node], ports: list) -> str:
    return f"ct mark {_set([node.group for node in callers])} tcp sport {_set(ports)}"


def _set(numbers: list) -> str:
    return "{" + ", ".join(map(str, numbers)) + "}"


@contextlib.contextmanager
def _dropping(rules: Sequence[str]) -> Iterator[None]:
    """On arrival, so that the sender's kernel doesn't know."""
    lines = "".join(f"{rule} drop;" for rule in rules)
    chain = f"table inet cuts {{ chain arriving {{ type filter hook input priority 0; {lines} }}; }}"
    subprocess.run(["nft", chain], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet cuts"], check=True)
