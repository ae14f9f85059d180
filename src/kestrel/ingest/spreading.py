"""Which logs a gateway sends each partition's events to. A wrong guess costs a refusal, and never a count."""

import asyncio
import contextlib

from kestrel.cluster import layouts
from kestrel.cluster.layouts import AskLayout, Layout
from kestrel.cluster.leaders import Leaders
from kestrel.cluster.view import ClusterView
from kestrel.counting.routing import Logs
from kestrel.errors import KestrelError
from kestrel.partition.submit import MOVED, Result
from kestrel.timeline.stripes import home_of, is_stripe

ASK_EVERY_S = 0.05


class Spreading:
    """It follows the published layouts. After a refusal it asks the home too, since the metadata store may be down."""

    def __init__(self, view: ClusterView, leaders: Leaders) -> None:
        self._view, self._leaders = view, leaders
        self._layouts = [Layout()] * view.settings.partitions
        self._logs = Logs(len(self._layouts), {})
        self._asking: dict[int, asyncio.Task[None]] = {}
        view.on_change(self._follow_view)
        self._follow_view()

    def logs(self) -> Logs:
        return self._logs

    def note_refusal(self, log: int, result: Result) -> None:
        may_have_moved = result.reason == MOVED or (is_stripe(log) and result.status != "done")
        if may_have_moved and (home := home_of(log)) not in self._asking:
            self._asking[home] = asyncio.create_task(self._ask(home))

    async def _ask(self, home: int) -> None:
        with contextlib.suppress(KestrelError):
            self._learn(home, await self._leaders.call(home, AskLayout(home), Layout))
        await asyncio.sleep(ASK_EVERY_S)
        del self._asking[home]

    def _follow_view(self) -> None:
        for home in range(len(self._layouts)):
            self._learn(home, layouts.read(self._view.documents, home))

    def _learn(self, home: int, layout: Layout) -> None:
        if layout.version > self._layouts[home].version:
            self._layouts[home] = layout
            self._logs = Logs(len(self._layouts), dict(enumerate(each.destinations for each in self._layouts)))
