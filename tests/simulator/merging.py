"""The oracle's account of stripes. It merges their logs into their home's, so that all other checks see one order."""

import math
from collections import Counter, defaultdict, deque
from typing import NamedTuple

from kestrel.timeline import records
from kestrel.timeline.stripes import home_of, is_stripe
from tests.simulator.checking import Broken, require


class Saved(NamedTuple):
    position: int
    event: dict
    closed_until: int
    """By the stripe's own log."""


class Merger:
    def __init__(self, oracle):
        self._oracle = oracle
        self._ungathered = defaultdict(deque)
        self._logged = defaultdict(list)
        self._closed_until = Counter()
        self._gathered = defaultdict(lambda: [(0, 0)])
        """For each stripe: how far it has been gathered, and by which position of its home."""
        self._places = defaultdict(dict)
        """For each stripe: by an event's position there, its position at home."""
        self._released, self._archived = Counter(), Counter()
        self._acknowledged = defaultdict(list)
        """For each home: the true time, the stripe and its position."""

    def logged(self, stripe, position, event):
        require(event["type"] != "click", "P3: a stripe took a click", stripe, event)
        self._logged[stripe].append(saved := Saved(position, event, self._closed_until[stripe]))
        self._ungathered[stripe].append(saved)

    def took_effect(self, log, entry, record, timeline):
        """For the first replica that applies the record."""
        settings = self._oracle.settings
        match record:
            case records.Adopted():
                self._closed_until[log] = record.barrier.closed_until
            case records.Released():
                self._released[log] = record.through
                dropped = [place for position, place in self._places[log].items() if position <= record.through]
                require(max(dropped, default=0) <= self._archived[home_of(log)], "P1: unarchived events were dropped")
            case records.Cutover():
                self._archived[log] = record.through
            case records.Gathered():
                self._gather(log, entry, record)
            case records.Announced():
                settings.announce(log, entry.time)
            case records.Passed():
                settings.pass_barrier(log)
            case records.Opened():
                settings.spread(log, entry.time, bool(timeline.spread.stripes))
                self._oracle.seen[f"opened {len(timeline.spread.stripes)}"] += 1

    def _gather(self, home, entry, record):
        position = entry.position
        for stretch in record.stretches:
            waiting, gathered = self._ungathered[stretch.stripe], self._gathered[stretch.stripe]
            require(stretch.after == gathered[-1][0], "P1: a stretch is skipped, or is gathered twice", stretch)
            gathered.append((stretch.through, entry.last))
            while waiting and waiting[0].position <= stretch.through:
                saved = waiting.popleft()
                closed_until = self._oracle.settings.closed_until(home, entry.time)
                require(saved.closed_until == closed_until, "P6: a stripe closed elsewhere than its home", saved)
                self._oracle.record(home, position, saved.event, entry.time)
                self._oracle.seen["gathered events"] += 1
                self._places[stretch.stripe][saved.position] = position
                position += 1
        require(position == entry.last, "P1: gathered events and positions differ in number", record)

    def acknowledged(self, stripe, event, position):
        fields = "id", "advertiser", "time"
        copies = (each for each in reversed(self._logged[stripe]) if each.position <= position)
        held = any(all(each.event[field] == event[field] for field in fields) for each in copies)
        require(held, "P1: an acknowledged event is not in the stripe's log", event, position)
        self._acknowledged[home_of(stripe)].append((self._oracle.world.true_ms(), stripe, position))

    def check_as_of(self, home, cursor, as_of):
        reached = {
            stripe: next(through for through, at in reversed(gathered) if at <= cursor)
            for stripe, gathered in self._gathered.items()
        }
        for time, stripe, position in self._acknowledged[home]:
            require(time >= as_of or position <= reached.get(stripe, 0), "P4: as_of has passed a saved event", stripe)

    def lose_after(self, log, end):
        """An operator has given up the log's later records. Returns the home's positions of a stripe's lost events."""
        self._acknowledged[home_of(log)].clear()
        if is_stripe(log):
            self._ungathered[log] = deque(each for each in self._ungathered[log] if each.position <= end)
            return {place for position, place in self._places[log].items() if position > end}
        for stripe, gathered in self._gathered.items():
            if home_of(stripe) == log:
                gathered[:] = [each for each in gathered if each[1] <= end]
                after = max(gathered[-1][0], self._released[stripe])
                self._ungathered[stripe] = deque(each for each in self._logged[stripe] if each.position > after)
        return set()

    def deleted(self, stripe):
        self._released[stripe] = math.inf
        if self._ungathered[stripe]:
            self._oracle.world.fail(Broken(f"P1: log {stripe} was deleted before its events had positions"))
