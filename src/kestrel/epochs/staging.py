"""A leader's part in an epoch: stage history in small tasks, on many nodes, then switch with one record."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Iterable, Iterator
from typing import TYPE_CHECKING

from msgspec import Struct
from msgspec.structs import replace

from kestrel.counting.definition import supports_all
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.epochs import orders, shares
from kestrel.epochs.dispatch import Dispatcher
from kestrel.epochs.host import Host
from kestrel.epochs.last_round import plan_last_round
from kestrel.epochs.retention import is_paused
from kestrel.epochs.turns import AskTurn, Turns, Unused
from kestrel.errors import Conflict, JobKilled, Unavailable, Unconfirmed
from kestrel.files.drafts import on_one_machine
from kestrel.files.nearness import in_bucket, nearest
from kestrel.files.slices import summaries
from kestrel.settings import END_OF_TIME, Settings
from kestrel.slowpath.patience import await_deferred
from kestrel.slowpath.replay import Extents, count_range, each_task, screen_range, survey
from kestrel.timeline.absences import Range
from kestrel.timeline.epochs import Replay
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Staged
from kestrel.topics import topic
from kestrel.workers.pool import Lane

if TYPE_CHECKING:
    from kestrel.partition.home import Home

MOST_TASKS = 64
"""At once, for one partition, of those that run where their files lie."""
FIRST_TASKS = 1024
"""They are planned and run before the others, since planning a busy partition's 100,000 takes most of a minute."""
PLANNED_AT_ONCE = 8
TASK_TIMEOUT_S = 60.0
PUBLISH_EVERY_S = 0.2
DRAFT_S = 30.0
"""For this long, a replay that is not yet activated leaves its blocks with one copy. A failure costs no more work."""
AVOID_S = 20.0
TOUCH_EVERY_S = 20.0
CATCH_UP_ROUNDS = 5
QUICK_ROUND_S = 2.0
DUTY = "replay"


@topic(0x2A571BAB)
class Task(Struct, frozen=True):
    partition: int
    settings: Settings
    epoch: Epoch
    files: list[FileRef]
    after: int
    through: int
    start: int
    end: int
    governs: int
    """Live counting takes over from this minute, so the task counts nothing there."""
    replicas: tuple[str, ...]
    turn: int = 0
    explain: bool = False
    """Whether to count what each rule catches. That is only for previews, and costs a little."""
    draft: bool = False


def install(node: Host) -> None:
    turns = Turns()

    async def in_turn(task: Task) -> Staged:
        with turns.using(task.turn):
            return await run_task(node, task)

    shares.install(node)
    node.network.handle(Task, in_turn)
    node.network.handle(AskTurn, turns.grant, stoppable=True)
    node.network.listen(Unused, lambda _, unused: turns.give_back(unused.turn))


async def run_task(node: Host, task: Task, lane: Lane = "replay") -> Staged:
    if not supports_all([task.epoch]):
        raise lacking(node, task.epoch)
    if task.start >= task.governs:
        return Staged(task.epoch.number, task.after, task.through, task.start, task.end)
    if lane == "replay":
        node.files.require_room(0)
    epoch, scope = task.epoch, (task.after, task.through, task.start, min(task.end, task.governs))
    screening = screen_range, task.settings, task.files, epoch, *scope
    exempt = await node.workers.run(lane, *screening) if epoch.needs_screening() else ()
    epoch = replace(epoch, exempt=epoch.exempt + exempt)
    counted = await shares.count_at_holders(
        node, task.settings, task.files, epoch, scope, task.explain, is_awaited=lane != "replay"
    )
    job = count_range, task.partition, task.settings, task.files, epoch, *scope, task.explain, counted
    blocks, events, caught = await node.workers.run(lane, *job)
    if task.draft:
        files = tuple(replace(each, first=task.after + 1, last=task.through, holders=(node.name,)) for each in blocks)
    else:
        if lane == "replay":
            await node.pacer.spend(2 * sum(block.size for block in blocks), essential=False)
        files = tuple(await node.files.spread_or_delete(list(blocks), task.replicas))
    return Staged(task.epoch.number, task.after, task.through, task.start, task.end, files, events, exempt, caught)


