"""Clients that overload gateways, or hang up on them. Each kind has a process of its own, which ends by itself.

It reads an `Order` as JSON on standard input, and writes each request's `Shot` to standard output.
"""

import asyncio
import contextlib
import fcntl
import itertools
import os
import random
import re
import socket
import struct
import sys
import termios
from urllib.parse import urlsplit

from msgspec import Struct, json, msgpack

from .record import MINUTE, NO_ANSWER, NOT_SENT, Outcomes, Shot, now
from .senders import connect

_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)", re.IGNORECASE)
_LAST_DATA = struct.Struct("44xI4xI")
"""`tcpi_last_data_sent` and `tcpi_last_data_recv` of Linux's `tcp_info`: milliseconds ago."""
_RETRANSMITS = struct.Struct("100xI")
"""Its `tcpi_total_retrans`."""
_RESET = struct.pack("ii", 1, 0)
Link = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Order(Struct):
    kind: str
    """`events`, `reads` or `hang-ups`."""
    clients: int
    """At each gateway. Each sends its next request as soon as it has an answer."""
    events: int = 0
    reconnect: bool = False
    patience_s: float = 10
    urls: list[str] = []
    seconds: float = 0
    seed: float = 0
    advertisers: list[str] = []
    """Those that it sends events for."""
    watched: list[str] = []
    """Those that it reads."""


class Flooder:
    def __init__(self, order: Order) -> None:
        self._order, self._draw, self._numbers = order, random.Random(order.seed), itertools.count()
        self._until = now() + order.seconds * 1000
        self.shots: list[Shot] = []
        line = '{"id":"@-%d","type":"impression","advertiser":"%s","campaign":"@","time":#}\n'
        names = itertools.islice(itertools.cycle(order.advertisers), order.events)
        self._events = "".join(line % each for each in enumerate(names)).encode()

    async def run(self) -> None:
        clients = (self._client(url) for _ in range(self._order.clients) for url in self._order.urls)
        await asyncio.gather(*clients)

    async def _client(self, url: str) -> None:
        await asyncio.sleep(self._draw.random())
        while now() < self._until:
            try:
                link = await self._connect(url)
                with contextlib.closing(link[1]):
                    if self._order.kind == "hang-ups":
                        await self._hang_up(link)
                    while self._order.kind != "hang-ups" and now() < self._until and await self._ask(link):
                        pass
            except (OSError, asyncio.IncompleteReadError):
                await asyncio.sleep(0.05)

    async def _connect(self, url: str) -> Link:
        """Under TLS a refusal costs as much as a handshake, so only a plain gateway owes every attempt an answer."""
        began, address = now(), urlsplit(url)
        async with asyncio.timeout(self._order.patience_s):
            if address.scheme == "https":
                return await connect(address)
            link = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP)
            link.setblocking(False)
            try:
                await asyncio.get_running_loop().sock_connect(link, (address.hostname, address.port))
            except BaseException:
                with link:
                    self._note_if_ignored(link, began)
                raise
            self._note_if_ignored(link, began)
            return await asyncio.open_connection(sock=link)

    def _note_if_ignored(self, link: socket.socket, began: float) -> None:
        """The kernel repeats an attempt after a second's silence. This process may be too busy to see an answer."""
        if _RETRANSMITS.unpack(link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _RETRANSMITS.size))[0]:
            self.shots.append(Shot(next(self._numbers), began, NOT_SENT, waited_ms=int(now() - began)))

    def _next(self, sending: bool) -> tuple[Shot, bytes]:
        shot = Shot(next(self._numbers), now(), NOT_SENT)
        self.shots.append(shot)
        if not sending:
            return shot, _request(f"GET {self._read()}")
        shot.in_doubt = self._order.events
        events = self._events.replace(b"@", b"%d" % shot.number).replace(b"#", b"%d" % shot.sent)
        return shot, _request("POST /v1/events", events)

    def _read(self) -> str:
        draw, end = self._draw, (int(now()) // MINUTE + 1) * MINUTE
        name, start = draw.choice(self._order.watched), end - draw.choice([2, 60, 1440]) * MINUTE
        counts = f"/v1/counts?advertiser={name}&from={start}&to={end}{draw.choice(['', '&top=2', '&step=hour'])}"
        if self._order.kind == "reads":
            return counts
        stream = f"/v1/counts/stream?advertiser={name}&from={end - draw.randint(1, 90) * MINUTE}"
        paths = [counts, stream, f"{stream}&delta=true", *(f"{stream}&top={n}" for n in range(1, 6))]
        if draw.random() < 0.1:
            minute = f"from={end - 2 * MINUTE}&to={end}"
            paths = [f"/v1/log?advertiser={name}&{minute}", f"/v1/breakdown?advertiser={name}&by=ip&{minute}"]
            paths += ["/v1/spend", f"/v1/changes?from={start}", "/v1/status", f"/v1/invoices?advertiser={name}"]
        return draw.choice(paths)

    async def _ask(self, link: Link) -> bool:
        """True if the connection stays."""
        (reader, writer), (shot, request) = link, self._next(self._order.kind == "events")
        shot.status = NO_ANSWER
        with writer.get_extra_info("socket").dup() as timed:
            async with asyncio.timeout(self._order.patience_s):
                writer.write(request)
                try:
                    head = (await reader.readuntil(b"\r\n\r\n")).lower()
                except (OSError, EOFError, asyncio.CancelledError):
                    shot.waited_ms = _silence_ms(timed, reader)
                    raise
                sent_ago, received_ago = _last_data(timed)
                length = _LENGTH.search(head)
                body = await (reader.readexactly(int(length[1])) if length else _chunks(reader))
        shot.status, shot.retry_after, shot.waited_ms = int(head[9:12]), b"retry-after" in head, sent_ago - received_ago
        if b"application/problem+json" in head:
            shot.in_doubt, shot.problem = 0, json.decode(body)["detail"][:60]
        elif shot.in_doubt:
            outcomes = json.decode(body, type=Outcomes)
            shot.durable, shot.in_doubt = outcomes.saved + len(outcomes.pending), len(outcomes.unconfirmed)
        return not self._order.reconnect and b"connection: close" not in head

    async def _hang_up(self, link: Link) -> None:
        """In the middle of the request, or at any time up to its answer; by closing, half closing or resetting."""
        draw, writer = self._draw, link[1]
        shot, request = self._next(sending=draw.random() < 0.15)
        shot.status, cut = NO_ANSWER, draw.choice([len(request), draw.randrange(1, len(request))])
        writer.write(request[:cut])
        await asyncio.sleep(draw.choice([0, 0.002]))
        if cut < len(request) and draw.random() < 0.2:
            shot.in_doubt = 0
        elif not writer.is_closing():
            writer.write(request[cut:])
            await asyncio.sleep(draw.random() * draw.choice([0, 0.003, 0.03, 0.3]))
        if (way := draw.random()) < 0.4 and not writer.is_closing():
            writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET)
            writer.transport.abort()
        elif way < 0.6 and writer.can_write_eof():
            writer.write_eof()
        await asyncio.sleep(0.05)


