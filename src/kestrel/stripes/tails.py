"""The ids that earlier logs have not archived yet. Any replica of such a log divides them for the new stripes.

The home cuts all tails at the same few positions. So a piece is decoded once, however many stripes need it.
"""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise

from msgspec import Struct

from kestrel.archive.keys import Gap, divide_events
from kestrel.counting.columns import Columns
from kestrel.counting.shares import Share, overlap
from kestrel.errors import Unavailable
from kestrel.limits import MIB
from kestrel.log.entry import Entry
from kestrel.partition.home import Home
from kestrel.partition.shard import Shard
from kestrel.settings import Settings
from kestrel.slowpath.step import SLICE_BYTES
from kestrel.slowpath.tail import gather
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located, read_located
from kestrel.timeline.stripes import Era

PIECE_BYTES = 16 * MIB
"""The last pieces are each divided in one turn of a loop."""


class Tail(Struct, frozen=True):
    """The committed positions (after, through] of a log."""

    log: int
    after: int
    through: int


class Piece(Struct, frozen=True):
    """What the logs saved between two cuts."""

    through: int
    """A position of the home."""
    tails: list[Tail]
    gaps: list[Gap]
    """The same events, as the archive will have them."""


class TailDivision(Struct, frozen=True):
    tail: Tail
    settings: Settings
    closed_until: int
    shares: int


def cut(home: Home, end: int) -> None:
    """Adds cuts up to that position."""
    state, resizing = home.state, home.resizing
    cuts = resizing.cuts = [each for each in resizing.cuts if each > state.timeline.archived]
    while (last := cuts[-1] if cuts else state.timeline.archived) < end:
        cuts.append(state.stretch_end(last, end, PIECE_BYTES).position)
        resizing.cut_at = home.node.now().monotonic


def pieces(home: Home, share: Share, after: int, end: int) -> list[Piece]:
    """Those that hold the share's unarchived impressions at the positions (after, end]."""
    timeline, found = home.timeline, list[Piece]()
    for era in *timeline.spread.retiring, timeline.spread.present:
        low, high = max(after, timeline.archived, era.opened), min(end, era.until)
        if low < high:
            edges = [low, *(each for each in home.resizing.cuts if low < each < high), high]
            found += _of_stripes(home, era, share, edges) if era.stripes else _of_home(home, edges)
    return found


def _of_home(home: Home, edges: Sequence[int]) -> Iterator[Piece]:
    for after, through in pairwise(edges):
        last = home.state.last_events_by(through)
        yield Piece(through, [Tail(home.number, after, last)] if after < last else [], [Gap(None, after, through)])


def _of_stripes(home: Home, era: Era, share: Share, edges: Sequence[int]) -> Iterator[Piece]:
    rounds, count = home.timeline.spread.rounds_of(era), len(era.stripes)
    indexes = [index for index in range(count) if overlap((index, count), share)]
    for after, through in pairwise(edges):
        low, high = (bisect_right(rounds, edge, key=lambda each: each.position) for edge in (after, through))
        piece = Piece(through, [], [Gap(None, after, through)])
        for index in indexes:
            piece.gaps.append(Gap((index, count), after, through))
            if ends := [each.stretches[index][0] for each in rounds[low:high] if each.stretches[index][1]]:
                start = rounds[low - 1].stretches[index][0] if low else era.stripes[index].archived
                piece.tails.append(Tail(era.stripes[index].number, start, ends[-1]))
        yield piece


def bounds(partition: Shard, tail: Tail) -> tuple[int, int]:
    """Where the tail's entries begin and end on this replica. Those that an operator has given up are left out."""
    lost, is_behind = partition.timeline.lost, partition.timeline.position < partition.replica.route.start
    after, through = (next((low for low, high in lost if low < end < high), end) for end in (tail.after, tail.through))
    if is_behind or after < partition.log.base or partition.replica.commit < through:
        raise Unavailable(f"{partition.node.name} does not hold positions {after + 1}-{through} of log {tail.log}")
    return after, through


def divide_located(_: FileStore, job: TailDivision, entries: Located) -> list[bytes]:
    """A worker's job."""
    return divide_tail(job, read_located(entries))


def divide_tail(job: TailDivision, entries: Iterable[Entry]) -> list[bytes]:
    """For each share, the keys of its events. A home's clicks are among them, and do no harm."""
    with_events, slices = (entry for entry in entries if entry.events), []
    while some := gather(with_events, SLICE_BYTES):
        events = Columns.from_rows([entry.payload for entry in some])
        slices.append(divide_events(events, job.settings, job.shares, job.closed_until))
    return [b"".join(each[share] for each in slices) for share in range(job.shares)]
