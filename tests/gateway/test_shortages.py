"""Handovers and child processes while the machine is short of descriptors or memory. Both must recover."""

import asyncio
import errno
import logging
import os
import socket

import pytest

from kestrel.gateway import supervisor
from kestrel.gateway.briefing import Briefing, Setup
from kestrel.http import handover
from kestrel.settings import Settings


def failing(monkeypatch, owner, name, code, times=2):
    real, left = getattr(owner, name), [times]

    def call(*arguments, **options):
        left[0] -= 1
        if left[0] >= 0:
            raise OSError(code, "injected")
        return real(*arguments, **options)

    monkeypatch.setattr(owner, name, call)
    return left


async def until(check):
    async with asyncio.timeout(60):
        while not check():
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("first", [b"GET", b"x" * 150_000], ids=["short", "long"])
@pytest.mark.parametrize(
    ("owner", "name", "code"),
    [
        (socket, "send_fds", errno.ETOOMANYREFS),
        (socket, "send_fds", errno.ENOMEM),
        (socket, "recv_fds", errno.ENOMEM),
        (os, "dup", errno.EMFILE),
    ],
)
async def test_a_connection_arrives_once_the_shortage_ends(monkeypatch, first, owner, name, code):
    arrived, (client, served) = [], socket.socketpair()
    ends = [handover.Handover(end, lambda *adopted: arrived.append(adopted)) for end in handover.pair()]
    left = failing(monkeypatch, owner, name, code)
    with served:
        assert ends[0].send(served, first)
    await until(lambda: arrived)
    ((adopted, data, _),) = arrived
    with client, adopted:
        adopted.send(b"answer")
        assert (data, client.recv(10), left[0] < 0) == (first, b"answer", True)
    for end in ends:
        end.close()


@pytest.mark.parametrize("step", ["socketpair", "start_child", "connect_accepted_socket"])
async def test_a_child_process_starts_once_the_shortage_ends(monkeypatch, step):
    briefing = Briefing(Settings(1), [], {}, ["secret"], set())
    setup = Setup("test/serving", logging.WARNING, {}, None, "127.0.0.1")
    process = supervisor.Supervisor("kestrel.gateway.serving_process", lambda: setup, lambda _: briefing, print)
    loop = type(asyncio.get_running_loop())
    left = failing(monkeypatch, {"socketpair": socket, "start_child": supervisor}.get(step, loop), step, errno.EMFILE)
    running = asyncio.create_task(process.run())
    await until(lambda: process.is_ready)
    running.cancel()
    await asyncio.wait([running])
    assert left[0] < 0
