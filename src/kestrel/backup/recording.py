"""The leaders' duties that keep the journal. No request waits for them, so an outage of the bucket delays nothing."""

from __future__ import annotations

from collections.abc import AsyncIterator
from typing import TYPE_CHECKING

from kestrel.backup import journal
from kestrel.backup.host import Host
from kestrel.backup.journal import REQUESTS_AT_ONCE, Contents, Journal
from kestrel.backup.merging import lists_named
from kestrel.backup.recovering import recover_books, shortcomings
from kestrel.backup.work import for_each
from kestrel.billing import decisions
from kestrel.billing.books import SHARED as SHARED_BOOKS
from kestrel.billing.books import View
from kestrel.billing.leader import lane_of
from kestrel.cluster import changes, holds
from kestrel.cluster.records import REVOKED, SHARED
from kestrel.counting.epoch import StoredList
from kestrel.epochs import orders
from kestrel.errors import KestrelError
from kestrel.files.slices import in_slices
from kestrel.files.transfer import Urgency
from kestrel.meta import codec
from kestrel.meta.store import Item
from kestrel.serving.files import read_files
from kestrel.storage.bucket import BucketTrouble

if TYPE_CHECKING:
    from kestrel.partition.home import Home

ORDERS_DUTY, BOOKS_DUTY = "recording orders in the bucket", "recording rates and invoices in the bucket"
EVERY_S = 0.2
_RECORDED = (REVOKED, SHARED + changes.KEY, SHARED + orders.PREFIX)
_ADVERTISERS_IN_ROUND = 32
_TAKEN_BACK = "it has taken lost rates or invoices back from the bucket, and may still lack their events and epochs."


async def _own_journal(node: Host, partition: Home) -> Journal | None:
    """None for a copy of a cluster's folders, whose orders are not the original's."""
    replicator = node.files.replicators.get(partition.number)
    if replicator is None or node.closed or (ownership := replicator.ownerships[0]).is_refused:
        return None
    await ownership.review()
    return Journal(node.config.archive, node.view.cluster.id)


class OrderRecorder:
    """One leadership's, in the first partition. It records epochs, their lists, settings and revocations."""

    def __init__(self) -> None:
        self._seen: dict[str, Item] = {}
        self._retired: tuple[str, ...] = ()
        self._objects: dict[str, set[str]] | None = None
        """By key, the names of its documents in the journal."""
        self._lists: set[str] = set()
        self._named: dict[str, set[str]] = {}
        """By key, the objects of the lists that each order names."""

    async def work(self, node: Host, partition: Home) -> bool:
        view = node.view
        if view.items == self._seen and view.cluster.retired == self._retired:
            return False
        items, retired = dict(view.items), view.cluster.retired
        new = {
            key.removeprefix(SHARED): item.value
            for key, item in items.items()
            if item is not self._seen.get(key) and item.value and key.startswith(_RECORDED)
        }
        if retired != self._retired:
            new[journal.RETIRED] = codec.wrap(" ".join(retired).encode())
        if new:
            if (own := await _own_journal(node, partition)) is None:
                return False
            await self._record(node, partition, own, new)
        self._seen, self._retired = items, retired
        return False

    async def _record(self, node: Host, partition: Home, own: Journal, new: dict[str, bytes]) -> None:
        if self._objects is None:
            documents, self._lists = await own.documents(), await own.lists()
            self._objects = {}
            for name in documents:
                self._objects.setdefault(journal.key_in(name), set()).add(name)
        objects, lists = self._objects, set[StoredList]()

        async def write(key: str) -> None:
            name, present = journal.document_name(key, new[key]), objects.setdefault(key, set())
            if name not in present:
                await own.bucket.set(name, new[key])
            await own.bucket.delete([*present - {name}])
            objects[key] = {name}

        async for keys in in_slices([*new], orders.AT_ONCE):
            await for_each(keys, write, REQUESTS_AT_ONCE)
            for key in (key for key in keys if key.startswith(orders.PREFIX)):
                lists |= (named := lists_named(orders.decode(codec.unwrap(new[key], key))))
                self._named[key] = {journal.list_object(each).name for each in named}
        # After the documents, so that a list which can't be read keeps no revocation out of the journal.
        for stored in lists:
            await self._write_list(node, partition, own, stored)
        # Lists hold addresses, so they expire with their orders.
        unnamed = self._lists.difference(*self._named.values())
        await own.bucket.delete([*unnamed])
        self._lists -= unnamed

    async def _write_list(self, node: Host, partition: Home, own: Journal, stored: StoredList) -> None:
        target = journal.list_object(stored)
        if target.name in self._lists or not partition.timeline.holds([stored.name]):
            return

        async def chunks() -> AsyncIterator[bytes]:
            offset = 0
            while offset < file.size:
                yield (chunk := bytes(await node.files.transfers.read(file, offset, Urgency.REPAIR)))
                offset += len(chunk)

        file = partition.timeline.files[stored.name]
        await own.bucket.put(target, chunks())
        self._lists.add(target.name)


