"""Each partition's duty to record rates, credits and invoices in the journal."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from typing import TYPE_CHECKING

from kestrel.backup import journal
from kestrel.backup.host import Host
from kestrel.backup.journal import REQUESTS_AT_ONCE, Contents, Journal, ListedBooks
from kestrel.backup.merging import lists_named
from kestrel.backup.recorder import Recorder
from kestrel.backup.recovering import recover_books, recover_lists, shortcomings, take_back
from kestrel.backup.work import for_each
from kestrel.billing import decisions
from kestrel.billing.books import SHARED, View, books_of
from kestrel.billing.decisions import Digests
from kestrel.billing.leader import lane_of
from kestrel.cluster import changes, holds
from kestrel.counting.epoch import StoredList
from kestrel.epochs import orders
from kestrel.epochs.catching_up import first_missed
from kestrel.epochs.describing import all_orders
from kestrel.errors import Damaged, KestrelError, NotFound
from kestrel.files.slices import in_slices
from kestrel.limits import KIB
from kestrel.serving.files import read_files
from kestrel.storage.bucket import BucketTrouble
from kestrel.timeline.records import WentBack
from kestrel.words import plural

if TYPE_CHECKING:
    from kestrel.partition.home import Home

ADVERTISERS_IN_ROUND = 64
_SHARING_BOOKS, _SHARING_BYTES = 16, 64 * KIB
"""So many books, each of at most this size, share a job of the worker that dashboards wait for."""
_TAKEN_BACK = "it has taken lost rates or invoices back from the bucket, and may still lack their events and epochs."

_WENT_BACK = (
    "the bucket's journal has rates or invoices that its log never had, so its disks have gone back, as to snapshots. "
    "It takes those back, and may still lack their events, epochs and settings"
)


def _lists_due(partition: Home, order: orders.Order) -> set[StoredList]:
    """Not those of an epoch that the log still has from its first minute, since they may have expired."""
    timeline, number = partition.timeline, order.epoch.number
    is_due = (
        not timeline.has_finished(number, order.replay_from is not None) or first_missed(partition, order) is not None
    )
    return lists_named(order) if is_due and not order.cancelled else set()


class BookRecorder(Recorder):
    """After `trust-disks` it first takes back what the journal has, and the log has lost."""

    SUBJECT = "rates and invoices"

    def __init__(self) -> None:
        super().__init__()
        self._listed = ListedBooks({}, set())
        """As last listed, with what it has written since."""
        self._recorded: dict[str, int] = {}
        """By advertiser, the version that the journal is known to have, with all its entries."""
        self._failed: dict[str, KestrelError] = {}
        """By advertiser, why its books could not be read when they were last tried."""

    async def _work(self, node: Host, partition: Home, now: float) -> bool:
        if await holds.has_read_journal(node.view, partition.number, lost_until := partition.lost_until):
            return await super()._work(node, partition, now)
        await partition.until(lambda: partition.timeline.position >= lost_until)
        if partition.timeline.has_first_floor and changes.newest(node.view.documents):
            return False  # First rates are booked with the floor, which is about to follow the settings.
        # This only reads. New disks make a cluster look like a copy, so it doesn't ask whose the journal is.
        own = Journal(node.config.archive, node.view.cluster.id)
        applied = await recover_books(node, partition, own)
        async for some in in_slices(await all_orders(node.view), orders.AT_ONCE):
            await recover_lists(node, partition, own, [each for order in some for each in _lists_due(partition, order)])
        if applied.had_lost:
            cause = " ".join((_TAKEN_BACK, *shortcomings([applied]))).rstrip(".")
            await holds.place(node.view, partition.number, f"journal until {lost_until}", cause)
        await holds.note_journal_read(node.view, partition.number, lost_until)
        return True

    def _folder(self, partition: Home) -> str:
        return journal.books_folder(partition.number)

    async def _compare(self, node: Host, partition: Home, own: Journal) -> None:
        listed = await own.books(partition.number)
        if not self._listed.entries <= listed.entries:  # Only the contents say whose entries those were.
            self._recorded.clear()
        async for advertisers in in_slices([*self._recorded]):
            for advertiser in advertisers:
                if self._recorded[advertiser] not in listed.versions.get(journal.account_of(advertiser), ()):
                    del self._recorded[advertiser]
        self._listed = listed
        await self._take_back_abandoned(node, partition, own)

    async def _take_back_abandoned(self, node: Host, partition: Home, own: Journal) -> None:
        """Contents that this log never had prove that its disks and the metadata store have all gone back.

        Those from before an accepted loss have been read already.
        """
        await partition.confirm()
        timeline, versions = partition.timeline, dict[str, int]()
        async for advertisers in in_slices([*timeline.books]):
            versions |= {journal.account_of(name): timeline.books[name].version for name in advertisers}
        abandoned = {
            account: found
            for account, listed in self._listed.versions.items()
            if (found := [each for each in listed if each > max(versions.get(account, 0), partition.lost_until)])
        }
        if not (later := {account: found[-1] for account, found in abandoned.items()}):
            return
        key = f"journal at {max(later.values())}"
        await holds.place(node.view, partition.number, key, _WENT_BACK)
        if timeline.level >= 8:
            await partition.propose(WentBack(partition.present()))
        if problems := " ".join(shortcomings([await take_back(node, partition, own, later)])):
            await holds.place(node.view, partition.number, f"{key}, in part", problems.rstrip("."))

        async def set_aside(account: str) -> None:
            """Or a restore would prefer them to the books' later versions, which may be lower."""
            await own.set_aside(partition.number, account, abandoned[account])
            self._listed.versions[account] = sorted({*self._listed.versions[account]} - {*abandoned[account]})

        await for_each(abandoned, set_aside, REQUESTS_AT_ONCE)

    def _lacking(self, node: Host, partition: Home) -> str:
        due = [name for name in self._due(partition) if not self._is_listed(partition, name)]
        return f"the latest rates or invoices of {plural(len({*due} - {SHARED}) or 1, 'advertiser')}" if due else ""

    def _due(self, partition: Home) -> list[str]:
        return [name for name, books in partition.timeline.books.items() if books.version != self._recorded.get(name)]

    def _is_listed(self, partition: Home, advertiser: str) -> bool:
        versions = self._listed.versions.get(journal.account_of(advertiser), ())
        return partition.timeline.books[advertiser].version in versions

    async def _record(self, node: Host, partition: Home, own: Journal) -> bool:
        timeline = partition.timeline
        # The latest changes go first, since a backup probably has the others.
        due = sorted(self._due(partition), key=lambda name: (name in self._failed, -timeline.books[name].version))
        chosen = [View.of(timeline, name) for name in due[:ADVERTISERS_IN_ROUND] if name != SHARED]
        # An invoice needs its pinned epochs, so those go before it.
        for some in [View.of(timeline, SHARED)] if SHARED in due else [], chosen:
            await self._record_some(node, partition, own, some)
        if errors := [self._failed[name] for name in (SHARED, *due[:ADVERTISERS_IN_ROUND]) if name in self._failed]:
            raise errors[0]
        return len(due) > ADVERTISERS_IN_ROUND

    async def _record_some(self, node: Host, partition: Home, own: Journal, some: Sequence[View]) -> None:
        """Advertisers share equal entries. Each is written once, as a store may take one write a second to a key."""
        number, entries = partition.number, self._listed.entries

        async def finish_if_whole(books: View) -> None:
            self._failed.pop(books.advertiser, None)
            if await self._is_whole(own, number, books):
                await self._finish(partition, own, books)

        async def write_entries(books: View) -> None:
            digests = wanted.get(books.advertiser, {})
            missing = {key: each for key, each in digests.items() if writers.get(each) == books.advertiser}
            with self._noting_failure(books.advertiser):
                await self._write_entries(node, partition, own, books, missing)

        async def write_contents(books: View) -> None:
            if (digests := wanted.get(books.advertiser)) is not None and entries.issuperset(digests.values()):
                await own.write_contents(number, Contents(books.advertiser, digests), books.version)
                await self._finish(partition, own, books)

        await for_each(some, finish_if_whole, REQUESTS_AT_ONCE)
        unrecorded = [books for books in some if self._recorded.get(books.advertiser) != books.version]
        wanted = await self._read_digests(node, partition, unrecorded)
        # By digest, the advertiser whose books a missing entry is taken from.
        writers = {each: name for name, digests in wanted.items() for each in {*digests.values()} - entries}
        for step in write_entries, write_contents:
            await for_each(unrecorded, step, REQUESTS_AT_ONCE)

    async def _read_digests(self, node: Host, partition: Home, some: Sequence[View]) -> dict[str, Digests]:
        """Small books share a job, which costs the loop more than its work. Others, and any after a failure, don't."""
        found: dict[str, Digests] = {}

        async def read(books: View) -> None:
            with self._noting_failure(books.advertiser):
                job = lane_of(partition, books.advertiser), books.volumes, decisions.read_digests, books
                found[books.advertiser] = await read_files(node, partition, *job)

        small = [books for books in some if books_of(partition.timeline, books.advertiser).size <= _SHARING_BYTES]
        async for group in in_slices(small, _SHARING_BOOKS):
            with contextlib.suppress(KestrelError):
                volumes = [volume for books in group for volume in books.volumes]
                found |= await read_files(node, partition, "read", volumes, decisions.read_digests_of_all, group)
        await for_each([books for books in some if books.advertiser not in found], read, REQUESTS_AT_ONCE)
        return found

    @contextlib.contextmanager
    def _noting_failure(self, advertiser: str) -> Iterator[None]:
        """One advertiser's lost file must not hold up the others."""
        try:
            yield
        except BucketTrouble:
            raise
        except KestrelError as error:
            self._failed[advertiser] = error

    async def _is_whole(self, own: Journal, partition: int, books: View) -> bool:
        account = journal.account_of(books.advertiser)
        if books.version not in self._listed.versions.get(account, ()):
            return False
        try:
            contents = await own.read_contents(partition, account, books.version)
        except (NotFound, Damaged):
            return False
        return self._listed.entries.issuperset(contents.entries.values())

    async def _write_entries(
        self, node: Host, partition: Home, own: Journal, books: View, missing: Mapping[str, str]
    ) -> None:
        async def write(digest: str) -> None:
            await own.write_entry(partition.number, digest, values[digest])
            self._listed.entries.add(digest)

        values = {digest: books.unfiled[key] for key, digest in missing.items() if key in books.unfiled}
        await for_each(values, write, REQUESTS_AT_ONCE)
        while left := {*missing.values()} - self._listed.entries:
            job = lane_of(partition, books.advertiser), books.volumes, decisions.read_values, books, left
            if not (values := await read_files(node, partition, *job)):
                raise Damaged(f"the books of advertiser {books.advertiser} lack an entry that they have just had")
            await for_each(values, write, REQUESTS_AT_ONCE)

    async def _finish(self, partition: Home, own: Journal, books: View) -> None:
        """Contents that a log has lost may be the last trace of an invoice, so they stay."""
        account = journal.account_of(books.advertiser)
        versions = self._listed.versions[account] = sorted({*self._listed.versions.get(account, ()), books.version})
        outdated = [each for each in versions if each < books.version and not partition.timeline.has_lost(each)]
        await own.delete_contents(partition.number, account, outdated)
        self._listed.versions[account] = [each for each in versions if each not in outdated]
        self._recorded[books.advertiser] = books.version
