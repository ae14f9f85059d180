"""How much of its time a node gives to TLS handshakes, and to which."""

import asyncio
import contextlib
import socket
import ssl
import time
from types import SimpleNamespace

import pytest

from kestrel.http.handshakes import BURST_S, Handshakes


@contextlib.contextmanager
def crowd(monkeypatch, shake_hands, sources, is_overloaded, leaves=lambda number: False):
    """A connection from each source waits for its handshake, in whose place `shake_hands` gets the address."""

    def advance(self, handshake):
        shake_hands(handshake.client.getpeername()[0])
        self._drop(handshake)

    monkeypatch.setattr(Handshakes, "_advance", advance)
    monkeypatch.setattr("kestrel.http.arrivals._HALVING_S", 600)
    with contextlib.ExitStack() as cleanup:
        listening = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        handshakes = Handshakes(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), print, lambda: is_overloaded)
        for number, source in enumerate(sources):
            client = cleanup.enter_context(socket.create_connection(listening.getsockname(), 30, (source, 0)))
            accepted = cleanup.enter_context(listening.accept()[0])
            if leaves(number):
                client.close()
                assert accepted.recv(1) == b""
            handshakes.add(accepted)
        yield cleanup.enter_context(contextlib.closing(handshakes))


async def served(handshakes):
    async with asyncio.timeout(60):
        while len(handshakes):
            await asyncio.sleep(0.01)


@pytest.mark.parametrize(("is_overloaded", "share"), [(False, 0.5), (True, 0.05)])
async def test_a_flood_gets_only_its_share_of_the_time(monkeypatch, is_overloaded, share):
    """A slice has at most three of these handshakes, and no rest follows the last."""
    monkeypatch.setattr("kestrel.http.handshakes.BURST_S", 0.0)
    with crowd(monkeypatch, lambda _: time.sleep(0.005), ["127.0.0.1"] * 18, is_overloaded) as handshakes:
        began = time.monotonic()
        await served(handshakes)
    assert time.monotonic() - began > 0.95 * 15 * 0.005 / share


