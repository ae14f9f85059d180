"""`/v1/restore`. Every request is safe to repeat, so a restore that stopped anywhere goes on when it is run again."""

from __future__ import annotations

import asyncio
import re
from collections.abc import Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from kestrel.backup import revoking
from kestrel.backup.adoption import Adopt, AskCondition, Condition, Upload
from kestrel.backup.export import stored_orders
from kestrel.backup.host import Host
from kestrel.backup.later import apply_later_orders
from kestrel.backup.wire import Begin, Begun, Finish, Finished, flags_of, parse_file, parse_number
from kestrel.cluster import changes
from kestrel.cluster.records import CLUSTER, SHARED
from kestrel.cluster.restore import Restore
from kestrel.cluster.view import ClusterView
from kestrel.counting.types import all_types
from kestrel.epochs import orders
from kestrel.errors import Conflict, Invalid, Unavailable
from kestrel.http.messages import Request, Response, decode_json, json_response
from kestrel.http.tokens import ENDED, Kind, Probation, Token
from kestrel.limits import MIB
from kestrel.meta import codec
from kestrel.meta.batches import batches
from kestrel.meta.store import ABSENT
from kestrel.timeline.files import FileRef

LONGEST_CALL_S = 1800.0
"""A file's last chunk is answered only when the whole file has been copied to a second machine."""
_BEGIN_BYTES = 4 * MIB
"""Room for 200,000 revocations, or fewer beside a lineage. The request is repeated for any more."""
_ORDER_BYTES = 2 * MIB
"""More than etcd takes in one write."""
_NOT_NEW = (
    "this cluster already holds events, rates or epochs, or has had its settings changed; a restore needs a new one, "
    "and has changed nothing. Start one with --restoring, which keeps senders out"
)


def install(node: Host) -> None:
    if node.api is not None:
        node.api.route("POST", "/v1/restore", partial(_begin, node), body_bytes=_BEGIN_BYTES)
        node.api.route("PUT", "/v1/restore/file", partial(_put_chunk, node))
        node.api.route("POST", "/v1/restore/timeline", partial(_adopt, node))
        node.api.route("POST", "/v1/restore/finish", partial(_finish, node))


async def _begin(node: Host, request: Request) -> Response:
    begin = request.json(Begin)
    await revoking.check_request(begin)
    if begin.settings != node.view.settings:
        raise Conflict(
            "the backup was counted under other settings than this cluster's; "
            f"start a new cluster with {flags_of(begin.settings)}, or with the same under [counting] in machine.toml"
        )
    current, revision = await node.restore_lock.read()
    if current and current.backup != begin.backup and await _may_follow_update(node, current, begin):
        await node.restore_lock.write(replace(current, backup=begin.backup), revision)
        return await _begin(node, request)
    if current and current.stage in ("loading", "done"):
        if current.backup != begin.backup:
            how = "was restored" if current.stage == "done" else "is being restored"
            raise Conflict(f"this cluster {how} from another backup; a restore needs a new one")
        if current.stage == "done":
            change, _ = await changes.read(node.view)
            ended = ENDED + begin.cluster in node.view.revoked
            done = Begun(True, node.view.cluster.id, ended, types=all_types(change), notes=current.notes)
            return json_response(replace(done, unconfirmed=current.probation is not None))
    is_open = current is None or not current.closed
    # Checked before closing as well, so that a restore aimed at a working cluster never interrupts it.
    if is_open and not await _is_new(node):
        raise Conflict(_NOT_NEW)
    caller, later = request.token or Token("", Kind.ADMIN), await revoking.read_later(node, begin)
    revoked = await revoking.revocations_for(node, begin, later, caller)
    if current is None or is_open:
        await node.restore_lock.write(Restore(begin.backup, "checking"), revision)
        return await _begin(node, request)
    if current.stage != "loading" and not await _is_new(node):
        await node.restore_lock.write(Restore(begin.backup, "refused"), revision)
        raise Conflict(_NOT_NEW)
    await revoking.carry_out(node.view, begin, later, revoked, caller)
    loading = Restore(begin.backup, "loading", source=begin.cluster, ancestors=begin.ancestors)
    if (loading := replace(loading, namespace=later.namespace)) != current:
        await node.restore_lock.write(loading, revision)
    ended = begin.end_tokens or ENDED + begin.cluster in node.view.revoked
    retired = sorted(node.keyring.secrets.keys() & later.retired)
    begun = Begun(False, node.view.cluster.id, ended, later.read, later.unread, retired, (), later.recorded)
    return json_response(begun)


