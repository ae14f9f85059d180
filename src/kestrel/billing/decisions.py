"""The entries of the books that no recount can give again, so that a bucket can keep them. It runs in a worker."""

import hashlib
from collections.abc import Mapping, Sequence, Set

from msgspec.structs import replace

from kestrel import limits
from kestrel.billing import days
from kestrel.billing.books import CREDIT, EPOCH, INVOICE, SHARED, Invoice, View, invoices_in
from kestrel.billing.drafting import record_of
from kestrel.billing.money import BUDGETS_KEY, RATES_KEY
from kestrel.billing.stored import FORMAT, encode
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


def read_digests(store: FileStore, books: View) -> Digests:
    return {key: digest_of(value) for kind in KINDS for key, value in books.entries(store, kind).items()}


def read_digests_of_all(store: FileStore, some: Sequence[View]) -> dict[str, Digests]:
    return {books.advertiser: read_digests(store, books) for books in some}


def read_values(store: FileStore, books: View, wanted: Set[str]) -> dict[str, bytes]:
    """By digest, as many of those as there is room for."""
    values, room = dict[str, bytes](), BYTES_AT_ONCE
    for value in (value for kind in KINDS for value in books.entries(store, kind).values()):
        if room > 0 and (digest := digest_of(value)) in wanted:
            values[digest] = value
            room -= len(value)
    return values


def lacking(store: FileStore, books: View, recorded: Digests) -> Digests | None:
    """Those of the recorded entries that the books lack. None if these books have gone another way since."""
    own = read_digests(store, books)
    # `book` may have changed these. An invoice's id still says what it bills, and the revisions what the rates are.
    own |= {key: recorded[key] for key in own.keys() & recorded.keys() if key.startswith(INVOICE) or key == RATES_KEY}
    if recorded.items() <= own.items():  # The journal may be behind.
        return {}
    # Pinned epochs don't depend on each other, and one may be pinned again.
    if books.advertiser != SHARED and not own.items() <= recorded.items():
        return None
    return {key: digest for key, digest in recorded.items() if key not in own}


def book(store: FileStore, partition: int, timeline: Timeline, books: View, entries: Mapping[str, bytes]) -> Book:
    """Two kinds of entry say which minutes had expired in the log that wrote them. This log has lost or kept others."""
    entries = dict(entries)
    if entries.get(RATES_KEY, b"").startswith(FORMAT):
        entries[RATES_KEY] = encode(_first_counted(timeline))
    for name, invoice in invoices_in(entries, Invoice).items():
        if (until := days.carried_until(timeline, invoice.period)) != invoice.carried_until:
            entries[name] = encode(replace(invoice, carried_until=until))
    return record_of(store, partition, books, entries, None, timeline.settled)


def _first_counted(timeline: Timeline) -> int:
    """A log that began again from nothing has no counts below a cut that it has yet to follow."""
    began_again = bool(timeline.lost) and timeline.lost[0][0] == 0 and not timeline.restored
    return max(timeline.counts_floor, timeline.change.counts_floor if timeline.change and began_again else 0)
