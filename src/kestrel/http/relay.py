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
from collections import deque
from collections.abc import Callable
from enum import Enum, IntEnum, auto
from functools import partial

from kestrel import limits
from kestrel.http import delays
from kestrel.http.arrivals import arrivals_on_running_loop
from kestrel.http.preconditions import ABANDONED_S, DATED_BYTES, STALLED_S
from kestrel.http.sockets import has_hung_up, unread_bytes, waited_s
from kestrel.times import until_tick

_RECORD_BYTES = 16 * limits.KIB
_READ_BYTES = 256 * limits.KIB
_SWEEP_S = 1.0
_LOOK_EVERY_S = 0.1
"""Even when idle, since a wait is reckoned from the last look."""
_FINISHING_S = 0.02
"""While new clients wait, those that have begun get this much more of each turn, or none would finish in time."""
_SEAM_BYTES = 1024
"""Enough for a write's first line, which may span two reads."""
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
    __slots__ = (
        "backlog", "deadline", "drained_at", "inner", "inward", "is_dated", "is_writing", "outer", "outward", "rank",
        "stage", "watched",
    )  # fmt: skip

    def __init__(self, outer: ssl.SSLSocket) -> None:
        self.outer, self.stage, self.rank = outer, Stage.HANDSHAKE, Rank.OTHER
        self.inner: socket.socket | None = None
        self.inward = self.outward = b""
        """What has been read and not yet written. Nothing more is read meanwhile."""
        self.deadline = time.monotonic() + limits.SLOW_REQUEST_S
        self.watched: dict[int, int] = {}
        self.drained_at = time.monotonic()
        """When it last had no output to pass on."""
        self.is_dated = self.is_writing = False
        self.backlog: bytes | None = None
        """The end of the last input, if that came too late for a write and more may lie behind it."""


class _Lane:
    """The sessions of one rank, served in rounds. What a round serves was not ready when the one before began."""

    def __init__(self) -> None:
        self.poller = select.epoll()
        self.round: deque[tuple[_Session, int, int]] = deque()
        self.since = self._began = time.monotonic()

    def begin_round(self, sessions: dict[int, _Session]) -> None:
        self.since, self._began = self._began, time.monotonic()
        ready = self.poller.poll(0, len(sessions) + 1)
        self.round.extend((sessions[descriptor], descriptor, events) for descriptor, events in ready)


