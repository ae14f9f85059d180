"""What the duties that keep the journal share: when they compare it with a fresh listing, and how far behind it is."""

from __future__ import annotations

import asyncio
import math
from abc import ABC, abstractmethod
from functools import partial
from typing import TYPE_CHECKING, ClassVar
from weakref import WeakKeyDictionary

from kestrel.backup.host import Host
from kestrel.backup.journal import Journal
from kestrel.cluster.journal_lag import AskJournalLag
from kestrel.errors import Unavailable
from kestrel.times import format_duration

if TYPE_CHECKING:
    from kestrel.partition.home import Home

EVERY_S = 0.2
PROBE_EVERY_S = 10.0
"""One read of the head shows whether the bucket has lost the whole journal."""
COMPARE_EVERY_S = 600.0
"""A listing shows the loss of single objects. It takes a request for each thousand."""
LAG_SHOWN_S = 10
ANSWER_WITHIN_S = 5.0

_running: WeakKeyDictionary[Home, dict[str, Recorder]] = WeakKeyDictionary()
"""By subject, those of each partition's latest leadership on this node."""


def install(node: Host) -> None:
    node.network.handle(AskJournalLag, partial(_answer, node), stoppable=True)


async def _answer(node: Host, request: AskJournalLag) -> list[str]:
    partition, began = node.leading(request.partition), node.now().monotonic
    while node.config.archive and not (node.closed or _belongs_to_another(node, partition)):
        asked_at, recorders = began - request.waited_s, _running.get(partition, {}).values()
        lags = [*filter(None, (each.lag_since(asked_at, node, partition) for each in recorders))]
        if recorders and not lags:
            break
        if node.now().monotonic > began + ANSWER_WITHIN_S:
            return lags or ["its leader has yet to look at the bucket's journal"]
        await asyncio.sleep(EVERY_S / 2)
    return []


def _belongs_to_another(node: Host, partition: Home) -> bool:
    replicator = node.files.replicators.get(partition.number)
    return replicator is not None and replicator.ownerships[0].is_refused


class Recorder(ABC):
    """One leadership's. No request waits for it, so an outage of the bucket delays nothing."""

    SUBJECT: ClassVar[str]

    def __init__(self) -> None:
        self._compared_at = self._probed_at = self._asked_at = -math.inf
        self._current_at = -math.inf
        """The journal has all that there was at this time."""
        self._began_at: float | None = None

    async def work(self, node: Host, partition: Home) -> bool:
        _running.setdefault(partition, {})[self.SUBJECT] = self
        now = node.now().monotonic
        if self._began_at is None or node.closed:
            self._began_at = now
        # A round may take long if the bucket is slow.
        reminder = asyncio.get_running_loop().call_later(LAG_SHOWN_S, self._show_lag, node, partition)
        try:
            return await self._work(node, partition, now)
        finally:
            reminder.cancel()
            if partition.leading:
                self._show_lag(node, partition)

    def lag_since(self, asked_at: float, node: Host, partition: Home) -> str:
        """Empty if a listing after that time has been made good. Otherwise there will be one."""
        self._asked_at = max(self._asked_at, asked_at)
        if min(self._compared_at, self._current_at) >= asked_at:
            return ""
        lacking = self._lacking(node, partition)
        return f"the bucket's journal lacks {lacking}" if lacking else f"the bucket has yet to list its {self.SUBJECT}"

    async def _work(self, node: Host, partition: Home, now: float) -> bool:
        if (replicator := node.files.replicators.get(partition.number)) is None or node.closed:
            return False
        if (ownership := replicator.ownerships[0]).is_refused:
            raise Unavailable(
                f"this seems to be a copy of the bucket's owner, so it keeps no journal, and a restore would lack its "
                f"later {self.SUBJECT}. If it was only moved, delete the object {ownership.where}"
            )
        own, folder = Journal(node.config.archive, node.view.cluster.id), self._folder(partition)
        if not ownership.owned:
            await ownership.review()
        must_compare = self._compared_at < max(self._asked_at, now - COMPARE_EVERY_S)
        if not must_compare and self._probed_at < now - PROBE_EVERY_S:
            must_compare, self._probed_at = not await own.has_head(folder), now
        if must_compare:
            self._compared_at = -math.inf
            await own.ensure_head(folder)
            await self._compare(node, partition, own)
            self._compared_at = self._probed_at = now
        if not (is_behind := await self._record(node, partition, own)):
            self._current_at = now
        return is_behind

    def _show_lag(self, node: Host, partition: Home) -> None:
        now, duty = node.now().monotonic, f"the journal of {self.SUBJECT}"
        lag_s = int(now - max(self._current_at, self._began_at or now))
        if lag_s < LAG_SHOWN_S or _belongs_to_another(node, partition) or not self._lacking(node, partition):
            partition.trouble.clear(duty)
            return
        # In steps, since each new wording is logged.
        shown = format_duration(1000 * (lag_s - lag_s % (LAG_SHOWN_S if lag_s < 60 else 60)))
        if not partition.trouble.get(duty, "").startswith(cause := f"it is {shown} behind"):
            partition.trouble.note(
                duty, Unavailable(f"{cause}, so a restore would lack {self._lacking(node, partition)}")
            )

    @abstractmethod
    def _folder(self, partition: Home) -> str: ...

    @abstractmethod
    async def _compare(self, node: Host, partition: Home, own: Journal) -> None:
        """Replaces what it believes the journal to hold with a fresh listing."""

    @abstractmethod
    async def _record(self, node: Host, partition: Home, own: Journal) -> bool:
        """Writes some of what the journal lacks. Returns whether it has left any."""

    @abstractmethod
    def _lacking(self, node: Host, partition: Home) -> str:
        """In words, what the journal is not known to have. Empty if there is nothing."""
