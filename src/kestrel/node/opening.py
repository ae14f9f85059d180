"""Opens a node's log, and waits while it can't be read. One cause often hits every replica, and then passes."""

import asyncio
import contextlib
import logging
import time
from pathlib import Path

from kestrel.cluster.config import NodeConfig
from kestrel.cluster.leaders import AskRoute, KnownRoute
from kestrel.cluster.view import ClusterView
from kestrel.errors import KestrelError
from kestrel.keyring import Keyring
from kestrel.net.certificates import Certificates
from kestrel.net.rpc import Network
from kestrel.storage import disk
from kestrel.storage.wal import Wal, log
from kestrel.storage.wal.recovery import UnreadableLog

logger = logging.getLogger(__name__)

RETRY_S = 1.0
ASK_TIMEOUT_S = 2.0
SET_ASIDE = ".unreadable"


async def open_log(config: NodeConfig, view: ClusterView, certificates: Certificates | None) -> Wal:
    """A file that stays unreadable is set aside, but only once all the other replicas have opened their logs."""
    told, since = "", time.monotonic()
    while True:
        try:
            return Wal(config.dir / "log", lambda: None)
        except (UnreadableLog, OSError) as error:
            if told != str(error):
                told, since = str(error), time.monotonic()
                logger.warning("waiting for the log: %s", error)
            if isinstance(error, UnreadableLog) and disk.blames_file(error.__cause__):
                is_lasting = time.monotonic() - since >= log.LASTING_S
                if is_lasting and await _other_replicas_answer(config, view, certificates):
                    _set_aside(error.path)
        await asyncio.sleep(RETRY_S)


async def _other_replicas_answer(config: NodeConfig, view: ClusterView, certificates: Certificates | None) -> bool:
    """A node answers only after it has read its own log."""
    network = Network(config.name, Keyring(*config.secrets), view.resolve, certificates, view.membership)
    try:
        for known in list(view.routes.values()):
            if config.name in known.nodes and config.name in (route := await view.read_route(known.partition)).nodes:
                for other in set(route.nodes) - {config.name}:
                    await network.call(other, AskRoute(route.partition), KnownRoute, ASK_TIMEOUT_S)
    except KestrelError:
        return False
    finally:
        await network.close()
    return True


def _set_aside(path: Path) -> None:
    with contextlib.suppress(OSError):
        kept = path.replace(path.with_name(path.name + SET_ASIDE))
        logger.error("going on without %s; the other replicas will supply its records", kept)
