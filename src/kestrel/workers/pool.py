"""Runs jobs in background processes, one for each lane, so that none of them is ever on the loop that counts."""

from __future__ import annotations

import asyncio
import contextlib
import signal
import socket
import time
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager
from typing import Any, Literal, NamedTuple, TypeVar, cast, get_args

from kestrel import python
from kestrel.counting.threads import CannotFork
from kestrel.errors import JobKilled, KestrelError, Overloaded, Unavailable
from kestrel.partition.screen import may_screen
from kestrel.resources import memory_file, total_memory
from kestrel.storage.store import with_files
from kestrel.workers import wire
from kestrel.workers.fair import PROMPT, FairQueue, Haste
from kestrel.workers.forking import Child, ForkServer
from kestrel.workers.host import Host
from kestrel.workers.liveness import is_stopped, signs_of_life
from kestrel.workers.memory import heap_bytes
from kestrel.workers.meter import Meter
from kestrel.workers.pacer import Pace
from kestrel.workers.priority import can_return_from_idle, on_spare_cores
from kestrel.workers.ranges import answer_ranges
from kestrel.workers.scales import Scales
from kestrel.workers.worker import BACKGROUND_LANES, STOP_SIGNAL, idle, release, stoppable

T = TypeVar("T")
Lane = Literal[
    "read",
    "stream",
    "series",
    "scan",
    "log",
    "rules",
    "rounds",
    "step",
    "closing",
    "recount",
    "ids",
    "lists",
    "compact",
    "audit",
    "replay",
    "breakdown",
    "books",
    "spend",
]
"""Streams read in bursts, at each cutover. They have a lane of their own, so that queries don't wait behind them.

A closing waits only for `step` and `closing`. Those take no job whose length new rules decide, as `recount` does.
"""
PACES = {"replay": Pace.BUDGETED, "breakdown": Pace.BUDGETED, "audit": Pace.PAUSES, "compact": Pace.SLOWS}

SMALL_STEP_BYTES = 2 << 20
QUEUED_JOBS = 1024
READS_AT_ONCE = 32
"""Sent ahead to a reader's process. One at a time, a busy loop would finish only a job in every few turns."""
PIPE_BYTES = 4 << 20
"""A busy loop empties a pipe once in a turn, and the worker waits meanwhile. Linux grants twice `wmem_max` at most."""
READ_TURNS, READ_TURNS_EACH = 16, 2
STOP_EVERY_S = 0.05
IDLE_EXIT_S = 180.0
BRIEF_LANES, BRIEF_IDLE_EXIT_S = ("closing", "recount", "ids", "lists", "compact", "audit"), 10.0
"""Their jobs come in bursts, leave much memory behind, and cache nothing that the next burst needs."""
KEPT_LANES = ("step", "read", "rules")
"""Live work needs what their processes hold, so those stay even when memory is short."""
RESTING_S = 30.0
"""For so long, what a process held between two jobs is taken for what it needs."""
PREPARE_EVERY_S = 5.0
REVIEW_S = 5.0
HUNG_S = 60.0
"""A process that has a job, and neither computes nor reads nor writes for this long, is replaced."""
STALLED_S: dict[Lane, float] = {"read": 0.2, "stream": 0.2, "series": 2.0, "scan": 2.0}
"""After so long, its readers may turn to other replicas. It is left alive, as it may only be waiting for the bucket."""

_Line = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Footprint(NamedTuple):
    """A worker's process, as a shortage of memory sees it."""

    lane: Lane
    is_busy: bool
    returnable: int
    """The bytes that it would give back if it had no jobs."""

    @property
    def is_kept(self) -> bool:
        return self.lane in KEPT_LANES

    @property
    def is_background(self) -> bool:
        return self.lane in BACKGROUND_LANES


