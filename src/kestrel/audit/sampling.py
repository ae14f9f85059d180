"""A recount by the native kernels, with a sample of its windows counted again in plain Python."""

import random
import re
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np

from kestrel.archive.block import read_pages
from kestrel.archive.plain import Sample, recount_plainly
from kestrel.archive.series import ALL_KEYS, Integers, Series, in_space, key_range, split_key
from kestrel.counting.definition import COUNT_NAMES
from kestrel.counting.epoch import Epoch
from kestrel.counting.figures import Tally, rows_of
from kestrel.counting.reference import Window
from kestrel.counting.spaces import CAMPAIGNS, Space
from kestrel.settings import Settings
from kestrel.slowpath.raw import recount
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

SAMPLE_EVENTS = 2000
"""The size that each sample aims for. A recount of up to eight times as many events is checked whole."""
JOINED_EVENTS = 64_000
"""Neighbouring stretches that are checked whole are read together, up to this many events."""
EVENTS_FOR_A_SAMPLE = 20_000_000
"""Once an audit has a sample of each kind, it takes another for about this many events."""
WINDOW_EVENTS = 250_000
"""A campaign's minute can't be divided, and one with more events than this is too large for Python's objects."""
SCANNED_RECORDS = 500_000
"""A sample spans no more minutes than hold this many records of all advertisers, or else one."""


_LONGER = {r"\b": r"\u0008", r"\t": r"\u0009", r"\n": r"\u000a", r"\f": r"\u000c", r"\r": r"\u000d"}

Coverage = frozenset[tuple[int, str]]
"""The epochs and kinds of window that an audit has samples of."""


class Recount(NamedTuple):
    counts: Series
    """The sampled windows have the plain recount's numbers."""
    sampled: int
    """How many events the plain recount counted."""
    covered: Coverage


def checked_recount(
    store: FileStore,
    settings: Settings,
    files: Sequence[FileRef],
    advertiser: str | None,
    start: int,
    end: int,
    epoch: Epoch,
    through: int,
    covered: Coverage = frozenset(),
    cuts: Sequence[int] = (),
) -> Recount:
    """The blocks among the files say which windows were amended.

    `cuts` are ascending minutes. Each stretch between them gets the samples that a recount of its own would.
    """
    rows = recount(store, settings, files, advertiser, start, end, epoch, through)
    counts = _events_of_campaigns(rows)
    wholes, samples, kinds = list[Sample](), set[Sample](), set[str]()
    for minutes in pairwise([start, *(cut for cut in cuts if start < cut < end), end]):
        near = [file for file in files if file.overlaps(*settings.dedup_reach(*minutes))] if cuts else files
        chosen = _choose(store, near, counts.during(*minutes), Sample(*minutes, advertiser), epoch, covered)
        if "all" in chosen:
            wholes.append(chosen.pop("all"))
        samples.update(chosen.values())
        kinds.update(chosen)
    sampled: dict[Window, int] = {}
    for sample in *_joined(wholes, counts), *samples:
        for view, figures in recount_plainly(store, files, settings.dedup_minutes, sample, epoch, through).items():
            plain = {
                _respelt(window) if view else window: msgspec.convert(each, Tally) for window, each in figures.items()
            }
            if not view:
                sampled |= {window: each.events for window, each in plain.items()}
            spaces = sorted({Space(view), *(space for space in rows.spaces() if space.view == view)}, key=in_space)
            inside = np.concatenate([_rows(rows, sample, space) for space in spaces])
            if plain != rows.take(inside).tallies(view):
                # Arrow trusts page headers and statistics, which have no checksum.
                for file in files:
                    if file.kind == "archive" and file.first <= through and file.overlaps(sample.start, sample.end):
                        store.verify(file)
                rows = Series.merge([rows.take(np.delete(np.arange(len(rows)), inside)), _series(plain, view)], np.add)
    return Recount(rows, sum(sampled.values()), frozenset((epoch.number, kind) for kind in kinds))


