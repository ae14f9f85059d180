"""Runs a breakdown's tasks where their files lie, and elsewhere if that node fails."""

import asyncio
import contextlib
import random

from msgspec import Struct
from msgspec.structs import replace

from kestrel.breakdown.host import Host
from kestrel.breakdown.leader import AskArchives
from kestrel.breakdown.messages import Found, Task
from kestrel.breakdown.scan import scan
from kestrel.client.tasks import task_group
from kestrel.counting.definition import supports_all
from kestrel.counting.schedule import applying_from
from kestrel.errors import Unavailable
from kestrel.files.nearness import in_bucket, nearest
from kestrel.serving import source
from kestrel.timeline.files import FileRef
from kestrel.topics import topic

ATTEMPTS = 5
RETRY_S = 0.3
ASK_ALIVE_EVERY_S = 1.0
SILENT_S = 5.0


@topic(0x6851CD9F)
class AskAlive(Struct, frozen=True):
    """A task may wait for live work for any time, so only its node's silence says that it won't finish."""


async def alive(_: AskAlive) -> bool:
    return True


async def run_task(node: Host, task: Task) -> Found:
    if not supports_all(applying_from(task.schedule, task.question.start)):
        raise Unavailable(f"{node.name} lacks a counting definition or custom rule of this range's epochs; install it")
    async with node.workers.turn("breakdown", task.client):
        return await node.workers.read("breakdown", scan, task)


class Runner:
    """For one breakdown, on its gateway."""

    def __init__(self, node: Host) -> None:
        self._node = node
        self._failed: set[str] = set()
        self._executors: dict[int, dict[str, bool]] = {}

    async def run(self, partition: int, task: Task) -> Found:
        for _ in range(ATTEMPTS - 1):
            with contextlib.suppress(Unavailable):
                return await self._attempt(partition, task)
            await asyncio.sleep(RETRY_S)
        return await self._attempt(partition, task)

    async def _attempt(self, partition: int, task: Task) -> Found:
        """The files are asked for each time, since compaction may have replaced them."""
        node, question = self._node, task.question
        ask = AskArchives(partition, question, task.through)
        files = await source.ask_leader(node, partition, ask, list[FileRef])
        read = [file for file in files if file.overlaps(question.start, question.end)]
        spare = await self._any_node(partition) if in_bucket(read) else {}
        near = [name for name in spare if name not in self._failed] or nearest(read, self._failed)
        pacer = node.pacer
        executor = min(
            near or [node.leaders.leader_of(partition)],
            key=lambda name: (pacer.helpers[name] + pacer.spare_helpers[name], random.random()),
        )
        (pacer.spare_helpers if spare.get(executor) else pacer.helpers)[executor] += 1
        try:
            async with task_group() as group:
                watch = group.create_task(self._watch(executor))
                found = await node.network.call(
                    executor, replace(task, files=files), Found, source.AUDIT_TIMEOUT_S, True
                )
                watch.cancel()
        except Unavailable:
            self._failed.add(executor)
            raise
        finally:
            (pacer.spare_helpers if spare.get(executor) else pacer.helpers)[executor] -= 1
        return found

    async def _any_node(self, partition: int) -> dict[str, bool]:
        """Those that run replays from the bucket, and for each whether its machine does no live work."""
        if partition not in self._executors:
            self._executors[partition] = {}
            with contextlib.suppress(Unavailable):
                self._executors[partition] = await self._node.control.executors(partition)
        return self._executors[partition]

    async def _watch(self, name: str) -> None:
        while True:
            await asyncio.sleep(ASK_ALIVE_EVERY_S)
            await self._node.network.call(name, AskAlive(), bool, SILENT_S)