class Relay:
    """`deliver` takes over the other end of each local socket, and returns False if it has no room."""

    def __init__(self, context: ssl.SSLContext, deliver: Callable[[socket.socket], bool]) -> None:
        self._context, self._deliver = context, deliver
        self._lanes = {rank: _Lane() for rank in Rank}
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
            self._arrivals.add(partial(self._begin, client), True, waited_s(client), address_of(client))

    def _begin(self, client: socket.socket, _: bool) -> None:
        """A refusal would cost a handshake too, so only a client that has left is turned away."""
        with client, contextlib.suppress(OSError):
            if not has_hung_up(client):
                client.setblocking(False)
                session = _Session(self._context.wrap_socket(client, server_side=True, do_handshake_on_connect=False))
                self._sessions.add(session)
                self._try(session, session.outer.fileno(), select.EPOLLIN, time.monotonic())

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._sweep())
                tasks.create_task(self._keep_looking())
                while True:
                    await self._work_at_once()
                    await self._work_in_batches()
        finally:
            for session in list(self._sessions):
                self._close(session)
            for lane in self._lanes.values():
                lane.poller.close()

    async def _keep_looking(self) -> None:
        while True:
            await asyncio.sleep(until_tick(_LOOK_EVERY_S))
            self._turn()

    async def _sweep(self) -> None:
        while True:
            await asyncio.sleep(_SWEEP_S)
            now, self._served = time.monotonic(), 0
            for session in [each for each in self._sessions if each.deadline]:
                if session.outward:  # The kernel has room well before it says so, and the server must see progress.
                    self._try(session, session.outer.fileno(), select.EPOLLOUT, now)
                if 0 < session.deadline < now and session in self._sessions:
                    self._close(session)

    async def _work_at_once(self) -> None:
        """Until it is busy. To watch a poller, the kernel walks through all its sockets, so that is done rarely."""
        loop, busy = asyncio.get_running_loop(), asyncio.Event()

        def work() -> None:
            self._turn()
            if self._served > _BUSY_PER_S and len(self._sessions) >= _CROWD:
                busy.set()

        for lane in self._lanes.values():
            loop.add_reader(lane.poller.fileno(), work)
        try:
            await busy.wait()
        finally:
            for lane in self._lanes.values():
                loop.remove_reader(lane.poller.fileno())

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
        until = 2 * time.monotonic() - began + (_FINISHING_S if self._arrivals else 0)
        while (others_left := self._serve_some(Rank.OTHER)) and time.monotonic() < until:
            pass
        return senders_left or others_left

    def _serve_some(self, rank: Rank) -> bool:
        lane = self._lanes[rank]
        if not lane.round:
            lane.begin_round(self._by_descriptor)
        self._served += (count := min(len(lane.round), _IN_TURN[rank]))
        for _ in range(count):
            session, descriptor, events = lane.round.popleft()
            if descriptor in session.watched:
                self._try(session, descriptor, events, lane.since)
        return count == _IN_TURN[rank]

    def _try(self, session: _Session, descriptor: int, events: int, since: float) -> None:
        """What it has to read has waited since then at most."""
        try:
            self._serve(session, descriptor, events, since)
        except OSError:
            self._close(session)

    def _serve(self, session: _Session, descriptor: int, events: int, since: float) -> None:
        if (inner := session.inner) is None:
            self._greet(session)
            if session.inner is not None:  # A request may have waited behind the handshake's end.
                self._serve(session, descriptor, select.EPOLLIN, since)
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
                self._read_client(session, inner, since)
            elif not from_client and not session.outward:
                self._read_server(session, inner, since)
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

    def _read_client(self, session: _Session, inner: socket.socket, since: float) -> None:
        """OpenSSL reads one record at a time, so whatever is left shows in the socket."""
        records: list[bytes] = []
        _read_records(session.outer, records, _RECORD_BYTES)
        waited = time.monotonic() - since
        if records and not records[0].startswith(delays.HARMLESS):
            session.is_writing = session.is_writing or delays.begins_write(records[0])
        elif records:
            session.is_writing = False
        is_late = waited >= STALLED_S or (waited >= ABANDONED_S and _may_have_left(session, records))
        if is_late or session.backlog is not None:
            _check_late_input(session, records)
        session.inward = data = b"".join(records)
        if data.startswith(delays.HARMLESS):
            self._rank(session, Rank.OTHER if data.startswith(b"GET ") else Rank.SENDER)
            session.is_dated = data.startswith(delays.DATED_READS)
        if records and not data:
            raise ConnectionResetError
        self._write_inward(session, inner)

    def _read_server(self, session: _Session, inner: socket.socket, since: float) -> None:
        began, since = time.monotonic(), max(since, session.drained_at)
        size = _READ_BYTES if began - since > delays.TRANSIT_S else _READ_BYTES // 4  # All that the socket holds.
        try:
            session.outward = inner.recv(size)
        except BlockingIOError:
            return
        if len(session.outward) < size:
            session.drained_at = began
        waited = time.monotonic() - since
        if waited > delays.TRANSIT_S and delays.has_gone_stale(session.outward, waited, session.is_dated):
            raise TimeoutError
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
        poller, watched = self._lanes[session.rank].poller, session.watched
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


def _read_records(outer: ssl.SSLSocket, records: list[bytes], least_bytes: int) -> bool:
    """Adds records until one is shorter than that. Returns whether it has read all there is."""
    try:
        while not records or (len(records[-1]) >= least_bytes and len(records) < _READ_BYTES // _RECORD_BYTES):
            records.append(outer.recv(_RECORD_BYTES))
    except _NO_INPUT:
        return True
    return not records[-1]


def _may_have_left(session: _Session, records: list[bytes]) -> bool:
    """A client's close can't pass a body that has filled the socket."""
    size = unread_bytes(session.outer) + sum(map(len, records))
    return has_hung_up(session.outer) or (session.is_writing and size > DATED_BYTES)


def _check_late_input(session: _Session, records: list[bytes]) -> None:
    """Reads on, and raises if it may hold a write. The server would take that for new, and undo a later one."""
    is_all = _read_records(session.outer, records, 1)
    data = (session.backlog or b"") + b"".join(records)
    if data and delays.may_hold_write(data, session.backlog is None):
        raise TimeoutError
    session.backlog = None if is_all else data[-_SEAM_BYTES:]