async def next_round(node: Host, partition: Home, replay: Replay) -> None:
    async with partition.replaying:
        await _Round(node, partition, replay).run()


async def staged_view(
    node: Host, partition: Home, replay: Replay, despite_pause: bool = False
) -> tuple[list[FileRef], Schedule, int, int, int, list[Range]]:
    """The arguments of a `preview`: the served blocks of some moment, and staged ones that hold the same records.

    That is those up to `replay.counted`. The slow path goes on meanwhile, since a staged rule may be very slow.
    """
    timeline, number = partition.timeline, replay.epoch.number
    async with partition.replaying:
        await _come_near(node, partition, replay, despite_pause)
        while timeline.deferred:
            await await_deferred(partition)
        end, through, schedule = timeline.exact_until, timeline.archived, list(timeline.schedule)
        served = [block for block in timeline.campaign_blocks(replay.start, end) if block.epoch != number]
        async with in_use(node, served):
            while replay.gaps() and replay.counted < through:
                await _run_round(node, partition, replay, through, despite_pause)
        staged = [block for block in timeline.campaign_blocks(replay.start, end) if block.epoch == number]
        return served + staged, schedule, number, replay.start, end, timeline.frozen()


@contextlib.asynccontextmanager
async def in_use(node: Host, files: list[FileRef]) -> AsyncIterator[None]:
    """Keeps this node's copies from being collected, though compaction may replace them. The list may grow."""

    async def touch() -> None:
        while True:
            await asyncio.sleep(TOUCH_EVERY_S)
            await asyncio.to_thread(lambda: [*map(node.files.store.touch, [file.name for file in files])])

    touching = asyncio.create_task(touch())
    try:
        yield
    finally:
        touching.cancel()


@contextlib.asynccontextmanager
async def caught_up(node: Host, partition: Home, replay: Replay) -> AsyncIterator[None]:
    """For the switch: stage what was archived since the last round, and hold the slow path so that nothing more is."""
    async with partition.replaying:
        await _come_near(node, partition, replay)
        while True:
            if on_one_machine(partition.timeline, node.view.machine_of):
                await asyncio.sleep(PUBLISH_EVERY_S)
            elif not replay.done:
                await await_deferred(partition)
                async with partition.stepping:
                    if not partition.timeline.deferred and await _Round(node, partition, replay).run_as_last():
                        yield
                        return
            await _run_round(node, partition, replay)


async def _come_near(node: Host, partition: Home, replay: Replay, despite_pause: bool = False) -> None:
    """Ends between two rounds."""
    for rounds in itertools.count(1):
        began = node.now().monotonic
        await _run_round(node, partition, replay, despite_pause=despite_pause)
        if not replay.done and (rounds >= CATCH_UP_ROUNDS or node.now().monotonic - began < QUICK_ROUND_S):
            return


async def _run_round(
    node: Host, partition: Home, replay: Replay, through: int | None = None, despite_pause: bool = False
) -> None:
    await _Round(node, partition, replay, through).run(despite_pause=despite_pause)
    order = orders.known(node.view, replay.epoch.number)
    is_wanted = order and not (order.cancelled or order.abandoned) and (despite_pause or not order.paused)
    if partition.timeline.replay is not replay or not is_wanted:
        raise Conflict(f"epoch {replay.epoch.number} was paused or ended while it was catching up")


def expect_switch(partition: Home, number: int) -> None:
    """A late event that is still unarchived at the switch is seen by no task, so leaders have to screen it."""
    partition.screen.expect(number)
    partition.rounds.switching = number


def lacking(node: Host, epoch: Epoch) -> Unavailable:
    return Unavailable(
        f"{node.name} lacks a counting definition or custom rule that epoch {epoch.number} names; "
        "install it and restart the node"
    )


def _places(files: Iterable[FileRef]) -> tuple[set[str], int]:
    """Their holders, and the last position that a bucket holds."""
    listed = list(files)
    return {name for file in listed for name in file.holders}, max((f.last for f in listed if f.bucket), default=0)


