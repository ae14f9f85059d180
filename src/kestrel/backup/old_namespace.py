"""The metadata of the cluster that was backed up, if it is in the same etcd."""

import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from msgspec.structs import replace

from kestrel.backup.host import Host
from kestrel.cluster import identity
from kestrel.cluster.records import RESTORED_TO
from kestrel.cluster.restore import Restore
from kestrel.errors import Damaged, KestrelError, Unavailable
from kestrel.meta import codec
from kestrel.meta.store import MetaStore

log = logging.getLogger(__name__)

T = TypeVar("T")


async def read_old_namespace(node: Host, restore: Restore, read: Callable[[MetaStore], Awaitable[T]]) -> T | None:
    return await read_namespace(node, restore.source, restore.namespace, read)


async def read_namespace(
    node: Host, cluster: str, namespace: str, read: Callable[[MetaStore], Awaitable[T]]
) -> T | None:
    """None if it is not there, or can't ever be read."""
    store = replace(node.config, namespace=namespace).open_meta(node.certificates)
    try:
        if (found := await identity.read_cluster(store)) and found.id == cluster:
            return await read(store)
    except (Damaged, Unavailable) as error:
        if is_outage(error):
            raise
        log.warning("can't use the namespace %s: %s", namespace, error)
    finally:
        await store.close()
    return None


async def restored_to(store: MetaStore) -> dict[str, str]:
    """By id, the namespaces of the clusters that were restored from this one's backups."""
    items = await store.list(RESTORED_TO)
    return {each.key.removeprefix(RESTORED_TO): codec.unwrap(each.value, each.key).decode() for each in items}


async def find_successors(node: Host, restore: Restore) -> dict[str, str]:
    """As `restored_to`, with those that were restored from them in turn, and without this cluster."""
    found, unread = dict[str, str](), [(restore.source, restore.namespace)]
    while unread:
        more = await read_namespace(node, *unread.pop(), restored_to) or {}
        new = {name: each for name, each in more.items() if name not in (*found, restore.source, node.view.cluster.id)}
        found |= new
        unread += new.items()
    return found


def is_outage(error: KestrelError) -> bool:
    """The command tries again after an outage. That wouldn't help an etcd role that is confined to this namespace."""
    return isinstance(error, Unavailable) and "permission denied" not in str(error)
