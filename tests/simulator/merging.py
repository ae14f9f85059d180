"""The oracle's account of stripes. It merges their logs into their home's, so that all other checks see one order."""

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
        self._archived = defaultdict(lambda: [(0, 0)])
        """For each home: how far it has been archived, and by which of its positions."""
        self._survivors = {}
        """For each stripe whose home has lost records: its positions that only those records had archived."""
        self._released, self._opened = Counter(), {}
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
                self._drop(log, record.through)
            case records.Cutover():
                self._archived[log].append((record.through, entry.last))
            case records.Gathered():
                self._gather(log, entry, record)
            case records.Announced():
                settings.announce(log, entry)
            case records.Passed():
                settings.pass_barrier(log, entry)
            case records.Opened():
                for stripe in timeline.spread.stripes:
                    self._opened[stripe.number] = entry.last if timeline.spread.retiring else 0
                settings.spread(log, entry, bool(timeline.spread.stripes))
                self._oracle.seen[f"opened {len(timeline.spread.stripes)}"] += 1

    def _gather(self, home, entry, record):
        position = entry.position
        for stretch in record.stretches:
            waiting, gathered = self._ungathered[stretch.stripe], self._gathered[stretch.stripe]
            require(stretch.after == gathered[-1][0], "P1: a stretch is skipped, or is gathered twice", stretch)
            gathered.append((stretch.through, entry.last))
            while waiting and waiting[0].position <= stretch.through:
                saved = waiting.popleft()
                agrees = saved.closed_until == self._oracle.settings.closed_until(home, entry.time)
                require(
                    agrees or stretch.stripe in self._survivors, "P6: a stripe closed elsewhere than its home", saved
                )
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

    def undo_openings(self, home, end):
        """It forgets every round of the stripes that opened after `end`, while earlier logs were yet to be archived."""
        for stripe, opened in self._opened.items():
            if home_of(stripe) == home and opened > end:
                self._survivors.setdefault(stripe, set()).update(self._archived_of(stripe))
                self._gathered[stripe], self._places[stripe] = [(0, 0)], {}

    def places(self, home):
        """The positions that it has given its stripes' events."""
        return {at for stripe, places in self._places.items() if home_of(stripe) == home for at in places.values()}

    def lose_after(self, log, end):
        """An operator has given up the log's later records."""
        home = home_of(log)
        self._acknowledged[home].clear()
        if is_stripe(log):
            later = {each.position for each in self._logged[log] if each.position > end}
            self._lose(log, later - self._archived_of(log))
            return
        own = [stripe for stripe in (*self._logged, *self._gathered) if home_of(stripe) == home]
        archived = {stripe: self._archived_of(stripe) for stripe in own}
        self._archived[home] = [each for each in self._archived[home] if each[1] <= end]
        for stripe, positions in archived.items():
            gathered = self._gathered[stripe] = [each for each in self._gathered[stripe] if each[1] <= end]
            self._places[stripe] = {position: at for position, at in self._places[stripe].items() if at <= end}
            self._ungathered[stripe] = deque(each for each in self._logged[stripe] if each.position > gathered[-1][0])
            self._survivors.setdefault(stripe, set()).update(positions - self._archived_of(stripe))
            self._drop(stripe, self._released[stripe])

    def deleted(self, stripe):
        try:
            self._drop(stripe, max((each.position for each in self._logged[stripe]), default=0))
        except Broken as error:
            self._oracle.world.fail(error)

    def _archived_of(self, stripe):
        archived = self._archived[home_of(stripe)][-1][0]
        return {position for position, place in self._places[stripe].items() if place <= archived}

    def _drop(self, stripe, through):
        """The stripe's log no longer holds these positions. Only lost records can have let it drop unarchived ones."""
        self._released[stripe] = max(self._released[stripe], through)
        lost = {each.position for each in self._logged[stripe] if each.position <= through} - self._archived_of(stripe)
        require(lost <= self._survivors.get(stripe, set()), "P1: unarchived events were dropped", stripe, lost)
        if lost:
            self._lose(stripe, lost)

    def _lose(self, stripe, positions):
        self._logged[stripe] = [each for each in self._logged[stripe] if each.position not in positions]
        self._ungathered[stripe] = deque(each for each in self._ungathered[stripe] if each.position not in positions)
        places = {self._places[stripe].pop(position, None) for position in positions}
        self._oracle.lose(home_of(stripe), places.__contains__)
