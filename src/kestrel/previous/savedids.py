"""`POST /v1/saved-ids`: the events in many advertisers' minutes whose ids a loader would now write otherwise."""

from __future__ import annotations

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from typing import Annotated

import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Meta, Struct, json
from msgspec.structs import replace

from kestrel.archive.scan import as_mask
from kestrel.counting.columns import Columns
from kestrel.http.messages import Download, Request
from kestrel.names import partition_of
from kestrel.serving import source
from kestrel.serving.host import Host
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.sources.search import events_near, search
from kestrel.sources.wire import Place
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.topics import topic

FIELDS = ("advertiser", "type", "id", "time", "campaign", "user")
PLACES_IN_SEARCH = 1024
PAGE_EVENTS = 30_000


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
        each = searches.pop()
        found = await source.ask_leader(node, each.partition, each, FoundIds, source.AUDIT_TIMEOUT_S)
        yield found.line
        if found.following is not None:
            searches.append(replace(each, after=found.following))


async def search_ids(node: Host, request: SearchIds) -> FoundIds:
    return await search(node, request, find_ids)


def find_ids(
    store: FileStore, request: SearchIds, edges: tuple[int, ...], files: bytes, tail: Located | None
) -> FoundIds:
    """Runs in a worker."""
    page: pa.Table | None = None
    for events in events_near(store, request.places, edges, files, tail, request.after):
        if (found := _matching(events, request)) is not None:
            page = pa.concat_tables([found] if page is None else [page, found]).sort_by("position")[: PAGE_EVENTS + 1]
    if page is None:
        return FoundIds(b'{"events":[]}\n', None)
    following = page["position"][PAGE_EVENTS - 1].as_py() if len(page) > PAGE_EVENTS else None
    return FoundIds(json.encode({"events": page[:PAGE_EVENTS].select(FIELDS).to_pylist()}) + b"\n", following)


def _matching(events: Columns, request: SearchIds) -> pa.Table | None:
    ids = events.text("id").to_arrow()
    fits = pc.starts_with(ids, request.prefix) if request.prefix else pc.not_equal(ids, pc.utf8_trim_whitespace(ids))
    if not fits.true_count:
        return None
    events, asked = events.take(as_mask(fits)), set(request.places)
    table = events.to_arrow(FIELDS).append_column("position", pa.array(events.position()))
    places = zip(table["advertiser"].to_pylist(), events.minute.tolist(), strict=True)
    return table.filter([place in asked for place in places])
