"""Gives a stripe its fold. A stripe lists no files, so it asks its home which ones hold the ids that it needs.

A planned stripe goes on asking, and follows the old logs until the home opens it.
"""

import asyncio
import logging
import math
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from kestrel.archive.refold import restore_ids
from kestrel.counting.fold import Fold
from kestrel.errors import NotFound, NotLeader, Unavailable
from kestrel.fastpath.rebuild import Rebuild
from kestrel.fastpath.runs import fetch_runs
from kestrel.log.route import Route
from kestrel.partition.home import Home
from kestrel.partition.stripe import StripeShard
from kestrel.settings import Settings
from kestrel.slowpath.lost_files import fold_without
from kestrel.storage.store import Unfetchable, with_files
from kestrel.stripes import tails
from kestrel.stripes.host import Host
from kestrel.stripes.loading import Loader, Work
from kestrel.stripes.sharing import fetch_among_planned
from kestrel.stripes.survivors import is_unsound
from kestrel.timeline.files import FileRef
from kestrel.timeline.stripes import Lineage, home_of, stripe_number
from kestrel.topics import topic

logger = logging.getLogger(__name__)

ANSWER_WITHIN_S = 0.25
"""A home that has no news for a planned stripe holds its question this long."""
CUT_EVERY_S = 0.1
"""Planned stripes trail the old logs by about this long."""
PROGRESS = 0.7
"""A planned stripe is still catching up while each load takes less than this share of the last one's time."""
SHORT_LOAD_S = 0.4
"""It has caught up anyway once its next load should take this long. The one in the pause is shorter still."""
HEAD_START_S = 1.0
NOTED_S = 0.5
_TIMEOUT_S = 30.0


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
    is_following: bool = False
    """It has loaded the last answer, so this one may wait for news."""
    route: Route | None = None
    """A warm leader's. The home may open it now, and must then find it even without the metadata store."""


class Unarchived(Struct, frozen=True):
    """The impressions that the earlier logs still hold."""

    pieces: list[tails.Piece]
    closed_until: int
    opened: int | None


class History(Struct, frozen=True):
    settings: Settings
    exact_until: int
    refolded: int
    lineage: Lineage
    """Its `opened` is where the earlier logs' archived impressions end."""
    files: list[FileRef]
    is_open: bool
    is_draining: bool
    unarchived: Unarchived | None = None

    @property
    def opened(self) -> int | None:
        """Once the stripe is open, where all impressions of the earlier logs end."""
        if self.unarchived:
            return self.unarchived.opened
        return self.lineage.opened if self.is_open else None


def install(node: Host) -> None:
    node.network.handle(AskHistory, partial(_tell_history, node))


async def _tell_history(node: Host, request: AskHistory) -> History:
    partition = node.leading(home_of(request.stripe))
    if request.unfetchable:
        await fold_without(node.files.fetch, partition, request.unfetchable, partition.replica.route.nodes)
    timeline, resizing = partition.timeline, partition.resizing
    if request.route:
        node.view.learn(request.route)
    if request.is_warm_leader:
        resizing.caught_up_at[request.stripe] = node.now().monotonic

    def is_decided() -> bool:
        return not ((plan := timeline.spread.resize) and request.stripe in plan.stripes)

    if request.is_following:
        await partition.rest(ANSWER_WITHIN_S, lambda: is_decided() or _known_until(partition) > request.after)
        if not resizing.cuts or resizing.cuts[-1] <= request.after:
            await partition.rest(resizing.cut_at + CUT_EVERY_S - node.now().monotonic, is_decided)
    if timeline.archived < request.released:  # Either this leader is deposed, or its log has gone back.
        await partition.confirm_leadership()
    return _history(node.leading(partition.number), request)


def _known_until(partition: Home) -> int:
    """How far planned stripes may load. What a broken stripe has not archived may yet turn out to be lost."""
    timeline = partition.timeline
    if any(is_unsound(partition, each) for each in timeline.spread.stripes):
        return timeline.archived
    return partition.state.last_events_by(timeline.position)


