"""Replacing the cluster's secret. The files say which secrets a node knows, and the store which ones are retired."""

import asyncio
import logging
import secrets
import shlex
import time
from collections.abc import Sequence, Set

from msgspec.structs import replace

from kestrel.cluster import identity, secret_files
from kestrel.cluster.config import NodeConfig
from kestrel.cluster.records import CLUSTER, Cluster
from kestrel.cluster.view import ClusterView
from kestrel.errors import Conflict, Invalid, Unavailable
from kestrel.keyring import Keyring, fingerprint
from kestrel.meta import codec
from kestrel.times import until_tick

log = logging.getLogger(__name__)

_READ_EVERY_S = 1.0
_STALE_S = 10.0
"""A node that was paused for longer may have been taken for gone, and a rotation may have gone on without it."""


class SecretKeeper:
    """Keeps a node's keyring in step with its files and with the store."""

    def __init__(self, config: NodeConfig, view: ClusterView) -> None:
        self.keyring = Keyring()
        self._view, self._path = view, config.secret_file
        self._on_disk: Sequence[str] = config.secrets
        self._unreadable, self._read_at = "", time.monotonic()
        self.keyring.is_stale = lambda: self._path is not None and time.monotonic() - self._read_at > _STALE_S
        self._cluster = view.cluster
        self._unshared = secrets.token_hex(32)
        """Stands in once all of this node's secrets are retired, so that it accepts nothing."""
        self._settle()
        view.on_change(self._follow_store)

    @property
    def alarm(self) -> str:
        path = self._path
        if self._unreadable or path is None:
            return self._unreadable
        if not identity.secret_of(self._cluster, self._on_disk):
            return f"{path} lacks the cluster's secret, so the node can't restart. Put it back, or finish the rotation"
        if fingerprint(self._on_disk[0]) in self._cluster.retired:
            command = shlex.join(["mv", str(secret_files.next_to(path)), str(path)])
            return f"{path} holds a retired secret. Finish the rotation: `{command}`"
        return ""

    async def run(self) -> None:
        while self._path:
            await asyncio.sleep(until_tick(_READ_EVERY_S))
            began = time.monotonic()
            try:
                self._on_disk, self._unreadable = await asyncio.to_thread(secret_files.read_secrets, self._path), ""
            except Invalid as error:
                self._unreadable = f"{error}. The node keeps the secrets that it has"
            else:
                self._settle()
            self._read_at = began

    def _follow_store(self) -> None:
        if self._view.cluster != self._cluster:
            self._cluster = self._view.cluster
            self._settle()

    def _settle(self) -> None:
        """The secret in force stays even if its file is overwritten, since dropping it would cut the node off."""
        before = list(self.keyring.secrets)
        in_force = identity.secret_of(self._cluster, [*self._on_disk, *self.keyring.secrets.values()])
        known = filter(None, [in_force, *self._on_disk])
        self.keyring.replace(
            [each for each in known if fingerprint(each) not in self._cluster.retired] or [self._unshared]
        )
        if before and before != list(self.keyring.secrets):
            log.info("now accepting the secrets %s", ", ".join(self.keyring.secrets))


async def retire(view: ClusterView, old: str, new: str) -> None:
    """Makes `new` the cluster's secret. Every node refuses `old` from when it sees that, whatever its files hold."""
    if (item := await view.fetch(CLUSTER)) is None:
        raise Unavailable("the metadata store is empty; see `kestrel status`")
    cluster = codec.decode(item.value, Cluster, CLUSTER)
    rotated = replace(
        cluster, secret_proof=identity.proof(new, cluster.id), retired=(*cluster.retired, fingerprint(old))
    )
    if not (
        identity.secret_of(cluster, [old])
        and await view.commit({CLUSTER: item.revision}, {CLUSTER: codec.encode(rotated)})
    ):
        raise Conflict("another request has just changed the cluster's secret; look at `kestrel status`")


async def inherit(view: ClusterView, retired: Set[str]) -> None:
    """Takes over the fingerprints that a backed-up cluster had retired."""
    while new := sorted(retired - set(view.cluster.retired)):
        record = codec.encode(replace(view.cluster, retired=(*view.cluster.retired, *new)))
        await view.commit({CLUSTER: view.revision_of(CLUSTER)}, {CLUSTER: record})
        await view.fetch(CLUSTER)
