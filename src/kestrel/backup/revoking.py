"""Which tokens a restore ends. A restored cluster may be given the old secret, which must revive none."""

from __future__ import annotations

import contextlib
import logging
import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from kestrel.backup.host import Host
from kestrel.backup.wire import DEFAULT_NAMESPACE, NAMESPACE, Begin
from kestrel.cluster import identity, lineage, revocations, rotation
from kestrel.cluster.issued import issued
from kestrel.cluster.records import OUTDATED, RESTORED_TO, REVOKED, SHARED
from kestrel.cluster.view import ClusterView
from kestrel.errors import Conflict, Damaged, Invalid, KestrelError, Unavailable
from kestrel.files.slices import in_slices
from kestrel.http.tokens import KNOWN, LAPSED, OLDER, STRANGERS, Token, Unauthorized, is_too_old, made_before
from kestrel.meta import codec

log = logging.getLogger(__name__)

_ORIGIN_DIGITS = 32
_TOKEN_OR_ORIGIN = re.compile("([0-9a-f]{16}){1,2}")
_CLUSTER = re.compile("[0-9a-f]{16}")


@dataclass
class Verdict:
    barred: set[str]
    lapsed: set[str]
    """Clusters whose later revocations are unknown. If there are any, so are those of clusters that nothing names."""
    lineage: dict[str, str]
    retired: set[str]
    too_old: set[str]
    """If any cluster has lapsed, so have the tokens that were made from the secret before this one existed."""


@dataclass
class _OnRecord:
    """What this etcd holds of the backed-up cluster, and of those that were restored from it."""

    clusters: set[str]
    is_all: bool = True
    revoked: list[str] = field(default_factory=list)
    lineage: dict[str, str] = field(default_factory=dict)
    retired: set[str] = field(default_factory=set)


async def judge(node: Host, begin: Begin, caller: Token | None) -> Verdict:
    own, found = node.view.cluster.id, await _still_on_record(node, begin)
    barred, lapsed = await _barred(node.view, [*begin.revoked, *found.revoked]), set()
    if not (found.is_all or begin.keep_tokens or begin.cluster == own):
        known = (each.removeprefix(KNOWN) for each in barred - {STRANGERS} if each.startswith(KNOWN))
        lapsed = set(filter(_CLUSTER.fullmatch, (*found.clusters, *begin.ancestors, *known))) - {own}
    if lapsed or STRANGERS in barred:
        barred.add(KNOWN + own)
    too_old = set[str]()
    if lapsed:
        too_old = made_before(min(node.view.cluster.created, begin.now or node.view.cluster.created))
        if caller:
            root = caller.ancestors[0] if caller.origin else caller.id
            lapsed.discard(root)
            too_old.add(KNOWN + root)
    return Verdict(barred, lapsed, begin.lineage | found.lineage, {*begin.retired, *found.retired}, too_old)


def require_unharmed(token: Token, verdict: Verdict, cluster: str, is_done: bool) -> None:
    """The restore must not end the token that runs it."""
    if token.is_among(verdict.barred):
        raise Unauthorized(f"the backup says that token {token.id} was revoked; use another admin token")
    is_foreign = token.clusters[0] not in ("", cluster) or not verdict.lapsed.isdisjoint(token.clusters)
    if verdict.lapsed and is_foreign and not is_done:
        raise Unauthorized(
            "the old cluster issued your token, and may have revoked it since the backup; use one from "
            "`kestrel cluster admin-token`, or pass --keep-tokens if no token was revoked since"
        )


def require_fresh_secrets(secrets: Collection[str], verdict: Verdict) -> None:
    """A retired secret may have leaked, and whoever has it can make any token."""
    if old := verdict.retired.intersection(secrets):
        raise Conflict(
            f"this cluster accepts the secret {min(old)}, which the backed-up one had retired. "
            "Retire it here too, as under 'Rotating the secret' in docs/deploy.md, and restore again"
        )


