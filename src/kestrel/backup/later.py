"""Gives a restored cluster what was ordered after its backup, from the old namespace and from the old journal."""

from __future__ import annotations

import asyncio
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from itertools import chain

import msgspec

from kestrel.backup.host import Host
from kestrel.backup.lost_invoices import InheritLost
from kestrel.backup.merging import describe_unapplied, later_orders, lists_named
from kestrel.backup.old_namespace import find_successors, read_old_namespace
from kestrel.backup.recovering import CALL_S, Applied, ApplyJournal, read_documents, shortcomings
from kestrel.backup.wording import some
from kestrel.billing.register import Registered
from kestrel.cluster import changes
from kestrel.cluster.records import SHARED
from kestrel.cluster.restore import Restore
from kestrel.cluster.view import ClusterView
from kestrel.configure.leader import restore_settings
from kestrel.epochs import orders
from kestrel.epochs.orders import Order
from kestrel.errors import Unavailable
from kestrel.meta import codec
from kestrel.meta.batches import batches
from kestrel.meta.store import MetaStore

_KEYS = (changes.KEY, orders.PREFIX)


async def apply_later_orders(node: Host, restore: Restore, add_types: Sequence[str] = ()) -> tuple[str, ...]:
    """Safe to repeat. Returns what the operator should know."""
    recorded = await read_documents(node, restore.source, *_KEYS)
    stored = await read_old_namespace(node, restore, _read_orders)
    documents = [*recorded, *(stored or ())]
    found = await asyncio.to_thread(lambda: [orders.decode(each) for key, each in documents if key != changes.KEY])
    new = later_orders(partial(orders.known, node.view), found)
    unapplied = [*describe_unapplied(partial(orders.known, node.view), found)]
    seen = {key: node.view.revision_of(key) for key in map(_key_of, new)}
    # Lists come before their orders, or a leader would pass over the minutes that need one.
    lists = [*{each for order in new for each in lists_named(order)}]
    epochs = [order.epoch.number for order in new if order.activated]
    applied = await node.leaders.each(lambda each: ApplyJournal(each, restore.source, lists, epochs), Applied, CALL_S)
    lost = await node.leaders.each(InheritLost, list[Registered], CALL_S, bulk=True) if node.view.level >= 8 else []
    await _store(node.view, new, seen)
    settings = [each for key, each in documents if key == changes.KEY]
    await restore_settings(node.view, node.network, node.leaders, add_types, settings)
    notes = *_describe(stored is not None, bool(recorded), applied, new), *unapplied
    return *notes, *_describe_successors(await find_successors(node, restore)), *_describe_lost([*chain(*lost)])


async def _read_orders(store: MetaStore) -> list[tuple[str, bytes]]:
    items = [item for key in _KEYS for item in await store.list(SHARED + key)]
    return [(item.key.removeprefix(SHARED), codec.unwrap(item.value, item.key)) for item in items]


async def _store(view: ClusterView, new: Sequence[Order], seen: Mapping[str, int]) -> None:
    """Unless an order has changed since it was merged: a repeat of this request may have opened the cluster."""
    values = {_key_of(order): codec.wrap(msgspec.json.encode(order)) for order in new}
    for batch in filter(None, batches(values)):
        if not await view.commit({key: seen[key] for key in batch}, batch):
            raise Unavailable("another request changed the epochs just now; try again")


def _key_of(order: Order) -> str:
    return SHARED + orders.key_of(order.epoch.number)


def _describe(in_store: bool, in_bucket: bool, applied: Sequence[Applied], new: Sequence[Order]) -> Iterator[str]:
    if in_store or in_bucket:
        source = "the old cluster's metadata" if in_store else "the bucket"
        yield f"Later epochs and settings were read from {source}. Check that the latest ones are there."
    else:
        yield (
            "No later epochs or settings could be read, since neither etcd nor a bucket has the old cluster's. "
            "Repeat any that were ordered after the backup."
        )
    if any(each.has_books for each in applied):
        yield "Later rates and invoices were read from the bucket. Check that the latest ones are there."
    else:
        yield (
            "No later rates or invoices could be read, since no bucket has the old cluster's. "
            "Repeat any rates and credits that were set after the backup."
        )
    yield from shortcomings(applied)
    lacking = {name for each in applied for name in each.lacking}
    if unlisted := [order.epoch.number for order in new if lacking & {each.name for each in lists_named(order)}]:
        yield (
            f"Long block lists are gone for these epochs: {some(unlisted)}. Cancel any that is replaying, and order "
            "their rules again in full, with --from their first minute."
        )


def _describe_lost(lost: Sequence[Registered]) -> Iterator[str]:
    if lost:
        yield (
            f"These invoices were issued after the backup, and are lost: {some(lost)}. Their advertisers get no others "
            "until you issue them again, or withdraw them. `kestrel cluster confirm` lists them all."
        )


def _describe_successors(successors: Mapping[str, str]) -> Iterator[str]:
    if successors:
        yield (
            f"These clusters were restored from the same one before: {some([*successors])}. Their epochs, settings and "
            "rates were not copied, since they may have been drills. Repeat those of any that was in use."
        )