class _Process:
    """One run of a lane's process. It answers jobs in the order in which they were sent."""

    def __init__(self, node: Host, lane: Lane, child: Child, line: _Line, meter: Meter) -> None:
        self.child = child
        self._answers, self._jobs = line
        self.meter = meter
        self.has_answered = self.ended = False
        self.used = time.monotonic()
        self.inherited = heap_bytes(child.pid)
        """What it shares with the fork server."""
        self.resting = 0, float("-inf")
        """What it held just after its last `release`, and when."""
        self._replies: deque[asyncio.Future[list[bytes]]] = deque()
        self._signs: tuple[float, ...] = ()
        self._stirred = 0.0
        self._ending = f"the {lane} process of {node.name} ended; it starts again"
        node.spawn(self._listen())

    @property
    def busy(self) -> bool:
        return bool(self._replies)

    def send(self, job: list[bytes]) -> asyncio.Future[list[bytes]]:
        if self.ended or self._jobs.is_closing():
            self.kill()
            raise Unavailable(self._ending)
        self._jobs.writelines(job)
        self._replies.append(asyncio.get_running_loop().create_future())
        return self._replies[-1]

    def silent_s(self, now: float, held: bool) -> float:
        """For how long it has been seen to have a job, and to do nothing."""
        signs = signs_of_life(self.child.pid) if self.busy and not held else ()
        if not signs or signs != self._signs:
            self._signs, self._stirred = signs, now
        return now - self._stirred

    def kill(self) -> None:
        self.ended = True
        self.child.signal(signal.SIGKILL)

    async def _listen(self) -> None:
        try:
            with contextlib.suppress(OSError, MemoryError, asyncio.IncompleteReadError):
                while True:
                    reply = await wire.receive(self._answers)
                    self.has_answered, self._signs, self.used = True, (), time.monotonic()
                    self.meter.collect()
                    if not (waiter := self._replies.popleft()).done():
                        waiter.set_result(reply)
        finally:
            self.ended = True
            self.child.end()
            self._jobs.transport.abort()
            while self._replies:
                if not (waiter := self._replies.popleft()).done():
                    waiter.set_exception(JobKilled(self._ending))


