"""Put on a node's PYTHONPATH, this gives the file $BAD_INODE a damaged inode: ext4 then fails every use of its name."""

import errno
import os
import sys

_stat = os.stat


def _refuse(*paths):
    if os.environ["BAD_INODE"] in map(str, paths):
        raise OSError(errno.EUCLEAN, os.strerror(errno.EUCLEAN))


def _audit(event, arguments):
    if event in ("open", "os.rename", "os.remove", "os.link", "os.utime"):
        _refuse(*arguments[:2])


def _guarded_stat(path, **options):
    _refuse(path)
    return _stat(path, **options)


sys.addaudithook(_audit)
os.stat = _guarded_stat
