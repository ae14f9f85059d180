"""Bodies too large to decode on the event loop, or to hand to a leader in one piece."""

import asyncio
import logging
from collections import Counter, defaultdict
from typing import Protocol

from kestrel import limits, metrics
from kestrel.counting.decode import Chunk, Router
from kestrel.errors import KestrelError, Overloaded
from kestrel.http.api import Exchange, Upload
from kestrel.http.messages import Coding, problem
from kestrel.http.unzip import claimed_size, inflate
from kestrel.ingest.answers import Context, Invalid, RequestGroup
from kestrel.ingest.bodies import BUSY
from kestrel.ingest.bulk import Bulk
from kestrel.ingest.deadlines import Hurried, is_answered
from kestrel.ingest.dispatch import Dispatcher, PartitionBatch
from kestrel.ingest.rejections import SEARCHED_BYTES, causes_of
from kestrel.load.overload import REFUSE_AFTER_S
from kestrel.partition.submit import Result
from kestrel.timeline.stripes import home_of

log = logging.getLogger(__name__)

_PIECE_BYTES = 512 * limits.KIB
"""A body has one piece in flight for each log."""
_DOMINANT_SHARE, _BODIES_FOR_A_DOMINANT_LOG = 0.75, 2


class _WholeBody:
    """An `Upload` for a body that had to be read before its size was known, or whose sender was slow."""

    length, is_over = 0, False

    def __init__(self, exchange: Exchange) -> None:
        self.head, self._exchange = exchange.head, exchange
        self.refusal: asyncio.Future[KestrelError | None] = asyncio.get_running_loop().create_future()
        """It is never raised: its traceback would keep the body in a cycle."""

    @property
    def is_held(self) -> bool:
        return not self.refusal.done()

    def proceed(self) -> None:
        if self.is_held:
            self.refusal.set_result(None)

    def refuse(self, error: KestrelError) -> None:
        self.refusal.set_result(error)

    def has_left(self) -> bool:
        return self._exchange.has_left()

    def has_unread_input(self) -> bool:
        return True

    def waited_s(self) -> float:
        """A wait behind its own connection's earlier requests is no sign of overload."""
        return 0.0 if self._exchange.is_pipelined else self._exchange.waited_s()


class Gateway(Protocol):
    dispatcher: Dispatcher
    bulk: Bulk

    def now(self) -> float: ...

    def queue_bulk(self, upload: Upload, work: int) -> None: ...

    def release(self, connections: list[int]) -> None: ...

    def shrink(self, connection: int, work: int) -> None: ...

    def start_group(self, group: RequestGroup, now: float) -> list[PartitionBatch]: ...

    def send_pieces(self, batches: list[PartitionBatch], has_room: bool = True) -> None: ...


def _dominant_logs(chunks: list[Chunk]) -> set[int]:
    """Those of a partition that has nearly all of a body, and would hold up the rest."""
    sizes = Counter[int]()
    for chunk in chunks:
        sizes[home_of(chunk.partition)] += chunk.size
    homes = {home for home, size in sizes.items() if _DOMINANT_SHARE < size / sizes.total() < 1}
    return {chunk.partition for chunk in chunks if home_of(chunk.partition) in homes}


