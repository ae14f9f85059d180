"""Put on a node's PYTHONPATH, this makes its disk full for as long as the file $FULL_DISK_FLAG exists.

If $FULL_DISK_UNTIL_NS is set, a flag that was written after that time doesn't count.
"""

import errno
import os

_FLAG = os.environ["FULL_DISK_FLAG"]
_UNTIL_NS = float(os.environ.get("FULL_DISK_UNTIL_NS", "inf"))
_statvfs = os.statvfs


def _is_full():
    try:
        return os.stat(_FLAG).st_mtime_ns <= _UNTIL_NS
    except FileNotFoundError:
        return False


def _failing(call):
    def guarded(*arguments):
        if _is_full():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return call(*arguments)

    return guarded


def _stats(path):
    stats = _statvfs(path)
    return os.statvfs_result((*stats[:3], 0, 0, *stats[5:])) if _is_full() else stats


os.statvfs, os.pwritev, os.fsync = _stats, _failing(os.pwritev), _failing(os.fsync)
