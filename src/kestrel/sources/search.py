"""Reads the events of many advertisers' minutes from one partition's log, archived or not."""

from bisect import bisect_left
from collections.abc import Callable, Iterator
from itertools import chain
from typing import Protocol, TypeVar

import numpy as np
from msgspec import msgpack

from kestrel.archive.minutes import Minutes
from kestrel.archive.scan import Part, Selection
from kestrel.counting.columns import Columns
from kestrel.errors import Damaged
from kestrel.serving import source
from kestrel.serving.files import Superseded, read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.tail import select_tail
from kestrel.sources.wire import Place
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.timeline.files import FileRef


class Search(Protocol):
    @property
    def partition(self) -> int: ...

    @property
    def places(self) -> list[Place]:
        """In ascending order."""


S = TypeVar("S", bound=Search)
T = TypeVar("T")


async def search(node: Host, request: S, job: Callable[[FileStore, S, tuple[int, ...], bytes, Located | None], T]) -> T:
    """Runs `job` in a worker, with what `events_near` needs. Expired and lost records are not found."""
    partition = await source.confirmed(node, request.partition)
    await partition.archive_stripes(partition.timeline.position)

    async def attempt() -> T:
        timeline = partition.timeline
        archived, lost = timeline.archived, {each.file.name for each in timeline.absent.values() if each.frozen}
        minutes = Minutes.of(np.array([minute for _, minute in request.places])).within(timeline.floor, END_OF_TIME)
        near = timeline.select("archive", minutes.edges[0], minutes.edges[-1]) if minutes.edges else []
        files = [file for file in near if file.name not in lost and minutes.overlaps(file.start, file.end)]
        tail = partition.tail(archived) if minutes.edges and timeline.position > archived else None
        arguments = request, minutes.edges, msgpack.encode(files), tail
        try:
            return await read_files(node, partition, "log", files, job, *arguments)
        except Damaged as error:
            if tail is not None and partition.timeline.archived > archived:
                raise Superseded("the log was archived while it was being searched; try again") from error
            raise

    async with node.workers.turn("log", ""):
        return await with_new_snapshots(attempt)


def events_near(
    store: FileStore, places: list[Place], edges: tuple[int, ...], files: bytes, tail: Located | None, after: int = 0
) -> Iterator[Columns]:
    """Those of the places, and some that their advertisers have in each other's minutes."""
    selection = Selection(Minutes(*edges), after, advertisers=sorted({name for name, _ in places}))
    parts = selection.parts(store, msgpack.decode(files, type=list[FileRef]))
    archived = (selection.open(part).events() for part in parts if _may_hold(part, places))
    return filter(len, chain(archived, select_tail(tail, selection)))


def _may_hold(part: Part, places: list[Place]) -> bool:
    group = part.group
    first = bisect_left(places, (group.lowest_advertiser, group.start))
    end = bisect_left(places, (group.highest_advertiser, group.end))
    return any(group.start <= minute < group.end for _, minute in places[first:end])
