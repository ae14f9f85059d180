"""Runs jobs in background processes, one for each lane, so that none of them is ever on the loop that counts."""

from __future__ import annotations

import asyncio
import contextlib
import pickle
import sys
import time
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Any, Literal, TypeVar, cast, get_args

import psutil

from kestrel.errors import KestrelError, Overloaded, Unavailable
from kestrel.node.pacer import effort_of
from kestrel.node.worker import LENGTH, load_readers
from kestrel.storage.shelf import DamagedFile, MissingFiles

if TYPE_CHECKING:
    from kestrel.node.node import Node
    from kestrel.storage.files import Files

T = TypeVar("T")
Lane = Literal["read", "stream", "step", "compact", "audit", "replay"]
"""Streams read in bursts, at each cutover. They have a lane of their own, so that queries don't wait behind them."""

QUEUED_JOBS = 1024
IDLE_EXIT_S = 180.0
PREPARE_EVERY_S = 5.0
FETCH_ROUNDS = 32
REVIEW_S = 5.0
HUNG_S = 60.0
"""A process that has a job, and neither computes nor reads nor writes for this long, is replaced."""


async def with_files(files: Files, job: Callable[[], Awaitable[T]]) -> T:
    """Run `job` until it stops asking for files that are missing or damaged here."""
    for _ in range(FETCH_ROUNDS):
        try:
            return await job()
        except MissingFiles as error:
            await files.fetch(error.refs)
        except DamagedFile as error:
            await files.discard(error.name)
    raise Unavailable("a job's files are still missing or damaged after many fetches; see /v1/status")


class _Worker:
    def __init__(self, node: Node, lane: Lane) -> None:
        self.node = node
        self.lane = lane
        self.process: asyncio.subprocess.Process | None = None
        self.queued = 0
        self.used = 0.0
        self.prepared = float("-inf")
        self._has_answered = False
        self._effort, self._stirred = 0, 0.0
        self.turn = asyncio.Lock()

    @property
    def warm(self) -> bool:
        """Its process is running, and has finished a job."""
        return self._has_answered and self.process is not None and self.process.returncode is None

    async def run(self, job: bytes) -> Any:
        if self.queued >= QUEUED_JOBS:
            raise Overloaded(f"{self.node.name} has too many {self.lane} jobs waiting; try again shortly")
        self.queued += 1
        try:
            await self.turn.acquire()
        finally:
            self.queued -= 1
        # A job that has begun runs to its end, or the next caller would read its reply.
        succeeded, value = await asyncio.shield(self.node.spawn(self._exchange(job)))
        if not succeeded:
            raise value
        return value

    async def start(self) -> asyncio.subprocess.Process:
        if self.process is None or self.process.returncode is not None:
            self._has_answered = False
            command = (sys.executable, "-P", "-m", "kestrel.node.worker", self.lane, str(self.node.files.shelf.root))
            pipe = asyncio.subprocess.PIPE
            self.process = await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe, limit=1 << 22)
        return self.process

    def stop(self) -> None:
        if self.process:
            with contextlib.suppress(ProcessLookupError):
                self.process.kill()
        self.process = None

    def is_hung(self, now: float) -> bool:
        effort = None
        if self.turn.locked() and self.process and not self.node.pacer.holds(self.process.pid):
            with contextlib.suppress(psutil.Error):
                effort = effort_of(psutil.Process(self.process.pid))
        if effort != self._effort or self.used > self._stirred:
            self._effort, self._stirred = effort or 0, now
        return now - self._stirred > HUNG_S

    async def _exchange(self, job: bytes) -> tuple[bool, Any]:
        try:
            process = await self.start()
            jobs, replies = cast(asyncio.StreamWriter, process.stdin), cast(asyncio.StreamReader, process.stdout)
            paced = self.lane in ("replay", "compact")
            async with (
                self.node.pacer.pacing(process.pid, self.lane == "compact") if paced else contextlib.nullcontext()
            ):
                jobs.writelines((LENGTH.pack(len(job)), job))
                (length,) = LENGTH.unpack(await replies.readexactly(LENGTH.size))
                self._has_answered = True
                return cast(tuple[bool, Any], pickle.loads(await replies.readexactly(length)))
        except (OSError, RuntimeError, asyncio.IncompleteReadError) as error:
            self.stop()
            return False, Unavailable(f"the {self.lane} process of {self.node.name} ended ({error}); it starts again")
        finally:
            self.used = time.monotonic()
            self.turn.release()


class Workers:
    def __init__(self, node: Node) -> None:
        self.node = node
        self._lanes = {lane: _Worker(node, lane) for lane in get_args(Lane)}

    async def run(self, lane: Lane, function: Callable[..., T], *arguments: Any) -> T:
        """Calls `function(shelf, *arguments)` in the lane's process. The arguments are copied before this yields."""
        if lane == "stream" and not self._lanes[lane].warm:
            lane = "read"
        job = pickle.dumps((function, arguments), protocol=5)
        return cast(T, await with_files(self.node.files, lambda: self._lanes[lane].run(job)))

    def prepare(self, lane: Lane) -> None:
        """Starts the lane's process ahead of need, and keeps it for as long as this is called now and then."""
        worker, now = self._lanes[lane], time.monotonic()
        if worker.warm:
            worker.used = now
        elif now > worker.prepared + PREPARE_EVERY_S:
            worker.prepared = now
            self.node.spawn(self._load_readers(worker))

    async def _load_readers(self, worker: _Worker) -> None:
        with contextlib.suppress(KestrelError):
            await worker.run(pickle.dumps((load_readers, ())))

    def notify(self, lane: Lane, function: Callable[..., None], *arguments: Any) -> None:
        """Tells the lane's process something, if it is running, and doesn't wait."""

        async def tell() -> None:
            with contextlib.suppress(KestrelError):
                await self.run(lane, function, *arguments)

        if self._lanes[lane].process:
            self.node.spawn(tell())

    async def retire(self) -> None:
        """A leader keeps its reader, which a dashboard would otherwise wait for. Idle and hung processes end."""
        try:
            while True:
                if any(partition.leading for partition in self.node.partitions.values()):
                    self.prepare("read")
                for worker in self._lanes.values():
                    now = time.monotonic()
                    if worker.is_hung(now) or (not worker.turn.locked() and now - worker.used > IDLE_EXIT_S):
                        worker.stop()
                await asyncio.sleep(REVIEW_S)
        finally:
            for worker in self._lanes.values():
                worker.stop()
