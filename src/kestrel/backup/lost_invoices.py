"""A leader's part in naming, and in withdrawing, the invoices that the register has and the books lack."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from typing import TYPE_CHECKING

from msgspec import Struct

from kestrel import levels
from kestrel.backup.host import Host
from kestrel.backup.journal import REQUESTS_AT_ONCE
from kestrel.backup.old_namespace import read_old_namespace
from kestrel.backup.work import for_each
from kestrel.billing import register
from kestrel.billing.leader import lost_among
from kestrel.billing.register import Registered
from kestrel.cluster import holds
from kestrel.meta import codec
from kestrel.meta.batches import batches
from kestrel.meta.store import MetaStore
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.partition.home import Home


@levels.since(8)
@topic(0xD7340A5B)
class InheritLost(Struct, frozen=True):
    """The partition registers the old cluster's invoices that its restored books lack. Answered with those."""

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
    registered = await read_old_namespace(node, restore, partial(_in_lost_positions, partition))
    lost = await _lacking(node, partition, registered or {})
    await _write(node, {register.key_of(partition.number, each): codec.encode(each) for each in lost})
    return lost


async def _withdraw(node: Host, request: Withdraw) -> Lost:
    partition = node.leading(request.partition)
    await partition.confirm()
    if not partition.timeline.lost:
        return Lost([], [])
    await holds.require_journal_read(node.view, partition.number, partition.lost_until if node.config.archive else 0)
    found, named = Lost([], []), {*request.ids}
    for each in await _lacking(node, partition, await _in_lost_positions(partition, node.view.meta)):
        (found.withdrawn if request.everything or each.id in named else found.left).append(each)
    await _write(node, {register.key_of(partition.number, each): b"" for each in found.withdrawn})
    return found


async def _in_lost_positions(partition: Home, meta: MetaStore) -> dict[str, list[Registered]]:
    """By advertiser."""
    found = defaultdict[str, list[Registered]](list)
    async for each in register.read_partition(meta, partition.number):
        if partition.timeline.has_lost(each.version):
            found[each.advertiser].append(each)
    return found


async def _lacking(node: Host, partition: Home, registered: dict[str, list[Registered]]) -> list[Registered]:
    lost: list[Registered] = []

    async def look(own: Sequence[Registered]) -> None:
        lost.extend(await lost_among(node, partition, own))

    await for_each(registered.values(), look, REQUESTS_AT_ONCE)
    return sorted(lost, key=lambda each: (each.advertiser, each.number))


async def _write(node: Host, values: dict[str, bytes]) -> None:
    for batch in filter(None, batches(values)):
        await node.view.meta.commit({}, batch)