def _history(partition: Home, request: AskHistory) -> History:
    timeline, spread, resizing = partition.timeline, partition.timeline.spread, partition.resizing
    seat, planned = spread.seat_of(request.stripe), spread.resize.stripes if spread.resize else ()
    if request.stripe > stripe_number(partition.number, spread.serials):
        raise NotLeader(f"{partition.node.name} no longer leads partition {partition.number}")
    if seat:
        # An unsound stripe's events are counted again from its archives, so it need not wait for logs that may be gone.
        share, opened = seat.share, seat.era.opened
        tails.cut(partition, end := 0 if is_unsound(partition, seat.stripe) else opened)
        lineage = timeline.lineage(share, min(opened, timeline.archived))
    elif request.stripe in planned:
        share, opened = (planned.index(request.stripe), len(planned)), None
        if partition.node.now().monotonic >= resizing.cut_at + CUT_EVERY_S / 2:
            tails.cut(partition, _known_until(partition))
        end = min(_known_until(partition), max(resizing.cuts, default=0))
        lineage = timeline.lineage(share, timeline.archived)
    else:
        raise NotFound(f"partition {partition.number} no longer uses log {request.stripe}")
    exact_until, files = request.exact_until or timeline.exact_until, []
    if request.after < timeline.archived:
        recent = timeline.foldable(timeline.settings.dedup_start(exact_until))
        files = [file for file in recent if file.last > request.after and lineage.may_need(file)]
    pieces = tails.pieces(partition, share, request.after, end)
    return History(
        timeline.settings,
        exact_until,
        timeline.refolded,
        replace(lineage, runs=()) if request.after else lineage,
        files,
        opened is not None,
        spread.is_draining,
        Unarchived(pieces, timeline.closed_until, opened),
    )


async def fold_from_archive(node: Host, partition: StripeShard, rebuild: Rebuild) -> Fold:
    """A fold with all ids up to the point where `rebuild` takes up the stripe's log."""
    state = partition.state
    store, first = node.files.store, AskHistory(partition.number, state.timeline.exact_until, state.following.released)

    async def ask(request: AskHistory) -> History:
        try:
            return await node.leaders.call(home_of(partition.number), request, History, _TIMEOUT_S, bulk=True)
        except NotFound:
            await asyncio.sleep(_TIMEOUT_S)  # This replica is about to be deleted, so there is nothing to report yet.
            raise

    async def in_thread(work: Work) -> None:
        """Remembering an id twice does no harm, so work that lacked a file is simply done again."""
        await with_files(node.files, lambda: asyncio.to_thread(rebuild.compute, work))

    if (history := await ask(first)).opened is None and history.lineage.runs:
        await fetch_among_planned(node, partition, history.lineage.runs)
        history = await ask(first)  # That may have taken long enough for another run.
    await fetch_runs(node.files.fetch, store, [*history.lineage.runs, *rebuild.runs], partition.replica.route.nodes)
    fold, refolded, last_took_s = Fold(history.settings), history.refolded, math.inf
    loader = Loader(node, home_of(partition.number), fold, in_thread)
    try:
        while True:
            fold.ids.settings, began = history.settings, node.now().monotonic
            later = history.unarchived or Unarchived([], 0, None)
            scope = history.files, history.exact_until, history.lineage, later.pieces, later.closed_until
            has_all = await loader.load(*scope)
            if has_all and history.opened is not None:
                break
            took_s = node.now().monotonic - began
            next_s = took_s * took_s / last_took_s if 0 < last_took_s < math.inf else took_s
            is_gaining = took_s < PROGRESS * last_took_s and next_s > SHORT_LOAD_S
            is_warm = has_all and bool(partition.replica.leader) and not is_gaining
            if partition.replica.leader and took_s > NOTED_S:
                said = partition.number, fold.remembered, took_s, len(later.pieces), len(history.files)
                logger.info("partition %d: has %d ids after a load of %.1f s, of %d tails and %d archives", *said)
            if not (has_all and history.unarchived):  # A home of release 0.5.0 answers at once, also without news.
                await asyncio.sleep(CUT_EVERY_S)
            last_took_s = took_s if has_all else math.inf
            again = replace(first, after=loader.through, is_following=True, is_warm_leader=is_warm)
            history = await ask(replace(again, route=partition.replica.route) if is_warm else again)
            if history.refolded != refolded:
                raise Unavailable("a file is back, or events are lost, since this fold was begun")
        if first.released > history.opened:
            own = history.files, history.exact_until, rebuild.runs, history.lineage, first.released
            await in_thread(partial(restore_ids, store, fold, *own))
    except Unfetchable as error:
        # Going on without a file hides the open windows. A resize that can still wait is not worth that.
        if partition.replica.leader and (history.opened is not None or history.is_draining):
            await ask(replace(first, unfetchable=error.names))
        raise
    await _let_leader_open(partition)
    if state.following.released <= history.opened:
        state.keys = loader.loaded(refolded)
    state.refolded, state.opened, partition.intake.share = refolded, history.opened, history.lineage.share
    return fold


async def _let_leader_open(partition: StripeShard) -> None:
    """A leader hands over to a standby whose fold is ready first, and that would lengthen the pause."""
    replica, due_at = partition.replica, partition.node.now().monotonic + HEAD_START_S
    while not (replica.leader or partition.state.following.adopted) and partition.node.now().monotonic < due_at:
        await asyncio.sleep(HEAD_START_S / 20)
