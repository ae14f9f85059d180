import asyncio
from types import SimpleNamespace

import pytest

from kestrel import limits
from kestrel.errors import Overloaded, Unavailable
from kestrel.serving import counts, held
from kestrel.serving.render import Watermark
from kestrel.settings import Settings
from kestrel.times import uptime
from tests.serving.test_channel import on_virtual_clock


async def test_unread_answers_are_bounded_for_each_advertiser_and_in_all(monkeypatch):
    monkeypatch.setattr(limits, "HELD_ANSWER_BYTES", 16)
    answers = held.HeldAnswers()
    ticket = answers.hold("a", [b"12345", b"678"])
    answers.check_room("b")
    with pytest.raises(Overloaded, match="this advertiser"):
        answers.check_room("a")
    with pytest.raises(Overloaded, match="too many"):
        answers.hold("b", [b"123456789"])
    assert answers.take(ticket) == b"12345"
    answers.check_room("a")
    answers.drop(answers.hold("b", [b"123456789"]))
    assert answers.take(ticket) == b"678"


async def test_an_answer_that_nobody_fetches_is_forgotten(monkeypatch):
    monkeypatch.setattr(held, "FORGET_AFTER_S", 0.01)
    answers = held.HeldAnswers()
    ticket = answers.hold("a", [b"1"])
    await asyncio.sleep(0.05)
    with pytest.raises(Unavailable, match="too slowly"):
        answers.take(ticket)


async def test_a_gateway_keeps_an_answer_for_as_long_as_its_slow_reader_is_there(monkeypatch):
    answers, kept = held.HeldAnswers(), asyncio.Queue()
    rest = counts.Rest("n0", answers.hold("a", [b"2"]), 1)

    async def ask(*_):
        return counts.Counts(Watermark(1, 0, 0, 0, 0), b"1", rest=rest), uptime()

    async def call(_, request, *__, **___):
        return answers.take(request.ticket)

    monkeypatch.setattr(held, "REMIND_EVERY_S", 0.01)
    monkeypatch.setattr(counts.source, "ask", ask)
    network = SimpleNamespace(call=call, send=lambda _, message, bulk=False: kept.put_nowait(message))
    node = SimpleNamespace(view=SimpleNamespace(settings=Settings()), network=network)
    monkeypatch.setattr(counts, "query_of", lambda _: None)
    download = await counts.get(node, SimpleNamespace(advertiser="a", choice=lambda *_: "json"), None, False)
    await anext(download.chunks)
    assert [await asyncio.wait_for(kept.get(), 10) for _ in range(8)] == [counts.KeepRest(rest.ticket)] * 8
    assert [piece async for piece in download.chunks] == [b"2]}"]
    assert kept.get_nowait() == counts.DropRest(rest.ticket)


async def test_a_gateway_drops_an_answer_that_it_refuses_for_its_cursor(monkeypatch):
    async def ask(_):
        return counts.Counts(Watermark(1, 0, 0, 0, 0), b"1", rest=counts.Rest("n0", 7, 1)), uptime()

    sent = []
    network = SimpleNamespace(send=lambda _, message: sent.append(message))
    node = SimpleNamespace(view=SimpleNamespace(settings=Settings()), network=network)
    monkeypatch.setattr(counts, "query_of", lambda _: None)
    with pytest.raises(counts.source.CursorAhead):
        await counts.get(node, SimpleNamespace(advertiser="a", choice=lambda *_: "json"), 2, False, ask)
    assert sent == [counts.DropRest(7)]


def test_each_reminder_gives_an_answer_its_whole_time_again(monkeypatch):
    async def story():
        answers = held.HeldAnswers()
        ticket = answers.hold("a", [b"1"])
        for _ in range(5):
            await asyncio.sleep(held.FORGET_AFTER_S * 0.9)
            answers.keep(ticket)
        assert answers.take(ticket) == b"1"

    on_virtual_clock(story(), monkeypatch)
