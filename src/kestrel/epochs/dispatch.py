"""A leader hands out the tasks whose files are in the bucket, to whichever nodes have a turn to give."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any

from kestrel.client.tasks import task_group
from kestrel.epochs.backlog import Backlog
from kestrel.epochs.host import Host
from kestrel.epochs.turns import AskTurn, Unused
from kestrel.errors import Unavailable
from kestrel.timeline.absences import Range
from kestrel.timeline.records import Staged

LOOK_AROUND_S = 2.0
TICK_S = 0.1
TURN_WAIT_S = 30.0
LONGEST_REST_S = 16.0
"""A node that fails a task rests for a second, and for twice as long after each further failure."""
HOME_EVERY = 3
"""After this many failures a task is tried on the leader, which alone can record that an object is damaged."""

Attempt = Callable[[str, Range, int, bool], Awaitable[Staged | None]]
"""Runs a task on a node, in a turn. The flag says that its machine does no live work. None if it failed."""


class Dispatcher:
    def __init__(
        self, node: Host, partition: int, attempt: Attempt, publish: Callable[[Staged], Awaitable[None]]
    ) -> None:
        self.executors: dict[str, bool] = {node.name: False}
        """The nodes to use, and for each whether its machine does no live work."""
        self._node, self._partition = node, partition
        self._attempt, self._publish = attempt, publish
        self._backlog = Backlog(())
        self._unpublished = 0
        self._rest_s: dict[str, float] = {}
        self._done = asyncio.Event()
        self._waiting_for_budget = asyncio.Lock()
        self._tasks: set[asyncio.Task[None]] = set()

    async def look_around(self) -> None:
        """While the coordinator is down, the same nodes go on."""
        with contextlib.suppress(Unavailable):
            self.executors = await self._node.control.executors(self._partition) or {self._node.name: False}

    async def run(self, ranges: Sequence[Range]) -> None:
        self._backlog, self._unpublished = Backlog(ranges), len(ranges)
        asking: dict[str, asyncio.Task[None]] = {}
        async with task_group() as group:

            def start(work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
                task = group.create_task(work)
                self._tasks.add(task)
                task.add_done_callback(self._tasks.discard)
                return task

            start(self._keep_looking())
            while self._unpublished:
                now = self._node.now().monotonic
                for name in self.executors if self._backlog.has_work_for("", now) else ():
                    if (name not in asking or asking[name].done()) and self._backlog.has_work_for(name, now):
                        asking[name] = start(self._feed(name, start))
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._done.wait(), TICK_S)
            for task in self._tasks:
                task.cancel()

    async def _keep_looking(self) -> None:
        while True:
            await asyncio.sleep(LOOK_AROUND_S)
            await self.look_around()

    async def _feed(self, name: str, start: Callable[[Coroutine[Any, Any, None]], object]) -> None:
        """Starts a task on the node for each turn that it gives, until there is none for it."""
        node = self._node
        while name in self.executors and self._backlog.has_work_for(name, node.now().monotonic):
            await asyncio.sleep(self._rest_s.get(name, 0))
            # Blocks go to the replicas, so the leader's budget decides how fast they may come.
            async with self._waiting_for_budget:
                await node.pacer.spend(0, essential=False)
            try:
                turn = await node.network.call(name, AskTurn(), int, TURN_WAIT_S, bulk=True)
            except Unavailable:
                await asyncio.sleep(1)
                continue
            if minutes := self._backlog.take(name, node.now().monotonic):
                start(self._run(name, minutes, turn))
            else:
                node.network.send(name, Unused(turn))

    async def _run(self, name: str, minutes: Range, turn: int) -> None:
        node, backlog = self._node, self._backlog
        staged = await self._attempt(name, minutes, turn, self.executors.get(name, False))
        if staged is not None:
            self._rest_s.pop(name, None)
        else:
            self._rest_s[name] = min(LONGEST_REST_S, 2 * self._rest_s.get(name, 0.5))
            if backlog.failures[minutes] % HOME_EVERY == HOME_EVERY - 1 and name != node.name:
                staged = await self._attempt(node.name, minutes, 0, False)
        if staged is None:
            backlog.fail(minutes, name)
        elif backlog.finish(minutes, name, node.now().monotonic):
            node.pacer.budget.spend(sum(block.size for block in staged.files if len(block.holders) > 1))
            await self._publish(staged)
            self._unpublished -= 1
            if not self._unpublished:
                self._done.set()