class _Worker:
    def __init__(self, node: Host, lane: Lane, forks: ForkServer) -> None:
        self.node = node
        self.lane = lane
        self._forks = forks
        self.may_idle = lane == "step"
        """Whether its jobs may begin `on_spare_cores`. Not if this node lacks the right to bring them back."""
        self.process: _Process | None = None
        self.prepared = float("-inf")
        self.is_releasing = False
        self._queued = 0
        self.sends_ahead = lane in ("read", "stream", "series", "ids")
        self.clients = FairQueue(READ_TURNS, READ_TURNS_EACH) if self.sends_ahead else FairQueue(1, 1)
        self.groups: defaultdict[str, FairQueue] = defaultdict(lambda: FairQueue(1, 1))
        self._turns = asyncio.Semaphore(READS_AT_ONCE if self.sends_ahead else 1)
        self._starting = asyncio.Lock()

    @property
    def running(self) -> _Process | None:
        return self.process if self.process and not self.process.ended else None

    @property
    def warm(self) -> bool:
        """Its process is running, and has finished a job."""
        return self.running is not None and self.running.has_answered

    async def run(self, job: list[bytes], stops: bool = False) -> Any:
        if self._queued >= QUEUED_JOBS:
            raise Overloaded(f"{self.node.name} has too many {self.lane} jobs waiting; try again shortly")
        self._queued += 1
        try:
            await self._turns.acquire()
        finally:
            self._queued -= 1
        # A job that has been sent keeps its turn and its pacing until the process has answered.
        exchange = self.node.spawn(self._exchange(job))
        try:
            succeeded, value = await asyncio.shield(exchange)
        finally:
            if stops and not exchange.done():
                self.node.spawn(self._stop(exchange))
        if not succeeded:
            raise value
        return value

    async def _stop(self, exchange: asyncio.Task[Any]) -> None:
        """The signal is repeated, since the process may not have begun the job yet."""
        while not exchange.done():
            if process := self.running:
                process.child.signal(STOP_SIGNAL)
            await asyncio.wait([exchange], timeout=STOP_EVERY_S)

    def review(self, now: float, hung_s: float) -> None:
        idle_s = BRIEF_IDLE_EXIT_S if self.lane in BRIEF_LANES else IDLE_EXIT_S
        if (process := self.running) and (
            self.silent_s(now) > hung_s or (not process.busy and now - process.used > idle_s)
        ):
            process.kill()

    def footprint(self, process: _Process) -> Footprint:
        resting, since = process.resting
        kept = resting if time.monotonic() < since + RESTING_S else process.inherited
        return Footprint(self.lane, process.busy, max(0, heap_bytes(process.child.pid) - kept))

    async def release(self) -> None:
        """It runs between two jobs, and so shows what the process needs without any."""
        try:
            with contextlib.suppress(KestrelError):
                await self.run(wire.pack((release, ())))
                if process := self.running:
                    process.resting = heap_bytes(process.child.pid), time.monotonic()
        finally:
            self.is_releasing = False

    def silent_s(self, now: float) -> float:
        return process.silent_s(now, self.node.pacer.holds(process.child.pid)) if (process := self.running) else 0.0

    def is_stopped(self) -> bool:
        """Whether a job waits for a stopped process: its own, or the one that must start that."""
        if process := self.running:
            return process.busy and is_stopped(process.child.pid)
        return self._starting.locked() and self._forks.is_stopped()

    async def _start(self) -> _Process:
        async with self._starting:
            if process := self.running:
                return process
            ours, theirs = socket.socketpair()
            with theirs, contextlib.ExitStack() as on_failure:
                on_failure.enter_context(ours)
                for end in ours, theirs:
                    end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, PIPE_BYTES)
                ranges, their_ranges = map(on_failure.enter_context, socket.socketpair())
                with their_ranges, open(memory_file("meter"), "rb", 0) as memory:
                    meter = Meter(memory.fileno())
                    child = await self._fork([theirs.fileno(), memory.fileno(), their_ranges.fileno()])
                on_failure.callback(child.end)
                line = await asyncio.open_connection(sock=ours, limit=1 << 22)
                on_failure.pop_all()
            self.node.spawn(answer_ranges(ranges, self.node.files.read_range))
            self.process = _Process(self.node, self.lane, child, line, meter)
            return self.process

    async def _fork(self, descriptors: list[int]) -> Child:
        child = await self._forks.fork(self.lane, descriptors)
        if self.may_idle and not can_return_from_idle(child):
            self.may_idle = False
            child.end()
            return await self._fork(descriptors)
        return child

    def _yielding(self, process: _Process) -> AbstractAsyncContextManager[None]:
        if pace := PACES.get(self.lane):
            return self.node.pacer.pacing(process.child.pid, pace, process.meter.collect)
        if self.may_idle and self._steps_can_wait():
            return on_spare_cores(process.child, self._steps_can_wait, self._is_step_awaited)
        return contextlib.nullcontext()

    def _steps_can_wait(self) -> bool:
        """A small step holds up nothing, and so need not wait."""
        states = [each.state for each in self.node.partitions.values() if each.leading]
        is_large = any(each.unarchived_bytes > SMALL_STEP_BYTES for each in states)
        return is_large and not any(each.is_step_overdue for each in states)

    def _is_step_awaited(self) -> bool:
        return any(each.state.awaits_step for each in self.node.partitions.values() if each.leading)

    async def _exchange(self, job: list[bytes]) -> tuple[bool, Any]:
        try:
            if pace := PACES.get(self.lane):
                await self.node.pacer.admit(pace)
            while True:
                process = self.running or await self._start()
                async with self._yielding(process):
                    succeeded, value = wire.unpack(await process.send(job))
                if not isinstance(value, CannotFork):  # No process says so of its first job.
                    return succeeded, value
                process.kill()
        except Unavailable as error:
            return False, error
        except (OSError, MemoryError, RuntimeError) as error:
            return False, Unavailable(f"the {self.lane} process of {self.node.name} can't be used ({error})")
        finally:
            self._turns.release()


