"""Works out what to book for new rates or an invoice. It runs in a worker, so no event loop decodes either."""

from collections.abc import Iterable, Mapping
from functools import cache, partial
from pickle import PickleBuffer

from msgspec import UNSET, Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.billing import balances, budgets, charges, credits, days, documents, ledger
from kestrel.billing.balances import History
from kestrel.billing.books import (
    CREDIT,
    SHARED,
    Count,
    Epochs,
    Heading,
    Invoice,
    Period,
    View,
    epoch_key,
    ids_by_period,
    period_id,
)
from kestrel.billing.changes import Changes, Replayed, replays_of
from kestrel.billing.edits import Editor, RatesEdit, RatesEdits
from kestrel.billing.indexes import indexed
from kestrel.billing.late import EpochChanges, duplicates_versions, late_events, late_records
from kestrel.billing.money import RATES_KEY, RESIDENT_KEYS, NewRates, Rates, check_types
from kestrel.billing.overbilling import billed_by_owner, find_excess
from kestrel.billing.overdelivery import Capper, Walk
from kestrel.billing.stored import decode, encode
from kestrel.billing.tariff import Change, NewPrices, Tariff, next_minute, read_tariff, revise, with_entries
from kestrel.billing.unknown import stays_as_billed
from kestrel.billing.usage import Parts
from kestrel.billing.verifying import Basis
from kestrel.billing.volumes import write_volume
from kestrel.counting.epoch import Epoch
from kestrel.counting.types import BUILT_IN_TYPES
from kestrel.errors import Conflict, Expired, Invalid, Unavailable
from kestrel.http.messages import decode_json
from kestrel.http.preconditions import not_done
from kestrel.http.tokens import Author
from kestrel.serving.calendar import zone_named
from kestrel.serving.windows import outline, visible_blocks
from kestrel.settings import END_OF_TIME
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Book
from kestrel.timeline.timeline import Timeline
from kestrel.timeline.unjudged import Unjudged
from kestrel.times import format_minute, parse_minute

LOGGED_BYTES = 128 * limits.KIB
"""More than this goes straight into a file, since every replica's event loop handles the log and the checkpoint."""


class Booking(Struct, frozen=True):
    record: Book | None
    """None if there is nothing to write."""
    answer: documents.Pieces
    """For the client, once the record has taken effect."""
    is_dry_run: bool = False
    unpinned: list[int] = []
    """The epochs whose rules the books lack, and that verifying an invoice will need."""
    recounts: list[Basis] = []
    """If there are any, nothing was drafted: the job must be repeated with their outcome."""


class _NeedsRecounts(Exception):
    def __init__(self, bases: list[Basis]) -> None:
        self.bases = bases


class Pricing(Struct, frozen=True):
    partition: int
    books: View
    by: Author | None
    now: int
    is_sure_of_time: bool
    floor: int
    if_done: bool = False
    types: tuple[str, ...] = BUILT_IN_TYPES


class Drafting(Struct, frozen=True):
    """All that an invoice is made from, as of one position."""

    partition: int
    period: Period | str
    timeline: Timeline
    blocks: list[FileRef]
    books: View
    shared: View
    by: Author | None
    unjudged: list[Unjudged]
    versions: dict[int, set[int]]
    """By epoch, whose ideas of a duplicate it has."""
    replays: list[Replayed]
    archives: list[FileRef] | None = None
    rules: dict[int, Epoch] | None = None
    """The scheduled epochs in full. They come with `archives`."""
    accepts_missing: bool = False
    recounts: dict[tuple[Period, Epochs], bytes | None] = {}
    """Billed periods that may have lost events, under their billed epochs. None if one can't be recounted."""

    @classmethod
    def of(
        cls, timeline: Timeline, partition: int, advertiser: str, period: Period | str, by: Author | None = None
    ) -> "Drafting":
        blocks = visible_blocks(timeline, timeline.kept, timeline.exact_until)
        books, shared = View.of(timeline, advertiser), View.of(timeline, SHARED)
        # It only says which epochs are pinned, and one may be pinned twice.
        shared = replace(shared, volumes=[volume for volume in shared.volumes if volume.name not in timeline.absent])
        versions = {epoch.number: duplicates_versions(epoch) for _, epoch in timeline.schedule}
        unjudged, replays = timeline.unjudged(advertiser), replays_of(timeline, advertiser)
        return cls(partition, period, outline(timeline, 0, 0), blocks, books, shared, by, unjudged, versions, replays)


