"""A run from start to end: rules, history, the load, and fetching what is served."""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any

from kestrel.bench import large, markers
from kestrel.bench.api import Api
from kestrel.bench.check import fetch_lane
from kestrel.bench.cluster import LocalCluster
from kestrel.bench.dashboards import poll_lane
from kestrel.bench.faults import apply_faults
from kestrel.bench.floods import flood_lane
from kestrel.bench.history import History, seed_lane
from kestrel.bench.lane import connect_s, run_lane
from kestrel.bench.ledger import Ledger, PackedLedger, Span
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Access, Lane, Load, Plan, sleep_until
from kestrel.bench.processes import in_process, say
from kestrel.bench.replays import Replays, change_rules, enforce_rules
from kestrel.bench.results import Seeded, read_file, write_file
from kestrel.bench.usage import watch_usage
from kestrel.errors import Invalid
from kestrel.times import format_time

_SPAWN_S = 3.0
_POLLS_IN_PROCESS = 5000
_TOKENS_PER_S = 750
"""Each dashboard gets its token first. One that is late for the load would begin with a backlog of polls."""
_FLOOD_PROCESSES = 4
_HISTORY_FILE = "bench-history"


@dataclass(frozen=True)
class Options:
    load: Load
    seed: int
    processes: int
    history: int = 0
    history_minutes: int = 0
    replay: bool = True
    rules_every: float | None = None
    start_at: float | None = None
    """None waits for a whole minute, so that every run sees the same closings. 0 starts as soon as possible."""
    shard: int = 0
    shards: int = 1
    kill_at: float | None = None
    kill_node: int = 0
    pids: list[int] = field(default_factory=list)