def _choose(
    store: FileStore, files: Sequence[FileRef], counts: Series, whole: Sample, epoch: Epoch, covered: Coverage
) -> dict[str, Sample]:
    """Samples by their kind."""
    widest, events = _widest(files), int(counts.values.sum())
    if events <= 8 * SAMPLE_EVENTS and whole.end - whole.start <= widest:
        return {"all": whole}
    seeds = {
        "any": _any_window(counts, range(len(counts))),
        "invalid clicks": _any_window(counts, counts.values[-1].nonzero()[0]),  # The cap may have decided these.
        "amended": _amended(store, files, whole, epoch),
    }
    return {
        kind: sample
        for kind, windows in seeds.items()
        if (epoch.number, kind) not in covered or random.random() < events / EVENTS_FOR_A_SAMPLE
        for window in windows
        for sample in _around(counts, whole, *window, widest // 2)
    }


def _joined(wholes: Sequence[Sample], counts: Series) -> list[Sample]:
    joined = list(wholes[:1])
    for sample in wholes[1:]:
        last = joined[-1]
        if last.end == sample.start and counts.during(last.start, sample.end).values.sum() <= JOINED_EVENTS:
            joined[-1] = last._replace(end=sample.end)
        else:
            joined.append(sample)
    return joined


def _events_of_campaigns(rows: Series) -> Series:
    """The basic counts, with the events of added types among the impressions. It says how large a sample would be."""
    parts = [
        replace(own, values=own.values * (np.arange(len(COUNT_NAMES)) < space.event_measures)[:, None])
        for space in rows.spaces()
        if space.type and not space.view
        for _, own in rows.within(in_space(space)).by_space()
    ]
    return Series.merge([rows.within(ALL_KEYS), *parts], np.add) if parts else rows.within(ALL_KEYS)


def _rows(counts: Series, sample: Sample, space: Space = CAMPAIGNS) -> Integers:
    keys = ALL_KEYS if sample.advertiser is None else key_range(sample.advertiser, sample.campaign)
    begin, end = counts.key.searchsorted([bisect_left(counts.keys, key) for key in in_space(space, keys)]).tolist()
    minute = counts.minute[begin:end]
    return int(begin) + ((minute >= sample.start) & (minute < sample.end)).nonzero()[0]


def _respelt(window: Window) -> Window:
    """JSON has two ways to write some control characters in a view's key, and rows use the longer."""
    return window[0], re.sub(r"\\.", lambda escape: _LONGER.get(escape[0], escape[0]), window[1]), window[2]


def _series(plain: dict[Window, Tally], view: str) -> Series:
    rows = [
        (key_range(advertiser, name, space)[0], minute, measures)
        for (advertiser, name, minute), tally in plain.items()
        for space, measures in rows_of(tally, view)
    ]
    minutes, values = (np.array([row[at] for row in rows], np.int64) for at in (1, 2))
    return Series([row[0] for row in rows], np.arange(len(rows)), minutes, values.reshape(-1, len(COUNT_NAMES)).T)


def _any_window(series: Series, rows: Integers | range) -> Iterator[tuple[str, int]]:
    """The advertiser and minute of one of the rows, if there are any."""
    if len(rows):
        row = rows[random.randrange(len(rows))]
        yield split_key(series.keys[series.key[row]])[0], int(series.minute[row])


def _widest(files: Sequence[FileRef]) -> int:
    archives = [file for file in files if file.kind == "archive"]
    minutes = max((file.end for file in archives), default=1) - min((file.start for file in archives), default=0)
    return max(1, SCANNED_RECORDS * minutes // max(1, sum(file.rows for file in archives)))


def _amended(store: FileStore, files: Sequence[FileRef], whole: Sample, epoch: Epoch) -> Iterator[tuple[str, int]]:
    """The advertiser and minute of one amended window, if there is any."""
    blocks = [f for f in files if f.kind == "block" and f.epoch == epoch.layer and f.overlaps(whole.start, whole.end)]
    keys = () if whole.advertiser is None else key_range(whole.advertiser)
    for block in random.sample(blocks, len(blocks)):
        pages = (
            page.during(whole.start, whole.end) for page in read_pages(store.need([block])[0], block, "marks", 1, *keys)
        )
        if found := [*filter(len, pages)]:
            marks = random.choice(found)
            yield from _any_window(marks, range(len(marks)))
            return


def _around(counts: Series, whole: Sample, advertiser: str, minute: int, reach: int) -> Iterator[Sample]:
    """Narrows to fewer minutes, and then to a campaign, until it is small. One advertiser lies in few row groups."""
    for each in (reach >> shift for shift in range(reach.bit_length() + 1)):
        sample = Sample(max(whole.start, minute - each), min(whole.end, minute + each + 1), advertiser)
        counts = counts.take(_rows(counts, sample))
        if counts.values.sum() <= SAMPLE_EVENTS:
            yield sample
            return
    if small := counts.key[counts.values.sum(axis=0) <= WINDOW_EVENTS].tolist():
        yield Sample(minute, minute + 1, *split_key(counts.keys[random.choice(small)]))
