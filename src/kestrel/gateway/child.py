"""What a gateway's child processes share. Their arguments are the descriptors of three sockets.

A child holds no truth and no socket that listens, so it may be killed at any time. It loads neither numpy nor Arrow.
"""

import asyncio
import ctypes
import gc
import os
import signal
import socket
from collections.abc import Callable
from typing import Protocol

import uvloop

from kestrel.callbacks import fail_on_callback_errors
from kestrel.gateway.briefing import Briefing, Line, Report, Setup, read_setup
from kestrel.huge_pages import gather_while_busy
from kestrel.logs import start_logging
from kestrel.net.loop import Loop

_PR_SET_PDEATHSIG = 1


class Child(Protocol):
    def follow(self, briefing: Briefing) -> Report: ...


Start = Callable[[Setup, Briefing, socket.socket, socket.socket, asyncio.TaskGroup], Child]


def run(start: Start, line: str, handover: str, channel: str) -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    gc.freeze()
    gc.set_threshold(10_000, 10, 1000)  # In a flood of reads, a rarer collection took 1.7 CPU-seconds.
    uvloop.run(
        _serve(start, *(socket.socket(fileno=int(each)) for each in (line, handover, channel))), loop_factory=Loop
    )


async def _serve(start: Start, line: socket.socket, end: socket.socket, channel: socket.socket) -> None:
    setup = read_setup(line)
    os.nice(setup.niceness)
    start_logging(setup.name, setup.log_level)
    loop = asyncio.get_running_loop()
    fail_on_callback_errors(loop, lambda _: loop.call_soon(os._exit, 1))
    child: Child | None = None

    def follow(briefing: Briefing) -> None:
        nonlocal child
        child = child or start(setup, briefing, end, channel, tasks)
        briefings.send(child.follow(briefing))

    async with asyncio.TaskGroup() as tasks:
        briefings = Line(Briefing, follow, lambda: os._exit(0))
        await loop.connect_accepted_socket(lambda: briefings, line)
        await gather_while_busy()
