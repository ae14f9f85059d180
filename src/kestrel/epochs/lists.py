"""Gives every partition its own copy of a new list before an order names it, so that none depends on another."""

from __future__ import annotations

import asyncio
import os
from collections.abc import Callable, Sequence
from functools import partial
from pickle import PickleBuffer
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.counting.epoch import Epoch, StoredList
from kestrel.epochs.editing import INLINE_BYTES, Edited, edit, render_rules
from kestrel.epochs.host import Host
from kestrel.epochs.ordering import NewEpoch
from kestrel.errors import KestrelError
from kestrel.files.slices import in_slices
from kestrel.storage import disk
from kestrel.storage.store import FileStore, with_files
from kestrel.timeline.files import FileRef
from kestrel.timeline.lists import file_of
from kestrel.timeline.records import Lists
from kestrel.topics import topic

T = TypeVar("T")

SMALL_BYTES = 16 * limits.KIB
"""Work on less than this is not worth starting a process for."""
KEEP_TIMEOUT_S = 120.0
UNREADABLE = b"null"


@topic(0x5F611934)
class KeepLists(Struct):
    partition: int
    files: list[FileRef]


def install(node: Host) -> None:
    node.network.handle(KeepLists, partial(_keep, node))


async def edited(node: Host, body: bytes, in_force: Epoch, history: Sequence[Epoch] | None) -> Edited | NewEpoch:
    here, size = _here(node, in_force), len(body) + _size(in_force)
    if history is not None:
        history = [_here(node, epoch) async for some in in_slices(history) for epoch in some]
        size += sum(_size(epoch) + INLINE_BYTES for epoch in history)
    return await _run(node, size, edit, PickleBuffer(body), here, history)


async def whole_rules(node: Host, epoch: Epoch) -> list[bytes]:
    """As pieces of JSON. It is null if its lists have expired, or can't be read at present."""
    try:
        return [*map(bytes, await _run(node, _size(epoch), render_rules, _here(node, epoch)))]
    except KestrelError:
        return [UNREADABLE]


def _here(node: Host, epoch: Epoch) -> Epoch:
    """With the lists of a partition that this node has a replica of, if there is any."""
    return replace(epoch, note="").in_partition(min(node.partitions, default=0))


def _size(epoch: Epoch) -> int:
    return sum(stored.size + stored.values for stored in epoch.lists.values())


async def _run(node: Host, size: int, job: Callable[..., T], *arguments: object) -> T:
    if size > SMALL_BYTES:
        return await node.workers.run("lists", job, *arguments)
    return await with_files(node.files, lambda: asyncio.to_thread(job, node.files.store, *arguments))


async def distribute(node: Host, written: Sequence[StoredList]) -> None:
    def request(partition: int) -> KeepLists:
        return KeepLists(
            partition, [replace(file_of(s.in_partition(partition)), holders=(node.name,)) for s in written]
        )

    if written:
        await asyncio.to_thread(_link, node.files.store, written, node.view.settings.partitions)
        await node.leaders.each(request, bool, KEEP_TIMEOUT_S)


def _link(store: FileStore, written: Sequence[StoredList], partitions: int) -> None:
    for partition in range(1, partitions):
        for stored in written:
            disk.make_directory((path := store.path(stored.in_partition(partition).name)).parent)
            os.link(store.path(stored.name), path)
            disk.sync_path(path.parent)


async def _keep(node: Host, request: KeepLists) -> bool:
    partition = node.leading(request.partition)
    await node.files.fetch(request.files)
    await partition.propose(Lists(await node.files.spread(request.files, partition.replica.route.nodes)))
    await partition.witness.cover()
    return True
