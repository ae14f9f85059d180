"""Gives a restored cluster what was ordered after its backup, from the old namespace and from the old journal."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Iterator, Mapping, Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from kestrel.backup.host import Host
from kestrel.backup.merging import later_orders, lists_named
from kestrel.backup.recovering import CALL_S, Applied, ApplyJournal, read_documents, shortcomings, some
from kestrel.backup.revoking import is_outage
from kestrel.cluster import changes, identity
from kestrel.cluster.records import SHARED
from kestrel.cluster.restore import Restore
from kestrel.cluster.view import ClusterView
from kestrel.epochs import orders
from kestrel.epochs.orders import Order
from kestrel.errors import Damaged, Unavailable
from kestrel.meta import codec
from kestrel.meta.batches import batches

log = logging.getLogger(__name__)

_KEYS = (changes.KEY, orders.PREFIX)


async def apply_later_orders(node: Host, restore: Restore) -> tuple[str, ...]:
    """Safe to repeat. Returns what the operator should know."""
    recorded, stored = await read_documents(node, restore.source, *_KEYS), await _read_namespace(node, restore)
    documents = [*recorded, *(stored or ())]
    found = await asyncio.to_thread(lambda: [orders.decode(each) for key, each in documents if key != changes.KEY])
    new = later_orders(partial(orders.known, node.view), found)
    seen = {key: node.view.revision_of(key) for key in map(_key_of, new)}
    # Lists come before their orders, or a leader would pass over the minutes that need one.
    lists = [*{each for order in new for each in lists_named(order)}]
    epochs = [order.epoch.number for order in new if order.activated]
    applied = await node.leaders.each(lambda each: ApplyJournal(each, restore.source, lists, epochs), Applied, CALL_S)
    for document in (each for key, each in documents if key == changes.KEY):
        await _take_settings(node.view, document)
    await _store(node.view, new, seen)
    return (*_describe(stored is not None, bool(recorded), applied, new),)


async def _read_namespace(node: Host, restore: Restore) -> list[tuple[str, bytes]] | None:
    store = replace(node.config, namespace=restore.namespace).open_meta(node.certificates)
    try:
        if (found := await identity.read_cluster(store)) and found.id == restore.source:
            items = [item for key in _KEYS for item in await store.list(SHARED + key)]
            return [(item.key.removeprefix(SHARED), codec.unwrap(item.value, item.key)) for item in items]
    except (Damaged, Unavailable) as error:
        if is_outage(error):
            raise
        log.warning("can't use the namespace %s: %s", restore.namespace, error)
    finally:
        await store.close()
    return None


async def _take_settings(view: ClusterView, document: bytes) -> None:
    """With their history. Of two with one number, the one from a log has none."""
    (own, revision), other = await changes.read(view), changes.newest({changes.KEY: document})
    if other and not (own and own.follows(other)) and not await view.write(changes.KEY, document, revision):
        raise Unavailable("another request changed the settings just now; try again")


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
        yield "No later epochs or settings were found. Repeat any that were ordered after the backup."
    if any(each.has_books for each in applied):
        yield "Later rates and invoices were read from the bucket. Check that the latest ones are there."
    else:
        yield "No later rates or invoices were found. Repeat any rates that were set after the backup."
    yield from shortcomings(applied)
    lacking = {name for each in applied for name in each.lacking}
    if unlisted := [order.epoch.number for order in new if lacking & {each.name for each in lists_named(order)}]:
        yield (
            f"Long block lists are gone for these epochs: {some(unlisted)}. Cancel any that is replaying, and order "
            "their rules again in full, with --from their first minute."
        )
