"""`POST /v1/events`, in turns: read the requests, decode those admitted, send their events on, and answer.

This is the shell that gives `Linger`, `Window`, `Admission`, `Bulk` and `Dispatcher` their sockets and clock.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Protocol

from kestrel import limits, metrics, resources
from kestrel.counting.decode import Router
from kestrel.errors import Conflict, KestrelError
from kestrel.http.api import Exchange, Upload
from kestrel.http.head import SMALL_BYTES
from kestrel.http.messages import Caller, Request, problem
from kestrel.http.sockets import Decoding, SocketBatch
from kestrel.http.unzip import unzip_small
from kestrel.ingest import bodies
from kestrel.ingest.admission import REQUEST_WORK, Admission
from kestrel.ingest.answers import Context, Invalid, RequestGroup
from kestrel.ingest.bodies import Form
from kestrel.ingest.bulk import Bulk, refuse
from kestrel.ingest.deadlines import Hurried, is_answered, with_deadline
from kestrel.ingest.dispatch import Dispatcher, PartitionBatch, Routes
from kestrel.ingest.large import LargeBodies
from kestrel.ingest.linger import FEW_LEADERS, MANY_LEADERS, STRAINED, Linger
from kestrel.ingest.rejections import causes_of
from kestrel.load.overload import EARLIEST_REFUSAL_S, REFUSE_AFTER_S, Level, Overload
from kestrel.load.window import MOST_IN_A_TURN, Window
from kestrel.net.rpc import Network
from kestrel.net.session import Session
from kestrel.partition.submit import Submit, Submitted
from kestrel.times import TICK_S

_SMALL_BODY_BYTES = limits.MIB
"""Up to here, a body is decoded on the event loop."""
_SMALL_ZIPPED_BYTES = 256 * limits.KIB
_HARMLESS_BYTES = 16 * limits.KIB
"""However many invalid events such a body has, listing them takes a few milliseconds at most."""
_REVIEW_S = TICK_S / 2
_SEEK_EVERY_S = 0.5
_ZIP_RATIO = 8
"""Assumed for a zipped body until it has been read."""
_LEAST_BATCHED_WAIT_S = 0.15
"""A request with a shorter `wait` can't be left unread while the gateway lingers."""
_AWAITED_TURNS = 4.5
_LINES = Form.LINES


class Host(Protocol):
    network: Network
    overload: Overload

    @property
    def leaders(self) -> Routes: ...


def _is_large(exchange: Exchange, body: bytes) -> bool:
    return len(body) > (_SMALL_ZIPPED_BYTES if exchange.form is Form.ZIPPED else _SMALL_BODY_BYTES)