def _last_data(link: socket.socket) -> tuple[int, ...]:
    return _LAST_DATA.unpack(link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56))


def _silence_ms(link: socket.socket, reader: asyncio.StreamReader) -> int:
    """An answer that this process was too busy to read is not the gateway's fault."""
    sent_ago, received_ago = _last_data(link)
    is_unread = any(fcntl.ioctl(link, termios.FIONREAD, bytes(4))) or reader._buffer  # type: ignore[attr-defined]
    return sent_ago - received_ago if is_unread else sent_ago


def _request(line: str, body: bytes = b"") -> bytes:
    head = f"{line} HTTP/1.1\r\nHost: flood\r\nAuthorization: Bearer {os.environ['KESTREL_TOKEN']}\r\n"
    head += f"Content-Type: application/x-ndjson\r\nContent-Length: {len(body)}\r\n" if body else ""
    return f"{head}\r\n".encode() + body


async def _chunks(reader: asyncio.StreamReader) -> bytes:
    pieces = []
    while size := int(await reader.readuntil(b"\r\n"), 16):
        pieces.append((await reader.readexactly(size + 2))[:-2])
    await reader.readexactly(2)
    return b"".join(pieces)


if __name__ == "__main__":
    flooder = Flooder(json.decode(sys.stdin.buffer.read(), type=Order))
    asyncio.run(flooder.run())
    sys.stdout.buffer.write(msgpack.encode(flooder.shots))
