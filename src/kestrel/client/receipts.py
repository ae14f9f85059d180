"""Follows pending events until they are saved."""

import asyncio
import heapq
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence, Set
from dataclasses import dataclass, field

from kestrel.client.errors import may_pass
from kestrel.client.transport import Request, Transport, segment
from kestrel.client.witness import Run, Seen
from kestrel.errors import Conflict, NotFound, Unavailable
from kestrel.marks import Verdict

POLL_S = 0.5
ASKED_AT_ONCE = 32
LONGEST_WAIT_S = 60.0
"""A receipt that is not due is asked about again after an eighth of its age, or this."""
OUTSTANDING = 50_000
"""With this many receipts open, an import waits for the cluster to catch up, and a sender merges the oldest."""

Ended = Callable[[bool], None]
"""Told whether a receipt's events were saved. If not, the cluster has lost them, as in a restore.

Events that an unrelated cluster has acknowledged count as saved, since they don't belong in this one."""
AskMarks = Callable[[list[str]], Awaitable[dict[str, Verdict]]]


async def is_saved(transport: Transport, receipt: str, timeout: float) -> bool:
    reply = await transport.call(Request("GET", f"/v1/receipts/{segment(receipt)}"), timeout)
    if not isinstance(answer := reply.json(), dict) or "saved" not in answer:
        raise Unavailable(f"{reply.gateway} did not answer about a receipt; is it a Kestrel gateway?")
    return bool(answer["saved"])


@dataclass(eq=False)
class _Open:
    receipt: str
    count: int
    ended: Ended | None
    marks: Sequence[Seen]
    since: float = field(default_factory=time.monotonic)
    ask_at: float = 0.0


class Receipts:
    """Open receipts, each followed by itself: one of a partition that is down must not hold up the others."""

    def __init__(self, transport: Transport, timeout: float, ask_marks: AskMarks | None = None) -> None:
        self._transport, self._ask_marks = transport, ask_marks
        self._timeout = timeout
        self._open: dict[_Open, None] = {}
        self.pending = 0
        self.saved = 0

    @property
    def full(self) -> bool:
        return len(self._open) >= OUTSTANDING

    def add(self, receipts: Iterable[tuple[str, int]], ended: Ended | None = None, marks: Sequence[Seen] = ()) -> None:
        """Without `ended`, a lost receipt is an error."""
        for receipt, count in receipts:
            self._open[_Open(receipt, count, ended, marks)] = None
            self.pending += count

    async def collect(self) -> None:
        """Settles receipts, until a round of questions finds none that is due. One call at a time."""
        began = time.monotonic()
        while ready := [each for each in self._open if each.ask_at < began]:
            # New ones first, then those that have waited longest for their turn.
            asked = heapq.nsmallest(ASKED_AT_ONCE, ready, key=lambda each: each.ask_at)
            answers = await asyncio.gather(*map(self._ask, asked), return_exceptions=True)
            for answer in answers:
                if isinstance(answer, BaseException):
                    raise answer
            if not any(answers):
                return

    async def _ask(self, each: _Open) -> bool:
        """Whether the receipt has ended."""
        try:
            saved = ended = await is_saved(self._transport, each.receipt, 0.0 if each.ended else self._timeout)
        except Exception as error:
            if each.ended is None or not may_pass(error):
                raise
            saved, ended = False, isinstance(error, Conflict | NotFound)
            if isinstance(error, NotFound) and each.marks and self._ask_marks:  # The cluster has another secret.
                verdicts = (await self._ask_marks([mark.text for mark in each.marks])).values()
                saved, ended = Verdict.FOREIGN in verdicts, Verdict.UNKNOWN not in verdicts
        if not ended:
            now = time.monotonic()
            each.ask_at = now + min((now - each.since) / 8, LONGEST_WAIT_S, self._timeout / 2)
            return False
        self._end(each, saved)
        return True

    def give_up_oldest(self) -> None:
        """Ends a tenth of them as if they were lost."""
        for each in list(self._open)[: 1 + len(self._open) // 10]:
            self._end(each, saved=False)

    def give_up_runs(self, runs: Set[Run]) -> None:
        """Ends those with a mark of these runs as if they were lost."""
        for each in list(self._open):
            if any(run in runs for mark in each.marks for run, _ in mark.positions):
                self._end(each, saved=False)

    def _end(self, each: _Open, saved: bool) -> None:
        if each not in self._open:  # It was given up while it was being asked about.
            return
        del self._open[each]
        self.pending -= each.count
        self.saved += each.count if saved else 0
        if each.ended:
            each.ended(saved)

    async def settle(self) -> None:
        """Waits for them all, for as long as some come due within each timeout."""
        deadline = time.monotonic() + self._timeout
        while True:
            before = self.saved
            await self.collect()
            if not self._open:
                return
            if self.saved > before:
                deadline = time.monotonic() + self._timeout
            elif time.monotonic() >= deadline:
                raise Unavailable(f"{self.pending:,} events are durable but not counted yet; see `kestrel status`")
            await asyncio.sleep(POLL_S)
