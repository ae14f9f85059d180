"""The record that keeps a cluster closed from the start of a restore to its end, and a node's view of it."""

from collections.abc import Sequence
from functools import lru_cache
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kestrel.cluster import identity
from kestrel.cluster.records import ROUTES, SHARED
from kestrel.cluster.view import ClusterView
from kestrel.errors import Conflict, Unavailable
from kestrel.http.tokens import Probation, Token
from kestrel.meta import codec
from kestrel.meta.store import ABSENT, MetaStore
from kestrel.settings import Settings

KEY = "restore"
CLOSED = "the cluster is being restored from a backup, and opens when `kestrel restore` ends; rerun that if it stopped"
UNCONFIRMED = "the cluster was restored from a backup, and may still lack later events, orders or rates"

Stage = Literal["awaited", "checking", "refused", "loading", "done"]


class Restore(Struct, frozen=True):
    backup: str
    """Empty while a cluster that was started with --restoring awaits one."""
    stage: Stage
    format: Literal[1] = 1
    source: str = ""
    """The id of the cluster that was backed up."""
    ancestors: tuple[str, ...] = ()
    """Those that it had been restored from, the latest first."""
    namespace: str = ""
    """Where the backed-up cluster kept its metadata."""
    notes: tuple[str, ...] = ()
    """For the operator: what was found of the later orders."""
    probation: Probation | None = None
    """Set from the end of the restore until an operator confirms it."""

    @property
    def closed(self) -> bool:
        return self.stage in ("awaited", "checking", "loading")


async def create_closed(meta: MetaStore, secrets: Sequence[str], settings: Settings | None) -> None:
    """`--restoring`. It changes nothing in a cluster that is being restored, or has been."""
    key, awaited = SHARED + KEY, codec.encode(Restore("", "awaited"))
    await identity.find_or_create(meta, secrets, settings, {key: awaited})
    # Another machine may have created the cluster without the flag. Before it is placed, it can't have taken anything.
    await meta.commit({key: ABSENT, f"{ROUTES}0": ABSENT}, {key: awaited})
    item = await meta.get(key)
    if item is None or codec.decode(item.value, Restore, key).stage == "refused":
        raise Conflict("--restoring is for a new cluster, and this one is open already; use new folders and metadata")


def probation(view: ClusterView) -> Probation | None:
    restore = _decode(view.documents.get(KEY))
    return restore.probation if restore else None


def is_unconfirmed(view: ClusterView) -> bool:
    """Also while it is under way, so that a node which has yet to hear of its end errs on the safe side."""
    restore = _decode(view.documents.get(KEY))
    return bool(restore and (restore.closed or restore.probation))


async def admit_offspring(view: ClusterView, issuer: Token) -> None:
    """For a token that is about to issue another. That one won't say whether its issuer named this cluster."""
    while not issuer.origin and (known := probation(view)) and issuer.id not in known.roots:
        value, revision = await view.read(KEY)
        if (restore := _decode(value)) and (known := restore.probation) and issuer.id not in known.roots:
            restore = replace(restore, probation=replace(known, roots=(*known.roots, issuer.id)))
            await view.write(KEY, msgspec.json.encode(restore), revision)


class RestoreLock:
    def __init__(self, view: ClusterView) -> None:
        self._view = view
        self._known: Restore | None = None
        self._follow()
        view.on_change(self._follow)

    @property
    def closed(self) -> str:
        """Why the cluster takes no events and gives no answers, if so."""
        return CLOSED if self._known and self._known.closed else ""

    @property
    def probation(self) -> Probation | None:
        return self._known.probation if self._known else None

    def source(self) -> tuple[str, ...]:
        """The ids of the clusters whose history this one goes on with, the latest first."""
        return (self._known.source, *self._known.ancestors) if self._known and self._known.source else ()

    async def read(self) -> tuple[Restore | None, int]:
        """Linearizable. Afterwards `closed` is up to date too."""
        value, revision = await self._view.read(KEY)
        return _decode(value), revision

    async def write(self, restore: Restore, revision: int) -> None:
        if not await self._view.write(KEY, msgspec.json.encode(restore), revision):
            raise Unavailable("another request changed the restore just now; try again")

    async def require_loading(self) -> Restore:
        restore = self._known
        if restore is None or restore.stage != "loading":
            restore, _ = await self.read()
        if restore is None or restore.stage != "loading":
            raise Conflict("no restore is under way on this cluster; run `kestrel restore`")
        return restore

    def _follow(self) -> None:
        self._known = _decode(self._view.documents.get(KEY))


@lru_cache(maxsize=4)
def _decode(value: bytes | None) -> Restore | None:
    return codec.parse(value, Restore, "the record of a restore") if value else None
