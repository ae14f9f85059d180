"""Uninvoiced counts that have expired. The books carry them by local day, price and campaign. It runs in a worker."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

from kestrel.billing import ledger
from kestrel.billing.books import FINAL, Count, Invoice, Period, View, final_counts_in
from kestrel.billing.budgets import REACH
from kestrel.billing.indexes import index_day
from kestrel.billing.periods import count_periods
from kestrel.billing.stored import decode, encode
from kestrel.billing.tariff import Tariff
from kestrel.billing.usage import Parts
from kestrel.billing.volumes import Entry
from kestrel.errors import Conflict, Expired
from kestrel.serving.calendar import edges, zone_named
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import outside
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute


def filed_until(timeline: Timeline) -> int:
    """Where the next filing begins. A partition without books keeps no blocks below its floor."""
    return max(timeline.settled, timeline.kept)


def first_billable(timeline: Timeline, tariff: Tariff) -> int:
    """Earlier minutes expired before the advertiser had rates, or under a release that carried nothing."""
    if tariff.opened is not None:
        return tariff.opened
    return filed_until(timeline) if timeline.carried_from is None else timeline.carried_from


class Day(NamedTuple):
    """Uninvoiced minutes that the books keep as one, so that no invoice can begin or end among them."""

    start: int
    end: int
    so_far: Count | None
    """What earlier filings have kept of it."""


def cut_days(
    store: FileStore,
    timeline: Timeline,
    blocks: Sequence[FileRef],
    books: View,
    tariff: Tariff,
    billed: Sequence[Period],
    until: int,
) -> list[Day]:
    """The days that the uninvoiced minutes from the last filing up to a minute belong to."""
    filed, zone = filed_until(timeline), zone_named(tariff.tz)
    earliest = max(filed, min(block.start for block in blocks)) - REACH
    gaps = outside(billed, max(earliest, first_billable(timeline, tariff)), until)
    last = next(reversed(read_days(store, books, filed - REACH, filed)), None)

    def day(start: int, end: int) -> Day:
        if last and start <= last.start:
            return Day(last.start, end, last)
        # After a change of zone, the last day may reach into this one.
        return Day(max(start, last.end) if last else start, end, None)

    return [day(start, end) for gap in gaps for start, end in pairwise(edges(*gap, "day", zone)) if end > filed]


def carry(
    store: FileStore, timeline: Timeline, blocks: Sequence[FileRef], books: View, tariff: Tariff, days: Sequence[Day]
) -> Iterator[Entry]:
    """The entries for those of the days that have new traffic.

    A day that the floor is passing through is written again, with a later end, by each filing that adds to it.
    """
    unfiled = [(max(day.start, filed_until(timeline)), day.end) for day in days]
    counts = count_periods(store, timeline, blocks, books.advertiser, unfiled, tariff)
    for (start, end, so_far), count in zip(days, counts.values(), strict=True):
        if not any(any(part.values()) for part in count.parts.values()):
            continue
        day = combined((start, end), [so_far, count] if so_far else [count], tariff)
        yield (books.advertiser, _key(day.start)), encode(day)
        if any(tariff.at(first).has_prices for first in day.parts):
            yield index_day(books.advertiser, day.start, day.end)


def check_carried(store: FileStore, timeline: Timeline, books: View, tariff: Tariff, period: Period) -> int:
    """Raises unless the period's expired minutes can be counted. Returns its `Invoice.carried_until`."""
    if period[0] < (first := first_billable(timeline, tariff)):
        raise Expired(
            f"the counts before {format_minute(first)} have expired, and were not kept for an invoice; "
            "start at that time or later"
        )
    until = carried_until(timeline, period)
    for edge in period if until else ():
        for day in _billable_days(store, books, tariff, edge - REACH, edge):
            if edge < day.end:
                raise splits(day.start, day.end)
    return until


def splits(start: int, end: int) -> Conflict:
    return Conflict(
        f"the period splits {format_minute(start)} to {format_minute(end)}, which has expired and "
        "is kept only as one day's counts; bill all of that day, or none of it"
    )


def carried_until(timeline: Timeline, period: Period) -> int:
    until = min(period[1], filed_until(timeline))
    return until if period[0] < until else 0


def count_billed(
    store: FileStore,
    timeline: Timeline,
    blocks: Sequence[FileRef],
    books: View,
    tariff: Tariff,
    carried: Mapping[Period, int],
) -> dict[Period, Count]:
    """Counts each period from carried days up to its minute, and from blocks after that."""
    rests = {period: (max(period[0], until), period[1]) for period, until in carried.items()}
    in_blocks = [(start, end) for start, end in rests.values() if start < end]
    counted, counts = count_periods(store, timeline, blocks, books.advertiser, in_blocks, tariff), {}
    for period, rest in rests.items():
        if rest == period:
            counts[period] = counted[rest]
        else:
            pieces = _billable_days(store, books, tariff, period[0], rest[0])
            pieces += [counted[rest]] if rest in counted else []
            counts[period] = combined(period, pieces, tariff)
    return counts


def count_invoiced(
    store: FileStore,
    timeline: Timeline,
    blocks: Sequence[FileRef],
    books: View,
    tariff: Tariff,
    issued: Iterable[Invoice],
    more: Mapping[Period, int] | None = None,
) -> dict[Period, Count]:
    """The present counts of all invoiced periods. `more` has further ones, as for `count_billed`."""
    final = final_counts_in(books.entries(store, FINAL))
    unsettled = {each.period: each.carried_until for each in issued if not (each.only_adjusts or each.period in final)}
    return final | count_billed(store, timeline, blocks, books, tariff, {**unsettled, **(more or {})})


def read_days(store: FileStore, books: View, start: int, end: int) -> list[Count]:
    """Those that begin in [start, end), in order."""
    return [decode(value, Count) for value in books.between(store, _key(max(0, start)), _key(end - 1)).values()]


def _billable_days(store: FileStore, books: View, tariff: Tariff, start: int, end: int) -> list[Count]:
    """As `read_days`, but a day is cut where its currency changes, since no invoice can span that."""
    pieces = []
    for day in read_days(store, books, start - REACH, end):
        first = day.start
        while first < day.end:
            last = tariff.other_currency(first, day.end, tariff.at(first).rates.currency) or day.end
            epochs = tuple((max(a, first), min(b, last), epoch) for a, b, epoch in day.epochs if a < last and first < b)
            parts = {minute: part for minute, part in day.parts.items() if first <= minute < last}
            # Invalid events are known only by day. They can't change any more, so any fixed share will do.
            pieces.append(Count(first, last, epochs, parts, day.invalid if first == day.start else {}))
            first = last
    return [piece for piece in pieces if start <= piece.start < end]


def combined(period: Period, pieces: Iterable[Count], tariff: Tariff) -> Count:
    """The sum of counts that follow each other within the period."""
    epochs: list[tuple[int, int, int]] = []
    parts: Parts = {}
    invalid: Counter[str] = Counter()
    for piece in pieces:
        for start, end, number in piece.epochs:
            epochs.append((epochs.pop()[0] if epochs and epochs[-1][1:] == (start, number) else start, end, number))
        for first, part in piece.parts.items():
            ledger.add_to(parts, {max(period[0], tariff.at(first).start): part})
        invalid.update(piece.invalid or {})
    return Count(*period, tuple(epochs), parts, dict(invalid))


def _key(start: int) -> str:
    return f"day-{start:012}"
