"""Which files belong in the bucket, and which objects may be deleted. No I/O."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from itertools import islice

from kestrel.files.placement import cold_until
from kestrel.settings import DAY_MINUTES
from kestrel.timeline.files import FULL_BYTES, FULL_ROWS, FileRef
from kestrel.timeline.timeline import Timeline

FINAL_ROWS = FULL_ROWS // 2
FINAL_BYTES = FULL_BYTES // 2
"""Compaction leaves an archive alone once it is larger than either."""
FINAL_AGE_MINUTES = 6 * 60
"""Most late events are younger, and find their files on the disks."""


def is_raw(ref: FileRef) -> bool:
    """Counts and invoices stay on the disks, so no dashboard ever waits for the bucket."""
    return ref.kind in ("archive", "index") or (ref.kind == "incoming" and ref.name.endswith((".parquet", ".index")))


def is_final(ref: FileRef) -> bool:
    return ref.rows > FINAL_ROWS or ref.size > FINAL_BYTES or ref.kind == "incoming"


def waiting(timeline: Timeline) -> list[FileRef]:
    """The files of days before yesterday, and large ones sooner, but none that a fold is built from."""
    folded = timeline.exact_until - timeline.settings.dedup_minutes
    old = min(folded, cold_until(timeline.exact_until))
    aged, aside = folded - FINAL_AGE_MINUTES, timeline.set_aside()
    return [
        ref
        for ref in timeline.table.on_disks()
        if is_raw(ref) and (ref.end <= old or (ref.end <= aged and is_final(ref)))
        if ref.stem not in aside
    ]


def largest_first(ref: FileRef) -> tuple[int, str]:
    """An order for uploads: the smallest may yet be merged."""
    return -ref.rows, ref.name


def batches(refs: Iterable[FileRef], most_files: int, most_bytes: int) -> Iterator[list[FileRef]]:
    """Joined files count as full ones, or too few would be uploaded at once."""
    batch: list[FileRef] = []
    for ref in refs:
        batch.append(ref)
        if len(batch) >= most_files or sum(min(each.size, FULL_BYTES) for each in batch) >= most_bytes:
            yield batch
            batch = []
    if batch:
        yield batch


def unannounced(timeline: Timeline, names: Iterable[str], url: str) -> tuple[str, ...]:
    return tuple(name for name in names if name not in timeline.unheld or timeline.unheld[name].bucket != url)


def deletable(timeline: Timeline, lost: Collection[str], most: int, borrowed: int = 0) -> list[FileRef]:
    """Objects that the log has dropped.

    One that was merged stays until the bucket holds the result instead. One whose loss was accepted stays until
    retention passes it: if it exists after all, it is the last copy. So does one whose version is at most `borrowed`,
    which a copy of the cluster has yet to fetch.
    """
    unsafe = defaultdict(list)
    doubted = (timeline.files[name] for name in (*lost, *timeline.absent) if name in timeline.files)
    for ref in (*timeline.table.on_disks(), *doubted):
        if ref.kind == "archive":
            for day in _days(ref):
                unsafe[day].append(ref)
    unlisted = (ref for ref in timeline.unheld.values() if ref.name not in timeline.files)
    free = (ref for ref in unlisted if not 0 < ref.version <= borrowed or ref.end <= timeline.floor)
    dropped = islice((ref for ref in free if ref.name not in timeline.absent), most)
    return [ref for ref in dropped if not any(_may_succeed(new, ref) for day in _days(ref) for new in unsafe[day])]


def _days(ref: FileRef) -> range:
    return range(ref.start // DAY_MINUTES, (ref.end - 1) // DAY_MINUTES + 1)


def _may_succeed(new: FileRef, old: FileRef) -> bool:
    return new.overlaps(old.start, old.end) and new.first <= old.last and old.first <= new.last
