"""At a gateway, equal long reads that are too old to be refused take one answer."""

import asyncio
import time
from types import SimpleNamespace

from kestrel.errors import Overloaded
from kestrel.serving import source
from kestrel.serving.counts import ReadCounts
from kestrel.serving.reads import Reads
from kestrel.serving.sharing import Sharing
from kestrel.serving.throttle import Throttle
from kestrel.serving.windows import Query
from tests.serving.test_channel import on_virtual_clock


def test_a_crowd_that_a_stall_made_overdue_gets_answers_and_none_from_before_its_read(monkeypatch):
    async def story():
        reads, worker, queued = Reads.__new__(Reads), asyncio.Lock(), []
        reads._host, reads._throttle, reads._sharing = None, Throttle(), Sharing()

        async def ask(_, read, __, after, ___):
            if len(queued) >= 4 and not read.haste.overdue_s:
                raise Overloaded("the queue is full")
            queued.append(began := time.monotonic())
            try:
                async with worker:
                    await asyncio.sleep(0.1)
            finally:
                queued.pop()
            return SimpleNamespace(rest=None, of=(read.query.edges, after)), began

        async def read(number):
            await asyncio.sleep(number / 1000)
            query, after = Query("a", None, [0, 1 + number % 5], True, None), number % 2 or None
            asked = time.monotonic()
            counts, began = await reads._ask(after, asked - 1, ReadCounts(query, False, partition=0))
            assert counts.of == (query.edges, after) and began >= asked
            return time.monotonic() - asked

        monkeypatch.setattr(source, "ask", ask)
        assert max(await asyncio.gather(*map(read, range(400)))) < 5

    on_virtual_clock(story(), monkeypatch)
