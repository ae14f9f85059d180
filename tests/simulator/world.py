"""The machines, the network between them and the metadata store."""

import contextvars
import random

from kestrel import levels
from kestrel.cluster.records import Cluster
from kestrel.log.route import Plan, Route, Voter, Witness
from kestrel.settings import Settings
from tests.simulator.disk import Disk
from tests.simulator.failing_calls import Calls
from tests.simulator.oracle import Oracle
from tests.simulator.process import Process
from tests.simulator.stripes import Placements

START_MS = 1_800_057_600_000 - 60_000
"""A minute before a UTC midnight, so that records straddle two days' files."""


class World:
    def __init__(self, seed, loop, folder, retention_ms, level=levels.NEWEST):
        self.random, self.loop, self.folder = random.Random(seed), loop, folder
        partitions, dedup_ms = self.random.choice([1, 1, 2]), self.random.choice([0, 60_000, 120_000])
        self.settings = Settings(partitions, 3000, 3000, dedup_ms, retention_ms)
        self.cluster = Cluster("", self.settings, "", id_salt=b"a simulated salt", level=level, first_level=level)
        self.names = [f"n{index}" for index in range(self.random.choice([3, 3, 4, 5]))]
        self.start_ms = START_MS + self.random.randrange(40_000, 58_000)
        self.failure = loop.create_future()
        self.oracle = Oracle(self)
        self.loss = 0.0
        self.custom_rule = False
        """Whether the operator's epochs name the rule that hangs."""
        self.defers = False
        """Whether steps leave old late records to later steps."""
        self.meta_down = self.meta_full = False
        self.cuts = set()
        self.drainings = 0
        """Raising it loses all messages that are under way."""
        self.skew_ms, self.monotonic_jumps_s, self.trusted_ms = {}, {}, 0
        self.documents, self.unwatched = {}, {}
        self.plans = Placements({number: self.random_plan(number) for number in range(self.settings.partitions)})
        self.routes = Placements({n: Route(n, tuple(map(Voter, plan.nodes))) for n, plan in self.plans.items()})
        self.witnesses = dict.fromkeys(self.routes, Witness())
        self.disks = {name: Disk(Calls(self)) for name in self.names}
        self._outside = contextvars.Context()
        self.processes = {name: Process(self, name) for name in self.names}

    def true_ms(self):
        return self.start_ms + int(self.loop.time() * 1000)

    def fail(self, error):
        if not self.failure.done():
            self.failure.set_exception(error)

    def random_plan(self, partition):
        return Plan(partition, tuple(self.random.sample(self.names, 3)))

    def store_for(self, name):
        """The same files under each node's own path, since the slow path keeps its state by path."""
        (self.folder / "files").mkdir(exist_ok=True)
        if not (self.folder / name).exists():
            (self.folder / name).symlink_to("files")
        return self.folder / name

    def collect(self, names):
        """Garbage collection, far sooner than the real one, so that jobs and replicas that lag find files gone."""
        for name in sorted(names):
            self.later(self.random.uniform(0, 4), (self.folder / "files" / name).unlink)

    def oldest_minute(self):
        """No earlier minute is promised."""
        return max(map(self.oracle.settings.oldest_ms, range(self.settings.partitions))) // 60_000

    def start(self, name):
        if not self.processes[name].alive:
            self.processes[name] = Process(self, name)

    def later(self, delay, callback, *arguments):
        self.loop.call_later(delay, callback, *arguments, context=self._outside)

    def latency(self):
        delayed = self.random.random() < self.loss
        return self.random.uniform(0, 3) if delayed else 0.0002 + self.random.expovariate(500)

    def passes(self, sender, receiver):
        if any(self.disks[name].calls.error("socket") for name in (sender, receiver) if name in self.disks):
            return False
        return sender == receiver or ((sender, receiver) not in self.cuts and self.random.random() >= self.loss)

    def deliver(self, sender, receiver, action, may_repeat=False):
        """Messages get lost, delayed, reordered and repeated, and may reach a later run of the receiver."""

        def arrive(drainings=self.drainings):
            process = self.processes[receiver]
            if process.alive and drainings == self.drainings:
                self.loop.call_soon(lambda: process.alive and action(process), context=process.context)

        for _ in range(1 + (may_repeat and self.random.random() < self.loss)):
            if self.passes(sender, receiver):
                self.later(self.latency(), arrive)

    def swap_route(self, old, new):
        if self.routes[old.partition] == old and (
            new.term == old.term or self.witness_of(old.partition).allows(old, new)
        ):
            self.routes[old.partition] = new
            if new.term > old.term:
                self.oracle.sealed(new, lossy=new.loss != old.loss and new.loss.ordered)
            self.announce()
        return self.routes[old.partition]

    def witness_of(self, partition):
        """A store that has gone back may have none for a stripe."""
        return self.witnesses.setdefault(partition, Witness())

    def witness(self, partition, witness):
        if is_open := witness.term == self.routes[partition].term:
            self.witnesses[partition] = self.witness_of(partition).raised_to(witness)
        return is_open

    def announce(self):
        if not self.meta_down:
            for name in self.names:
                lag = self.random.choice([0, self.random.uniform(0, 3)])
                self.later(lag, self.deliver, name, name, lambda process: process.view.refresh())

    def recovered(self, name):
        """Whether the node holds again all that its voters, and its earlier runs' voters, stand for."""
        process = self.processes[name]
        for route in self.routes.values():
            if name in route.nodes:
                partition = process.partitions.get(route.partition)
                if not (process.alive and partition and partition.replica.route == route and partition.replica.voting):
                    return False
        return True
