"""A breakdown as its gateway drives it: asks every partition, adds up what comes back, and repeats that if it must."""

import asyncio
import secrets
from collections.abc import Callable, Sequence
from itertools import zip_longest
from typing import TypeVar, cast

from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.breakdown.host import Host
from kestrel.breakdown.leader import AskAdvertisers, AskPlan, Counted, Plan
from kestrel.breakdown.messages import Found, Pass, Question, Task
from kestrel.breakdown.render import render_in_pieces
from kestrel.breakdown.search import Search, advance, combine, top_of
from kestrel.breakdown.tasks import Runner
from kestrel.breakdown.types import empty_sums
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
    return question.by != ("advertiser",)


class Breakdown:
    def __init__(self, node: Host, question: Question) -> None:
        self._node, self._question = node, question
        self._runner, self._client = Runner(node), secrets.token_hex(8)
        self.progress, self._has_types = Progress(), False

    async def answer(self, csv: bool) -> list[bytes]:
        node, question = self._node, self._question
        lane: Lane = "breakdown" if needs_scan(question) else "read" if question.top <= QUICK_TOP else "scan"
        sums: list[bytes] = []
        if needs_scan(question):
            plans = await self._ask_leaders(AskPlan, Plan)
            snapshots, top = [plan.snapshot for plan in plans.values()], await self._search(plans)
            sums = [rows for plan in plans.values() for rows in empty_sums(plan.schedule, question.start, question.end)]
            parts: Sequence[Found] = ()
            if self._has_types:
                self.progress = Progress(self.progress.number + 1)
                parts = await self._pass(plans, Pass(types_of=top.rows))
        else:
            node.workers.prepare(lane)
            replies = (await self._ask_leaders(AskAdvertisers, Counted)).values()
            snapshots, parts = [reply.snapshot for reply in replies], [reply.found for reply in replies]
            top = await node.workers.read(lane, top_of, question, parts)
        job = render_in_pieces, question, top, snapshots, csv, sums + [part.types for part in parts if part.types]
        return cast(list[bytes], await node.workers.read(lane, *job))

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
        """Partitions take turns, so that the nodes of all of them are at work."""
        self.progress.total = sum(len(plan.tasks) for plan in plans.values())
        rounds = zip_longest(*(plan.tasks for plan in plans.values()))
        waiting = ((number, each) for tasks in rounds for number, each in zip(plans, tasks, strict=True) if each)
        held: list[Found] = []
        adding = asyncio.Lock()

        async def work() -> None:
            for number, (start, end) in waiting:
                plan, question = plans[number], replace(self._question, start=start, end=end)
                task = Task(question, wanted, plan.settings, between(plan.schedule, start, end), plan.through)
                found = await self._runner.run(number, replace(task, client=self._client))
                async with adding:
                    held.append(found)
                    if len(held) > HELD_RESULTS or sum(each.size for each in held[1:]) > max(HELD_BYTES, held[0].size):
                        held[:] = [await self._node.workers.read("breakdown", combine, question, wanted, held)]
                self.progress.done += 1
                self._has_types |= bool(found.types)
                if found.rows is None and found.sketch is None:
                    waiting.close()  # The pass wanted too many keys, and will be repeated for fewer.

        async with task_group() as group:
            for _ in range(TASKS_AT_ONCE if wanted.buckets is None else LATER_TASKS_AT_ONCE):
                group.create_task(work())
        return held
