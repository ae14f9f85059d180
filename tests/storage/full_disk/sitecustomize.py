"""Put on a node's PYTHONPATH, this makes its disk full for as long as the file $FULL_DISK_FLAG exists."""

import errno
import os

_FLAG = os.environ["FULL_DISK_FLAG"]
_statvfs = os.statvfs


def _failing(call):
    def guarded(*arguments):
        if os.path.exists(_FLAG):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return call(*arguments)

    return guarded


def _stats(path):
    stats = _statvfs(path)
    return os.statvfs_result((*stats[:3], 0, 0, *stats[5:])) if os.path.exists(_FLAG) else stats


os.statvfs, os.pwritev, os.fsync = _stats, _failing(os.pwritev), _failing(os.fsync)
