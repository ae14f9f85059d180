"""Nodes without a data path. Their views, stores, sockets, elections and coordinators are the real ones."""

import asyncio
import contextlib
import inspect
import time
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from kestrel.cluster.config import NodeConfig
from kestrel.cluster.reports import NodeReport, PartitionReport
from kestrel.cluster.view import ClusterView
from kestrel.control.agent import Control
from kestrel.errors import Unavailable, Unreachable
from kestrel.log.route import Route, Voter
from kestrel.net.rpc import Network
from kestrel.topics import topic

SECRET = "a secret for simulated nodes"
_STEP_S = 0.3


async def eventually(check, timeout=60):
    deadline = time.monotonic() + timeout
    while True:
        with contextlib.suppress(Unavailable):
            result = check()
            if result := await result if inspect.isawaitable(result) else result:
                return result
        assert time.monotonic() < deadline, f"still false after {timeout} s: {inspect.getsource(check)}"
        await asyncio.sleep(0.05)


@topic(1)
class Ping(Struct):
    pass


class CuttableNetwork(Network):
    cut_from: frozenset[str] = frozenset()
    calls = 0

    async def call(self, node, request, reply_type, timeout, bulk=False):
        self.calls += not isinstance(request, Ping)
        if node in self.cut_from:
            raise Unreachable(f"cut off from {node}")
        return await super().call(node, request, reply_type, timeout, bulk)


class HollowNode:
    """Its replicas hold nothing. They take over from a dead leader, and follow plans one step at a time."""

    def __init__(self, name: str, folder: Path, meta: str, **config):
        config.setdefault("machine", name)
        self.config = NodeConfig(name=name, dir=folder / name, secrets=(SECRET,), meta=meta, **config)
        self.name = name
        self.view = ClusterView(self.config.open_meta())
        self.network = CuttableNetwork(name, SECRET, self.view.resolve)
        self.network.handle(Ping, self._pong)
        self.control = Control(self)
        self.loads: dict[int, float] = {}
        self._tasks = []
        self._changed = asyncio.Event()
        self.view.on_change(self._changed.set)

    async def start(self):
        await self.network.start("127.0.0.1", 0)
        self.config = replace(self.config, peer_port=self.network.port)
        await self.view.start(self.config)
        self._tasks = [asyncio.create_task(work) for work in (self.view.run(), self.control.run(), self._replicate())]
        return self

    async def stop(self):
        tasks, self._tasks = self._tasks, []
        for task in tasks:
            task.cancel()
        await self.network.close()
        outcomes = await asyncio.gather(*tasks, return_exceptions=True)
        await self.view.meta.close()
        for outcome in outcomes:
            if isinstance(outcome, Exception):
                raise outcome

    def report(self):
        partitions = tuple(
            PartitionReport(
                partition=route.partition,
                leading=route.leader == self.name,
                caught_up=True,
                events_per_s=self.loads.get(route.partition, 0.0),
            )
            for route in self._routes()
        )
        return NodeReport(ready=True, partitions=partitions)

    def _routes(self):
        return [route for route in self.view.routes.values() if self.name in route.nodes]

    async def _pong(self, _):
        return True

    async def _alive(self, name):
        with contextlib.suppress(Unavailable):
            return await self.network.call(name, Ping(), bool, 3)
        return False

    async def _replicate(self):
        while True:
            self._changed.clear()
            if not self._routes():
                await self._changed.wait()
            for route in self._routes():
                with contextlib.suppress(Unavailable):
                    if (wanted := await self._next(route)) != route:
                        await self.view.swap_route(route, replace(wanted, change=route.change + 1))
            await asyncio.sleep(_STEP_S)

    async def _next(self, route: Route) -> Route:
        plan = self.view.plans[route.partition].nodes
        if route.leader != self.name:
            if route.leader and await self._alive(route.leader):
                return route
            for name in (*(name for name in plan if name in route.nodes), *route.nodes):
                if name != route.leader and await self._alive(name):
                    return replace(route, leader=name, term=route.term + 1) if name == self.name else route
            return route
        if plan[0] != self.name and plan[0] in route.nodes and await self._alive(plan[0]):
            return replace(route, leader=plan[0], term=route.term + 1)
        leaving = sorted(set(route.nodes) - set(plan), key=self.name.__eq__)
        for name in plan:
            if name not in route.nodes and await self._alive(name):
                voters = tuple(Voter(name) if voter.node == leaving[0] else voter for voter in route.voters)
                return replace(route, voters=voters, leader=name if leaving[0] == self.name else self.name)
        return route


class Fleet:
    def __init__(self, folder: Path, meta: str):
        self.nodes: dict[str, HollowNode] = {}
        self._folder = folder
        self._meta = meta

    async def add(self, *names, **config):
        nodes = [HollowNode(name, self._folder, self._meta, **config) for name in names]
        self.nodes |= {node.name: node for node in nodes}
        await asyncio.gather(*(node.start() for node in nodes))

    async def kill(self, *names):
        await asyncio.gather(*(self.nodes.pop(name).stop() for name in names))

    @property
    def any(self) -> HollowNode:
        return next(iter(self.nodes.values()))

    async def settled(self):
        """Waits until the partitions are healthy on running nodes, and every node knows it."""

        async def check():
            status = await self.any.control.status()
            routes = self.any.view.routes
            return (
                status.answered_by == status.coordinator
                and [partition.state for partition in status.partitions] == ["healthy"] * status.summary.partitions
                and self.any.view.voting() <= self.nodes.keys()
                and all(node.view.routes == routes for node in self.nodes.values())
                and status
            )

        return await eventually(check)