def book_rates(store: FileStore, job: Pricing, body: bytes | PickleBuffer) -> Booking:
    new = decode_json(bytes(body), NewRates)
    new.check()
    written = Rates(new.currency, new.tz, new.cpm, new.cpc, new.campaigns, new.prices or UNSET, new.budgets)
    (rates, named), (job, tariff, plan) = budgets.split_budgets(written), _read_terms(store, job)
    check_types(rates, job.types)
    minute = _first_minute(job, tariff, new.start)
    until = tariff.next_change(minute) if tariff else None
    answer = documents.new_rates(NewPrices(written, None if new.start is None else minute), until)
    orders = [budgets.Order(minute, named, new.start is not None)]
    if job.if_done:
        return _done(job, plan, [Change(minute, rates)], orders, new.tz, answer)
    entries = revise(tariff, [Change(minute, rates)], job.by, job.now, job.floor, job.books.invoices(store, Heading))
    entries |= _budget_entries(job, plan, entries, orders)
    return Booking(_rates_record(store, job, tariff, entries, orders, new.tz), answer)


def book_edits(store: FileStore, job: Pricing, body: bytes | PickleBuffer) -> Booking:
    order, (job, tariff, plan) = decode_json(bytes(body), RatesEdits), _read_terms(store, job)
    editor = Editor(tariff, zone := (tariff.tz if tariff else "UTC") if order.tz is None else order.tz)
    zone_named(zone)
    edits, orders = dict[int, RatesEdit](), []
    for edit in order.edits:
        edit.check()
        minute = _first_minute(job, tariff, edit.start)
        if edit.start is None and tariff and minute < tariff.priced_from:
            minute = tariff.priced_from
            editor.notes.append(f"the change begins with the first rates, at {format_minute(minute)}")
        if minute in edits or (edit.start is None and len(order.edits) > 1):
            raise Invalid("there are several changes, so each needs a date of its own")
        edits[minute], named = budgets.split_budgets(edit)
        orders.append(budgets.Order(minute, named, edit.start is not None))
    if not (edits or tariff):
        raise Invalid("the rates need a currency, such as --currency USD")
    changes = list(editor.revisions(edits)) if edits else []
    for change in changes:
        check_types(change.rates, job.types)
    answer = documents.as_json({"notes": editor.notes})
    if job.if_done and not order.dry_run:
        return _done(job, plan, changes, orders, zone, answer)
    issued = job.books.invoices(store, Heading)
    entries = revise(tariff, changes, job.by, job.now, job.floor, issued)
    if tariff and not entries and zone != tariff.tz:
        # A zone has no date, so the last rates are stated again. A new change would end prices dated before it.
        last = tariff.starts()[-1]
        restated = Change(last, replace(tariff.rates_at(last), tz=zone))
        entries = revise(tariff, [restated], job.by, job.now, job.floor, issued)
    entries |= _budget_entries(job, plan, entries, orders)
    if order.dry_run:
        return Booking(None, answer, is_dry_run=True)
    return Booking(_rates_record(store, job, tariff, entries, orders, zone), answer)


def book_credit(store: FileStore, job: Pricing, new: credits.NewCredit, shows_author: bool) -> Booking:
    credit, is_new = credits.note_credit(store, job.books, new, job.by, job.now)
    record = record_of(store, job.partition, job.books, {CREDIT + new.id: encode(credit)}, None) if is_new else None
    return Booking(record, documents.as_json(documents.credit(credit, shows_author)))


def _budget_entries(
    job: Pricing, before: budgets.Plan | None, prices: Mapping[str, bytes], orders: list[budgets.Order]
) -> dict[str, bytes]:
    tariff = with_entries(None if before is None else before.tariff, prices)
    return budgets.revise_budgets(before, tariff, orders, job.by, job.now, job.floor)


def _done(
    job: Pricing,
    plan: budgets.Plan | None,
    changes: list[Change],
    orders: list[budgets.Order],
    zone: str,
    answer: documents.Pieces,
) -> Booking:
    tariff = None if plan is None else plan.tariff
    has_prices = tariff and tariff.tz == zone and all(tariff.has(each.start, each.rates) for each in changes)
    if not has_prices or _budget_entries(job, plan, {}, orders):
        raise not_done(f"the rates of {job.books.advertiser}")
    return Booking(None, answer, is_dry_run=True)


