"""An operator who keeps changing the rules, and a version of the definition with its own duplicates."""

import asyncio
from collections import defaultdict

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.rules import Definition
from kestrel.counting.text import Text
from kestrel.counting.versions import version
from kestrel.epochs import orders
from kestrel.epochs.ordering import activate
from tests.simulator import custom_rule, run
from tests.simulator.clients import HISTORY_MINUTES

BY_PUBLISHER = 7101


@version(BY_PUBLISHER)
class ByLastDigitAndPublisher(Definition):
    """It joins ids that differ, and tells apart others."""

    @staticmethod
    def identity(events):
        events = events.to_arrow(["id", "publisher"]).to_pylist()
        return Text.from_arrow(pa.array([event["id"][-1] + event["publisher"] for event in events], pa.string()))


def by_its_own_identity(records, dedup_ms):
    seen = defaultdict(list)
    for position, event, minute, late, _ in records:
        minutes = seen[event["advertiser"], event["type"], event["id"][-1], event["publisher"]]
        yield position, event, minute, late, any(abs(near - minute) * 60_000 <= dedup_ms for near in minutes)
        minutes.append(minute)


class Analyst:
    """Keeps one replay after another unfinished, and changes the rules every few seconds meanwhile."""

    def __init__(self, world, identities=False):
        self.world, self.random, self.identities = world, world.random, identities
        self.orders = [orders.FIRST]

    def store(self, order):
        self.orders[order.epoch.number - 1 : order.epoch.number] = [order]
        self.world.documents[orders.key_of(order.epoch.number)] = msgspec.json.encode(order)
        self.world.announce()
        return order

    def create(self, start=None, rules=None):
        publishers = tuple(self.random.sample(["p1", "p2", "p3"], self.random.randint(0, 2)))
        rules = rules or Rules(publishers, max_clicks_per_user=self.random.choice([None, 0, 1, 2]))
        if self.world.custom_rule and self.random.random() < 0.7:
            rules = replace(rules, custom={custom_rule.NAME: {}})
        number = len(self.orders) + 1
        self.world.oracle.rules[number] = rules
        definition = self.random.choice([1, BY_PUBLISHER]) if self.identities else 1
        is_strict = bool(rules.custom) and self.world.cluster.level >= 8
        epoch = Epoch(number, rules, definition, strict=is_strict or msgspec.UNSET)
        return self.store(orders.Order(epoch, start, activated=start is None))

    def replay(self):
        return self.create(self.world.start_ms // 60_000 - self.random.randint(-1, HISTORY_MINUTES))

    def has_ended(self, order):
        leaders = [self.world.processes[route.leader or route.nodes[0]] for route in self.world.routes.values()]
        held = [leader.partitions.get(number) for number, leader in enumerate(leaders)]
        return order.cancelled or all(p and p.timeline.has_finished(order.epoch.number, True) for p in held)

    async def run(self):
        """Returns the last epoch's number."""
        replay = self.replay()
        while self.world.loop.time() < run.FAULTS_S:
            await asyncio.sleep(self.random.expovariate(1 / 3))
            if self.random.random() < 0.6:
                self.create()
            elif not (replay.activated or replay.cancelled):
                cancel = self.random.random() < 0.2
                replay = self.store(orders.cancelled(replay) if cancel else activate(replay, self.orders, True))
            elif self.has_ended(replay):
                replay = self.replay()
        if not replay.cancelled:
            self.store(replay if replay.activated else activate(replay, self.orders, True))
        return self.store(activate(self.replay(), self.orders, False)).epoch.number
