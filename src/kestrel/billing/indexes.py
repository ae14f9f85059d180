"""Entries in the shared books by which invoices and uninvoiced days are found without reading every advertiser's."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec import Struct

from kestrel.billing.books import SHARED, Invoice, Period, View, invoices_in
from kestrel.billing.stored import decode, encode
from kestrel.billing.volumes import LAST, Entry, read_volumes
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

_BILLED, _CARRIED = "end", "carried"


class Listed(Struct, frozen=True, array_like=True, gc=False):
    advertiser: str
    start: int
    end: int
    carried_until: int = 0
    """As in `Invoice`."""

    @property
    def period(self) -> Period:
        return self.start, self.end


def indexed(advertiser: str, entries: Mapping[str, bytes]) -> Iterator[Entry]:
    """The entries, and two more for each invoice, to find it by its id and by the end of its period."""
    yield from (((advertiser, key), value) for key, value in entries.items())
    for name, invoice in invoices_in(entries, Invoice).items():
        yield (SHARED, _owner_key(name)), encode(advertiser)
        if not invoice.only_adjusts:
            listed = Listed(advertiser, invoice.start, invoice.end, invoice.carried_until)
            yield (SHARED, _key(_BILLED, invoice.end, name)), encode(listed)


def index_day(advertiser: str, start: int, end: int) -> Entry:
    return (SHARED, _key(_CARRIED, start, advertiser)), encode(Listed(advertiser, start, end))


def read_owner(store: FileStore, shared: View, invoice: str) -> str | None:
    """Of a filed invoice."""
    value = shared.get(store, _owner_key(invoice))
    return None if value is None else decode(value, str)


def read_billed(
    store: FileStore, volumes: Sequence[FileRef], unfiled: Iterable[Entry], after: int
) -> dict[str, list[Listed]]:
    """By advertiser, the billed periods that end after a minute. `unfiled` has been through `indexed`."""
    return _read(store, volumes, unfiled, _BILLED, max(0, after + 1))


def read_carried(store: FileStore, volumes: Sequence[FileRef]) -> dict[str, list[Listed]]:
    """By advertiser, the days with priced traffic that had no invoice when they expired."""
    return _read(store, volumes, (), _CARRIED, 0)


def _read(
    store: FileStore, volumes: Sequence[FileRef], unfiled: Iterable[Entry], index: str, first: int
) -> dict[str, list[Listed]]:
    found = defaultdict(list)
    for _, value in read_volumes(store, volumes, (SHARED, _key(index, first)), (SHARED, f"{index}-{LAST}"), unfiled):
        listed = decode(value, Listed)
        found[listed.advertiser].append(listed)
    return dict(found)


def _key(index: str, minute: int, name: str = "") -> str:
    return f"{index}-{minute:012}-{name}"


def _owner_key(invoice: str) -> str:
    return f"owner-{invoice}"
