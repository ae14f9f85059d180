"""`POST /v1/saved-ids`: the events in many advertisers' minutes whose ids a loader would now write otherwise."""

from __future__ import annotations

import asyncio
from bisect import bisect_left
from collections import defaultdict
from collections.abc import AsyncIterator
from itertools import chain
from typing import Annotated

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Meta, Struct, json, msgpack
from msgspec.structs import replace

from kestrel.archive.minutes import Minutes
from kestrel.archive.scan import Part, Selection, as_mask
from kestrel.counting.columns import Columns
from kestrel.errors import Damaged
from kestrel.http.messages import Download, Request
from kestrel.names import partition_of
from kestrel.serving import source
from kestrel.serving.files import Superseded, read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.slowpath.tail import select_tail
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.timeline.files import FileRef
from kestrel.topics import topic

FIELDS = ("advertiser", "type", "id", "time", "campaign", "user")
PLACES_IN_SEARCH = 1024
PAGE_EVENTS = 30_000

Place = tuple[str, int]
"""An advertiser and a minute."""


class Question(Struct, frozen=True, forbid_unknown_fields=True):
    minutes: dict[str, list[Annotated[int, Meta(ge=0, lt=END_OF_TIME * MINUTE_MS)]]]
    """For each advertiser, a time in each minute."""
    prefix: str = ""
    """Of the ids. Without one, they are those with spaces around them."""


@topic(0x514A55F3)
class SearchIds(Struct, frozen=True):
    partition: int
    places: list[Place]
    """In ascending order."""
    prefix: str
    after: int = 0


class FoundIds(Struct, frozen=True):
    line: bytes
    following: int | None
    """The position after which the next page begins, if there is one."""


async def question_in(request: Request) -> Question:
    return await asyncio.to_thread(request.json, Question)


async def post(node: Host, request: Request) -> Download:
    question = await question_in(request)
    return Download(_lines(node, await asyncio.to_thread(_searches, question, node.view.settings.partitions)))


def _searches(question: Question, partitions: int) -> list[SearchIds]:
    places = defaultdict[int, list[Place]](list)
    for advertiser, times in sorted(question.minutes.items()):
        own = places[partition_of(advertiser, partitions)]
        own += [(advertiser, minute) for minute in sorted({time // MINUTE_MS for time in times})]
    return [
        SearchIds(partition, own[first : first + PLACES_IN_SEARCH], question.prefix)
        for partition, own in places.items()
        for first in range(0, len(own), PLACES_IN_SEARCH)
    ]


async def _lines(node: Host, searches: list[SearchIds]) -> AsyncIterator[bytes]:
    """Also for a page without any, so that a long search is not silent."""
    while searches:
        search = searches.pop()
        found = await source.ask_leader(node, search.partition, search, FoundIds, source.AUDIT_TIMEOUT_S)
        yield found.line
        if found.following is not None:
            searches.append(replace(search, after=found.following))


async def search_ids(node: Host, request: SearchIds) -> FoundIds:
    """Records that have expired or were given up are not found."""
    partition = await source.confirmed(node, request.partition)
    await partition.archive_stripes(partition.timeline.position)

    async def attempt() -> FoundIds:
        timeline = partition.timeline
        archived, lost = timeline.archived, {each.file.name for each in timeline.absent.values() if each.frozen}
        minutes = Minutes.of(np.array([minute for _, minute in request.places])).within(timeline.floor, END_OF_TIME)
        near = timeline.select("archive", minutes.edges[0], minutes.edges[-1]) if minutes.edges else []
        files = [file for file in near if file.name not in lost and minutes.overlaps(file.start, file.end)]
        tail = partition.tail(archived) if minutes.edges and timeline.position > archived else None
        job = find_ids, request, minutes.edges, msgpack.encode(files), tail
        try:
            return await read_files(node, partition, "log", files, *job)
        except Damaged as error:
            if tail is not None and partition.timeline.archived > archived:
                raise Superseded("the log was archived while it was being searched; try again") from error
            raise

    async with node.workers.turn("log", ""):
        return await with_new_snapshots(attempt)


def find_ids(
    store: FileStore, request: SearchIds, edges: tuple[int, ...], files: bytes, tail: Located | None
) -> FoundIds:
    """Runs in a worker."""
    selection = Selection(Minutes(*edges), request.after, advertisers=sorted({name for name, _ in request.places}))
    parts = selection.parts(store, msgpack.decode(files, type=list[FileRef]))
    archived = (selection.open(part).events() for part in parts if _may_hold(part, request.places))
    page: pa.Table | None = None
    for events in filter(len, chain(archived, select_tail(tail, selection))):
        if (found := _matching(events, request)) is not None:
            page = pa.concat_tables([found] if page is None else [page, found]).sort_by("position")[: PAGE_EVENTS + 1]
    if page is None:
        return FoundIds(b'{"events":[]}\n', None)
    following = page["position"][PAGE_EVENTS - 1].as_py() if len(page) > PAGE_EVENTS else None
    return FoundIds(json.encode({"events": page[:PAGE_EVENTS].select(FIELDS).to_pylist()}) + b"\n", following)


def _may_hold(part: Part, places: list[Place]) -> bool:
    group = part.group
    first = bisect_left(places, (group.lowest_advertiser, group.start))
    end = bisect_left(places, (group.highest_advertiser, group.end))
    return any(group.start <= minute < group.end for _, minute in places[first:end])


def _matching(events: Columns, request: SearchIds) -> pa.Table | None:
    ids = events.text("id").to_arrow()
    fits = pc.starts_with(ids, request.prefix) if request.prefix else pc.not_equal(ids, pc.utf8_trim_whitespace(ids))
    if not fits.true_count:
        return None
    events, asked = events.take(as_mask(fits)), set(request.places)
    table = events.to_arrow(FIELDS).append_column("position", pa.array(events.position()))
    places = zip(table["advertiser"].to_pylist(), events.minute.tolist(), strict=True)
    return table.filter([place in asked for place in places])
