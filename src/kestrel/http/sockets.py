"""Clients' sockets, which are read and answered many at a time, in one native pass each.

An asyncio transport costs more to set up than a request does to serve, and wakes the process for each request. Here
a request stays in the kernel until its socket's batch is read. See `journal/storm-of-readers.md`.
"""

import asyncio
import contextlib
import fcntl
import math
import resource
import secrets
import select
import socket
import sys
import termios
import time
from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate, takewhile
from typing import Any, NamedTuple, Protocol

from kestrel import limits, metrics
from kestrel.http import _sockets, frames
from kestrel.http.arrivals import Arrivals
from kestrel.http.beside import LEAST_SOCKETS, Beside, SpareCores
from kestrel.http.messages import Response
from kestrel.http.tls import Session
from kestrel.http.wire import Wire
from kestrel.times import uptime

LINGER_S = 5.0
"""Closing a socket that has unread input resets it, and the client may lose the answer. So input is drained first."""
_NAMED = b"\0kestrel "
_ENCRYPTED_BYTES = 256 * limits.KIB
"""At once. Longer output is encrypted as the client takes it."""
_EVENTS = select.EPOLLIN | select.EPOLLRDHUP | select.EPOLLET
_READ_COST_BYTES = 2 * limits.KIB
"""What a read takes of a pass's `most_bytes`, besides its size."""
_JOINED_BYTES = 64 * limits.KIB
_FLUSHED_BYTES = 4 * limits.MIB
"""In one iteration of the loop, however fast the client reads."""


def usable_descriptors(for_refusals: bool = False) -> int:
    """Clients may have so many, and the rest are kept for files and peers. Refusals may borrow a quarter of those."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    reserved = min(limits.RESERVED_DESCRIPTORS, most // 4)
    return most - reserved + (reserved // 4 if for_refusals else 0)


def local_pair(client: socket.socket) -> tuple[socket.socket, socket.socket]:
    """Two connected sockets, of which the second stands for the client: `address_of` gives the same for both."""
    ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    try:
        ours.bind(b"%b%b %b" % (_NAMED, secrets.token_hex(8).encode(), address_of(client).encode()))
    except OSError:
        ours.close()
        theirs.close()
        raise
    return ours, theirs


def address_of(client: socket.socket) -> str:
    try:
        peer = client.getpeername()
    except OSError:
        return ""
    if isinstance(peer, bytes):
        return peer.rpartition(b" ")[2].decode() if peer.startswith(_NAMED) else ""
    return str(peer[0]) if isinstance(peer, tuple) else ""


def waited_s(raw: socket.socket) -> float:
    """Since its last input reached the kernel, so also before this process had it. 0 for a relay's local socket."""
    return int.from_bytes(_tcp_info(raw)[52:], sys.byteorder) / 1000  # tcpi_last_data_recv


def has_hung_up(raw: socket.socket) -> bool:
    return not _tcp_info(raw).startswith(b"\1")  # tcpi_state is ESTABLISHED


def unread_bytes(raw: socket.socket) -> int:
    return int.from_bytes(fcntl.ioctl(raw, termios.FIONREAD, bytes(4)), sys.byteorder)


def _tcp_info(raw: socket.socket) -> bytes:
    try:
        return raw.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56)
    except OSError:
        return b""


def with_room(clients: Sequence["Socket"]) -> set[int]:
    """The descriptors of those whose kernel would take a write now, or at least its beginning."""
    poller = select.poll()
    for client in clients:
        if client.descriptor >= 0:
            poller.register(client.descriptor, select.POLLOUT)
    return {descriptor for descriptor, _ in poller.poll(0)}


