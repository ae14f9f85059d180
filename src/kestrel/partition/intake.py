"""A leader's queue of events, from a gateway's part to its result."""

import asyncio
import sys
from collections import deque
from collections.abc import Callable
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel import metrics
from kestrel.counting.columns import Columns, pack_selected
from kestrel.counting.routing import are_in_share
from kestrel.counting.screening import CALL_EVENTS
from kestrel.counting.shares import Share
from kestrel.load.credits import Credits
from kestrel.log.entry import Entry
from kestrel.log.leader import Leader
from kestrel.log.logtime import BAND_MS
from kestrel.log.timing import Now
from kestrel.net.session import Session
from kestrel.partition.admission import Admitted, Pressure, Terms, admit
from kestrel.partition.screen import Exemptions
from kestrel.partition.submit import Outcome, Part, Result
from kestrel.timeline.records import Exempt, encode_record

ENTRY_BYTES = 2 << 20
"""Parts are joined up to this size, so that folding one entry never holds the loop for long."""
SCREENED_BYTES = 4 << 20
RUNS_HEARD = 8
MISROUTED = "routing: a gateway sent events to the wrong one of the partition's logs. This is a bug"


class Submission(NamedTuple):
    part: Part
    session: Session
    arrived: float


Reply = Callable[[Submission, Result, int], None]
"""The last argument is the gateway's credit."""
_Group = list[tuple[Admitted, Submission]]
_Decoded = dict[tuple[int, ...], Columns]
"""The events of parts that would share an entry, under the `id` of each part."""


class _Written(NamedTuple):
    entry: Entry
    at: float
    parts: _Group
    earlier: dict[int, NDArray[np.bool_]] | None = None
    """If its part was cut into several entries: the others' positions, and which of their events are pending."""
    decoded: Columns | None = None


class Intake:
    def __init__(self, reply: Reply) -> None:
        self.bytes = 0
        """Queued, or written and not yet folded."""
        self.queued: list[Submission] = []
        self.share: Share | None = None
        """A stripe's, from before it first serves. It would not find the earlier copies of other events."""
        self.misrouted = 0
        """How many parts it has refused for such events."""
        self._reply, self._credits = reply, Credits()
        self._written: deque[_Written] = deque()
        self._answered = asyncio.Event()

    @property
    def has_queue(self) -> bool:
        return self._credits.is_cut

    async def pass_on(self, arrived_by: float) -> None:
        """Returns once the parts that arrived by then have their results."""
        while first := self._written[0].parts[0][1] if self._written else next(iter(self.queued), None):
            if first.arrived > arrived_by:
                return
            self._answered.clear()
            await self._answered.wait()

    def waited(self, now: Now) -> float:
        """For how long the oldest entry has been on its way."""
        return now.monotonic - self._written[0].at if self._written else 0.0

    def first_parts(self) -> list[Part]:
        """As many of the queued parts as are screened together."""
        sizes = accumulate((each.part.size for each in self.queued), initial=0)
        return [each.part for each, before in zip(self.queued, sizes, strict=False) if before < SCREENED_BYTES]

    def add(self, submission: Submission) -> None:
        self.queued.append(submission)
        self.bytes += submission.part.size

    def answer(self, submission: Submission, result: Result) -> None:
        self._reply(submission, result, self._credits.of(submission.session.peer))
        self._answered.set()

    def write(
        self,
        leader: Leader,
        now: Now,
        load: Pressure,
        terms: Terms,
        screened: list[Exemptions] | None = None,
    ) -> Exemptions:
        """Writes all that is queued, or the first parts, one for each item of `screened`. Returns what it exempted."""
        clocks, self._credits.is_backlogged = leader.clocks(now), load.is_backlogged
        if senders := leader.replica.watch.listener:
            for part in (each.part for each in self.queued if each.part.max_time > clocks.time):
                for newest in _newest_of_runs(part, clocks.time, senders.horizon(now)):
                    senders.hear(newest, now)
            clocks = leader.clocks(now)  # These events may have confirmed a gap.
        time = clocks.time
        group: _Group = []
        size = events = 0
        most_events = sys.maxsize if screened is None else CALL_EVENTS  # An entry is folded without a break.
        screened = screened or [[]] * len(self.queued)
        queued, self.queued = self.queued[: len(screened)], self.queued[len(screened) :]
        exempted: Exemptions = []
        decoded = _decode([each.part for each in queued]) if self.share or not terms.takes_impressions else {}
        if not terms.takes_impressions:  # Nearly always all are clicks, and one look at all is cheaper.
            terms = terms._replace(takes_impressions=all(each.click.all() for each in decoded.values()))
        are_all_own = all(map(self._owns, decoded.values()))
        for submission, exemptions in zip(queued, screened, strict=True):
            admitted = admit(part := submission.part, terms, clocks, load)
            if not (are_all_own or self._owns(Columns.from_rows(part.rows))):
                self.misrouted += 1
                admitted = Admitted(b"", 0, np.full(part.count, Outcome.REFUSED, np.uint8), MISROUTED)
            if not admitted.written:
                self.bytes -= part.size
                self.answer(submission, admitted.result(None, 0, time))
                continue
            if group and (exemptions or size + part.size > ENTRY_BYTES or events + admitted.written > most_events):
                self._append(leader, now, time, group, decoded)
                group, size, events = [], 0, 0
            exempted += (exemptions := _among_written(exemptions, admitted))
            if admitted.written > most_events:
                *first, last = _append_in_pieces(leader, now, time, admitted, exemptions)
                earlier = {each.position: np.zeros(each.count, np.bool_) for each in first}
                self._written.append(_Written(last, now.monotonic, [(admitted, submission)], earlier))
                continue
            _exempt(leader, now, time, exemptions)
            group.append((admitted, submission))
            size, events = size + part.size, events + admitted.written
        if group:
            self._append(leader, now, time, group, decoded)
        return exempted

    def decoded(self, entry: Entry) -> Columns | None:
        """Its events, if it is the next that this leader wrote, and they were decoded to check them."""
        if self._written and (next_one := self._written[0]).entry.position == entry.position and next_one.decoded:
            return next_one.decoded.placed(entry.position)
        return None

    def folded(self, entry: Entry, pending: NDArray[np.bool_] | None, began: float, now: float, run: int = 0) -> None:
        """`began` is when folding this entry did."""
        if not self._written:
            return
        last, written_at, parts, earlier, _ = self._written[0]
        if earlier and pending is not None and entry.position in earlier:
            earlier[entry.position] = pending
        if last.position != entry.position:
            return
        self._written.popleft()
        if earlier:
            rest = np.zeros(entry.count, np.bool_) if pending is None else pending
            pending = np.concatenate([*earlier.values(), rest])
        start = 0
        for admitted, submission in parts:
            part, session, arrived = submission
            self.bytes -= part.size
            self._credits.saved(session.peer, part.size, part.waited_s + now - arrived, now)
            own = None if pending is None else pending[start : start + admitted.written]
            self.answer(submission, admitted.result(own, entry.last, entry.time, run))
            start += admitted.written
        if metrics.is_sampled():
            first = parts[0][1]
            metrics.WAITS.gateway.observe(first.part.waited_s)
            metrics.WAITS.leader.observe(written_at - first.arrived)
            metrics.WAITS.commit.observe(began - written_at)
            metrics.WAITS.fold.observe(now - began)

    def turn_away(self) -> None:
        """Send what is not yet written back to its gateways."""
        for submission in self.queued:
            self.bytes -= submission.part.size
            self.answer(submission, Result("not_leader"))
        self.queued.clear()

    def give_up(self) -> None:
        self.turn_away()
        for written in self._written:
            for _, submission in written.parts:
                self.answer(submission, Result("unconfirmed"))
        self._written.clear()
        self.bytes, self._credits = 0, Credits()

    def _owns(self, events: Columns) -> bool:
        return self.share is None or are_in_share(events, self.share)

    def _append(self, leader: Leader, now: Now, time: int, group: _Group, decoded: _Decoded) -> None:
        rows = b"".join([admitted.rows for admitted, _ in group])
        entry = leader.append(now, time, rows, sum(admitted.written for admitted, _ in group), events=True)
        is_whole = decoded and all(admitted.outcomes is None for admitted, _ in group)
        events = decoded.get(tuple(id(each.part) for _, each in group)) if is_whole else None
        self._written.append(_Written(entry, now.monotonic, group, decoded=events))


