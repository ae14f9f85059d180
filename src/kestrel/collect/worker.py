"""One process of the collector: it answers requests, queues their events on disk, and sends them on."""

import asyncio
import logging
import math
import resource
import signal
import socket
import ssl
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import aiohttp  # noqa: F401  The client would import it at its first request, and hold up hits for 0.1 s.
import msgspec
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from kestrel.client.access import Access
from kestrel.client.delivery import Rejection
from kestrel.client.gateways import Gateways
from kestrel.client.sender import AsyncSender
from kestrel.client.tasks import task_group
from kestrel.client.transport import Reply, Request, Transport
from kestrel.collect import hits
from kestrel.collect.figures import REJECTED, STOPPED, WAITING, Figures
from kestrel.collect.hits import Answer, Hit, Links, Network, after_queueing, text_answer
from kestrel.collect.repeats import Repeats
from kestrel.collect.server import CONNECTIONS, Exchange, Server
from kestrel.collect.tickets import read_keys
from kestrel.errors import Invalid, Unavailable
from kestrel.times import now_ms

log = logging.getLogger("kestrel.collect")

LAST_SENDS_S = 5.0
SYNC_PATIENCE_S = 2.0
"""While a sync has taken longer than this, hits are answered as if the queue couldn't be written."""
STALLED_EVENTS = 20_000
"""So many events of those hits wait in memory, and are queued when the disk is back."""
WARN_EVERY_S = 10.0
_NOT_FOUND_YET = Access(("http://unknown.invalid",), "none")


@dataclass(frozen=True)
class Config:
    key_file: Path
    queue_dir: Path
    queue_bytes: int
    workers: int
    proxies: Sequence[Network]
    certificate: tuple[str, str] | None
    """The files of the certificate and of its key."""
    find_cluster: Callable[[], Access]
    """Raises `Unreachable` while the cluster's address is unknown."""

    def tls(self) -> ssl.SSLContext | None:
        if self.certificate is None:
            return None
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            context.load_cert_chain(*self.certificate, password="")
        except OSError as error:
            raise Invalid(f"can't load the TLS files {', '.join(self.certificate)}: {error}") from None
        return context

    def queues(self, worker: int) -> list[Path]:
        """The worker's own folder, then its share of those that a run with more workers has left."""
        numbers = {int(each.name) for each in self.queue_dir.glob("[0-9]*") if each.name.isdecimal()} | {worker}
        return [self.queue_dir / str(number) for number in sorted(numbers) if number % self.workers == worker]


class _PatientTransport(Transport):
    """Finds the cluster when there is something to send, since a stopped cluster's folder names no gateways.

    A refused token is an outage like any other. One wrong gateway must not end the sending for good.
    """

    def __init__(self, find: Callable[[], Access]) -> None:
        super().__init__(_NOT_FOUND_YET)
        self._find = find

    async def exchange(self, request: Request, repeatable: bool = True) -> Reply:
        if self.access is _NOT_FOUND_YET:
            self.access = self._find()
            self.gateways = Gateways(self.access.gateways)
        reply = await super().exchange(request, repeatable)
        if reply.status in (401, 403):
            raise Unavailable(f"{reply.gateway} refuses the token: {reply.error()}")
        return reply


