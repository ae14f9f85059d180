"""A leader's part in a change of settings: it says what a cut would cost, and puts the change into its log."""

import asyncio
import time
from collections.abc import Sequence
from functools import partial

from msgspec import Struct, json
from msgspec.structs import replace

from kestrel.billing.advertisers import with_live_counts
from kestrel.billing.unbilled import Search, find_unbilled
from kestrel.cluster import changes
from kestrel.cluster.leaders import Leaders
from kestrel.cluster.view import ClusterView
from kestrel.configure.types import tell_gateways, with_added
from kestrel.configure.wire import Loss, Made
from kestrel.counting.types import all_types
from kestrel.errors import Unavailable
from kestrel.net.rpc import Network
from kestrel.partition.home import Home
from kestrel.serving import source
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.settings import MINUTE_MS, Change
from kestrel.timeline.records import Configure
from kestrel.topics import topic

WAIT_S = 10.0
_LOOK_EVERY_S = 0.05
_CONTENDED = "another request changed the settings just now; try again"


class Ordered(Change, frozen=True):
    """A change as the metadata store has it. Logs take only the change."""

    history: tuple[Made, ...] = ()

    @classmethod
    def decode(cls, document: bytes) -> "Ordered":
        return json.decode(document, type=cls)


@topic(0x3A93E857)
class AskStanding(Struct, frozen=True):
    partition: int


class InForce(Struct, frozen=True):
    time: int
    floor: int
    change: Change | None
    closed_until: int
    counts_floor: int | None = None
    """Where counts have a retention of their own."""

    @property
    def kept_from(self) -> int:
        """The first minute whose counts are kept."""
        return self.floor if self.counts_floor is None else self.counts_floor


@topic(0xE7CE99AA)
class AskLoss(Struct, frozen=True):
    partition: int
    floor: int
    counts_floor: int | None = None


@topic(0xBE430715)
class AwaitChange(Struct, frozen=True):
    """Answered once the log has the change, and the floors have followed it or are held back: with one that lags."""

    partition: int
    change: Change


def install(node: Host) -> None:
    node.network.handle(AskStanding, partial(_standing, node))
    node.network.handle(AskLoss, partial(_loss, node), stoppable=True)
    node.network.handle(AwaitChange, partial(_await_change, node))