def _decode(parts: list[Part]) -> _Decoded:
    """In the groups that `write` makes if it refuses nothing, so that the fold can use them too."""
    groups, size = list[list[Part]](), ENTRY_BYTES
    for part in parts:
        if (size := size + part.size) > ENTRY_BYTES or not groups:
            groups.append([])
            size = part.size
        groups[-1].append(part)
    return {tuple(map(id, group)): Columns.from_rows([part.rows for part in group]) for group in groups}


def shifted(exemptions: Exemptions, by: int) -> Exemptions:
    return [(number, replace(each, first=each.first + by, last=each.last + by)) for number, each in exemptions]


def _exempt(leader: Leader, now: Now, time: int, exemptions: Exemptions) -> None:
    if exemptions:
        leader.append(now, time, encode_record(Exempt(tuple(exemptions))))


def _append_in_pieces(leader: Leader, now: Now, time: int, admitted: Admitted, exemptions: Exemptions) -> list[Entry]:
    """Each piece follows its own exemptions, since a takeover may drop the later pieces."""
    events, entries = Columns.from_rows(admitted.rows), []
    pieces = np.arange(len(events)) // CALL_EVENTS
    for piece, start in enumerate(range(0, len(events), CALL_EVENTS)):
        own = [(number, each) for number, each in exemptions if each.first // CALL_EVENTS == piece]
        _exempt(leader, now, time, shifted(own, -start))
        rows, count = pack_selected(events, pieces == piece), min(CALL_EVENTS, len(events) - start)
        entries.append(leader.append(now, time, rows, count, events=True))
    return entries


def _among_written(exemptions: Exemptions, admitted: Admitted) -> Exemptions:
    """From places among a part's events to places among those of them that are written."""
    if not exemptions or admitted.outcomes is None:
        return exemptions
    written = admitted.outcomes == Outcome.SAVED
    places, kept = written.cumsum() - 1, []
    for number, each in exemptions:
        if each.first < each.last:
            kept.append((number, each))
        elif written[each.first]:
            kept.append((number, replace(each, first=int(places[each.first]), last=int(places[each.first]))))
    return kept


def _newest_of_runs(part: Part, after: int, until: int) -> list[int]:
    """The last time in each of the latest few runs of close times. Any one of those may be misdated."""
    times = Columns.from_rows(part.rows).time
    times = np.sort(times[(after < times) & (times <= until)])
    return [int(time) for time in times[np.diff(times, append=until + BAND_MS) >= BAND_MS][-RUNS_HEARD:]]