class Worker:
    def __init__(self, config: Config, number: int, keys: list[bytes], figures: Figures, repeats: Repeats) -> None:
        self._config, self._number, self._figures, self._row = config, number, figures, figures.row(number)
        self._links, self._repeats = Links(keys, config.proxies), repeats
        self._unchecked: list[tuple[hits.Request, Exchange]] = []
        self._waiting: list[tuple[Hit, Exchange]] = []
        """Hits whose events go into the next sync."""
        self._stalled: list[Hit] = []
        """Hits that have been answered already, and whose events go into the next sync too."""
        self._has_hits = asyncio.Event()
        self._is_stalled = self._is_stopping = False
        self._warned_at: dict[str, float] = {}

    async def run(self, listener: socket.socket, tls: ssl.SSLContext | None, on_ready: Callable[[], None]) -> None:
        """Until SIGTERM."""
        config, loop, stop = self._config, asyncio.get_running_loop(), asyncio.Event()
        transport, size = _PatientTransport(config.find_cluster), max(1, config.queue_bytes // config.workers)
        senders = [
            AsyncSender(transport, LAST_SENDS_S, queue_dir=each, buffer_bytes=size, on_rejected=self._note_rejection)
            for each in config.queues(self._number)
        ]
        server = Server(listener, tls, self._handle, _most_connections())
        loop.add_signal_handler(signal.SIGTERM, stop.set)
        loop.add_signal_handler(signal.SIGHUP, self._reload, server)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGTERM, signal.SIGHUP})
        try:
            async with task_group() as tasks:
                queueing = tasks.create_task(self._keep_queueing(senders[0]))
                others = tasks.create_task(server.run()), tasks.create_task(self._keep_watching(senders))
                on_ready()
                await stop.wait()
                for task in others:
                    task.cancel()
                server.close()
                self._check_tickets()
                self._is_stopping = True
                self._has_hits.set()
                await queueing
        finally:
            await asyncio.gather(*(sender.close() for sender in senders), return_exceptions=True)
            await transport.close()

    def _reload(self, server: Server) -> None:
        try:
            self._links.keys, tls = read_keys(self._config.key_file), self._config.tls()
            server.use(tls)
        except (Invalid, OSError) as error:
            log.error("keeping the earlier keys and certificate: %s", error)

    def _handle(self, request: hits.Request, exchange: Exchange) -> None:
        if request.method not in (b"GET", b"POST", b"HEAD"):
            exchange.answer(text_answer(405, "use GET, POST or HEAD", b"Allow: GET, POST, HEAD\r\n"))
        elif not request.target.startswith(b"/t/"):
            exchange.answer(self._page(request.target.partition(b"?")[0]))
        else:
            if not self._unchecked:
                asyncio.get_running_loop().call_soon(self._check_tickets)
            self._unchecked.append((request, exchange))

    def _check_tickets(self) -> None:
        """Those of one turn of the loop together, which is quicker than between the system calls that read them."""
        unchecked, self._unchecked, now = self._unchecked, [], now_ms()
        for request, exchange in unchecked:
            try:
                hit = self._links.hit(request, now)
            except Exception:
                log.exception("a request failed")
                exchange.answer(text_answer(500, "the collector failed; its log says why"))
                continue
            if hit.event is None:
                self._row[hit.outcome] += 1
                exchange.answer(hit.answer)
            elif self._is_stalled:
                self._answer_early(hit, exchange)
            else:
                self._waiting.append((hit, exchange))
        if self._waiting:
            self._has_hits.set()

    def _page(self, path: bytes) -> Answer:
        if path == b"/healthz":
            return text_answer(200, "ok")
        if path == b"/metrics":
            return Answer(200, f"Content-Type: {CONTENT_TYPE_PLAIN_0_0_4}\r\n".encode(), self._figures.text())
        return text_answer(404, "tracking links look like /t/TYPE/TICKET")

    def _finish(self, hit: Hit, exchange: Exchange, is_queued: bool, is_repeat: bool = False) -> None:
        outcome, answer = after_queueing(hit, is_queued, is_repeat)
        self._row[outcome] += 1
        exchange.answer(answer)

    def _answer_early(self, hit: Hit, exchange: Exchange) -> None:
        self._finish(hit, exchange, is_queued=False)
        if len(self._stalled) < STALLED_EVENTS:
            self._stalled.append(hit)
            self._has_hits.set()

    async def _keep_queueing(self, sender: AsyncSender) -> None:
        """The hits that arrive during one sync share the next."""
        while self._waiting or self._stalled or not self._is_stopping:
            await self._has_hits.wait()
            self._has_hits.clear()
            batch, answered, self._waiting, self._stalled = self._waiting, self._stalled, [], []
            unanswered = [hit for hit, _ in batch]
            putting = asyncio.create_task(self._put(sender, answered + unanswered))
            await asyncio.wait([putting], timeout=SYNC_PATIENCE_S)
            if not putting.done():  # A visitor must reach the landing page, even if the disk hangs.
                self._warn("the disk is slow, so hits may be lost", f"a sync has taken {SYNC_PATIENCE_S:g} s")
                self._is_stalled, later, self._waiting = True, self._waiting, []
                for hit, exchange in later:
                    self._answer_early(hit, exchange)
            results = [(False, False)] * len(batch) if self._is_stalled else putting.result()[len(answered) :]
            for (hit, exchange), result in zip(batch, results, strict=True):
                self._finish(hit, exchange, *result)
            await putting
            self._is_stalled = False

    async def _put(self, sender: AsyncSender, batch: list[Hit]) -> list[tuple[bool, bool]]:
        """For each hit, whether its ticket's event is synced, and whether an earlier hit made that event."""
        repeats, new, uses = self._repeats, dict[bytes, bytes](), []
        for hit in batch:
            digest = repeats.digest(event := msgspec.json.encode(hit.event))
            if not (is_repeat := digest in new or digest in repeats):
                new[digest] = event
            uses.append((digest, is_repeat))
        digests, queued = [*new], await self._queue(sender, [*new.values()])
        for digest in digests[:queued]:
            repeats.add(digest)
        lost = {*digests[queued:]}
        return [(digest not in lost, is_repeat) for digest, is_repeat in uses]

    async def _queue(self, sender: AsyncSender, events: list[bytes]) -> int:
        try:
            queued = await sender.put_while_room(events)
        except OSError as error:
            self._warn("the queue can't be written, so hits are lost", error)
            return 0
        if queued < len(events):
            self._warn("the queue is full, so hits are lost", sender.obstacle or "raise --queue-bytes")
        return queued

    async def _keep_watching(self, senders: list[AsyncSender]) -> None:
        while True:
            self._row[WAITING] = waiting = sum(sender.stats.waiting for sender in senders)
            failures = [sender.failure for sender in senders if sender.failure]
            self._row[STOPPED] = len(failures)
            if failures:
                self._warn("events are queued but not sent; mend this and restart the collector", failures[0])
            elif waiting and senders[0].obstacle:
                self._warn("events wait in the queue", senders[0].obstacle)
            await asyncio.sleep(0.5)

    def _note_rejection(self, rejection: Rejection) -> None:
        self._row[REJECTED] += 1
        self._warn("the cluster has rejected an event, which is in the queue's rejects.ndjson", rejection.reason)

    def _warn(self, trouble: str, cause: object) -> None:
        if (now := time.monotonic()) >= self._warned_at.get(trouble, -math.inf) + WARN_EVERY_S:
            self._warned_at[trouble] = now
            log.warning("%s: %s", trouble, cause)


def _most_connections() -> int:
    """It leaves descriptors for the queue's files, and for connections that are closing."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    return min(CONNECTIONS, max(most - 512, most // 4))
