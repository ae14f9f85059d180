"""`/v1/restore`. Every request is safe to repeat, so a restore that stopped anywhere goes on when it is run again."""

from __future__ import annotations

import asyncio
import logging
import re
from collections.abc import Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from kestrel.backup.adoption import Adopt, AskCondition, Condition, Upload
from kestrel.backup.export import stored_orders
from kestrel.backup.host import Host
from kestrel.backup.wire import Begin, Finish, flags_of, parse_file, parse_number
from kestrel.cluster import identity, revocations
from kestrel.cluster.issued import issued
from kestrel.cluster.records import CLUSTER, RESTORED_TO, REVOKED, SHARED
from kestrel.cluster.restore import Restore
from kestrel.cluster.view import ClusterView
from kestrel.epochs import orders
from kestrel.errors import Conflict, Damaged, Invalid, Unavailable
from kestrel.files.slices import in_slices
from kestrel.http.messages import Request, Response, decode_json, json_response
from kestrel.http.tokens import LAPSED, Unauthorized
from kestrel.limits import MIB
from kestrel.meta import codec
from kestrel.meta.batches import batches
from kestrel.meta.store import ABSENT
from kestrel.timeline.files import FileRef

log = logging.getLogger(__name__)

LONGEST_CALL_S = 1800.0
"""A file's last chunk is answered only when the whole file has been copied to a second machine."""
_BEGIN_BYTES = 4 * MIB
"""Room for 200,000 revocations. The request is repeated for any more."""
_ORDER_BYTES = 2 * MIB
"""More than etcd takes in one write."""
_ORIGIN_DIGITS = 32
_TOKEN_OR_ORIGIN = re.compile("([0-9a-f]{16}){1,2}")
_CLUSTER = re.compile("[0-9a-f]{16}")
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
    if begin.settings != node.view.settings:
        raise Conflict(
            "the backup was counted under other settings than this cluster's; "
            f"start a new cluster with {flags_of(begin.settings)}, or with the same under [counting] in machine.toml"
        )
    later, is_all, successors = await _still_on_record(node, begin)
    barred = await _barred(node.view, [*begin.revoked, *later])
    if request.token and request.token.is_among(barred):
        raise Unauthorized(f"the backup says that token {request.token.id} was revoked; use another admin token")
    lapsed = set() if is_all or begin.keep_tokens else _former_clusters(node.view, begin, successors)
    current, revision = await node.restore_lock.read()
    is_done = current is not None and current.stage == "done"
    if request.token and not is_done and lapsed.intersection(request.token.clusters):
        raise Unauthorized(
            "the old cluster issued your token, and may have revoked it since the backup; use one from "
            "`kestrel cluster admin-token`, or pass --keep-tokens if no token was revoked since"
        )
    if current and current.stage in ("loading", "done"):
        if current.backup != begin.backup:
            how = "was restored" if current.stage == "done" else "is being restored"
            raise Conflict(f"this cluster {how} from another backup; a restore needs a new one")
        if current.stage == "loading":
            await _revoke(node.view, barred, lapsed)
        return _begun(node.view, begin, is_done)
    if current is None or not current.closed:
        # Checked before closing as well, so that a restore aimed at a working cluster never interrupts it.
        if not await _is_new(node):
            raise Conflict(_NOT_NEW)
        await node.restore_lock.write(Restore(begin.backup, "checking"), revision)
        return await _begin(node, request)
    new = await _is_new(node)
    if new:
        await _revoke(node.view, barred, lapsed)
    loading = Restore(begin.backup, "loading", source=begin.cluster, ancestors=begin.ancestors)
    await node.restore_lock.write(loading if new else Restore(begin.backup, "refused"), revision)
    if not new:
        raise Conflict(_NOT_NEW)
    return _begun(node.view, begin, False)


def _former_clusters(view: ClusterView, begin: Begin, successors: set[str]) -> set[str]:
    if begin.cluster == view.cluster.id:
        return set()
    return {each for each in (*successors, *begin.ancestors) if _CLUSTER.fullmatch(each)} - {view.cluster.id}


def _begun(view: ClusterView, begin: Begin, is_done: bool) -> Response:
    return json_response({"done": is_done} | ({"ended_tokens": True} if LAPSED + begin.cluster in view.revoked else {}))


async def _revoke(view: ClusterView, barred: set[str], lapsed: set[str]) -> None:
    """An ingest token outlasts its lapsed cluster, but not if one of that cluster's admins has just issued it here."""
    await view.revoke(*(barred | {LAPSED + each for each in lapsed}) - view.revoked)
    if lapsed:
        offspring = {each.token.id async for each in issued(view) if lapsed.intersection(each.token.clusters)}
        await view.revoke(*offspring - view.revoked)


async def _still_on_record(node: Host, begin: Begin) -> tuple[list[str], bool, set[str]]:
    """The revocations in this etcd of the backed-up cluster and of those restored from it.

    Also whether those are all, and the ids of these clusters.
    """
    revoked, is_all, seen, clusters = list[str](), True, {node.view.cluster.id}, {begin.cluster: begin.namespace}
    while clusters:
        cluster, namespace = clusters.popitem()
        if cluster in seen:
            continue
        seen.add(cluster)
        store = replace(node.config, namespace=namespace).open_meta(node.certificates)
        try:
            if not (found := await identity.read_cluster(store)) or found.id != cluster:
                is_all = False
                continue
            revoked += [each for item in await store.list(REVOKED) for each in revocations.ids_in(item)]
            for item in await store.list(RESTORED_TO):
                clusters[item.key.removeprefix(RESTORED_TO)] = codec.unwrap(item.value, item.key).decode()
            if cluster == begin.cluster:  # So that another restore of its backups finds this cluster's too.
                await store.commit({}, {RESTORED_TO + node.view.cluster.id: codec.wrap(node.config.namespace.encode())})
        except (Damaged, Unavailable) as error:
            # An outage passes, and the command tries again. A role that is confined to this namespace doesn't.
            if isinstance(error, Unavailable) and "permission denied" not in str(error):
                raise
            log.warning("can't use the revocations in the namespace %s: %s", namespace, error)
            is_all = False
        finally:
            await store.close()
    return revoked, is_all, seen


async def _barred(view: ClusterView, revoked: Sequence[str]) -> set[str]:
    """Those tokens, and all that they have been used to issue on this cluster."""
    barred: set[str] = set()
    async for some in in_slices(revoked):
        if not all(map(_TOKEN_OR_ORIGIN.fullmatch, some)):
            raise Invalid("revoked holds something that is not a token's id; use `kestrel restore`")
        barred |= {name for each in some for name in (each, view.cluster.id + each) if len(name) <= _ORIGIN_DIGITS}
    return barred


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
            return json_response({"done": False})
        await node.restore_lock.write(replace(current, stage="done"), revision)
    return json_response({"done": True})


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
