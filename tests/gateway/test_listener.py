import asyncio
import os
import resource
import socket
from contextlib import ExitStack, suppress

import pytest
import uvloop

from kestrel.errors import Overloaded
from kestrel.http import listener
from kestrel.http.listener import Listener


def refusal(cause, keep_alive):
    return cause.encode() + b", stay" * keep_alive


def test_a_crowd_of_clients_is_accepted_within_a_few_turns_of_the_loop():
    accepted = []

    class Noting(asyncio.Protocol):
        def connection_made(self, transport):
            accepted.append(transport)
            transport.abort()

    async def turns_for(clients):
        door, turns = Listener(Noting, None, refusal), 0
        port = await door.listen("127.0.0.1", 0)
        with ExitStack() as cleanup:
            cleanup.callback(door.close)
            for _ in range(clients):
                cleanup.enter_context(socket.create_connection(("127.0.0.1", port))).sendall(b"G")
            while len(accepted) < clients:
                await asyncio.sleep(0)
                turns += 1
            await asyncio.sleep(0.01)
        return turns

    assert uvloop.run(turns_for(120)) < 30


class Door:
    """A listener whose clients all connect before it has a turn. It notes the first bytes of those that it opens."""

    def __init__(self, cleanup):
        self.cleanup, self.opened = cleanup, []
        door = self

        class Noting(asyncio.Protocol):
            def connection_made(self, transport):
                self.transport = transport

            def data_received(self, data):
                door.opened.append(int(data.removeprefix(b"GET ")))
                self.transport.abort()

        self.listener = Listener(Noting, None, refusal)
        cleanup.callback(self.listener.close)

    async def connect(self, count, hang_up=(), readers=()):
        port = await self.listener.listen("127.0.0.1", 0)
        clients = [self.cleanup.enter_context(socket.create_connection(("127.0.0.1", port))) for _ in range(count)]
        for number, client in enumerate(clients):
            client.sendall(b"GET " * (number in readers) + b"%d" % number)
            if number in hang_up:
                client.shutdown(socket.SHUT_WR)
        return clients

    async def refusal_of(self, client):
        client.setblocking(False)
        return await asyncio.wait_for(asyncio.get_running_loop().sock_recv(client, 100), 20)

    async def until_opened(self, count):
        async with asyncio.timeout(20):
            while len(self.opened) < count:
                await asyncio.sleep(0.01)


@pytest.fixture
async def door():
    with ExitStack() as cleanup:
        yield Door(cleanup)


async def test_the_newest_are_opened_first_and_those_that_hung_up_are_refused_unread(door, monkeypatch):
    monkeypatch.setattr(listener, "REFUSE_AFTER_S", 3600)
    clients = await door.connect(400, hang_up=range(390, 400))
    await door.until_opened(390)
    assert door.opened[0] > 200 and sorted(door.opened) == list(range(390))
    assert await door.refusal_of(clients[-1]) == b"crowd"


@pytest.mark.parametrize("readers", [range(30, 400), range(20, 30)], ids=["of readers", "of senders"])
async def test_the_few_of_another_kind_pass_a_newer_crowd(door, monkeypatch, readers):
    monkeypatch.setattr(listener, "REFUSE_AFTER_S", 3600)
    await door.connect(400, readers=readers)
    await door.until_opened(400)
    assert set(range(20, 30)) <= set(door.opened[:200])


async def test_a_connection_that_has_waited_too_long_is_refused(door, monkeypatch):
    monkeypatch.setattr(listener, "REFUSE_AFTER_S", 0.0)
    clients = await door.connect(400)
    assert await door.refusal_of(clients[0]) == b"crowd"
    assert 0 not in door.opened


@pytest.mark.parametrize(
    ("sent", "answer"),
    [
        (b"GET / HTTP/1.1\r\n\r\n", b"crowd, stay"),
        (b"POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}", b"crowd, stay"),
        (b"POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{", b"crowd"),
        (b"GET / HTTP/1.1\r\n\r\nGE", b"crowd"),
        (b"GET / HTTP/1.0\r\n\r\n", b"crowd"),
    ],
)
async def test_a_refused_connection_is_kept_only_if_it_is_between_requests(door, monkeypatch, sent, answer):
    monkeypatch.setattr(listener, "REFUSE_AFTER_S", 0.0)
    port = await door.listener.listen("127.0.0.1", 0)
    clients = [door.cleanup.enter_context(socket.create_connection(("127.0.0.1", port))) for _ in range(400)]
    for client in clients:
        client.sendall(sent)
    assert await door.refusal_of(clients[0]) == answer


async def test_a_connection_that_is_diverted_is_not_opened(door):
    door.listener.divert = lambda client, first: first == b"GET 1" and bool(client.send(b"elsewhere"))
    clients = await door.connect(3, readers=[1])
    assert await door.refusal_of(clients[1]) == b"elsewhere"
    await door.until_opened(2)
    assert sorted(door.opened) == [0, 2]


@pytest.mark.parametrize(("busy_for", "answer"), [(1, b"elsewhere"), (2, b"crowd")])
async def test_one_that_cant_be_diverted_yet_is_tried_once_more(door, busy_for, answer):
    tries = []

    def divert(client, first):
        tries.append(first)
        if len(tries) <= busy_for:
            raise Overloaded("behind")
        return bool(client.send(b"elsewhere"))

    door.listener.divert = divert
    [client] = await door.connect(1)
    assert await door.refusal_of(client) == answer
    assert tries == [b"0", b"0"] and not door.opened


async def test_a_client_that_says_nothing_at_first_is_still_served(door):
    port = await door.listener.listen("127.0.0.1", 0)
    client = door.cleanup.enter_context(socket.create_connection(("127.0.0.1", port)))
    await asyncio.sleep(1.5)
    client.sendall(b"7")
    await door.until_opened(1)
    assert door.opened == [7]


async def test_clients_leave_the_node_a_reserve_of_descriptors(door, monkeypatch):
    [client] = await door.connect(1)
    monkeypatch.setattr(listener.resource, "getrlimit", lambda _: (client.fileno() // 2, 0))
    assert await door.refusal_of(client) == b"descriptors" and not door.opened


async def test_a_client_is_refused_even_when_no_descriptor_is_left(door):
    [client] = await door.connect(1)
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with ExitStack() as taken:
        resource.setrlimit(resource.RLIMIT_NOFILE, (client.fileno() + 20, limit[1]))
        taken.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limit)
        with suppress(OSError):
            while True:
                taken.callback(os.close, os.dup(client.fileno()))
        assert await door.refusal_of(client) == b"descriptors"
