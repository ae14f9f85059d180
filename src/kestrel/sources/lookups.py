"""What a loader asks of an advertiser's own partition, before it takes a row."""

import numpy as np
import pyarrow.compute as pc
from msgspec import Struct

from kestrel import levels
from kestrel.archive.scan import as_mask
from kestrel.serving import source as serving
from kestrel.serving.host import Host
from kestrel.sources.keys import keys_of
from kestrel.sources.search import events_near, search
from kestrel.sources.wire import KEY, Barred, Matches, Place
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.topics import topic


@levels.since(6)
@topic(0x7C3E91D4)
class ReadBarred(Struct, frozen=True):
    partition: int


@levels.since(6)
@topic(0x2AF6B058)
class FindMatches(Struct, frozen=True):
    """As `wire.Lookup`."""

    partition: int
    places: list[Place]
    keys: bytes
    salt: str


async def read_barred(node: Host, request: ReadBarred) -> Barred:
    timeline = (await serving.confirmed(node, request.partition)).timeline
    lost = [(start, min(end, timeline.closed_until)) for start, end in timeline.frozen()]
    return Barred(0 if timeline.has_first_floor else timeline.floor, lost)


async def find_matches(node: Host, request: FindMatches) -> Matches:
    return await search(node, request, count_matches)


def count_matches(
    store: FileStore, request: FindMatches, edges: tuple[int, ...], files: bytes, tail: Located | None
) -> Matches:
    """Runs in a worker."""
    asked, found = np.frombuffer(request.keys, KEY), [np.zeros(0, KEY)]
    wanted = np.unique(asked["content"])
    made_id = "^[0-9a-f]{32}-[0-9]+" + (f"-{request.salt}$" if request.salt else "(-[0-9a-f]{16})?$")
    for events in events_near(store, request.places, edges, files, tail):
        if (is_made := pc.match_substring_regex(events.text("id").to_arrow(), made_id)).true_count:
            keys = keys_of(events.take(as_mask(is_made)))
            found.append(keys[wanted.take(wanted.searchsorted(keys["content"]), mode="clip") == keys["content"]])
    logged = np.concatenate(found)
    contents = np.sort(logged["content"][np.unique(logged["event"], return_index=True)[1]])
    counts = contents.searchsorted(asked["content"], "right") - contents.searchsorted(asked["content"])
    return Matches(np.isin(asked["event"], logged["event"]).tobytes(), counts.astype("<u4").tobytes(), len(found) > 1)
