"""Recounts the windows that closed during an epoch's activation, while another epoch's replay is unfinished.

A timeline holds one replay, which may stay staged for days. These windows are few, so their blocks wait in no timeline:
one record publishes them all, and a failure before it begins again.
"""

import asyncio
import contextlib
from typing import Protocol

from msgspec.structs import replace

from kestrel.archive.emptied import write_emptied
from kestrel.changes.emptied import days_at_risk
from kestrel.counting.epoch import Epoch, Exemption
from kestrel.counting.schedule import replay_end
from kestrel.epochs import host, orders, staging
from kestrel.epochs.last_round import plan_last_round
from kestrel.epochs.restating import compare_totals, only_changed
from kestrel.partition.home import Home
from kestrel.slowpath.host import Host as SlowPathHost
from kestrel.slowpath.patience import await_deferred
from kestrel.slowpath.replay import plan_tasks
from kestrel.slowpath.unpublished import Unpublished
from kestrel.stripes.resizing import make_room_for
from kestrel.timeline.epochs import Replay, during
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import CaughtUp
from kestrel.workers.pool import Lane

DUTY = "recounting missed windows"


class Host(host.Host, SlowPathHost, Protocol):
    pass


async def catch_up(node: Host, partition: Home, epoch: Epoch, start: int) -> bool:
    end = replay_end(partition.timeline.schedule, epoch.number)
    if partition.timeline.exact_until < end:
        return False
    async with Unpublished(node) as unpublished:
        try:
            return await _Recount(node, partition, unpublished, epoch, start, end).run()
        finally:
            if partition.screen.catch_up:
                partition.screen.catch_up = None
                staging.expect_switch(partition, 0)


class _Recount:
    def __init__(
        self, node: Host, partition: Home, unpublished: Unpublished, epoch: Epoch, start: int, end: int
    ) -> None:
        self._node, self._partition, self._unpublished = node, partition, unpublished
        self._epoch, self._start, self._end = epoch, start, end
        self._switched, self._counted = partition.timeline.switched, 0
        self._files: list[FileRef] = []
        self._exempt: list[Exemption] = []

    async def run(self) -> bool:
        partition, timeline = self._partition, self._partition.timeline
        await self._count("replay")
        if self._epoch.needs_screening():
            async with partition.stepping:  # So the replay is not between its last check and its switch.
                partition.screen.catch_up = Replay(self._exempting(), self._start, self._end)
                staging.expect_switch(partition, self._epoch.number)
            await partition.archive_all_written()
        while timeline.switched == self._switched:
            await self._count("replay")
            await await_deferred(partition)
            async with partition.stepping:
                if not timeline.deferred and await self._count_last():
                    return await self._publish()
        return True

    async def _count_last(self) -> bool:
        """Returns False if it would take too long. The next round then counts all those records again."""
        before = list(self._files), list(self._exempt)
        if plan := await plan_last_round(self._partition.timeline, self._epoch, self._counted, self._start, self._end):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(plan.seconds):
                    await self._count(plan.lane)
                return True
        self._files, self._exempt = before
        return False

    def _exempting(self) -> Epoch:
        epoch = self._partition.timeline.with_exemptions(self._epoch)
        return replace(epoch, exempt=(*epoch.exempt, *self._exempt))

    async def _count(self, lane: Lane) -> None:
        """Adds what was archived since the last time."""
        with self._node.workers.scales.attempt("replay", self._partition.number) as scale:
            await self._run_tasks(lane, scale)

    async def _run_tasks(self, lane: Lane, scale: float) -> None:
        partition, timeline = self._partition, self._partition.timeline
        after, through = self._counted, timeline.archived
        new = [file for file in timeline.select("archive", self._start, self._end) if after < file.last]
        for minutes in plan_tasks(
            new, [(self._start, self._end)] if new else [], after, through, [(0, self._epoch)], scale
        ):
            files = [file for file in timeline.archives_around(*minutes) if file.first <= through]
            route, scope = partition.replica.route, (after, through, *minutes, self._end)
            task = staging.Task(partition.number, timeline.settings, self._exempting(), files, *scope, route.nodes)
            staged = await staging.run_task(self._node, task, lane)
            self._unpublished.add(staged.files, route)
            self._files += staged.files
            self._exempt += during(staged.exempt, 0, self._end)
        self._counted = through

    async def _publish(self) -> bool:
        node, partition, timeline = self._node, self._partition, self._partition.timeline
        number, start, end, route = self._epoch.number, self._start, self._end, partition.replica.route
        served = [block for block in timeline.campaign_blocks(start, end) if block.epoch != number]
        view = served + [file for file in self._files if not file.has_only_views], list(timeline.schedule), number
        restated = only_changed(await node.workers.run("step", compare_totals, *view, start, end, timeline.frozen()))
        for day in days_at_risk(timeline, Replay(self._epoch, start, end)):
            written = await node.workers.run("step", write_emptied, partition.number, *view, *day)
            self._unpublished.add(emptied := await node.files.spread_or_delete(written, route.nodes), route)
            self._files += emptied
        order, files = orders.known(node.view, number), await self._unpublished.confirm(self._files)
        changed = tuple(restated.counts) if order and order.notice else ()
        make_room_for(partition, self._epoch)
        record = CaughtUp(self._epoch, start, end, self._counted, self._switched, files, tuple(self._exempt))
        return await partition.propose(replace(record, changed=changed, restated=restated))
