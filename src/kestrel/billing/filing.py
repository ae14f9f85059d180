"""A leader's duty to its books: move entries out of the checkpoint, and record the counts of expired minutes.

A billed period gets its final count once it has wholly expired, and the timeline keeps its blocks until then.
Uninvoiced minutes move into the books as soon as they expire.
"""

from __future__ import annotations

import asyncio
from collections.abc import Iterator
from typing import TYPE_CHECKING

from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.billing import balances, budgets, days, overdue
from kestrel.billing.books import View, final_key
from kestrel.billing.indexes import Listed, indexed, read_billed
from kestrel.billing.money import RATES_KEY, RESIDENT_KEYS
from kestrel.billing.periods import Traffic
from kestrel.billing.stored import encode
from kestrel.billing.tariff import read_tariff
from kestrel.billing.volumes import LAST, Entry, read_volumes, write_volume
from kestrel.cluster import holds
from kestrel.partition.home import Home
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.windows import outline, visible_blocks
from kestrel.settings import DAY_MINUTES
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import outside
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Filed, Rewrite
from kestrel.timeline.timeline import Timeline
from kestrel.times import until_tick

if TYPE_CHECKING:
    pass

EVERY_S = 2.0
UNFILED_BYTES = 128 * limits.KIB
"""Less than this waits in the checkpoint until the floor moves."""
VOLUME_BYTES = 64 * limits.MIB
"""A file of this size is never merged again."""
LOOSE_VOLUMES = 16
"""A large entry is booked in a file of its own. This many are merged without waiting for the floor."""
MOST_MINUTES = 7 * DAY_MINUTES
"""A cut of retention is filed in steps of this length, which bounds their memory."""
_DUTY = "filing invoices"


class Filing(Struct, frozen=True):
    partition: int
    timeline: Timeline
    until: int
    blocks: list[FileRef]
    volumes: list[FileRef]
    books: dict[str, View]


async def run(node: Host) -> None:
    watch = overdue.Watch(node)
    while True:
        await asyncio.sleep(until_tick(EVERY_S))
        for partition in list(node.partitions.values()):
            if isinstance(partition, Home):
                with partition.trouble.attempt(_DUTY):
                    await _file(node, partition)
            await asyncio.sleep(0)
        await watch.review()


async def _file(node: Host, partition: Home) -> None:
    async def attempt() -> None:
        if partition.leading and (job := plan_filing(partition.timeline, partition.number)):
            filed = await read_files(node, partition, "compact", job.blocks + job.volumes, file_books, job)
            added = await node.files.spread_or_delete(filed.added, partition.replica.route.nodes)
            if await partition.propose(replace(filed, added=added)) and (release := release_blocks(partition.timeline)):
                await partition.propose(release)

    # What expired minutes are billed is final, so the books must first have their lost prices and budgets back.
    lost_until = partition.lost_until if node.config.archive and partition.leading else 0
    if await holds.has_read_journal(node.view, partition.number, lost_until):
        await with_new_snapshots(attempt)


def release_blocks(timeline: Timeline) -> Rewrite | None:
    """Drops the blocks whose counts the books now hold. They would otherwise stay until the floor moves again."""
    names = tuple(block.name for block in timeline.select("block", 0, timeline.kept) if block.end <= timeline.kept)
    return Rewrite(names, ()) if names else None


def plan_filing(timeline: Timeline, partition: int) -> Filing | None:
    if not timeline.books:
        return None
    size = sum(
        len(value)
        for books in timeline.books.values()
        for key, value in books.entries.items()
        if key not in RESIDENT_KEYS
    )
    volumes, filed = timeline.select("books"), days.filed_until(timeline)
    final = timeline.fileable_until
    if size < UNFILED_BYTES and timeline.settled == final and len(_to_merge(volumes, 0)) < LOOSE_VOLUMES:
        return None
    first = min((block.start for block in visible_blocks(timeline, filed, final)), default=final)
    until = min(final, max(filed, first) + MOST_MINUTES)
    blocks = visible_blocks(timeline, timeline.kept, until)
    return Filing(partition, outline(timeline, 0, 0), until, blocks, volumes, View.of_all(timeline))


def file_books(store: FileStore, job: Filing) -> Filed:
    """Runs in a worker. The entries that say who has rates and budgets stay in the timeline."""
    timeline, kept = job.timeline, job.until
    unfiled = {
        advertiser: {key: value for key, value in books.unfiled.items() if key not in RESIDENT_KEYS}
        for advertiser, books in job.books.items()
    }
    new = [entry for each in unfiled.items() for entry in indexed(*each)]
    billed = read_billed(store, job.volumes, new, timeline.settled - budgets.REACH)
    traffic = Traffic(store, job.blocks, timeline.schedule)
    history = balances.History.of(timeline, job.blocks)
    for advertiser, books in sorted(job.books.items()):
        if RATES_KEY in books.unfiled:
            own = billed.get(advertiser, [])
            new += _expired(store, job, books, own, traffic, history)
            kept = min([kept, *(max(each.start, each.carried_until) for each in own if each.end > job.until)])

    merged = _to_merge(job.volumes, len(new))
    if not new and len(merged) < LOOSE_VOLUMES:
        merged = []
    entries = read_volumes(store, merged, ("", ""), (LAST, ""), new)
    added = (write_volume(store, job.partition, entries),) if new or merged else ()
    keys = {advertiser: list(entries) for advertiser, entries in unfiled.items() if entries}
    return Filed(tuple(volume.name for volume in merged), added, keys, job.until, kept, timeline.position)


def _expired(
    store: FileStore, job: Filing, books: View, billed: list[Listed], traffic: Traffic, history: balances.History
) -> Iterator[Entry]:
    """The counts of the minutes that expire, and what budgets made of them."""
    timeline, periods = job.timeline, [each.period for each in billed]
    expired = {each.period: each.carried_until for each in billed if timeline.settled < each.end <= job.until}
    has_uninvoiced = any(traffic.exists(books.advertiser, gap) for gap in outside(periods, history.start, job.until))
    has_outcome = (
        (budgets.has_budgets(books) or budgets.is_kept_for_all(job.until, timeline.time))
        and history.start < job.until
        and traffic.exists(books.advertiser, (history.start, job.until))
    )
    if not (expired or has_uninvoiced or has_outcome):
        return
    tariff = read_tariff(store, books)
    for count in days.count_billed(store, timeline, job.blocks, books, tariff, expired).values():
        yield (books.advertiser, final_key(count.start)), encode(count)
    if has_uninvoiced:
        uninvoiced = days.cut_days(store, timeline, job.blocks, books, tariff, periods, job.until)
        yield from days.carry(store, timeline, job.blocks, books, tariff, uninvoiced)
        periods += ((day.start, day.end) for day in uninvoiced)
    if has_outcome:
        plan = budgets.read_plan(store, books, tariff)
        yield from balances.keep_expiring(store, history, books, plan, periods, job.until)


def _to_merge(volumes: list[FileRef], rows: int) -> list[FileRef]:
    """Each file that stays has over twice the entries of the new one, so files are few, and seldom rewritten."""
    merged = []
    for volume in sorted(volumes, key=lambda volume: volume.rows):
        if volume.size < VOLUME_BYTES and volume.rows <= 2 * max(2, rows):
            merged.append(volume)
            rows += volume.rows
    return merged
