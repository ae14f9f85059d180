"""Warns of traffic that has a price and no invoice, from `WARNING_DAYS` before its raw records expire."""

from __future__ import annotations

from typing import TYPE_CHECKING

from msgspec import Struct
from prometheus_client import Gauge

from kestrel import metrics
from kestrel.billing import days
from kestrel.billing.unbilled import Search, find_unbilled
from kestrel.errors import Conflict
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.windows import visible_blocks
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.timeline.timeline import Timeline

if TYPE_CHECKING:
    from kestrel.partition.home import Home

WARNING_DAYS = 14
BILLING_CYCLE_MS = (31 + 2 * WARNING_DAYS) * DAY_MINUTES * MINUTE_MS
"""A month, two weeks in which to invoice it, and the warning."""
REST_AFTER_SEARCH = 20
"""While invoices are being issued the answer keeps changing. The worker then rests this many times as long."""
_DUTY, _SUBJECT = "looking for uninvoiced traffic", "invoicing"
_NAMED = 5

_ADVERTISERS = Gauge(
    "kestrel_uninvoiced_advertisers",
    f"Advertisers whose priced traffic has no invoice, and expires within {WARNING_DAYS} days or has expired.",
    registry=metrics.REGISTRY,
)


class _Finding(Struct, frozen=True):
    basis: object = None
    advertisers: list[str] = []
    rest_until: float = 0.0


class Watch:
    """Searches the partitions that a node leads, whenever something has changed that could alter the result."""

    def __init__(self, node: Host) -> None:
        self._node = node
        self._findings: dict[int, _Finding] = {}

    async def review(self) -> None:
        led = {number: each for number, each in self._node.homes.items() if each.leading}
        self._findings = {number: self._findings.get(number, _Finding()) for number in led}
        for number, partition in led.items():
            with partition.trouble.attempt(_DUTY):
                self._findings[number] = await self._search(partition, self._findings[number])
            if partition.leading and (names := self._findings[number].advertisers):
                partition.trouble.note(_SUBJECT, Conflict(_describe(names)))
            else:
                partition.trouble.clear(_SUBJECT)
        _ADVERTISERS.set(sum(len(each.advertisers) for each in self._findings.values()))

    async def _search(self, partition: Home, last: _Finding) -> _Finding:
        began, timeline = partition.node.now().monotonic, partition.timeline
        if not timeline.books or began < last.rest_until or (basis := _basis(timeline)) == last.basis:
            return last

        async def attempt() -> list[str]:
            search = Search.of(partition.timeline, 0, horizon(partition.timeline))
            if not search.files:
                return []
            return await read_files(self._node, partition, "compact", search.files, find_unbilled, search)

        names, ended = await with_new_snapshots(attempt), partition.node.now().monotonic
        return _Finding(basis, names, ended + min(30.0, REST_AFTER_SEARCH * (ended - began)))


def horizon(timeline: Timeline) -> int:
    """Earlier minutes need a warning unless they are invoiced: they expire within `WARNING_DAYS`, or have expired.

    Where counts outlast the raw records, only a month's invoice that is late is worth one.
    """
    raw_ms = timeline.settings.retention_ms
    counts_ms = timeline.change.counts_retention_ms if timeline.change else raw_ms
    kept_ms = max(raw_ms, min(counts_ms, BILLING_CYCLE_MS))
    return (timeline.time - kept_ms) // MINUTE_MS + WARNING_DAYS * DAY_MINUTES


def _basis(timeline: Timeline) -> object:
    end = horizon(timeline)
    blocks = [block.name for block in visible_blocks(timeline, days.filed_until(timeline), end)]
    return max(books.version for books in timeline.books.values()), blocks, end // 60


def _describe(names: list[str]) -> str:
    more = f" and {len(names) - _NAMED:,} more" if len(names) > _NAMED else ""
    return (
        f"traffic of {', '.join(map(repr, names[:_NAMED]))}{more} has no invoice, and its raw records expire within "
        f"{WARNING_DAYS} days or have expired. Its counts are kept, but only an invoice issued in time can be verified"
    )
