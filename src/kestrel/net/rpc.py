"""Calls and one-way messages between nodes, addressed by name. Messages are msgspec Structs."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Any, TypeVar, overload

from kestrel.errors import Invalid, KestrelError, Overloaded, Unconfirmed, Unreachable
from kestrel.http.tls import Session as TlsSession
from kestrel.keyring import Keyring
from kestrel.net import codec
from kestrel.net.admission import Admission, Unchecked
from kestrel.net.callers import Caller, set_caller
from kestrel.net.connection import Accepted, Connection, Counters, Dialled, Identity
from kestrel.net.dial import dial, only_listens, try_tls
from kestrel.net.encryption import Encryption
from kestrel.net.frames import MESSAGE_BYTES, Frame, Kind, Malformed
from kestrel.net.link import Link
from kestrel.net.session import Session
from kestrel.net.tls import Tls
from kestrel.net.tls_port import TlsPort
from kestrel.topics import topic_of

log = logging.getLogger(__name__)

T = TypeVar("T")

IDLE_S = 60.0
UNPROVEN_CONNECTIONS = 4096
REQUESTS_IN_PROGRESS = 16_384
"""For each connection, as are the bytes."""
REQUEST_BYTES_IN_PROGRESS = 256 * 1024 * 1024


class _Loopback:
    """A node's session with itself."""

    closed = False

    def __init__(self, name: str, notify: Callable[[int, Session, object], None]) -> None:
        self.peer, self._notify = name, notify

    def send(self, message: object) -> None:
        asyncio.get_running_loop().call_soon(self._notify, topic_of(type(message)), self, message)