class Ingest:
    def __init__(
        self,
        node: Host,
        context: Context,
        batch: SocketBatch,
        connections: Callable[[], int],
        clock: Callable[[], float] = time.monotonic,
        runnable_s: Callable[[], float] = resources.runnable_s,
        trip_s: Callable[[], float] = float,
        waited_s: Callable[[], float] = float,
    ) -> None:
        """`connections` counts those that may be sending events. `trip_s` is the round trip to the farthest leader."""
        self.batch = batch
        self.strain: Callable[[], float] = float
        self.on_backlog: Callable[[], None] = lambda: None
        self.dispatcher = Dispatcher(node.leaders, node.network.session_with, context.settings.partitions)
        self._overload, self._context, self._connections, self._clock = node.overload, context, connections, clock
        self._runnable_s, self._waited_s, self._trip_s = runnable_s, waited_s, trip_s
        self._linger, self._window, self._admission = Linger(), Window(), Admission(self._decode)
        self._router = Router(context.settings.partitions, context.added_types)
        self.bulk, self._large = Bulk(), LargeBodies(context, self)
        self._arrived: tuple[list[Exchange], list[bytes]] = [], []
        self._behind_large: dict[int, deque[tuple[Exchange, bytes]]] = {}
        """For each connection with a long body under way, its requests that are admitted and not yet decoded."""
        self._freed: deque[int] = deque()
        """Those connections for which the next turn may decode them."""
        self._decoded: tuple[list[Exchange], list[int], dict[int, Invalid]] = [], [], {}
        self._groups: dict[RequestGroup, float] = {}
        """Those that have unanswered requests, each with when it began."""
        self._inflight: dict[RequestGroup, tuple[int, list[int]]] = {}
        """Those that the window counts, with their work, and the connections that sent long bodies."""
        self._last_turn = 0.0, 0.0
        """When the last of those that has been saved began and ended."""
        self._awaited_by: dict[Session, float] = {}
        self._next_turn: asyncio.Handle | None = None
        self._next_review: asyncio.Handle | None = None
        self._due_at = self._reviewed_at = 0.0
        self._watching = self._stopped = self._has_seen_wait = self._is_shedding = False
        node.network.converse(Submitted, self._receive)
        node.network.on_connect(self._send)
        node.overload.watch(self._admission.wait_s)

    async def run(self) -> None:
        self._watch(True)
        try:
            while True:
                await asyncio.sleep(_SEEK_EVERY_S)
                self.dispatcher.seek_leaders()
                self._window.travel_s = self.dispatcher.travel_s = 2 * self._trip_s()  # The leader makes another.
        finally:
            self._watch(False)
            for timer in filter(None, (self._next_turn, self._next_review)):
                timer.cancel()
            self._stopped = True
            self.batch.close()
            await self._large.close()

    # What the server calls

    def saving_s(self) -> float:
        """For how long the oldest turn has been in flight, or the last one was, if that is longer and recent."""
        now, (began, ended) = self._clock(), self._last_turn
        oldest = min((self._groups.get(group, now) for group in self._inflight), default=now)
        return max(now - oldest, ended - began if now < ended + REFUSE_AFTER_S else 0.0)

    def form_of(self, request: Request) -> Form:
        if request.query.get("cluster", own := self._context.cluster) != own:
            raise Conflict(f"these events are for another cluster, which a restore may have replaced; this is {own}")
        self._has_seen_wait |= "wait" in request.query
        return bodies.form_of(request)

    def may_batch(self, request: Request) -> bool:
        return (bodies.wait_of(request) or math.inf) >= _LEAST_BATCHED_WAIT_S

    def admit(self, upload: Upload) -> None:
        request = upload.head.request
        self.queue_bulk(upload, upload.length * (_ZIP_RATIO if request.coding else 1))
        if self._has_seen_wait and (wait_s := bodies.wait_of(request)) is not None and wait_s < REFUSE_AFTER_S:
            asyncio.get_running_loop().call_later(wait_s / 2, refuse, upload)

    def failed(self, caller: Caller, error: KestrelError) -> None:
        self._context.rejections.note_failure(caller, error)

    def handle(self, exchange: Exchange, body: bytes) -> None:
        exchange, connection = with_deadline(exchange, body), exchange.head.sender.connection
        is_first = not (exchange.is_pipelined or connection in self._behind_large)
        if _is_large(exchange, body):
            if is_first:
                self._start_large(exchange, body)
                return
            exchange.pause_reading()
        work = len(body) * (_ZIP_RATIO if exchange.form is Form.ZIPPED else 1)
        if is_first and len(body) > SMALL_BYTES and self.bulk.claim(connection, work):
            self._behind_large[connection] = deque([(exchange, body)])
            self._freed.append(connection)
        else:
            self._arrived[0].append(exchange)
            self._arrived[1].append(body)
        is_starved = self.bulk.has_waiting and bool(self._freed) and not self._inflight
        self._plan_turn(at_once=is_starved or not self.may_batch(exchange.head.request))

    # Long bodies, which take another way than their connection's other requests

    def now(self) -> float:
        return self._clock()

    def queue_bulk(self, upload: Upload, work: int) -> None:
        is_full = self.bulk.has_waiting
        self.bulk.add(upload, work, self._clock())
        if not is_full:
            self._admit_bulk()
            self._plan_review()

    def send_pieces(self, batches: list[PartitionBatch], has_room: bool = True) -> None:
        self.dispatcher.offer(batches, self._clock(), has_room)
        self._send()
        self._answer()
        self._plan_review()

    def _admit_bulk(self) -> None:
        """While live events wait, one body at a time must do."""
        window, least_bodies = (0, 1) if self._admission.has_waiting else self._window.for_bulk(self.bulk.asked_work)
        self.bulk.admit(window, least_bodies, self._clock())

    def release(self, connections: list[int]) -> None:
        if connections:
            self._window.count(sum(map(self.bulk.release, connections)))
            self._admit_bulk()

    def shrink(self, connection: int, work: int) -> None:
        self._window.count(self.bulk.shrink(connection, work))
        self._admit_bulk()

    def _start_large(self, exchange: Exchange, body: bytes, junk: bool = False) -> None:
        def free(_: object) -> None:
            self.release([connection])
            if self._behind_large[connection]:
                self._freed.append(connection)
                self._plan_turn()
            else:
                del self._behind_large[connection]

        self._large.start(exchange, body, bodies.is_document(exchange, body), junk).add_done_callback(free)
        self.bulk.claim(connection := exchange.head.sender.connection, len(body))
        self._behind_large[connection] = deque()

    def _decode_freed(self) -> tuple[int, list[int]]:
        """Returns their work, and the connections whose bodies have all joined this turn."""
        work, joined = 0, []
        while self._freed and work < MOST_IN_A_TURN:
            for exchange, sent in self._behind_large.pop(connection := self._freed.popleft()):
                work += self._decode(exchange, sent)
            if connection not in self._behind_large:
                joined.append(connection)
        return work, joined

    # Turns

    def _watch(self, watching: bool) -> None:
        """Between turns that are planned, the batched sockets must not wake the loop."""
        if watching != self._watching:
            self._watching = watching
            if watching:
                asyncio.get_running_loop().add_reader(self.batch.fileno(), self._plan_turn)
            else:
                asyncio.get_running_loop().remove_reader(self.batch.fileno())

    def _plan_turn(self, at_once: bool = False) -> None:
        if at_once and self._next_turn is not None:
            self._next_turn.cancel()
        if (at_once or self._next_turn is None) and not self._stopped:
            wait_s = 0.0 if at_once else self._linger.wait_s(time.time())
            self._next_turn = asyncio.get_running_loop().call_later(wait_s, self._read)
            self._due_at = self._clock() + wait_s
            if wait_s:
                self._watch(False)

    def _read(self) -> None:
        """While nothing waits and no order matters, the native pass decodes valid lines itself, as far as they fit."""
        if self._stopped or self.batch.is_reading:  # Reading may have planned a turn that `_next_turn` no longer names.
            return
        is_usual = not (self._admission.has_waiting or self.dispatcher.allowances(self._clock()))
        direct = Decoding(self._router, Form.ZIPPED, int(self._window.room) if is_usual else 0, [], [], [])
        self.batch.read_then(*self._arrived, MOST_IN_A_TURN, direct, partial(self._turn, direct))
        if self.batch.is_reading:
            self._watch(False)

    def _turn(self, direct: Decoding, more: bool) -> None:
        exchanges, arrived = self._arrived
        direct_work, taken = sum(direct.sizes) + REQUEST_WORK * len(direct.sizes), direct.exchanges
        self._arrived, self._next_turn, now = ([], []), None, self._clock()
        is_strained = self._overload.level is Level.EVENTS or self.strain() > STRAINED
        leaders = len(self._awaited_by)
        turns_are_costly = leaders >= MANY_LEADERS or (leaders <= FEW_LEADERS and is_strained)
        if self.bulk.has_waiting or self.bulk.is_overloaded(now):
            turns_are_costly = False  # That load is not the live senders'.
            self._window.note_senders([each.head.sender.connection for each in (*taken, *exchanges)], now)
        if self._has_seen_wait:
            exchanges = list(map(with_deadline, exchanges, arrived))
            taken = [with_deadline(exchange, b"") for exchange in taken]  # `start_group` replaces their refusal.
        self._decoded = [*taken], direct.counts, {}
        self._review(now)
        self._is_shedding = self._overload.level is Level.EVENTS and self._admission.has_waiting
        allowances, arrivals = self.dispatcher.allowances(now), zip(exchanges, arrived, strict=True)
        room, level, slack_s = self._window.room - direct_work, self._overload.level, self._overload.slack_s
        work, refused = self._admission.turn(arrivals, room, level, bool(allowances), now, slack_s)
        work, exchanges = direct_work + work, taken + exchanges
        bulk_work, places = self._decode_freed()  # Last, since a partition that is short of credit takes the first.
        offered = direct_work + bulk_work + sum(map(len, arrived)) + REQUEST_WORK * len(arrived)
        if leaders <= FEW_LEADERS and not self._is_shedding:
            unanswered = len(exchanges) + sum(len(group.exchanges) for group in self._inflight)
            self._linger.note_unanswered(unanswered, self._connections(), now)
        self._linger.update(exchanges, offered, self._connections(), turns_are_costly, now)
        if self._decoded[0]:
            decoded, self._decoded = self._decoded, ([], [], {})
            if metrics.is_sampled():
                metrics.WAITS.kernel.observe(max(0.0, now - self._due_at) + self._admission.wait_s(now))
            group = RequestGroup(
                self._context, *decoded, self._router.drain(first_bytes=allowances, logs=self._context.logs())
            )
            self._inflight[group] = work, places
            self._window.inflight += work
            self.dispatcher.offer(self.start_group(group, now), now)
        else:
            self.release(places)
        self._send_turn(now)
        if refused := [each for each in refused if not is_answered(each[0])]:
            self.batch.respond([exchange for exchange, _ in refused], bodies.refusals(refused))
        self._answer()
        period_s, has_waiting = self._linger.period_s, self._admission.has_waiting
        if has_waiting and self._window.is_short_of_cpu:
            self.on_backlog()
        more |= bool(self._freed)
        is_behind = more or (has_waiting and (work >= MOST_IN_A_TURN or self._clock() > now + period_s) and work > 0)
        if is_behind or period_s >= _REVIEW_S or (period_s and exchanges):
            self._plan_turn(at_once=is_behind)
        else:
            self._watch(True)
        self._plan_review()

    def _send_turn(self, now: float) -> None:
        """Leaders wait for the gateways that linger, so those tell them of an empty turn too."""
        linger_s, by_session = self._linger.period_s, self.dispatcher.take_parts(now)
        if linger_s:
            self._awaited_by |= dict.fromkeys(by_session, now + _AWAITED_TURNS * linger_s)
            self._awaited_by = {session: until for session, until in self._awaited_by.items() if now < until}
        for session in self._awaited_by if linger_s else by_session:
            session.send(Submit(by_session.get(session, []), linger_s))

    def _decode(self, exchange: Exchange, sent: bytes) -> int:
        if self._has_seen_wait and is_answered(exchange):
            return 0
        if self._is_shedding and exchange.has_left():
            exchange.respond(*bodies.refusals([(exchange, sent)]))
            return 0
        if self._behind_large and (behind := self._behind_large.get(exchange.head.sender.connection)) is not None:
            exchange.pause_reading()
            behind.append((exchange, sent))
            return 0
        body, document = sent, False
        try:
            if len(sent) > _SMALL_ZIPPED_BYTES and _is_large(exchange, sent):
                self._start_large(exchange, sent)
                return _SMALL_BODY_BYTES
            if exchange.form is not _LINES:
                document = bodies.is_document(exchange, sent)
                if sent and (coding := exchange.head.request.coding):
                    if (unzipped := unzip_small(sent, coding, _SMALL_BODY_BYTES)) is None:
                        self._start_large(exchange, sent)
                        return _SMALL_BODY_BYTES
                    body = unzipped
            if len(body) > _HARMLESS_BYTES and bodies.is_junk(body, document):
                self._start_large(exchange, sent, junk=True)
                return len(body)
            events, invalid = self._router.add(body, document)
        except KestrelError as error:
            request = exchange.head.request
            self._context.rejections.note_failure(request.caller, error, b"" if request.coding else sent)
            exchange.respond(problem(error))
            return len(body)
        exchanges, counts, invalids = self._decoded
        exchanges.append(exchange)
        counts.append(events)
        if not invalid:
            return len(body)
        invalids[len(counts) - 1] = Invalid(causes := causes_of(invalid), invalid)
        self._context.rejections.note_invalid(exchange.head.request.caller, causes, body, document, events)
        return len(body) + REQUEST_WORK * len(invalid) // 2

    def start_group(self, group: RequestGroup, now: float) -> list[PartitionBatch]:
        self._groups[group] = now
        for index, exchange in enumerate(group.exchanges) if self._has_seen_wait else ():
            if type(exchange) is Hurried:
                exchange.answer_so_far = partial(group.answer_early, index)
        return list(group.unsettled)

    def _send(self) -> None:
        if self.dispatcher.sendable:
            for session, parts in self.dispatcher.take_parts(self._clock()).items():
                session.send(Submit(parts))

    def _receive(self, session: Session, message: Submitted) -> None:
        round_trip_s = self.dispatcher.receive(message, now := self._clock())
        self._linger.hear(session.peer, message.wall_ms / 1000 - time.time(), now)
        if metrics.is_sampled():
            metrics.WAITS.network.observe(max(0.0, round_trip_s - message.held_s))
        self._send()
        self._answer()

    def _answer(self, partly_before: float = float("-inf")) -> None:
        """Answers the groups that have all their results, and what can be answered of those that began before then."""
        for group in [group for group in self._inflight if group.is_mostly_settled]:
            work, places = self._inflight.pop(group)
            self._window.finish(work)
            self._last_turn = self._groups.get(group, now := self._clock()), now
            self.release(places)
            if self._admission.has_waiting or (self._freed and self.bulk.has_waiting):
                self._plan_turn(at_once=not self._inflight)
        for group, began in [each for each in self._groups.items() if not each[0].unsettled or each[1] < partly_before]:
            if not group.unsettled:
                metrics.ACKNOWLEDGE_SECONDS.observe(self._clock() - self._groups.pop(group))
            saved, answers, late, others = group.take_answers()
            self.batch.respond_ok(saved, answers)
            if late:
                self.batch.respond([*late], [*late.values()])
            for exchange, response in others:
                if exchange in group.surging and type(exchange) is not Hurried:  # Its sender would be back at once.
                    pause_s = min(began + EARLIEST_REFUSAL_S - self._clock(), REFUSE_AFTER_S - exchange.waited_s())
                    asyncio.get_running_loop().call_later(pause_s, exchange.respond, response)
                else:
                    exchange.respond(response)

    # What waits for longer than a turn

    def _plan_review(self) -> None:
        """Planned turns do the review, so no timer need wake the process unless the answers are falling behind."""
        is_needed = len(self._groups) > 2 or (self._watching and (self._groups or self._admission.has_waiting))
        if (is_needed or self.bulk.has_waiting) and self._next_review is None and not self._stopped:
            self._next_review = asyncio.get_running_loop().call_later(_REVIEW_S, self._review_again)

    def _review_again(self) -> None:
        self._next_review = None
        if self._admission.has_waiting:
            self._plan_turn()
        self._review(self._clock())
        self._send()
        self._plan_review()

    def _review(self, now: float) -> None:
        if now >= self._reviewed_at + _REVIEW_S / 2:
            self._reviewed_at = now
            self._window.update(self._runnable_s(), now, self._waited_s())
            self._window.replaces_credit = self.dispatcher.waive_credit(self._window.is_short_of_cpu, now)
            self.bulk.drop_stalled(now)
            if self.bulk.has_waiting:
                self._admit_bulk()
                self.bulk.admit_light(now)
                self.bulk.refuse_overdue(now, self._overload.slack_s)
            if self._groups:
                self.dispatcher.review(now)
                self._answer(now - _REVIEW_S / 2)
