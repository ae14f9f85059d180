"""No epoch is ordered, activated or begun unless the files of its block lists are held."""

from __future__ import annotations

import asyncio
from collections.abc import Collection, Iterable, Sequence
from functools import partial

from msgspec import Struct

from kestrel.counting.epoch import StoredList
from kestrel.epochs.host import Host
from kestrel.epochs.ordering import in_force_among, rule_sets
from kestrel.epochs.orders import Order
from kestrel.errors import Conflict, KestrelError, Unavailable
from kestrel.partition.home import Home
from kestrel.storage.store import Unfetchable
from kestrel.timeline.lists import file_of, lists_of
from kestrel.timeline.records import Found, Lists
from kestrel.topics import topic

ASK_TIMEOUT_S = 5.0


@topic(0xD30B414D)
class HoldLists(Struct):
    partition: int
    epoch: int
    lists: list[StoredList]


def install(node: Host) -> None:
    node.network.handle(HoldLists, partial(_renew, node))


async def require_lists(node: Host, order: Order, earlier: Sequence[Order], new: Iterable[StoredList] = ()) -> None:
    """Raises `Conflict` if a list is gone. One partition's word that it has them will do: the others can borrow."""
    if not (wanted := list(await asyncio.to_thread(_named, order, earlier) - set(new))):
        return

    async def ask(partition: int) -> KestrelError | None:
        try:
            await node.leaders.call(partition, HoldLists(partition, order.epoch.number, wanted), bool, ASK_TIMEOUT_S)
        except (Conflict, Unavailable) as error:
            return error
        return None

    errors = await asyncio.gather(*map(ask, range(node.view.settings.partitions)))
    for error in errors:
        if isinstance(error, Conflict):
            raise error
    in_force = in_force_among(earlier).epoch.in_partition(0).lists.values()
    if errors[0] and all(errors) and any(each not in in_force for each in wanted):
        raise errors[0]


def _named(order: Order, earlier: Sequence[Order]) -> set[StoredList]:
    """As in the first partition, where new lists are written."""
    epochs = [order.epoch, *rule_sets(order, earlier).values()]
    return {each.in_partition(0) for each in lists_of(epochs).values()}


async def _renew(node: Host, request: HoldLists) -> bool:
    """They then stay for as long as a new list does."""
    partition = node.leading(request.partition)
    lists = [each.in_partition(request.partition) for each in request.lists]
    await hold(node, partition, request.epoch, lists)
    files = partition.timeline.files
    return await partition.propose(Lists(tuple(files[each.name] for each in lists if each.name in files)))


async def hold(node: Host, partition: Home, number: int, lists: Collection[StoredList]) -> None:
    """Takes back those that the timeline lacks, from wherever a copy is left. Raises `Conflict` if none is."""
    timeline = partition.timeline
    if not (lacking := [file_of(each) for each in lists if not timeline.holds([each.name])]):
        return
    try:
        await node.files.fetch(lacking)
    except Unfetchable as error:
        raise Conflict(
            f"epoch {number} needs the block list {error.names[0]}, which has expired or is lost. Put that file back, "
            "or order the rules again in full; an unfinished replay that needs it can be cancelled"
        ) from None
    await partition.propose(Lists(await node.files.spread(lacking, partition.replica.route.nodes)))
    if back := tuple(file.name for file in lacking if file.name in timeline.absent):
        await partition.propose(Found(back))
