"""The reading side of one HTTP/1.1 connection."""

import asyncio
import io
import itertools
import logging
import socket
import time
from collections.abc import Callable
from functools import partial
from typing import cast

import httptools

from kestrel import limits, metrics
from kestrel.errors import KestrelError, Overloaded, Unavailable
from kestrel.http import unread
from kestrel.http.api import Access, Direct, Endpoint, Head, Sender
from kestrel.http.arrivals import client_of
from kestrel.http.head import (
    SMALL_BYTES,
    Fields,
    Template,
    accept_head,
    check_lines,
    expects_continue,
    has_body,
    head_too_large,
    is_encoded,
    is_familiar,
    repeated_length,
    template_of,
    without_upgrade,
)
from kestrel.http.messages import BadRequest, Request, Response, TooSlow
from kestrel.http.preconditions import NO_DELAY, Delay
from kestrel.http.responder import OPEN, Input, Phase, Responder
from kestrel.http.shared import Mover, Shared
from kestrel.http.sockets import Poller, address_of, unread_bytes
from kestrel.http.tls import Session
from kestrel.http.upload import LongBody

log = logging.getLogger(__name__)

_FRAMING_ALLOWANCE = limits.HEADER_BYTES
READS_BEFORE_MOVING = 8
"""After a sender's request. A move costs the node more than several polls do, and would put events behind readers."""
_MOVE_AGAIN_S = 0.02
_LAST_REFUSAL_S = 0.6
"""An older read waits its turn, since under TLS its 429 might take over a second."""
_IN_RELAY_S = 0.1
_LENGTH_DIGITS = 8
_HEAD_END = b"\r\n\r\n"
_numbers = itertools.count()


