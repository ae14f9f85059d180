"""Seeded faults for a local cluster. After each, the cluster must recover by itself before the next begins."""

import asyncio
import contextlib
import random
import shutil
import signal
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from .gateways import Gateways
from .local import GONE_AFTER_S, MOST_NODES, WORKERS, Local, Node
from .operators import Operators
from .process import Process
from .readers import Reader
from .record import MINUTE, Fault, Record, now
from .run import say
from .senders import Senders

NODE_FAULTS = [
    *("kill", "bounce", "kill-two", "kill-all", "pause", "pause-two", "pause-in-turn", "empty", "kill-all-empty-one"),
    *("roll-back", "flip-bits", "tear", "lose-file", "rot", "rolling-restart", "add-and-drain", "replace"),
    *("storm", "lose-machine", "long-pause", "kill-workers", "hang-worker", "hang-workers"),
    *("power-cut", "power-cut-two", "power-cut-and-kill", "crash-and-harm"),
    *("slow", "slow-two", "slow-in-turn", "slow-and-kill"),
]
ZONE_FAULTS = ["lose-zone"]
ETCD_FAULTS = ["etcd-kill", "etcd-pause", "etcd-outage", "etcd-outage-and-kill", "power-cut-with-etcd"]
_RECOVERY_S = 150
_CURE_S = 90
"""A hung worker is replaced after a minute. The rest is for noticing it, and for the work that has piled up."""


