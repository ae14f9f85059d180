"""Ends TLS, and relays each connection's bytes to a plain local socket, which can move between processes.

A session's state can't move, and nothing shows before the handshake whether a client will send events or read. So one
relay carries both. Senders come first, but the others get as much time, since their answers age while they wait.
"""

import asyncio
import contextlib
import os
import secrets
import select
import socket
import ssl
import time
from collections.abc import Callable
from enum import Enum, IntEnum, auto
from functools import partial

from kestrel import limits
from kestrel.http.arrivals import arrivals_on_running_loop
from kestrel.http.sockets import has_hung_up, waited_s

_RECORD_BYTES = 16 * limits.KIB
_READ_BYTES = 256 * limits.KIB
_SWEEP_S = 1.0
_CROWD, _BUSY_PER_S, _GATHER_S = 100, 1000, 0.003
"""With so many connections and messages it lets work gather for that long, since each wake-up is dear."""
_NAMED = b"\0kestrel "
_NO_INPUT = BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError


class Rank(IntEnum):
    SENDER = 0
    OTHER = 1


_IN_TURN = {Rank.SENDER: 256, Rank.OTHER: 16}


class Stage(Enum):
    HANDSHAKE = auto()
    OPEN = auto()
    ENDED = auto()
    """The server has sent all. The client's input is dropped until either closes, since closing now could reset it."""


def address_of(client: socket.socket) -> str:
    """A relay names its end of each local socket after its client."""
    try:
        peer = client.getpeername()
    except OSError:
        return ""
    if isinstance(peer, bytes):
        return peer.rpartition(b" ")[2].decode() if peer.startswith(_NAMED) else ""
    return str(peer[0]) if isinstance(peer, tuple) else ""


class _Session:
    __slots__ = ("deadline", "inner", "inward", "outer", "outward", "rank", "stage", "watched")

    def __init__(self, outer: ssl.SSLSocket) -> None:
        self.outer, self.stage, self.rank = outer, Stage.HANDSHAKE, Rank.OTHER
        self.inner: socket.socket | None = None
        self.inward = self.outward = b""
        """What has been read and not yet written. Nothing more is read meanwhile."""
        self.deadline = time.monotonic() + limits.SLOW_REQUEST_S
        self.watched: dict[int, int] = {}


