"""A leader's part in a restore: it takes in the backup's files, then becomes its timeline with one record."""

from __future__ import annotations

import asyncio
from functools import partial
from typing import TYPE_CHECKING

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kestrel import levels
from kestrel.backup.host import Host
from kestrel.backup.old_namespace import read_old_namespace
from kestrel.backup.recovering import journals_of
from kestrel.cluster.records import ROUTES, WITNESSES
from kestrel.errors import Conflict, Damaged, Invalid, Overloaded, Unavailable
from kestrel.log.entry import Payload, Snapshot
from kestrel.log.route import Route, Witness
from kestrel.meta import codec
from kestrel.meta.store import MetaStore
from kestrel.storage.store import partition_of_file
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Receive, Restore
from kestrel.timeline.timeline import Timeline
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.partition.home import Home

POSITIONS_PER_S = 2**22
"""More than a partition can use. A restore skips to this rate's position, which no earlier history can have reached."""
_COUNTED_FROM_MS = 1_577_836_800_000
"""The start of 2020, which keeps positions below 2**53 until 2088."""
_UNSEEN_SKIPS = 2**40
"""Room for 256 power cuts that no surviving record shows."""


@topic(0x7DCDF11D)
class AskCondition(Struct, frozen=True):
    partition: int


class Condition(Struct, frozen=True):
    blank: bool
    restored: bool


@topic(0xA7272EE2)
class Upload(Struct, frozen=True):
    ref: FileRef
    offset: int
    data: Payload


@topic(0xFBBE1501)
class Adopt(Struct, frozen=True):
    """`timeline` is an uploaded file, since books can outgrow a request. Its `last` is its archived position."""

    timeline: FileRef


def install(node: Host) -> None:
    node.network.handle(AskCondition, partial(_condition, node))
    node.network.handle(Upload, partial(_upload, node))
    node.network.handle(Adopt, partial(_adopt, node))


def _is_blank(partition: Home) -> bool:
    timeline = partition.timeline
    archived = any(file.kind != "incoming" for file in timeline.files.values())
    unarchived = partition.state.unarchived_events or partition.intake.bytes
    ordered = timeline.books or timeline.sources or timeline.change or timeline.last_epoch > 1
    return not (archived or unarchived or ordered or timeline.restored)


async def _condition(node: Host, request: AskCondition) -> Condition:
    # From here on this leader refuses events while the restore lock is held, so a blank partition stays blank.
    await node.restore_lock.read()
    partition = node.leading(request.partition)
    await partition.confirm()
    return Condition(_is_blank(partition), partition.timeline.restored)


async def _upload(node: Host, request: Upload) -> int:
    """Returns where to go on. The file's size means that it is on two machines, and known to the log."""
    ref, number = request.ref, partition_of_file(request.ref.name)

    def wanted() -> bool:
        partition = node.leading(number)
        return not partition.timeline.restored and ref.name not in partition.timeline.files

    await node.restore_lock.require_loading()
    if not wanted():
        return ref.size
    if node.wal.full:
        raise Overloaded(f"the disk of node {node.name} is nearly full; the restore goes on once it has room")
    if (received := await node.files.receive(ref, request.offset, request.data)) < ref.size:
        return received
    try:
        spread = await node.files.spread(
            [replace(ref, holders=(), bucket="")], node.leading(number).replica.route.nodes
        )
    except Damaged:
        return 0
    # Checked again with no pause before the proposal: a late repeat would turn a restored file back into "incoming".
    if wanted():
        await node.leading(number).propose(Receive(spread))
    return ref.size


async def _adopt(node: Host, request: Adopt) -> bool:
    number = partition_of_file(request.timeline.name)
    await node.restore_lock.require_loading()
    partition = node.leading(number)
    await partition.confirm()
    if partition.timeline.restored:
        return True
    # The restore lock makes a partition that was spread in advance return to one log.
    await partition.until(lambda: not (partition.timeline.spread.stripes or partition.timeline.spread.resize))
    state, named = await _read_uploaded(node, partition, request.timeline.name), await _highest_named(node, number)
    try:
        backup = await asyncio.to_thread(Timeline.restore, Snapshot(0, 0, state))
    except msgspec.DecodeError as error:
        raise Invalid(f"{request.timeline.name} is not a partition's timeline: {error}") from None
    if partition.timeline.restored:
        return await _adopt(node, request)
    timeline = partition.timeline
    levels.require(timeline.level, "restoring this backup", backup.level)
    if not _is_blank(partition):
        raise Conflict(f"partition {number} has taken events since the restore began; restore onto a new cluster")
    if missing := backup.files.keys() - backup.absent.keys() - timeline.files.keys():
        raise Conflict(f"partition {number} has not been sent {min(missing)}; run `kestrel restore` again")
    if timeline.time < backup.time:
        raise Conflict("this cluster's clocks are behind those of the cluster that was backed up; set them right")
    target = resume_position(backup, named, timeline.time)
    if not await partition.propose(Restore(state), positions=target - timeline.position):
        raise Conflict(f"partition {number} did not accept the backup's timeline; restore onto a new cluster")
    return True


def resume_position(backup: Timeline, named: int, now_ms: int) -> int:
    """Beyond all that the old log can have reached, if `named` is the highest position that is known to be its own.

    The clock alone is not enough: a log that was itself restored is ahead of it as soon as it skips after a power cut.
    """
    reach = max(backup.position, named) + (now_ms - backup.time) * POSITIONS_PER_S // 1000 + _UNSEEN_SKIPS
    return max(reach, (now_ms - _COUNTED_FROM_MS) * POSITIONS_PER_S // 1000)


async def _highest_named(node: Host, partition: int) -> int:
    """By the old cluster's journal and metadata."""

    async def in_metadata(store: MetaStore) -> int:
        highest = 0
        if item := await store.get(f"{ROUTES}{partition}"):
            route = codec.decode(item.value, Route, item.key)
            highest = max(route.start, route.loss.resume if route.loss else 0)
        if item := await store.get(f"{WITNESSES}{partition}"):
            highest = max(highest, codec.decode(item.value, Witness, item.key).position)
        return highest

    restore = await node.restore_lock.require_loading()
    listed = [await old.books(partition) for old in journals_of(node, restore.source)]
    versions = (each[-1] for books in listed for each in books.versions.values())
    return max([await read_old_namespace(node, restore, in_metadata) or 0, *versions])


async def _read_uploaded(node: Host, partition: Home, name: str) -> bytes:
    ref = partition.timeline.files.get(name)
    if ref is None:
        raise Conflict(f"partition {partition.number} has not been sent {name}; run `kestrel restore` again")
    await node.files.fetch([ref])
    if not await node.files.holdings.check(ref):
        raise Unavailable(f"this node's copy of {name} was damaged; try again")
    return await asyncio.to_thread(node.files.store.path(name).read_bytes)
