"""A seed's story: a cluster of any shape, faults and operators' changes under traffic, and then convergence."""

import asyncio
import logging
import shutil

from kestrel.control.census import find_obstacles
from kestrel.log.route import COPIES
from tests.simulator.fleet import promises
from tests.simulator.fleet.gateways import ThroughGateways
from tests.simulator.fleet.world import GONE_AFTER_S
from tests.simulator.oracle import require

log = logging.getLogger(__name__)

FAULTS_S = 120
LAYOUTS = {
    "one zone": {},
    "three zones": {("a", "b"): 0.002, ("a", "c"): 0.002, ("b", "c"): 0.002},
    "a continent": {("a", "b"): 0.03, ("a", "c"): 0.05, ("b", "c"): 0.07},
    "one far region": {("a", "b"): 0.01, ("a", "c"): 0.1, ("b", "c"): 0.1},
    "all far apart": {("a", "b"): 0.1, ("a", "c"): 0.1, ("b", "c"): 0.1},
}


async def story(world):
    random = world.random
    machines, nodes_each = random.choice([(3, 1), (4, 1), (5, 1), (6, 1), (3, 2)])
    await world.create(machines, nodes_each, random.randint(1, 4), random.choice([*LAYOUTS.values()]))
    traffic, faults = ThroughGateways(world), Faults(world)
    sending = asyncio.create_task(traffic.run())
    await asyncio.gather(
        faults.repeat(faults.outages, faults.calm),
        faults.repeat(faults.losses, asyncio.Lock()),
        *([faults.repeat([faults.resize], asyncio.Lock())] if random.random() < 0.5 else []),
        *([faults.repeat([faults.slow_machine], asyncio.Lock())] if world.has_slow_machines else []),
    )
    sending.cancel()
    await promises.converges(world, traffic.saved, refused=traffic.refused)
    world.seen.update(events=len(traffic.saved), refused=len(traffic.refused), files=len(promises.listed_files(world)))


