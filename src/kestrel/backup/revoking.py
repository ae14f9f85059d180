"""Which tokens a restore ends. It matters if the new cluster has the old secret, and so accepts the old signatures.

The operator says whether the old tokens stay. Nothing that is read from another namespace ends them all.
"""

from __future__ import annotations

import contextlib
import logging
import re
from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from kestrel.backup.host import Host
from kestrel.backup.journal import RETIRED
from kestrel.backup.old_namespace import is_outage, restored_to
from kestrel.backup.recovering import read_documents
from kestrel.backup.wire import DEFAULT_NAMESPACE, NAMESPACE, Begin
from kestrel.cluster import agencies, identity, lineage, revocations, rotation
from kestrel.cluster.issued import Issued, issued
from kestrel.cluster.records import OUTDATED, RESTORED_TO, REVOKED, SHARED
from kestrel.cluster.view import ClusterView
from kestrel.errors import Conflict, Damaged, Invalid, Unavailable
from kestrel.files.slices import in_slices
from kestrel.http.tokens import ALL_UNSPARED, ENDED, SPARED, Kind, Token, Unauthorized, is_mark_of_restore, spared_in
from kestrel.meta import codec
from kestrel.meta.store import Item

log = logging.getLogger(__name__)

_ORIGIN_DIGITS = 32
_TOKEN_OR_ORIGIN = re.compile("([0-9a-f]{16}){1,2}")


@dataclass
class Later:
    """What this etcd and the journal hold of the backed-up cluster, and etcd of those that were restored from it."""

    revoked: list[str] = field(default_factory=list)
    lineage: dict[str, str] = field(default_factory=dict)
    clients: dict[str, agencies.Clients] = field(default_factory=dict)
    retired: tuple[str, ...] = ()
    """The fingerprints of the secrets that the backed-up cluster has retired."""
    namespace: str = ""
    """Where it kept its metadata."""
    recorded: bool = False
    """Its journal has revocations."""
    read: list[str] = field(default_factory=list)
    unread: list[str] = field(default_factory=list)
    """The ids of the clusters whose revocations are missing, or are known to be incomplete."""


async def check_request(begin: Begin) -> None:
    if begin.keep_tokens == begin.end_tokens:
        raise Invalid(
            "a restore needs either keep_tokens or end_tokens, to say whether the old cluster's tokens stay valid; "
            "run `kestrel restore` of this release with --keep-tokens or --end-tokens"
        )
    async for some in in_slices(begin.revoked):
        if not all(map(_TOKEN_OR_ORIGIN.fullmatch, some)):
            raise Invalid("revoked holds something that is not a token's id; use `kestrel restore`")


async def revocations_for(node: Host, begin: Begin, later: Later, caller: Token) -> set[str]:
    """Raises if the cluster accepts a secret that the old one retired, or if the caller's own token would end."""
    if retired := node.keyring.secrets.keys() & {*begin.retired, *(later.retired if begin.keep_tokens else ())}:
        raise Conflict(
            f"this cluster accepts the secret {min(retired)}, which the backed-up one had retired. "
            "Retire it here too, as under 'Rotating the secret' in docs/deploy.md, and restore again"
        )
    revoked = await _with_offspring(node.view, [*begin.revoked, *later.revoked])
    if begin.end_tokens:
        spared = {node.view.cluster.id} if caller.origin else {node.view.cluster.id, caller.id}
        ended = {begin.cluster, *spared_in(revoked), *spared_in(node.view.revoked)} - {"", *spared}
        revoked |= {*ALL_UNSPARED, *(SPARED + each for each in spared), *(ENDED + each for each in ended)}
    elif any(map(is_mark_of_restore, revoked)):
        revoked.add(SPARED + node.view.cluster.id)
    if caller.is_among(revoked):
        raise Unauthorized(
            f"this restore would end your own token {caller.id}; use one from "
            f"`kestrel cluster admin-token SECRET_FILE --cluster {node.view.cluster.id}`"
        )
    return revoked


