"""What all connections of one server share."""

import asyncio
import contextlib
import math
import socket
import time
from collections.abc import Callable, Coroutine, Hashable, Iterator
from typing import Any, NamedTuple

from kestrel import limits
from kestrel.errors import Overloaded
from kestrel.http.api import Api, Polls
from kestrel.http.arrivals import arrivals_on_running_loop
from kestrel.http.head import AcceptedHeads
from kestrel.http.messages import Response
from kestrel.http.outbox import Outbox
from kestrel.http.preconditions import Delay, Stalls
from kestrel.http.relay import Relay
from kestrel.http.sockets import SocketBatch
from kestrel.http.spool import Spool
from kestrel.http.unread import LongBodies
from kestrel.http.wire import Wire


class Mover(NamedTuple):
    """Sends a connection to the process that should answer its next request. Only one that is idle can move."""

    belongs_elsewhere: Callable[[bytes], bool]
    """By the request's first bytes."""
    send: Callable[[socket.socket, bytes, Delay], bool]
    """See `Handover.send`."""
    only_reads: bool
    """This process answers nothing else, so it takes a pipeline's requests one by one, and can part with it at any."""
    endless: tuple[bytes, ...] = ()
    """How requests begin whose answers never end. For those, even a connection that has just sent events moves."""


class Shared:
    def __init__(self, api: Api) -> None:
        self.api = api
        self.connections: set[Any] = set()
        self.relay: Relay | None = None
        """Under TLS, it stands in for the connections that move."""
        self.is_relayed = False
        """Its own connections come through another process's relay."""
        self.outbox: Outbox | None = None
        """Its streams' way to that relay."""
        self.others = SocketBatch(self)
        """The connections that repeat no request. They are read at once."""
        self.long_bodies = LongBodies(self.enforce_expiry)
        self.arrivals = arrivals_on_running_loop()
        self.reader_of: Callable[[bytes], Hashable] = lambda _: None
        """Whose an unparsed read is, if it may be refused for being one of many."""
        self.stalls = Stalls()
        self.wire = Wire()
        self.spool = Spool()
        self.tasks: set[asyncio.Task[None]] = set()
        self.streams = 0
        self.incoming_bytes = 0
        self.now = time.monotonic()
        """The time of the last sweep."""
        self.polls: Polls | None = None
        self.mover: Mover | None = None
        self.probes: dict[bytes, Callable[[], Response | None]] = {}
        """Requests that the parser has accepted lately, each with its endpoint's `probe`."""
        self.accepted_heads = AcceptedHeads()
        self.informed_until = math.inf
        """After this time it can't tell which tokens are valid, and answers 503."""

    def note_turned_away(self, address: str) -> None:
        """A client's TLS connection is being ended for overload."""

    def enforce_expiry(self) -> None:
        """Call before taking requests, since a repeated head is not checked again."""
        if self.api.next_expiry < math.inf and self.api.next_expiry <= self.api.clock_bounds().span_ms()[1]:
            self.review_tokens()

    def review_tokens(self) -> None:
        """Checks again every token that a connection or a stream relies on."""
        self.api.next_expiry = math.inf
        if self.polls is not None:
            self.polls.keep(self.api.is_valid)
        for connection in list(self.connections):
            connection.review_token()

    def start(self, handling: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(handling)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    @property
    def is_short_of_room(self) -> bool:
        return self.incoming_bytes > limits.INCOMING_BYTES // 2

    def check_room(self, more: int, body_bytes: int) -> None:
        """Raises unless the server can hold `more` of a body of this size."""
        # Small bodies keep a quarter to themselves, so that large uploads can't shut them out.
        limit = limits.INCOMING_BYTES if body_bytes < limits.MIB else limits.INCOMING_BYTES * 3 // 4
        if more and self.incoming_bytes + more > limit:
            raise Overloaded("this gateway is receiving as many bodies as it can hold; send it again shortly")

    @contextlib.contextmanager
    def holding(self, size: int) -> Iterator[None]:
        self.check_room(size, size)
        self.incoming_bytes += size
        try:
            yield
        finally:
            self.incoming_bytes -= size
