"""A sender's part as a witness: it keeps what was acknowledged, checks the marks, and hands back what was lost."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence, Set
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime

from kestrel.client.kept import Kept, Span
from kestrel.client.witness import Run, Seen, Witness, read_marks

log = logging.getLogger("kestrel.client")

_LOOK_S = 0.05


@dataclass(frozen=True)
class Lost:
    """Acknowledged events of which the cluster has lost some or all, and which the sender no longer has."""

    count: int
    first: datetime
    last: datetime
    """When they were acknowledged, by this machine's clock."""


def log_loss(lost: Lost) -> None:
    log.error(
        "the cluster has lost up to %d events that it acknowledged from %s to %s, and this sender no longer has them; "
        "send them again from another copy",
        lost.count,
        lost.first.isoformat(),
        lost.last.isoformat(),
    )


class Resending:
    def __init__(
        self,
        kept: Kept,
        witness: Witness,
        requeue: Callable[[list[bytes]], Awaitable[bool]],
        requeue_pending: Callable[[Set[Run]], None],
        on_lost: Callable[[Lost], None],
    ) -> None:
        """`requeue` puts events among those that wait, and says whether they are synced there."""
        self.kept, self._witness, self._requeue, self._on_lost = kept, witness, requeue, on_lost
        self._requeue_pending = requeue_pending
        self.is_busy = False
        """It has found a loss, and has yet to requeue all of it."""
        self._begun = self._ended = 0
        self._woken = asyncio.Event()

    def note(self, saved: Sequence[bytes], seen: Sequence[Seen], sent_at: float) -> None:
        """For each answer. Its pending events join the kept ones later, once they are saved."""
        self.kept.add(saved, seen)
        self._witness.note(seen, sent_at)

    def trim(self, room: int) -> None:
        if not self.is_busy:
            self.kept.trim(room, self._witness.settled)

    def check_now(self) -> Callable[[], bool]:
        """Returns a test of whether that check has ended."""
        begun = self._begun
        self._witness.ask_now()
        self._woken.set()
        return lambda: self._ended > begun

    async def run(self) -> None:
        while True:
            self._woken.clear()
            if self._witness.is_due:
                self._begun += 1
                if lost := await self._witness.find_lost([span.marks for span in self.kept.spans]):
                    self._requeue_pending({run for mark in read_marks(lost) for run, _ in mark.positions})
                    await self._resend(self.kept.lost(lost))
                self._ended = self._begun
            with suppress(TimeoutError):
                async with asyncio.timeout(_LOOK_S):
                    await self._woken.wait()

    async def _resend(self, spans: list[Span]) -> None:
        """A span's files go only once its events are synced among those that wait."""
        self.is_busy = True
        count = sum(span.count for span in spans if span.size)
        log.warning("the cluster has lost events that it had acknowledged; sending %d again", count)
        for span in spans:
            try:
                events = self.kept.read(span)
            except OSError as error:
                log.error("can't read kept events, so the next check tries again: %s", error)
                continue
            if len(events) < span.count:
                self._report(span, span.count - len(events))
            self.kept.remove(span)
            if await self._requeue(events):
                self.kept.delete(span)
            await asyncio.sleep(0)
        self.is_busy = False

    def _report(self, span: Span, count: int) -> None:
        first, last = (datetime.fromtimestamp(each / 1000, UTC) for each in (span.first_ms, span.last_ms))
        try:
            self._on_lost(Lost(count, first, last))
        except Exception:
            log.exception("on_lost failed")