class Workers:
    def __init__(self, node: Host) -> None:
        self.node = node
        self._forks = ForkServer(node.files.store.root)
        self._lanes = {lane: _Worker(node, lane, self._forks) for lane in get_args(Lane)}
        self.scales = Scales(total_memory())

    async def run(self, lane: Lane, function: Callable[..., T], *arguments: Any) -> T:
        """Calls `function(store, *arguments)` in the lane's process. The arguments are copied before this yields."""
        if lane == "stream" and not self._lanes[lane].warm:
            lane = "read"
        job = wire.pack((function, arguments))
        return cast(T, await with_files(self.node.files, lambda: self._lanes[lane].run(job)))

    def turn(self, lane: Lane, client: str, prompt: Haste | None = None) -> AbstractAsyncContextManager[None]:
        """A client's fair turn at the lane. Take a job's snapshot inside it, so that waiting costs no memory."""
        return self._lanes[lane].clients.turn(client, prompt)

    @contextlib.asynccontextmanager
    async def turn_in_group(self, lane: Lane, group: str, client: str, haste: Haste = PROMPT) -> AsyncIterator[None]:
        """Groups share the lane equally, however many clients each has. Their jobs run one at a time."""
        queue = self._lanes[lane].groups[group]
        async with contextlib.AsyncExitStack() as lanes_turn:
            async with queue.turn(client, haste, lambda: lanes_turn.enter_async_context(self.turn(lane, group))):
                yield
            while queue.waking:  # Unless the group's next job has asked for the lane, groups would alternate by job.
                await asyncio.sleep(0)

    async def read(self, lane: Lane, function: Callable[..., T], *arguments: Any) -> T:
        """`run`, for a job that changes nothing. If the caller is cancelled, a long one is stopped in its process."""
        if (worker := self._lanes[lane]).sends_ahead:
            return await self.run(lane, function, *arguments)
        job = wire.pack((stoppable, (function, *arguments)))
        return cast(T, await with_files(self.node.files, lambda: worker.run(job, stops=True)))

    def reads_have_stalled(self, least_s: float = 0.0) -> bool:
        """Each call is also a look at the processes, so the first after a quiet time says no."""
        now = time.monotonic()
        silent = [self._lanes[lane].silent_s(now) > max(longest_s, least_s) for lane, longest_s in STALLED_S.items()]
        return any(silent) or any(self._lanes[lane].is_stopped() for lane in STALLED_S)

    def cpu_s(self, lane: Lane) -> float:
        """What the lane's present process has used, or 0."""
        with contextlib.suppress(OSError):
            return python.cpu_s(process.child.pid) if (process := self._lanes[lane].running) else 0.0
        return 0.0

    def prepare(self, lane: Lane) -> None:
        """Starts the lane's process ahead of need, and keeps it for as long as this is called now and then."""
        worker, now = self._lanes[lane], time.monotonic()
        if (process := worker.running) and process.has_answered:
            process.used = now
        elif now > worker.prepared + PREPARE_EVERY_S:
            worker.prepared = now
            self.node.spawn(self._wake(worker))

    def _review(self) -> None:
        """One cause often hangs them all, and work that needs several lanes would wait for each in turn.

        So once one is silent, the idle ones get a job. Those that then stay silent too are replaced with the first.
        """
        now = time.monotonic()
        longest_s = max(worker.silent_s(now) for worker in self._lanes.values())
        for worker in self._lanes.values():
            worker.review(now, HUNG_S / 2 if longest_s > HUNG_S else HUNG_S)
        if longest_s > HUNG_S / 20:
            for worker in self._lanes.values():
                if (process := worker.running) and not process.busy:
                    self.node.spawn(self._wake(worker))

    async def _wake(self, worker: _Worker) -> None:
        with contextlib.suppress(KestrelError):
            await worker.run(wire.pack((idle, ())))

    def notify(self, lane: Lane, function: Callable[..., None], *arguments: Any) -> None:
        """Tells the lane's process something, if it is running, and doesn't wait."""

        async def tell() -> None:
            with contextlib.suppress(KestrelError):
                await self.run(lane, function, *arguments)

        if self._lanes[lane].running:
            self.node.spawn(tell())

    def footprints(self) -> list[Footprint]:
        return [worker.footprint(process) for worker in self._lanes.values() if (process := worker.running)]

    def release_memory(self) -> None:
        """Has the kept processes return what they have freed, as soon as their present jobs have ended."""
        for lane, worker in self._lanes.items():
            if lane in KEPT_LANES and worker.running and not worker.is_releasing:
                worker.is_releasing = True
                self.node.spawn(worker.release())

    def end(self, lane: Lane) -> None:
        if process := self._lanes[lane].running:
            process.kill()

    async def retire(self) -> None:
        """Idle and hung processes end. Any replica may have to answer within a second, so it keeps its reader."""
        with contextlib.closing(self._forks):
            while True:
                partitions = self.node.partitions.values()
                if partitions:
                    self.prepare("read")
                if any(partition.fold and may_screen(partition.timeline) for partition in partitions):
                    self.prepare("rules")
                self._review()
                await asyncio.sleep(REVIEW_S)
