"""An event that `offer` has taken is delivered, whatever happened to earlier calls or to the process."""

import gc
import math
import os
import sys
from itertools import count

import msgspec
import pytest

from kestrel.client import AsyncClient
from kestrel.client.backlog import Backlog
from kestrel.client.delivery import encode_event
from kestrel.errors import Invalid, KestrelError
from tests.client.fake_gateway import FakeGateway, event


def is_interrupted(sender, offered, step):
    """Python runs signal handlers when a function begins, and when a built-in one has returned."""
    steps = count()

    def interrupt(_frame, kind, _):
        if kind in ("call", "c_return") and next(steps) == step:
            raise KeyboardInterrupt

    try:
        gc.disable()  # A finalizer would swallow the exception.
        sys.setprofile(interrupt)
        sender.offer(offered)
    except KeyboardInterrupt:
        return True
    finally:
        sys.setprofile(None)
        gc.enable()
    return False


@pytest.mark.parametrize("on_disk", [False, True])
@pytest.mark.parametrize("batch_bytes", [1, 1000])
async def test_an_interrupted_offer_harms_no_other_event(tmp_path, on_disk, batch_bytes):
    async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
        for step in count():
            gateway.written.clear()
            async with client.sender(batch_bytes=batch_bytes, **({"queue_dir": tmp_path} if on_disk else {})) as sender:
                if not is_interrupted(sender, event(0), step):
                    break
                assert sender.offer(event(1))
            assert "e1" in gateway.written, step
            assert (sender.stats.waiting, sender.stats.rejected, [*tmp_path.rglob("*.events")]) == (0, 0, []), step
    assert step > 10


def test_a_flush_waits_for_an_event_that_was_stored_just_before_an_interruption():
    """Bug 2474. Otherwise `close` could report it as undelivered while it is being sent."""

    class Interrupted(Backlog):
        def _store(self, batch, event):
            super()._store(batch, event)
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        (backlog := Interrupted(1)).add(b"{}")
    assert backlog.has_before(math.inf, frozenset()) and backlog.close() == [b"{}"]


async def test_a_forked_childs_event_is_not_taken(monkeypatch):
    async with FakeGateway() as gateway, AsyncClient(gateway.url, "t") as client:
        sender, child = client.sender(), os.getpid() + 1
        with monkeypatch.context() as patch, pytest.raises(KestrelError, match="before a fork"):
            patch.setattr(os, "getpid", lambda: child)
            sender.offer(event(0))


def test_raw_json_with_line_ends_stays_one_event():
    assert encode_event({"id": "e", "own": [msgspec.Raw(b'{\n "a": 1\r\n}')]}) == b'{"id":"e","own":[{"a":1}]}'


def test_what_can_not_be_one_line_of_json_is_invalid():
    circular = event(0)
    circular["own"] = circular
    deep = b'{"a":%b}' % (b"[" * 100_000 + b"]" * 100_000)
    for each in deep, circular, {"a": msgspec.Raw(b'"\n"')}, b'{"a":"\n"}':
        with pytest.raises(Invalid):
            encode_event(each)
