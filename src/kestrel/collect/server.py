"""The collector's HTTP/1.1 server. llhttp parses the requests, and this file limits their size, time and number."""

import asyncio
import socket
import ssl
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from contextlib import suppress
from email.utils import formatdate
from http import HTTPStatus
from typing import cast
from weakref import WeakKeyDictionary

import httptools

from kestrel.collect.hits import Answer, Request, text_answer
from kestrel.http.handshakes import Handshakes
from kestrel.http.tls import READ_BYTES, Session
from kestrel.limits import KIB, MIB

HEAD_BYTES, HEAD_LINES = 32 * KIB, 200
BODY_BYTES = 64 * KIB
"""What `sendBeacon` can send. Bodies are read and dropped."""
REQUEST_S = 10.0
"""For a new connection's handshake and first request, and for each later request from its first byte."""
IDLE_S = 75.0
"""Longer than the 60 s for which load balancers keep a connection."""
PIPELINED = 64
"""A connection is not read while this many of its requests wait for their answers."""
CONNECTIONS = 16_000
BACKLOG_BYTES = 32 * MIB
"""Of all connections' unfinished requests and unread answers. Beyond it, those that have had some for longest end."""
_SLICE_BYTES = 2 * KIB
"""The parser is fed this much at a time, and limits are checked in between."""
_ACCEPTS_IN_A_ROW = 64
_HANDSHAKES_SHARE = 0.9
"""Of the loop's time. Most visitors come for one hit, so handshakes are most of a collector's work."""
_PIPELINES_S = 0.002
"""Of each turn of the loop, all pipelined requests together get this long."""
_LINE_BYTES = 100
"""About what Python adds to each line of a head."""
_NOTHING = memoryview(b"")
_STATUS_LINES = {each.value: f"HTTP/1.1 {each.value} {each.phrase}\r\n".encode() for each in HTTPStatus}
_COMMON = b"Cache-Control: no-store\r\nAccess-Control-Allow-Origin: *\r\nCross-Origin-Resource-Policy: cross-origin\r\n"


class Exchange:
    """One request's place in its connection's order of answers."""

    __slots__ = ("_connection", "_headers", "_is_head", "response")

    def __init__(self, connection: "Connection", is_head: bool, headers: bytes) -> None:
        self._connection, self._is_head, self._headers = connection, is_head, headers
        self.response = b""

    def answer(self, answer: Answer) -> None:
        status, headers, body = answer
        length = b"" if status == 204 else b"Content-Length: %d\r\n" % len(body)
        parts = _STATUS_LINES[status], self._connection.server.headers, self._headers, headers, length, b"\r\n"
        self.response = b"".join(parts) + (b"" if self._is_head else body)
        self._connection.advance()