class Faults:
    """Each fault is the method of its name."""

    def __init__(
        self,
        cluster: Local,
        kinds: list[str],
        record: Record,
        gateways: Gateways,
        operators: Operators,
        senders: Senders,
    ) -> None:
        self._cluster, self._kinds, self._senders = cluster, kinds, senders
        self._record, self._gateways, self._operators = record, gateways, operators
        self._draw = random.Random(f"faults {record.seed}")
        self._stalls = random.Random(f"stalls {record.seed}")
        self._deck: list[str] = []
        self._harmed: set[str] = set()
        self._leaders: set[str] = set()
        self._fault = Fault("", 0)

    async def run(self) -> None:
        await asyncio.sleep(3)
        await self._go_on()

    async def _go_on(self) -> None:
        await self._suffer_until(self._record.ended)

    async def _suffer_until(self, end: float) -> bool:
        while self._kinds and now() < end - 3000:
            self._deck = self._deck or random.Random(self._draw.random()).sample(self._kinds, len(self._kinds))
            if not await self._suffer(self._deck.pop()):
                return False
        return True

    async def _suffer(self, kind: str) -> bool:
        """Returns whether the cluster recovered."""
        await self._find_leaders()
        aim = await self._aim()
        self._fault = fault = Fault(f"{kind}{aim}:", now())
        self._record.faults.append(fault)
        inject: Callable[[], Awaitable[None]] = getattr(self, kind.replace("-", "_"))
        try:
            async with asyncio.timeout(_RECOVERY_S):
                await inject()
            fault.ended = now()
            async with asyncio.timeout(_RECOVERY_S):
                await self._recovered()
        except TimeoutError:
            self._record.troubles.append(("recovery", f"no recovery within {_RECOVERY_S} s from {fault.what}"))
            return False
        except ConnectionError as error:
            self._record.troubles.append(("recovery", f"{fault.what}: {error}"))
            return False
        fault.recovered = now()
        say(f"{fault.what}; recovered {(fault.recovered - fault.ended) / 1000:.1f} s after its end")
        return True

    async def _find_leaders(self) -> None:
        reply = await self._gateways.request("GET", "/v1/status", seconds=2)
        if reply.status == 200:
            self._leaders = {each["leader"] for each in reply.json()["partitions"]}

    async def _aim(self) -> str:
        """Waits for a closing, which is also when epochs switch, or for an operator's call."""
        target = self._draw.choice(["staging", "activation", "invoicing"])
        delay, after_closing = self._draw.uniform(0, 0.04), self._draw.uniform(-0.1, 0.9)
        to_closing = (self._record.settings.lateness_ms - now()) % MINUTE / 1000
        if to_closing < 10:
            await asyncio.sleep(max(0, to_closing + after_closing))
            return " at closing"
        event = self._operators.about_to[target]
        event.clear()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(event.wait(), 2)
        await asyncio.sleep(delay)
        return f" at {target}" if event.is_set() else ""

    async def _recovered(self) -> None:
        for node in self._cluster.nodes:
            while (await self._gateways.request("GET", "/healthz", url=node.url, seconds=2)).status != 200:
                if not node.running:
                    last = node.log.read_text(errors="replace").splitlines()[-1:]
                    self._record.troubles.append(("recovery", f"{node.name} ended by itself: {last}"))
                    await node.end()
                    node.start()
                    await asyncio.sleep(5)
                await asyncio.sleep(0.2)
        await self._cluster.command("cluster", "wait")

    def _note(self, text: str) -> None:
        self._fault.what += f" {text}"

    def _nodes(self, count: int) -> list[Node]:
        """Usually leaders: a node that has just come back may lead nothing."""
        nodes = self._draw.sample(self._cluster.nodes, len(self._cluster.nodes))
        if self._draw.random() < 0.8:
            nodes.sort(key=lambda node: node.name not in self._leaders)
        del nodes[count:]
        self._note(" ".join(node.name for node in nodes))
        return nodes

    async def _linger(self) -> None:
        await asyncio.sleep(self._draw.choice([0.4, 0.8, 1.5, 4, 6]))

    async def _down(self, processes: Sequence[Process], meanwhile: Callable[[], object] | None = None) -> None:
        await asyncio.gather(*(each.end() for each in processes))
        await self._linger()
        if meanwhile:
            await asyncio.to_thread(meanwhile)
        for each in processes:
            each.start()

    async def _cut_power(self, nodes: Sequence[Process], meanwhile: Callable[[], object] | None = None) -> None:
        """Unlike a kill, this leaves a node no proof that its disk is current."""
        await self._lose_power(nodes)
        await self._down(nodes, meanwhile)

    async def _lose_power(self, processes: Sequence[Process]) -> None:
        stall = self._stalls.choice([0, 0.05, 0.3])
        await asyncio.gather(*(each.lose_power(stall) for each in processes))

    async def _freeze(self, processes: Sequence[Process]) -> None:
        for each in processes:
            each.send(signal.SIGSTOP)
        await self._linger()
        for each in processes:
            each.send(signal.SIGCONT)

    async def _stutter(self, processes: Sequence[Process], seconds: float) -> None:
        """Each loses half its time or more, in short slices, as on a host that withholds it."""
        until, slice_s = now() + 1000 * seconds, self._draw.choice([0.005, 0.02, 0.1])

        async def stutter(process: Process, draw: random.Random) -> None:
            while now() < until:
                process.send(signal.SIGSTOP)
                try:
                    await asyncio.sleep(slice_s * draw.uniform(1, 2))
                finally:
                    process.send(signal.SIGCONT)
                await asyncio.sleep(slice_s)

        await asyncio.gather(*(stutter(each, random.Random(self._draw.random())) for each in processes))

    async def slow(self) -> None:
        await self._stutter(self._nodes(1), 6)

    async def slow_two(self) -> None:
        await self._stutter(self._nodes(2), 6)

    async def slow_in_turn(self) -> None:
        """Logs are handed on, and back to nodes that are about to be slow again."""
        for node in self._nodes(3) * 2:
            await self._stutter([node], self._draw.uniform(1, 4))

    async def slow_and_kill(self) -> None:
        """One of its heirs dies, at about the time of the handover."""
        (slow, heir), delay = self._nodes(2), self._draw.uniform(0.3, 1.5)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._stutter([slow], 6))
            await asyncio.sleep(delay)
            await self._down([heir])

    async def kill(self) -> None:
        await self._down(self._nodes(1))

    async def bounce(self) -> None:
        """Kills a node again while it is rejoining."""
        [node] = self._nodes(1)
        for _ in range(3):
            await node.end()
            node.start()
            await asyncio.sleep(self._draw.uniform(0.5, 2))

    async def kill_two(self) -> None:
        await self._down(self._nodes(2))

    async def kill_all(self) -> None:
        await self._down(self._cluster.nodes)

    async def power_cut(self) -> None:
        await self._cut_power(self._cluster.nodes)

    async def power_cut_two(self) -> None:
        await self._cut_power(self._nodes(2))

    async def power_cut_and_kill(self) -> None:
        """One machine loses power, and the processes on all others crash."""
        [unlucky], nodes = self._nodes(1), self._cluster.nodes
        await asyncio.gather(*(node.lose_power() if node is unlucky else node.end() for node in nodes))
        await self._down(nodes)

    async def crash_and_harm(self) -> None:
        """The machine stays up, so its memory tells of more than the disk still has."""
        [node] = self._nodes(1)
        harm = self._draw.choice([flip, _tear])
        await self._down([node], lambda: self._harm(node, harm))

    async def pause(self) -> None:
        await self._freeze(self._nodes(1))

    async def pause_two(self) -> None:
        await self._freeze(self._nodes(2))

    async def pause_in_turn(self) -> None:
        for node in self._nodes(3):
            await self._freeze([node])

    async def storm(self) -> None:
        """Kills and pauses that overlap, with no time to recover between them. Every disk stays whole."""
        until = now() + 15_000

        async def harass(process: Process, draw: random.Random) -> None:
            while now() < until:
                await asyncio.sleep(draw.uniform(0.5, 5))
                if draw.random() < 0.4:
                    await process.end()
                    process.start()
                else:
                    process.send(signal.SIGSTOP)
                    await asyncio.sleep(draw.uniform(0.3, 1.3))
                    process.send(signal.SIGCONT)

        victims = [*self._cluster.nodes, *self._cluster.etcd[:2]]
        await asyncio.gather(*(harass(each, random.Random(self._draw.random())) for each in victims))

    async def kill_workers(self) -> None:
        """For 10 s, so that some die in the middle of a job and some while they start."""
        nodes, draw = self._nodes(self._draw.choice([1, 3])), random.Random(self._draw.random())
        until = now() + 10_000
        while now() < until:
            draw.choice(nodes).signal_workers(draw.sample(WORKERS, draw.choice([1, 3, len(WORKERS)])), signal.SIGKILL)
            await asyncio.sleep(draw.uniform(0.05, 1))

    async def hang_worker(self) -> None:
        await self._hang(1)

    async def hang_workers(self) -> None:
        await self._hang(len(WORKERS))

    async def _hang(self, count: int) -> None:
        """Nothing wakes them. The fault ends when every advertiser has had each kind of answer that needs a worker."""
        nodes = self._draw.sample(self._cluster.nodes, len(self._cluster.nodes))
        # A node that has just come back may have no workers yet.
        node = max(nodes, key=lambda node: (bool(node.workers().keys() & WORKERS), node.name in self._leaders))
        kinds = [kind for kind in self._draw.sample(WORKERS, len(WORKERS)) if kind in node.workers()][:count]
        self._note(f"{node.name} ({' '.join(kinds)})")
        if not kinds:
            self._record.troubles.append(("substance", "no node has a worker to stop"))
        node.signal_workers(kinds, signal.SIGSTOP)
        end, waiting = (int(now()) // MINUTE + 1) * MINUTE, set[str]()

        async def probe(name: str, advertiser: int, work: Callable[[Reader, int, int], Awaitable[None]]) -> None:
            waiting.add(label := f"the {name} of advertiser {advertiser}")
            await work(Reader(self._record, self._gateways, f"{name} {end}"), advertiser, end)
            waiting.remove(label)

        probes = {"counts": read_until_exact, "stream": _stream_until_exact, "log": self._read_oldest_log}
        advertisers = range(len(self._record.advertisers))
        try:
            async with asyncio.timeout(_CURE_S):
                await asyncio.gather(*(probe(name, n, work) for name, work in probes.items() for n in advertisers))
        except TimeoutError:
            text = f"{_CURE_S} s after {self._fault.what}, {len(waiting)} reads still wait, such as {min(waiting)}"
            self._record.troubles.append(("recovery", text))

    async def _read_oldest_log(self, reader: Reader, advertiser: int, _: int) -> None:
        while await reader.read_log(advertiser, *self._record.spans[0]) is None:
            await asyncio.sleep(1)

    async def empty(self) -> None:
        [node] = self._nodes(1)
        await self._cut_power([node], lambda: empty_folder(node.folder))

    async def kill_all_empty_one(self) -> None:
        [node] = self._nodes(1)
        await self._cut_power(self._cluster.nodes, lambda: empty_folder(node.folder))

    async def roll_back(self) -> None:
        """To a snapshot taken now, or in an earlier fault of this kind."""
        [node] = self._nodes(1)
        snapshot = self._cluster.folder / f"snapshot-{node.name}"
        if not snapshot.exists():
            node.send(signal.SIGSTOP)
            await asyncio.sleep(0.05)
            with contextlib.suppress(shutil.Error):
                await asyncio.to_thread(shutil.copytree, node.folder, snapshot)
            node.send(signal.SIGCONT)
            await asyncio.sleep(5)

        def restore() -> None:
            empty_folder(node.folder)
            shutil.copytree(snapshot, node.folder, dirs_exist_ok=True)

        await self._cut_power([node], restore)

    async def flip_bits(self) -> None:
        [node] = self._nodes(1)
        await self._cut_power([node], lambda: self._harm(node, flip))

    async def tear(self) -> None:
        [node] = self._nodes(1)
        await self._cut_power([node], lambda: self._harm(node, _tear))

    async def lose_file(self) -> None:
        [node] = self._nodes(1)
        await self._cut_power([node], lambda: self._harm(node, lambda path, _: path.unlink()))

    async def rot(self) -> None:
        """Flips bits under a running node."""
        [node] = self._nodes(1)
        await asyncio.to_thread(self._harm, node, flip)
        await self._linger()

    def _harm(self, node: Node, harm: Callable[[Path, random.Random], object]) -> None:
        """Damage may lie unnoticed, so no second copy of the same file is ever harmed."""
        draw = random.Random(self._draw.random())
        for patterns, count in ((["log/*.wal"], 1), (["files/*/*.parquet", "files/*/*.block", "files/*/*.index"], 12)):
            paths = sorted(path for each in patterns for path in node.folder.glob(each))
            paths = [path for path in paths if path.name not in self._harmed]
            for path in draw.sample(paths, min(count, len(paths))):
                if path.suffix != ".wal":
                    self._harmed.add(path.name)
                with contextlib.suppress(FileNotFoundError):
                    harm(path, draw)

    async def rolling_restart(self) -> None:
        for node in self._nodes(3):
            await node.end(signal.SIGTERM)
            node.start()
            await self._recovered()

    async def add_and_drain(self) -> None:
        if self._cluster.made < MOST_NODES:
            [old] = self._nodes(1)
            self._note(f"for {self._cluster.add(old).name}")
            await self._recovered()
            await self._cluster.command("cluster", "drain", old.name, "--wait")
            await self._cluster.retire(old, signal.SIGTERM)
            await self._cluster.command("cluster", "remove", old.name)

    async def replace(self) -> None:
        if self._cluster.made < MOST_NODES:
            [old] = self._nodes(1)
            await self._cluster.retire(old, signal.SIGKILL)
            self._note(f"by {self._cluster.add(old).name}")
            await self._cluster.command("cluster", "remove", old.name)

    async def lose_machine(self) -> None:
        """The copies must be rebuilt with no operator."""
        if self._cluster.made < MOST_NODES:
            [old] = self._nodes(1)
            await self._cluster.retire(old, signal.SIGKILL)
            self._note(f"for {self._cluster.add(old).name}")

    async def long_pause(self) -> None:
        """The node wakes after it was given up."""
        [node] = self._nodes(1)
        node.send(signal.SIGSTOP)
        await asyncio.sleep(GONE_AFTER_S + self._draw.uniform(0, 6))
        node.send(signal.SIGCONT)

    async def lose_zone(self) -> None:
        """Its machines come back with empty disks."""
        zone = self._draw.choice(self._cluster.nodes).flag("--zone")
        self._note(zone)
        nodes = [node for node in self._cluster.nodes if node.flag("--zone") == zone]

        def empty_all() -> None:
            for node in nodes:
                empty_folder(node.folder)

        await self._cut_power(nodes, empty_all)

    async def etcd_kill(self) -> None:
        await self._down(self._draw.sample(self._cluster.etcd, 1))

    async def etcd_pause(self) -> None:
        await self._freeze(self._draw.sample(self._cluster.etcd, self._draw.randint(1, 2)))

    async def etcd_outage(self) -> None:
        await asyncio.gather(*(member.end() for member in self._cluster.etcd))
        await asyncio.sleep(self._draw.choice([5, GONE_AFTER_S + 5]))
        for member in self._cluster.etcd:
            member.start()

    async def power_cut_with_etcd(self) -> None:
        await self._cut_power([*self._cluster.nodes, *self._cluster.etcd])

    async def etcd_outage_and_kill(self) -> None:
        await self._down([*self._cluster.etcd, *self._nodes(1)])


async def read_until_exact(reader: Reader, advertiser: int, end: int) -> None:
    while reader.seen_exact < end:
        await reader.read(advertiser, end - 5 * MINUTE, end)
        await asyncio.sleep(1)


async def _stream_until_exact(reader: Reader, advertiser: int, end: int) -> None:
    async with asyncio.TaskGroup() as group:
        stream = group.create_task(reader.stream(advertiser))
        while reader.seen_exact < end:
            await asyncio.sleep(0.2)
        stream.cancel()


def empty_folder(folder: Path) -> None:
    for path in folder.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


def flip(path: Path, draw: random.Random, bits: int = 3) -> None:
    with path.open("r+b") as file:
        used = len(file.read().rstrip(b"\0"))
        for offset in draw.sample(range(used), min(used, bits)):
            file.seek(offset)
            byte = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([byte ^ 1 << draw.randrange(8)]))


def _tear(path: Path, draw: random.Random) -> None:
    with path.open("r+b") as file:
        used = len(file.read().rstrip(b"\0"))
        file.truncate(max(0, used - draw.choice([1, 100, 10_000, used // 2])))
