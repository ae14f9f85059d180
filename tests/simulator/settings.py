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


class History:
    def __init__(self, world):
        self.world = world
        self.orders = []
        self._first = Change(0, world.settings.lateness_ms, world.settings.retention_ms, 0)
        self.periods = defaultdict(lambda: [Period(0, 0, self._first, 0)])
        self._closed, self._announced = {}, {}
        """For spread partitions, whose windows close only at barriers: up to which minute they have, and will."""

    def spread(self, partition, time, has_stripes):
        if has_stripes:
            self._closed[partition] = self._announced[partition] = self.closed_until(partition, time)
        elif self._closed.pop(partition, None):
            del self._announced[partition]

    def announce(self, partition, time):
        self._announced[partition] = self._due(partition, time)

    def pass_barrier(self, partition):
        self._closed[partition] = self._announced[partition]

    def logged(self, partition, entry, change):
        if change.number > self.periods[partition][-1].change.number:
            closed = self._announced.get(partition) or self._due(partition, entry.time)
            period = Period(entry.position, entry.time, change, closed)
            self.periods[partition].append(period)

    def lose_after(self, partition, end):
        self.periods[partition] = [period for period in self.periods[partition] if period.position <= end]

    def closed_until(self, partition, time):
        return self._closed.get(partition) or self._due(partition, time)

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