class Connection(asyncio.Protocol):
    def __init__(self, server: "Server", client: socket.socket, peer: str, tls: Session | None, first: bytes) -> None:
        """`first` is what came behind the handshake."""
        self.server, self._socket, self._peer, self._tls = server, client, peer, tls
        self.deadline = server.now + REQUEST_S
        self._parser: httptools.HttpRequestParser | None = httptools.HttpRequestParser(self)
        """None once no more requests are taken."""
        self._transport: asyncio.Transport | None = None
        self._exchanges: deque[Exchange] = deque()
        self._unhandled: deque[tuple[Request, Exchange]] = deque()
        self._has_turn = True
        """A read's first request is handled at once. Those behind it take turns with other connections'."""
        self._unread, self._lines = memoryview(first), 0
        self._read_bytes = len(first)
        """Of the read that `_unread` is the rest of, and keeps in memory."""
        self._target, self._head_bytes = b"", 0
        self._headers: dict[bytes, bytes] = {}
        self._room, self._is_in_body = HEAD_BYTES, False
        self._is_between_requests = self._is_advancing = self._is_paused = self._is_blocked = self._has_ended = False

    @property
    def is_waiting_for_answer(self) -> bool:
        return bool(self._exchanges)

    def finish(self) -> None:
        self._parser = None
        while self._unhandled:
            self.server.handle(*self._unhandled.popleft())
        self.advance()

    def take_turn(self) -> None:
        self._has_turn = True
        self.advance()

    def drop(self) -> None:
        self.server.forget(self)
        if self._transport:
            self._transport.abort()
        else:
            with suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(16 * KIB)
        self.advance()

    def connection_lost(self, exc: Exception | None) -> None:
        self._parser = None
        self.server.forget(self)

    def data_received(self, data: bytes) -> None:
        if tls := self._tls:
            try:
                data = b"".join(tls.decrypt(data[at : at + READ_BYTES]) for at in range(0, len(data), READ_BYTES))
            except OSError:
                self.drop()
                return
        if self._parser:
            self._unread = memoryview(bytes(self._unread) + data if self._unread else data)
            self._read_bytes = len(self._unread)
            self._has_turn |= not self._unhandled
            self.advance()

    def eof_received(self) -> bool:
        """A client may close its half and still read the answers."""
        self._has_ended = True
        self.advance()
        return True

    def pause_writing(self) -> None:
        self._is_blocked = True

    def resume_writing(self) -> None:
        self._is_blocked = False
        self.advance()

    def advance(self) -> None:
        """Sends the answers that are ready, in order, and parses what there is room for."""
        if self._is_advancing or (transport := self._transport) is None:
            return
        self._is_advancing, exchanges = True, self._exchanges
        while not transport.is_closing():
            if exchanges and exchanges[0].response:
                response = exchanges.popleft().response
                transport.write(self._tls.encrypt(response) if self._tls else response)
            elif self._unhandled and self._has_turn:
                self._has_turn = False
                self.server.handle(*self._unhandled.popleft())
            elif self._parser and self._unread and self._has_room():
                self._parse_slice(self._parser)
            else:
                if self._unhandled:
                    self.server.await_turn(self)
                self._pace(transport)
                break
        self._is_advancing = False

    def _has_room(self) -> bool:
        return len(self._exchanges) < PIPELINED and not (self._unhandled or self._is_blocked)

    def _pace(self, transport: asyncio.Transport) -> None:
        held = self._read_bytes * bool(self._unread) + self._head_bytes + transport.get_write_buffer_size()
        self.server.note_backlog(self, held)
        if transport.is_closing():
            return
        if self._parser is None or (self._has_ended and not self._unread):
            if not self._exchanges:
                if self._tls and not transport.get_write_buffer_size():  # The closing alert must not pass an answer.
                    self._tls.end()
                transport.close()
        elif self._is_paused != bool(self._unread) and not self._has_ended:
            self._is_paused = not self._is_paused
            transport.pause_reading() if self._is_paused else transport.resume_reading()

    def _parse_slice(self, parser: httptools.HttpRequestParser) -> None:
        data, self._unread = self._unread[:_SLICE_BYTES], self._unread[_SLICE_BYTES:] or _NOTHING
        self._room -= len(data)
        try:
            parser.feed_data(data)
        except httptools.HttpParserUpgrade:
            pass  # Its request has been taken as the connection's last.
        except httptools.HttpParserError:
            self._refuse(400, "this is not HTTP/1.1")
        if self._room < 0:
            self._refuse(413 if self._is_in_body else 431, "the request is too large")

    def _refuse(self, status: int, text: str) -> None:
        if self._parser:
            self._parser = None
            self._exchanges.append(exchange := Exchange(self, False, b"Connection: close\r\n"))
            exchange.answer(text_answer(status, text))

    def on_message_begin(self) -> None:
        if self._is_between_requests:
            self._is_between_requests, self.deadline = False, self.server.now + REQUEST_S

    def on_url(self, part: bytes) -> None:
        self._target += part
        self._head_bytes += len(part)

    def on_header(self, name: bytes, value: bytes) -> None:
        self._lines += 1
        if self._lines > HEAD_LINES:
            self._refuse(431, "the request has too many lines")
            return
        if self._is_in_body:
            return  # A trailer. A proxy passes it on unchecked, so it could name any address: RFC 9110, 6.5.1.
        name, self._head_bytes = name.lower(), self._head_bytes + len(name) + len(value) + _LINE_BYTES
        self._headers[name] = self._headers[name] + b"," + value if name in self._headers else value

    def on_headers_complete(self) -> None:
        self._room, self._is_in_body = BODY_BYTES + 2 * _SLICE_BYTES, True  # Chunks' framing needs room too.

    def on_message_complete(self) -> None:
        if (parser := self._parser) is None:
            return
        request = Request(parser.get_method(), self._target, self._headers, self._peer)
        self._target, self._headers, self._head_bytes, self._lines = b"", {}, 0, 0
        self._room, self._is_in_body = HEAD_BYTES, False
        self._is_between_requests, self.deadline = True, self.server.now + IDLE_S
        self.server.note_use(self)
        if not parser.should_keep_alive() or parser.should_upgrade() or parser.get_http_version() != "1.1":
            self._parser = None
        exchange = Exchange(self, request.method == b"HEAD", b"" if self._parser else b"Connection: close\r\n")
        self._unhandled.append((request, exchange))
        self._exchanges.append(exchange)


