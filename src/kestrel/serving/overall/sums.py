"""Adds up one partition's windows, from blocks and provisional counts. A block never changes, so its sums are kept."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from operator import attrgetter
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct

from kestrel import limits
from kestrel.archive.block import campaign_spaces, read_overall, read_totals
from kestrel.archive.overall import ByMinute, Overall
from kestrel.archive.recent import Recent
from kestrel.archive.series import Integers, in_space, key_range
from kestrel.counting.figures import Tally, tallies_of
from kestrel.counting.schedule import partly_summed
from kestrel.counting.spaces import CAMPAIGNS, COUNT_NAMES, Space
from kestrel.errors import Invalid
from kestrel.serving.overall.messages import Names, Share
from kestrel.serving.render import Label
from kestrel.serving.runs import shared_labels
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef, visible
from kestrel.timeline.timeline import Timeline

FEW_NAMES = 24
"""More than so many advertisers are found by reading all, and not by seeking each."""

Sums = Mapping[Space, Integers]
"""With the shape (windows, names + 1, 4). After the listed advertisers comes everyone's total."""
_Rows = dict[Space, tuple[Integers, Integers, Integers]]
"""Windows, places among the names, and four measures for each."""

_overall = Recent[Overall](32 * limits.MIB)
_listed = Recent[_Rows](32 * limits.MIB)


class Capture(Struct, frozen=True):
    """What the job needs of the moving timeline and fold."""

    timeline: Timeline
    """An `outline`."""
    blocks: list[FileRef]
    live: dict[int, dict[Space, Integers]]
    """As `Tallies.totals` gives them."""
    edges: list[int]
    rollup: bool
    names: Names
    since: int = -1
    """Exact windows whose version is not above this are left out."""


def add_up(store: FileStore, captured: Capture) -> bytes:
    """For `Totals.packed`."""
    timeline, names, edges = captured.timeline, captured.names, np.array(captured.edges, np.int64)
    start, end = captured.edges[0], min(captured.edges[-1], timeline.exact_until)
    shown = visible(captured.blocks, timeline.schedule, start, end) if start < end else []
    parts = [
        (path, block, max(low, block.start), min(high, block.end))
        for (block, (low, high)), path in zip(shown, store.need(block for block, _ in shown), strict=True)
    ]
    labels = shared_labels(timeline, captured.edges, captured.rollup)
    versions = np.array([label.version for label in labels], np.int64)
    sums: dict[Space, Integers] = {}

    def sums_of(space: Space) -> Integers:
        if space not in sums:
            sums[space] = np.zeros((len(labels), len(names) + 1, len(COUNT_NAMES)), np.int64)
        return sums[space]

    for path, block, low, high in parts:
        overall = _overall_of(path, block)
        if overall.versions:
            windows, values = _by_window(overall.versions, edges, low, high)
            np.maximum.at(versions, windows, values[:, 0])
        for space, counts in overall.counts.items():
            np.add.at(sums_of(space)[:, -1], *_by_window(counts, edges, low, high))
    is_wanted = (versions > captured.since) | (edges[1:] > timeline.exact_until)
    for path, block, low, high in parts if names else ():
        first, last = int(edges.searchsorted(low, "right")) - 1, int(edges.searchsorted(high))
        if is_wanted[first:last].any():
            for space, (windows, places, values) in _rows_of(
                path, block, edges[first : last + 1].clip(low, high), names
            ):
                np.add.at(sums_of(space), (windows + first, places), values)
    for minute, spaces in captured.live.items():
        for space, rows in spaces.items():
            sums_of(space)[edges.searchsorted(minute, "right") - 1] += rows

    wanted = np.flatnonzero(is_wanted).tolist()
    summed = partly_summed(timeline.schedule, captured.edges) if captured.rollup else {}
    return packed_shares(
        edges.take(wanted).tolist(),
        [labels[at] for at in wanted],
        versions.take(wanted).tolist(),
        {space: each.take(wanted, axis=0) for space, each in sums.items()},
        names,
        [summed.get(at) for at in wanted],
    )