class Network:
    def __init__(
        self,
        name: str,
        secrets: Keyring | str,
        resolve: Callable[[str], Awaitable[str]],
        tls: Tls | None = None,
        admission: Admission | None = None,
    ) -> None:
        self.name = name
        self.port = 0
        self.counters = Counters()
        self._other_releases: set[str] = set()
        self._refusals: dict[str, str] = {}
        self._identity = Identity(name, Keyring.of(secrets), admission or Unchecked())
        self._identity.keyring.on_change(self._follow_keyring)
        self._resolve = resolve
        self._tls = tls
        self._handlers: dict[int, tuple[type, Callable[[Any], Awaitable[Any]]]] = {}
        self._listeners: dict[int, tuple[type, Callable[[Session, Any], object]]] = {}
        self._loopback = _Loopback(name, self._notify)
        self._connect_observers: list[Callable[[], None]] = []
        self._stoppable: set[int] = set()
        self._links: dict[tuple[str, bool], Link] = {}
        self._unproven: dict[Accepted, None] = {}
        self._accepted: dict[tuple[str, bool], Accepted] = {}
        self._tasks: set[asyncio.Task[Any]] = set()
        self._server: asyncio.Server | TlsPort | None = None
        self._is_closed = False

    async def start(self, host: str, port: int) -> None:
        if self._tls:
            self._server = TlsPort(self._tls.server_context(), self._adopt, UNPROVEN_CONNECTIONS)
            await self._server.listen(host, port)
        else:
            loop = asyncio.get_running_loop()
            self._server = await loop.create_server(self._accept, host, port, backlog=UNPROVEN_CONNECTIONS)
        self.port = self._server.sockets[0].getsockname()[1]
        self._spawn(self._close_idle_links())

    async def close(self) -> None:
        self._is_closed = True
        if self._server:
            self._server.close()
        for link in self._links.values():
            link.close()
        for connection in [*self._unproven, *self._accepted.values()]:
            connection.abort()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, asyncio.sleep(0), return_exceptions=True)

    def handle(self, request_type: type[T], handler: Callable[[T], Awaitable[Any]], stoppable: bool = False) -> None:
        """A handler runs to its end even if the caller has given up, unless it is `stoppable`: then it is cancelled."""
        _register(self._handlers, request_type, handler)
        if stoppable:
            self._stoppable.add(topic_of(request_type))

    def listen(self, message_type: type[T], handler: Callable[[str, T], object]) -> None:
        self.converse(message_type, lambda session, message: handler(session.peer, message))

    def converse(self, message_type: type[T], handler: Callable[[Session, T], object]) -> None:
        """`listen`, for a handler that answers on the session that the message came by."""
        _register(self._listeners, message_type, handler)

    def session_with(self, node: str, bulk: bool = False) -> Session | None:
        """None while there is no connection, or the peer is not reading. It dials, and `on_connect` follows."""
        return self._loopback if node == self.name else self._link(node, bulk).session()

    async def is_frozen(self, node: str) -> bool:
        """For after a failed call: whether there is no session, although the node's kernel takes connections."""
        try:
            return self.session_with(node) is None and await only_listens(await self._resolve(node))
        except (Unreachable, LookupError):
            return False

    async def shake_hands(self, node: str, timeout: float) -> None:
        """Raises `Unreachable` unless a new connection would accept that node's certificate."""
        if self._tls:
            try:
                async with asyncio.timeout(timeout):
                    await try_tls(await self._resolve(node), self._tls.client_context())
            except (OSError, LookupError, ValueError) as error:
                raise Unreachable(f"a new connection fails: {str(error) or 'it did not answer'}") from error

    def on_connect(self, observer: Callable[[], None]) -> None:
        self._connect_observers.append(observer)

    @overload
    async def call(self, node: str, request: object, reply_type: type[T], timeout: float, bulk: bool = False) -> T: ...

    @overload
    async def call(self, node: str, request: object, reply_type: Any, timeout: float, bulk: bool = False) -> Any: ...

    async def call(self, node: str, request: object, reply_type: Any, timeout: float, bulk: bool = False) -> Any:
        """Raises the handler's error; `Unreachable` if no handler can have seen the request; else `Unconfirmed`.

        `bulk` uses a second connection, so that large transfers don't delay the log.
        """
        topic = topic_of(type(request))
        if node == self.name:
            return await self._call_self(topic, request, timeout)
        link = self._link(node, bulk)
        return await link.call(topic, _encode(link.for_peer(request)), reply_type, timeout)

    def send(self, node: str, message: object, bulk: bool = False) -> None:
        """One-way and ordered, but dropped while the peer is down or its buffer is full, or if it is too large."""
        if node == self.name:
            return self._loopback.send(message)
        link = self._link(node, bulk)
        try:
            body = _encode(link.for_peer(message))
        except (Invalid, MemoryError) as error:
            self.counters.messages_dropped += 1
            log.error("a %s for %s was dropped: %s", type(message).__name__, node, str(error) or "out of memory")
        else:
            link.send(topic_of(type(message)), body)

    def _accept(self, encryption: Encryption | None = None) -> Accepted:
        connection = Accepted(self._identity, self.counters, self._track, self._take_message, self._receive)
        connection.encryption = encryption
        return connection

    def _adopt(self, client: socket.socket, first: bytes, session: TlsSession) -> None:
        async def connect() -> None:
            with contextlib.ExitStack() as unless_connected, contextlib.suppress(OSError):
                unless_connected.callback(client.close)
                accept = partial(self._accept, Encryption(session, True))
                await asyncio.get_running_loop().connect_accepted_socket(accept, client)
                unless_connected.pop_all()

        if first:  # A peer waits for the challenge.
            self.counters.malformed += 1
            client.close()
        else:
            self._spawn(connect())

    def _connected(self) -> None:
        for observer in self._connect_observers:
            observer()

    def _link(self, node: str, bulk: bool) -> Link:
        if (link := self._links.get((node, bulk))) is None:
            link = self._links[node, bulk] = Link(node, partial(self._dial, node, bulk), self.counters, self._connected)
        return link

    async def _dial(self, node: str, bulk: bool) -> Dialled:
        connection = Dialled(self._identity, self.counters, node, bulk, self._take_message)
        try:
            await dial(await self._resolve(node), connection, self._tls.client_context() if self._tls else None)
        finally:
            (self._other_releases.add if connection.other_release else self._other_releases.discard)(node)
            self._refusals.pop(node, None)
            if connection.refusal:
                self._refusals[node] = connection.refusal
        return connection

    @property
    def other_releases(self) -> tuple[str, ...]:
        """The peers that are still being called, and last answered in another release's protocol."""
        return tuple(sorted(self._other_releases & {node for node, _ in self._links}))

    @property
    def refusals(self) -> tuple[str, ...]:
        """For each peer that is still being called, why the last connection was refused as a stranger's."""
        called = {node for node, _ in self._links} if self._refusals else ()
        return tuple(reason for node, reason in sorted(self._refusals.items()) if node in called)

    def drop_peers_below(self, level: int) -> None:
        """Ends the connections with nodes that don't know this level. Admission refuses their new ones."""
        for link in self._links.values():
            link.drop_below(level)
        for connection in [each for each in self._accepted.values() if each.origin.level < level]:
            connection.abort()

    def _follow_keyring(self) -> None:
        for link in self._links.values():
            link.follow_keyring()
        for connection in list(self._accepted.values()):
            connection.follow_keyring()

    async def _close_idle_links(self) -> None:
        while True:
            await asyncio.sleep(IDLE_S)
            for key, link in list(self._links.items()):
                if not link.used and not link.busy:
                    self._links.pop(key).close()
                link.used = link.busy

    def _track(self, connection: Accepted, is_open: bool) -> None:
        key = (connection.peer, connection.bulk)
        self._unproven.pop(connection, None)
        if not is_open:
            if self._accepted.get(key) is connection:
                del self._accepted[key]
        elif self._is_closed:  # It was accepted just before.
            connection.abort()
        elif connection.proven:
            # What is left on the peer's former connection must not arrive after its newer messages.
            if former := self._accepted.get(key):
                former.abort()
            self._accepted[key] = connection
            for bulk in False, True:
                if link := self._links.get((connection.peer, bulk)):
                    link.drop_unless(connection.origin)
        else:
            self._unproven[connection] = None
            if len(self._unproven) > UNPROVEN_CONNECTIONS:
                oldest = next(iter(self._unproven))
                del self._unproven[oldest]
                oldest.abort()

    def _take_message(self, connection: Connection, frame: Frame) -> None:
        if listener := self._listeners.get(frame.topic):
            self._notify(frame.topic, connection, codec.decode(frame.body, listener[0]))

    def _receive(self, connection: Accepted, frame: Frame) -> None:
        if frame.kind == Kind.REQUEST:
            try:
                request_type, handler = self._handler(frame.topic)
                if connection.requests >= REQUESTS_IN_PROGRESS or connection.request_bytes >= REQUEST_BYTES_IN_PROGRESS:
                    raise Overloaded(f"node {self.name} has too many requests in progress")
            except KestrelError as error:
                connection.write(Kind.ERROR, frame.topic, frame.call, codec.encode_error(error))
                return
            request = codec.decode(frame.body, request_type)
            connection.requests += 1
            connection.request_bytes += len(frame.body)
            caller = connection.callers[frame.call] = Caller()
            task = asyncio.create_task(self._answer(connection, frame, caller, handler, request))
            self._tasks.add(task)
            if frame.topic in self._stoppable:
                connection.stoppable[frame.call] = task
            task.add_done_callback(partial(self._forget, connection, frame.call, len(frame.body)))
        elif frame.kind == Kind.CANCEL:
            if gone := connection.callers.get(frame.call):
                gone.has_left = True
            if stopped := connection.stoppable.get(frame.call):
                stopped.cancel()
        else:
            raise Malformed(f"a frame of kind {frame.kind} is neither a request nor a message")

    def _forget(self, connection: Accepted, call: int, size: int, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        connection.requests -= 1
        connection.request_bytes -= size
        connection.stoppable.pop(call, None)

    def _notify(self, topic: int, session: Session, message: object) -> None:
        if listener := self._listeners.get(topic):
            try:
                listener[1](session, message)
            except Exception:
                log.exception("handling %s from %s failed", type(message).__name__, session.peer)

    def _handler(self, topic: int) -> tuple[type, Callable[[Any], Awaitable[Any]]]:
        if found := self._handlers.get(topic):
            return found
        raise Unreachable(f"node {self.name} does not serve this request: it is starting, or has another role")

    async def _answer(
        self,
        connection: Accepted,
        frame: Frame,
        caller: Caller,
        handler: Callable[[Any], Awaitable[Any]],
        request: object,
    ) -> None:
        set_caller(caller)
        try:
            reply = codec.for_peer(await handler(request), connection.origin.level)
            connection.write(Kind.REPLY, frame.topic, frame.call, _encode(reply))
        except Exception as error:
            connection.write(Kind.ERROR, frame.topic, frame.call, codec.encode_error(self._explain(error, request)))

    async def _call_self(self, topic: int, request: object, timeout: float) -> Any:
        _, handler = self._handler(topic)
        caller = Caller()

        async def outcome() -> tuple[Any, KestrelError | None]:
            set_caller(caller)
            try:
                return await handler(request), None
            except Exception as error:
                return None, self._explain(error, request)

        task = self._spawn(outcome())
        try:
            await asyncio.wait([task], timeout=timeout)
            caller.has_left = not task.done()
        except asyncio.CancelledError:
            caller.has_left = True
            raise
        finally:
            if topic in self._stoppable:
                task.cancel()
        if not task.done() or task.cancelled():
            raise Unconfirmed(f"node {self.name} did not answer in time")
        reply, error = task.result()
        if error:
            raise error
        return reply

    def _explain(self, error: Exception, request: object) -> KestrelError:
        if isinstance(error, KestrelError):
            return codec.for_caller(error)
        log.error("handling %s failed", type(request).__name__, exc_info=error)
        return Unconfirmed(f"node {self.name} failed with {type(error).__name__}; see its log")

    def _spawn(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


def _register(table: dict[int, tuple[type, Any]], message_type: type, handler: object) -> None:
    topic = topic_of(message_type)
    if topic in table:
        raise ValueError(f"{message_type} has the same topic as {table[topic][0]}, which already has a handler")
    table[topic] = (message_type, handler)


def _encode(message: object) -> bytes:
    body = codec.encode(message)
    if len(body) > MESSAGE_BYTES:
        raise Invalid(f"a message of {len(body)} bytes is over the limit of {MESSAGE_BYTES}; ask for less at once")
    return body