class Relay:
    """`deliver` takes over the other end of each local socket, and returns False if it has no room."""

    def __init__(self, context: ssl.SSLContext, deliver: Callable[[socket.socket], bool]) -> None:
        self._context, self._deliver = context, deliver
        self._pollers = {rank: select.epoll() for rank in Rank}
        self._sessions: set[_Session] = set()
        self._by_descriptor: dict[int, _Session] = {}
        self._arrivals = arrivals_on_running_loop()
        self._served = 0
        """Since the last sweep."""

    @property
    def connections(self) -> int:
        return len(self._sessions) + len(self._arrivals)

    def add(self, client: socket.socket) -> None:
        if self.connections > 2 * limits.CONNECTIONS:
            client.close()
        else:
            self._arrivals.add(partial(self._begin, client), False, waited_s(client))

    def _begin(self, client: socket.socket, overdue: bool) -> None:
        """A refusal would cost a handshake too, so only a client that has left is turned away."""
        with client, contextlib.suppress(OSError):
            if not (overdue and has_hung_up(client)):
                client.setblocking(False)
                session = _Session(self._context.wrap_socket(client, server_side=True, do_handshake_on_connect=False))
                self._sessions.add(session)
                self._try(session, session.outer.fileno(), select.EPOLLIN)

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._sweep())
                while True:
                    await self._work_at_once()
                    await self._work_in_batches()
        finally:
            for session in list(self._sessions):
                self._close(session)
            for poller in self._pollers.values():
                poller.close()

    async def _sweep(self) -> None:
        while True:
            await asyncio.sleep(_SWEEP_S)
            now, self._served = time.monotonic(), 0
            for session in [each for each in self._sessions if 0 < each.deadline < now]:
                self._close(session)

    async def _work_at_once(self) -> None:
        """Until it is busy. To watch a poller, the kernel walks through all its sockets, so that is done rarely."""
        loop, busy = asyncio.get_running_loop(), asyncio.Event()

        def work() -> None:
            self._turn()
            if self._served > _BUSY_PER_S and len(self._sessions) >= _CROWD:
                busy.set()

        for poller in self._pollers.values():
            loop.add_reader(poller.fileno(), work)
        try:
            await busy.wait()
        finally:
            for poller in self._pollers.values():
                loop.remove_reader(poller.fileno())

    async def _work_in_batches(self) -> None:
        idle_at = time.monotonic() + 2 * _SWEEP_S
        while (now := time.monotonic()) < idle_at:
            await asyncio.sleep(0 if self._turn() else _GATHER_S)
            if self._served > _BUSY_PER_S // 2:
                idle_at = now + 2 * _SWEEP_S

    def _turn(self) -> bool:
        """Returns whether work may be left."""
        began = time.monotonic()
        senders_left = self._serve_some(Rank.SENDER)
        until = 2 * time.monotonic() - began
        while (others_left := self._serve_some(Rank.OTHER)) and time.monotonic() < until:
            pass
        return senders_left or others_left

    def _serve_some(self, rank: Rank) -> bool:
        ready = self._pollers[rank].poll(0, _IN_TURN[rank])
        self._served += len(ready)
        for descriptor, events in ready:
            if session := self._by_descriptor.get(descriptor):
                self._try(session, descriptor, events)
        return len(ready) == _IN_TURN[rank]

    def _try(self, session: _Session, descriptor: int, events: int) -> None:
        try:
            self._serve(session, descriptor, events)
        except OSError:
            self._close(session)

    def _serve(self, session: _Session, descriptor: int, events: int) -> None:
        if (inner := session.inner) is None:
            self._greet(session)
            return
        from_client, blocked = descriptor != inner.fileno(), bool(session.inward or session.outward)
        if session.stage is Stage.ENDED:
            with contextlib.suppress(BlockingIOError):
                if not (from_client and os.read(descriptor, _READ_BYTES)):
                    self._close(session)
            return
        if events & ~select.EPOLLIN:
            self._write_inward(session, inner)
            self._write_outward(session)
        if events != select.EPOLLOUT:
            if from_client and not session.inward:
                self._read_client(session, inner)
            elif not from_client and not session.outward:
                self._read_server(session, inner)
        if session.stage is Stage.OPEN and (blocked or session.inward or session.outward):
            self._follow(session, inner)

    def _greet(self, session: _Session) -> None:
        try:
            session.outer.do_handshake()
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as wait:
            wanted = select.EPOLLIN if isinstance(wait, ssl.SSLWantReadError) else select.EPOLLOUT
            self._watch(session, {session.outer.fileno(): wanted})
            return
        address = session.outer.getpeername()[0].encode()
        session.inner, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        with theirs:
            session.inner.bind(b"%b%b %b" % (_NAMED, secrets.token_hex(8).encode(), address))
            if not self._deliver(theirs):
                raise ConnectionRefusedError
        session.stage = Stage.OPEN
        self._follow(session, session.inner)

    def _read_client(self, session: _Session, inner: socket.socket) -> None:
        """OpenSSL reads one record at a time, so whatever is left shows in the socket."""
        records: list[bytes] = []
        with contextlib.suppress(*_NO_INPUT):
            while not records or (len(records[-1]) == _RECORD_BYTES and len(records) < _READ_BYTES // _RECORD_BYTES):
                records.append(session.outer.recv(_RECORD_BYTES))
        session.inward = data = b"".join(records)
        if data.startswith((b"POST /v1/events", b"GET ")):
            self._rank(session, Rank.OTHER if data.startswith(b"GET ") else Rank.SENDER)
        if records and not data:
            raise ConnectionResetError
        self._write_inward(session, inner)

    def _read_server(self, session: _Session, inner: socket.socket) -> None:
        try:
            session.outward = inner.recv(_READ_BYTES // 4)
        except BlockingIOError:
            return
        if session.outward:
            self._write_outward(session)
            return
        with contextlib.suppress(ssl.SSLError):  # It sends the closing alert, and then fails to read the client's.
            session.outer.unwrap()
        session.outer.shutdown(socket.SHUT_WR)
        session.stage, session.deadline = Stage.ENDED, 0.0
        self._watch(session, {session.outer.fileno(): select.EPOLLIN, inner.fileno(): select.EPOLLHUP})

    def _write_inward(self, session: _Session, inner: socket.socket) -> None:
        try:
            if session.inward:
                session.inward = session.inward[inner.send(session.inward) :]
        except BlockingIOError:
            pass
        except BrokenPipeError:  # The server has closed, and its last answer may still be unread.
            session.inward = b""

    def _write_outward(self, session: _Session) -> None:
        try:
            while session.outward:
                session.outward = session.outward[session.outer.send(session.outward) :]
                session.deadline = 0.0
        except _NO_INPUT:
            session.deadline = session.deadline or time.monotonic() + 2 * limits.STALLED_READER_S

    def _follow(self, session: _Session, inner: socket.socket) -> None:
        """Waits to write what is held, or else to read."""
        outer_events = (0 if session.inward else select.EPOLLIN) | (select.EPOLLOUT if session.outward else 0)
        inner_events = (0 if session.outward else select.EPOLLIN) | (select.EPOLLOUT if session.inward else 0)
        wanted = {session.outer.fileno(): outer_events, inner.fileno(): inner_events}
        session.deadline = session.deadline if session.outward else 0.0
        self._watch(session, {descriptor: events for descriptor, events in wanted.items() if events})

    def _rank(self, session: _Session, rank: Rank) -> None:
        if rank is not session.rank:
            watched = dict(session.watched)
            self._watch(session, {})
            session.rank = rank
            self._watch(session, watched)

    def _watch(self, session: _Session, wanted: dict[int, int]) -> None:
        """Each step is noted as it succeeds, so that a session can be closed after the kernel has refused one."""
        poller, watched = self._pollers[session.rank], session.watched
        for descriptor in watched.keys() - wanted.keys():
            poller.unregister(descriptor)
            del self._by_descriptor[descriptor], watched[descriptor]
        for descriptor, events in wanted.items():
            if events != watched.get(descriptor):
                (poller.modify if descriptor in watched else poller.register)(descriptor, events)
                self._by_descriptor[descriptor], watched[descriptor] = session, events

    def _close(self, session: _Session) -> None:
        self._watch(session, {})
        self._sessions.discard(session)
        session.outer.close()
        if session.inner is not None:
            session.inner.close()
