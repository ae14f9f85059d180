"""The leader's side of billing: reads the books, and changes them by compare-and-swap through the log.

Rates and invoices can be many megabytes. Only workers decode them, and only their small entries pass through the log.
"""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from itertools import accumulate
from pickle import PickleBuffer
from typing import TYPE_CHECKING, Annotated, TypeVar
from weakref import WeakValueDictionary

from msgspec import Struct
from msgspec.structs import replace

from kestrel import levels, limits
from kestrel.billing import documents, drafting, evidence, register, verifying
from kestrel.billing.advertisers import with_rates
from kestrel.billing.books import (
    SHARED,
    Epochs,
    Heading,
    Period,
    View,
    books_of,
    epoch_key,
    invoices_in,
    no_such_invoice,
)
from kestrel.billing.credits import NewCredit
from kestrel.billing.drafting import Booking
from kestrel.billing.indexes import read_owner
from kestrel.billing.late import NeedsArchives
from kestrel.billing.money import RATES_KEY
from kestrel.billing.relay import Document, Outbox
from kestrel.billing.spend import leader as spend
from kestrel.billing.stored import encode
from kestrel.cluster import holds
from kestrel.counting.epoch import Epoch
from kestrel.counting.failures import DefinitionFailed
from kestrel.counting.types import all_types
from kestrel.errors import Conflict, Damaged, Expired, Invalid, Unavailable
from kestrel.http.tokens import Author
from kestrel.serving import source
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.windows import check_raw
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.patience import await_deferred
from kestrel.slowpath.replay import run_in_tasks, survey
from kestrel.storage.store import Unfetchable
from kestrel.timeline.records import Book
from kestrel.times import format_minute
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.partition.home import Home
    from kestrel.workers.pool import Lane

T = TypeVar("T")

SMALL_BOOKS_BYTES = 256 * limits.KIB
"""Books up to this size are read by the worker that dashboards wait for. Larger ones would hold them up."""
ATTEMPTS = 100
_PINNED_BYTES = 256 * limits.KIB


@topic(0xE429E9BB)
class GetRates(Struct, frozen=True):
    partition: int
    advertiser: str


@topic(0x16B861E4)
class GetHistory(Struct, frozen=True):
    partition: int
    advertiser: str
    since: int
    shows_author: bool


@topic(0xEB9D1DD5)
class GetVersion(Struct, frozen=True):
    partition: int
    advertiser: str


class BooksChanged(Conflict):
    """They are no longer at the version that was seen."""


@topic(0x9586869A)
class SetRates(Struct, frozen=True):
    partition: int
    advertiser: str
    body: bytes
    """As the client sent it."""
    by: Author | None = None
    seen: int | None = None
    """The version of the books that it applies to. None for any."""
    edits: bool = False
    """The body has `RatesEdits`, and not `NewRates`."""
    if_done: bool = False
    """Sets nothing, and fails unless these prices hold already."""


@topic(0xB2474D95)
class Issue(Struct, frozen=True):
    partition: int
    advertiser: str
    period: Period | str
    """Minutes, or a month in the zone of the advertiser's rates."""
    dry_run: bool = False
    by: Author | None = None
    shows_author: bool = False
    accepts_missing: bool = False


@topic(0x32636407)
class ListInvoices(Struct, frozen=True):
    partition: int
    advertiser: str


@topic(0x62534DB6)
class Show(Struct, frozen=True):
    partition: int
    invoice: str
    owner: str | None
    """Look only in this advertiser's books."""
    shows_author: bool
    among: tuple[str, ...] | None = None
    """It must belong to one of these advertisers."""
    type_amounts: bool = False
    details: Annotated[bool, levels.Since(8, ignorable=True)] = False


@topic(0x7E0BB7CD)
class Verify(Struct, frozen=True):
    partition: int
    invoice: str


@topic(0xF40092DC)
class ReadEvidence(Struct, frozen=True):
    partition: int
    invoice: str
    period_invoice: str
    cursor: evidence.Cursor | None


@topic(0x4C1E7A93)
class PostCredit(Struct, frozen=True):
    partition: int
    advertiser: str
    credit: NewCredit
    by: Author | None
    shows_author: bool


@topic(0x91B3D25E)
class ListCredits(Struct, frozen=True):
    partition: int
    advertiser: str
    shows_author: bool