class Connection(Input):
    """Parses requests, holds them to the limits, and passes each to its `Responder`.

    A client that repeats its head joins its endpoint's batch, where requests skip the parser and the responder. The
    connection is then their `Exchange` or `Waiter`, for one at a time. Any other input comes back to `on_input`.
    """

    __slots__ = ("head",)
    head: Head
    is_pipelined = False

    def __init__(
        self, server: Shared, raw: socket.socket, tls: Session | None = None, has_queued: bool = False
    ) -> None:
        super().__init__(raw, tls, server.is_relayed)
        self._has_queued = has_queued
        """Its first request has had its turn among the arrivals."""
        self._server, self._number, self.out = server, next(_numbers), Responder(server, self)
        self._unread = bytearray()
        self._unread_since = 0.0, 0.0
        self._held_bytes = 0
        """How much is yet to come of the input that `delay` is about."""
        self._ended = self._refusing = False
        self._reads_to_stay = 0
        self._target = bytearray()
        self._fields: Fields = {}
        self._replaced: list[tuple[bytes, bytes]] = []
        """Headers that a later one of the same name has pushed out of `_fields`."""
        self._pieces: list[bytes] = []
        """The body in the current read. Most bodies are one piece, which is passed on without a copy."""
        self._body = io.BytesIO()
        """The body in earlier reads. `getvalue` makes no copy, which for the largest would take over 100 ms."""
        # The parser calls these built-in methods without running Python. So sizes are checked after each read.
        self.on_url, self.on_body = self._target.extend, self._pieces.append
        self._parser = httptools.HttpRequestParser(self)
        self._in_body = False
        self._head: Head | None = None
        """Of the body being read. None while a refused request's body is thrown away."""
        self._upload: LongBody | None = None
        self._opening = b""
        """The current read, if a request began with it and its head has not ended yet."""
        self._whole = b""
        """That read, from the end of its first head until the end of the request."""
        self._template: Template | None = None
        """Of the last request, if that was direct."""
        self._batch: Poller | None = None
        """The one to join between requests."""
        self._welcome = True
        self._is_established = has_queued
        """It has had its turn or outlived a sweep, so skipping the parser can't let a storm of connections in."""
        self._reparse = b""
        self._must_continue = False
        self._framing_bytes = self._reserved_bytes = self._received_bytes = 0
        self._started_at: float | None = None
        """When the unfinished request began."""
        self._grew_at, self.reads_only_head = 0.0, True

    def begin(self, first: bytes, delay: Delay) -> None:
        if delay.waited_s:
            self.delay, self._held_bytes = delay, len(first) + unread_bytes(self.raw)
        self.on_input(first) if first else self.settle()

    # What the socket reports

    def on_input(self, data: bytes | None) -> None:
        self._try(self._take_input, data)

    def _try(self, step: Callable[..., None], *arguments: object) -> None:
        """A bug or a lack of memory ends only this connection, and not the pass that reads many."""
        try:
            step(*arguments)
            self.settle()
        except Exception:
            log.exception("handling a request failed")
            self.out.abort("internal_error")

    def _take_input(self, data: bytes | None) -> None:
        self.waiting, self.read_at, mover = False, time.monotonic(), self._server.mover
        if self._held_bytes > 0:
            self._held_bytes -= len(data or b"")
        elif self.delay is not NO_DELAY and self.idle and not self._unread:
            self.delay = NO_DELAY
        if data is None or self.closed:
            self.close()
        elif not data:
            self._ended = True
        elif self.out.phase is not OPEN:
            pass
        elif mover is not None and mover.only_reads:
            self._unread_since = self._unread_since if self._unread else self._arrived()
            self._unread += data
        elif not (mover is not None and self._should_move(mover, data) and self._move(mover, data)):
            self._take(data)

    def _arrived(self, waited_s: float = 0.0) -> tuple[float, float]:
        """As `Stalls.date`, for the input that was just read, and with its delay in other processes."""
        arrived, stalled_s = self._server.stalls.date(waited_s, is_exact=False)
        return arrived - self.delay.waited_s, stalled_s - self.delay.stalled_s

    def has_more_input(self) -> bool:
        return self._started_at is not None or bool(self.tls and self.tls.is_over) or unread_bytes(self.raw) > 0

    def on_congestion(self, congested: bool) -> None:
        self.out.set_congested(congested)

    def end_output(self) -> None:
        """The kernel then drops what the client still sends, without a copy."""
        super().end_output()
        self.tls, self.unwanted_bytes = None, limits.BODY_BYTES

    def on_closed(self) -> None:
        self._server.connections.discard(self)
        self._drop_body()
        self.out.lost()
        del self._parser, self.out  # They refer back to this object, which need not wait for the cycle collector.

    def settle(self) -> None:
        """Goes on with the input, and chooses who reads next. Call it whenever a request has begun or ended."""
        if self.waiting or self.closed:
            return
        out = self.out
        if self._unread:
            self._take_unread()
        if self._ended and not (out.at_end or self.waiting or self._unread):
            self._drop_body()
            out.client_finished()
        if self.waiting or self.closed:
            return
        is_plain = self._welcome and self._started_at is None and not self._unread and out.is_plain
        batch = self._batch if is_plain else None
        self.before, self.after = self._template if batch and self._template else (None, None)
        is_held = out.held or self._ended or (self._upload is not None and self._upload.is_held)
        try:
            self.read_with(None if is_held else batch or self._server.others)
        except OSError:
            out.abort("no_memory")

    # As a batch's exchange

    def respond(self, response: Response) -> None:
        if not (self.unsettled or response.rest):
            self.waiting = False
            self.write(*response.as_written(self._server.wire.kept_alive))
            if self.unsent_bytes:
                self.settle()
        elif not self.closed:
            self.waiting = False
            self.out.next_turn().respond(response)

    def pause_reading(self) -> None:
        """Nothing is read while it is `waiting`."""

    def turn_away(self) -> None:
        if self.tls is not None and not self.closed:
            self._turn_away()
            self.advise(leave=True)

    def on_unread_input(self, has_ended: bool) -> None:
        self._try(self._look_at_unread, has_ended)

    def _look_at_unread(self, has_ended: bool) -> None:
        """Only a long body behind the usual head stays unread. For any other input, it goes back to the parser."""
        if self._template is not None and not has_ended:
            if not (data := unread.peek(self, sum(map(len, self._template)) + _LENGTH_DIGITS)):
                return
            (length, rest), head = repeated_length(self._template, data) or (0, 0), self.head
            if SMALL_BYTES < length <= min(unread.LONGEST_BYTES, head.endpoint.body_bytes):
                self.waiting = self.used = True
                self._upload = LongBody(self, head, length, partial(self._try, self._decide_unread, len(data) + rest))
                cast(Direct, head.endpoint.direct).admit(self._upload)
                return
        self._batch = None

    def _decide_unread(self, size: int, refusal: KestrelError | None) -> None:
        if refusal is None:
            self._batch, self.waiting = None, False  # The parser finds `_upload`, and so asks for no second admission.
        else:
            self.unwanted_bytes, self.unsettled = size, True  # The next request may be there already.
            unread.drop_unwanted(self)
            self._refuse_unparsed(refusal)

    def delegate(self, endpoint: Endpoint, request: Request) -> None:
        if not self.closed:
            self.waiting = False
            self.out.next_turn().delegate(endpoint, request)
            self.settle()

    def _leave_batch(self) -> None:
        self._batch, self._template, self.unsettled = None, None, True
        self.settle()

    # From input to the parser

    def _should_move(self, mover: Mover, data: bytes) -> bool:
        if not (self.idle and mover.belongs_elsewhere(data)):
            return False
        self._reads_to_stay -= 1
        return self._reads_to_stay < 0 or data.startswith(mover.endless)

    def _move(self, mover: Mover, data: bytes, since: tuple[float, float] | None = None) -> bool:
        since = since or self._arrived(self.waited_s() if self.tls and self.delay is NO_DELAY else 0.0)
        self.read_with(None)
        delay = Delay(time.monotonic() - since[0], self._server.stalls.total_s() - since[1])
        if self.unsent_bytes:
            return False
        if (relay := self._server.relay) is not None:
            moved = relay.lend(self, lambda local: mover.send(local, data, delay))
        else:
            moved = mover.send(self.raw, data, delay)
        if moved:
            self.out.phase = Phase.GONE
            self.close()
        return moved

    def _take_unread(self) -> None:
        """The parser can't say where a request ends, so it is given no more than one head at a time."""
        unread, out, mover = self._unread, self.out, cast(Mover, self._server.mover)
        while unread and out.phase is OPEN and not self.waiting:
            is_between = self._started_at is None
            if is_between and not out.idle:
                if len(unread) > limits.HEADER_BYTES:
                    out.hold_input()
                break
            if is_between and mover.belongs_elsewhere(bytes(unread[:32])):
                if not self._move(mover, bytes(unread), self._unread_since):
                    out.hold_input()
                    asyncio.get_running_loop().call_later(_MOVE_AGAIN_S, self.settle)
                break
            before, end, _ = unread.partition(_HEAD_END if is_between else b"\n")
            del unread[: len(before) + len(end)]
            self._take(bytes(before + end))
        if out.phase is not OPEN:
            unread.clear()

    def _take(self, data: bytes) -> None:
        """A new request waits its turn for the parser, unless it is long: then parsing is the least of its cost."""
        self._server.enforce_expiry()
        is_new, is_read = self._started_at is None and len(data) <= limits.HEADER_BYTES, data.startswith(b"GET ")
        is_known = is_new and is_read and self.idle and time.monotonic() < self._server.informed_until
        self.waiting, has_queued, self._has_queued = True, self._has_queued, False
        if is_known and self._take_poll(data):
            self.waiting = False
        elif self._upload is not None:  # It has been admitted.
            self._parse(data)
        elif self._hold_unparsed(self._template, data) if self._template else is_new and self._join_unparsed(data):
            pass
        elif is_new and not has_queued:
            if is_read and (reader := self._server.reader_of(data)) and self._server.arrivals.count_read(reader):
                age_s = self.age_s() + _IN_RELAY_S * self.is_relayed
                self._server.arrivals.add_newcomer(partial(self._try, self._take_heavy_read, data), age_s, reader)
            else:
                self._queue(data, is_read)
        else:
            self._parse(data)

    def _join_unparsed(self, data: bytes) -> bool:
        """Joins a batch with this request, if another connection of its client has just done so with the same head."""
        if data.startswith(b"GET ") or not (self._is_established and self._welcome and self.out.is_plain):
            return False
        found = self._server.accepted_heads.find(Sender(address_of(self.raw), self._number), data)
        if found is None or not self._server.api.is_valid(found[1].request.token):
            return False
        self._template, self.head, body = found
        direct = cast(Direct, self.head.endpoint.direct)
        self.form, self._batch, self._reads_to_stay = self.head.form, direct.batch, READS_BEFORE_MOVING
        self.waiting = self.reads_only_head = False
        self.settle()
        self.waiting = self.used = True
        direct.handle(self, body)
        return True

    def _queue(self, data: bytes, is_read: bool) -> None:
        take = partial(self._try, self._take_arrival, data)
        if self._is_established or is_read or self.tls is not None or self.is_relayed:
            self._server.arrivals.add(take, is_read, self.waited_s(), client_of(data))
        else:  # It was accepted before it had sent anything.
            self._server.arrivals.add_newcomer(take, self.waited_s(), client_of(data))

    def _take_heavy_read(self, data: bytes, refusing: bool) -> None:
        if refusing and self.age_s() + _IN_RELAY_S * self.is_relayed > _LAST_REFUSAL_S:
            self._queue(data, is_read=True)
        else:
            self._take_arrival(data, refusing)

    def _hold_unparsed(self, template: Template, data: bytes) -> bool:
        """A long body behind the client's usual head is parsed only if it is admitted, so that refusals are cheap."""
        if self._started_at is not None or not self.out.is_plain or not (sizes := repeated_length(template, data)):
            return False
        (length, rest), head = sizes, self.head
        if not (rest > 0 and SMALL_BYTES < length <= head.endpoint.body_bytes and self._welcome):
            return False
        self._batch = None  # Its pass would look for requests in a body that is being dropped.
        self._reserved_bytes = len(data)
        self._server.incoming_bytes += len(data)
        self._hold(LongBody(self, head, length, partial(self._try, self._decide_unparsed, data, rest)))
        return True

    def _decide_unparsed(self, data: bytes, rest: int, refusal: KestrelError | None) -> None:
        if refusal is None:
            self._parse(data)
            return
        self.unwanted_bytes = rest if self.tls is None else 0
        self._refuse_unparsed(refusal)

    def _refuse_unparsed(self, refusal: KestrelError) -> None:
        self._drop_body()
        self.waiting, self.used = False, True
        if self.tls is None:
            may_wait = self.unwanted_bytes <= unread.LONGEST_BYTES and "wait" not in self.head.request.query
            self._batch = self._server.long_bodies if may_wait else None
            self.write(self._server.wire.refusal(refusal, keep_alive=True))
        else:
            self._turn_away()
            self.out.refuse(refusal, keep_alive=False, head_only=False)

    def _turn_away(self) -> None:
        """Under TLS a refused body could only be skipped by decrypting it, as often as its sender likes.

        So the connection ends. The sender then waits for a handshake, and those have a bounded share of the time.
        """
        self._welcome = False
        self._server.note_turned_away(address_of(self.raw))

    def _take_arrival(self, data: bytes, refusing: bool) -> None:
        if not self.closed:
            self._refusing = refusing and not self._server.stalls.have_held_write(data, self.waited_s(), self.delay)
            self.queued_s = time.monotonic() - self.read_at
            self._parse(data)
            self._refusing = False

    def _parse(self, data: bytes) -> None:
        self._opening = data if self._started_at is None else b""
        self.on_message_begin()
        self._framing_bytes += len(data)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._recover(error, data)
        if self._started_at is not None:
            self._check_unfinished()
        self.waiting = False

    def _take_poll(self, data: bytes) -> bool:
        if (polls := self._server.polls) is None or (start := polls.find(data)) is None:
            return False
        mover = self._server.mover
        self._template, self._batch = None, polls.batch if mover is not None and mover.only_reads else None
        start(self.out.next_turn())
        return True

    # What the parser reports

    def on_message_begin(self) -> None:
        if self._started_at is None:
            self._started_at = self._server.now

    def on_header(self, name: bytes, value: bytes) -> None:
        if name in self._fields:
            self._replaced.append((name, self._fields[name]))
        self._fields[name] = value

    def on_headers_complete(self) -> None:
        parser, last = self._parser, self._template
        self._in_body, self._template, self._batch = True, None, None
        self._framing_bytes, self.reads_only_head = 0, False
        if parser.should_upgrade():
            self._reparse = without_upgrade(
                parser.get_method(), bytes(self._target), parser.get_http_version(), self._lines()
            )
        else:
            self._accept_head()
        if (head := self._head) and (direct := head.endpoint.direct) and not self._must_continue:
            self.head, self.form, self._template = head, head.form, template_of(head, self._opening)
            if (
                self._template is not None
                and (is_familiar(self._template) or last == self._template)
                and head.length <= SMALL_BYTES
                and direct.may_batch(head.request)
            ):
                self._batch = direct.batch
                if self._welcome and parser.should_keep_alive():
                    self._server.accepted_heads.add(self._template, head)
        self._whole, self._opening = self._opening, b""
        self._target.clear()
        self._fields.clear()
        self._replaced.clear()

    def on_message_complete(self) -> None:
        head = self._head
        if head is not None:
            if self._body.tell():
                self._body.writelines(self._pieces)
            body = self._body.getvalue() or b"".join(self._pieces)
            keep_alive = self._welcome and self._parser.should_keep_alive()
            if head.endpoint.access is Access.INGEST and head.request.method == "POST":
                self._reads_to_stay = READS_BEFORE_MOVING
            if len(body) > head.endpoint.body_bytes:
                self._fail(head.too_large())
            elif ended := self._server.api.ending_of(head.request.token):  # A body may take minutes to arrive.
                self._refuse(ended, head.request.method == "HEAD")
            elif not (keep_alive and self._accept_poll(head)):
                self.out.take(head, body, keep_alive)
        self._whole, self.queued_s = b"", 0.0
        self._drop_body()
        self._fields.clear()  # trailers
        self._replaced.clear()
        self._in_body = False
        self._started_at = None
        self._framing_bytes = self._received_bytes = 0

    def _accept_poll(self, head: Head) -> bool:
        """The next read with these bytes will be taken for a whole request, so they must be all of this one."""
        data, polls = self._whole, self._server.polls
        is_whole = not head.has_body and data.find(_HEAD_END) + len(_HEAD_END) == len(data)
        if not (head.request.method == "GET" and is_whole and head.takes_chunks and self.out.idle):
            return False
        if head.endpoint.probe is not None:
            self._server.probes[data] = head.endpoint.probe
        elif polls is not None:
            polls.accept(head, data)
        return self._take_poll(data)

    # What the server asks

    @property
    def idle(self) -> bool:
        """It is between requests, and has answered them all."""
        return self._started_at is None and self.out.idle and not self.waiting

    @property
    def sends_events(self) -> bool:
        return self._reads_to_stay == READS_BEFORE_MOVING and self._welcome

    def dismiss(self) -> None:
        """The answer to the next request will close the connection."""
        self._welcome = False
        self._leave_batch()

    def advise(self, leave: bool) -> None:
        self.out.advise(leave)
        if leave:
            self._leave_batch()

    def review_token(self) -> None:
        """A repeated head and an open stream rest on a check that was made earlier."""
        if ended := self._server.api.ending_of(self.out.stream_token):
            self.out.stop_stream(ended)
        if self._template is not None and not self._server.api.is_valid(self.head.request.token):
            self._leave_batch()

    def check_time(self, now: float) -> None:
        self._is_established = True
        if self.used or self.waiting:
            self.used = False
            self.out.note_activity(now)
            return
        if self._started_at is None or self.out.phase is not Phase.OPEN or self.out.held:
            self._started_at = None if self._started_at is None else now
            self.out.check_time(now)
        elif now > self._started_at + limits.SLOW_REQUEST_S + self._received_bytes / limits.SLOW_BODY_BYTES_PER_S or (
            self._reserved_bytes and self._server.is_short_of_room and now > self._grew_at + limits.STALLED_BODY_S
        ):
            metrics.DROPPED_CONNECTIONS.labels("slow_request").inc()
            self._fail(TooSlow(f"the request was still incomplete after {now - self._started_at:.0f} s"))
        else:
            self.out.check_reader(now)

    # Heads and bodies

    def _lines(self) -> list[tuple[bytes, bytes]]:
        return [*self._replaced, *self._fields.items()]

    def _accept_head(self) -> None:
        method, version = self._parser.get_method(), self._parser.get_http_version()
        self._must_continue = version == "1.1" and expects_continue(self._fields)
        if version != "1.1" and is_encoded(self._fields):
            self._welcome = False  # A proxy on the way may have framed it otherwise: RFC 9112, 6.1.
        if (mover := self._server.mover) is not None and mover.only_reads and has_body(self._fields):
            self._welcome = False  # There is no telling where the next request would begin.
        try:
            if self._refusing:
                (metrics.REFUSED_READS if method == b"GET" else metrics.SHED_REQUESTS.labels("crowd")).inc()
                raise Overloaded("new requests are coming faster than this gateway can read them; try again")
            if time.monotonic() > self._server.informed_until:
                raise Unavailable("this gateway's node has stopped answering; use another")
            check_lines(bytes(self._target), version, self._lines())
            client = Sender(address_of(self.raw), self._number)
            self._head = accept_head(self._server.api, client, method, bytes(self._target), version, self._fields)
        except KestrelError as error:
            self._refuse(error, method == b"HEAD")

    def _check_unfinished(self) -> None:
        received = self._received_bytes + sum(map(len, self._pieces))
        if self._head is not None:
            self._body.writelines(self._pieces)
        self._pieces.clear()
        if received > self._received_bytes:
            self._received_bytes, self._grew_at = received, self._server.now
            self._framing_bytes = 0
        if self._framing_bytes > _FRAMING_ALLOWANCE:
            self._fail(head_too_large())
        elif self._head is None:
            if received > limits.BODY_BYTES:
                self.out.close_after_answers()
        elif received > self._head.endpoint.body_bytes:
            self._fail(self._head.too_large())
        else:
            self._reserve(self._head, received)

    def _reserve(self, head: Head, size: int) -> None:
        """Only bytes that have arrived take room, so that uploads which stall after their head shut nobody out."""
        try:
            if not self._reserved_bytes:
                self._server.check_room(head.length, head.length)
            self._server.check_room(size - self._reserved_bytes, max(size, head.length))
            self._server.incoming_bytes += size - self._reserved_bytes
        except KestrelError as error:
            self._skip_body(error)
            return
        self._reserved_bytes = size
        if head.endpoint.direct and self._upload is None and head.length > SMALL_BYTES and self.out.idle:
            self._hold(LongBody(self, head, head.length, partial(self._try, self._decide)))
        else:
            self._ask_for_body()

    def _hold(self, upload: LongBody) -> None:
        self._upload = upload
        cast(Direct, upload.head.endpoint.direct).admit(upload)
        if upload.is_held and self._server.is_short_of_room:  # Those that were admitted need the rest.
            upload.refuse(Overloaded("too many long bodies are waiting at this gateway; send it again shortly"))

    def _decide(self, refusal: KestrelError | None) -> None:
        self._ask_for_body() if refusal is None else self._skip_body(refusal)

    def _ask_for_body(self) -> None:
        if self._must_continue:
            self._must_continue = False
            self.out.ask_for_body()

    def _skip_body(self, error: KestrelError) -> None:
        """The rest of a refused body is dropped unparsed, if its length is known. A new parser begins behind it."""
        head = cast(Head, self._head)
        if (rest := head.length - self._received_bytes) > 0 and self.tls is not None:
            self._turn_away()
        self._refuse(error, head.request.method == "HEAD")
        if self._welcome and not self.is_relayed and not self._unread and rest > 0:
            self.unwanted_bytes, self._parser = rest, httptools.HttpRequestParser(self)
            self.on_message_complete()

    def _refuse(self, error: KestrelError, head_only: bool) -> None:
        """Answers before the body has come. The connection goes on unless the client may never send that body."""
        keep_alive = self._welcome and self._parser.should_keep_alive() and not self._must_continue
        keep_alive &= error.status not in (413, 431)
        self._note_failure(error)
        self.out.refuse(error, keep_alive, head_only)
        self._drop_body()

    def _fail(self, error: KestrelError) -> None:
        """Ends a connection whose input can't be followed any further."""
        if self._in_body and self._head is None:
            self.out.close_after_answers()
        else:
            self._note_failure(error)
            self.out.refuse(error, keep_alive=False, head_only=False)
        self._drop_body()

    def _note_failure(self, error: KestrelError) -> None:
        if self._head is not None and self._head.endpoint.direct is not None:
            self._head.endpoint.direct.failed(self._head.request.caller, error)

    def _drop_body(self) -> None:
        self._head = None
        if self._upload is not None:
            self._upload.is_held, self._upload.is_over = False, True
            self._upload, self.reads_only_head = None, True
        self._pieces.clear()
        if self._body.tell():
            self._body = io.BytesIO()
        if self._reserved_bytes:
            self._server.incoming_bytes -= self._reserved_bytes
            self._reserved_bytes = 0

    def _recover(self, error: Exception, data: bytes) -> None:
        while isinstance(error, httptools.HttpParserUpgrade) and self._reparse[:8] not in (b"", b"CONNECT "):
            data, self._reparse = self._reparse + data[error.args[0] :], b""
            self._parser = httptools.HttpRequestParser(self)
            self._started_at = self._server.now
            try:
                self._parser.feed_data(data)
                return
            except (httptools.HttpParserError, httptools.HttpParserUpgrade) as another:
                error = another
        if isinstance(error, httptools.HttpParserCallbackError):
            raise error
        if isinstance(error, httptools.HttpParserUpgrade):
            self._fail(BadRequest("this server makes no tunnels"))
        else:
            self._fail(BadRequest(f"this is not valid HTTP/1.1: {error}"))