class _Round:
    def __init__(self, node: Host, partition: Home, replay: Replay, through: int | None = None) -> None:
        self.node = node
        self.partition = partition
        self.replay = replay
        self.after = replay.counted
        self.through = replay.through if replay.done else through or partition.timeline.archived
        is_newest = self.through == partition.timeline.archived
        self._final_until = partition.timeline.expirable() if is_newest else 0
        self._order = orders.known(node.view, replay.epoch.number)
        self._avoid_until: dict[str, float] = {}
        self._timeout = TASK_TIMEOUT_S
        self._scale, self._is_outgrown = 1.0, False
        """What the present tasks were planned with, and whether that has been halved since."""
        self._drafts_until = 0.0 if replay.rounds or replay.done else node.now().monotonic + DRAFT_S

    async def run(self, despite_pause: bool = False) -> None:
        """Ends when the round is complete, or early when the order changes. Finished tasks are never repeated."""
        if self._order is None or self._is_needless():
            return
        if is_paused(self._order, self.partition.timeline, self.replay) and not despite_pause:
            return
        extents, most = await self._survey(), FIRST_TASKS
        while await self._run_tasks(extents, most):
            most *= 8

    async def run_as_last(self) -> bool:
        """Closing waits, so it runs on this node and can't be paused. Returns False if it would take too long."""
        replay, began = self.replay, asyncio.get_running_loop().time()
        if self._order is None or self._is_needless():
            return True
        minutes = replay.start, min(replay.gaps()[-1][1], replay.governs or END_OF_TIME)
        if not (plan := await plan_last_round(self.partition.timeline, replay.epoch, self.after, *minutes)):
            return False
        with self.node.workers.scales.attempt("replay", self.partition.number) as self._scale:
            for some in list(self._each_task(await self._survey())):
                try:
                    async with asyncio.timeout_at(plan.seconds and began + plan.seconds):
                        staged = await run_task(self.node, self._task(*some), plan.lane)
                except TimeoutError:
                    return False
                await self._publish(staged)
        return True

    def _is_needless(self) -> bool:
        return bool(self.replay.rounds and self.after == self.through) or not self.replay.gaps()

    async def _survey(self) -> Extents:
        timeline = self.partition.timeline
        return await survey(timeline, *timeline.settings.dedup_reach(self.replay.start, self.replay.gaps()[-1][1]))

    async def _run_tasks(self, extents: Extents, most: int) -> bool:
        """Plans and runs the next tasks. Returns whether the round is to go on."""
        self._scale, self._is_outgrown = self.node.workers.scales.of("replay", self.partition.number), False
        dispatcher = Dispatcher(self.node, self.partition.number, self._attempt, self._publish)
        places = await summaries(self.partition.timeline.table, _places, "archive")
        if any(self.after < last_in_bucket for _, last_in_bucket in places):
            await dispatcher.look_around()
        ranges, anywhere = await self._plan(extents, len(dispatcher.executors), most)
        rounds, is_cut = self.replay.rounds, len(ranges) + len(anywhere) == most
        holders, stripes = len(set().union(*(holders for holders, _ in places))), self.partition.timeline.spread.stripes
        width = min(MOST_TASKS, max(1, holders // max(1, len(stripes))))  # A task uses one for each.
        finished: list[Staged] = []
        workers = [asyncio.create_task(self._work(ranges, finished)) for _ in range(width)]
        if anywhere:
            workers.append(asyncio.create_task(dispatcher.run(anywhere)))
        together = asyncio.gather(*workers)
        try:
            while not (together.done() or self._is_outgrown) and self._is_ordered():
                await asyncio.wait([together], timeout=PUBLISH_EVERY_S)
                await self._publish_all(finished)
            await self._publish_all(finished)
            if together.done():
                together.result()
        finally:
            for worker in workers:
                worker.cancel()
            await asyncio.gather(together, *workers, return_exceptions=True)
        return (is_cut or self._is_outgrown) and self._is_ordered() and self.replay.rounds == rounds

    async def _plan(self, extents: Extents, nodes: int, most: int) -> tuple[list[Range], list[Range]]:
        """The tasks for the holders of their files, the last one first, and those for any node."""
        held: list[Range] = []
        anywhere: list[Range] = []
        for number, minutes in enumerate(itertools.islice(self._each_task(extents, nodes), most), 1):
            read = [file for file in self.partition.timeline.select("archive", *minutes) if self.after < file.last]
            (anywhere if in_bucket(read) else held).append(minutes)
            if number % PLANNED_AT_ONCE == 0:
                await asyncio.sleep(0)
        return held[::-1], anywhere

    def _each_task(self, extents: Extents, nodes: int = 1) -> Iterator[Range]:
        schedule = [(0, self.replay.epoch)]
        return each_task(extents, self.replay.gaps(), self.after, self.through, schedule, nodes, self._scale)

    def _is_ordered(self) -> bool:
        return self._order == orders.known(self.node.view, self.replay.epoch.number)

    async def _publish_all(self, finished: list[Staged]) -> None:
        """Together, since a commit costs three nodes about as much as a small task costs one."""
        publishing = list(map(self._publish, finished))
        finished.clear()
        for outcome in await asyncio.gather(*publishing, return_exceptions=True):
            if outcome is not None and (self._is_ordered() or not isinstance(outcome, Conflict)):
                raise outcome

    async def _work(self, ranges: list[Range], finished: list[Staged]) -> None:
        while ranges:
            minutes = ranges.pop()
            while (staged := await self._attempt(self._choose(self._files(*minutes)), minutes)) is None:
                await asyncio.sleep(0.5)
            finished.append(staged)

    async def _attempt(self, executor: str, minutes: Range, turn: int = 0, spare: bool = False) -> Staged | None:
        task, pacer = replace(self._task(*minutes), turn=turn), self.node.pacer
        (pacer.spare_helpers if spare else pacer.helpers)[executor] += 1
        began = self.node.now().monotonic
        try:
            return await self.node.network.call(executor, task, Staged, self._timeout, bulk=True)
        except Unavailable as error:
            if not self.partition.leading:
                raise
            self.partition.trouble.note(DUTY, error)
            self._avoid_until[executor] = self.node.now().monotonic + AVOID_S
            if isinstance(error, Unconfirmed) and self.node.now().monotonic - began >= self._timeout:
                self._timeout *= 2
            if isinstance(error, JobKilled):
                self._is_outgrown |= self.node.workers.scales.halve("replay", self.partition.number, self._scale)
            return None
        finally:
            (pacer.spare_helpers if spare else pacer.helpers)[executor] -= 1

    def _choose(self, files: list[FileRef]) -> str:
        """Among the nodes that hold most of the task's bytes, the least busy."""
        now = self.node.now().monotonic
        near = nearest(files, {node for node, until in self._avoid_until.items() if until > now})
        busy = self.node.pacer.helpers
        return min(near, key=lambda node: (busy[node], node != self.node.name), default=self.node.name)

    def _files(self, start: int, end: int) -> list[FileRef]:
        return [file for file in self.partition.timeline.archives_around(start, end) if file.first <= self.through]

    def _task(self, start: int, end: int) -> Task:
        partition, epoch, files = self.partition, self.replay.epoch, self._files(start, end)
        settings, replicas = partition.timeline.settings, partition.replica.route.nodes
        governs = self.replay.governs or END_OF_TIME
        task = Task(partition.number, settings, epoch, files, self.after, self.through, start, end, governs, replicas)
        previewed = not (self._order and self._order.activated)
        draft = previewed and not self.replay.governs and self.node.now().monotonic < self._drafts_until
        return replace(task, explain=previewed, draft=draft)

    async def _publish(self, staged: Staged) -> None:
        if not await self.partition.propose(replace(staged, final_until=self._final_until)):
            raise Conflict(f"the replay of epoch {staged.epoch} moved on while a task ran; planning it again")
        self.partition.trouble.clear(DUTY)
