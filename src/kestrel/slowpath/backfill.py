"""Makes up for files that were absent: counts what was left uncounted, and builds lost blocks and indexes again."""

from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from kestrel.archive import index
from kestrel.archive.frames import FrameWriter
from kestrel.archive.layout import seal_archive
from kestrel.archive.query import visible_rows
from kestrel.archive.scan import Reading, Selection
from kestrel.archive.series import Sum
from kestrel.archive.tally import uncounted, write_blocks
from kestrel.counting.definition import id_keys
from kestrel.counting.epoch import Schedule
from kestrel.counting.schedule import epoch_ranges
from kestrel.settings import Settings
from kestrel.slowpath.raw import recount
from kestrel.storage.store import FileStore, partition_of_file
from kestrel.storage.writeback import SLICE_BYTES, Writeback
from kestrel.timeline.absences import Absence, Range, joined, outside
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline


def backfillable(timeline: Timeline) -> Iterator[list[Absence]]:
    """The unsettled absences whose windows are all exact, in groups that share minutes."""
    unsettled = [each for each in timeline.absent.values() if not each.settled]
    for start, end in joined((each.start, each.end) for each in unsettled):
        if end <= timeline.exact_until:
            yield [each for each in unsettled if each.overlaps(start, end)]
    yield from ([each] for each in unsettled if not each.end)


def minutes_to_backfill(timeline: Timeline, group: Sequence[Absence]) -> list[Range]:
    ranges = [(each.uncounted_from, each.end) for each in group]
    ranges += [part for each in group for part in outside(timeline.frozen(), each.start, each.end)]
    return joined((max(start, timeline.floor), end) for start, end in ranges)


def can_rebuild(timeline: Timeline, file: FileRef) -> bool:
    """Whether the archives hold all that a lost file did."""
    if file.kind != "block":
        return file.kind == "index"
    staged = timeline.replay is not None and timeline.replay.epoch.number == file.epoch
    expired = max(file.start, timeline.kept) < timeline.floor and timeline.counts_outlast
    return not (staged or expired or any(file.overlaps(*each) for each in timeline.frozen()))


def count_the_rest(
    store: FileStore,
    partition: int,
    settings: Settings,
    files: Sequence[FileRef],
    schedule: Schedule,
    through: int,
    start: int,
    end: int,
) -> tuple[FileRef, ...]:
    """Blocks of what the archives among the files hold in [start, end), and the blocks among them don't."""
    total = Sum(np.add)
    for low, high, epoch in epoch_ranges(schedule, start, end):
        total.add(recounted := recount(store, settings, files, None, low, high, epoch, through))
    served = visible_rows(store, [file for file in files if file.kind == "block"], schedule, "counts", start, end)
    rest = uncounted(total.result() or recounted, served)
    return write_blocks(store, partition, schedule, {"counts": rest}) if rest else ()


def reindex(store: FileStore, archive: FileRef, salt: bytes) -> tuple[FileRef, FileRef]:
    """A copy of the archive with a new index. The two share a name, and no name is used twice."""
    parts = Selection().parts(store, [archive])
    store.verify(archive)
    name, path = store.new(partition_of_file(archive.name), ".parquet")
    with store.path(archive.name).open("rb") as source, path.open("wb") as copy:
        writeback = Writeback(copy.fileno())
        while copy.write(source.read(SLICE_BYTES)):
            writeback.reach(copy.tell())
    store.verify(FileRef(name, "archive", archive.size, archive.checksum, archive.rows, archive.start, archive.end))
    with FrameWriter(store.path(index.index_name(name))) as file:
        filters = [
            index.write_filter(file, p.group, id_keys(Reading(p).events(), salt), index.RICH_BITS) for p in parts
        ]
        index.finish_index(file, filters)
    new, its_index = seal_archive(store, name, [part.group for part in parts], archive.level)
    return replace(new, share=archive.share), replace(its_index, share=archive.share)
