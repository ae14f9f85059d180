"""Sends files to a cluster: one thread reads, others convert, and several requests are in flight."""

import asyncio
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import AsyncExitStack, closing

from kestrel.audit.marks import Marks
from kestrel.client import AsyncClient
from kestrel.client.delivery import Parcel
from kestrel.client.receipts import POLL_S, Receipts
from kestrel.client.tasks import task_group
from kestrel.client.transport import Request
from kestrel.errors import Invalid
from kestrel.limits import MIB
from kestrel.loading import cleaning
from kestrel.loading.duplicates import Duplicates
from kestrel.loading.lookalikes import Survey, leaving_out, refusal
from kestrel.loading.rejects import Rejects
from kestrel.loading.rows import Reject
from kestrel.loading.source import Part, Source
from kestrel.loading.turns import turn

BODY_BYTES = 2 * MIB
"""Large enough to make a request's own cost nothing, and small enough not to delay live events behind it."""


def usable_parts(source: Source, from_line: int = 1) -> Iterator[Part]:
    """The parts that reach `from_line`. Stops at once if no row at the start of the file can be read.

    That means wrong options rather than bad rows, and one message serves better than a million rejects.
    """
    with closing(source.parts()) as parts:
        for index, part in enumerate(parts):
            if part.last_line < from_line:
                continue
            if index == 0:
                first = part.convert()
                if not (len(first.lines) or any(cleaning.ADVICE in each.reason for each in first.rejects)):
                    reject = first.rejects[0]
                    raise Invalid(f"{source.name}, line {reject.line:,}: {reject.reason}")
            yield part


async def _read_next(parts: Iterator[Part]) -> Part | None:
    """Reads on a thread that can be left behind: a pipe may stay silent for ever, and Ctrl-C must still work."""
    future: Future[Part | None] = Future()
    future.set_running_or_notify_cancel()

    def read() -> None:
        try:
            future.set_result(next(parts, None))
        except Exception as error:
            future.set_exception(error)

    thread = threading.Thread(target=read, name="kestrel-read", daemon=True)
    thread.start()
    try:
        return await asyncio.wrap_future(future)
    finally:
        thread.join(timeout=1)


class Loader:
    def __init__(
        self, client: AsyncClient, rejects: Rejects, duplicates: Duplicates, concurrency: int, patience: float
    ) -> None:
        self._client = client
        self._concurrency = concurrency
        self._patience = patience
        self._receipts = Receipts(client.transport, patience)
        self._duplicates = duplicates
        self._knows_window = False
        self._saved = 0
        self._unfinished: list[tuple[int, int]] = []
        self._next = (0, 1)
        self._skipped: dict[Source, Marks] = {}
        self._turn = AsyncExitStack()
        self.rejects = rejects
        self.sending = True

    @property
    def saved(self) -> int:
        return self._saved + self._receipts.saved

    @property
    def pending(self) -> int:
        return self._receipts.pending

    @property
    def resume_at(self) -> tuple[int, int]:
        """The index of a source and a line in it. All before that is durable or among the rejects."""
        return min([*self._unfinished, self._next])

    @property
    def skipped(self) -> int:
        return sum(map(len, self._skipped.values()))

    async def look_for_lookalikes(
        self, sources: Sequence[Source], from_line: int, survey: Survey, skip: bool, tell: Callable[[str], None]
    ) -> None:
        """Reads the sources once without sending. Raises if it finds any, unless they are to be skipped."""
        for index, source in enumerate(sources):
            parts = source.parts() if index == 0 and from_line > 1 else usable_parts(source)
            while part := await _read_next(parts):
                await self._learn_dedup_window()
                await asyncio.to_thread(survey.add, index, await asyncio.to_thread(part.convert))
        await self._turn.enter_async_context(turn(survey.subjects(), tell))
        found = await survey.compare(self._client.transport, self._patience, self._duplicates.window_ms, from_line)
        if not skip and (error := refusal(found, [source.name for source in sources])):
            raise error
        self._skipped = {source: ids for source, ids in zip(sources, found.ids, strict=True) if len(ids)}

    async def end_turn(self) -> None:
        await self._turn.aclose()

    async def load(self, sources: Sequence[Source], from_line: int, wait: bool) -> None:
        self._next = (0, from_line)
        async with task_group() as tasks:
            following = tasks.create_task(self._follow_receipts())
            await self._send_all(sources)
            self.sending = False
            await self.end_turn()
            if not wait:
                following.cancel()

    async def _follow_receipts(self) -> None:
        while self.sending:
            await self._receipts.collect()
            await asyncio.sleep(POLL_S / 5 if not self.pending else POLL_S)
        await self._receipts.settle()

    async def _send_all(self, sources: Sequence[Source]) -> None:
        slots = asyncio.Semaphore(self._concurrency)
        async with task_group() as tasks:
            for index, source in enumerate(sources):
                self._next = max(self._next, (index, 1))
                parts = usable_parts(source, self._next[1])
                while part := await _read_next(parts):
                    await self._learn_dedup_window()
                    await slots.acquire()
                    while self._receipts.full:
                        await asyncio.sleep(POLL_S)
                    # Not the line after: a line of a JSON document may go on in the next part.
                    start, self._next = self._next, (index, part.last_line)
                    self._unfinished.append(start)
                    tasks.create_task(self._send(source, part, start)).add_done_callback(lambda _: slots.release())

    async def _learn_dedup_window(self) -> None:
        if not self._knows_window:
            reply = await self._client.transport.call(Request("GET", "/v1/dedup-window"), self._patience, True)
            self._duplicates.set_window(reply.json()["milliseconds"])
            self._knows_window = True

    async def _send(self, source: Source, part: Part, start: tuple[int, int]) -> None:
        events = (await asyncio.to_thread(part.convert)).since(start[1])
        if source in self._skipped:
            events = await asyncio.to_thread(leaving_out, events, self._skipped[source])
        rejects = list(events.rejects)
        for batch in events.batches(BODY_BYTES):
            lines, decoded = batch.lines, await asyncio.to_thread(batch.decoded)
            delivery = await Parcel(bytes(batch.ndjson), len(lines)).deliver(self._client.transport, self._patience)
            self._duplicates.add(source.name, lines, decoded, [each.index or 0 for each in delivery.rejected])
            self._saved += delivery.saved
            self._receipts.add(delivery.receipts)
            for each in delivery.rejected:
                rejects.append(Reject(int(lines[each.index or 0]), each.reason, each.event.decode()))
        self.rejects.add(source.name, sorted(rejects, key=lambda reject: reject.line))
        self._unfinished.remove(start)
