"""A metadata store with a member in each zone. It works wherever most of its members can be reached."""

import asyncio
import contextlib

from kestrel.errors import Unconfirmed
from kestrel.meta.etcd import EtcdStore
from kestrel.meta.store import ABSENT, Changes, Item, MetaStore

TIMEOUT_S = 1.0
ELECTION_S = (1.0, 2.0)
"""etcd's default election timeout, which it draws from one to two times that."""
SYNC_S = 0.002


class Etcd:
    def __init__(self, world):
        self.world, self.down = world, False
        self.items, self.history = {}, []
        self.leader, self._elected_at = world.zones[0], 0.0
        self.changed = asyncio.Event()

    def lose_member(self, zone):
        if zone == self.leader:
            self.leader = self.world.random.choice([each for each in self.world.zones if each != zone])
            self._elected_at = self.world.loop.time() + self.world.random.uniform(*ELECTION_S)

    def serves(self, process):
        is_cut_off = process.name in self.world.cut_off
        return process.alive and not (self.down or is_cut_off) and self.world.loop.time() >= self._elected_at

    def quorum_s(self):
        """The leader's round trip to its nearest follower."""
        world = self.world
        followers = [zone for zone in world.zones if zone != self.leader and zone not in world.lost_zones]
        return SYNC_S + min((world.trip_s(self.leader, zone) for zone in followers), default=0.0)

    def snapshot(self, prefix):
        items = [item for key, item in sorted(self.items.items()) if key.startswith(prefix)]
        return Changes(items, len(self.history), complete=True)

    def commit(self, expect, values):
        if any((self.items[key].revision if key in self.items else ABSENT) != at for key, at in expect.items()):
            return 0
        self.history.append(items := [Item(key, value, len(self.history) + 1) for key, value in values.items()])
        self.items = {key: item for key, item in (self.items | {i.key: i for i in items}).items() if item.value}
        self.changed.set()
        self.changed = asyncio.Event()
        return len(self.history)


class Client(MetaStore):
    hurry, _current, _endpoints = EtcdStore.hurry, 0, ["its own zone's member"]

    def __init__(self, process):
        self._process, self._etcd = process, process.world.etcd

    async def get(self, key):
        return await self._ask(lambda: self._etcd.items.get(key))

    async def snapshot(self, prefix):
        return await self._ask(lambda: self._etcd.snapshot(prefix))

    async def commit(self, expect, values):
        return await self._ask(lambda: self._etcd.commit(expect, values))

    async def commit_and_get(self, expect, values, key):
        return await self._ask(lambda: (self._etcd.commit(expect, values), self._etcd.items.get(key)))

    async def watch(self, prefix):
        etcd, changes = self._etcd, None
        while changes is None:
            with contextlib.suppress(Unconfirmed):
                changes = await self.snapshot(prefix)
        while True:
            if changes.items or changes.complete:
                yield changes
            if changes.revision == len(etcd.history):
                await etcd.changed.wait()
            while not etcd.serves(self._process):
                await asyncio.sleep(0.2)
            items = [item for items in etcd.history[changes.revision :] for item in items]
            changes = Changes([item for item in items if item.key.startswith(prefix)], len(etcd.history))
            await asyncio.sleep(self._one_way_s())

    async def close(self):
        pass

    def _one_way_s(self):
        return self._process.world.trip_s(self._process.host.zone, self._etcd.leader) / 2

    async def _ask(self, operation):
        """A request that fails may have taken effect."""
        await asyncio.sleep(self._one_way_s() + self._etcd.quorum_s())
        if self._etcd.serves(self._process):
            result = operation()
            await asyncio.sleep(self._one_way_s())
            if self._etcd.serves(self._process):
                self.problem = ""
                return result
        await asyncio.sleep(TIMEOUT_S)
        self.problem = "etcd does not answer"
        raise Unconfirmed(self.problem)
