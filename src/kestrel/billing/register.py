"""The metadata store's register of each advertiser's latest invoices. It shows which ones a log has lost.

An advertiser with a lost invoice gets no other, until that one is issued again or an operator has withdrawn it.
The lost one may have billed any period, adjustment or credit that the books still show as due.
"""

import asyncio
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from itertools import takewhile
from typing import Literal

from msgspec import Struct

from kestrel.billing.books import Heading, View
from kestrel.billing.decisions import digest_of
from kestrel.errors import Conflict
from kestrel.files.slices import in_slices
from kestrel.meta import codec
from kestrel.meta.batches import batches
from kestrel.meta.store import MetaStore
from kestrel.storage.store import FileStore
from kestrel.times import format_minute

PREFIX = "invoices/"
KEPT = 32
"""For each advertiser. A new invoice takes the key of the one so many before it, so the register needs no pruning."""


class Registered(Struct, frozen=True, gc=False):
    id: str
    advertiser: str
    number: int
    start: int
    end: int
    currency: str
    total: str
    version: int
    """Of books that held it."""
    inherited: bool = False
    """Another cluster issued it, and a restore found it there. Several may have one number."""
    format: Literal[1] = 1

    def __str__(self) -> str:
        period = f"{format_minute(self.start)} to {format_minute(self.end)}" if self.start < self.end else "adjustments"
        return f"{self.id} ({self.advertiser}, {period}, {self.total} {self.currency})"


def key_of(partition: int, invoice: Registered) -> str:
    return _prefix_of(partition, invoice.advertiser) + (
        invoice.id if invoice.inherited else f"{invoice.number % KEPT:02}"
    )


def _prefix_of(partition: int, advertiser: str) -> str:
    return f"{PREFIX}{partition}/{digest_of(advertiser.encode())}/"


def listed(books: View, invoices: Mapping[str, Heading]) -> list[Registered]:
    """In the order of their issue."""
    return [
        Registered(name, books.advertiser, each.number, *each.period, each.currency, each.total, books.version)
        for name, each in sorted(invoices.items(), key=lambda item: item[1].number)
    ]


def read_all(store: FileStore, books: View) -> list[Registered]:
    """It runs in a worker."""
    return listed(books, books.invoices(store, Heading))


def read_latest(store: FileStore, books: View) -> list[Registered]:
    """The last invoice, and those that only adjust and were issued with it. It runs in a worker."""
    *earlier, last = read_all(store, books)[-KEPT:]
    return [last, *takewhile(lambda each: each.start == each.end, reversed(earlier))]


def lacking(store: FileStore, books: View, registered: Sequence[Registered]) -> list[Registered]:
    """Those that the books don't have, in the order of their issue. It runs in a worker."""
    held = books.holding(store, {each.id for each in registered})
    lost = {each.id: each for each in sorted(registered, key=lambda each: (each.number, each.version))}
    return [each for name, each in lost.items() if name not in held]


async def read_advertiser(meta: MetaStore, partition: int, advertiser: str) -> list[Registered]:
    return [
        codec.decode(item.value, Registered, item.key) for item in await meta.list(_prefix_of(partition, advertiser))
    ]


async def read_partition(meta: MetaStore, partition: int) -> AsyncIterator[Registered]:
    """In 16 parts, since there may be hundreds of thousands."""
    for digit in "0123456789abcdef":
        async for items in in_slices(await meta.list(f"{PREFIX}{partition}/{digit}")):
            for item in items:
                yield codec.decode(item.value, Registered, item.key)


def check_not_billed(drafted: Sequence[Registered], lost: Sequence[Registered]) -> None:
    """Raises unless those are the first lost invoices again. An id says that an invoice bills the same."""
    if any(new.id != old.id for new, old in zip(drafted, lost, strict=False)):
        later = f", and {len(lost) - 1} after it" if len(lost) > 1 else ""
        raise Conflict(
            f"this might bill something twice: the books have lost invoice {lost[0]}{later}. Issue that again first, "
            "with the rates, rules and events that it had. Or take it back from the advertiser, and run "
            f"`kestrel cluster confirm --withdrawn {lost[0].id}`"
        )


class Writer:
    """One node's. Invoices that are issued together share a write, or its failure."""

    def __init__(self) -> None:
        self._unwritten: dict[str, bytes] = {}
        self._awaited: dict[str, str] = {}
        """By key, the advertisers of those that must be written before a client is answered."""
        self._writing: asyncio.Future[None] | None = None

    def add(self, meta: MetaStore, partition: int, invoices: Iterable[Registered], awaited: bool = True) -> None:
        """Begins to write them. What fails is written with the next."""
        for each in invoices:
            self._unwritten[key := key_of(partition, each)] = codec.encode(each)
            if awaited:
                self._awaited[key] = each.advertiser
        self._begin(meta)

    async def finish(self, meta: MetaStore, advertiser: str) -> None:
        """Returns once the store has the advertiser's awaited invoices."""
        while advertiser in self._awaited.values():
            await asyncio.shield(self._begin(meta))

    def _begin(self, meta: MetaStore) -> asyncio.Future[None]:
        if self._writing is None or self._writing.done():
            self._writing = asyncio.ensure_future(self._write(meta))
            self._writing.add_done_callback(lambda task: task.cancelled() or task.exception())
        return self._writing

    async def _write(self, meta: MetaStore) -> None:
        for batch in filter(None, batches(dict(self._unwritten))):
            await meta.commit({}, batch)
            for key in [key for key, value in batch.items() if self._unwritten[key] == value]:
                del self._unwritten[key]
                self._awaited.pop(key, None)