async def follow_settings(node: Host, partition: Home) -> bool:
    """A duty. After a restore, or a rebuild of the metadata store, it may be the log that has the newer change."""
    ordered, logged = changes.newest(node.view.documents), partition.timeline.change
    if node.closed and not partition.timeline.restored:  # It must stay blank for the backup's timeline.
        return False
    if ordered and ordered.follows(logged):
        if (timeline := partition.timeline).has_first_floor:  # It may be far below the lost log's.
            ordered = replace(ordered, floor=max(ordered.floor, (timeline.time - ordered.retention_ms) // MINUTE_MS))
        return await partition.propose(Configure(ordered, lowers_floor=True))
    if logged and logged.follows(ordered) and not node.closed:
        await _store_if_newer(node.view, logged)
    return False


async def _store_if_newer(view: ClusterView, logged: Change) -> None:
    stored, revision = await changes.read(view)
    if logged.follows(stored):
        await changes.write(view, logged, revision)


async def restore_settings(
    view: ClusterView, network: Network, leaders: Leaders, types: Sequence[str] = (), later: Sequence[bytes] = ()
) -> None:
    """For the end of a restore. `later` are the documents of the settings that the old cluster left behind.

    Senders are waiting, so every log must have the settings, and every gateway the backup's types and these.
    """
    standings = await leaders.each(AskStanding, InForce)
    logged = [each.change for each in standings if each.change]
    newest = max(logged, key=lambda change: change.number, default=None)
    if later:
        await _take_later(view, later, newest, standings)
    if newest:
        await _store_if_newer(view, newest)
    last, revision = await changes.read(view)
    added = with_added(all_types(last), types)
    if not {*added}.issubset(all_types(last)):
        last = last or Change(0, view.settings.lateness_ms, view.settings.retention_ms, 0)
        floor = max(last.floor, min(each.floor for each in standings))
        closed_until = max(each.closed_until for each in standings)
        last = replace(last, number=last.number + 1, floor=floor, closed_until=closed_until, types=added)
        if not await changes.write(view, last, revision):
            raise Unavailable(_CONTENDED)
    if last and view.level >= 8 and any(last.follows(each.change) for each in standings):
        await leaders.each(partial(AwaitChange, change=last), int, 2 * WAIT_S)
    if added:
        await tell_gateways(view, network, added)


async def _take_later(
    view: ClusterView, documents: Sequence[bytes], logged: Change | None, standings: Sequence[InForce]
) -> None:
    """Stores the newest with its history, but without its floors.

    Those say what the old cluster had deleted by then. Here they would order a cut of what has just been restored.
    """
    order = max(map(Ordered.decode, documents), key=lambda each: each.number)
    own, revision = await changes.read(view)
    if any(each and each.follows(order) for each in (own, logged)):
        return
    if logged and logged.number == order.number:
        floor, counts_floor = logged.floor, logged.counts_floor
    else:
        floor, counts_floor = min(each.floor for each in standings), min(each.kept_from for each in standings)
    order = replace(order, floor=floor, counts=order.counts and replace(order.counts, floor=counts_floor))
    if not await changes.write(view, order, revision):
        raise Unavailable(_CONTENDED)


async def _standing(node: Host, request: AskStanding) -> InForce:
    timeline = (await source.confirmed(node, request.partition)).timeline
    return InForce(timeline.time, timeline.floor, timeline.change, timeline.closed_until, timeline.own_counts_floor)


async def _loss(node: Host, request: AskLoss) -> Loss:
    partition = await source.confirmed(node, request.partition)
    position, deadline = partition.timeline.position, time.monotonic() + WAIT_S
    # Late events are in no count until they are archived.
    while node.leading(request.partition).state.pending_events and not partition.state.has_archived(position):
        if time.monotonic() > deadline:
            raise Unavailable(f"partition {request.partition} has late events still to count; see `kestrel status`")
        partition.state.hurry_until = max(partition.state.hurry_until, position)
        await asyncio.sleep(_LOOK_EVERY_S)

    async def unbilled() -> list[str]:
        search = Search.of(partition.timeline, partition.timeline.floor, request.floor)
        live = with_live_counts(partition, request.floor) & {books.advertiser for books in search.books}
        found = await read_files(node, partition, "audit", search.files, find_unbilled, search) if search.books else []
        return sorted(live.union(found))

    names = await with_new_snapshots(unbilled) if partition.timeline.floor < request.floor else []
    timeline = partition.timeline
    end = timeline.settings.dedup_start(request.floor)
    ends = {"archive": end, "index": end, "block": end if request.counts_floor is None else request.counts_floor}
    old = [file for file in timeline.files.values() if file.end <= ends.get(file.kind, 0)]
    events = sum(file.rows for file in old if file.kind == "archive")
    return Loss(len(old), sum(file.size for file in old), events, names)


async def _await_change(node: Host, request: AwaitChange) -> int:
    deadline = time.monotonic() + WAIT_S
    while True:
        timeline = node.leading(request.partition).timeline
        logged, overdue = not request.change.follows(timeline.change), time.monotonic() > deadline
        has_followed = timeline.floor >= request.change.floor and timeline.counts_floor >= request.change.counts_floor
        has_followed &= not timeline.spread.stripes or timeline.spread.barrier.settings == timeline.settings
        if logged and (overdue or has_followed):
            return timeline.floor if timeline.counts_floor >= request.change.counts_floor else timeline.counts_floor
        if overdue:
            raise Unavailable(f"partition {request.partition} has not heard from the metadata store")
        await asyncio.sleep(_LOOK_EVERY_S)
