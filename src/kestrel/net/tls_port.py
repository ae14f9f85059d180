"""The port at which peers connect under TLS. Anyone can, so handshakes get a share of the loop, as clients' do."""

import asyncio
import socket
import ssl
import time

from kestrel.http.arrivals import SLICE_S
from kestrel.http.handshakes import Adopt, Handshakes
from kestrel.http.listener import bound_sockets
from kestrel.net.connection import HANDSHAKE_S

_REST_S = 0.1
"""After the system has run out of descriptors or memory."""


class TlsPort:
    def __init__(self, context: ssl.SSLContext, adopt: Adopt, most: int) -> None:
        """Beyond `most` unfinished handshakes the oldest makes room, so that silent strangers lock no peer out."""
        # An overloaded node needs its peers as much as any, so their share never shrinks.
        self._handshakes, self._most = Handshakes(context, adopt, lambda: False, HANDSHAKE_S), most
        self.sockets: list[socket.socket] = []
        self._sweep: asyncio.TimerHandle | None = None

    async def listen(self, host: str, port: int) -> None:
        self.sockets = await bound_sockets(host, port)
        for each in self.sockets:
            each.listen(self._most)
            self._watch(each)

    def close(self) -> None:
        for each in self.sockets:
            asyncio.get_running_loop().remove_reader(each)
            each.close()
        self.sockets = []
        self._handshakes.close()

    def _watch(self, listening: socket.socket) -> None:
        if listening in self.sockets:
            asyncio.get_running_loop().add_reader(listening, self._accept, listening)

    def _accept(self, listening: socket.socket) -> None:
        loop, until = asyncio.get_running_loop(), time.monotonic() + SLICE_S
        while time.monotonic() < until:
            try:
                client, _ = listening.accept()
            except (BlockingIOError, ConnectionAbortedError):
                break
            except OSError:
                loop.remove_reader(listening)
                loop.call_later(_REST_S, self._watch, listening)
                break
            if len(self._handshakes) >= self._most:
                self._handshakes.drop_oldest()
            self._handshakes.add(client)
        self._sweep = self._sweep or loop.call_later(HANDSHAKE_S, self._drop_overdue)

    def _drop_overdue(self) -> None:
        self._handshakes.drop_overdue(time.monotonic())
        self._sweep = None
        if self._handshakes:
            self._sweep = asyncio.get_running_loop().call_later(HANDSHAKE_S / 3, self._drop_overdue)
