"""Keeps one of a gateway's child processes running and briefed, and hands connections to it."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import signal
import socket
import time
from collections.abc import Callable

from msgspec.structs import replace

from kestrel.gateway.briefing import BRIEF_EVERY_S, Briefing, Line, Report, Setup
from kestrel.http import handover
from kestrel.http.handover import Adopt, Handover
from kestrel.http.preconditions import NO_DELAY, Delay
from kestrel.http.relay import Relay
from kestrel.python import end_child, python_module, start_child
from kestrel.times import until_tick
from kestrel.workers.liveness import signs_of_life

log = logging.getLogger(__name__)

HUNG_REVIEWS = 6
"""A process that neither answers nor computes gets no connection after one briefing, and is replaced after so many."""
_LONGEST_WORK_S = 15.0
_LONGEST_PAUSE_S = 10.0
_METRICS_WAIT_S = 0.5
_EXIT_S = 0.02
_KILLED = "was killed, or hung"


class Supervisor:
    def __init__(
        self,
        module: str,
        setup: Callable[[], Setup],
        briefing: Callable[[Supervisor], Briefing],
        adopt: Adopt,
        relay: Relay | None = None,
    ) -> None:
        """Raises `OSError` if there is no descriptor to spare."""
        self.name, self._module, self._setup, self._briefing = setup().name, module, setup, briefing
        self.report = Report()
        self.sent_at = self._heard_at = time.monotonic()
        self.is_ready, self._accepts = False, True
        self._sent = 0
        # The node holds both ends, so connections that are on their way outlive a process that dies.
        with contextlib.ExitStack() as cleanup:
            ours, self._theirs = map(cleanup.enter_context, handover.pair())
            channel, self._their_channel = map(cleanup.enter_context, handover.pair())
            self._handover = cleanup.enter_context(contextlib.closing(Handover(ours, adopt)))
            if relay is not None:
                cleanup.enter_context(relay.reading(channel))
            self._cleanup = cleanup.pop_all()
        self._line: Line[Report] | None = None
        self._revoked = -1
        self._briefed: Briefing | None = None
        self._unanswered = 0
        self._answered = asyncio.Event()

    @property
    def connections(self) -> int:
        """With those on their way, or taken since its last report."""
        return self.report.connections + max(0, self._sent - self.report.adopted)

    def send(self, connection: socket.socket, data: bytes = b"", delay: Delay = NO_DELAY) -> bool:
        """See `Handover.send`."""
        if sent := self._accepts and self._handover.send(connection, data, delay):
            self._sent, self.sent_at = self._sent + 1, time.monotonic()
        return sent

    def brief_on_change(self) -> None:
        briefing = self._briefing(self)
        if len(briefing.revoked or ()) != self._revoked or replace(briefing, revoked=None) != self._briefed:
            self._brief(briefing)

    async def gather_metrics(self) -> None:
        if self.is_ready:
            self._brief(replace(self._briefing(self), with_metrics=True))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_METRICS_WAIT_S):
                    await self._answered.wait()

    async def run(self) -> None:
        pause_s = 0.0
        try:
            while True:
                began = time.monotonic()
                try:
                    ending = await self._run_child()
                except (OSError, MemoryError) as error:
                    ending = f"can't be started ({error})"
                log.warning("the process %s %s; starting it again", self.name, ending)
                steady = ending == _KILLED or time.monotonic() > began + _LONGEST_PAUSE_S
                if pause_s := 0.0 if steady else min(_LONGEST_PAUSE_S, 2 * pause_s + 0.25):
                    self._stand_in()
                    await asyncio.sleep(pause_s)
        finally:
            self._cleanup.close()

    async def _run_child(self) -> str:
        with contextlib.ExitStack() as cleanup:
            ours, theirs = socket.socketpair()
            cleanup.enter_context(ours)
            with theirs:
                descriptors = [theirs.fileno(), self._theirs.fileno(), self._their_channel.fileno()]
                child = start_child(python_module(self._module, *map(str, descriptors)), descriptors)
            cleanup.callback(end_child, child)
            line = Line(Report, self._hear, (lost := asyncio.Event()).set)
            await asyncio.get_running_loop().connect_accepted_socket(lambda: line, ours)
            cleanup.callback(self._forget, line)
            line.send(self._setup())
            self._line, self._heard_at = line, time.monotonic()
            await self._watch(child.pid, lost)
            await asyncio.sleep(_EXIT_S)  # Its descriptors close a moment before it has a status.
            return _KILLED if child.poll() in (None, -signal.SIGKILL) else f"ended with status {child.returncode}"

    async def _watch(self, pid: int, lost: asyncio.Event) -> None:
        """One that is merely busy keeps its connections, since the node would be no quicker, and has events to save."""
        silences, signs = 0, tuple[float, ...]()
        while silences < HUNG_REVIEWS and not lost.is_set():
            self._brief(self._briefing(self))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(until_tick(BRIEF_EVERY_S)):
                    await lost.wait()
            before, signs = signs, signs_of_life(pid) if self._unanswered else ()
            silences = silences + 1 if signs and signs == before else 0
            if silences or (self._unanswered and time.monotonic() > self._heard_at + _LONGEST_WORK_S):
                self._stand_in()

    def _hear(self, report: Report) -> None:
        self.report = replace(report, samples=report.samples or self.report.samples)
        self._unanswered, self._heard_at = self._unanswered - 1, time.monotonic()
        self.is_ready = self._accepts = True
        if not self._unanswered:
            self._answered.set()

    def _forget(self, line: Line[Report]) -> None:
        line.transport.abort()
        self._line, self.report, self.is_ready = None, Report(), False
        self._sent, self._revoked, self._unanswered = 0, -1, 0

    def _stand_in(self) -> None:
        self.is_ready = self._accepts = False
        self._sent = self.report.adopted
        self._handover.take_back(self._theirs)

    def _brief(self, briefing: Briefing) -> None:
        if self._line is not None:
            revoked = len(briefing.revoked or ())
            self._line.send(replace(briefing, revoked=None) if revoked == self._revoked else briefing)
            self._briefed, self._revoked = replace(briefing, revoked=None, with_metrics=False), revoked
            self._unanswered += 1
            self._answered.clear()
