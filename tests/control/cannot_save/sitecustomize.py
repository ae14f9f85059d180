"""Put on a node's PYTHONPATH, this keeps it from saving while a file in the folder $CANNOT_SAVE names a way."""

import os
import time

from kestrel.log.messages import Ack
from kestrel.log.replica import Replica

_fdatasync, _statvfs, _send = os.fdatasync, os.statvfs, Replica.send


def _has(fault):
    return os.path.exists(f"{os.environ['CANNOT_SAVE']}/{fault}")


def _sync(descriptor):
    while _has("hung"):
        time.sleep(0.05)
    _fdatasync(descriptor)


def _stats(path):
    stats = _statvfs(path)
    blocks = (200 << 20) // stats.f_frsize
    return os.statvfs_result((*stats[:3], blocks, blocks, *stats[5:])) if _has("full") else stats


def _send_unless_mute(replica, node, message):
    if not (isinstance(message, Ack) and _has("mute")):
        _send(replica, node, message)


os.fdatasync, os.statvfs, Replica.send = _sync, _stats, _send_unless_mute
