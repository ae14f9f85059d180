"""Deletes the logs of stripes that have ended, once their home has their events.

A home that has lost records may have lost the steps that archived them. A node that still has such a log, as when its
disk has gone back too, sends those events again. Each replica sends its own copy, and all but the first are duplicates.
See `journal/bugs/bug-751-ended-stripes-on-trusted-disks.md`.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np
from msgspec import Struct

from kestrel.cluster import layouts
from kestrel.counting.batches import unpacked_size
from kestrel.counting.columns import Columns, pack_selected, select_rows
from kestrel.counting.routing import share_indexes
from kestrel.errors import Damaged, KestrelError, Unavailable
from kestrel.limits import MIB
from kestrel.log.entry import Entry
from kestrel.partition.submit import Outcome, Part, Result, Submit, Submitted
from kestrel.stripes import survivors
from kestrel.stripes.host import Host
from kestrel.timeline.stripes import Stripe, home_of
from kestrel.topics import topic
from kestrel.troubles import RETRY_S, Troubles

logger = logging.getLogger(__name__)

DUTY = "deleting ended logs"
_BATCH_BYTES = MIB // 2
_SAVE_WITHIN_S = 60.0


@topic(0x3E7A91C5)
class AskFate(Struct, frozen=True):
    """For the home's leader."""

    stripe: int


class Fate(Struct, frozen=True):
    lacking: Stripe | None = None
    """What the home knows of the stripe, if it may lack some of its events."""
    logs: tuple[int, ...] = ()
    """Where to send those. Empty until the home has replaced the stripes from before its loss."""

    def lacks(self, entry: Entry) -> bool:
        if (stripe := self.lacking) is None or not entry.events:
            return False
        return entry.last > stripe.archived or any(after < entry.last < before for after, before in stripe.lost)


@topic(0x82D4F60B)
class SendAgain(Struct, frozen=True):
    """A `Submit` of one part, as a call."""

    part: Part


def install(node: Host) -> None:
    node.network.handle(AskFate, partial(_tell_fate, node))
    node.network.handle(SendAgain, partial(_save, node))


# The leaders' side


async def _tell_fate(node: Host, request: AskFate) -> Fate:
    home = node.leading(home_of(request.stripe))
    await home.confirm_leadership()
    spread, layout = home.timeline.spread, layouts.of_timeline(home.timeline)
    if any(request.stripe in each for each in layout.sets):
        return Fate(Stripe(request.stripe, 0))
    known = next((each for each in reversed(spread.ended) if each.number == request.stripe), None)
    if not (known.broken if known else home.lost_until):
        return Fate()
    # Broken stripes, and those that follow them, may have the lost events' ids.
    is_mended = not any(seat.stripe.broken for seat in spread.seats())
    is_mended &= survivors.are_accounted_for(home, layouts.read(node.view.documents, home.number))
    return Fate(known or Stripe(request.stripe, 0), (layout.destinations or (home.number,)) if is_mended else ())


class _Call:
    """Stands in for a gateway's session."""

    peer, closed = "an ended stripe", False

    def __init__(self) -> None:
        self.result: asyncio.Future[Result] = asyncio.get_running_loop().create_future()

    def send(self, message: object) -> None:
        if isinstance(message, Submitted) and not self.result.done():
            self.result.set_result(message.replies[0][1])


async def _save(node: Host, request: SendAgain) -> Result:
    node.replication.leading(request.part.partition)
    node.replication.submit(call := _Call(), Submit([request.part]))
    return await call.result


# The side of a node that has such a log


async def run(node: Host, troubles: Troubles) -> None:
    endings: dict[int, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            number = await node.replication.ended.get()
            endings = {log: task for log, task in endings.items() if not task.done()}
            if number not in endings:
                endings[number] = tasks.create_task(_Ending(node, number, troubles).run())


class _Ending:
    def __init__(self, node: Host, number: int, troubles: Troubles) -> None:
        self._node, self._number, self._troubles = node, number, troubles
        self._duty = f"sending the events of log {number} again"
        self._log = node.wal.log(number)
        self._read = self._log.base
        self._unsaved: list[bytes] = []
        """Rows that have been read, and have no final outcome yet."""
        self._outcomes = Counter[int]()

    async def run(self) -> None:
        while not await self._may_go():
            await asyncio.sleep(RETRY_S)
        if said := ", ".join(f"{count} {Outcome(code).name.lower()}" for code, count in self._outcomes.items()):
            logger.warning("log %d: sent again the events that its partition had lost: %s", self._number, said)
        self._node.wal.drop(self._number)

    async def _may_go(self) -> bool:
        try:
            fate = await self._node.leaders.call(home_of(self._number), AskFate(self._number), Fate)
        except KestrelError:  # Status names a partition that doesn't answer.
            return False
        with self._troubles.attempt(self._duty):
            while fate.lacking and (self._unsaved or self._read < self._log.last):
                if self._unsaved:
                    await self._send(fate.logs)
                else:
                    self._read_on(fate)
                    await asyncio.sleep(0)
            return True
        return False

    def _read_on(self, fate: Fate) -> None:
        try:
            entries = self._log.read(self._read + 1, _BATCH_BYTES)
        except Damaged:  # The rest is left to the other replicas.
            self._log.cut_damaged()
            raise
        self._read, self._unsaved = entries[-1].last, [bytes(each.payload) for each in entries if fate.lacks(each)]

    async def _send(self, logs: Sequence[int]) -> None:
        if not logs:
            raise Unavailable("its partition has yet to replace the stripes from before its loss")
        if self._duty not in self._troubles:  # So `cluster wait` waits.
            self._troubles.note(self._duty, Unavailable("its partition had lost them, and has yet to save them all"))
        parts, refusal = list(_cut(Columns.from_rows(b"".join(self._unsaved)), logs)), None
        self._unsaved = [bytes(part.rows) for part in parts]
        for part in parts:
            result = await self._node.leaders.call(part.partition, SendAgain(part), Result, _SAVE_WITHIN_S, bulk=True)
            rows = self._unsaved.pop(0)
            if rest := self._without_settled(rows, part.count, result):
                self._unsaved.append(rest)
                refusal = Unavailable(f"log {part.partition} did not take them all: {result.reason or result.status}")
        if refusal:
            raise refusal

    def _without_settled(self, rows: bytes, count: int, result: Result) -> bytes:
        """An event that was once saved is too new only until the log's time has caught up."""
        if result.status != "done":
            return rows
        outcomes = np.frombuffer(result.outcomes or bytes(count), np.uint8)
        is_owed = np.isin(outcomes, (Outcome.REFUSED, Outcome.TOO_NEW))
        self._outcomes.update(outcomes[~is_owed].tolist())
        return select_rows(rows, is_owed) if is_owed.any() else b""


def _cut(events: Columns, logs: Sequence[int]) -> Iterator[Part]:
    indexes = share_indexes(events.text("id"), len(logs))
    for index, log in enumerate(logs):
        if (own := indexes == index).any():
            rows, times = pack_selected(events, own), events.time[own]
            yield Part(log, rows, len(times), int(times.min()), int(times.max()), unpacked_size(rows))
