"""How much of its time a node gives to TLS handshakes, and to which."""

import asyncio
import contextlib
import socket
import ssl
import time

import pytest

from kestrel.http.handshakes import Handshakes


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


@pytest.mark.parametrize(("is_overloaded", "share"), [(False, 0.5), (True, 0.1)])
async def test_a_flood_gets_only_its_share_of_the_time(monkeypatch, is_overloaded, share):
    """A slice has at most three of these handshakes, and no rest follows the last."""
    with crowd(monkeypatch, lambda _: time.sleep(0.005), ["127.0.0.1"] * 33, is_overloaded) as handshakes:
        began = time.monotonic()
        await served(handshakes)
    assert time.monotonic() - began > 0.95 * 30 * 0.005 / share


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
