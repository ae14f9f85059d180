"""A worker's line to its node, on which it asks for parts of the files that other nodes hold."""

import asyncio
import contextlib
import itertools
import pickle
import socket
import threading
from collections.abc import Awaitable, Callable

from kestrel.errors import KestrelError, NotFound
from kestrel.timeline.files import FileRef
from kestrel.workers import wire

ANSWERED_AT_ONCE = 8

ReadRange = Callable[[FileRef, int, int], Awaitable[bytes]]


class RangeLine:
    """The worker's end, for many threads. Whichever has the turn to read files each answer under its number."""

    def __init__(self, descriptor: int) -> None:
        self._socket = socket.socket(fileno=descriptor)
        self._incoming = self._socket.makefile("rb")
        self._sending, self._reading = threading.Lock(), threading.Lock()
        self._numbers = itertools.count()
        self._answers: dict[int, bytes | str] = {}

    def read(self, ref: FileRef, offset: int, size: int) -> memoryview:
        """Raises `NotFound` if no holder supplies it. Only a whole download tells whether the file is lost."""
        with self._sending:
            self._socket.sendall(b"".join(wire.pack((number := next(self._numbers), ref, offset, size))))
        while number not in self._answers:
            with self._reading:
                if number not in self._answers:
                    if not (message := wire.read(self._incoming)):
                        raise NotFound("the node has stopped fetching parts of files")
                    answered, answer = wire.unpack(message)
                    self._answers[answered] = answer
        if isinstance(data := self._answers.pop(number), str):
            raise NotFound(data)
        return memoryview(data)


async def answer_ranges(line: socket.socket, read: ReadRange) -> None:
    """The node's end. It ends with the worker."""

    async def answer() -> None:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                async with turn:
                    number, *extent = wire.unpack(await wire.receive(requests))
                try:
                    data: pickle.PickleBuffer | str = pickle.PickleBuffer(await read(*extent))
                except KestrelError as error:
                    data = str(error)
                if answers.is_closing():
                    return
                answers.writelines(wire.pack((number, data)))
                await answers.drain()

    with line, contextlib.suppress(OSError):
        (requests, answers), turn = await asyncio.open_connection(sock=line), asyncio.Lock()
        try:
            await asyncio.gather(*(answer() for _ in range(ANSWERED_AT_ONCE)))
        finally:
            answers.transport.abort()