async def carry_out(view: ClusterView, begin: Begin, later: Later, revoked: set[str], caller: Token) -> None:
    await lineage.inherit(view.meta, begin.lineage | later.lineage)
    await agencies.inherit(view, begin.agencies | later.clients if begin.keep_tokens else {})
    await rotation.inherit(view, {*begin.retired, *(later.retired if begin.keep_tokens else ())})
    # These go first, so that no gateway refuses a spared token even for a moment.
    await view.revoke(*{SPARED + each for each in spared_in(revoked)} - view.revoked)
    await view.revoke(*revoked - view.revoked)
    # The ended tokens worked here until just now, and may have issued others. No more can follow: see `Register.add`.
    children = [each async for each in issued(view) if each.by == each.token.root]
    origins = {each.token.origin for each in children if _issuer_of(each).is_among(view.revoked)}
    own = caller.origin_of_offspring(view.cluster.id)
    await view.revoke(*origins - {own} - view.revoked)
    while own in origins and (relatives := await _valid_relatives(view, caller)):
        await view.revoke(*relatives)  # Until now they could issue more.


async def _valid_relatives(view: ClusterView, caller: Token) -> list[str]:
    """The ids of the tokens that share the caller's origin, apart from itself and those that descend from it."""
    family = [each.token async for each in issued(view) if each.token.origin == caller.origin]
    return [
        each.id for each in family if caller.id not in (each.id, *each.ancestors) and not each.is_among(view.revoked)
    ]


def _issuer_of(child: Issued) -> Token:
    """The token from outside this cluster that issued it. The record doesn't say for which cluster that was made."""
    line = child.token.between
    return Token(child.by, Kind.ADMIN, origin="".join(line[:2]), between=line[2:], made=child.issuer_made)


async def read_later(node: Host, begin: Begin) -> Later:
    later, own = Later(), node.view.cluster.id
    later.namespace = begin.namespace or await _find_namespace(node, begin.cluster)
    clusters = {begin.cluster: later.namespace}
    while clusters:
        cluster, namespace = clusters.popitem()
        if cluster in (own, *later.read, *later.unread):
            continue
        store, is_whole = replace(node.config, namespace=namespace).open_meta(node.certificates), False
        try:
            if (found := await identity.read_cluster(store)) and found.id == cluster:
                ids = {each for item in await store.list(REVOKED) for each in revocations.ids_in(item)}
                later.revoked += (each for each in ids if not is_mark_of_restore(each))
                later.lineage |= await lineage.read(store)
                later.clients |= await agencies.read_all(store)
                clusters |= await restored_to(store)
                is_whole = not await store.get(OUTDATED)
                if cluster == begin.cluster:
                    later.retired, is_whole = found.retired, is_whole and ids.issuperset(begin.revoked)
                    # Another restore of its backups will then find this cluster's revocations too.
                    await store.commit({}, {RESTORED_TO + own: codec.wrap(node.config.namespace.encode())})
        except (Damaged, Unavailable) as error:
            if is_outage(error):
                raise
            log.warning("can't use the namespace %s: %s", namespace, error)
        finally:
            await store.close()
        (later.read if is_whole else later.unread).append(cluster)
    for key, content in await read_documents(node, begin.cluster, REVOKED.removeprefix(SHARED), RETIRED):
        later.recorded = True
        if key == RETIRED:
            later.retired = (*{*later.retired, *content.decode().split()},)
        else:
            ids = {*revocations.ids_in(Item(SHARED + key, codec.wrap(content), 0))}
            later.revoked += (each for each in ids if not is_mark_of_restore(each))
    return later


async def _find_namespace(node: Host, cluster: str) -> str:
    """Backups of 0.3.0 name none. If several hold the cluster, as after a recovery, it is the one that changed last."""
    newest = 0, DEFAULT_NAMESPACE
    try:
        names = await node.view.meta.namespaces()
    except Unavailable as error:
        if is_outage(error):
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


async def _with_offspring(view: ClusterView, revoked: Sequence[str]) -> set[str]:
    """Those tokens, and all that they have been used to issue on this cluster."""
    found: set[str] = set()
    async for some in in_slices(revoked):
        found |= {name for each in some for name in (each, view.cluster.id + each) if len(name) <= _ORIGIN_DIGITS}
    return found