def _read_terms(store: FileStore, job: Pricing) -> tuple[Pricing, Tariff | None, budgets.Plan | None]:
    """With the job at a time that is not before any earlier change."""
    if RATES_KEY not in job.books.unfiled:
        return job, None, None
    plan = budgets.read_plan(store, job.books, read_tariff(store, job.books))
    return replace(job, now=plan.not_before_last_change(job.now)), plan.tariff, plan


def _first_minute(job: Pricing, tariff: Tariff | None, written: str | int | None) -> int:
    if written is None:
        if not job.is_sure_of_time:
            raise Unavailable("the cluster is not sure of the time, so it can't date these rates; give `from`, or wait")
        return next_minute(tariff, job.now) if tariff else 0
    if (start := parse_minute(written, "from")) >= END_OF_TIME:
        raise Invalid(f"from must lie before {format_minute(END_OF_TIME)}")
    if start < job.floor:
        raise Expired(f"the minutes before {format_minute(job.floor)} have expired; date the rates from then or later")
    return start


def _rates_record(
    store: FileStore,
    job: Pricing,
    tariff: Tariff | None,
    entries: Mapping[str, bytes],
    orders: list[budgets.Order],
    zone: str,
) -> Book | None:
    """It is void if a minute that it depends on expires meanwhile. First rates record the floor itself."""
    start = min((max(job.floor, each.counts_from(zone)) for each in orders), default=None)
    return record_of(store, job.partition, job.books, entries, start if tariff else job.floor) if entries else None


def show_issued(
    store: FileStore, books: View, partition: int, period: Period | str, shows_author: bool
) -> documents.Pieces | None:
    """The invoice that the period has already, if any."""
    if RATES_KEY not in books.unfiled:
        return None
    if isinstance(period, str):
        tariff = read_tariff(store, books)
        period = ledger.period_of_month(period, tariff.tz, books.invoices(store, Heading).values(), tariff.zones)
    for name, value in books.entries(store, period_id(partition, books.advertiser, *period)).items():
        return documents.invoice(store, books, name, decode(value, Invoice), shows_author)
    return None


def book_invoice(store: FileStore, job: Drafting, dry_run: bool, shows_author: bool) -> Booking:
    """One record books the period's invoice and those that only adjust, since a budget holds only for their sum."""
    try:
        drafts, is_issued = draft_invoices(store, job)
    except _NeedsRecounts as lack:
        return Booking(None, [], recounts=lack.bases)
    (name, invoice), is_dry_run = [*drafts.items()][-1], dry_run and not is_issued
    answer = documents.invoice(store, job.books, name, invoice, shows_author, is_dry_run)
    if is_issued or dry_run:
        return Booking(None, answer, is_dry_run)
    charged = (charge for each in drafts.values() for charge in charges.charges_of(each))
    verifiable = (charge for charge in charged if charge.start >= job.timeline.floor)
    epochs = sorted({number for charge in verifiable for _, _, number in charge.epochs})
    pinned = job.shared.holding(store, {*map(epoch_key, epochs)})
    settled = job.timeline.settled if invoice.start < job.timeline.counts_floor else None
    entries = {name: encode(each) for name, each in reversed(drafts.items())}
    record = record_of(store, job.partition, job.books, entries, invoice.start, settled)
    return Booking(record, answer, unpinned=[each for each in epochs if epoch_key(each) not in pinned])


