"""Sends files to a cluster: one thread reads, two convert, and several requests are in flight."""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import replace
from functools import cache
from typing import Any

import numpy as np

from kestrel.client import AsyncClient
from kestrel.client.delivery import Parcel
from kestrel.client.receipts import POLL_S, Receipts
from kestrel.client.tasks import task_group
from kestrel.client.transport import Request
from kestrel.counting.types import BUILT_IN_TYPES
from kestrel.errors import Conflict, Invalid, NotFound
from kestrel.limits import MIB
from kestrel.loading.claiming import Claimant, Outgoing, Spool
from kestrel.loading.duplicates import COMPARED_ROWS, Duplicates
from kestrel.loading.measures import with_measured_fields
from kestrel.loading.rejects import Rejects
from kestrel.loading.rows import Events, bytes_of
from kestrel.loading.screening import Screen
from kestrel.loading.source import Source, converting, read_parts
from kestrel.sources.wire import Verdict

BODY_BYTES = 2 * MIB
"""Large enough to make a request's own cost nothing, and small enough not to delay live events behind it."""


class Loader:
    def __init__(
        self,
        client: AsyncClient,
        rejects: Rejects,
        duplicates: Duplicates,
        concurrency: int,
        patience: float,
        count_again: bool = False,
    ) -> None:
        self._client = client
        self._concurrency = concurrency
        self._patience = patience
        self._receipts = Receipts(client.transport, patience)
        self._duplicates = duplicates
        self._saved = 0
        self._unfinished: list[tuple[int, int]] = []
        self._next = (0, 1)
        self._compared_files = 0
        self._claimant: Claimant | None = None
        self._named: dict[str, Source] = {}
        self._count_again = count_again
        self.screen = Screen(lambda request: client.transport.call(request, patience))
        self.rejects = rejects
        self.claiming = False
        self.sending = True
        self.has_lost = False
        """Whether the cluster has lost something that it had taken from this run, as in a restore."""

    @property
    def saved(self) -> int:
        return self._saved + self._receipts.saved

    @property
    def pending(self) -> int:
        return self._receipts.pending

    @property
    def resume_at(self) -> tuple[int, int]:
        """The index of a source and a line in it. All before that is durable or among the rejects.

        The next run compares the lines that it skips, but it can't compare a file that is left out.
        """
        index, line = min([*self._unfinished, self._next])
        return (index, line) if index == self._compared_files else (self._compared_files, 1)

    async def learn_settings(self, sources: Sequence[Source]) -> None:
        """Call this first. It says which rows are duplicates, and what the cluster counts."""
        self._duplicates.set_window((await self._get("/v1/dedup-window"))["milliseconds"])
        await self.screen.learn_partitions()
        await self._learn_fields(sources)
        self._duplicates.summed = sources[0].mapping.summed

    async def _learn_fields(self, sources: Sequence[Source]) -> None:
        mapping = await with_measured_fields(sources[0].mapping, self._client.transport, self._patience)
        types = (await self._get("/v1/types"))["types"]
        mapping = replace(mapping, added_types=tuple(name for name in types if name not in BUILT_IN_TYPES))
        for source in sources:
            source.mapping = mapping

    async def _get(self, path: str) -> Any:
        return (await self.screen.call(Request("GET", path))).json()

    async def claim(
        self, sources: dict[str, Source], from_line: int, spool: Spool, apart_from: Sequence[str] = ()
    ) -> None:
        """For made ids: has the cluster record each source under its name. `load` then sends what was recorded."""
        claimant = Claimant(self._client.transport, self.screen, spool, apart_from, self._count_again)
        self.claiming = True
        try:
            await claimant.claim(sources, from_line)
        except (Conflict, Invalid) as error:
            raise type(error)(f"{error}. Nothing was sent") from error
        self._claimant, self._named, self.claiming = claimant, sources, False
        for source in sources.values():
            source.bytes_read = 0

    async def load(self, sources: Sequence[Source], from_line: int, wait: bool) -> None:
        self._next = (0, from_line)
        async with task_group() as tasks:
            following = tasks.create_task(self._follow_receipts())
            await self._send_all(sources)
            if self._claimant:
                await self._claimant.free_rejected(self._named)
            await self._compare()
            self.sending = False
            if not wait:
                following.cancel()

    async def _compare(self) -> None:
        """Call it with no request in flight, so that no row's original is among the next ones."""
        if sent := self._duplicates.take():
            found = await self.screen.verdicts(sent.keys, sent.advertisers, self._duplicates.summed, earlier=True)
            is_new = found == Verdict.NEW
            found[is_new] = await self.screen.verdicts(
                sent.keys[is_new], sent.advertisers.filter(is_new), self._duplicates.summed
            )
            self._duplicates.judge(sent, self.rejects, found, ~is_new)
        self._compared_files = self._next[0]

    async def _follow_receipts(self) -> None:
        try:
            while self.sending:
                await self._receipts.collect()
                await asyncio.sleep(POLL_S / 5 if not self.pending else POLL_S)
            await self._receipts.settle()
        except (Conflict, NotFound):
            self.has_lost = True
            raise

    async def _send_all(self, sources: Sequence[Source]) -> None:
        sending: set[asyncio.Task[None]] = set()

        async def until_in_flight(most: int) -> None:
            while len(sending) > most:
                sending.difference_update((await asyncio.wait(sending, return_when=asyncio.FIRST_COMPLETED))[0])

        async with task_group() as tasks:
            for index, source in enumerate(sources):
                self._next = max(self._next, (index, 1))
                parts = self._claimant.parts(source) if self._claimant else self._checked_parts(source, self._next[1])
                async for last_line, convert in parts:
                    if self._duplicates.held >= COMPARED_ROWS:
                        await until_in_flight(0)
                        await self._compare()
                    await until_in_flight(self._concurrency - 1)
                    while self._receipts.full:
                        await asyncio.sleep(POLL_S)
                    # Not the line after: a line of a JSON document may go on in the next part.
                    start, self._next = self._next, max(self._next, (index, last_line))
                    self._unfinished.append(start)
                    sending.add(tasks.create_task(self._send(source, convert, start)))

    async def _checked_parts(self, source: Source, from_line: int) -> AsyncIterator[Outgoing]:
        async for part in read_parts(source):
            convert = cache(part.events)
            if source.size is None:  # A pipe may outlast any setting.
                await self._learn_fields([source])
            if part.last_line >= from_line:
                if part.is_first:
                    await converting(part.check_start)
                await self.screen.note_readings(part, convert, self._count_again)
            yield part.last_line, convert

    async def _send(self, source: Source, convert: Callable[[], Events], start: tuple[int, int]) -> None:
        events = await converting(convert)
        decoded = await converting(events.decoded, source.mapping.added_types)
        await self.screen.learn_for(decoded)
        reasons, skipped = dict[int, str](), int(events.lines.searchsorted(start[1]))
        for batch in events.batches(BODY_BYTES, skipped):
            parcel = Parcel(bytes_of(events.json[batch]), batch.stop - batch.start)
            try:
                delivery = await parcel.deliver(self._client.transport, self._patience)
            except Conflict:
                self.has_lost = True
                raise
            reasons |= (rejected := {batch.start + (each.index or 0): each.reason for each in delivery.rejected})
            if self._claimant and rejected and not parcel.in_doubt:
                self._claimant.note_rejected(source, decoded.text("id").filter(np.isin(decoded.indexes, [*rejected])))
            self._saved += delivery.saved
            self._receipts.add(delivery.receipts)
        self._duplicates.add(source.name, events.lines, written := decoded.without(reasons), start[1])
        if source.mapping.summed or source.mapping.viewed:
            self.screen.note_uncovered(written.without(range(skipped)))
        self.rejects.add(source.name, [each for each in events.without(reasons).rejects if each.line >= start[1]])
        self._unfinished.remove(start)