class Run:
    def __init__(self, options: Options, access: Access, cluster: LocalCluster | None) -> None:
        self._options, self._access, self._cluster = options, access, cluster
        self.measures = Measures()
        self.ledgers: dict[Span, Ledger] = {}

    async def perform(self) -> Plan:
        options, load = self._options, self._options.load
        async with Api(self._access) as api:
            ruled_from = await enforce_rules(api, load.ahead, load.settle) if options.shard == 0 else 0.0
            await self._provide_history()
            marked_until = await self._seed_markers(api)
            partitions = (await api.json("GET", "/v1/status"))["settings"]["partitions"] if load.step else 0
            plan = Plan(load, options.seed, self._choose_start(ruled_from), partitions)
            say(f"seed {plan.seed}: measuring for {load.duration:g} s from {format_time(int(plan.start * 1000))}")
            async with asyncio.TaskGroup() as tasks:
                for pattern, _ in self._markers():
                    tasks.create_task(markers.fill(api, pattern, range(marked_until, int(plan.begin) // 60)))
                await self._apply_load(plan, api)
        if options.shards > 1:
            # Shards don't talk, so only the clock tells one that the others have finished.
            await sleep_until(plan.deadline)
        say("checking every count")
        await self._in_lanes(fetch_lane, list(self.ledgers), load.shape.advertisers)
        return plan

    async def _in_lanes(
        self, work: Callable[..., Coroutine[Any, Any, tuple[Measures, list[Ledger]]]], *job: Any, processes: int = 0
    ) -> None:
        options = self._options
        processes = processes or options.processes

        async def run(lane: Lane) -> None:
            measures, ledgers = await in_process(work, *job, lane, self._access)
            self.measures.merge(measures)
            for ledger in ledgers:
                if self.ledgers.setdefault(ledger.span, ledger) is not ledger:
                    self.ledgers[ledger.span].merge(ledger)

        async with asyncio.TaskGroup() as tasks:
            for number in range(options.shard * processes, (options.shard + 1) * processes):
                tasks.create_task(run(Lane(number, options.shards * processes)))

    def _markers(self) -> list[tuple[list[markers.Marker], int]]:
        """The patterns that this shard seeds, and for how many minutes before the load."""
        load, seed = self._options.load, self._options.seed
        patterns = []
        if load.polls or "polls" in load.floods:
            every = markers.every_campaign(load.shape.advertisers, load.shape.campaigns, seed)
            patterns.append((every, load.polled_minutes))
        if load.large_campaigns:
            patterns.append((large.pattern(load.large_campaigns, seed), large.HOUR))
        return patterns if self._options.shard == 0 else []

    async def _seed_markers(self, api: Api) -> int:
        """Returns the first minute that is still to be filled."""
        now = int(time.time()) // 60
        for pattern, minutes in self._markers():
            say(f"seeding {minutes} minutes of {len(pattern):,} events")
            await markers.fill(api, pattern, range(now - minutes, now))
        return now

    async def _provide_history(self) -> None:
        options, load = self._options, self._options.load
        path = self._cluster.directory / _HISTORY_FILE if self._cluster else None
        if path and path.exists():
            seeded = read_file(path, Seeded)
            if seeded.history.shape.advertisers != load.shape.advertisers or seeded.history.seed == options.seed:
                raise Invalid(f"the history in {path.parent} needs the same --advertisers, and another --seed")
            say(f"reusing a history of {seeded.history.events:,} events")
            self.ledgers = {packed.span: packed.unpack() for packed in seeded.ledgers}
        elif options.history:
            end = int((options.start_at or time.time()) - load.warm_up - load.reach) // 60
            history = History(load.shape, options.seed, options.history, end - options.history_minutes, end)
            say(f"seeding a history of {history.events:,} events")
            began = time.time()
            await self._in_lanes(seed_lane, history)
            self.measures.peak("history_s", time.time() - began)
            say(f"the history is saved, at {history.events / (time.time() - began):,.0f} events/s")
            if path:
                write_file(path, Seeded(history, [PackedLedger.of(ledger) for ledger in self.ledgers.values()]))

    def _choose_start(self, ruled_from: float) -> float:
        start_at = self._options.start_at
        earliest = time.time() + _SPAWN_S + connect_s(self._options.load, self._access) + self._options.load.warm_up
        if not start_at:
            earliest += self._options.load.dashboards / _TOKENS_PER_S
        if start_at is None:
            return math.ceil(max(earliest, ruled_from) / 60) * 60
        if 0 < start_at < earliest:
            raise Invalid(f"this shard was ready {earliest - start_at:.0f} s too late for --start-at; give a later one")
        return start_at or earliest

    async def _apply_load(self, plan: Plan, api: Api) -> None:
        options, cluster = self._options, self._cluster
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._in_lanes(run_lane, plan))
            if plan.load.polls:
                weight = plan.load.polls * (4 if plan.load.polling == "hour" else 1)
                needed = math.ceil(weight / _POLLS_IN_PROCESS / options.shards)
                tasks.create_task(self._in_lanes(poll_lane, plan, processes=needed))
            if plan.load.floods:
                tasks.create_task(self._in_lanes(flood_lane, plan, processes=_FLOOD_PROCESSES))
            if plan.load.large_campaigns and options.shard == 0:
                tasks.create_task(self._in_lanes(large.large_lane, plan, processes=1))
            if options.replay and options.shard == 0:
                first_minute = min(span.start for span in (plan.span, *self.ledgers))
                if cluster is None:  # It may hold a history that an earlier run seeded.
                    first_minute = min(first_minute, plan.span.start - options.history_minutes)
                tasks.create_task(Replays(api, plan, first_minute, self.measures).run())
            if options.rules_every and options.shard == 0:
                tasks.create_task(change_rules(api, plan, options.rules_every, self.measures))
            if roots := [cluster.pid] if cluster else options.pids:
                tasks.create_task(watch_usage(plan, roots, self.measures))
            if cluster:
                tasks.create_task(apply_faults(plan, cluster.directory, lambda: cluster.description()["nodes"]))
            if cluster and options.kill_at is not None:
                await sleep_until(plan.start + options.kill_at)
                cluster.kill(options.kill_node)
                say(f"killed node {options.kill_node}")
            await sleep_until(plan.end)
            say("the load has ended; waiting for pending events, closings and the replay")
        if cluster:
            for kind, size in cluster.disk_bytes().items():
                self.measures.add(f"disk:{kind}", size)
