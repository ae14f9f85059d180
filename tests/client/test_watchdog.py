import asyncio
import math
import time

import pytest

from kestrel.client import AsyncClient
from kestrel.client.gateways import Gateways
from kestrel.client.watchdog import Patience, Watchdog, find_better, rivals_of
from tests.client.fake_gateway import FakeGateway, event
from tests.simulator.loop import VirtualLoop

OWN, SIBLING, OTHER = "http://a:1", "http://a:2", "http://b:1"
NEVER = math.inf, False


@pytest.mark.parametrize(
    ("own", "other", "better", "within_s"),
    [
        ((0.01, True), (0.001, True), None, 0.01),
        (NEVER, (0.01, True), OTHER, 0.21),
        pytest.param(NEVER, (0.3, True), OTHER, 1.2, id="the others are busy with its work"),
        ((0.01, False), (0.01, True), OTHER, 0.02),
        ((0.5, True), (0.01, True), OTHER, 0.21),
        pytest.param((0.6, True), (0.2, True), None, 0.6, id="all are busy, or the client is far away"),
        pytest.param(NEVER, (0.6, True), OTHER, 2.4, id="bug 2097: the others are very busy with its work"),
        pytest.param((4.5, True), (1.2, True), None, 4.5, id="all are so overloaded that some take seconds"),
        pytest.param((0.9, False), (1.2, True), OTHER, 1.4, id="a clear no counts, however slow the others are"),
        pytest.param((0.01, False), (0.01, False), None, 0.02, id="none is ready"),
        pytest.param(NEVER, NEVER, None, 2.2, id="the client is cut off"),
    ],
)
def test_a_gateway_is_left_only_for_one_that_proves_better(own, other, better, within_s, monkeypatch):
    async def is_ready(url, allowed_s):
        seconds, ready = own if url == OWN else other
        await asyncio.sleep(min(seconds, allowed_s))
        return ready and seconds <= allowed_s

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        monkeypatch.setattr("time.monotonic", runner.get_loop().time)
        assert runner.run(find_better(OWN, [OWN, SIBLING, OTHER], is_ready)) == better
        assert runner.get_loop().time() <= within_s + 1e-6


@pytest.mark.parametrize(
    ("steady_s", "own", "speaks_again", "left_after_s", "asked"),
    [
        pytest.param(11, NEVER, False, 1.4, [OWN], id="frozen, beside rivals that are busy with its work"),
        pytest.param(11, NEVER, True, None, [OWN], id="a stall that ends"),
        pytest.param(11, (0.1, True), False, None, [OWN], id="it shows life"),
        pytest.param(11, (0.1, False), False, 1.9, [OWN, OWN, OTHER], id="it is not ready"),
        pytest.param(5, NEVER, False, None, [OWN, OTHER], id="a stream that has just moved needs proof"),
    ],
)
def test_a_steady_stream_leaves_a_lifeless_gateway_unasked(
    steady_s, own, speaks_again, left_after_s, asked, monkeypatch
):
    questions, left = [], []

    async def is_ready(url, allowed_s):
        questions.append(url)
        seconds, ready = own if url == OWN else (0.6, True)
        await asyncio.sleep(min(seconds, allowed_s))
        return ready

    async def follow():
        loop = asyncio.get_running_loop()
        watchdog = Watchdog(OWN, [OWN, SIBLING, OTHER], is_ready, lambda url: left.append((url, loop.time() - began)))
        await asyncio.sleep(steady_s)
        began = loop.time()
        watchdog.heard()
        await asyncio.sleep(1.3)
        if speaks_again:
            watchdog.heard()
        await asyncio.sleep(1)
        watchdog.close()

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        monkeypatch.setattr("time.monotonic", runner.get_loop().time)
        runner.run(follow())
    assert left == ([(OTHER, pytest.approx(left_after_s))] if left_after_s else [])
    assert questions == asked


def test_a_gateway_of_the_same_host_is_the_last_choice():
    assert rivals_of(OWN, [OWN, SIBLING, OTHER]) == [OTHER]
    assert rivals_of(OWN, [OWN, SIBLING]) == [SIBLING]


def test_a_refusal_ends_the_doubts_until_answers_are_quick_again():
    patience = Patience()
    least = patience.seconds
    patience.note(0.01, 429)
    assert patience.seconds >= 10
    for _ in range(30):
        patience.note(0.1)
    assert patience.seconds == least


def test_patience_grows_under_overload_and_not_for_one_late_answer():
    patience = Patience()
    least = patience.seconds
    patience.note(15)
    assert patience.seconds == least
    for _ in range(50):
        patience.note(2)
    assert patience.seconds > 4


def test_waits_for_a_missing_leader_buy_a_silent_gateway_no_time():
    patience = Patience()
    least = patience.seconds
    for status in [429, 503] * 20:
        patience.note(2.5, status)
    assert patience.seconds == least


def test_a_sender_uses_other_gateways_for_a_while_once_one_has_dismissed_it():
    gateways = Gateways(["slow", "well", "proxy"])
    for url, closes in ("slow", False), ("slow", True), ("well", False), ("proxy", True), ("proxy", True):
        gateways.answered(url, time.monotonic(), closes=closes)
    assert {gateways.choose() for _ in range(6)} == {"well", "proxy"}
    for url in "well", "proxy":
        gateways.failed(url, time.monotonic())
    assert gateways.any_ready and gateways.choose() == "slow"


async def test_a_silent_gateway_gets_no_events_until_it_shows_life(monkeypatch):
    """Bug 2097. Each request that probed it came seconds late."""

    async def is_ready(url, _):
        probed.append(url)
        return has_woken

    monkeypatch.setattr("kestrel.client.gateways.FIRST_REST_S", 0.001)
    probed, has_woken = [], False
    async with FakeGateway() as frozen, FakeGateway() as well, AsyncClient([frozen.url, well.url], "t") as client:
        monkeypatch.setattr(client.transport, "_is_ready", is_ready)
        client.transport.gateways.failed(frozen.url, time.monotonic(), is_silent=True)
        async with asyncio.timeout(30):
            while len(probed) < 3:
                await client.send([event(0)])
            assert not frozen.written
            has_woken = True
            while not frozen.written:
                await client.send([event(1)])
