"""A worker's reading of exact windows from blocks, for queries and for serving processes' caches.

Jobs and their results are MessagePack. Pickle would look up each class by name, and call Python for each window.
"""

from collections.abc import Sequence
from functools import lru_cache

from msgspec import json, msgpack
from msgspec.structs import replace

from kestrel.archive.query import CountsReader, TooMany
from kestrel.counting import schedule
from kestrel.counting.epoch import Epoch
from kestrel.serving import top
from kestrel.serving.messages import (
    REPLY_BYTES,
    STREAMED_ROWS,
    Range,
    Selection,
    Subject,
    selection_of,
)
from kestrel.serving.render import NOTHING, Exact
from kestrel.serving.windows import Top
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

SMALL_ROWS = 20_000
"""Some 10 ms of a worker's time."""

decode_windows = msgpack.Decoder(list[Exact]).decode
decode_outcomes = msgpack.Decoder(list[list[Exact] | None]).decode


def source_of(timeline: Timeline, blocks: list[FileRef], edges: Sequence[int]) -> bytes:
    """Where some windows are read from. Most jobs name the same source as one before, and reuse its reader."""
    return msgpack.encode((blocks, schedule.outline(timeline.schedule, edges[0], edges[-1]), [*edges]))


def read_sums(store: FileStore, source: bytes, advertiser: str, campaign: str | None) -> bytes:
    """Raises `TooMany` early if they hold over `SMALL_ROWS` counts."""
    return msgpack.encode(_windows(_reader(store, source), Selection(advertiser, campaign), SMALL_ROWS))


def read_ranges(
    store: FileStore, sources: dict[Range, bytes], ranges: list[tuple[Subject, int, int]], streamed: bool
) -> bytes:
    """Each range's windows, until the reply is full. It ends with None at a view, or at one that is too large."""
    outcomes, room = list[list[Exact] | None](), REPLY_BYTES
    for subject, start, end in ranges:
        chosen, minutes = selection_of(subject), None
        may_shorten = streamed and chosen.top is None
        if chosen.view and room > 0:
            return msgpack.encode([*outcomes, None])
        while room > 0:
            try:
                reader = _reader(store, sources[start, end], minutes)
                outcomes.append(windows := _windows(reader, chosen, STREAMED_ROWS if may_shorten else SMALL_ROWS))
                room -= sum([len(window.campaigns) for window in windows])
                break
            except TooMany:
                if not (may_shorten and (minutes := ((minutes or end - start) + 2) // 4)):
                    outcomes.append(None)
                    room = 0
    return msgpack.encode(outcomes)


@lru_cache(maxsize=16)
def _reader(store: FileStore, source: bytes, windows: int | None = None) -> CountsReader:
    blocks, epochs, edges = msgpack.decode(source, type=tuple[list[FileRef], list[tuple[int, Epoch]], list[int]])
    return CountsReader(store, blocks, epochs, edges[: windows + 1] if windows else edges)


def _windows(reader: CountsReader, chosen: Selection, most_rows: int) -> list[Exact]:
    tallies = reader.tallies(chosen.advertiser, chosen.campaign, most_rows)
    windows = [Exact(json.encode(each)) if each else NOTHING for each in tallies]
    if chosen.top is not None:
        windows = [*map(Exact, top.cut([window.campaigns for window in windows], Top(0, names=chosen.top))[0])]
    for index, (version, through) in reader.marks(chosen.advertiser).items():
        windows[index] = replace(windows[index], version=version, through=through)
    return windows