@pytest.mark.parametrize("has_turned_away", [False, True])
async def test_in_overload_all_may_reconnect_at_once_unless_senders_are_being_turned_away(monkeypatch, has_turned_away):
    """Each handshake takes a whole slice of a clock that never moves by itself."""
    clock, rests = SimpleNamespace(now=time.monotonic()), []
    monkeypatch.setattr("kestrel.http.handshakes.time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(Handshakes, "_plan", lambda _: None)

    def shake_hands(_):
        clock.now += 0.02

    with crowd(monkeypatch, shake_hands, ["127.0.0.1"] * 40, True) as handshakes:
        if has_turned_away:
            handshakes.put_last("127.0.0.9")
        while len(handshakes):
            handshakes._serve()
            rests.append(handshakes._rest_until - clock.now)
            clock.now += rests[-1]
    assert 0.02 / (0.02 + sum(rests) / 40) == pytest.approx(0.05 if has_turned_away else 0.5, rel=0.05)


async def test_senders_that_were_turned_away_wait_behind_all_others(monkeypatch):
    begun, sources = [], [f"127.0.0.{number}" for number in range(1, 11)]
    with crowd(monkeypatch, begun.append, sources, False) as handshakes:
        for source in sources[1:]:
            handshakes.put_last(source)
        await served(handshakes)
    assert begun[0] == sources[0] and len(begun) == 10


async def test_a_light_address_passes_a_flood_and_those_who_left_cost_no_handshake(monkeypatch):
    begun, sources = [], ["127.0.0.2", *["127.0.0.1"] * 200]
    with crowd(monkeypatch, begun.append, sources, True, leaves=lambda number: number % 2) as handshakes:
        await served(handshakes)
    assert begun[0] == "127.0.0.2" and len(begun) == 101


async def test_clients_that_have_proved_patient_get_every_other_turn(monkeypatch):
    begun, sources = [], [f"127.0.0.{number}" for number in range(1, 11)]
    ages_s = iter([100, 90, 80, *(0.4 * number for number in range(7, 0, -1))])
    monkeypatch.setattr("kestrel.http.handshakes.waited_s", lambda _: next(ages_s))
    with crowd(monkeypatch, begun.append, sources, False) as handshakes:
        await served(handshakes)
    assert [int(each.rpartition(".")[2]) for each in begun[:6]] == [10, 1, 9, 2, 8, 3]


@pytest.fixture
def clock(monkeypatch):
    """It moves only when told to. `serve_next` goes to the time for which handshakes have planned their next slice."""

    def call_later(seconds, serve):
        clock.due, clock.serve = clock.now + max(0.0, seconds), serve
        return SimpleNamespace(cancel=lambda: None)

    def serve_next():
        clock.now = max(clock.now, clock.due) + 1e-6
        clock.serve()

    def shake_hands(source):
        clock.begun.append(source)
        clock.now += 0.02

    clock = SimpleNamespace(now=1000.0, begun=[], serve_next=serve_next, shake_hands=shake_hands)
    loop = SimpleNamespace(call_later=call_later)
    monkeypatch.setattr("kestrel.http.handshakes.time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr("kestrel.http.handshakes.asyncio", SimpleNamespace(get_running_loop=lambda: loop))
    monkeypatch.setattr("kestrel.http.handshakes._unwatch", lambda _: None)
    monkeypatch.setattr("kestrel.http.handshakes.waited_s", lambda _: 0.0)
    return clock


@contextlib.contextmanager
def joining(handshakes, sources):
    with contextlib.ExitStack() as cleanup:
        listening = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        for source in sources:
            cleanup.enter_context(socket.create_connection(listening.getsockname(), 30, (source, 0)))
            handshakes.add(cleanup.enter_context(listening.accept()[0]))
        yield


def test_a_light_address_does_not_wait_out_a_floods_rest(monkeypatch, clock):
    with crowd(monkeypatch, clock.shake_hands, ["127.0.0.1"] * 100, True) as handshakes:
        while clock.due < clock.now + 0.3:
            clock.serve_next()
        came = clock.now
        with joining(handshakes, ["127.0.0.2"]):
            while "127.0.0.2" not in clock.begun:
                clock.serve_next()
        assert clock.now - came < 0.1
        assert clock.due - came > 0.6, "the flood must rest for that handshake too"


def test_many_light_addresses_keep_to_the_share_and_leave_turns_to_a_floods_patient_clients(monkeypatch, clock):
    began, light = clock.now, [f"127.0.0.{number}" for number in range(2, 152)]
    with crowd(monkeypatch, clock.shake_hands, ["127.0.0.1"] * 230, True) as handshakes:
        while clock.now < began + 5:
            clock.serve_next()
        before = len(clock.begun)
        with joining(handshakes, light):
            while len(clock.begun) < before + 280:
                clock.serve_next()
    assert clock.begun[before:][:40].count("127.0.0.1") == 20
    assert 0.02 * len(clock.begun) < 0.05 * (clock.now - began) + 2.1 * BURST_S


def test_turning_senders_away_does_not_make_each_rest_longer(monkeypatch, clock):
    with crowd(monkeypatch, clock.shake_hands, ["127.0.0.1"] * 40, True) as handshakes:
        while len(handshakes):
            assert clock.due - clock.now < 0.5
            clock.now = clock.due
            handshakes.put_last("127.0.0.9")
            clock.serve_next()


@pytest.mark.parametrize(("per_s", "is_crowd"), [(4, False), (10, True)])
def test_senders_that_come_one_by_one_are_a_crowd_if_they_come_often(per_s, is_crowd):
    handshakes = Handshakes(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), print, lambda: False)
    found = [handshakes._is_crowded(100 + number / per_s) for number in range(40)]
    assert found == [False] * 16 + [is_crowd] * 24
    assert not handshakes._is_crowded(200)
