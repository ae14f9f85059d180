"""`POST /v1/lookalikes`: which of an import's marks belong to events that the cluster counts."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct, json, msgpack
from msgspec.structs import replace

from kestrel.archive.minutes import Minutes
from kestrel.audit import rawlog
from kestrel.audit.rawlog import PAGE_RECORDS, Page, ReadPage, pages
from kestrel.errors import Invalid
from kestrel.http.messages import Download, Request
from kestrel.names import partition_of
from kestrel.previous.marks import MARK, Mark, Marks, marks_of, with_made_ids
from kestrel.serving.calendar import check_range
from kestrel.serving.host import Host
from kestrel.settings import Settings
from kestrel.slowpath.raw import read_records
from kestrel.slowpath.verdicts import History
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.timeline.files import FileRef
from kestrel.times import parse_minute


class Question(Struct, frozen=True, forbid_unknown_fields=True, rename={"start": "from", "end": "to"}):
    advertiser: str
    start: str | int
    end: str | int
    marks: bytes


async def post(node: Host, request: Request) -> Download:
    question = await asyncio.to_thread(request.json, Question)
    start, end = parse_minute(question.start, "from"), parse_minute(question.end, "to")
    check_range(start, end)
    if not question.marks or len(question.marks) % MARK.itemsize:
        raise Invalid(f"marks must hold one or more numbers of {MARK.itemsize} bytes")
    asked = await asyncio.to_thread(np.sort, np.frombuffer(question.marks, MARK))
    partition = partition_of(question.advertiser, node.view.settings.partitions)
    return Download(_lines(node, ReadPage(partition, question.advertiser, start, end, as_marks=True), asked))


async def _lines(node: Host, request: ReadPage, asked: Marks) -> AsyncIterator[bytes]:
    """Also for a page without any, so that a long search is not silent."""
    async for page in pages(node, request):
        yield await asyncio.to_thread(_line, page, asked)


def _line(page: bytes, asked: Marks) -> bytes:
    marks = np.frombuffer(page, MARK).reshape(-1, len(Mark))
    shown = asked.take(np.searchsorted(asked, marks), mode="clip") == marks
    found = shown.any(axis=1)
    shown[:, Mark.ID] = True
    return json.encode({"marks": (marks * shown)[found].tobytes()}) + b"\n"


async def read_page(node: Host, request: ReadPage) -> Page:
    if not request.as_marks:
        return await rawlog.read_page(node, request)
    request = replace(request, start=max(request.start, node.leading(request.partition).timeline.floor))
    return await rawlog.read_page(node, request, write_marks) if request.start < request.end else Page(b"", None)


def write_marks(store: FileStore, request: ReadPage, settings: Settings, files: bytes, tail: Located | None) -> Page:
    """Of the events that have made ids and are not duplicates. Runs in a worker."""
    history = History(store, settings, request.advertiser, msgpack.decode(files, type=list[FileRef]), tail)
    minutes = Minutes(request.start, request.end)
    records, following = read_records(history, minutes, request.after, request.through, PAGE_RECORDS)
    if len(made := with_made_ids(records).combine_chunks()):
        made = made.filter(pc.not_equal(history.judge(made, request.schedule)[0].cast(pa.string()), "duplicate"))
    return Page(marks_of(made).tobytes(), None if following is None else replace(request, after=following))