def draft_invoices(store: FileStore, job: Drafting) -> tuple[dict[str, Invoice], bool]:
    """The invoices to issue, in order; or the one that the period has already, and then True."""
    timeline, books = job.timeline, job.books
    if RATES_KEY not in books.unfiled:
        raise Conflict(
            f"advertiser {books.advertiser} has no rates; set them with PUT /v1/advertisers/{{advertiser}}/rates"
        )
    tariff, issued = read_tariff(store, books), books.invoices(store, Invoice)
    if isinstance(job.period, str):
        month, period = job.period, ledger.period_of_month(job.period, tariff.tz, issued.values(), tariff.zones)
    else:
        month, period = None, job.period
    if name := ids_by_period(issued).get(period):
        return {name: issued[name]}, True
    ledger.check_billable(timeline, period, tariff, issued)
    carried_until = days.check_carried(store, timeline, books, tariff, period)

    counts = days.count_invoiced(store, timeline, job.blocks, books, tariff, issued.values(), {period: carried_until})
    restated = job.replays[-1].epoch if job.replays and timeline.level >= 8 else 0
    subject = ledger.Subject(job.partition, books.advertiser, period, month, job.by, carried_until, restated)
    changes = Changes(timeline, job.replays, late_records(store, timeline, job.archives, books.advertiser))
    late = late_events(store, changes.late, job.shared, job.versions)
    epochs = EpochChanges(store, timeline.schedule, job.shared, job.rules)
    since = charges.Since(late, cache(epochs.sums), cache(epochs.may_admit), timeline.incomplete_in)
    waiting = credits.waiting(credits.read_credits(store, books), issued.values())
    history, accounts = History.of(timeline, job.blocks), charges.accounts(issued.values())
    if plan := budgets.read_plan(store, books, tariff):
        if carried_until:
            balances.check_unsplit(store, books, period, ids_by_period(issued))
        if (first := history.first_counted(plan)) < (last := max(end for _, end in counts)):
            timeline.check_complete(first, last, books.advertiser)

    def draft(unadjusted: set[Period]) -> dict[str, Invoice]:
        unknown = {each: billed_by_owner(accounts[each]) for each in unadjusted}
        walk = partial(Walk, store, history, books, counts=counts, unknown=unknown)
        caps = Capper(walk, plan, period, issued.values(), changes, history.start) if plan else None
        drafts = ledger.draft(timeline, subject, tariff, issued, counts, since, caps, waiting, unadjusted)
        if (excess := find_excess(plan, issued.values(), drafts.values())) is None:
            return drafts
        # A period that stays as billed can't give back what earlier ones now take of their budget. So they stay too.
        last = max(unadjusted.intersection(excess.periods), default=(0, 0))
        if earlier := {each for each in excess.raised if each < last and each in accounts}:
            return draft(unadjusted | earlier)
        raise excess.refusal(unadjusted)

    drafts = draft(_staying_as_billed(job, tariff, accounts, counts))
    _check_judged(job.unjudged, drafts.values())
    if not job.accepts_missing:
        ledger.check_nothing_missing(drafts.values(), issued.values(), since.sums)
    return drafts, False


def _staying_as_billed(
    job: Drafting, tariff: Tariff, accounts: Mapping[Period, charges.Account], counts: Mapping[Period, Count]
) -> set[Period]:
    timeline, wanted = job.timeline, dict[tuple[Period, Epochs], Basis]()

    @cache
    def recount(period: Period, epochs: Epochs) -> Parts | None:
        if period[0] >= timeline.floor and (period, epochs) not in job.recounts:
            wanted[period, epochs] = Basis(period, False, epochs, timeline.archived, tariff.starts(*period))
        return decode(found, Parts) if (found := job.recounts.get((period, epochs))) else None

    stay = {each for each, own in accounts.items() if stays_as_billed(timeline, tariff, own, counts[each], recount)}
    if wanted:
        raise _NeedsRecounts([*wanted.values()])
    return stay


def _check_judged(unjudged: list[Unjudged], drafts: Iterable[Invoice]) -> None:
    for charge in (charge for invoice in drafts for charge in charges.charges_of(invoice) if charge.lines):
        for each in unjudged:
            if each.start < charge.end and charge.start < each.end:
                raise Conflict(
                    f"events from {format_minute(max(each.start, charge.start))} on passed custom rule {each.rule!r} "
                    f"of epoch {each.epoch} without a verdict; replay them under a sound rule unless they have "
                    f"expired, or bill them as they are with `kestrel replay accept {each.epoch}`"
                )


def record_of(
    store: FileStore,
    partition: int,
    books: View,
    entries: Mapping[str, bytes],
    start: int | None,
    settled: int | None = None,
) -> Book:
    is_large = sum(map(len, entries.values())) > LOGGED_BYTES
    large = {key: value for key, value in entries.items() if is_large and key not in RESIDENT_KEYS}
    files = (write_volume(store, partition, sorted(indexed(books.advertiser, large))),) if large else ()
    key, small = next(iter(entries)), {key: value for key, value in entries.items() if key not in large}
    return Book(books.advertiser, books.version, key, small.pop(key, b""), start, small, files, settled)
