"""What billing keeps for an advertiser. New entries lie in the timeline, until `filing` moves them into files."""

import hashlib
from collections.abc import Mapping
from typing import TypeVar

from msgspec import Struct

from kestrel.billing.money import Rates
from kestrel.billing.stored import decode
from kestrel.billing.volumes import LAST, read_volumes
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Books, Timeline

T = TypeVar("T")

SHARED = ""
"""No advertiser has this name. Its books hold each pinned epoch once, and the indexes of filed invoices."""

Period = tuple[int, int]
Billable = Mapping[str, tuple[int, int]]
"""Valid impressions and clicks, by campaign."""

_INVOICE = "inv-"
_FINAL = "final-"


class Line(Struct, frozen=True, array_like=True, gc=False):
    campaign: str
    impressions: int
    clicks: int
    amount: str


class Charge(Struct, frozen=True, array_like=True):
    """What one invoice bills for one period."""

    start: int
    end: int
    epochs: tuple[tuple[int, int, int], ...]
    """(start, end, epoch) for each part of the period."""
    lines: tuple[Line, ...]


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


class Invoice(Heading, frozen=True, array_like=True):
    position: int
    """Every charge counts the log up to here."""
    rates: Rates
    charge: Charge
    adjustments: tuple[Charge, ...]
    """Each has the period of the invoice that it corrects, and is priced at that one's rates."""


class Count(Struct, frozen=True, array_like=True):
    """A period's exact count. It is final, and kept in the books, once the whole period has expired."""

    start: int
    end: int
    epochs: tuple[tuple[int, int, int], ...]
    campaigns: dict[str, tuple[int, int]]


class View(Struct, frozen=True):
    """One advertiser's books at one position, for a worker to read."""

    advertiser: str
    version: int
    unfiled: dict[str, bytes]
    volumes: list[FileRef]

    @classmethod
    def of(cls, timeline: Timeline, advertiser: str) -> "View":
        books = books_of(timeline, advertiser)
        return cls(advertiser, books.version, books.entries, timeline.select("books"))

    def entries(self, shelf: Shelf) -> dict[str, bytes]:
        filed = read_volumes(shelf, self.volumes, (self.advertiser, ""), (self.advertiser, LAST))
        return {key: value for (_, key), value in filed} | self.unfiled

    def get(self, shelf: Shelf, key: str) -> bytes | None:
        if key in self.unfiled:
            return self.unfiled[key]
        place = self.advertiser, key
        return dict(read_volumes(shelf, self.volumes, place, place)).get(place)


def books_of(timeline: Timeline, advertiser: str) -> Books:
    """A copy, which later records leave alone."""
    books = timeline.books.get(advertiser, Books())
    return Books(books.version, dict(books.entries))


def invoices_in(entries: Mapping[str, bytes], shape: type[T]) -> dict[str, T]:
    return {key: decode(value, shape) for key, value in entries.items() if key.startswith(_INVOICE)}


def final_counts_in(entries: Mapping[str, bytes]) -> dict[Period, Count]:
    counts = (decode(value, Count) for key, value in entries.items() if key.startswith(_FINAL))
    return {(count.start, count.end): count for count in counts}


def invoice_id(partition: int, advertiser: str, start: int, end: int) -> str:
    """It is also the invoice's key in the books. It names the partition, so that it can be found without a search."""
    digest = hashlib.blake2b(f"{start} {end} {advertiser}".encode(), digest_size=10).hexdigest()
    return f"{_INVOICE}{partition}-{digest}"


def partition_in(invoice: str) -> int | None:
    number = invoice.removeprefix(_INVOICE).partition("-")[0]
    is_id = invoice.startswith(_INVOICE) and number.isascii() and number.isdigit() and len(number) < 8
    return int(number) if is_id else None


def epoch_key(number: int) -> str:
    return f"epoch-{number}"


def final_key(start: int) -> str:
    return f"{_FINAL}{start}"


def owner_key(invoice: str) -> str:
    return f"owner-{invoice}"
