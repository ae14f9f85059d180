"""A gateway's answers, over real timelines that change between any two of them."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from kestrel.changes import endpoint, leader, lines
from kestrel.changes.cursor import FORMAT, Cursor, Place, Scope, parse_cursor
from tests.slowpath.world import MIDNIGHT, World, event


@pytest.fixture
def worlds(tmp_path, monkeypatch):
    worlds = [World(tmp_path / name) for name in "ab"]

    async def ask_leader(node, number, request, _):
        async def confirmed(*_):
            return worlds[number]

        monkeypatch.setattr(leader.source, "confirmed", confirmed)
        return await leader.read_changes(node, request)

    async def read_files(node, world, lane, files, function, reading):
        return function(world.store, reading)

    monkeypatch.setattr(endpoint.source, "ask_leader", ask_leader)
    monkeypatch.setattr(endpoint.source, "check_open", lambda node: None)
    monkeypatch.setattr(leader, "read_files", read_files)
    monkeypatch.setattr(lines, "PAGE_ROWS", 4)
    monkeypatch.setattr(endpoint, "ANSWER_BYTES", 1)
    return worlds


async def ask(cursor):
    answer = endpoint._Answer(SimpleNamespace(workers=SimpleNamespace(turn=lambda *_: asyncio.Lock())), cursor)
    await answer.survey()
    *windows, last = map(json.loads, b"".join([piece async for piece in answer.lines()]).splitlines())
    return windows, parse_cursor(last["cursor"]), last["more"]


async def test_the_last_answer_has_every_change_that_was_made_before_its_request(worlds):
    cursor, more, table, sent = Cursor(FORMAT, "", Scope(0, 1), [Place()] * 2, []), True, {}, 0
    while more:
        sent += 1
        assert sent < 40, "busy partitions kept the follower from ever finishing"
        for name, world in zip("ab", worlds, strict=True):
            world.send(*(event(f"{sent}-{n}", MIDNIGHT - 99 + n, advertiser=name) for n in range(3)))
            world.settle()
        windows, cursor, more = await ask(cursor)
        table |= {(each["advertiser"], each["start"]): each["campaigns"]["c"]["impressions"] for each in windows}
    assert sent > 2 and list(table.values()) == [sent] * 6
    assert (await ask(cursor))[::2] == ([], False)
