"""A leader's part in applying a journal. Only stores know the bucket, so a gateway asks them."""

from __future__ import annotations

import contextlib
import logging
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import TYPE_CHECKING

from msgspec import Struct
from msgspec.structs import replace

from kestrel.backup import journal
from kestrel.backup.host import Host
from kestrel.backup.journal import REQUESTS_AT_ONCE, Contents, Journal
from kestrel.backup.wording import some
from kestrel.backup.work import for_each
from kestrel.billing import decisions
from kestrel.billing.books import EPOCH, SHARED, View
from kestrel.billing.leader import ATTEMPTS, book, contended
from kestrel.billing.stored import decode
from kestrel.counting.epoch import Epoch, StoredList
from kestrel.epochs import orders
from kestrel.errors import Damaged, NotFound
from kestrel.files.slices import in_slices
from kestrel.limits import MIB
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.windows import outline
from kestrel.storage.bucket import PART_BYTES, BucketTrouble
from kestrel.timeline.lists import file_of
from kestrel.timeline.records import Lists
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.partition.home import Home

log = logging.getLogger(__name__)

CALL_S = 600.0
_PAGE_BYTES = 4 * MIB


@topic(0x4C19A6E2)
class ReadJournal(Struct, frozen=True):
    """To the first partition's leader. Answered with a `Page` of the documents whose keys have these prefixes."""

    cluster: str
    prefixes: tuple[str, ...]
    after: str


class Page(Struct, frozen=True):
    documents: list[tuple[str, bytes]]
    """Keys and contents. A key may have several."""
    next: str | None


@topic(0xB83E5D07)
class ApplyJournal(Struct, frozen=True):
    """The partition takes that cluster's later rates and invoices, and these lists. Answered with `Applied`."""

    partition: int
    cluster: str
    lists: list[StoredList]
    epochs: list[int]
    """Those whose activated orders the restore is about to store."""


class Applied(Struct, frozen=True):
    has_books: bool = False
    """The journal has any advertiser's."""
    diverged: list[str] = []
    """The advertisers whose books in the journal don't continue the partition's, and were left out."""
    lacking: list[str] = []
    """The lists that the partition still lacks, by their names in the first partition."""
    unordered: list[int] = []
    """The epochs that the journal's invoices were counted under, and whose orders this cluster lacks."""
    had_lost: bool = False
    """The journal has changes of the books that the log had lost."""


def shortcomings(applied: Sequence[Applied]) -> Iterator[str]:
    """What an operator must mend before more invoices are issued."""
    if diverged := sorted(name for each in applied for name in each.diverged):
        yield f"The bucket's books are damaged or differ from the cluster's, and were left out, for {some(diverged)}."
    if unordered := sorted({number for each in applied for number in each.unordered}):
        yield (
            f"Invoices were issued under these epochs, whose orders or activations are lost: {some(unordered)}. "
            "Repeat them, or the next invoices undo their effect."
        )


def install(node: Host) -> None:
    node.network.handle(ReadJournal, partial(_read, node))
    node.network.handle(ApplyJournal, partial(_apply, node))


async def read_documents(node: Host, cluster: str, *prefixes: str) -> list[tuple[str, bytes]]:
    documents, after = list[tuple[str, bytes]](), ""
    while True:
        page = await node.leaders.call(0, ReadJournal(cluster, prefixes, after), Page, CALL_S, bulk=True)
        documents += page.documents
        if page.next is None:
            return documents
        after = page.next


def journals_of(node: Host, cluster: str) -> list[Journal]:
    archives = filter(None, (node.config.moved_from, node.config.archive))
    return [Journal(archive, cluster) for archive in archives] if cluster else []


async def _read(node: Host, request: ReadJournal) -> Page:
    try:
        where = {name: old for old in journals_of(node, request.cluster) for name in await old.documents()}
    except BucketTrouble as error:
        raise BucketTrouble(
            f"{error}. It holds the orders since the backup; to restore without them, start the nodes without --archive"
        ) from error
    names = [
        name for name in sorted(where) if name > request.after and journal.key_in(name).startswith(request.prefixes)
    ]
    documents: list[tuple[str, bytes]] = []

    async def read(name: str) -> None:
        key = journal.key_in(name)
        own = orders.known(node.view, int(key.removeprefix(orders.PREFIX))) if key.startswith(orders.PREFIX) else None
        if not (own and own.ended and own.based_on):  # Those can't change, and there may be tens of thousands.
            documents.append((key, await where[name].read_document(name)))

    size = 0
    async for group in in_slices(names, REQUESTS_AT_ONCE):
        before = len(documents)
        await for_each(group, read, REQUESTS_AT_ONCE)
        if (size := size + sum(len(content) for _, content in documents[before:])) > _PAGE_BYTES:
            return Page(documents, group[-1])
    return Page(documents, None)


async def _apply(node: Host, request: ApplyJournal) -> Applied:
    await node.restore_lock.require_loading()
    partition, found = node.leading(request.partition), list[Applied]()
    await partition.confirm()

    for old in reversed(journals_of(node, request.cluster)):
        await recover_lists(node, partition, old, request.lists)
        found.append(await recover_books(node, partition, old, {*request.epochs}))
    return Applied(
        any(each.has_books for each in found),
        [name for each in found for name in each.diverged],
        [each.name for each in request.lists if _lacks(partition, each)],
        [number for each in found for number in each.unordered],
    )


