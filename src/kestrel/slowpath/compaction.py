"""Keeps each day's files few. Files of about one size are merged, so a record is rewritten only a few times."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import accumulate
from operator import attrgetter
from pathlib import Path
from typing import TypeVar

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from kestrel.archive import index
from kestrel.archive.ancestry import following, origin_for
from kestrel.archive.block import COMBINE, Kind, read_pages, spaces_in, write_block
from kestrel.archive.layout import BAND_ROWS, write_archive
from kestrel.archive.merge import merge_pages
from kestrel.archive.minutes import Minutes
from kestrel.archive.parquet import Origin
from kestrel.archive.records import Packer
from kestrel.archive.scan import Reading, ScanPart, Selection
from kestrel.archive.series import Series, group_rows, in_space, sort_order
from kestrel.archive.sharing import ARCHIVE_PERIOD, BLOCK_PERIOD, is_scattered, pools
from kestrel.archive.splice import splice
from kestrel.counting.schedule import layer_ranges
from kestrel.counting.spaces import CAMPAIGNS
from kestrel.files.drafts import is_draft
from kestrel.files.placement import cold_until
from kestrel.settings import DAY_MINUTES, END_OF_TIME
from kestrel.storage.store import FileStore, partition_of_file
from kestrel.timeline.files import FULL_BYTES, FULL_ROWS, FileRef
from kestrel.timeline.records import Rewrite
from kestrel.timeline.timeline import Timeline

T = TypeVar("T")

MOST_INPUTS = 32
BUSY_ROWS = 2**17
"""Archives that average this many records fill a full one within `MOST_SPLICED` files, and so are merged only once."""
MOST_SPLICED = 128
QUIET_MINUTES = 60
"""A day that has got no file for this long is merged as far as it goes, even from files of unlike sizes."""
SCATTERED_FILES = 16
SCATTERED_MINUTES = 2
"""Scattered files are sorted into their periods once there are that many, or one is about this old."""
REWRITE_BYTES, REWRITE_ROWS = 128 * 1024 * 1024, 2**21
"""The most decoded records that are sorted at once."""
SORTED_REWRITES = 16
"""Scattered archives are sorted in up to this many rewrites, and the pieces of each period are joined. One rewrite may
hold a single archive, so a job of one rewrite would multiply the files that every step has to search."""
SPLICE_ROWS = 32_768
"""Archives that average this many records have good row groups already, and are joined without decoding them."""
MINUTE_TOTALS_ROWS = 4_000_000
"""A block of fewer rows is added up in about a tenth of a second, and so needs no totals by minute."""
QUIET_SPLICE_FACTOR = 4
"""Quiet minutes share row groups, which go on getting better up to this many times as many records."""
MANY_FILES = 2**16
"""A partition that lists more joins its full archives, eight into one. That costs each record one more copy.

It also merges a replay's blocks before the switch."""
JOINED_AFTER_MINUTES = 60, 180
"""Full archives are joined once no fold has needed them for the first time. After the second, even two are."""