async def carry_out(view: ClusterView, verdict: Verdict) -> None:
    """It also ends what the tokens that it ends have just issued here."""
    await lineage.inherit(view.meta, verdict.lineage)
    await rotation.inherit(view, verdict.retired)
    ended = verdict.barred | {LAPSED + each for each in verdict.lapsed} | ({STRANGERS} if verdict.lapsed else set())
    ended |= verdict.too_old
    await view.revoke(*{each for each in ended - {STRANGERS} if each.startswith(KNOWN)} - view.revoked)
    await view.revoke(*ended - view.revoked)
    if STRANGERS in ended:
        records = [each async for each in issued(view)]
        tokens = {each.token.id: each.token for each in records}
        # `between` begins with a cluster's id if the line comes from another cluster, and else with a token's.
        sources = {name: token.between[0] for name, token in tokens.items() if token.between}
        offspring = {
            name
            for name, source in sources.items()
            if source not in tokens and (verdict.lapsed or KNOWN + source not in ended)
        }
        children = (each for each in records if not each.token.between)
        offspring |= {each.token.origin for each in children if is_too_old(each.by, each.issuer_made, view.revoked)}
        await view.revoke(*offspring - view.revoked)


async def _still_on_record(node: Host, begin: Begin) -> _OnRecord:
    record = _OnRecord({node.view.cluster.id})
    clusters = {begin.cluster: begin.namespace or await _find_namespace(node, begin.cluster)}
    while clusters:
        cluster, namespace = clusters.popitem()
        if cluster in record.clusters:
            continue
        record.clusters.add(cluster)
        store = replace(node.config, namespace=namespace).open_meta(node.certificates)
        try:
            if not (found := await identity.read_cluster(store)) or found.id != cluster:
                record.is_all = False
                continue
            record.lineage |= await lineage.read(store)
            record.retired.update(found.retired)
            ids = [each for item in await store.list(REVOKED) for each in revocations.ids_in(item)]
            if begin.keep_tokens and cluster != begin.cluster:  # That an earlier restore ended tokens was only a guess.
                ids = [each for each in ids if each != STRANGERS and not each.startswith((LAPSED, OLDER))]
            record.revoked += ids
            lacks_some = cluster == begin.cluster and not set(begin.revoked).issubset(ids)
            if lacks_some or await store.get(OUTDATED) or await store.was_put_back():
                log.warning("the namespace %s has gone back, and may lack revocations", namespace)
                record.is_all = False
            for item in await store.list(RESTORED_TO):
                clusters[item.key.removeprefix(RESTORED_TO)] = codec.unwrap(item.value, item.key).decode()
            if cluster == begin.cluster:  # So that another restore of its backups finds this cluster's too.
                await store.commit({}, {RESTORED_TO + node.view.cluster.id: codec.wrap(node.config.namespace.encode())})
        except (Damaged, Unavailable) as error:
            if _passes(error):
                raise
            log.warning("can't use the revocations in the namespace %s: %s", namespace, error)
            record.is_all = False
        finally:
            await store.close()
    return record


async def _find_namespace(node: Host, cluster: str) -> str:
    """Of several, as after a recovery into a new one, that which has changed last."""
    newest = 0, DEFAULT_NAMESPACE
    try:
        names = await node.view.meta.namespaces()
    except Unavailable as error:
        if _passes(error):
            raise
        names = ()
    for name in (each for each in names if each and re.fullmatch(NAMESPACE, each)):
        store = replace(node.config, namespace=name).open_meta(node.certificates)
        try:
            with contextlib.suppress(Damaged):
                if (found := await identity.read_cluster(store)) and found.id == cluster:
                    newest = max(newest, (max(item.revision for item in await store.list(SHARED)), name))
        finally:
            await store.close()
    return newest[1]


def _passes(error: KestrelError) -> bool:
    """An outage does, and the command tries again. A role that is confined to this namespace doesn't."""
    return isinstance(error, Unavailable) and "permission denied" not in str(error)


async def _barred(view: ClusterView, revoked: Sequence[str]) -> set[str]:
    """Those tokens, and all that they have been used to issue on this cluster."""
    barred: set[str] = set()
    async for some in in_slices(revoked):
        if not all(map(_TOKEN_OR_ORIGIN.fullmatch, some)):
            raise Invalid("revoked holds something that is not a token's id; use `kestrel restore`")
        barred |= {name for each in some for name in (each, view.cluster.id + each) if len(name) <= _ORIGIN_DIGITS}
    return barred
