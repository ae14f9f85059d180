"""The machines, the distances between them, and what an operator can do to them."""

import asyncio
import random
import shutil
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from kestrel.cluster.config import NodeConfig, Role
from kestrel.cluster.layouts import WISHES, Wish
from kestrel.cluster.records import MEMBERS, PLANS, ROUTES, SHARED, Member
from kestrel.control import api
from kestrel.log.route import Plan, Route
from kestrel.meta import codec
from kestrel.settings import Settings
from tests.simulator.disk import Disk
from tests.simulator.failing_calls import Calls
from tests.simulator.fleet.etcd import Etcd
from tests.simulator.fleet.process import Process
from tests.simulator.oracle import Broken

START_S = 1_800_057_600 + 3600
GONE_AFTER_S = 20
LOCAL_TRIP_S = 0.0005


@dataclass
class Host:
    name: str
    machine: str
    zone: str
    folder: Path
    disk: Disk


class World:
    def __init__(self, seed, loop, folder):
        self.random, self.loop, self.folder = random.Random(seed), loop, folder
        self.has_slow_machines = seed % 2 == 1
        self.failure = loop.create_future()
        self.oracle, self.seen = self, Counter()
        self.hosts, self.processes = {}, {}
        self.cut_off, self.lost_zones, self.deleted = set(), set(), set()
        self.fetched = {}
        """By node and file, when a reader last fetched a copy."""
        self.delays_s = Counter()
        """What each machine's own link adds to a round trip."""
        self.wishes, self.spread_above, self.loop_s_per_byte = {}, None, 0.0
        self.timelines = {}
        """By log, that of the replica which has applied the most."""

    async def create(self, machines, nodes_each=1, partitions=3, trips_s=None):
        """Starts a cluster, and waits until it is healthy. `trips_s` has the round trip for each pair of zones."""
        self.trips_s = trips_s or {}
        self.zones = sorted({zone for pair in self.trips_s for zone in pair}) or [""]
        self.settings, self.expected = Settings(partitions, 3000, 3000), machines * nodes_each
        self.etcd = Etcd(self)
        for _ in range(machines):
            self.add_machine(nodes_each)
        await self.until_healthy()

    def add_machine(self, nodes=1):
        index = len(self.machines())
        for name in (f"m{index}-{number}" for number in range(nodes)):
            zone = self.zones[index % len(self.zones)]
            self.hosts[name] = Host(name, f"m{index}", zone, self.folder / name, Disk(Calls(self)))
            self.start(name)

    def config_of(self, host):
        return NodeConfig(
            name=host.name,
            dir=host.folder,
            secrets=("the secret of a simulated cluster",),
            meta="simulated",
            machine=host.machine,
            zone=host.zone,
            advertise=f"{host.name}.invalid",
            roles=frozenset({Role.STORE, Role.HISTORY}),
            settings=self.settings,
            expected_nodes=self.expected,
            gone_after_ms=1000 * GONE_AFTER_S,
            spread_above=self.spread_above,
        )

    def machines(self):
        """Their nodes' names."""
        found = {}
        for host in self.hosts.values():
            found.setdefault(host.machine, []).append(host.name)
        return found

    def running(self):
        return {name: process for name, process in self.processes.items() if process.alive and process.network}

    def working(self):
        return [each for name, each in self.running().items() if not each.paused and name not in self.cut_off]

    @property
    def routes(self):
        return self._stored(ROUTES, Route)

    @property
    def plans(self):
        return self._stored(PLANS, Plan)

    def _stored(self, prefix, kind):
        records = (codec.decode(value, kind, key) for key, value, _ in self.etcd.snapshot(prefix).items)
        return {record.partition: record for record in records}

    def true_ms(self):
        return int(1000 * (START_S + self.loop.time()))

    def trip_s(self, zone, other):
        return self.trips_s.get((zone, other)) or self.trips_s.get((other, zone)) or LOCAL_TRIP_S

    def latency_s(self, sender, receiver):
        one, other = self.hosts[sender], self.hosts[receiver]
        if one.machine == other.machine:
            return 0.0
        trip_s = self.trip_s(one.zone, other.zone) + self.delays_s[one.machine] + self.delays_s[other.machine]
        return trip_s / 2 * (1 + self.random.expovariate(20))

    def connects(self, sender, receiver):
        return (sender in self.cut_off) == (receiver in self.cut_off)

    def synced(self, name, partition, entry):
        """The log's own promises are checked by the simulator around this one."""

    def fail(self, error):
        if not self.failure.done():
            self.failure.set_exception(error)

    def start(self, name):
        if name not in self.processes or not self.processes[name].alive:
            self.hosts[name].folder.mkdir(exist_ok=True)
            self.processes[name] = Process(self, self.hosts[name])

    def wipe(self, name):
        self.processes[name].crash()
        shutil.rmtree(self.hosts[name].folder, ignore_errors=True)
        self.hosts[name].disk = Disk(Calls(self))

    def lose_zone(self, zone):
        """Its machines and its member of etcd fall silent together."""
        self.lost_zones.add(zone)
        self.cut_off |= {name for name, host in self.hosts.items() if host.zone == zone}
        self.etcd.lose_member(zone)

    def reconnect(self):
        self.cut_off, self.lost_zones = set(), set()

    def drain(self, name, draining=True):
        member = codec.decode(self.etcd.items[MEMBERS + name].value, Member, name)
        self.etcd.commit({}, {MEMBERS + name: codec.encode(replace(member, draining=draining))})

    def spread(self, home, stripes):
        wish = msgspec.json.encode(Wish(stripes, by_operator=True))
        self.etcd.commit({}, {f"{SHARED}{WISHES}{home}": codec.wrap(wish)})
        self.wishes[home] = stripes

    def forget(self, *names):
        self.etcd.commit({}, {MEMBERS + name: b"" for name in names})

    async def on_any_node(self, work):
        """Runs `work(node)` as a gateway would, and elsewhere if that node dies."""
        while True:
            if working := self.working():
                process = self.random.choice(working)
                await asyncio.wait([task := self.loop.create_task(work(process.node), context=process.context.copy())])
                if not task.cancelled():
                    return task.result()
            await asyncio.sleep(0.1)

    async def status(self):
        return await self.on_any_node(api.describe)

    async def until(self, is_so, what, within_s=120):
        """Returns the first status for which `is_so`."""
        deadline = self.loop.time() + within_s
        while not is_so(status := await self.status()):
            if self.loop.time() > deadline:
                raise Broken(f"after {within_s} s, it is still not so that {what}: {status.problems}")
            await asyncio.sleep(0.25)
        return status

    async def until_healthy(self):
        def is_healthy(status):
            up = {node.name for node in status.nodes if node.state in ("up", "draining", "drained")}
            return status.state == "healthy" and all(name in up for name, p in self.processes.items() if p.alive)

        await self.until(is_healthy, "the cluster is healthy")