class _Tiers(Struct, frozen=True):
    """A file's tier is the logarithm of its rows to the base `fan`. That many files of one tier are merged."""

    fan: int
    least_rows: int
    most_rows: int
    most_bytes: int

    def is_full(self, rows: int, size: int) -> bool:
        return 2 * rows > self.most_rows or 2 * size > self.most_bytes

    def tier_of(self, file: FileRef) -> int:
        return -(-(file.rows // self.least_rows).bit_length() // (self.fan.bit_length() - 1))

    def are_busy(self, files: Sequence[FileRef]) -> bool:
        return self is _ARCHIVES and sum(file.rows for file in files) >= BUSY_ROWS * len(files)

    def fitting(self, files: Sequence[FileRef]) -> list[FileRef]:
        rows, sizes = accumulate(file.rows for file in files), accumulate(file.size for file in files)
        totals = zip(files[: MOST_SPLICED if self.are_busy(files) else MOST_INPUTS], rows, sizes, strict=False)
        return [file for file, count, size in totals if count <= self.most_rows and size <= self.most_bytes]


_ARCHIVES = _Tiers(fan=16, least_rows=2048, most_rows=FULL_ROWS, most_bytes=FULL_BYTES)
_JOINED = _Tiers(fan=8, least_rows=2048, most_rows=8 * FULL_ROWS, most_bytes=8 * FULL_BYTES)
_SHARED_ARCHIVES = _Tiers(fan=8, least_rows=2048, most_rows=2_000_000, most_bytes=2**28)
_BLOCKS = _Tiers(fan=4, least_rows=1024, most_rows=128_000_000, most_bytes=2**30)
_STAGED_BLOCKS = _Tiers(fan=16, least_rows=1024, most_rows=128_000_000, most_bytes=2**30)
_VIEW_BLOCKS = _Tiers(fan=8, least_rows=1024, most_rows=128_000_000, most_bytes=2**30)
_SHARED_BLOCKS = _Tiers(fan=4, least_rows=1024, most_rows=2_000_000, most_bytes=2**30)


class Job(Struct, frozen=True):
    files: tuple[FileRef, ...]
    """Blocks of one epoch, or archives with their indexes."""
    start: int
    end: int
    """Nothing outside these minutes will be read again."""
    salt: bytes = b""
    """Of the archives' keys."""
    position: int = 0
    """Where the log stood when it listed these archives."""


def plan_compaction(timeline: Timeline) -> Job | None:
    """The next job for the partition's own leader."""
    quiet, overdue = _position_before(timeline, QUIET_MINUTES), _position_before(timeline, SCATTERED_MINUTES)
    layers = layer_ranges(timeline.schedule, timeline.kept, END_OF_TIME)

    def of_blocks(blocks: list[FileRef]) -> Job:
        """Their layer may go on beyond them, after minutes that a replay has taken from it."""
        shown = [
            (start, end)
            for start, end, layer in layers
            if layer == blocks[0].epoch and any(file.overlaps(start, end) for file in blocks)
        ]
        return Job(tuple(blocks), shown[0][0], shown[-1][1]) if shown else Job(tuple(blocks), 0, 0)

    served, staged = list[FileRef](), list[FileRef]()
    for file in timeline.select("block"):
        (staged if _is_staged(timeline, file) else served).append(file)
    blocks, scattered = _apart(_at_hand(timeline, served), BLOCK_PERIOD)
    if chosen := _due(scattered, overdue):
        return of_blocks(chosen)
    archives = _archives_by_keeper(timeline)[None]
    if job := _sort_scattered(timeline, archives):
        return job
    for shared, files in _pools_of_blocks(timeline, blocks):
        tiers = _SHARED_BLOCKS if shared else _VIEW_BLOCKS if files[0].has_only_views else _BLOCKS
        own = [(start, end) for start, end, layer in layers if layer == files[0].epoch]
        hidden = [file for file in files if not any(file.overlaps(*minutes) for minutes in own)]
        if chosen := hidden or _choose(files, tiers, quiet):
            return of_blocks(chosen)
    return _merge_alike(timeline, archives) or _merge_staged(timeline, staged) or _joins_by_keeper(timeline).get(None)


def _pools_of_blocks(timeline: Timeline, blocks: list[FileRef]) -> Iterator[tuple[bool, list[FileRef]]]:
    for views in False, True:
        yield from pools((file for file in blocks if file.has_only_views == views), BLOCK_PERIOD, timeline.exact_until)


def plan_for_stripes(timeline: Timeline) -> dict[int, Job]:
    """The next job of each stripe that has one."""
    kept = _archives_by_keeper(timeline).items()
    return {stripe: job for stripe, job in _joins_by_keeper(timeline).items() if stripe} | {
        stripe: job
        for stripe, archives in kept
        if stripe and (job := _sort_scattered(timeline, archives) or _merge_alike(timeline, archives))
    }


def _merge_staged(timeline: Timeline, staged: list[FileRef]) -> Job | None:
    """A busy partition's replay stages a block for each minute. Later rounds' stay apart, since a switch reads them."""
    if len(timeline.files) <= MANY_FILES or not timeline.replay or timeline.replay.rounds:
        return None
    blocks = _apart((file for file in _at_hand(timeline, staged) if not is_draft(timeline, file)), BLOCK_PERIOD)[0]
    for shared, files in _pools_of_blocks(timeline, blocks):
        if not shared and (chosen := _choose(files, _STAGED_BLOCKS, 0)):
            return Job(tuple(chosen), 0, END_OF_TIME)
    return None


def _joins_by_keeper(timeline: Timeline) -> dict[int | None, Job]:
    """Only archives that have yet to move away are joined, so their keeper has them at hand. The oldest go first."""
    if len(timeline.files) <= MANY_FILES:
        return {}
    aged, overdue = (timeline.settings.dedup_start(timeline.exact_until) - each for each in JOINED_AFTER_MINUTES)
    alike = defaultdict(list)
    for file in _at_hand(timeline, timeline.select("archive", cold_until(timeline.exact_until), aged)):
        if file.end <= aged and _is_finished(file) and not (file.bucket or file.is_joined):
            alike[file.start // DAY_MINUTES, file.share].append(file)
    jobs: dict[int | None, Job] = {}
    for files in sorted((sorted(each, key=attrgetter("end")) for each in alike.values()), key=lambda each: each[0].end):
        chosen, keeper = _JOINED.fitting(files), timeline.spread.keeper_of(files[0].share)
        if keeper not in jobs and len(chosen) > 1 and (len(chosen) < len(files) or chosen[0].end <= overdue):
            jobs[keeper] = _with_indexes(timeline, chosen)
    return jobs


def _at_hand(timeline: Timeline, files: list[FileRef]) -> list[FileRef]:
    absent = timeline.set_aside()
    return [file for file in files if file.stem not in absent] if absent else files


def _archives_by_keeper(timeline: Timeline) -> dict[int | None, list[FileRef]]:
    archives = [file for day in timeline.table.days("archive") for file in day.summary(worth_a_look)]
    kept = defaultdict(list)
    for file in _at_hand(timeline, sorted(archives, key=lambda file: file.version)):
        kept[timeline.spread.keeper_of(file.share)].append(file)
    return kept


def _sort_scattered(timeline: Timeline, archives: list[FileRef]) -> Job | None:
    chosen = _due(_apart(archives, ARCHIVE_PERIOD)[1], _position_before(timeline, SCATTERED_MINUTES))
    return _with_indexes(timeline, chosen) if chosen else None


def _merge_alike(timeline: Timeline, archives: list[FileRef]) -> Job | None:
    """Shares stay apart, so that a stripe needs only its own files to judge late events and to count."""
    by_share, quiet = defaultdict(list), _position_before(timeline, QUIET_MINUTES)
    for file in _apart(archives, ARCHIVE_PERIOD)[0]:
        by_share[file.share].append(file)
    for alike in by_share.values():
        for shared, files in pools(alike, ARCHIVE_PERIOD, timeline.exact_until):
            if chosen := _choose(files, _SHARED_ARCHIVES if shared else _ARCHIVES, quiet):
                return _with_indexes(timeline, chosen)
    return None


def _with_indexes(timeline: Timeline, archives: list[FileRef]) -> Job:
    indexes = [timeline.files[index.index_name(file.name)] for file in archives]
    start = timeline.settings.dedup_start(timeline.floor)
    return Job((*archives, *indexes), start, END_OF_TIME, timeline.settings.salt, timeline.position)


def worth_a_look(day: Iterable[FileRef]) -> list[FileRef]:
    """Of a day's full archives only the newest, which shows that the day is busy, and whether it has gone quiet."""
    groups: tuple[list[FileRef], list[FileRef]] = [], []
    for file in day:
        groups[_is_finished(file)].append(file)
    return groups[0] + sorted(groups[1], key=lambda file: file.version)[-1:]


def _is_finished(file: FileRef) -> bool:
    """Whether it is a full archive that lies within one day."""
    return file.start // DAY_MINUTES == (file.end - 1) // DAY_MINUTES and _ARCHIVES.is_full(file.rows, file.size)


def _apart(files: Iterable[FileRef], period: int) -> tuple[list[FileRef], list[FileRef]]:
    """Those that lie in one period, and the scattered ones."""
    groups: tuple[list[FileRef], list[FileRef]] = [], []
    for file in files:
        groups[is_scattered(file, period)].append(file)
    return groups


def _position_before(timeline: Timeline, minutes: int) -> int:
    """About where the log stood that many minutes ago, or 0. A replay's switch hides when its minutes closed."""
    span = timeline.span_of(timeline.exact_until - minutes) if timeline.spans else None
    return span.version if span and span.cause == "close" and span.start <= timeline.exact_until - minutes else 0


def _due(scattered: list[FileRef], overdue: int) -> list[FileRef]:
    alike = [file for file in scattered if (file.epoch, file.share) == (scattered[0].epoch, scattered[0].share)]
    due = len(scattered) >= SCATTERED_FILES or any(file.version <= overdue for file in scattered)
    return alike[:MOST_INPUTS] if due else []


def _is_staged(timeline: Timeline, file: FileRef) -> bool:
    replay = timeline.replay
    if replay is None or replay.epoch.number != file.epoch:
        return False
    return replay.governs is None or file.start < replay.governs


def _choose(day: list[FileRef], tiers: _Tiers, quiet: int) -> list[FileRef]:
    """Files to merge, or none. The day is quiet if it has had no new file since position `quiet`."""
    files = [file for file in day if not tiers.is_full(file.rows, file.size)]
    if len(files) < 2:
        return []
    by_tier = defaultdict(list)
    for file in sorted(files, key=lambda file: file.end):
        by_tier[tiers.tier_of(file)].append(file)
    for _, alike in sorted(by_tier.items()):
        chosen = tiers.fitting(alike)
        # A result that is too large to be merged again waits until it can be as large as allowed.
        final = tiers.is_full(sum(file.rows for file in chosen), sum(file.size for file in chosen))
        if len(chosen) < len(alike) or (len(chosen) >= tiers.fan and not final and not tiers.are_busy(alike)):
            return chosen
    if any(file.version > quiet for file in day):
        return []
    files = tiers.fitting(sorted(files, key=lambda file: file.rows))
    # A few stragglers are not worth copying a large file again.
    while files and files[-1].rows > max(8 * sum(file.rows for file in files[:-1]), 16 * tiers.least_rows):
        files.pop()
    return files if len(files) > 1 else []


def compact(store: FileStore, job: Job, scale: float = 1) -> Rewrite:
    """It holds only `scale` times the most rows and bytes at once, and so may merge only the first few archives."""
    if job.files[0].kind == "block":
        files, merged = [*job.files], [*_merge_rows(store, job, scale, False), *_merge_rows(store, job, scale, True)]
    else:
        files, merged = _merge_archives(store, job, scale)
    added = tuple(replace(file, share=files[0].share) for file in merged)
    return Rewrite(tuple(file.name for file in files), added)


def _next_level(files: Iterable[FileRef]) -> int:
    return max(file.level for file in files) + 1


def _merge_rows(store: FileStore, job: Job, scale: float, views: bool) -> tuple[FileRef, ...]:
    """Those of views, or else those of campaigns."""
    partition, level = partition_of_file(job.files[0].name), _next_level(job.files)
    blocks = [file for file in job.files if file.overlaps(job.start, job.end)]
    paths = store.need(blocks)
    if views and not any(space.view for path in paths for space in spaces_in(path)):
        return ()

    def pages(path: Path, file: FileRef, kind: Kind) -> Iterator[Series]:
        for space in (CAMPAIGNS, *spaces_in(path)) if kind == "counts" else (CAMPAIGNS,):
            if bool(space.view) == views:
                yield from read_pages(path, file, kind, 1, *in_space(space))

    def pieces(kind: Kind) -> Iterator[Series]:
        merged = merge_pages([pages(*each, kind) for each in zip(paths, blocks, strict=True)], COMBINE[kind], scale)
        return (part for piece in merged for part in piece.during(job.start, job.end).campaigns_first())

    def write(contents: Mapping[Kind, Iterable[Series]]) -> tuple[FileRef, ...]:
        large = sum(file.rows for file in blocks) >= MINUTE_TOTALS_ROWS and not views
        return write_block(store, partition, job.files[0].epoch, contents, level, large, only_views=views)

    if not any(is_scattered(file, BLOCK_PERIOD) for file in blocks):
        return write({kind: pieces(kind) for kind in COMBINE})
    held = {kind: list(pieces(kind)) for kind in COMBINE}
    starts = range(
        min(file.start for file in blocks) // BLOCK_PERIOD * BLOCK_PERIOD,
        max(file.end for file in blocks),
        BLOCK_PERIOD,
    )
    periods = (
        {kind: [each.during(start, start + BLOCK_PERIOD) for each in held[kind]] for kind in held} for start in starts
    )
    return tuple(file for contents in periods for file in write(contents))


def _merge_archives(store: FileStore, job: Job, scale: float) -> tuple[list[FileRef], list[FileRef]]:
    """The files that it took, and those that replace them."""
    store.need(job.files)
    retained = Selection(Minutes(job.start, job.end))
    parts = {file: retained.parts(store, [file]) for file in job.files if file.kind == "archive"}
    archives, sorts = list(parts), any(is_scattered(file, ARCHIVE_PERIOD) for file in parts)
    fitting = next(in_rewrites(parts, lambda file: parts[file], scale * (SORTED_REWRITES if sorts else 1)))
    splices = not sorts and (_have_good_groups(parts) or len(fitting) == 1 < len(archives))
    stems = {file.stem for file in (archives if splices else fitting)}
    for file in (taken := [file for file in job.files if file.stem in stems]):
        store.verify(file)
    partition, level = partition_of_file(archives[0].name), _next_level(taken)
    origin = origin_for(store, archives if splices else fitting, job.position, job.start) if job.position else None
    if splices:
        return taken, [*splice(store, partition, archives, level, origin)]
    batches = [*in_rewrites((part for file in fitting for part in parts[file]), lambda part: [part], scale)]
    merged: list[FileRef] = []
    for some in batches:
        rows, own = sum(part.group.rows for part in some), origin if len(batches) == 1 else None
        merged += rewrite_records(store, partition, map(retained.open, some), rows, job.salt, level, own)
        store.need(merged)  # The collector deletes a file that nobody has touched for ten minutes.
    return taken, merged if len(batches) == 1 else _join_pieces(store, partition, merged, level, origin)


def _join_pieces(
    store: FileStore, partition: int, pieces: list[FileRef], level: int, origin: Origin | None
) -> list[FileRef]:
    """Makes one file of each period, as an origin promises."""
    by_period, joined = defaultdict(list), list[FileRef]()
    for piece in pieces:
        if piece.kind == "archive":
            by_period[piece.start // ARCHIVE_PERIOD].append(piece)
    for _, alike in sorted(by_period.items()):
        joined += splice(store, partition, alike, level, following(origin, joined))
    for piece in pieces:
        store.path(piece.name).unlink()
    return joined


def _have_good_groups(archives: Mapping[FileRef, Sequence[ScanPart]]) -> bool:
    groups = [part.group for parts in archives.values() for part in parts]
    rows, size = sum(group.rows for group in groups), sum(group.size for group in groups)
    quiet = rows < BAND_ROWS * (max(file.end for file in archives) - min(file.start for file in archives))
    return rows >= SPLICE_ROWS * (QUIET_SPLICE_FACTOR if quiet else 1) * len(archives) or size > REWRITE_BYTES


def in_rewrites(items: Iterable[T], parts_of: Callable[[T], Sequence[ScanPart]], scale: float = 1) -> Iterator[list[T]]:
    """As many at a time as `rewrite_records` may hold, and at least one."""
    batch, rows, size = list[T](), 0, 0
    for item in items:
        own_rows, own_size = sum(p.group.rows for p in parts_of(item)), sum(p.group.size for p in parts_of(item))
        if batch and (rows + own_rows > scale * REWRITE_ROWS or size + own_size > scale * REWRITE_BYTES):
            yield batch
            batch, rows, size = [], 0, 0
        batch.append(item)
        rows, size = rows + own_rows, size + own_size
    if batch:
        yield batch


def rewrite_records(
    store: FileStore,
    partition: int,
    readings: Iterable[Reading],
    rows: int,
    salt: bytes,
    level: int,
    origin: Origin | None = None,
) -> tuple[FileRef, ...]:
    """An archive and its index for each period. It holds all the records, of which there are about `rows`."""
    packer, verdicts, versions = Packer(rows, salt), [], set()
    for reading in readings:
        versions.add(reading.part.group.definition)
        packer.add(reading.events(), reading.stored("position").to_numpy())
        verdicts.append(reading.duplicate())
    if (records := packer.finish()) is None:
        return ()
    records.duplicate[:] = np.concatenate(verdicts)
    definition = versions.pop() if len(versions) == 1 else 0
    order = sort_order(records.position)
    written = list[FileRef]()
    for _, some in group_rows(records.minute.take(order) // ARCHIVE_PERIOD):
        each, own = order.take(some), following(origin, written)
        written += write_archive(store, partition, records, each, definition, index.RICH_BITS, level, origin=own)
    return tuple(written)
