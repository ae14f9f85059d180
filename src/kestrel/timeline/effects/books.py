"""Each advertiser's rates and invoices."""

from kestrel.timeline import records
from kestrel.timeline.effects.common import add_files, drop_files
from kestrel.timeline.prefix import Books, Prefix

_LEAST_FILED_BYTES = 1 << 20
"""Only large entries are booked in a file, and it may hold them in a hundredth of their size."""


def book(timeline: Prefix, record: records.Book) -> bool:
    books = timeline.books.get(record.advertiser, Books(opened=timeline.position))
    if books.version != record.seen or record.settled not in (None, timeline.settled):
        return False
    if record.settled is not None:
        timeline.billed_expired = timeline.position
    elif record.start is not None and record.start < timeline.counts_floor:
        return False
    books.version = timeline.position
    books.entries.update({record.key: record.value} if record.value else {}, **record.more)
    books.size += len(record.value) + sum(map(len, record.more.values()))
    books.size += sum(max(file.size, _LEAST_FILED_BYTES * (timeline.level >= 6)) for file in record.files)
    add_files(timeline, record.files)
    timeline.volume_owners |= {file.name: record.advertiser for file in record.files}
    timeline.books[record.advertiser] = books
    return True


def file_entries(timeline: Prefix, record: records.Filed) -> bool:
    """Any other invoice that was booked meanwhile begins at `record.settled` or later, so nothing here meets it."""
    if record.seen is not None and record.seen < timeline.billed_expired:
        return False
    if (
        not timeline.kept <= record.kept <= record.settled
        or not timeline.settled <= record.settled <= timeline.fileable_until
    ):
        return False
    if not timeline.files.keys() >= set(record.removed):
        return False
    drop_files(timeline, [timeline.files[name] for name in record.removed])
    add_files(timeline, record.added)
    timeline.volume_owners = {name: owner for name, owner in timeline.volume_owners.items() if name in timeline.files}
    for advertiser, keys in record.keys.items():
        books, filed = timeline.books[advertiser], set(keys)
        books.entries = {key: value for key, value in books.entries.items() if key not in filed}
    if record.seen is not None and timeline.carried_from is None:
        timeline.carried_from = max(timeline.settled, timeline.kept)
    timeline.settled, timeline.kept = record.settled, record.kept
    return True
