"""A breakdown as its gateway drives it: asks every partition, adds up what comes back, and repeats that if it must."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Generator, Iterator, Sequence
from itertools import zip_longest
from typing import TypeVar, cast

from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.archive.series import Integers
from kestrel.breakdown.cells import count_listed
from kestrel.breakdown.host import Host
from kestrel.breakdown.leader import AskAdvertisers, AskPlan, Counted, Plan
from kestrel.breakdown.messages import Found, Pass, Question, Task
from kestrel.breakdown.names import check_for_reader
from kestrel.breakdown.reach import counting_users
from kestrel.breakdown.render import Details, render_in_pieces
from kestrel.breakdown.search import Search, advance, combine, top_of
from kestrel.breakdown.tasks import Runner
from kestrel.breakdown.types import empty_sums, summed_by_window
from kestrel.client.tasks import task_group
from kestrel.counting.decode import partition_of
from kestrel.counting.schedule import between
from kestrel.serving import source
from kestrel.workers.pool import Lane

T = TypeVar("T")

TASKS_AT_ONCE = 32
LATER_TASKS_AT_ONCE = 6
"""In the passes after the first, whose results may each be as large as the whole."""
HELD_BYTES = 8 * limits.MIB
HELD_RESULTS = 64
"""Results are added up once they exceed either of these."""
QUICK_TOP = 1000


class Progress(Struct, rename={"number": "pass"}):
    number: int = 1
    done: int = 0
    total: int = 0


def needs_scan(question: Question) -> bool:
    return question.by != ("advertiser",) or bool(question.where or question.edges or question.counts_users)


def named_in(question: Question) -> list[str]:
    return [*question.by, *(name for name, _ in question.where), *(["user"] if question.counts_users else [])]


class Breakdown:
    def __init__(self, node: Host, question: Question, is_readers: bool = False) -> None:
        self._node, self._question, self._is_readers = node, question, is_readers
        self._runner, self._client = Runner(node), secrets.token_hex(8)
        self.progress, self._has_types = Progress(), False

    async def answer(self, csv: bool) -> list[bytes]:
        node, question = self._node, self._question
        lane: Lane = "breakdown" if needs_scan(question) else "read" if question.top <= QUICK_TOP else "scan"
        if needs_scan(question):
            plans = await self._ask_leaders(AskPlan, Plan)
            if self._is_readers:
                check_for_reader(named_in(question), {field for plan in plans.values() for field in plan.viewed})
            snapshots, top = [plan.snapshot for plan in plans.values()], await self._search(plans)
            details = await self._details(plans, top.rows or b"")
        else:
            node.workers.prepare(lane)
            replies = (await self._ask_leaders(AskAdvertisers, Counted)).values()
            snapshots, parts = [reply.snapshot for reply in replies], [reply.found for reply in replies]
            top = await node.workers.read(lane, top_of, question, parts)
            details = Details([part.types for part in parts if part.types])
        return cast(
            list[bytes], await node.workers.read(lane, render_in_pieces, question, top, snapshots, csv, details)
        )

    async def _details(self, plans: dict[int, Plan], top: bytes) -> Details:
        question, parts = self._question, list[Found]()
        rows = await self._node.workers.read("breakdown", count_listed, question, top)
        if question.edges or self._has_types:
            self.progress = Progress(self.progress.number + 1)
            by_cell = Pass(most_bytes=limits.ANSWER_BYTES, cells_of=top)
            parts += await self._pass(plans, by_cell if question.edges else Pass(types_of=top))
        types, schedules = [part.types for part in parts if part.types], [plan.schedule for plan in plans.values()]
        users = await self._users(plans, top, rows + 1) if question.counts_users else None
        if question.edges:
            summed = await self._node.workers.read("breakdown", summed_by_window, schedules, question.edges)
            return Details(types, [part.rows or b"" for part in parts], summed, users)
        sums = [rows for schedule in schedules for rows in empty_sums(schedule, question.start, question.end)]
        return Details(sums + types, users=users)

    async def _users(self, plans: dict[int, Plan], top: bytes, width: int) -> Integers:
        async with counting_users(self._node, width * max(1, len(self._question.edges) - 1), width) as reach:

            async def run(partition: int, task: Task) -> None:
                low = reach.low
                while low < reach.until:
                    wanted = Pass(cells_of=top, users=(low, reach.until))
                    found = await self._runner.run(partition, replace(task, wanted=wanted))
                    await reach.add(found.users)
                    low = len(found.users)

            while reach.low < reach.until:
                self.progress = Progress(self.progress.number + 1)
                await self._run_tasks(self._tasks(plans, Pass()), run, LATER_TASKS_AT_ONCE)
                await reach.end_pass()
            return reach.users

    async def _ask_leaders(self, ask: Callable[[int, Question], Struct], reply_type: type[T]) -> dict[int, T]:
        question, count = self._question, self._node.view.settings.partitions
        partitions = range(count) if question.advertiser is None else [partition_of(question.advertiser, count)]
        async with task_group() as group:
            calls = {
                number: group.create_task(source.ask_leader(self._node, number, ask(number, question), reply_type))
                for number in partitions
            }
        return {number: call.result() for number, call in calls.items()}

    async def _search(self, plans: dict[int, Plan]) -> Found:
        search: Search | None = None
        while True:
            parts = await self._pass(plans, search.wanted if search else Pass())
            outcome = await self._node.workers.read("breakdown", advance, self._question, search, parts)
            if isinstance(outcome, Found):
                return outcome
            search, self.progress = outcome, Progress(self.progress.number + 1, 0, self.progress.total)

    async def _pass(self, plans: dict[int, Plan], wanted: Pass) -> Sequence[Found]:
        held: list[Found] = []
        waiting, adding = self._tasks(plans, wanted), asyncio.Lock()

        async def run(partition: int, task: Task) -> None:
            found = await self._runner.run(partition, task)
            async with adding:
                held.append(found)
                if len(held) > HELD_RESULTS or sum(each.size for each in held[1:]) > max(HELD_BYTES, held[0].size):
                    held[:] = [await self._node.workers.read("breakdown", combine, task.question, wanted, held)]
            self._has_types |= bool(found.types)
            if found.rows is None and found.sketch is None:
                waiting.close()  # The pass wanted too many keys, and will be repeated for fewer.

        await self._run_tasks(waiting, run, TASKS_AT_ONCE if wanted.buckets is None else LATER_TASKS_AT_ONCE)
        return held

    def _tasks(self, plans: dict[int, Plan], wanted: Pass) -> Generator[tuple[int, Task], None, None]:
        """Each with its partition. Those take turns, so that the nodes of all of them are at work."""
        self.progress.total = sum(len(plan.tasks) for plan in plans.values())
        for ranges in zip_longest(*(plan.tasks for plan in plans.values())):
            for (number, plan), minutes in zip(plans.items(), ranges, strict=True):
                if minutes:
                    question, schedule = (
                        replace(self._question, start=minutes[0], end=minutes[1]),
                        between(plan.schedule, *minutes),
                    )
                    yield number, Task(question, wanted, plan.settings, schedule, plan.through, client=self._client)

    async def _run_tasks(
        self, waiting: Iterator[tuple[int, Task]], run: Callable[[int, Task], Awaitable[None]], at_once: int
    ) -> None:
        async def work() -> None:
            for partition, task in waiting:
                await run(partition, task)
                self.progress.done += 1

        async with task_group() as group:
            for _ in range(at_once):
                group.create_task(work())
