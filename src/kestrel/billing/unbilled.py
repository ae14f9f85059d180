"""Finds the advertisers whose traffic has a price and no invoice."""

from collections.abc import Sequence

from msgspec import Struct

from kestrel.billing import days
from kestrel.billing.books import Period, View
from kestrel.billing.indexes import indexed, read_billed, read_carried
from kestrel.billing.money import RATES_KEY
from kestrel.billing.periods import Traffic
from kestrel.billing.tariff import read_tariff
from kestrel.serving.windows import outline, visible_blocks
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import outside
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline


class Search(Struct, frozen=True):
    """Of the exact minutes [start, end), as of one position."""

    timeline: Timeline
    start: int
    end: int
    blocks: list[FileRef]
    volumes: list[FileRef]
    books: list[View]

    @classmethod
    def of(cls, timeline: Timeline, start: int, end: int) -> "Search":
        """With a `start` below `days.filed_until`, it also covers all the days that the books carry."""
        books = [view for _, view in sorted(View.of_all(timeline).items()) if RATES_KEY in view.unfiled]
        end = min(end, timeline.exact_until)
        blocks = visible_blocks(timeline, max(start, days.filed_until(timeline)), end)
        return cls(outline(timeline, 0, 0), start, end, blocks, timeline.select("books"), books)

    @property
    def files(self) -> Sequence[FileRef]:
        return [*self.blocks, *self.volumes]


def find_unbilled(store: FileStore, search: Search) -> list[str]:
    """Runs in a worker."""
    filed = days.filed_until(search.timeline)
    carried = read_carried(store, search.volumes) if search.start < filed else {}
    start = max(search.start, filed)
    unfiled = [entry for books in search.books for entry in indexed(books.advertiser, books.unfiled)]
    billed = read_billed(store, search.volumes, unfiled, min([start, *(own[0].start for own in carried.values())]))
    traffic, found = Traffic(store, search.blocks, search.timeline.schedule), []
    for books in search.books:
        periods = [each.period for each in billed.get(books.advertiser, ())]
        is_owed = any(any(outside(periods, *day.period)) for day in carried.get(books.advertiser, ()))
        if is_owed or _has_priced_traffic(store, search, books, list(outside(periods, start, search.end)), traffic):
            found.append(books.advertiser)
    return found


def _has_priced_traffic(store: FileStore, search: Search, books: View, gaps: list[Period], traffic: Traffic) -> bool:
    timeline, advertiser = search.timeline, books.advertiser

    def has_traffic(start: int, end: int) -> bool:
        owed = (each for each in timeline.absences() if each.overlaps(start, end))
        if any(each.hides(start, end) or (each.owes_counts and advertiser in each.advertisers) for each in owed):
            return True
        return traffic.exists(advertiser, (start, end))

    if not (gaps := [gap for gap in gaps if has_traffic(*gap)]):
        return False
    tariff = read_tariff(store, books)
    first = max(tariff.priced_from, days.first_billable(timeline, tariff))
    return any(first <= start or (first < end and has_traffic(first, end)) for start, end in gaps)
