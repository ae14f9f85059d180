"""How a gateway spreads its partitions' pages over answers, with leaders that are scripted."""

import json
from collections import Counter

from kestrel.changes import endpoint
from kestrel.changes.cursor import FORMAT, Cursor, Place, Scope, Slice, parse_cursor
from kestrel.changes.leader import Changes
from kestrel.errors import Unavailable

PAGES = 2


async def test_busy_partitions_let_a_sweep_end_and_an_interrupted_one_catches_up(monkeypatch):
    passes, down = Counter(), set()

    async def leader(_, partition, request, __):
        """Each has two pages of changes, whenever it is asked."""
        if partition in down:
            raise Unavailable("no leader")
        page = request.place.slice.start if request.place.slice else 0
        if request.plan_only:
            return Changes(b"", Place(slice=Slice(page, PAGES, True)))
        passes[partition] += page + 1 == PAGES
        rest = Slice(page + 1, PAGES, True) if page + 1 < PAGES else None
        return Changes(b"[%d, %d]\n" % (partition, page), Place(slice=rest))

    async def ask():
        nonlocal cursor
        answer = endpoint._Answer(None, cursor)
        await answer.survey()
        *pages, last = [json.loads(chunk) async for chunk in answer.lines()]
        cursor = parse_cursor(last.pop("cursor"))
        return pages, last

    async def finish():
        """The last answer."""
        while (answer := await ask())[1]["more"]:
            pass
        return answer

    monkeypatch.setattr(endpoint.source, "ask_leader", leader)
    monkeypatch.setattr(endpoint, "ANSWER_BYTES", 1)
    cursor = Cursor(FORMAT, "", Scope(0, 1), [Place()] * 2, [])
    assert await ask() == ([[0, 0]], {"more": True})
    down.add(0)
    outage = {"unavailable": [{"partition": 0, "reason": "no leader"}]}
    assert await ask() == ([[1, 0]], {"more": True} | outage)
    assert await ask() == ([[1, 1]], {"more": True} | outage)
    pages, last = await finish()
    assert pages[-2:] == [[1, 0], [1, 1]] and last == {"more": False} | outage
    down.clear()
    assert await ask() == ([[0, 1]], {"more": True})
    pages, _ = await finish()
    assert all([partition, page] in pages for partition in (0, 1) for page in range(PAGES))
    assert max(passes.values()) <= 2 * (endpoint.SHORT_ROUNDS + 2)
