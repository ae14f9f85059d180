"""Gives a home its stripes' ids while they still run, so that it keeps its fold when it takes their place."""

import asyncio

from kestrel.counting.fold import Fold
from kestrel.fastpath.rebuild import short_turns
from kestrel.fastpath.runs import fetch_runs
from kestrel.partition.home import Home
from kestrel.stripes.host import Host
from kestrel.stripes.loading import Loader, Work


class Inheritance:
    """The ids lie in a fold of their own, since a thread adds them. Discard it if a call raises."""

    def __init__(self, node: Host, home: Home) -> None:
        self._node, self._home = node, home
        self._fold, self._refolded = Fold(home.timeline.settings), home.timeline.refolded
        self._loader = Loader(node, home.number, self._fold, _in_thread)
        self.is_spent = False

    async def load(self) -> None:
        """What is archived now."""
        files, timeline, after = self._node.files, self._home.timeline, self._loader.through
        lineage, exact_until = timeline.lineage(None, timeline.archived), timeline.exact_until
        recent = timeline.foldable(timeline.settings.dedup_start(exact_until))
        self._fold.ids.settings = timeline.settings
        if not after:
            await fetch_runs(files.fetch, files.store, lineage.runs, self._home.replica.route.nodes)
        await self._loader.load([file for file in recent if file.share and file.last > after], exact_until, lineage)

    @property
    def is_outdated(self) -> bool:
        return self._refolded != self._home.timeline.refolded

    def hand_over(self) -> None:
        """Call it just before `Opened`."""
        self.is_spent = True
        if not self.is_outdated:
            self._home.state.inherit(self._fold.ids, self._loader.through)

    def pass_on(self) -> None:
        """Call it just after `Opened`, which makes the slow path build a new fold."""
        if self._home.fold:  # So the fast path has found nothing wrong with them.
            self._home.state.keys = self._loader.loaded(self._home.timeline.refolded)


async def _in_thread(work: Work) -> None:
    is_awaited = True
    try:
        with short_turns():
            await asyncio.to_thread(work, lambda: is_awaited)
    finally:
        is_awaited = False