class Server:
    def __init__(
        self,
        listener: socket.socket,
        tls: ssl.SSLContext | None,
        handle: Callable[[Request, Exchange], None],
        most_connections: int = CONNECTIONS,
    ) -> None:
        """`handle` answers each exchange, at once or later."""
        self.handle = handle
        self._handshakes: list[Handshakes] = []
        """Under each certificate that still has some. The last is the current one."""
        self._peers = WeakKeyDictionary[socket.socket, str]()
        """As `accept` gave them. A socket that has been reset no longer knows, but may still hold a hit."""
        self.use(tls)
        self._listener, self._most_connections = listener, most_connections
        self._connections: OrderedDict[Connection, None] = OrderedDict()
        """The one whose last request is oldest comes first."""
        self._pipelines: OrderedDict[Connection, None] = OrderedDict()
        """Those with a request that waits for its turn."""
        self._is_serving = False
        self._backlogs: dict[Connection, int] = {}
        self._backlog_bytes = 0
        self._opening: set[asyncio.Task[None]] = set()
        self._read_clocks()

    def use(self, tls: ssl.SSLContext | None) -> None:
        """For new connections."""
        if tls:
            self._handshakes.append(Handshakes(tls, self._adopt, lambda: False, REQUEST_S, _HANDSHAKES_SHARE))

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        self._listener.setblocking(False)
        try:
            while True:
                loop.add_reader(self._listener.fileno(), self._accept)
                await asyncio.sleep(1)
                self._read_clocks()
                for handshakes in self._handshakes:
                    handshakes.drop_overdue(self.now)
                self._handshakes[:-1] = filter(len, self._handshakes[:-1])
                for connection in [each for each in self._connections if each.deadline < self.now]:
                    if not connection.is_waiting_for_answer:
                        connection.drop()
        finally:
            loop.remove_reader(self._listener.fileno())
            for handshakes in self._handshakes:
                handshakes.close()

    def close(self) -> None:
        """Takes no more requests. Each connection ends once it has its answers."""
        for connection in [*self._connections]:
            connection.finish()

    def note_use(self, connection: Connection) -> None:
        if connection in self._connections:
            self._connections.move_to_end(connection)

    def forget(self, connection: Connection) -> None:
        self._connections.pop(connection, None)
        self._backlog_bytes -= self._backlogs.pop(connection, 0)

    def note_backlog(self, connection: Connection, size: int) -> None:
        if not size or connection not in self._connections:
            self._backlog_bytes -= self._backlogs.pop(connection, 0)
            return
        self._backlog_bytes += size - self._backlogs.get(connection, 0)
        self._backlogs[connection] = size
        while self._backlog_bytes > BACKLOG_BYTES:
            next(iter(self._backlogs)).drop()

    def await_turn(self, connection: Connection) -> None:
        self._pipelines[connection] = None
        self._plan_pipelines()

    def _plan_pipelines(self) -> None:
        if self._pipelines and not self._is_serving:
            self._is_serving = True
            asyncio.get_running_loop().call_soon(self._serve_pipelines)

    def _serve_pipelines(self) -> None:
        until = time.monotonic() + _PIPELINES_S
        try:
            while self._pipelines and time.monotonic() < until:
                self._pipelines.popitem(last=False)[0].take_turn()
        finally:
            self._is_serving = False
            self._plan_pipelines()

    def _read_clocks(self) -> None:
        self.now = time.monotonic()
        self.headers = b"Date: %b\r\n%b" % (formatdate(usegmt=True).encode(), _COMMON)

    def _accept(self) -> None:
        """At the limit, the quietest connection makes room, so that idle ones can't lock visitors out."""
        for _ in range(_ACCEPTS_IN_A_ROW):
            try:
                client, (peer, *_rest) = self._listener.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError:  # The system is out of descriptors or memory. `run` tries again within a second.
                asyncio.get_running_loop().remove_reader(self._listener.fileno())
                return
            if len(self._connections) + (shaking := sum(map(len, self._handshakes))) >= self._most_connections:
                if shaking > len(self._connections):
                    next(filter(len, self._handshakes)).drop_oldest()
                else:
                    next(iter(self._connections)).drop()
            self._peers[client] = peer.removeprefix("::ffff:") if "." in peer else peer
            self._handshakes[-1].add(client) if self._handshakes else self._adopt(client, b"", None)

    def _adopt(self, client: socket.socket, first: bytes, tls: Session | None) -> None:
        connection = Connection(self, client, self._peers.pop(client), tls, first)
        self._connections[connection] = None
        self._opening.add(task := asyncio.create_task(self._open(connection, client)))
        task.add_done_callback(self._opening.discard)

    async def _open(self, connection: Connection, client: socket.socket) -> None:
        try:
            await asyncio.get_running_loop().connect_accepted_socket(lambda: connection, client)
        except OSError:
            connection.connection_lost(None)
            client.close()
