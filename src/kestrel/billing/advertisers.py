"""`GET /v1/advertisers`: those that have rates, or counts within retention, or may have lost all of those."""

from __future__ import annotations

from collections.abc import Container
from functools import partial
from typing import TYPE_CHECKING

import numpy as np
from msgspec import Struct

from kestrel.archive.block import read_range
from kestrel.archive.series import split_key
from kestrel.billing.books import books_of
from kestrel.billing.money import RATES_KEY
from kestrel.errors import NotFound
from kestrel.http.messages import Request, Response, json_response
from kestrel.serving import source
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.windows import visible_blocks
from kestrel.settings import END_OF_TIME
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import inside
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Named
from kestrel.timeline.timeline import Timeline
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.partition.home import Home

LIST_S = 30.0
_NAMES_PER_RECORD = 1000


@topic(0x3944EFE7)
class ListAdvertisers(Struct, frozen=True):
    partition: int
    only_rated: bool


class Advertisers(Struct, frozen=True):
    has_rates: dict[str, bool]


def install(node: Host) -> None:
    node.network.handle(ListAdvertisers, partial(_list, node), stoppable=True)
    if node.api is not None:
        node.api.route("GET", "/v1/advertisers", partial(_get, node))


async def _get(node: Host, request: Request) -> Response:
    only_rated = request.flag("rates")
    replies = await node.leaders.each(
        lambda partition: ListAdvertisers(partition, only_rated), Advertisers, LIST_S, bulk=True
    )
    found = sorted(item for reply in replies for item in reply.has_rates.items())
    return json_response({"advertisers": [{"advertiser": name, "rates": rates} for name, rates in found]})


async def _list(node: Host, request: ListAdvertisers) -> Advertisers:
    partition = await source.confirmed(node, request.partition)
    names = set() if request.only_rated else await _counted(node, partition) | _maybe_lost(partition.timeline)
    rated = {name: True for name, books in partition.timeline.books.items() if RATES_KEY in books.entries}
    return Advertisers(dict.fromkeys(names, False) | rated)


async def _counted(node: Host, partition: Home, without: Container[str] = ()) -> set[str]:
    async def attempt() -> set[str]:
        names, timeline = with_live_counts(partition, END_OF_TIME), partition.timeline
        visible = visible_blocks(timeline, timeline.counts_floor, timeline.exact_until)
        blocks = [block for block in visible if block.name not in without]
        return names.union(await read_files(node, partition, "audit", blocks, named_in, blocks) if blocks else ())

    return await with_new_snapshots(attempt)


def _maybe_lost(timeline: Timeline) -> set[str]:
    """No block names an advertiser whose counts were all given up, and its windows must still show their mark."""
    lost = inside(timeline.incomplete, timeline.counts_floor, END_OF_TIME)
    return {name for name, until in timeline.advertisers.items() if lost and lost[0][0] < until}


class Census:
    """A leader's duty: has the log name the advertisers that an earlier release counted, while their blocks exist."""

    def __init__(self) -> None:
        self._left_out: set[str] | None = None

    async def work(self, node: Host, partition: Home) -> bool:
        timeline = partition.timeline
        if not timeline.unnamed:
            return False
        absent = {name for name, each in timeline.absent.items() if each.file.kind == "block"}
        if absent and absent == self._left_out:
            return False
        names = sorted(await _counted(node, partition, absent) - timeline.advertisers.keys())
        for start in range(0, len(names), _NAMES_PER_RECORD):
            await partition.propose(Named(tuple(names[start : start + _NAMES_PER_RECORD]), is_last=False))
        self._left_out = absent
        return not absent and await partition.propose(Named((), is_last=True))


async def with_rates(node: Host, number: int, advertiser: str) -> Home:
    """The confirmed partition, if the advertiser has rates."""
    partition = await source.confirmed(node, number)
    if RATES_KEY not in books_of(partition.timeline, advertiser).entries:
        raise NotFound(f"advertiser {advertiser} has no rates; an admin sets them with PUT")
    return partition


def with_live_counts(partition: Home, end: int) -> set[str]:
    """The advertisers with provisional counts before a minute."""
    return {name for _, _, names in source.fold_of(partition).changed(until=end) for name in names}


def named_in(store: FileStore, blocks: list[FileRef]) -> set[str]:
    """Runs in a worker."""
    keys: set[bytes] = set()
    for block, path in zip(blocks, store.need(blocks), strict=True):
        for rows in read_range(path, block, "counts", np.array([block.start, block.end])):
            keys.update(rows.keys)
    return {split_key(key)[0] for key in keys}
