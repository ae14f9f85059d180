"""Lets another process answer a TLS connection, whose session can't leave this one.

That process gets one end of a local socket pair, and the relay copies bytes between the other end and the client,
changing only an answer's age (`ages.py`). Streams' messages take a shared channel instead (`outbox.py`).
When the process hands its end back, the connection is served here again, with no relay.
So only reads are ever answered through it. See `journal/tls-in-the-node.md`.
"""

import asyncio
import contextlib
import math
import socket
import time
from collections.abc import Callable, Iterator

from kestrel import limits
from kestrel.http import frames, outbox
from kestrel.http._sockets import write_answers
from kestrel.http.preconditions import Delay, Stalls
from kestrel.http.progress import Progress
from kestrel.http.sockets import LINGER_S, Poller, Socket, local_pair, usable_descriptors, with_room
from kestrel.http.tls import Session
from kestrel.load.overload import TARGET_S
from kestrel.times import uptime

_READ_BYTES = 256 * limits.KIB
_SHORTEST_BATCH_S, _BATCH_S = 0.5, 2.0
"""The least and the most time for one native pass of writes. It sends nothing once any of its messages is stale.

A message with less time left is written by itself. Under overload all are old, so the least must be short.
"""

Resume = Callable[[socket.socket, bytes, Delay, Session | None], None]
"""Takes a connection back, with its unanswered input and how that has been held up."""


class _End(Socket):
    """One of a link's two sockets. It is not read while the other has output that waits."""

    other: "_End"

    def __init__(self, raw: socket.socket, tls: Session | None, poller: Poller) -> None:
        super().__init__(raw, tls)
        self._poller = poller
        self.is_wanted = True

    def settle(self) -> None:
        if not self.closed:
            try:
                self.read_with(self._poller if self.is_wanted and not self.other.unsent_bytes else None)
            except OSError:
                self.abort("no_memory")

    def abort(self, cause: str) -> None:
        super().abort(cause)
        self.other.close()


class _ServerEnd(_End):
    other: "_ClientEnd"

    def __init__(self, raw: socket.socket, poller: Poller, stalls: Stalls) -> None:
        super().__init__(raw, None, poller)
        self._frames, self._merger, self._stalls = frames.FrameReader(), frames.Merger(), stalls
        self.excused_until = 0.0
        """Output that only a slow client has held up is still sent, as without TLS, even if it has turned stale."""

    def on_input(self, data: bytes | None) -> None:
        self.waiting = False
        if not data or self.closed:
            self.close()
            return
        data, self.other.merged_bytes = self._merger.own(data), self._merger.read_bytes
        self.pass_on(data)
        if self.unsettled:
            self.settle()

    def is_next(self, message: frames.Message) -> bool:
        """One that is early is kept for its place."""
        return self.descriptor >= 0 and bool(self._merger.shared(message.after_bytes, message.frame()))

    def pass_on(self, data: bytes) -> None:
        if not self.other.unsent_bytes:
            self._frames.earliest = math.inf
        now, client = uptime(), self.other
        try:
            for piece, until in self._frames.pieces(data, now if now > self.excused_until else self._stalls.woke_at()):
                if until < math.inf and (client.unsent_bytes or not client.has_room()):
                    client.keep([piece], until)
                else:
                    client.write(frames.as_of(uptime(), piece, until))
        except frames.Outdated:
            self.abort("outdated")

    def has_gone_stale(self) -> bool:
        """Whether the node has stood still past the time of output that still waits for the client."""
        return self._frames.earliest < self._stalls.woke_at()

    def on_congestion(self, congested: bool) -> None:
        self.other.settle()
        self.pass_end_on()

    def pass_end_on(self) -> None:
        """A client that has finished sending may still wait for its answers."""
        if self.other.at_end and not (self.closed or self.unsent_bytes):
            self.end_output()

    def release(self) -> None:
        self.other.merged_bytes = -1
        super().release()

    def on_closed(self) -> None:
        self.other.finish()


class _ClientEnd(_End):
    __slots__ = ("merged_bytes",)
    other: _ServerEnd

    def __init__(self, client: Socket, poller: Poller, other: _ServerEnd, forget: Callable[[], object]) -> None:
        super().__init__(client.raw, client.tls, poller)
        self.other, other.other = other, self
        self._forget, self._progress = forget, Progress()
        self._close_at, self.at_end = math.inf, False
        self.merged_bytes = 0
        """How much of the other end's input has been read, or -1 once that is closed."""
        self.resume: Callable[[], None] | None = None
        """Set once the other process has handed the connection back. Its last output must be sent first."""

    def on_input(self, data: bytes | None) -> None:
        self.waiting = False
        if data is None or (not data and self._close_at < math.inf):
            self.close()
        elif not data:
            self.is_wanted, self.at_end, self.unsettled = False, True, True
            self.other.pass_end_on()
        elif not self.other.closed:
            self.other.write(data)
        if self.unsettled:
            self.settle()

    def _flush(self) -> None:
        self.abort("outdated") if self.other.has_gone_stale() else super()._flush()

    def on_congestion(self, congested: bool) -> None:
        self._progress.set_untaken(self.unsent_bytes, time.monotonic())
        self.other.excused_until = uptime() + limits.TRANSIT_S
        self.other.settle()
        self.finish()

    def on_closed(self) -> None:
        self.other.close()
        self._forget()
        del self.other, self.resume  # They refer back to this object, and to its session.

    def finish(self) -> None:
        """Acts once the other process has closed its end, and all its output is sent."""
        if self.closed or self.unsent_bytes or not self.other.closed or self._close_at < math.inf:
            return
        if self.resume is not None:
            self.release()
            self.resume()
        else:
            self.end_output()
            self._close_at = time.monotonic() + LINGER_S
            self.close() if self.at_end else self.settle()

    def check_time(self, now: float) -> None:
        if now > self._close_at:
            self.close()
        elif self.unsent_bytes and self._progress.has_stalled(self.untaken_bytes(), now):
            self.abort("stalled_reader")


