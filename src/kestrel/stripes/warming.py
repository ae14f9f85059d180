"""Gives a stripe its fold. A stripe lists no files, so it asks its home which ones hold the ids that it needs.

A planned stripe goes on asking, and follows the archive until the home opens it.
"""

import asyncio
from collections.abc import Callable
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from kestrel import levels
from kestrel.archive.refold import inherit_ids, restore_ids
from kestrel.counting.fold import Fold
from kestrel.errors import NotFound, NotLeader, Unavailable
from kestrel.fastpath.rebuild import Rebuild
from kestrel.fastpath.runs import fetch_runs
from kestrel.fastpath.stripe import StripeState
from kestrel.partition.partition import Partition
from kestrel.settings import Settings
from kestrel.slowpath.lost_files import fold_without
from kestrel.storage.store import Unfetchable, with_files
from kestrel.stripes.host import Host
from kestrel.timeline.files import FileRef
from kestrel.timeline.stripes import Lineage, home_of, stripe_number
from kestrel.topics import topic

ASK_EVERY_S, DRAINING_EVERY_S = 0.25, 0.02
_TIMEOUT_S = 30.0


@levels.new
@topic(0x71C4D2AB)
class AskHistory(Struct, frozen=True):
    stripe: int
    exact_until: int
    """The stripe's own, which may trail the home's. 0 if it has none yet."""
    released: int
    after: int = 0
    """It has the ids up to this position of the home."""
    is_warm_leader: bool = False
    unfetchable: tuple[str, ...] = ()


class History(Struct, frozen=True):
    settings: Settings
    exact_until: int
    refolded: int
    lineage: Lineage
    """For a planned stripe, `opened` is where the archive ends now."""
    files: list[FileRef]
    is_open: bool
    is_draining: bool


def install(node: Host) -> None:
    node.network.handle(AskHistory, partial(_tell_history, node))


async def _tell_history(node: Host, request: AskHistory) -> History:
    partition = node.leading(home_of(request.stripe))
    if request.unfetchable:
        await fold_without(node.files.fetch, partition, request.unfetchable, partition.replica.route.nodes)
    timeline, spread = partition.timeline, partition.timeline.spread
    if timeline.archived < request.released or request.stripe > stripe_number(partition.number, spread.serials):
        raise NotLeader(f"{node.name} no longer leads partition {partition.number}")
    if (share := spread.share_of(request.stripe)) is None:
        raise NotFound(f"partition {partition.number} no longer uses log {request.stripe}")
    if request.is_warm_leader and request.after == timeline.archived:
        partition.rounds.warm.add(request.stripe)
    is_open = any(each.number == request.stripe for each in spread.stripes)
    lineage = timeline.lineage(share, None if is_open else timeline.archived)
    exact_until = request.exact_until or timeline.exact_until
    recent = timeline.foldable(timeline.settings.dedup_start(exact_until))
    files = [file for file in recent if file.last > request.after and lineage.may_need(file)]
    return History(timeline.settings, exact_until, timeline.refolded, lineage, files, is_open, spread.is_draining)


async def fold_from_archive(node: Host, partition: Partition, state: StripeState, rebuild: Rebuild) -> Fold:
    """A fold with all ids up to the point where `rebuild` takes up the stripe's log."""
    store, first = node.files.store, AskHistory(partition.number, state.timeline.exact_until, state.following.released)

    async def ask(request: AskHistory) -> History:
        try:
            return await node.leaders.call(home_of(partition.number), request, History, _TIMEOUT_S, bulk=True)
        except NotFound:
            await asyncio.sleep(_TIMEOUT_S)  # This replica is about to be deleted, so there is nothing to report yet.
            raise

    async def in_thread(work: Callable[[Callable[[], bool]], None]) -> None:
        """Remembering an id twice does no harm, so work that lacked a file is simply done again."""
        try:
            await with_files(node.files, lambda: asyncio.to_thread(rebuild.compute, work))
        except Unfetchable as error:
            # Going on without a file hides the open windows. A resize that can still wait is not worth that.
            if partition.replica.leader and (history.is_open or history.is_draining):
                await ask(replace(first, unfetchable=error.names))
            raise

    history = await ask(first)
    fold, known, refolded = Fold(history.settings), 0, history.refolded
    await fetch_runs(node.files.fetch, store, [*history.lineage.runs, *rebuild.runs], partition.replica.route.nodes)
    lineage = history.lineage
    while True:
        fold.ids.settings = history.settings
        fold.forget(history.exact_until)
        if known < lineage.opened:
            await in_thread(partial(inherit_ids, store, fold, history.files, history.exact_until, lineage, known))
        elif not history.is_open:
            await asyncio.sleep(DRAINING_EVERY_S if history.is_draining else ASK_EVERY_S)
        if history.is_open:
            break
        known = max(known, lineage.opened)
        history = await ask(replace(first, after=known, is_warm_leader=partition.replica.leader is not None))
        lineage = replace(history.lineage, runs=())
        if history.refolded != refolded:
            raise Unavailable("a file that this fold was built without is back")
    if first.released > lineage.opened:
        own = history.files, history.exact_until, rebuild.runs, lineage, first.released
        await in_thread(partial(restore_ids, store, fold, *own))
    state.refolded = refolded
    return fold