class Socket(_sockets.Socket):
    """Writes at once what the kernel takes, and keeps the rest. A subclass supplies the three `on_` methods."""

    # A pass over many streams reads these. In the dictionary, each would be another cache miss.
    __slots__ = ("__dict__", "__weakref__", "queued", "relayed_bytes", "shared_name", "unsent_bytes")

    def __init__(self, raw: socket.socket, tls: Session | None = None, is_relayed: bool = False) -> None:
        self.raw, self.descriptor, self.tls, self.is_relayed = raw, raw.fileno(), tls, is_relayed
        self.unsent_bytes = 0
        self.shared_name, self.relayed_bytes = b"", 0
        """For an `Outbox`: its name if that may take output, and how much this socket has taken."""
        self.queued: frames.Message | None = None
        """What waits in the outbox."""
        self._unsent: list[tuple[memoryview, float]] = []
        """Each with its `fresh_until`. Its age is raised, and it is encrypted, only once the kernel has room."""
        self._is_encrypted = False
        """Whether the first of `_unsent` is. The others never are."""
        self._reader: Poller | None = None

    @property
    def closed(self) -> bool:
        return self.descriptor < 0

    def untaken_bytes(self) -> int:
        """With those in the kernel, which has room for more only after most of them have gone."""
        if not self.unsent_bytes or self.closed:
            return 0
        return self.unsent_bytes + int.from_bytes(fcntl.ioctl(self.raw, termios.TIOCOUTQ, bytes(4)), sys.byteorder)

    def has_room(self) -> bool:
        return bool(with_room([self]))

    def waited_s(self) -> float:
        return waited_s(self.raw)

    def read_with(self, batch: "Poller | None") -> None:
        """None pauses reading, as does a closed batch. Raises `OSError` if the kernel is short of memory."""
        if batch is not None and batch.poller.closed:
            batch = None
        if batch is not self._reader:
            if self._reader is not None:
                del self._reader.sockets[self.descriptor]
                if not self._reader.poller.closed:
                    self._reader.poller.unregister(self.descriptor)
            self._reader = None
            if batch is not None:
                batch.poller.register(self.descriptor, _EVENTS)
                self._reader, batch.sockets[self.descriptor] = batch, self
        elif batch is not None and self.unsettled:
            batch.poller.modify(self.descriptor, _EVENTS)  # This reports the input that is there already.
        self.unsettled = False

    def write(self, data: bytes, fresh_until: float = math.inf) -> None:
        """`fresh_until` is the `uptime` at which counts that it calls fresh become stale."""
        if self.is_relayed:
            data, fresh_until = self._begin_frame(len(data), fresh_until) + data, math.inf
        if self._unsent:
            self.keep([data], fresh_until)
        elif self.tls is None:
            if (sent := self.send(data)) < len(data):
                self.keep([memoryview(data)[sent:]], math.inf if sent else fresh_until)
        elif len(data) > _ENCRYPTED_BYTES or (fresh_until < math.inf and not self.has_room()):
            self.keep([data], fresh_until)
        elif (sent := self.send(data := self.tls.encrypt(data))) < len(data):
            self.keep_rest(memoryview(data)[sent:])

    def write_pieces(self, pieces: Sequence[bytes], fresh_until: float = math.inf) -> None:
        """Large ones are not copied. Those before them go at once, since they may state an age."""
        count = sum(1 for _ in takewhile(_JOINED_BYTES.__ge__, accumulate(map(len, pieces))))
        if count:
            self.write(b"".join(pieces[:count]), fresh_until)
        if large := pieces[count:]:
            fresh_until = math.inf if count else fresh_until
            if self.is_relayed:
                large, fresh_until = [self._begin_frame(sum(map(len, large)), fresh_until), *large], math.inf
            self.keep(large, fresh_until)

    def _begin_frame(self, size: int, fresh_until: float) -> bytes:
        """A frame that still waits in the outbox goes first, and this way."""
        opening = (self.queued.frame() if self.queued else b"") + frames.header(size, fresh_until)
        self.queued = None
        self.relayed_bytes += len(opening) + size
        return opening

    def keep_rest(self, rest: bytes | memoryview) -> None:
        """Of what `send` was given. Under TLS, that is encrypted already."""
        self._is_encrypted = True
        self.keep([rest])

    def take_unsent(self) -> bytes:
        """Returns what the kernel has not taken, which will then not be sent."""
        unsent = b"".join([piece for piece, _ in self._unsent])
        self._drop_unsent()
        return unsent

    def end_output(self) -> None:
        if self.tls is not None:
            self.tls.end()
        with contextlib.suppress(OSError):
            self.raw.shutdown(socket.SHUT_WR)

    def close(self) -> None:
        """Drops what is unsent."""
        if not self.closed:
            self.release()
            self.raw.close()

    def abort(self, cause: str) -> None:
        metrics.DROPPED_CONNECTIONS.labels(cause).inc()
        self.close()

    def release(self) -> None:
        """As `close`, but the socket and its session stay open for whoever has taken them."""
        self.reclaim()
        self.read_with(None)
        self._drop_unsent()
        self.descriptor, self.unsettled, self.tls = -1, True, None
        asyncio.get_running_loop().call_soon(self.on_closed)

    def _drop_unsent(self) -> None:
        if self._unsent:
            asyncio.get_running_loop().remove_writer(self.descriptor)
        self.unsent_bytes, self._unsent = 0, []

    def keep(self, pieces: Sequence[bytes | memoryview], fresh_until: float = math.inf) -> None:
        """Sends them when the kernel has room. Only the first may state an age."""
        if not self.closed:
            was_clear = not self._unsent
            self._unsent += [(memoryview(piece), math.inf if at else fresh_until) for at, piece in enumerate(pieces)]
            self.unsent_bytes += sum(map(len, pieces))
            if was_clear:
                asyncio.get_running_loop().add_writer(self.descriptor, self._flush)
                self.on_congestion(True)

    def _flush(self) -> None:
        unsent, goal = self._unsent, self.unsent_bytes - _FLUSHED_BYTES
        try:
            while unsent and self.unsent_bytes > goal:
                if (is_dated := unsent[0][1] < math.inf) and not self.has_room():
                    break
                if is_dated or (self.tls is not None and not self._is_encrypted):
                    self._prepare_first()
                first = unsent[0][0]
                sent = self.raw.send(first[:_FLUSHED_BYTES], socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
                self.unsent_bytes -= sent
                self._is_encrypted = is_cut = sent < len(first)
                unsent[:1] = [(first[sent:], math.inf)] if is_cut else []
        except BlockingIOError:
            pass
        except frames.Outdated:
            self.abort("outdated")
            return
        except OSError:
            self.close()
            return
        if not unsent:
            asyncio.get_running_loop().remove_writer(self.descriptor)
            self.on_congestion(False)

    def _prepare_first(self) -> None:
        first, fresh_until = self._unsent[0]
        ready, later = first[:_ENCRYPTED_BYTES], first[_ENCRYPTED_BYTES:]
        if fresh_until < math.inf:
            ready = memoryview(frames.as_of(uptime(), bytes(ready), fresh_until))
        if self.tls is not None:
            ready = memoryview(self.tls.encrypt(ready))
        self._unsent[:1] = [(ready, math.inf), (later, math.inf)] if later else [(ready, math.inf)]
        self.unsent_bytes += len(ready) + len(later) - len(first)
        self._is_encrypted = True

    def on_input(self, data: bytes | None) -> None:
        """Empty at the end of the input, and None after an error. Nothing more is read while it is `waiting`."""
        raise NotImplementedError

    def on_congestion(self, congested: bool) -> None:
        raise NotImplementedError

    def on_closed(self) -> None:
        raise NotImplementedError


class Decoding(NamedTuple):
    """Has a pass decode the bodies that are valid NDJSON while they are in the processor's cache, and drop them."""

    router: Any
    """A `Router` of `counting/decode.py`."""
    zipped: object
    """Sockets of this `form` are left out."""
    room: int
    """It decodes no further body once the sizes, with a fixed cost for each, have reached this."""
    exchanges: list[Any]
    counts: list[int]
    sizes: list[int]
    """The pass appends each such request to these, with its number of events and of bytes."""


class Poller:
    """Sockets that are read together."""

    def __init__(self) -> None:
        self.poller = select.epoll()
        self.sockets: dict[int, Socket] = {}

    def fileno(self) -> int:
        """Readable while any socket has input."""
        return self.poller.fileno()

    def deliver(self, exchanges: list[Any], bodies: list[bytes], most_bytes: int, *decoding: Any) -> bool:
        """Appends the requests that match a template, and gives any other input to its socket's `on_input`.

        Returns whether it stopped early, at about `most_bytes`.
        """
        others: list[tuple[Socket, bytes | None]] = []
        more = _sockets.read_requests(self.fileno(), self.sockets, most_bytes, exchanges, bodies, others, *decoding)
        self._hand_out(others)
        return more

    def _hand_out(self, inputs: list[tuple[Socket, bytes | None]]) -> None:
        for each, data in inputs:
            each.on_input(data)

    def close(self) -> None:
        self.poller.close()


class Host(Protocol):
    """What a batch needs of its server."""

    arrivals: Arrivals
    wire: Wire
    informed_until: float

    def enforce_expiry(self) -> None: ...


class SocketBatch(Poller):
    """One kind of a server's connections: the senders, the pollers, or all others."""

    def __init__(self, server: Host) -> None:
        super().__init__()
        self._server, self._cores = server, SpareCores()
        self._reading, self._answering = Beside[Any](), Beside[tuple[int, bytes | None]]()
        self._recent_reads, self._mean_cost = 0, float(_READ_COST_BYTES)

    def close(self) -> None:
        self._reading.close()
        self._answering.close()
        super().close()

    def read(self, exchanges: list[Any], bodies: list[bytes], most_bytes: int, *decoding: Any) -> bool:
        """As `deliver`, and the parser then gets its turn."""
        self._server.enforce_expiry()
        more = self.deliver(exchanges, bodies, most_bytes, *decoding)
        self._server.arrivals.serve()
        return more

    @property
    def is_reading(self) -> bool:
        return self._reading.is_running

    def read_then(
        self,
        exchanges: list[Any],
        bodies: list[bytes],
        most_bytes: int,
        decoding: Decoding,
        then: Callable[[bool], None],
    ) -> None:
        """As `read`, whose result `then` gets. With cores to spare that is later, and it `is_reading` until then."""

        def end(more: bool) -> None:
            reads = len(exchanges) + len(decoding.sizes)
            self._recent_reads = max(reads, self._recent_reads // 2)
            if reads:
                self._mean_cost = _READ_COST_BYTES + (sum(map(len, bodies)) + sum(decoding.sizes)) / reads
            then(more)

        def end_beside(unread: list[Any]) -> None:
            for connection in unread:
                connection.settle()
            self._hand_out(others)
            self._server.arrivals.serve()
            end(more or bool(unread))

        if self._recent_reads < LEAST_SOCKETS or not self._cores.would_help() or (wake := self._reading.offer()) < 0:
            end(self.read(exchanges, bodies, most_bytes, *decoding))
            return
        self._server.enforce_expiry()
        others: list[tuple[Socket, bytes | None]] = []
        lists, most_sockets = (exchanges, bodies, others), int(most_bytes / self._mean_cost)
        running, more = _sockets.read_beside(
            self.fileno(), self.sockets, most_bytes, *lists, *decoding, wake, most_sockets
        )
        self._reading.follow(running, end_beside)

    def read_polls(self, find: Callable[[bytes], Callable[[Any], None] | None], most_bytes: int) -> int:
        """Starts the polls that have arrived. Returns how many sockets it read."""
        self._server.enforce_expiry()
        arrived: list[tuple[Any, bytes | None]] = []
        _sockets.read_requests(self.fileno(), self.sockets, most_bytes, [], [], arrived)
        is_informed = time.monotonic() < self._server.informed_until
        for connection, data in arrived:
            if is_informed and data and not connection.unsettled and (start := find(data)):
                connection.used = True
                start(connection)
            else:
                connection.on_input(data)
        self._server.arrivals.serve()
        return len(arrived)

    def respond_ok(self, exchanges: list[Any], bodies: list[bytes]) -> None:
        """Answers each with status 200 and this JSON. The exchanges need not be sockets."""
        self._write(exchanges, list(map(self._server.wire.ok, bodies)), lambda index: Response(bodies[index]))

    def respond(self, exchanges: list[Any], responses: list[Response]) -> None:
        """For short responses, many of which are the same object."""
        distinct = {id(response): response for response in responses}
        written = {key: self._server.wire.whole(response, True, False, False) for key, response in distinct.items()}
        self._write(exchanges, [written[id(response)] for response in responses], responses.__getitem__)

    def _write(self, exchanges: list[Any], answers: list[bytes], response_at: Callable[[int], Response]) -> None:
        write_rest = partial(_write_rest, exchanges, response_at)
        is_worthwhile = len(exchanges) >= LEAST_SOCKETS and not self.poller.closed and self._cores.would_help()
        if is_worthwhile and (wake := self._answering.offer()) >= 0:
            running, untried = _sockets.write_beside(exchanges, answers, math.inf, wake)
            self._answering.follow(running, write_rest)
            write_rest(untried)
        else:
            write_rest(_sockets.write_answers(exchanges, answers))


def _write_rest(
    exchanges: list[Any], response_at: Callable[[int], Response], unsent: list[tuple[int, bytes | None]]
) -> None:
    for index, rest in unsent:
        if rest is None:
            exchanges[index].respond(response_at(index))
        else:
            if rest:
                exchanges[index].keep_rest(rest)
            exchanges[index].settle()