def install(node: Host) -> None:
    clerk = Clerk(node, outbox := Outbox(node))
    spend.install(node, outbox)
    node.network.handle(GetRates, clerk.get_rates, stoppable=True)
    node.network.handle(GetHistory, clerk.get_history, stoppable=True)
    node.network.handle(GetVersion, clerk.get_version, stoppable=True)
    node.network.handle(SetRates, clerk.set_rates)
    node.network.handle(PostCredit, clerk.post_credit)
    node.network.handle(ListCredits, clerk.list_credits, stoppable=True)
    node.network.handle(Issue, clerk.issue)
    node.network.handle(ListInvoices, clerk.list_invoices, stoppable=True)
    node.network.handle(Show, clerk.show, stoppable=True)
    node.network.handle(Verify, clerk.verify, stoppable=True)
    node.network.handle(ReadEvidence, clerk.read_evidence, stoppable=True)


class Clerk:
    def __init__(self, node: Host, outbox: Outbox) -> None:
        self._node, self._outbox = node, outbox
        self._writers: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        """One writer at a time for each advertiser, so that they don't void each other's work."""
        self._register = register.Writer()

    async def get_rates(self, request: GetRates) -> Document:
        partition = await with_rates(self._node, request.partition, request.advertiser)
        return await self._answer(partition, request.advertiser, documents.current_rates, _now(partition))

    async def get_history(self, request: GetHistory) -> Document:
        partition = await with_rates(self._node, request.partition, request.advertiser)
        job = documents.rate_history, _now(partition), request.since, request.shows_author
        return await self._answer(partition, request.advertiser, *job)

    async def get_version(self, request: GetVersion) -> int:
        return books_of((await source.confirmed(self._node, request.partition)).timeline, request.advertiser).version

    async def set_rates(self, request: SetRates) -> Document:
        partition = await source.confirmed(self._node, request.partition)

        async def attempt() -> Booking | None:
            timeline, age = partition.timeline, partition.age_ms()
            books, is_sure = View.of(timeline, request.advertiser), age is not None and age <= limits.STALE_AFTER_MS
            if request.seen not in (None, books.version):
                raise BooksChanged(f"the books of advertiser {request.advertiser} have changed")
            now, floor = _now(partition), timeline.counts_floor
            pricing = drafting.Pricing(request.partition, books, request.by, now, is_sure, floor)
            pricing = replace(pricing, if_done=request.if_done, types=all_types(timeline.change))
            job = drafting.book_edits if request.edits else drafting.book_rates, pricing, PickleBuffer(request.body)
            lane = lane_of(partition, request.advertiser, len(request.body))
            booking = await read_files(self._node, partition, lane, books.volumes, *job)
            if not (booking.record or booking.is_dry_run):  # A new version voids the requests that were given up.
                booking = replace(booking, record=Book(request.advertiser, books.version, RATES_KEY, b""))
            return booking if await self._book(partition, booking) else None

        return self._outbox.offer(request.advertiser, (await self._write(request.advertiser, attempt)).answer or [])

    async def post_credit(self, request: PostCredit) -> Document:
        partition = await source.confirmed(self._node, request.partition)

        async def attempt() -> Booking | None:
            books, floor = View.of(partition.timeline, request.advertiser), partition.timeline.counts_floor
            pricing = drafting.Pricing(request.partition, books, request.by, _now(partition), True, floor)
            job = drafting.book_credit, pricing, request.credit, request.shows_author
            booking = await read_files(self._node, partition, lane_of(partition, books.advertiser), books.volumes, *job)
            return booking if await self._book(partition, booking) else None

        booking = await self._write(request.advertiser, attempt)
        await partition.witness.cover(books_of(partition.timeline, request.advertiser).version)
        return self._outbox.offer(request.advertiser, booking.answer or [])

    async def list_credits(self, request: ListCredits) -> Document:
        partition = await source.confirmed(self._node, request.partition)
        await partition.witness.cover()
        return await self._answer(partition, request.advertiser, documents.credit_list, request.shows_author)

    async def issue(self, request: Issue) -> Document:
        """Counts that change meanwhile go on the next invoice."""
        partition = await source.confirmed(self._node, request.partition)

        recounts: dict[tuple[Period, Epochs], bytes | None] = {}

        async def attempt(with_archives: bool = False) -> Booking | None:
            # Drafting may take seconds, so it has a worker of its own. A repeated request need not wait for that.
            look = drafting.show_issued, request.partition, request.period, request.shows_author
            if issued := await self._read(partition, request.advertiser, *look):
                await self._register_inherited(partition, request.advertiser)
                return Booking(None, issued)
            if not request.dry_run:
                await self._require_unheld(partition, for_invoice=True)
            if partition.timeline.frozen() and partition.timeline.archived < partition.timeline.switched:
                await partition.archive_all_written()  # Only a step shows which late events a loss has given up.
            await await_deferred(partition)
            basis = drafting.Drafting.of(
                partition.timeline, request.partition, request.advertiser, request.period, request.by
            )
            basis = replace(basis, accepts_missing=request.accepts_missing, recounts=recounts)
            epochs = {epoch.number: epoch for _, epoch in partition.timeline.schedule}
            if with_archives:
                basis = replace(basis, archives=partition.timeline.select("archive"), rules=epochs)
            job = drafting.book_invoice, basis, request.dry_run, request.shows_author
            files = [*basis.blocks, *basis.books.volumes, *(basis.archives or ())]
            lane: Lane = "audit" if with_archives else "books"  # No other invoice waits for the bucket.
            try:
                booking = await read_files(self._node, partition, lane, files, *job)
            except NeedsArchives:
                return await attempt(with_archives=True)
            for each in booking.recounts:
                recounts[each.period, each.epochs] = await self._recount_if_possible(
                    partition, request.advertiser, each
                )
            if booking.recounts:
                return await attempt(with_archives)
            if booking.record is None:
                return booking
            drafted = await self._drafted_in(partition, booking.record)
            await self._require_not_billed(partition, request.advertiser, drafted)
            await self._pin(partition, [epochs[number] for number in booking.unpinned])
            if not await self._book(partition, booking, for_invoice=True):
                return None
            version = books_of(partition.timeline, request.advertiser).version
            booked = [replace(each, version=version) for each in drafted]
            self._register.add(self._node.view.meta, partition.number, booked)
            return booking if booking.answer else None

        booking = await self._write(request.advertiser, attempt)
        if not booking.is_dry_run:
            await partition.witness.cover(books_of(partition.timeline, request.advertiser).version)
            await self._register.finish(self._node.view.meta, request.advertiser)
        return self._outbox.offer(request.advertiser, booking.answer or [])

    async def list_invoices(self, request: ListInvoices) -> Document:
        partition = await source.confirmed(self._node, request.partition)
        await partition.witness.cover()
        return await self._answer(partition, request.advertiser, documents.invoice_list)

    async def show(self, request: Show) -> Document:
        partition = await source.confirmed(self._node, request.partition)
        await partition.witness.cover()
        advertiser = request.owner or await self._owner_of(partition, request.invoice)
        if request.among is not None and advertiser not in request.among:
            raise no_such_invoice(request.invoice)
        wanted = request.invoice, request.shows_author, request.type_amounts, request.details
        return await self._answer(partition, advertiser, documents.stored_invoice, *wanted)

    async def verify(self, request: Verify) -> Document:
        partition = await source.confirmed(self._node, request.partition)
        advertiser, recounts = await self._owner_of(partition, request.invoice), dict[Period, bytes]()
        await self._require_records(partition, advertiser, request.invoice)
        bases = await self._read(partition, advertiser, verifying.read_bases, request.invoice)
        archives = await survey(partition.timeline, 0, END_OF_TIME)
        for run in verifying.neighbours(bases, archives, partition.timeline.archived):
            recounts |= await self._recount_unexpired(partition, advertiser, run)
        job = verifying.write_verdict, request.invoice, recounts
        return await self._answer(partition, advertiser, *job)

    async def read_evidence(self, request: ReadEvidence) -> Document:
        partition, name = await source.confirmed(self._node, request.partition), request.period_invoice
        advertiser = await self._owner_of(partition, request.invoice)
        heading = await self._read(partition, advertiser, evidence.read_heading, name)
        await self._require_records(partition, advertiser, request.invoice)
        if heading.only_adjusts:
            raise Invalid(f"invoice {name} only adjusts others; name one of those as the period")
        if not heading.start <= (cursor := request.cursor or evidence.Cursor(heading.start)).start < heading.end:
            raise Invalid("after is no cursor of this period")

        async def attempt() -> documents.Pieces:
            if cursor.start < (timeline := partition.timeline).floor:
                raise Expired(
                    f"the period of invoice {name} begins at {format_minute(heading.start)}, and raw records before "
                    f"{format_minute(timeline.floor)} have expired"
                )
            timeline.check_whole(cursor.start, heading.end)
            job = evidence.Job.of(timeline, advertiser, request.invoice, name, heading.period, cursor)
            files = job.archives + job.books.volumes
            return await read_files(self._node, partition, "audit", files, evidence.write_page, job)

        async with self._node.workers.turn("audit", advertiser):
            return self._outbox.offer(advertiser, await with_new_snapshots(attempt))

    async def _write(self, advertiser: str, attempt: Callable[[], Awaitable[Booking | None]]) -> Booking:
        """Repeats the attempt while its record is void, because the books changed or its minutes expired meanwhile."""
        async with self._writers.setdefault(advertiser, asyncio.Lock()):
            for _ in range(ATTEMPTS):
                if booking := await with_new_snapshots(attempt):
                    return booking
        raise contended(advertiser)

    async def _book(self, partition: Home, booking: Booking, *, for_invoice: bool = False) -> bool:
        if booking.record is None:
            return True
        if booking.record.files:  # So that a request which is refused again and again leaves no copies.
            await self._require_unheld(partition, for_invoice=for_invoice)
        record = await _with_spread_files(self._node, partition, booking.record)
        return await self._propose(partition, record, for_invoice=for_invoice)

    async def _drafted_in(self, partition: Home, record: Book) -> list[register.Registered]:
        """Large invoices lie in the record's files."""
        new = View(
            record.advertiser, 0, ({record.key: record.value} if record.value else {}) | record.more, [*record.files]
        )
        if record.files:
            return await read_files(self._node, partition, "books", (), register.read_all, new)
        return register.listed(new, invoices_in(new.unfiled, Heading))

    async def _register_inherited(self, partition: Home, advertiser: str) -> None:
        """An earlier leader may have ended between booking an invoice and registering it."""
        if books_of(partition.timeline, advertiser).version < partition.replica.route.start:
            invoices = await self._read(partition, advertiser, register.read_latest)
            self._register.add(self._node.view.meta, partition.number, invoices, awaited=False)

    async def _require_not_billed(self, partition: Home, advertiser: str, drafted: list[register.Registered]) -> None:
        if partition.timeline.lost:
            registered = await register.read_advertiser(self._node.view.meta, partition.number, advertiser)
            register.check_not_billed(drafted, await lost_among(self._node, partition, registered))

    async def _pin(self, partition: Home, epochs: list[Epoch]) -> None:
        """Many in a record, since a month of hourly rules has 720."""
        waiting, refused = {epoch_key(epoch.number): encode(epoch) for epoch in epochs}, 0
        while True:
            books = books_of(partition.timeline, SHARED)
            if not (waiting := {key: value for key, value in waiting.items() if books.entries.get(key) != value}):
                return
            (key, value), *rest = waiting.items()
            sizes = accumulate(len(each) for _, each in rest)
            more = dict(entry for entry, size in zip(rest, sizes, strict=True) if size <= _PINNED_BYTES)
            if await self._propose(partition, Book(SHARED, books.version, key, value, more=more), for_invoice=True):
                waiting = dict(rest[len(more) :])
            elif (refused := refused + 1) == ATTEMPTS:
                raise contended(SHARED)

    async def _propose(self, partition: Home, record: Book, *, for_invoice: bool) -> bool:
        """Every record of a client's request goes through here. Nothing may be awaited between the two lines."""
        await self._require_unheld(partition, for_invoice=for_invoice)
        return await partition.propose(record)

    async def _require_unheld(self, partition: Home, *, for_invoice: bool) -> None:
        """A hold stops only invoices, since the operator repeats lost rates and credits before releasing it."""
        require = holds.require_none if for_invoice else holds.require_journal_read
        view, checked = self._node.view, None
        while checked != partition.lost_until:
            checked = partition.lost_until
            await require(view, partition.number, checked if self._node.config.archive else 0)
            if for_invoice:
                await holds.require_epochs_repeated(view, partition.number, checked)

    async def _require_records(self, partition: Home, advertiser: str, invoice: str) -> None:
        """Events that were sent again have other positions, so a recount up to the invoice's would miss them."""
        timeline = partition.timeline
        position = await self._read(partition, advertiser, verifying.read_position, invoice) if timeline.lost else 0
        if timeline.has_lost(position):
            raise Expired(f"the log that invoice {invoice} counted was lost afterwards, so it can only be shown")

    async def _read(self, partition: Home, advertiser: str, job: Callable[..., T], *arguments: object) -> T:
        """Runs `job(file store, books, *arguments)` in a worker."""

        async def attempt() -> T:
            books = View.of(partition.timeline, advertiser)
            return await read_files(self._node, partition, lane, books.volumes, job, books, *arguments)

        lane: Lane = "read" if advertiser == SHARED else lane_of(partition, advertiser)
        return await with_new_snapshots(attempt)

    async def _answer(
        self, partition: Home, advertiser: str, job: Callable[..., documents.Pieces], *arguments: object
    ) -> Document:
        """An advertiser that asks for large answers again and again gets only its share of the worker."""
        async with self._node.workers.turn(lane_of(partition, advertiser), advertiser):
            self._outbox.check_room(advertiser)
            return self._outbox.offer(advertiser, await self._read(partition, advertiser, job, *arguments))

    async def _recount_if_possible(self, partition: Home, advertiser: str, basis: verifying.Basis) -> bytes | None:
        """None if the loss has also taken the billed rules or their lists, or the raw records are gone."""
        try:
            return await self._recount(partition, advertiser, basis)
        except (Expired, Damaged, Unfetchable, DefinitionFailed):
            return None

    async def _recount_unexpired(
        self, partition: Home, advertiser: str, run: list[verifying.Basis]
    ) -> dict[Period, bytes]:
        try:
            total = await self._recount(partition, advertiser, verifying.join(run))
        except Expired:
            if run[0].is_own:
                raise Expired("the invoice's raw records have expired, so it can be shown but not verified") from None
            if not (half := len(run) // 2):
                return {}
            earlier = await self._recount_unexpired(partition, advertiser, run[:half])
            return earlier | await self._recount_unexpired(partition, advertiser, run[half:])
        if len(run) == 1:
            return {run[0].period: total}
        async with self._node.workers.turn("audit", advertiser):
            return await self._node.workers.read("audit", verifying.split_recount, total, [each.period for each in run])

    async def _recount(self, partition: Home, advertiser: str, basis: verifying.Basis) -> bytes:
        async def with_recount(minutes: Period, epoch: int, so_far: bytes) -> bytes:
            await await_deferred(partition)
            timeline = partition.timeline
            check_raw(timeline, minutes[0])
            timeline.check_recountable(*minutes, advertiser)
            files = [*timeline.archives_around(*minutes), *timeline.campaign_blocks(*minutes)]
            shared, exempt = View.of(timeline, SHARED), {epoch: timeline.exempt.get(epoch, ())}
            job = verifying.Recount(timeline.settings, files, advertiser, minutes, epoch, exempt, shared, basis)
            async with self._node.workers.turn("audit", advertiser):
                read = files + shared.volumes
                return await read_files(self._node, partition, "audit", read, verifying.add_recount, job, so_far)

        total, scales = verifying.NOTHING_COUNTED, self._node.workers.scales

        async def add(epoch: int, minutes: Period) -> None:
            nonlocal total
            total = await with_new_snapshots(partial(with_recount, minutes, epoch, total))

        check_raw(partition.timeline, basis.period[0])
        partition.timeline.check_whole(*basis.period)
        for start, end, epoch in basis.epochs:
            await run_in_tasks(scales, partition.number, partition.timeline, (start, end), partial(add, epoch))
        return total

    async def _owner_of(self, partition: Home, invoice: str) -> str:
        for advertiser, books in partition.timeline.books.items():
            if invoice in books.entries:
                return advertiser
        if (owner := await self._read(partition, SHARED, read_owner, invoice)) is None:
            raise no_such_invoice(invoice)
        return owner


async def book(node: Host, partition: Home, record: Book) -> bool:
    """Also while the partition is held."""
    return await partition.propose(await _with_spread_files(node, partition, record))


async def lost_among(
    node: Host, partition: Home, registered: Sequence[register.Registered]
) -> list[register.Registered]:
    """Of one advertiser's invoices, those that the log has lost and has not got back, oldest first."""
    if not (doubtful := [each for each in registered if partition.timeline.has_lost(each.version)]):
        return []

    async def attempt() -> list[register.Registered]:
        books = View.of(partition.timeline, doubtful[0].advertiser)
        lane = lane_of(partition, books.advertiser)
        return await read_files(node, partition, lane, books.volumes, register.lacking, books, doubtful)

    return await with_new_snapshots(attempt)


async def _with_spread_files(node: Host, partition: Home, record: Book) -> Book:
    if not record.files:
        return record
    return replace(record, files=await node.files.spread_or_delete(record.files, partition.replica.route.nodes))


def lane_of(partition: Home, advertiser: str, more_bytes: int = 0) -> Lane:
    return "read" if books_of(partition.timeline, advertiser).size + more_bytes <= SMALL_BOOKS_BYTES else "books"


def _now(partition: Home) -> int:
    """Log time trails by up to a tick, and rates set just after a minute has begun must not reach back into it."""
    timeline = partition.timeline
    now = timeline.as_of + (partition.age_ms() or 0)  # The age is that of `as_of`, which a slow stripe holds back.
    return min(max(timeline.time, now), timeline.time + limits.STALE_AFTER_MS)


def contended(advertiser: str) -> Unavailable:
    return Unavailable(f"the books of advertiser {advertiser} keep changing; try again")
