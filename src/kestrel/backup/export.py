"""`/v1/backup`. The cluster keeps no state for a backup that is under way, so any gateway can continue one."""

from __future__ import annotations

import asyncio
import itertools
import time
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from kestrel import times
from kestrel.backup.host import Host
from kestrel.backup.wire import BINARY, Outline, Shared, mark_of, parse_file, parse_number
from kestrel.cluster import agencies, changes, lineage, revocations
from kestrel.cluster.mirror import by_key
from kestrel.cluster.records import CLUSTER, REVOKED, SHARED
from kestrel.epochs import orders
from kestrel.epochs.orders import Order
from kestrel.epochs.progress import AskTime
from kestrel.errors import Conflict, Invalid, Unavailable
from kestrel.files.transfer import Urgency
from kestrel.http.messages import Request, Response, json_response
from kestrel.meta import codec
from kestrel.storage.bucket import bucket_url
from kestrel.storage.store import Checksum
from kestrel.timeline import checkpoint
from kestrel.timeline.records import Exported
from kestrel.topics import topic

ARCHIVE_WAIT_S = 8.0
"""In one request, which must end before the client takes the gateway for hung."""
_LOOK_EVERY_S = 0.1


@topic(0xD08636B5)
class AskPosition(Struct, frozen=True):
    partition: int


@topic(0xC57F0DA9)
class AskTimeline(Struct, frozen=True):
    partition: int
    through: int


def install(node: Host) -> None:
    node.network.handle(AskPosition, partial(_position, node))
    node.network.handle(AskTimeline, partial(_archived_timeline, node))
    if node.api is not None:
        node.api.route("GET", "/v1/backup", partial(_get_outline, node))
        node.api.route("GET", "/v1/backup/partitions/{partition}", partial(_get_timeline, node))
        node.api.route("GET", "/v1/backup/file", partial(_get_chunk, node))


async def stored_orders(node: Host) -> list[Order]:
    """Read from the store, not from this node's copy: a timeline may already know of a newer epoch."""
    stored, found = by_key(await node.view.meta.list(SHARED + orders.PREFIX)), []
    for number in itertools.count(orders.FIRST.epoch.number + 1):
        if (item := stored.get(SHARED + orders.key_of(number))) is None:
            break
        found.append(orders.decode(codec.unwrap(item.value, item.key)))
        if number % orders.AT_ONCE == 0:
            await asyncio.sleep(0)
    return found


async def _surely_past(node: Host) -> int:
    """After a restore, events are sent again from this time. So it may be early, but never late."""
    own = times.now_ms()
    if node.api and node.api.clock_bounds().span_ms()[0] >= own:
        return own
    return min(own, await node.leaders.call(0, AskTime(0), int))


async def _get_outline(node: Host, request: Request) -> Response:
    view, began = node.view, await _surely_past(node)
    positions = await node.leaders.each(AskPosition, int)
    revoked = [each for item in await view.meta.list(REVOKED) for each in revocations.ids_in(item)]
    await view.fetch(CLUSTER)
    cluster = view.cluster
    shared = Shared(
        await stored_orders(node), revoked, cluster.definition, await lineage.read(view.meta), cluster.retired
    )
    shared = replace(shared, agencies=await agencies.read_all(view.meta))
    await changes.read(view)
    await view.meta.check()
    return json_response(
        Outline(
            view.cluster.id,
            changes.in_force(view),
            began,
            positions,
            shared,
            node.config.namespace,
            node.restore_lock.source(),
            view.level,
        )
    )


async def _get_timeline(node: Host, request: Request) -> Response:
    partition = parse_number(request.params["partition"], "partition", node.view.settings.partitions)
    ask = AskTimeline(partition, parse_number(request.required("through"), "through", 2**53))
    return Response(await node.leaders.call(partition, ask, bytes, ARCHIVE_WAIT_S + 5, bulk=True), content_type=BINARY)


async def _get_chunk(node: Host, request: Request) -> Response:
    ref = parse_file(request.required("file"))
    offset = parse_number(request.required("offset"), "offset", ref.size)
    node.files.store.path(ref.name)  # It refuses a name that would lead out of the cluster's folder.
    if ref.bucket and not bucket_url(ref.bucket).endswith(f"/{node.view.cluster.id}"):
        raise Invalid("file does not describe an object of this cluster; use `kestrel backup`")
    return Response(bytes(await node.files.transfers.read(ref, offset, Urgency.MOVE)), content_type=BINARY)


async def _position(node: Host, request: AskPosition) -> int:
    partition = node.leading(request.partition)
    await partition.confirm()
    return partition.timeline.position


async def _archived_timeline(node: Host, request: AskTimeline) -> bytes:
    """A timeline whose files hold every event up to the position, so that a backup needs no log."""
    await node.leading(request.partition).confirm()
    deadline = time.monotonic() + ARCHIVE_WAIT_S
    while time.monotonic() < deadline:
        partition = node.leading(request.partition)
        timeline = partition.timeline
        if timeline.position < request.through or timeline.has_lost(request.through):
            raise Conflict(f"partition {request.partition} does not hold position {request.through}; start again")
        is_archived = timeline.archived >= request.through or not partition.state.unarchived_events
        # A timeline's level is what stops an earlier release's command, whose backup would lack the newer fields.
        if is_archived and timeline.level >= node.view.level:
            if checkpoint.encode_some(timeline):
                # A restore keeps the cursors up to `archived`, and no event lies between there and the log's end.
                covered = timeline.archived if partition.state.unarchived_events else timeline.position
                state = replace(timeline, archived=covered, forgot_at=partition.forgot_at).snapshot().state
                await partition.propose(Exported(mark_of(Checksum(state).digest())))
                return state
            await asyncio.sleep(0)
        else:
            await asyncio.sleep(_LOOK_EVERY_S)
    raise Unavailable(f"partition {request.partition} has not yet archived its latest events; see `kestrel status`")
