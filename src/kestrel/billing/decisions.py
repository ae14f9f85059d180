"""The entries of the books that no recount can give again, so that a bucket can keep them. It runs in a worker."""

import hashlib
from collections.abc import Mapping, Set

from msgspec.structs import replace

from kestrel import limits
from kestrel.billing import days
from kestrel.billing.books import CREDIT, EPOCH, INVOICE, SHARED, Invoice, View, invoices_in
from kestrel.billing.drafting import record_of
from kestrel.billing.money import BUDGETS_KEY, RATES_KEY
from kestrel.billing.stored import encode
from kestrel.billing.tariff import TABLE
from kestrel.storage.store import FileStore
from kestrel.timeline.records import Book
from kestrel.timeline.timeline import Timeline

KINDS = (RATES_KEY, TABLE, BUDGETS_KEY, CREDIT, INVOICE, EPOCH)
"""How their keys begin. To have a new kind recorded and restored, list it here. Its entries must never change."""
BYTES_AT_ONCE = 32 * limits.MIB

Digests = dict[str, str]
"""By key."""


def digest_of(value: bytes) -> str:
    return hashlib.blake2b(value, digest_size=16).hexdigest()


def read(store: FileStore, books: View, recorded: Set[str]) -> tuple[Digests, dict[str, bytes]]:
    """All their digests, and by digest some of the values that are not yet `recorded`."""
    digests, values, room = Digests(), dict[str, bytes](), BYTES_AT_ONCE
    for key, value in (entry for kind in KINDS for entry in books.entries(store, kind).items()):
        digests[key] = digest = digest_of(value)
        if digest not in recorded and room > 0:
            values[digest] = value
            room -= len(value)
    return digests, values


def lacking(store: FileStore, books: View, recorded: Digests) -> Digests | None:
    """Those of the recorded entries that the books lack. None if these books have gone another way since."""
    own, _ = read(store, books, {*recorded.values()})
    if recorded.items() <= own.items():  # The journal may be behind.
        return {}
    # Pinned epochs don't depend on each other, and one may be pinned again.
    if books.advertiser != SHARED and not own.items() <= recorded.items():
        return None
    return {key: digest for key, digest in recorded.items() if key not in own}


def book(store: FileStore, partition: int, timeline: Timeline, books: View, entries: Mapping[str, bytes]) -> Book:
    """More minutes may have expired where an invoice was issued. Those that are left here are counted from blocks."""
    entries = dict(entries)
    for name, invoice in invoices_in(entries, Invoice).items():
        if (until := days.carried_until(timeline, invoice.period)) != invoice.carried_until:
            entries[name] = encode(replace(invoice, carried_until=until))
    return record_of(store, partition, books, entries, None, timeline.settled)
