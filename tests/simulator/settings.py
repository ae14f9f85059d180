"""An operator who changes lateness and retention, and a plain account of what the log says about them."""

import asyncio
from collections import defaultdict
from typing import NamedTuple

import msgspec

from kestrel.cluster import changes
from kestrel.settings import Change

LATENESS_MS = (0, 3000, 20_000, 70_000)
RETENTION_MS = (130_000, 170_000, 300_000, 86_400_000)


def is_injected(seed):
    """The lower seeds are those that the planted bugs are looked for in."""
    return seed >= 200 and seed % 5 == 3


async def inject(world, until):
    random, retention_ms = world.random, world.settings.retention_ms
    while world.loop.time() < until - 10:
        await asyncio.sleep(random.uniform(0, random.choice([2, 20])))
        before, retention_ms = retention_ms, random.choice(RETENTION_MS)
        floor = (world.true_ms() - retention_ms) // 60_000 if retention_ms < before else 0
        order(world, random.choice(LATENESS_MS), retention_ms, floor)


def order(world, lateness_ms, retention_ms, floor=0):
    orders = world.oracle.settings.orders
    orders.append(Change(len(orders) + 1, lateness_ms, retention_ms, floor))
    world.documents[changes.KEY] = msgspec.json.encode(orders[-1])
    world.announce()


class Period(NamedTuple):
    """The log from one change to the next."""

    position: int
    time: int
    change: Change
    closed_before: int


class Barriers(NamedTuple):
    """A spread partition's windows close only at barriers: up to which minute they have, and will. Otherwise None."""

    position: int
    closed: int | None
    announced: int | None


class History:
    def __init__(self, world):
        self.world = world
        self.orders = []
        self._first = Change(0, world.settings.lateness_ms, world.settings.retention_ms, 0)
        self.periods = defaultdict(lambda: [Period(0, 0, self._first, 0)])
        self._barriers = defaultdict(lambda: [Barriers(0, None, None)])

    def spread(self, partition, entry, has_stripes):
        closed = self.closed_until(partition, entry.time) if has_stripes else None
        self._barriers[partition].append(Barriers(entry.position, closed, closed))

    def announce(self, partition, entry):
        barriers = self._barriers[partition]
        barriers.append(Barriers(entry.position, barriers[-1].closed, self._due(partition, entry.time)))

    def pass_barrier(self, partition, entry):
        barriers = self._barriers[partition]
        barriers.append(Barriers(entry.position, barriers[-1].announced, barriers[-1].announced))

    def logged(self, partition, entry, change):
        if change.number > self.periods[partition][-1].change.number:
            announced = self._barriers[partition][-1].announced
            closed = self._due(partition, entry.time) if announced is None else announced
            period = Period(entry.position, entry.time, change, closed)
            self.periods[partition].append(period)

    def lose_after(self, partition, end):
        for history in self.periods, self._barriers:
            history[partition] = [each for each in history[partition] if each.position <= end]

    def closed_until(self, partition, time):
        closed = self._barriers[partition][-1].closed
        return self._due(partition, time) if closed is None else closed

    def _due(self, partition, time):
        last = self.periods[partition][-1]
        return max(last.closed_before, (time - last.change.lateness_ms - 1) // 60_000)

    def oldest_ms(self, partition):
        """No earlier event is promised. Each retention counts from its order until the log has a later one."""
        periods, now = self.periods[partition], self.world.true_ms()
        return max(
            next((period.time for period in periods if period.change.number > each.number), now) - each.retention_ms
            for each in (self._first, *self.orders)
        )