class _Poller(Poller):
    def __init__(self, read_channels: Callable[[], None]) -> None:
        super().__init__()
        self._read_channels = read_channels

    def _hand_out(self, inputs: list[tuple[Socket, bytes | None]]) -> None:
        """Any message that was written before this input is in its channel by now."""
        if inputs:
            self._read_channels()
        super()._hand_out(inputs)


class Relay:
    def __init__(self, resume: Resume) -> None:
        self._requests, self._answers = Poller(), _Poller(self._read_channels)
        self._resume, self._stalls = resume, Stalls(uptime)
        self._channels: list[socket.socket] = []
        self._packet = memoryview(bytearray(outbox.PACKET_BYTES))
        self._links: dict[bytes, _ClientEnd] = {}
        """By the name of their local socket."""

    def __len__(self) -> int:
        return len(self._links)

    def lend(self, client: Socket, send: Callable[[socket.socket], bool]) -> bool:
        """Takes the client over if `send` takes a local socket in its place. The client must have no unsent output."""
        try:
            ours, theirs = local_pair(client.raw)
        except OSError:
            return False
        with theirs:
            if theirs.fileno() >= usable_descriptors() or not send(theirs):
                ours.close()
                return False
        name, other = ours.getsockname(), _ServerEnd(ours, self._answers, self._stalls)
        link = self._links[name] = _ClientEnd(client, self._requests, other, lambda: self._links.pop(name))
        client.release()
        link.settle()
        link.other.settle()
        return True

    def take_back(self, theirs: socket.socket, first: bytes, delay: Delay) -> None:
        """`first` is the input that the other process left unanswered. If the client has left, it is dropped."""
        with theirs:
            if (link := self._links.get(theirs.getpeername())) is None or link.closed:
                return
            with contextlib.suppress(OSError):
                while more := theirs.recv(_READ_BYTES, socket.MSG_DONTWAIT):
                    first += more
            theirs.shutdown(socket.SHUT_RDWR)  # The other process may not have closed its copy yet.
        first += link.other.take_unsent()
        taken_at, tls = time.monotonic(), link.tls

        def resume() -> None:
            self._resume(link.raw, first, Delay(delay.waited_s + time.monotonic() - taken_at, delay.stalled_s), tls)

        link.resume, link.is_wanted = resume, False
        link.settle()

    @contextlib.contextmanager
    def reading(self, channel: socket.socket) -> Iterator[None]:
        """`channel` comes from a process's `Outbox`. Its other end must stay open meanwhile."""
        channel.setblocking(False)
        self._channels.append(channel)
        (loop := asyncio.get_running_loop()).add_reader(channel.fileno(), self._read_batch, channel)
        try:
            yield
        finally:
            loop.remove_reader(channel.fileno())
            self._channels.remove(channel)

    def _read_channels(self) -> None:
        for channel in self._channels:
            while self._read_batch(channel):
                pass

    def _read_batch(self, channel: socket.socket) -> bool:
        try:
            messages = outbox.decode(self._packet[: channel.recv_into(self._packet)])  # One at most for each link.
        except BlockingIOError:
            return False
        links = [self._links.get(message.name) for message in messages]
        roomy, together, contents = with_room([*filter(None, links)]), list[_ClientEnd](), list[bytes]()
        sent_at, soonest, deadline = (now := uptime()) + TARGET_S, now + _SHORTEST_BATCH_S, now + _BATCH_S
        for link, message in zip(links, messages, strict=True):
            if link is None or (message.after_bytes != link.merged_bytes and not link.other.is_next(message)):
                continue
            if link.unsent_bytes or link.unsettled or link.descriptor not in roomy or message.fresh_until < soonest:
                link.other.pass_on(message.frame())
                continue
            together.append(link)
            if message.fresh_until < deadline:
                deadline = message.fresh_until
            is_good = sent_at < message.good_until
            contents.append(message.content if is_good else frames.as_of(sent_at, message.content, message.fresh_until))
        for index, rest in write_answers(together, contents, deadline):
            if rest is None or uptime() > deadline:
                together[index].abort("outdated")
            else:
                together[index].keep_rest(rest)
        for name in [each.name for link, each in zip(links, messages, strict=True) if link and link.unsent_bytes]:
            with contextlib.suppress(OSError):  # Its next message tries again.
                channel.send(name, socket.MSG_NOSIGNAL)
        return True

    def check_time(self, now: float) -> None:
        for link in self._links.values():
            link.check_time(now)

    async def run(self) -> None:
        (loop := asyncio.get_running_loop()).add_reader(self._answers.fileno(), self._copy, self._answers)
        loop.add_reader(self._requests.fileno(), self._copy, self._requests)
        try:
            await self._stalls.run()
        finally:
            loop.remove_reader(self._answers.fileno())
            loop.remove_reader(self._requests.fileno())
            for link in self._links.values():
                link.abort("shutdown")
            self._requests.close()
            self._answers.close()

    def _copy(self, poller: Poller) -> None:
        """A wait here is undated, so it must be short. Serving processes yield to the node, which bounds the work."""
        until = time.monotonic() + TARGET_S
        while poller.deliver([], [], _READ_BYTES) and time.monotonic() < until:
            pass
