"""What billing keeps for an advertiser. New entries lie in the timeline, until `filing` moves them into files."""

import hashlib
from collections.abc import Mapping, Set
from typing import Annotated, Literal, TypeVar

from msgspec import Struct, msgpack

from kestrel import levels
from kestrel.billing.caps import Balances, Drifts
from kestrel.billing.money import Rates, TypePrice
from kestrel.billing.stored import UNDATED, decode
from kestrel.billing.usage import Parts, TypeUsage, Usage
from kestrel.billing.volumes import LAST, read_volumes
from kestrel.errors import Damaged, NotFound
from kestrel.http.tokens import Author
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.prefix import Books
from kestrel.timeline.timeline import Timeline

T = TypeVar("T")

SHARED = ""
"""No advertiser has this name. Its books hold each pinned epoch once, and the indexes of filed entries."""

Period = tuple[int, int]
Billable = Mapping[str, Usage]
"""By campaign."""

Epochs = tuple[tuple[int, int, int], ...]
"""(start, end, epoch) for each part of a period."""
Cause = Literal["amendment", "epoch", "rates"]

INVOICE = "inv-"
FINAL = "final-"
EPOCH = "epoch-"
CREDIT = "credit-"


class Line(Struct, frozen=True, array_like=True, gc=False):
    """A campaign's traffic at one price; or an adjustment, which has causes instead.

    Traffic from before the first rates has neither, and nor has any line of an undated invoice.
    """

    campaign: str
    impressions: int
    clicks: int
    amount: str
    cpm: str | None = None
    cpc: str | None = None
    causes: tuple[Cause, ...] = ()
    types: Annotated[dict[str, TypeUsage] | None, levels.Since(5)] = None
    prices: Annotated[dict[str, TypePrice] | None, levels.Since(5)] = None

    @property
    def usage(self) -> Usage:
        return Usage(self.impressions, self.clicks, self.types)


class Overdelivery(Struct, frozen=True, array_like=True, gc=False):
    """What a budget takes off a period's lines, as a negative amount; or a change of that, which has causes."""

    owner: str
    amount: str
    causes: tuple[Cause, ...] = ()


class Opening(Struct, frozen=True, array_like=True):
    """What the minutes before a period had used of its budgets."""

    balances: Balances
    drifts: Drifts


class Credit(Struct, frozen=True, array_like=True, gc=False):
    id: str
    amount: str
    currency: str
    notice: str
    posted_at: int
    by: Author | None = None


class Charge(Struct, frozen=True, array_like=True):
    """What one invoice bills for one period."""

    start: int
    end: int
    epochs: Epochs
    lines: tuple[Line, ...]
    invalid: dict[str, int] | None = None
    """The campaigns' invalid events, which tell a later adjustment its causes. None if they were not recorded."""
    corrects: str = ""
    """Adjustments: the id of the period's own invoice."""
    restated: tuple[Line, ...] = ()
    """Adjustments: the lines that their campaigns would have if the period were invoiced now."""
    overdelivery: Annotated[tuple[Overdelivery, ...], levels.Since(7)] = ()
    opening: Annotated[Opening | None, levels.Since(7)] = None

    @property
    def period(self) -> Period:
        return self.start, self.end


class Heading(Struct, frozen=True, array_like=True):
    """The first fields of an invoice. They can be decoded without the rest."""

    number: int
    """The order of issue among the advertiser's invoices."""
    start: int
    end: int
    month: str | None
    issued_at: int
    currency: str
    total: str

    @property
    def period(self) -> Period:
        return self.start, self.end

    @property
    def only_adjusts(self) -> bool:
        """It carries the adjustments in an old currency, and its own period is empty."""
        return self.start == self.end


class Positioned(Heading, frozen=True, array_like=True):
    position: int
    """Every charge counts the log up to here."""


class Invoice(Positioned, frozen=True, array_like=True):
    rates: Rates
    """Those of the period's last minute, without their campaigns if it has a `table`."""
    charge: Charge
    adjustments: tuple[Charge, ...]
    """Each has the period of the invoice that it corrects."""
    revision: int = 0
    """How many revisions of the rates were known. Zero if it is undated: all its period is priced at `rates`."""
    minor_unit: int | None = None
    other_currencies: tuple[tuple[str, str, str], ...] = ()
    """(id, currency, total) of the invoices that were issued with it, for adjustments in other currencies."""
    table: str = ""
    """As in `Revision`."""
    by: Author | None = None
    carried_until: int = 0
    """The period's minutes before this are counted from the uninvoiced days in the books, and not from blocks."""
    recountable: bool = True
    """False if raw records of its period had expired when it was issued."""
    incomplete: tuple[Period, ...] = ()
    """The minutes that it bills or adjusts, and whose counts an accepted loss may have left too low."""
    credits: Annotated[tuple[Credit, ...], levels.Since(7)] = ()
    budget_changes: Annotated[int, levels.Since(7)] = 0
    """How many changes of budgets were known."""
    last_restated: Annotated[int, levels.Since(8)] = 0
    """The epoch of the last replay that had changed any count in the partition. Zero if none was known."""

    @property
    def digits(self) -> int:
        """Of the minor unit. An undated invoice shows them only in its total."""
        return len(self.total.partition(".")[2]) if self.minor_unit is None else self.minor_unit