def packed_shares(
    starts: Sequence[int],
    labels: Sequence[Label],
    versions: Sequence[int],
    sums: Sums,
    names: Names,
    summed: Sequence[set[str] | None],
) -> bytes:
    """The labels' own times are ignored. `summed` has the types that only some of each window's minutes sum."""
    rows = {space: np.concatenate([each[:, :-1], _rest_of(each)], axis=1) for space, each in sums.items()}
    is_used = np.zeros((len(labels), width := len(names) + 1), np.bool_)
    is_used[:, -1] = True
    for each in rows.values():
        is_used |= each.any(axis=2)
    cells = np.flatnonzero(is_used).tolist()
    rows.setdefault(CAMPAIGNS, np.zeros((*is_used.shape, len(COUNT_NAMES)), np.int64))
    tallies = tallies_of({space: dict(zip(cells, each[is_used].tolist(), strict=True)) for space, each in rows.items()})
    if any(summed):
        tallies = {
            cell: each.summing(types) if (types := summed[cell // width]) else each for cell, each in tallies.items()
        }
    others = [*map(tallies.pop, range(width - 1, width * len(labels), width))]
    listed = defaultdict[int, dict[str, Tally]](dict)
    for cell, tally in tallies.items():
        listed[cell // width][names[cell % width]] = tally
    texts, size = [b""] * len(labels), 0
    for index, own in listed.items():
        texts[index] = msgspec.json.encode(own)[1:-1]
        if (size := size + len(texts[index])) > limits.NETWORK_PART_BYTES:
            raise Invalid(
                f"one partition's advertisers would take over {limits.NETWORK_PART_BYTES // limits.MIB} MiB; "
                "ask for a smaller top, a shorter range or a longer step"
            )
    exact, epochs = [each.kind == "exact" for each in labels], [each.epochs or (each.epoch,) for each in labels]
    closed, incomplete = (map(attrgetter(name), labels) for name in ("closed", "incomplete"))
    return msgspec.msgpack.encode([*map(Share, starts, exact, closed, versions, epochs, incomplete, texts, others)])


def _rest_of(sums: Integers) -> Integers:
    return np.asarray(sums[:, -1:] - sums[:, :-1].sum(axis=1, keepdims=True))


def _by_window(rows: ByMinute, edges: Integers, start: int, end: int) -> tuple[Integers, Integers]:
    """The window and the values of each row in the minutes [start, end)."""
    own = slice(*rows.minutes.searchsorted((start, end)))
    return edges.searchsorted(rows.minutes[own], "right") - 1, rows.values[:, own].T


def _overall_of(path: Path, block: FileRef) -> Overall:
    if (overall := _overall.get(key := (path, block.version))) is None:
        overall = read_overall(path, block)
        _overall.put(key, overall, overall.size)
    return overall


def _rows_of(
    path: Path, block: FileRef, edges: Integers, names: Names
) -> Iterator[tuple[Space, tuple[Integers, Integers, Integers]]]:
    if (rows := _listed.get(key := (path, edges.tobytes(), names))) is None:
        rows = {space: found for space in campaign_spaces(path) if (found := _read(path, block, edges, names, space))}
        size = sum(column.nbytes for each in rows.values() for column in each)
        _listed.put(key, rows, size + edges.nbytes + sum(map(len, names)) + 60 * len(names))
    return iter(rows.items())


def _read(
    path: Path, block: FileRef, edges: Integers, names: Names, space: Space
) -> tuple[Integers, Integers, Integers] | None:
    ranges = [key_range(name, None, space) for name in names]
    places = {low: at for at, (low, _) in enumerate(ranges)}
    is_whole = len(edges) == 2 and edges[0] <= block.start and block.end <= edges[1]
    found = []
    for keys in [in_space(space)] if is_whole or len(names) > FEW_NAMES else ranges:
        for piece in read_totals(path, block, edges, keys):
            place = np.array([places.get(key, -1) for key in piece.keys]).take(piece.key)
            own = np.flatnonzero(place >= 0)
            found.append((piece.minute.take(own), place.take(own), piece.values.T.take(own, axis=0)))
    if not found:
        return None
    windows, listed, values = map(np.concatenate, zip(*found, strict=True))
    return windows, listed, values
