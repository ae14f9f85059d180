"""Bodies too large to decode on the event loop, or to hand to a leader in one piece."""

import asyncio
import contextlib
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Container

from kestrel import limits, metrics
from kestrel.counting.decode import Chunk, Router
from kestrel.errors import KestrelError, Overloaded
from kestrel.http.api import Exchange
from kestrel.http.messages import Coding, problem
from kestrel.http.unzip import claimed_size, inflate
from kestrel.ingest.answers import Context, Invalid, RequestGroup
from kestrel.ingest.dispatch import PartitionBatch
from kestrel.ingest.rejections import SEARCHED_BYTES, causes_of
from kestrel.overload import Level, Overload
from kestrel.partition.submit import Result

log = logging.getLogger(__name__)

_PIECE_BYTES = 512 * limits.KIB
_PIECES_IN_FLIGHT = 2
"""For each partition, from all large bodies together. Live events wait behind no more than these."""


class LargeBodies:
    """Decodes one at a time on a thread. Each then draws its partitions' credit piece by piece."""

    def __init__(
        self,
        context: Context,
        overload: Overload,
        start_group: Callable[[RequestGroup], list[PartitionBatch]],
        offer: Callable[[list[PartitionBatch]], None],
        overdue: Container[int],
    ) -> None:
        self._context, self._overload, self._start_group, self._offer = context, overload, start_group, offer
        self._overdue = overdue
        self._decoder = asyncio.Lock()
        self._junk = asyncio.Lock()
        """Bodies that look mostly invalid take turns of their own, so that they hold up no import."""
        self._places = defaultdict[int, asyncio.Semaphore](lambda: asyncio.Semaphore(_PIECES_IN_FLIGHT))
        self._taken_at: dict[int, float] = {}
        """When each partition last took a piece."""
        self._sizes: dict[asyncio.Task[None], int] = {}

    def admit(self, size: int) -> None:
        """While events are being shed, these are the heaviest requests of all. One at a time still gets through."""
        if self._sizes and self._overload.level is Level.EVENTS:
            size = limits.LARGE_BODY_BYTES
        self._check_room(size)

    def start(self, exchange: Exchange, body: bytes, document: bool, junk: bool, held_s: float) -> asyncio.Task[None]:
        """The task ends once all its events are settled. The body has waited `held_s` behind another."""
        unzipped = min(claimed_size(body, exchange.head.request.coding), limits.BODY_BYTES_UNZIPPED)
        self.admit(size := max(len(body), limits.MIB, unzipped))
        task = asyncio.create_task(self._ingest(exchange, [body], document, junk, held_s))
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

    async def _ingest(self, exchange: Exchange, body: list[bytes], document: bool, junk: bool, held_s: float) -> None:
        """The body comes in a list, so that it can be let go once it is decoded."""
        request, rejections = exchange.head.request, self._context.rejections
        try:
            async with self._junk if junk else self._decoder:
                events, invalid, chunks, text = await asyncio.to_thread(
                    self._decode, body.pop(), request.coding, document
                )
                rejections.note_invalid(request.caller, invalid.causes, text, document, events)
                await invalid.write_down()
            if task := asyncio.current_task():
                self._sizes[task] = 0
                self._check_room(size := sum(chunk.size for chunk in chunks))
                self._sizes[task] = size
        except KestrelError as error:
            rejections.note_failure(request.caller, error)
            exchange.respond(problem(error))
            return
        except Exception:
            log.exception("decoding a large body failed")
            exchange.respond(problem(KestrelError("the gateway met a bug; its log has the details")))
            return
        group = RequestGroup(self._context, [exchange], [events], {0: invalid} if invalid.causes else {}, chunks)
        pieces, taken = defaultdict[int, list[PartitionBatch]](list), dict[PartitionBatch, asyncio.Future[bool]]()
        for batch in self._start_group(group):
            pieces[batch.chunk.partition].append(batch)

        def settled(batch: PartitionBatch, result: Result) -> None:
            if (waiter := taken.pop(batch, None)) and not waiter.done():
                waiter.set_result(result.status == "done")

        group.on_settled = settled
        await asyncio.gather(*(self._deliver(batches, taken, held_s) for batches in pieces.values()))
        self._offer([])  # It answers a group whose last pieces were never offered.

    def _decode(self, body: bytes, coding: Coding | None, document: bool) -> tuple[int, Invalid, list[Chunk], bytes]:
        """The last item is the beginning of the unzipped body, if any event is invalid."""
        content = bytearray()
        if coding:
            for piece in inflate(body, coding, limits.BODY_BYTES_UNZIPPED):
                content += piece
        router = Router(self._context.settings.partitions, self._context.added_types)
        events, invalid = router.add(content if coding else body, document)
        text = bytes((content if coding else body)[:SEARCHED_BYTES]) if invalid else b""
        return events, Invalid(causes_of(invalid), invalid), router.drain(_PIECE_BYTES), text

    async def _deliver(
        self, batches: list[PartitionBatch], taken: dict[PartitionBatch, asyncio.Future[bool]], held_s: float
    ) -> None:
        """Sends one partition's pieces in order. After one fails, the rest are refused without waiting."""
        partition, unsent = batches[0].chunk.partition, batches[::-1]
        began = time.monotonic() - (stalled_s := held_s if partition in self._overdue else 0.0)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limits.INGEST_DEADLINE_S - stalled_s) as deadline, self._places[partition]:
                deadline.reschedule(None)
                batches[0].stalled_s = time.monotonic() - max(began, self._taken_at.get(partition, began))
                while unsent:
                    waiter = taken[unsent[-1]] = asyncio.get_running_loop().create_future()
                    self._offer([unsent.pop()])
                    if not await waiter:
                        break
                    self._taken_at[partition] = time.monotonic()
        for batch in unsent:
            batch.owner.settle(batch, Result("refused"), "credit")