class BookRecorder:
    """One leadership's. After `trust-disks` it first takes back what the journal has, and the log has lost."""

    def __init__(self) -> None:
        self._versions: dict[str, list[int]] | None = None
        self._recorded: dict[str, int] = {}
        """By advertiser, the version that the journal is known to have."""

    async def work(self, node: Host, partition: Home) -> bool:
        if not await holds.has_read_journal(node.view, partition.number, lost_until := partition.lost_until):
            await partition.until(lambda: partition.timeline.position >= lost_until)
            # This only reads. New disks make a cluster look like a copy, so it doesn't ask whose the journal is.
            applied = await recover_books(node, partition, Journal(node.config.archive, node.view.cluster.id))
            if applied.had_lost:
                cause = " ".join((_TAKEN_BACK, *shortcomings([applied]))).rstrip(".")
                await holds.place(node.view, partition.number, f"journal until {lost_until}", cause)
            await holds.note_journal_read(node.view, partition.number, lost_until)
            return True
        if not self._due(partition) or (own := await _own_journal(node, partition)) is None:
            return False
        if self._versions is None:
            self._versions = await own.versions(partition.number)
            for advertiser, books in partition.timeline.books.items():
                if books.version in self._versions.get(journal.account_of(advertiser), ()):
                    self._recorded[advertiser] = books.version
        versions, errors = self._versions, list[KestrelError]()

        async def record(books: View) -> None:
            try:
                await _record_books(node, partition, own, books, versions)
                self._recorded[books.advertiser] = books.version
            except BucketTrouble:
                raise
            except KestrelError as error:  # One advertiser's lost file must not hold up the others.
                errors.append(error)

        due = [View.of(partition.timeline, advertiser) for advertiser in self._due(partition)[:_ADVERTISERS_IN_ROUND]]
        # An invoice needs its pinned epochs, so those go first.
        await for_each([books for books in due if books.advertiser == SHARED_BOOKS], record, 1)
        await for_each([books for books in due if books.advertiser != SHARED_BOOKS], record, REQUESTS_AT_ONCE)
        if errors:
            raise errors[0]
        return bool(due)

    def _due(self, partition: Home) -> list[str]:
        """The latest changes first, since a backup probably has the others."""
        books = partition.timeline.books
        due = (name for name, each in books.items() if each.version != self._recorded.get(name))
        return sorted(due, key=lambda name: (name != SHARED_BOOKS, -books[name].version))


async def _record_books(node: Host, partition: Home, own: Journal, books: View, versions: dict[str, list[int]]) -> None:
    number, account = partition.number, journal.account_of(books.advertiser)
    earlier = [each for each in versions.get(account, ()) if each < books.version]
    recorded = {*(await own.read_contents(number, account, earlier[-1])).entries.values()} if earlier else set()
    while True:
        job = decisions.read, books, recorded
        digests, values = await read_files(node, partition, lane_of(partition, books.advertiser), books.volumes, *job)
        await for_each([*values.items()], lambda entry: own.write_entry(number, *entry), REQUESTS_AT_ONCE)
        if (recorded := recorded | values.keys()).issuperset(digests.values()):
            break
    # Contents that a log has lost may be the last trace of an invoice, so they stay.
    outdated = [each for each in earlier if not partition.timeline.has_lost(each)]
    versions[account] = []  # If the next request fails, any of them may be gone.
    await own.write_contents(number, Contents(books.advertiser, digests), books.version, outdated)
    versions[account] = [books.version]
