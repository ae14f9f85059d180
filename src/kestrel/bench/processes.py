"""Runs a coroutine function in a process of its own, which never outlives its caller."""

import asyncio
import multiprocessing
import os
import resource
import signal
import sys
import threading
import time
from collections.abc import Callable, Coroutine
from multiprocessing.connection import Connection, wait
from typing import Any, TypeVar

import uvloop

from kestrel.errors import KestrelError

T = TypeVar("T")


def say(message: str) -> None:
    """Progress goes to standard error, leaving standard output to the figures."""
    print(time.strftime("%H:%M:%S"), message, file=sys.stderr, flush=True)


def run_loop(main: Coroutine[Any, Any, T]) -> T:
    """Raises a task group's `KestrelError` bare, so that the user sees its message and no traceback."""
    try:
        return uvloop.run(main)
    except ExceptionGroup as group:
        error: Exception = group
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        if isinstance(error, KestrelError):
            raise error from None
        raise


def _exit_with(parent_sentinel: int) -> None:
    wait([parent_sentinel])
    os._exit(1)


def _child(pipe: Connection, function: Callable[..., Coroutine[Any, Any, Any]], arguments: tuple[Any, ...]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    if parent := multiprocessing.parent_process():
        threading.Thread(target=_exit_with, args=(parent.sentinel,), daemon=True).start()
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (65_536 if most == resource.RLIM_INFINITY else most, most))
    try:
        pipe.send(run_loop(function(*arguments)))
    except KestrelError as error:
        pipe.send(KestrelError(str(error)))


async def in_process(function: Callable[..., Coroutine[Any, Any, T]], *arguments: Any) -> T:
    context = multiprocessing.get_context("spawn")
    reading, writing = context.Pipe(duplex=False)
    process = context.Process(target=_child, args=(writing, function, arguments), daemon=True)
    process.start()
    writing.close()
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(reading.fileno(), readable.set)
    try:
        await readable.wait()
        os.set_blocking(reading.fileno(), True)
        result: T | KestrelError = reading.recv()
    except EOFError:
        raise KestrelError(
            "a generator process died; the cause is printed above, or else it ran out of memory"
        ) from None
    finally:
        loop.remove_reader(reading.fileno())
        reading.close()
        process.kill()
        process.join()
    if isinstance(result, KestrelError):
        raise result
    return result
