"""A leader's part in naming, and in withdrawing, the invoices that the register has and the books lack."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from typing import TYPE_CHECKING

from msgspec import Struct
from msgspec.structs import replace

from kestrel import levels
from kestrel.backup.host import Host
from kestrel.backup.journal import REQUESTS_AT_ONCE
from kestrel.backup.old_namespace import find_successors, read_namespace, read_old_namespace
from kestrel.backup.work import for_each
from kestrel.billing import register
from kestrel.billing.leader import lost_among
from kestrel.billing.register import Registered
from kestrel.cluster import holds
from kestrel.files.slices import in_slices
from kestrel.meta import codec
from kestrel.meta.batches import batches
from kestrel.meta.store import MetaStore
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.partition.home import Home


@levels.since(8)
@topic(0xD7340A5B)
class InheritLost(Struct, frozen=True):
    """Registers what the old cluster and its successors invoiced. Answered with what the restored books lack."""

    partition: int


@levels.since(8)
@topic(0x29F1C6E8)
class Withdraw(Struct, frozen=True):
    """Takes lost invoices out of the register. Answered with `Lost`."""

    partition: int
    ids: list[str]
    everything: bool


class Lost(Struct, frozen=True):
    withdrawn: list[Registered]
    left: list[Registered]


def install(node: Host) -> None:
    node.network.handle(InheritLost, partial(_inherit, node))
    node.network.handle(Withdraw, partial(_withdraw, node))


async def _inherit(node: Host, request: InheritLost) -> list[Registered]:
    restore, partition = await node.restore_lock.require_loading(), node.leading(request.partition)
    await partition.confirm()
    _, before = partition.timeline.lost[-1]

    async def read_all(meta: MetaStore) -> list[Registered]:
        return [each async for each in register.read_partition(meta, partition.number)]

    registered = await read_old_namespace(node, restore, read_all) or []
    found = [each for each in registered if partition.timeline.has_lost(each.version)]
    for successor in (await find_successors(node, restore)).items():
        # Its positions are not this log's, so they become one that this restore has skipped.
        found += [replace(each, version=before - 1) for each in await read_namespace(node, *successor, read_all) or ()]
    lost = await _lacking(node, partition, [replace(each, inherited=True) for each in found])
    names = {each.id for each in lost}
    kept = [each for each in registered if each.id not in names]  # This log may yet lose them.
    async for some in in_slices([*kept, *lost]):
        await _write(node, {register.key_of(partition.number, each): codec.encode(each) for each in some})
    return lost


async def _withdraw(node: Host, request: Withdraw) -> Lost:
    partition = node.leading(request.partition)
    await partition.confirm()
    if not partition.timeline.lost:
        return Lost([], [])
    await holds.require_journal_read(node.view, partition.number, partition.lost_until if node.config.archive else 0)
    found, named = Lost([], []), {*request.ids}
    registered = await _in_lost_positions(partition, node.view.meta)
    for each in await _lacking(node, partition, registered):
        (found.withdrawn if request.everything or each.id in named else found.left).append(each)
    withdrawn = {each.id for each in found.withdrawn}  # One that was issued again, and lost again, has two keys.
    await _write(node, {register.key_of(partition.number, each): b"" for each in registered if each.id in withdrawn})
    return found


async def _in_lost_positions(partition: Home, meta: MetaStore) -> list[Registered]:
    registered = register.read_partition(meta, partition.number)
    return [each async for each in registered if partition.timeline.has_lost(each.version)]


async def _lacking(node: Host, partition: Home, registered: Sequence[Registered]) -> list[Registered]:
    by_advertiser = defaultdict[str, list[Registered]](list)
    for each in registered:
        by_advertiser[each.advertiser].append(each)
    lost: list[Registered] = []

    async def look(own: Sequence[Registered]) -> None:
        lost.extend(await lost_among(node, partition, own))

    await for_each(by_advertiser.values(), look, REQUESTS_AT_ONCE)
    return sorted(lost, key=lambda each: (each.advertiser, each.number))


async def _write(node: Host, values: dict[str, bytes]) -> None:
    for batch in filter(None, batches(values)):
        await node.view.meta.commit({}, batch)