class LargeBodies:
    """Decodes one at a time on a thread. Each partition then gets its events piece by piece."""

    def __init__(self, context: Context, gateway: Gateway) -> None:
        self._context, self._gateway = context, gateway
        self._decoder = asyncio.Lock()
        self._junk = asyncio.Lock()
        """Bodies that look mostly invalid take turns of their own, outside the window, and hold up no import."""
        self._turns = defaultdict[int, asyncio.Semaphore](lambda: asyncio.Semaphore(_BODIES_FOR_A_DOMINANT_LOG))
        self._sizes: dict[asyncio.Task[None], int] = {}

    def start(self, exchange: Exchange, body: bytes, document: bool, junk: bool) -> asyncio.Task[None]:
        """The task ends once all its events are settled. The caller must then release its place in the window."""
        unzipped = min(claimed_size(body, exchange.head.request.coding), limits.BODY_BYTES_UNZIPPED)
        self._check_room(size := max(len(body), limits.MIB, unzipped))
        task = asyncio.create_task(self._ingest(exchange, [body], size, document, junk))
        self._sizes[task] = size
        task.add_done_callback(self._sizes.pop)
        return task

    async def close(self) -> None:
        for task in self._sizes:
            task.cancel()
        await asyncio.gather(*self._sizes, return_exceptions=True)

    def _check_room(self, size: int) -> None:
        if sum(self._sizes.values()) + size > limits.LARGE_BODY_BYTES:
            metrics.SHED_REQUESTS.labels("large_bodies").inc()
            raise Overloaded("this gateway holds as many large bodies as it can; send it again shortly")

    async def _ingest(self, exchange: Exchange, body: list[bytes], size: int, document: bool, junk: bool) -> None:
        """The body comes in a list, so that it can be let go once it is decoded."""
        request, rejections = exchange.head.request, self._context.rejections
        gateway, connection = self._gateway, exchange.head.sender.connection
        try:
            if junk:
                gateway.bulk.release(connection)
            elif not gateway.bulk.claim(connection, size):
                gateway.queue_bulk(whole := _WholeBody(exchange), size)
                if refusal := await whole.refusal:
                    self._fail(exchange, refusal)
                    return
                gateway.bulk.claim(connection, size)
            async with self._junk if junk else self._decoder:
                self._require_wanted(exchange)
                types = self._context.added_types()
                events, invalid, chunks, text = await asyncio.to_thread(
                    self._decode, body.pop(), request.coding, document
                )
                rejections.note_invalid(request.caller, invalid.causes, text, document, events)
                await invalid.write_down()
            decoded = sum(chunk.size for chunk in chunks)
            if task := asyncio.current_task():
                self._sizes[task] = 0
                self._check_room(decoded)
                self._sizes[task] = decoded
            self._require_wanted(exchange)
        except KestrelError as error:
            self._fail(exchange, error)
            return
        except Exception:
            log.exception("decoding a large body failed")
            exchange.respond(problem(KestrelError("the gateway met a bug; its log has the details")))
            return
        group = RequestGroup(self._context, [exchange], [events], {0: invalid} if invalid.causes else {}, chunks, types)
        pieces, taken = defaultdict[int, list[PartitionBatch]](list), dict[PartitionBatch, asyncio.Future[bool]]()
        for batch in gateway.start_group(group, gateway.now()):
            pieces[batch.chunk.partition].append(batch)

        def settled(batch: PartitionBatch, result: Result) -> None:
            if (waiter := taken.pop(batch, None)) and not waiter.done():
                waiter.set_result(result.status == "done")

        def stop_waiting() -> None:
            for batch in list(taken):
                settled(batch, Result("unconfirmed"))

        group.on_settled = settled
        if isinstance(exchange, Hurried):
            exchange.on_deadline = stop_waiting
        dominant = _dominant_logs(chunks)
        # Events for these wait outside the window. Otherwise bodies would be refused whole, for one partition's sake.
        if slow := dominant | set(filter(gateway.dispatcher.is_behind_alone, pieces)):
            others = sum(chunk.size for chunk in chunks if chunk.partition not in slow)
            gateway.shrink(connection, size * others // decoded)
        async with asyncio.TaskGroup() as slowly:
            for number in slow:
                deliver = self._deliver_in_turn if number in dominant else self._deliver
                slowly.create_task(deliver(exchange, pieces.pop(number), taken))
            await asyncio.gather(*(self._deliver(exchange, batches, taken) for batches in pieces.values()))
            if slow:
                gateway.release([connection])
        gateway.send_pieces([])  # It answers a group whose last pieces were never offered.
        if group.types_read is not None:  # Until then the body takes memory, but need hold up no other.
            gateway.release([connection])
            await asyncio.shield(group.types_read)

    def _fail(self, exchange: Exchange, error: KestrelError) -> None:
        self._context.rejections.note_failure(exchange.head.request.caller, error)
        exchange.respond(problem(error))

    def _is_wanted(self, exchange: Exchange) -> bool:
        """A sender that has only finished sending looks like one that has left, so that counts only in overload."""
        gateway = self._gateway
        return not (is_answered(exchange) or (gateway.bulk.is_overloaded(gateway.now()) and exchange.has_left()))

    def _require_wanted(self, exchange: Exchange) -> None:
        if not self._is_wanted(exchange):
            raise Overloaded(BUSY)

    def _decode(self, body: bytes, coding: Coding | None, document: bool) -> tuple[int, Invalid, list[Chunk], bytes]:
        """The last item is the beginning of the unzipped body, if any event is invalid."""
        content = bytearray()
        if coding:
            for piece in inflate(body, coding, limits.BODY_BYTES_UNZIPPED):
                content += piece
        router = Router(self._context.settings.partitions, self._context.added_types)
        events, invalid = router.add(content if coding else body, document)
        text = bytes((content if coding else body)[:SEARCHED_BYTES]) if invalid else b""
        return events, Invalid(causes_of(invalid), invalid), router.drain(_PIECE_BYTES, logs=self._context.logs()), text

    async def _deliver_in_turn(
        self, exchange: Exchange, batches: list[PartitionBatch], taken: dict[PartitionBatch, asyncio.Future[bool]]
    ) -> None:
        turns = self._turns[batches[0].chunk.partition]
        try:
            async with asyncio.timeout(REFUSE_AFTER_S / 2):
                await turns.acquire()
        except TimeoutError:
            self._gateway.send_pieces(batches, has_room=False)
            return
        try:
            await self._deliver(exchange, batches, taken)
        finally:
            turns.release()

    async def _deliver(
        self, exchange: Exchange, batches: list[PartitionBatch], taken: dict[PartitionBatch, asyncio.Future[bool]]
    ) -> None:
        """Sends one partition's pieces in order. After one fails, the rest are refused without waiting.

        Only the first needs credit. To refuse a later one would waste the others, if the sender repeats whole bodies.
        """
        gateway, first, unsent = self._gateway, batches[0].chunk, batches[::-1]
        if gateway.dispatcher.lacks_credit(first, gateway.now()):
            gateway.send_pieces(batches, has_room=False)  # That spares the neighbours of whoever is to blame.
            return
        while unsent and self._is_wanted(exchange):
            waiter = taken[unsent[-1]] = asyncio.get_running_loop().create_future()
            gateway.send_pieces([unsent.pop()])
            if not await waiter:
                break
        for batch in unsent:
            batch.owner.settle(batch, Result("refused"), "credit")