def _lacks(partition: Home, stored: StoredList) -> bool:
    return not partition.timeline.holds([stored.in_partition(partition.number).name])


async def recover_lists(node: Host, partition: Home, old: Journal, lists: Iterable[StoredList]) -> None:
    """Those that the partition lacks, and the journal has. Whatever needs one of the others names it."""
    for stored in lists:
        if _lacks(partition, stored):
            with contextlib.suppress(NotFound):
                await _recover_list(node, partition, old, stored)


async def _recover_list(node: Host, partition: Home, old: Journal, stored: StoredList) -> None:
    file, source, offset = file_of(stored.in_partition(partition.number)), journal.list_object(stored), 0
    while offset < file.size:
        chunk = await old.bucket.read(source, offset, min(PART_BYTES, file.size - offset))
        if not (offset := await node.files.receive(file, offset, chunk)):
            raise Damaged(f"{old.bucket.url}/{source.name} fails its checksum; delete it, and try again")
    await partition.propose(Lists(await node.files.spread([file], partition.replica.route.nodes)))


async def recover_books(node: Host, partition: Home, old: Journal, coming: Collection[int] = ()) -> Applied:
    """Books the journal's entries that come after the partition's own, and were logged in positions that it lost."""
    versions = (await old.books(partition.number)).versions
    # Not by the books' own versions, which retention and filing may have raised since the loss.
    later = {account: each[-1] for account, each in versions.items() if partition.timeline.has_lost(each[-1])}
    return replace(await take_back(node, partition, old, later, coming), has_books=bool(versions))


async def take_back(
    node: Host, partition: Home, old: Journal, later: Mapping[str, int], coming: Collection[int] = ()
) -> Applied:
    """Books the entries that the partition lacks of these accounts' contents, each given by its version."""
    diverged, unordered = list[str](), list[int]()

    def without_lost_epochs(contents: Contents) -> Contents:
        """A new order may take such an epoch's number, and its invoices must not be verified by the lost rules."""
        known = {*coming, *(epoch.number for _, epoch in partition.timeline.schedule)}
        pins = {key: int(key.removeprefix(EPOCH)) for key in contents.entries if key.startswith(EPOCH)}
        lost = {key: number for key, number in pins.items() if number not in known and not _is_ordered(node, number)}
        unordered.extend(lost.values())
        return replace(contents, entries={key: each for key, each in contents.entries.items() if key not in lost})

    async def recover(account: str) -> None:
        advertiser = f"the account {account}"
        try:
            contents = without_lost_epochs(await old.read_latest(partition.number, account, later[account]))
            advertiser = contents.advertiser
            attempt = partial(_book_missing, node, partition, old, contents, unordered)
            for _ in range(ATTEMPTS):
                if (done := await with_new_snapshots(attempt)) is None:
                    raise Damaged("they don't continue this cluster's")
                if done:
                    return
            raise contended(advertiser)
        except Damaged as error:  # It would never pass, and all other advertisers would wait.
            log.error("the books of %s in %s are left out: %s", advertiser, old.bucket.url, error)
            diverged.append(advertiser)

    shared = journal.account_of(SHARED)  # An invoice needs its pinned epochs, so those go first.
    await for_each([account for account in later if account == shared], recover, 1)
    await for_each([account for account in later if account != shared], recover, REQUESTS_AT_ONCE)
    return Applied(diverged=diverged, unordered=unordered, had_lost=bool(later))


def _is_ordered(node: Host, epoch: int) -> bool:
    order = orders.FIRST if epoch == 1 else orders.known(node.view, epoch)
    return order is not None and (order.activated or order.expired)


def _is_another_order(node: Host, partition: int, pinned: Epoch) -> bool:
    """An operator may have given a lost epoch's number to other rules while the bucket was down."""
    if (order := orders.known(node.view, pinned.number)) is None or order.expired:
        return False
    own = order.epoch.in_partition(partition)
    return (own.rules, own.lists, own.sums) != (pinned.rules, pinned.lists, pinned.sums)


async def _book_missing(
    node: Host, partition: Home, old: Journal, contents: Contents, unordered: list[int]
) -> bool | None:
    """False if the books have changed meanwhile, and None if they have diverged. It may add to `unordered`."""
    number, books = partition.number, View.of(partition.timeline, contents.advertiser)
    lacking = await read_files(node, partition, "books", books.volumes, decisions.lacking, books, contents.entries)
    if not lacking:
        return None if lacking is None else True
    entries: dict[str, bytes] = {}

    async def read(key: str) -> None:
        try:
            value = await old.read_entry(number, lacking[key])
        except NotFound as error:  # Kestrel never deletes one.
            raise Damaged(str(error)) from error
        if key.startswith(EPOCH) and _is_another_order(node, number, pinned := decode(value, Epoch)):
            unordered.append(pinned.number)
        else:
            entries[key] = value

    await for_each(lacking, read, REQUESTS_AT_ONCE)
    if not entries:
        return True
    job = decisions.book, number, outline(partition.timeline, 0, 0), books, entries
    return await book(node, partition, await read_files(node, partition, "books", (), *job))
