"""What one update does to the streams that it was asked for."""

import asyncio
import time

import pytest

from kestrel.serving.polls import Update
from kestrel.serving.render import Watermark, answer_opening
from kestrel.serving.source import CursorAhead, check_cursor
from kestrel.serving.stream import Stream, deliver


class Reader:
    congested = False

    def __init__(self) -> None:
        self.received = b""
        self.stream = Stream("a1", None, 0, None, answer_opening("a1"), asyncio.get_running_loop().create_future())
        self.stream.feed.attach(self)

    def push(self, data: bytes) -> None:
        self.received += data

    def end_stream(self) -> None:
        pass

    def update(self, mark: Watermark, asked_s_ago: float = 0) -> bytes:
        self.received = b""
        deliver({self.stream.want(0): [self.stream]}, Update(mark, [b"{}"]), time.monotonic() - asked_s_ago)
        return self.received


async def test_a_reply_that_was_overtaken_is_dropped() -> None:
    reader = Reader()
    assert reader.update(Watermark(20, 0, 0, 0, 0)).startswith(b"id: 20\n")
    assert reader.update(Watermark(19, 0, 0, 0, 0)) == b""


async def test_time_spent_on_the_way_makes_a_message_stale() -> None:
    assert b'"stale":true' in Reader().update(Watermark(20, 0, 0, 0, age_ms=1000), asked_s_ago=2.1)


async def test_a_cursor_from_lost_records_is_refused_although_the_log_has_passed_it() -> None:
    reader, restored = Reader(), Watermark(1000, 0, 0, 0, 0, lost=((10, 900),))
    reader.update(Watermark(20, 0, 0, 0, 0))
    assert reader.update(restored).startswith(b"event: error\n")
    assert reader.stream.feed.closed
    with pytest.raises(CursorAhead):
        check_cursor(0, 20, restored)
    for cursor in (None, 0, 10, 900, 1000):
        check_cursor(0, cursor, restored)
