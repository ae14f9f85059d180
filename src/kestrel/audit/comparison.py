"""Compares the exact counts that are served with a recount of the raw records."""

import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import count

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct, json, structs

from kestrel.archive.block import Kind
from kestrel.archive.minutes import Minutes
from kestrel.archive.query import visible_rows
from kestrel.archive.scan import Selection
from kestrel.archive.series import SEPARATOR, Integers, Series, key_range, run_starts, split_key
from kestrel.archive.tally import side_by_side
from kestrel.audit.sampling import Coverage, checked_recount
from kestrel.counting.definition import COUNT_NAMES
from kestrel.counting.figures import tallies_of
from kestrel.counting.schedule import epoch_ranges
from kestrel.counting.spaces import split_space
from kestrel.serving.render import Tally
from kestrel.serving.windows import outline, visible_blocks
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

LISTED_DIFFERENCES = 100
_WEIGHED_ROWS = 2**14
"""At once, so that they stay in the processor's cache."""


class Difference(Struct, frozen=True):
    advertiser: str
    campaign: str
    minute: int
    epoch: int
    served: Tally
    recounted: Tally
    view: str = ""
    """If set, `campaign` is a key of that view, as JSON."""

    @property
    def row(self) -> dict[str, object]:
        """How an answer names it."""
        if not self.view:
            return {"campaign": self.campaign}
        return {"campaign": None, "view": self.view, "key": json.decode(self.campaign or "null")}


class Findings(Struct):
    rows: int = 0
    events: int = 0
    different: int = 0
    differences: list[Difference] = []
    sampled: int = 0
    """How many of the events were also counted in plain Python."""
    covered: Coverage = frozenset()

    def add(self, other: "Findings") -> None:
        self.rows += other.rows
        self.events += other.events
        self.sampled += other.sampled
        self.covered |= other.covered
        self.different += other.different
        self.differences = [*self.differences, *other.differences][:LISTED_DIFFERENCES]


class Evidence(Struct, frozen=True):
    """One snapshot of the exact minutes [start, end), with whole epochs in the timeline's schedule."""

    timeline: Timeline
    blocks: list[FileRef]
    archives: list[FileRef]
    advertiser: str | None
    start: int
    end: int

    @classmethod
    def of(cls, timeline: Timeline, advertiser: str | None, start: int, end: int) -> "Evidence":
        copy = structs.replace(outline(timeline, start, end), schedule=list(timeline.schedule))
        return cls(
            copy,
            visible_blocks(timeline, start, end, views=True),
            timeline.archives_around(start, end),
            advertiser,
            start,
            end,
        )

    @property
    def files(self) -> list[FileRef]:
        return [*self.blocks, *self.archives]


def compare(store: FileStore, evidence: Evidence, covered: Coverage = frozenset()) -> Findings:
    """An exact minute must equal a recount of everything archived, and also one that stops at its own `through`.

    The second follows from the first unless a counted record lies beyond `through`, so it is run only where one does.
    """
    timeline = evidence.timeline
    findings = _compare(store, evidence, timeline.archived, covered)
    if not findings.different:
        for advertiser, minute, through in _overtaken(store, evidence):
            one = Evidence(timeline, evidence.blocks, evidence.archives, advertiser, minute, minute + 1)
            found = _compare(store, one, through, covered)
            findings.add(Findings(different=found.different, differences=found.differences))
    return findings


def _served(store: FileStore, evidence: Evidence, kind: Kind) -> Iterator[Series]:
    minutes = evidence.start, evidence.end
    return visible_rows(store, evidence.blocks, evidence.timeline.schedule, kind, *minutes, evidence.advertiser)


def _compare(store: FileStore, evidence: Evidence, through: int, covered: Coverage) -> Findings:
    timeline, scope = evidence.timeline, (evidence.files, evidence.advertiser)
    recounts = [
        checked_recount(store, timeline.settings, *scope, start, end, epoch, through, covered)
        for start, end, epoch in epoch_ranges(timeline.schedule, evidence.start, evidence.end)
    ]
    findings = Findings()
    for counts, sampled, kinds in recounts:
        findings.add(Findings(len(counts), counts.events(), sampled=sampled, covered=kinds))
    recounted = [each.counts for each in recounts]
    if _same_sums(recounted, _served(store, evidence, "counts")):
        return findings
    sides = side_by_side(_served(store, evidence, "counts"), recounted)
    wrong = sides[0].take((sides[0].values != sides[1].values).any(axis=0).nonzero()[0])
    names = [(space.view, *split_key(key)) for space, key in map(split_space, wrong.keys)]
    places = dict.fromkeys(zip(map(names.__getitem__, wrong.key.tolist()), wrong.minute.tolist(), strict=True))
    differences, alike = list[Difference](), 0
    for (view, advertiser, name), minute in places:
        if len(differences) == LISTED_DIFFERENCES:
            break
        served, counted = (_tally(side, view, advertiser, name, minute) for side in sides)
        if served == counted:  # One sum can be cut into limbs in several ways.
            alike += 1
        else:
            differences.append(
                Difference(advertiser, name, minute, timeline.epoch_of(minute).number, served, counted, view)
            )
    return structs.replace(findings, rows=len(sides[0]), different=len(places) - alike, differences=differences)


