"""`GET /v1/log`, a page at a time.

The first page fixes the last position and the epochs. A log prefix never changes, so the pages are one snapshot even if
archiving, compaction, new rules or a takeover comes between them.
"""

from __future__ import annotations

from collections.abc import AsyncIterator, Callable
from functools import partial

from msgspec import Struct, msgpack
from msgspec.structs import replace

from kestrel.archive.minutes import Minutes
from kestrel.counting.decode import partition_of
from kestrel.counting.epoch import Epoch
from kestrel.counting.schedule import between
from kestrel.errors import Damaged, Invalid
from kestrel.http.messages import Download, Request
from kestrel.limits import MIB
from kestrel.serving import source
from kestrel.serving.calendar import check_range
from kestrel.serving.files import Superseded, read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.windows import check_raw
from kestrel.settings import MINUTE_MS, Settings
from kestrel.slowpath.raw import log_lines, read_records
from kestrel.slowpath.verdicts import History
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.timeline.files import FileRef
from kestrel.times import parse_time
from kestrel.topics import topic

PAGE_RECORDS = 30_000
PAGE_BYTES = 8 * MIB
"""Of lines, which two nodes copy on their loops."""


@topic(0xDAC13BDD)
class ReadPage(Struct, frozen=True):
    partition: int
    advertiser: str
    start: int
    end: int
    after: int = 0
    through: int = 0
    within: tuple[int, int] | None = None
    """The range in milliseconds, if it cuts a minute."""
    schedule: list[tuple[int, Epoch]] = []


class Page(Struct, frozen=True):
    lines: bytes
    following: ReadPage | None


def install(node: Host) -> None:
    node.network.handle(ReadPage, partial(read_page, node), stoppable=True)
    if node.api is not None:
        node.api.route("GET", "/v1/log", partial(_get, node))


async def _get(node: Host, request: Request) -> Download:
    advertiser, times = request.advertiser, tuple(parse_time(request.required(name), name) for name in ("from", "to"))
    start, end = times[0] // MINUTE_MS, -(-times[1] // MINUTE_MS)
    if times[1] < times[0]:
        raise Invalid("to lies before from")
    check_range(start, end)
    partition = partition_of(advertiser, node.view.settings.partitions)
    within = (times[0], times[1]) if any(time % MINUTE_MS for time in times) else None
    return Download(
        page async for page in pages(node, ReadPage(partition, advertiser, start, end, within=within)) if page
    )


async def pages(node: Host, request: ReadPage | None) -> AsyncIterator[bytes]:
    while request is not None:
        page = await source.ask_leader(node, request.partition, request, Page, source.AUDIT_TIMEOUT_S)
        yield page.lines
        request = page.following


async def read_page(node: Host, request: ReadPage, write: Callable[..., Page] | None = None) -> Page:
    partition = await source.confirmed(node, request.partition)
    request = replace(
        request,
        through=request.through or partition.timeline.position,
        schedule=request.schedule or between(partition.timeline.schedule, request.start, request.end),
    )
    await partition.archive_stripes(request.through, request.start, request.end)

    async def attempt() -> Page:
        timeline = partition.timeline
        check_raw(timeline, request.start)
        timeline.check_whole(request.start, request.end)
        archived = timeline.archived
        files = [file for file in timeline.archives_around(request.start, request.end) if file.first <= request.through]
        tail = partition.tail(archived) if request.through > archived else None
        # Pickling months of archives would take twenty times as long.
        job = write or write_page, request, timeline.settings, msgpack.encode(files), tail
        try:
            return await read_files(node, partition, "log", files, *job)
        except Damaged as error:
            if tail is not None and partition.timeline.archived > archived:
                raise Superseded("the log was archived while it was being read; try again") from error
            raise

    async with node.workers.turn("log", request.advertiser):
        return await with_new_snapshots(attempt)


def write_page(store: FileStore, request: ReadPage, settings: Settings, files: bytes, tail: Located | None) -> Page:
    """Runs in a worker."""
    history = History(store, settings, request.advertiser, msgpack.decode(files, type=list[FileRef]), tail)
    minutes, lines = Minutes(request.start, request.end), bytearray()
    records, following = read_records(history, minutes, request.after, request.through, PAGE_RECORDS)
    first, end = request.within or (request.start * MINUTE_MS, request.end * MINUTE_MS)
    for row, (time, line) in enumerate(log_lines(history, records, request.schedule)):
        if len(lines) >= PAGE_BYTES:
            following = records["position"][row - 1].as_py()
            break
        if first <= time < end:
            lines += line
    return Page(bytes(lines), None if following is None else replace(request, after=following))
