"""Real files, networks, file replicator and timeline, with one partition whose log commits at once."""

import asyncio
import os
from types import SimpleNamespace

from kestrel.errors import NotLeader
from kestrel.files.files import Files
from kestrel.files.replicator import replicate
from kestrel.log.entry import Entry
from kestrel.log.route import Route, Voter
from kestrel.net.rpc import Network
from kestrel.settings import DAY_MINUTES, Settings
from kestrel.timeline.records import Cutover, encode_record
from kestrel.timeline.timeline import Timeline
from kestrel.troubles import Troubles

TODAY = 20_000


class Rig:
    def __init__(self, folder):
        self.folder = folder
        self.nodes = {}
        self.machines, self.trips_s = {}, {}
        self.states = {}
        self.history_nodes, self.choose_move = (), lambda offer: None
        self.paused = self.deposed = False
        self.level = 7
        self.number, self.observers, self.trouble = 0, [], Troubles("partition 0")
        self.timeline = Timeline(Settings(), exact_until=TODAY * DAY_MINUTES)
        self.settings, self.documents = self.timeline.settings, {}
        self.replica = SimpleNamespace()
        self.voter("abc")
        self._keeping = None

    async def start(self, *names):
        for name in names:
            network = Network(name, "secret", self._resolve)
            node = SimpleNamespace(name=name, network=network, partitions={}, wal=SimpleNamespace(full=False))
            node.wal.free_bytes, node.wal.sync_seconds = 1 << 40, 0.0
            node.config = SimpleNamespace(dir=self.folder / name, archive="", moved_from="")
            node.view = node.control = node.pacer = self
            node.leaders = SimpleNamespace(call=lambda partition, *call, network=network: network.call("a", *call))
            node.files = Files(node)
            await network.start("127.0.0.1", 0)
            node.task = asyncio.create_task(node.files.run())
            self.nodes[name] = node

    async def stop(self, *names):
        for name in names:
            await end(self.nodes[name].task)
            await self.nodes[name].network.close()

    @property
    def shortfall(self):
        return self.nodes["a"].files.shortfall(0)

    @property
    def routes(self):
        return {0: self.replica.route}

    @property
    def missing_copies(self):
        return self.shortfall.missing

    def voter(self, names):
        self.replica.route = Route(0, tuple(map(Voter, names)))

    async def take_over(self):
        """Node a starts to lead, knowing only the timeline."""
        await end(self._keeping)
        self._keeping = asyncio.create_task(replicate(self.nodes["a"], self))

    async def close(self):
        await end(self._keeping)
        await self.stop(*self.nodes)

    def write(self, kind="block", day=TODAY, size=1000):
        store = self.nodes["a"].files.store
        name, path = store.new(0, f".{kind}")
        path.write_bytes(os.urandom(size))
        return store.seal(name, kind, 1, day * DAY_MINUTES, day * DAY_MINUTES + 1)

    async def publish(self, *refs, nodes=()):
        refs = await self.nodes["a"].files.spread(refs, nodes or self.replica.route.nodes)
        timeline = self.timeline
        timeline.apply(Entry(timeline.position + 1, 1, 0, False, b""))  # A cutover must archive something.
        assert await self.propose(Cutover(timeline.archived, timeline.position, 0, timeline.exact_until, 0, refs))
        return refs[0]

    def path(self, node, ref):
        return self.folder / node / "files" / ref.name

    def copies(self, ref):
        """The nodes with an intact copy."""
        found = ""
        for name, node in sorted(self.nodes.items()):
            try:
                found += name * (node.files.store.checksum(ref.name) == ref.checksum)
            except FileNotFoundError:
                continue
        return found

    def holders(self, ref):
        return "".join(sorted(self.timeline.files[ref.name].holders))

    def trip_s(self, name):
        return self.trips_s.get(name, 0.0)

    def zone_of(self, name):
        return ""

    async def confirm(self):
        if self.deposed:
            raise NotLeader("deposed")

    confirm_leadership = apply_written = confirm

    async def propose(self, record):
        applied = self.timeline.apply(Entry(self.timeline.position + 1, 1, 0, False, encode_record(record)))
        for observer in self.observers if applied else ():
            observer(applied)
        return applied is not None

    def machine_of(self, name):
        return self.machines.get(name, name)

    async def health(self, names):
        return {name: self.states.get(name, "up") for name in names}

    async def homes(self, partition, days):
        return dict.fromkeys(days, tuple(name for name in self.history_nodes if name not in self.states)[:3])

    async def moves(self, holders, offers, most):
        return holders, [move for offer in offers if (move := self.choose_move(offer))][:most]

    async def spend(self, size, essential):
        while self.paused and not essential:
            await asyncio.sleep(0.01)

    async def _resolve(self, name):
        return f"127.0.0.1:{self.nodes[name].network.port}"


async def end(task):
    if task and not task.cancelled():
        task.cancel()
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()
