"""Put on a cluster's PYTHONPATH, this fails one kind of call in a node and its children on demand.

While the link $FAILING_CALLS/NODE points at "KIND ERRNO", calls of that kind fail; reading a link needs no descriptor.
Logs also get small files and no cache, so that light traffic opens and reads them all the time.
"""

import errno
import os
import socket
import sys
import threading
import time

AUDITED = {
    "open": ("open", "sqlite3.connect"),
    "list": ("os.listdir", "os.scandir"),
    "name": ("os.rename", "os.remove", "os.mkdir", "os.link", "os.utime"),
    "spawn": ("subprocess.Popen", "os.fork", "os.posix_spawn"),
    "socket": ("socket.__new__", "socket.connect", "socket.sendmsg"),
}
WRAPPED = {
    "read": [(os, "pread"), (os, "preadv")],
    "list": [(os, "stat"), (os, "fstat"), (os, "statvfs")],
    "socket": [(socket.socket, "accept")],
    "write": [(os, "pwritev"), (os, "pwrite"), (os, "ftruncate"), (os, "posix_fallocate")],
    "sync": [(os, "fsync"), (os, "fdatasync")],
}


def _failure(kind):
    try:
        failing, name = os.readlink(_link).split()
    except FileNotFoundError:
        return None
    return OSError(number := getattr(errno, name), os.strerror(number)) if failing == kind else None


def _audit(event, arguments):
    if event in _kinds and (error := _failure(_kinds[event])):
        raise error
    if event == "open" and str(arguments[0]).endswith(".wal") and (error := _failure("open-log")):
        raise error


def _guarded(kind, call):
    def guarded(*arguments, **options):
        if error := _failure(kind):
            raise error
        return call(*arguments, **options)

    return guarded


def _start_thread(thread, start=threading.Thread.start):
    if _failure("spawn"):
        raise RuntimeError("can't start new thread")
    start(thread)


def _join_thread(thread, timeout=None, join=threading.Thread.join):
    while _failure("hang"):
        time.sleep(0.1)
    join(thread, timeout)


if "--name" in sys.orig_argv:
    from kestrel.storage.wal import Wal, log, tail

    os.environ["FAILING_NODE"] = sys.orig_argv[sys.orig_argv.index("--name") + 1]
    Wal.__init__.__defaults__, log.LASTING_S = (64 << 10, *Wal.__init__.__defaults__[1:]), 5.0
    tail.CACHE_BYTES = int(os.environ.get("FAILING_CALLS_CACHE", "4096"))

if "FAILING_NODE" in os.environ:
    _link = f"{os.environ['FAILING_CALLS']}/{os.environ['FAILING_NODE']}"
    _kinds = {event: kind for kind, events in AUDITED.items() for event in events}
    sys.addaudithook(_audit)
    threading.Thread.start, threading.Thread.join = _start_thread, _join_thread
    for _kind, _calls in WRAPPED.items():
        for _owner, _name in _calls:
            setattr(_owner, _name, _guarded(_kind, getattr(_owner, _name)))
