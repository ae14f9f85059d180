"""Opens a node's log, and waits while it can't be read. One cause often hits every replica, and then passes."""

import asyncio
import contextlib
import logging
import time
from pathlib import Path

from kestrel.cluster.config import NodeConfig
from kestrel.cluster.view import ClusterView
from kestrel.errors import KestrelError
from kestrel.keyring import Keyring
from kestrel.log.route import Route
from kestrel.net.certificates import Certificates
from kestrel.net.rpc import Network
from kestrel.partition.replication import AskLogEnd, LogEnd
from kestrel.partition.saving import ASK_LEADER_S, AwaitSync
from kestrel.storage import disk
from kestrel.storage.leftovers import SET_ASIDE
from kestrel.storage.wal import Wal, log
from kestrel.storage.wal.recovery import UnreadableLog, last_positions_in

logger = logging.getLogger(__name__)

RETRY_S = 1.0
ASK_TIMEOUT_S = 2.0


async def open_log(config: NodeConfig, view: ClusterView, certificates: Certificates | None) -> Wal:
    """A file that stays unreadable is set aside, but only once the other replicas have shown that none needs it.

    Until then this node answers no takeover, so it vouches for nothing, and it reads the file again and again.
    """
    told, since, needed_by = "", time.monotonic(), ""
    while True:
        try:
            return Wal(config.dir / "log", lambda: None, cluster=view.cluster.id)
        except (UnreadableLog, OSError) as error:
            if told != str(error):
                told, since = str(error), time.monotonic()
                logger.warning("waiting for the log: %s", error)
            is_lasting = time.monotonic() - since >= log.LASTING_S
            if is_lasting and isinstance(error, UnreadableLog) and disk.blames_file(error.__cause__):
                before, needed_by = needed_by, await _needed_by(error.path, config, view, certificates)
                if not needed_by:
                    _set_aside(error.path)
                elif needed_by != before:
                    logger.error(
                        "%s may hold the last copy of saved events of %s. Make it readable, and start the other "
                        "replicas; if that can't be done, `kestrel status` on another node says how to go on",
                        error.path,
                        needed_by,
                    )
        await asyncio.sleep(RETRY_S)


async def _needed_by(path: Path, config: NodeConfig, view: ClusterView, certificates: Certificates | None) -> str:
    """Names a partition that has not been shown to do without this file, if there is one."""
    network = Network(config.name, Keyring(*config.secrets), view.resolve, certificates, view.membership)
    try:
        bounds = await asyncio.to_thread(last_positions_in, path)
        for number in [number for number, known in view.routes.items() if config.name in known.nodes]:
            with contextlib.suppress(KestrelError):
                route = await view.read_route(number)
                if config.name not in route.nodes or await _others_hold(network, route, bounds.get(number)):
                    continue
            return f"partition {number}"
    finally:
        await network.close()
    return ""


async def _others_hold(network: Network, route: Route, bound: int | None) -> bool:
    """A log that reaches the bound has all that the file can hold. So do two replicas that commit without this one."""
    others = [node for node in route.nodes if node != network.name]
    # A node answers only after it has read its own log.
    ends = [await network.call(node, AskLogEnd(route.partition), LogEnd, ASK_TIMEOUT_S) for node in others]
    if bound is not None and any(end.term == route.term and end.synced >= bound for end in ends):
        return True
    return route.leader in others and all(
        [await network.call(route.leader, AwaitSync(route.partition, node), bool, ASK_LEADER_S) for node in others]
    )


def _set_aside(path: Path) -> None:
    with contextlib.suppress(OSError):
        kept = path.replace(path.with_name(path.name + SET_ASIDE))
        logger.error("going on without %s; the other replicas will supply its records", kept)
