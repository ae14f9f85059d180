"""The metadata of the cluster that was backed up, if it is in the same etcd."""

import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from msgspec.structs import replace

from kestrel.backup.host import Host
from kestrel.cluster import identity
from kestrel.cluster.restore import Restore
from kestrel.errors import Damaged, KestrelError, Unavailable
from kestrel.meta.store import MetaStore

log = logging.getLogger(__name__)

T = TypeVar("T")


async def read_old_namespace(node: Host, restore: Restore, read: Callable[[MetaStore], Awaitable[T]]) -> T | None:
    """None if it is not there, or can't ever be read."""
    store = replace(node.config, namespace=restore.namespace).open_meta(node.certificates)
    try:
        if (found := await identity.read_cluster(store)) and found.id == restore.source:
            return await read(store)
    except (Damaged, Unavailable) as error:
        if is_outage(error):
            raise
        log.warning("can't use the namespace %s: %s", restore.namespace, error)
    finally:
        await store.close()
    return None


def is_outage(error: KestrelError) -> bool:
    """The command tries again after an outage. That wouldn't help an etcd role that is confined to this namespace."""
    return isinstance(error, Unavailable) and "permission denied" not in str(error)
