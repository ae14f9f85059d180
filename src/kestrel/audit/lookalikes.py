"""`POST /v1/lookalikes`: which of an import's marks belong to events that the cluster counts."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator

import numpy as np
from msgspec import Struct, json

from kestrel.audit.marks import MARK, Mark, Marks
from kestrel.audit.rawlog import ReadPage, pages
from kestrel.errors import Invalid
from kestrel.http.messages import Download, Request
from kestrel.names import partition_of
from kestrel.serving.calendar import check_range
from kestrel.serving.host import Host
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
