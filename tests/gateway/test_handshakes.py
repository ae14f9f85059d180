"""How many new TLS connections a node passes on to its relays, and which."""

import asyncio
import contextlib
import socket

import pytest

from kestrel.http.handshakes import Handshakes, Pace


def begun_in_a_second(waiting_share, is_overloaded):
    """Of a flood that has lasted for five."""
    now, begun = 0.0, 0
    pace = Pace(lambda: now * waiting_share, lambda: is_overloaded, now)
    for step in range(600):
        now = step / 100
        while pace.allows(now):
            pace.spend()
            begun += step >= 500
    return begun


def test_a_starved_node_lets_only_a_trickle_through():
    assert 50 <= begun_in_a_second(0.7, True) <= 70


@pytest.mark.parametrize(("waiting_share", "is_overloaded"), [(0.1, True), (0.7, False)])
def test_a_node_that_has_a_core_or_keeps_up_holds_little_back(waiting_share, is_overloaded):
    assert begun_in_a_second(waiting_share, is_overloaded) > 2000


async def test_a_light_address_passes_a_flood_and_those_who_left_cost_no_handshake(monkeypatch):
    begun, is_open = [], False
    monkeypatch.setattr(Pace, "allows", lambda *_: is_open)
    with contextlib.ExitStack() as cleanup:
        listening = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        handshakes = Handshakes(lambda client: begun.append(client.getpeername()[0]), lambda: True)
        cleanup.callback(handshakes.close)
        for number in range(201):
            source = "127.0.0.1" if number else "127.0.0.2", 0
            client = cleanup.enter_context(socket.create_connection(listening.getsockname(), 30, source))
            accepted = cleanup.enter_context(listening.accept()[0])
            if number % 2:
                client.close()
                assert accepted.recv(1) == b""
            handshakes.add(accepted)
        assert not begun
        is_open = True
        async with asyncio.timeout(30):
            while len(handshakes):
                await asyncio.sleep(0.01)
    assert begun[0] == "127.0.0.2" and len(begun) == 101


def test_a_node_with_a_tenth_of_a_core_lets_even_fewer_through():
    assert 15 <= begun_in_a_second(0.9, True) <= 25


def test_a_long_calm_earns_a_flood_no_head_start():
    pace, begun = Pace(lambda: 0.0, lambda: False, 0.0), 0
    for now in range(1, 101):
        assert pace.allows(now)
        pace.spend()
    while pace.allows(101):
        pace.spend()
        begun += 1
    assert begun <= 60


@pytest.mark.parametrize("is_swamped", [False, True])
async def test_only_a_swamped_node_turns_away_newcomers_and_only_of_a_flooding_address(monkeypatch, is_swamped):
    monkeypatch.setattr(Pace, "allows", lambda *_: False)
    monkeypatch.setattr("kestrel.http.arrivals._HALVING_S", 600)
    monkeypatch.setattr("kestrel.http.handshakes._SWAMPED_FOR_S", 600)
    with contextlib.ExitStack() as cleanup:
        listening, accepted = cleanup.enter_context(socket.create_server(("127.0.0.1", 0))), []
        handshakes = Handshakes(print, lambda: True, lambda: is_swamped)
        cleanup.callback(handshakes.close)
        for source in "127.0.0.2", *100 * ["127.0.0.1"]:
            cleanup.enter_context(socket.create_connection(listening.getsockname(), 30, (source, 0)))
            accepted.append(cleanup.enter_context(listening.accept()[0]))
            handshakes.add(accepted[-1])
        await asyncio.sleep(0.1)
        assert [handshakes.turns_away(each) for each in accepted[:2]] == [False, is_swamped]
