"""Slows the network and disk of some of a local cluster's processes, from inside them.

The kernel could do it better, but only for root, and for everything else on loopback too.
"""

import asyncio
import fcntl
import os
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import msgspec
from msgspec import Struct

from kestrel.http import broadcast
from kestrel.http.responder import Responder
from kestrel.http.sockets import Socket, SocketBatch
from kestrel.limits import MIB
from kestrel.net.connection import SILENCE_MS, Connection

SETTING = "KESTREL_BENCH_IMPAIRMENT"
"""The path of a file that holds the current `Impairment`."""
_READ_EVERY_S = 0.05
_RESEND_S = 0.2
"""TCP's shortest time-out. What follows a lost message waits for it."""
_OPERATIONS_IN_SYNC = 9
_OPERATIONS_IN_OVERWRITE = 3
"""A synced write over existing bytes allocates nothing. It needs its block, perhaps its inode, and a flush."""


class Impairment(Struct, frozen=True):
    nodes: dict[str, int] = {}
    """The names of those that suffer it, and their process groups."""
    delay_s: float = 0.0
    loss: float = 0.0
    disk_operations_per_s: float = 0.0
    disk_mib_per_s: float = 0.0
    cut_off: bool = False
    """From the other nodes. Clients and the metadata store still reach them."""


class _Impaired:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._now, self._suffers = Impairment(), False
        self._held: WeakKeyDictionary[object, deque[Callable[[], None]]] = WeakKeyDictionary()
        self._due: WeakKeyDictionary[object, float] = WeakKeyDictionary()
        self._broken: WeakSet[Connection] = WeakSet()
        self._unsynced = 0

    def begin(self) -> None:
        """Also in a forked worker, which inherits neither the thread nor a lock that it can trust."""
        self._disk = threading.Lock()
        threading.Thread(target=self._follow, name="impairments", daemon=True).start()

    def _follow(self) -> None:
        while True:
            self._now = msgspec.json.decode(self._path.read_bytes(), type=Impairment)
            self._suffers = os.getpgrp() in self._now.nodes.values()
            time.sleep(_READ_EVERY_S)

    def delaying(self, send: Callable[..., None]) -> Callable[..., None]:
        """What one connection sends stays in order."""

        @wraps(send)
        def delayed(sender: object, *arguments: Any) -> None:
            connection = sender.socket if isinstance(sender, Responder) else sender
            delay_s = self._now.delay_s + _RESEND_S * (random.random() < self._now.loss) if self._suffers else 0.0
            if not (delay_s or self._held.get(connection)):
                send(sender, *arguments)
                return
            loop, held = asyncio.get_running_loop(), self._held.setdefault(connection, deque())
            held.append(lambda: send(sender, *arguments))
            self._due[connection] = due = max(loop.time() + delay_s, self._due.get(connection, 0.0))
            loop.call_at(due, lambda: held.popleft()())

        return delayed

    def one_by_one(self, send_each: Callable[..., list[int]]) -> Callable[..., list[int]]:
        """A broadcast writes straight to the sockets, so it would overtake what is held."""

        def unless_delayed(feeds: list[object], *rest: Any) -> list[int]:
            is_delayed = (self._suffers and (self._now.delay_s or self._now.loss)) or any(self._held.values())
            return [*range(len(feeds))] if is_delayed else send_each(feeds, *rest)

        return unless_delayed

    def cutting(self, write: Callable[..., None]) -> Callable[..., None]:
        @wraps(write)
        def unless_cut(connection: Connection, *arguments: Any) -> None:
            if connection in self._broken:
                return
            peer = connection.peer.partition("/")[0]
            if self._now.cut_off and peer and self._suffers != (peer in self._now.nodes):
                self._broken.add(connection)
                asyncio.get_running_loop().call_later(SILENCE_MS / 1000, connection.abort)
            else:
                write(connection, *arguments)

        return unless_cut

    def counting(self, write: Callable[..., int]) -> Callable[..., int]:
        def counted(*arguments: Any) -> int:
            self._unsynced += (size := write(*arguments))
            return size

        return counted

    def slowing(self, sync: Callable[[int], None]) -> Callable[[int], None]:
        def slowed(descriptor: int) -> None:
            size, self._unsynced = self._unsynced, 0
            self._wait_for_disk(_OPERATIONS_IN_SYNC, size)
            sync(descriptor)

        return slowed

    def slowing_synced_writes(self, write: Callable[[int, bytes, int], int]) -> Callable[[int, bytes, int], int]:
        def slowed(descriptor: int, data: bytes, offset: int) -> int:
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DSYNC:
                self._wait_for_disk(_OPERATIONS_IN_OVERWRITE, len(data))
            return write(descriptor, data, offset)

        return slowed

    def _wait_for_disk(self, operations: int, size: int) -> None:
        now = self._now
        if self._suffers and now.disk_operations_per_s:
            with self._disk:
                time.sleep(operations / now.disk_operations_per_s + size / MIB / now.disk_mib_per_s)


def _joining(_: Callable[..., None]) -> Callable[..., None]:
    """Large pieces would otherwise pass the delay."""
    return lambda socket, pieces, *rest: socket.write(b"".join(pieces), *rest)


def install() -> None:
    impaired = _Impaired(Path(os.environ[SETTING]))
    impaired.begin()
    os.register_at_fork(after_in_child=impaired.begin)
    wrappers: list[tuple[object, str, Callable[[Any], Any]]] = [
        (Connection, "write", impaired.delaying),
        (Connection, "write", impaired.cutting),
        (Socket, "write", impaired.delaying),
        (Socket, "write_pieces", _joining),
        (broadcast, "send_each", impaired.one_by_one),
        (SocketBatch, "_write", impaired.delaying),
        (Responder, "_linger", impaired.delaying),
        (os, "pwritev", impaired.counting),
        (os, "pwrite", impaired.slowing_synced_writes),
        (os, "fsync", impaired.slowing),
        (os, "fdatasync", impaired.slowing),
    ]
    for owner, name, wrap in wrappers:
        setattr(owner, name, wrap(getattr(owner, name)))