class Count(Struct, frozen=True, array_like=True):
    """A period's exact count. It is final, and kept in the books, once the whole period has expired.

    The period is an invoice's, or the expired part of a local day that has none.
    """

    start: int
    end: int
    epochs: Epochs
    parts: Parts
    """What is billable, by first minute. A part begins wherever a revision of the rates does."""
    invalid: dict[str, int] | None


class View(Struct, frozen=True):
    """One advertiser's books at one position, for a worker to read."""

    advertiser: str
    version: int
    unfiled: dict[str, bytes]
    volumes: list[FileRef]

    @classmethod
    def of(cls, timeline: Timeline, advertiser: str) -> "View":
        books = books_of(timeline, advertiser)
        return cls(advertiser, books.version, books.entries, _volumes_of(timeline, advertiser))

    @classmethod
    def of_all(cls, timeline: Timeline) -> dict[str, "View"]:
        volumes = timeline.select("books")
        return {name: cls(name, books.version, dict(books.entries), volumes) for name, books in timeline.books.items()}

    def entries(self, store: FileStore, prefix: str) -> dict[str, bytes]:
        return self.between(store, prefix, prefix + LAST)

    def between(self, store: FileStore, low: str, high: str) -> dict[str, bytes]:
        """The entries with keys in [low, high]."""
        filed = read_volumes(store, self.volumes, (self.advertiser, low), (self.advertiser, high))
        unfiled = {key: value for key, value in self.unfiled.items() if low <= key <= high}
        return {key: value for (_, key), value in filed} | unfiled

    def get(self, store: FileStore, key: str) -> bytes | None:
        if key in self.unfiled:
            return self.unfiled[key]
        return self.between(store, key, key).get(key)

    def need(self, store: FileStore, key: str) -> bytes:
        if (value := self.get(store, key)) is None:
            raise Damaged(f"the books lack the entry {key}")
        return value

    def invoices(self, store: FileStore, shape: type[T]) -> dict[str, T]:
        return invoices_in(self.entries(store, INVOICE), shape)

    def holding(self, store: FileStore, keys: Set[str]) -> set[str]:
        """Those of the keys that it has, in one reading."""
        return self.between(store, min(keys, default=""), max(keys, default="")).keys() & keys


def _volumes_of(timeline: Timeline, advertiser: str) -> list[FileRef]:
    """Only those that may hold its entries, so that the loss of another doesn't concern it."""
    if advertiser == SHARED:
        return timeline.select("books")
    books, owners = timeline.books.get(advertiser), timeline.volume_owners
    return [
        volume
        for volume in timeline.select("books")
        if books and volume.version >= books.opened and owners.get(volume.name, advertiser) == advertiser
    ]


def books_of(timeline: Timeline, advertiser: str) -> Books:
    """A copy, which later records leave alone."""
    books = timeline.books.get(advertiser, Books())
    return Books(books.version, dict(books.entries), books.size)


def invoices_in(entries: Mapping[str, bytes], shape: type[T]) -> dict[str, T]:
    return {key: decode(value, shape) for key, value in entries.items() if key.startswith(INVOICE)}


def final_counts_in(entries: Mapping[str, bytes]) -> dict[Period, Count]:
    counts = (_final_count(value) for key, value in entries.items() if key.startswith(FINAL))
    return {(count.start, count.end): count for count in counts}


def _final_count(value: bytes) -> Count:
    if not value.startswith(UNDATED):
        return decode(value, Count)
    start, end, epochs, campaigns = decode(value, tuple[int, int, Epochs, dict[str, Usage]])
    return Count(start, end, epochs, {start: campaigns}, None)


def period_id(partition: int, advertiser: str, start: int, end: int) -> str:
    """How the id of the period's invoice begins. Before release 0.7.0 it was the whole id.

    It names the partition, so that the invoice can be found without a search.
    """
    digest = hashlib.blake2b(f"{start} {end} {advertiser}".encode(), digest_size=10).hexdigest()
    return f"{INVOICE}{partition}-{digest}"


def invoice_id(partition: int, advertiser: str, invoice: Invoice) -> str:
    """It is also the invoice's key in the books.

    It ends in a digest of what the invoice bills. So a log that has lost an invoice, in whichever way, can't give
    that id to another total.
    """
    # No period that can be invoiced is empty, so an invoice that only adjusts shares its beginning with no other.
    period = (invoice.number, invoice.number) if invoice.only_adjusts else invoice.period
    credited = [(each.id, each.amount) for each in invoice.credits]
    charges = [(charge.period, charge.lines) for charge in (invoice.charge, *invoice.adjustments)]
    less = [*(each.overdelivery for each in (invoice.charge, *invoice.adjustments)), credited]
    billed = msgpack.encode((invoice.currency, invoice.total, charges, *(less if any(less) else ())), order="sorted")
    return period_id(partition, advertiser, *period) + hashlib.blake2b(billed, digest_size=8).hexdigest()


def ids_by_period(issued: Mapping[str, Heading]) -> dict[Period, str]:
    return {each.period: name for name, each in issued.items() if not each.only_adjusts}


def partition_in(invoice: str) -> int | None:
    number = invoice.removeprefix(INVOICE).partition("-")[0]
    is_id = invoice.startswith(INVOICE) and number.isascii() and number.isdigit() and len(number) < 8
    return int(number) if is_id else None


def no_such_invoice(invoice: str) -> NotFound:
    return NotFound(f"there is no invoice {invoice[:64]}")


def epoch_key(number: int) -> str:
    return f"{EPOCH}{number}"


def final_key(start: int) -> str:
    return f"{FINAL}{start}"