async def _may_follow_update(node: Host, current: Restore, begin: Begin) -> bool:
    """Until a partition takes its timeline, it only holds files, and the next backup of that cluster will do."""
    if not (current.stage == "loading" and current.backup in begin.overtaken and current.source == begin.cluster):
        return False
    return not any(each.restored for each in await node.leaders.each(AskCondition, Condition))


async def _is_new(node: Host) -> bool:
    conditions = await node.leaders.each(AskCondition, Condition)
    return all(condition.blank for condition in conditions) and not await stored_orders(node)


def _file_of(node: Host, request: Request) -> tuple[FileRef, int]:
    ref = parse_file(request.required("file"))
    node.files.store.path(ref.name)  # It refuses a name that would lead out of the file store.
    return ref, parse_number(ref.name.partition("/")[0], "the file's partition", node.view.settings.partitions)


async def _put_chunk(node: Host, request: Request) -> Response:
    ref, partition = _file_of(node, request)
    offset = parse_number(request.required("offset"), "offset", ref.size)
    if offset + len(request.body) > ref.size:
        raise Invalid(f"the body runs past the end of {ref.name}")
    upload = Upload(ref, offset, request.body)
    return json_response({"received": await node.leaders.call(partition, upload, int, LONGEST_CALL_S, bulk=True)})


async def _adopt(node: Host, request: Request) -> Response:
    ref, partition = _file_of(node, request)
    return json_response({"restored": await node.leaders.call(partition, Adopt(ref), bool, LONGEST_CALL_S)})


async def _finish(node: Host, request: Request) -> Response:
    """The orders come last, so that no partition begins an epoch on a timeline that is about to be replaced."""
    finish = request.json(Finish)
    current, revision = await node.restore_lock.read()
    if current is None or current.backup != finish.backup or current.stage not in ("loading", "done"):
        raise Conflict("that backup is not being restored on this cluster; run `kestrel restore`")
    if current.stage == "loading":
        conditions = await node.leaders.each(AskCondition, Condition)
        if waiting := [number for number, condition in enumerate(conditions) if not condition.restored]:
            raise Conflict(f"partition {waiting[0]} is not restored yet; run `kestrel restore` again")
        decoded = [await _decode_order(line[0].encode()) for line in re.finditer(".+", finish.orders)]
        if finish.definition is not None:
            await _take_definition(node.view, finish.definition)
        await _add_orders(node.view, decoded)
        if finish.more:
            return json_response(Finished(False))
        notes = await apply_later_orders(node, current, finish.add_types)
        caller, has_ended = request.token or Token("", Kind.ADMIN), ENDED + current.source in node.view.revoked
        probation = Probation(node.view.cluster.id, (caller.id,), has_ended)
        current = replace(current, stage="done", notes=notes, probation=probation)
        await node.restore_lock.write(current, revision)
    return json_response(Finished(True, current.notes, current.probation is not None))


async def _add_orders(view: ClusterView, new: Sequence[orders.Order]) -> None:
    """One that an earlier request has written stays as it is: a leader may have finished it since."""
    values = {SHARED + orders.key_of(order.epoch.number): codec.wrap(msgspec.json.encode(order)) for order in new}
    for batch in batches(values):
        while absent := {key: value for key, value in batch.items() if view.revision_of(key) == ABSENT}:
            if await view.commit(dict.fromkeys(absent, ABSENT), absent):
                break
            for key in absent:
                await view.fetch(key)


async def _decode_order(order: bytes) -> orders.Order:
    if len(order) > _ORDER_BYTES:
        raise Invalid(f"an epoch takes over {_ORDER_BYTES // MIB} MiB, which no backup holds; use `kestrel restore`")
    await asyncio.sleep(0)
    return decode_json(order, orders.Order)


async def _take_definition(view: ClusterView, definition: int) -> None:
    """A new cluster's epoch 1 names the newest definition. The backup's may name an older one."""
    await view.fetch(CLUSTER)
    if view.cluster.definition != definition:
        record = codec.encode(replace(view.cluster, definition=definition))
        if not await view.commit({CLUSTER: view.revision_of(CLUSTER)}, {CLUSTER: record}):
            raise Unavailable("another request changed the cluster's record just now; try again")