def _tally(rows: Series, view: str, advertiser: str, name: str, minute: int) -> Tally:
    own = {space: rows.within(key_range(advertiser, name, space)) for space in rows.spaces() if space.view == view}
    measures = {
        space: {name: each.during(minute, minute + 1).values.sum(axis=1).tolist()} for space, each in own.items()
    }
    return tallies_of(measures)[name]


def _same_sums(first: Iterable[Series], second: Iterable[Series]) -> bool:
    """Compares without sorting: each count is weighted by a hash of its place, and all are added up modulo 2**64.

    The hash is salted afresh, so counts that differ pass about once in 2**50 calls.
    """
    salt, *factors = np.frombuffer(os.urandom(8 * (1 + len(COUNT_NAMES))), np.uint64) | np.uint64(1)

    def weighted(part: Series) -> int:
        keys, total = np.fromiter(map(hash, part.keys), np.int64), np.zeros(len(COUNT_NAMES), np.uint64)
        for start in range(0, len(part), _WEIGHED_ROWS):
            rows = slice(start, start + _WEIGHED_ROWS)
            weight = (keys.take(part.key[rows]) + part.minute[rows]).view(np.uint64)
            for _ in range(2):
                weight *= salt
                weight ^= weight >> np.uint64(32)
            total += np.einsum("cr,r", part.values[:, rows].astype(np.int64, copy=False).view(np.uint64), weight)
        return int(total @ np.array(factors))

    return (sum(map(weighted, first)) - sum(map(weighted, second))) % 2**64 == 0


class _Amendments:
    """The highest `through` of each amended window."""

    def __init__(self, marks: Iterable[Series], start: int, end: int) -> None:
        """The marks lie in the minutes [start, end)."""
        self._numbers: defaultdict[bytes, int] = defaultdict(count().__next__)
        self._start, self._minutes = start, end - start
        windows, throughs = [np.array([2**62])], [np.zeros(1, np.int64)]
        for page in marks:
            numbers = np.fromiter(map(self._numbers.__getitem__, page.keys), np.int64, len(page.keys))
            windows.append(self._window(numbers, page.key, page.minute))
            throughs.append(page.values[1])
        order = (joined := np.concatenate(windows)).argsort(kind="stable")
        self._windows, self._throughs = joined.take(order), np.concatenate(throughs).take(order)
        if len(starts := run_starts(self._windows)) < len(order):
            highest = self._throughs.take(starts)
            again = (self._windows[1:] == self._windows[:-1]).nonzero()[0] + 1
            np.maximum.at(highest, again - 1 - np.arange(len(again)), self._throughs.take(again))
            self._windows, self._throughs = self._windows.take(starts), highest
        self._places = self._windows.astype(np.float64), np.arange(len(self._windows), dtype=np.float64)

    def through(self, advertisers: pa.DictionaryArray, minutes: Integers) -> Integers:
        """0 where the window was never amended."""
        names = advertisers.dictionary.cast(pa.binary()).to_pylist()
        numbers = np.array([self._numbers.get(name + SEPARATOR, -1) for name in names], np.int64)
        windows = self._window(numbers, advertisers.indices.to_numpy(), minutes)
        # Unlike `searchsorted`, this looks beside its last find first, which is where an archive's next window lies.
        at = np.interp(windows, *self._places).astype(np.intp)
        return np.where(self._windows.take(at) == windows, self._throughs.take(at), 0)

    def _window(self, numbers: Integers, advertiser: Integers, minute: Integers) -> Integers:
        windows: Integers = (numbers * self._minutes - self._start).take(advertiser) + minute
        return windows


def _overtaken(store: FileStore, evidence: Evidence) -> list[tuple[str, int, int]]:
    """(advertiser, minute, through) for some of the windows that count a record beyond their `through`."""
    spans = evidence.timeline.spans
    amendments = _Amendments(_served(store, evidence, "marks"), evidence.start, evidence.end)
    starts, throughs = np.array([(span.start, span.through) for span in spans], np.int64).T
    advertisers = None if evidence.advertiser is None else [evidence.advertiser]
    selection = Selection(Minutes(evidence.start, evidence.end), int(throughs.min()), advertisers=advertisers)
    found: set[tuple[str, int, int]] = set()
    for part in selection.parts(store, evidence.archives):
        own = [span for span in spans if span.start < part.group.end and part.group.start < span.end]
        if all(part.group.last <= span.through for span in own):
            continue
        reading = selection.open(part)
        names, minutes = pc.dictionary_encode(reading.stored("advertiser")), reading.events().minute
        closed = own[0].through if len(own) == 1 else throughs.take(starts.searchsorted(minutes, "right") - 1)
        through = np.maximum(closed, amendments.through(names, minutes))
        beyond = (reading.stored("position").to_numpy() > through) & ~reading.duplicate()
        rows = beyond.nonzero()[0][:LISTED_DIFFERENCES]
        found.update(zip(names.take(rows).to_pylist(), minutes[rows].tolist(), through[rows].tolist(), strict=True))
    return sorted(found)[:LISTED_DIFFERENCES]