class Faults:
    """Outages harm no disk, and come at any time. Losses do, and each waits as `kestrel cluster wait` would."""

    def __init__(self, world):
        self.world, self.random = world, world.random
        self.outages = [
            self.crash,
            self.restart,
            self.power_cut,
            self.pause,
            self.cut_off,
            self.lose_zone,
            self.no_etcd,
        ]
        self.losses = [self.empty_disks, self.old_files, self.rot, self.replace_machine, self.drain, self.grow]
        self.calm = asyncio.Lock()
        self._retired = set()

    async def repeat(self, faults, turn):
        until = self.world.loop.time() + FAULTS_S
        while self.world.loop.time() < until:
            await asyncio.sleep(self.random.uniform(1, 20))
            fault = self.random.choice(faults)
            self.world.seen[fault.__name__] += 1
            async with turn:
                log.info("fault: %s", fault.__name__)
                await fault()
                log.info("end of fault: %s", fault.__name__)

    def _machines(self):
        return [names for names in self.world.machines().values() if names[0] not in self._retired]

    def _processes(self):
        return [self.world.processes[name] for name in self.random.choice(self._machines())]

    async def _a_while(self):
        await asyncio.sleep(self.random.uniform(0, self.random.choice([1, 6, 2 * GONE_AFTER_S])))

    async def _start_later(self, processes):
        await self._a_while()
        for process in processes:
            if process.name not in self._retired:
                self.world.start(process.name)

    async def crash(self):
        for process in (processes := self._processes()):
            process.crash()
        await self._start_later(processes)

    async def restart(self):
        processes = self._processes()
        await asyncio.gather(*(process.stop() for process in processes))
        await self._start_later(processes)

    async def power_cut(self):
        for process in (processes := list(self.world.processes.values())):
            process.crash()
        await asyncio.gather(*(self._start_later([process]) for process in processes))

    async def pause(self):
        for process in (processes := self._processes()):
            process.paused = True
        await self._a_while()
        for process in processes:
            self.world.loop.resume(process)

    async def slow_machine(self):
        share, slice_s = self.random.choice([0.3, 0.5, 0.8]), self.random.choice([0.05, 0.1, 0.3])
        slowing = [asyncio.create_task(process.stutter(share, slice_s)) for process in self._processes()]
        await self._a_while()
        for task in slowing:
            task.cancel()

    async def cut_off(self):
        self.world.cut_off = {process.name for process in self._processes()}
        await self._a_while()
        self.world.reconnect()

    async def lose_zone(self):
        if len(self.world.zones) > 1:
            self.world.lose_zone(self.random.choice(self.world.zones))
            await self._a_while()
            self.world.reconnect()

    async def no_etcd(self):
        self.world.etcd.down = True
        await self._a_while()
        self.world.etcd.down = False

    async def until_safe(self):
        """Once the census finds no obstacle, every file that it covered must survive the loss of any machine."""
        world, began = self.world, self.world.loop.time()

        def census(node):
            return find_obstacles(node.view, node.network, node.leaders, world.loop.time() - began)

        while obstacles := await world.on_any_node(census):
            require(world.loop.time() < began + 2 * FAULTS_S + 120, "the cluster never becomes safe", obstacles)
            await asyncio.sleep(1)
        self._require_copies(2, "the census passed")

    def _require_copies(self, least, when):
        for ref in promises.listed_files(self.world).values():
            machines = promises.machines_of(self.world, promises.sound_copies(self.world, ref))
            require(len(machines) >= least, f"{when}, although a file lacks copies", ref, machines)

    async def _without_outages(self, lose):
        """A crash just after a disk's loss is a second failure, after which a partition may wait for an operator."""
        async with self.calm:
            await self.until_safe()
            await lose()
            await self.until_safe()

    async def empty_disks(self):
        async def lose():
            for process in (processes := self._processes()):
                self.world.wipe(process.name)
            await self._start_later(processes)

        await self._without_outages(lose)

    async def replace_machine(self):
        async def lose():
            self._retire(names := self.random.choice(self._machines()))
            self.world.add_machine(len(names))
            await self._a_while()
            self.world.forget(*names)

        await self._without_outages(lose)

    async def old_files(self):
        """A node's folder of files goes back in time."""
        name = self._processes()[0].name
        folder, old = self.world.hosts[name].folder / "files", self.world.folder / "old"
        folder.mkdir(parents=True, exist_ok=True)
        shutil.copytree(folder, old)
        await self._a_while()
        await self.until_safe()
        self.world.processes[name].crash()
        shutil.rmtree(folder)
        old.rename(folder)
        self.world.start(name)

    async def rot(self):
        """Some files lose all but one of their listed copies."""
        await self.until_safe()
        for ref in promises.listed_files(self.world).values():
            copies = sorted(promises.sound_copies(self.world, ref).intersection(ref.holders))
            for name in self.random.sample(copies, self.random.randrange(len(copies) or 1)):
                path = promises.path_of(self.world, name, ref)
                path.unlink()
                if self.random.random() < 0.5:
                    path.write_bytes(bytes(ref.size))

    async def drain(self):
        def is_drained(status):
            return all(node.state in ("drained", "stopped") for node in status.nodes if node.name in names)

        if len(self._machines()) > COPIES:
            await self.until_safe()
            for name in (names := self.random.choice(self._machines())):
                self.world.drain(name)
            await self.world.until(is_drained, f"{names} are drained", 2 * FAULTS_S + 120)
            promises.check_drained(self.world, names)
            self._retire(names)
            self._require_copies(2, "a drain has ended")
            self.world.forget(*names)

    async def resize(self):
        self.world.spread(self.random.randrange(min(2, self.world.settings.partitions)), self.random.choice([0, 2, 3]))

    async def grow(self):
        self.world.add_machine()
        await self.world.until(lambda _: all(each.network for each in self._newest()), "a new node runs", 2 * FAULTS_S)

    def _newest(self):
        return [self.world.processes[name] for name in self._machines()[-1]]

    def _retire(self, names):
        self._retired.update(names)
        for name in names:
            self.world.wipe(name)
