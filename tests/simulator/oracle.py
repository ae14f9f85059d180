"""Checks the promises against the log as it was first applied, with a plain recount of its own."""

import contextlib
import json
from collections import Counter, defaultdict

from kestrel.counting.columns import Columns
from kestrel.counting.decode import partition_of
from kestrel.counting.epoch import Rules
from kestrel.errors import Conflict
from kestrel.partition import marks, receipts
from kestrel.partition.submit import Archived
from kestrel.timeline.records import Configure, decode_record
from kestrel.timeline.stripes import home_of, is_stripe
from kestrel.times import parse_minute
from tests.simulator.checking import Broken, require
from tests.simulator.lost_cursors import LostCursors
from tests.simulator.merging import Merger
from tests.simulator.settings import History

SLACK_MS = 5


def identity(event):
    return event["advertiser"], event["type"], event["id"]


def _key(entry):
    return entry.position, entry.count, entry.time, bytes(entry.payload)


def receipt_of(log, result):
    return Archived(log, result.position, 0, result.run, result.log_time)


class Oracle:
    def __init__(self, world):
        self.world = world
        self.rules = {1: Rules()}
        self.settings = History(world)
        self.merger = Merger(self)
        self.entries = defaultdict(dict)
        self.records = defaultdict(list)
        """For each partition: (position, event, minute, late, duplicate)."""
        self.saved = defaultdict(list)
        """For each partition: the events that a client was told are saved."""
        self.told = Counter()
        """For each partition: the highest position that any client has heard of."""
        self.lost_cursors = defaultdict(LostCursors)
        self.seen = Counter()
        self.exempt, self.exemptible = defaultdict(set), ("poison", "slow bot")
        """For each partition and epoch: all that any replica has taken from the log."""
        self._in_force = Counter()
        self._copies = defaultdict(set)
        self._last_provisional = {}
        self._by_version = {}
        self._timelines = {}
        self._ends = {}
        self._receipts = []
        self.claims = []
        """What each acknowledgement's mark would say, with its events."""
        self._namesakes = defaultdict(list)
        """The records, by their events' identity."""

    def synced(self, node, partition, entry):
        self._copies[partition, _key(entry)].add(node)

    def sealed(self, route, lossy):
        """The metadata store has opened a new term. Only an operator's order may leave applied records behind."""
        partition, end = route.partition, route.start - 1
        if lossy:
            self.lost_cursors[partition].begin(end + 1, end)
            self.entries[partition] = {at: key for at, key in self.entries[partition].items() if at <= end}
            self._timelines = {
                key: state for key, state in self._timelines.items() if key[0] != partition or key[1] <= end
            }
            # A home's checkpoint may be ahead of its log. It has its rounds and barriers, but not its own events.
            reach = end if is_stripe(partition) else route.loss.reach
            self.merger.undo_openings(partition, end)
            kept = {position for position in self.merger.places(partition) if position <= reach}
            self.lose(home_of(partition), lambda at: at > end and at not in kept and not is_stripe(partition))
            self.merger.lose_after(partition, reach)
            self.settings.lose_after(partition, reach)
        elif max(self.entries[partition], default=0) > end:
            self.world.fail(Broken(f"P1: a term was sealed before a committed record: {route}"))
        self._ends[partition, route.term - 1] = end

    def lose(self, partition, is_lost):
        """The records at those positions are gone. A copy of one of them is then no duplicate."""
        known, self.records[partition] = self.records[partition], []
        if lost := [position for position, *_ in known if is_lost(position)]:
            self.lost_cursors[partition].begin(min(lost), max(self.entries[partition], default=0))
        for _, event, *_ in known:
            self._namesakes.pop(identity(event), None)
        for position, event, _, late, _ in known:
            if not is_lost(position):
                self._add(partition, position, event, late)
        self.saved[partition], self._last_provisional, self._by_version = [], {}, {}

    def applied(self, partition, term, entry):
        end = self._ends.get((partition, term), entry.last)
        require(entry.last <= end, "P1: a record was committed beyond its term's sealed end", term, entry)
        known = self.entries[partition].get(entry.position)
        if known is not None:
            require(known == _key(entry), "P1: replicas applied different entries", partition, entry.position)
            return
        self.entries[partition][entry.position] = _key(entry)
        require(len(self._copies[partition, _key(entry)]) >= 2, "P1: committed with under two synced copies", entry)
        require(entry.time <= self.world.true_ms() + SLACK_MS, "P6: log time ran ahead", entry.time)
        if entry.events:
            for offset, event in enumerate(Columns.from_rows(entry.payload).to_arrow().to_pylist()):
                if is_stripe(partition):
                    self.merger.logged(partition, entry.position + offset, event)
                else:
                    self.record(partition, entry.position + offset, event, entry.time)
        elif entry.payload and isinstance(record := decode_record(entry.payload), Configure):
            self.settings.logged(partition, entry, record.change)

    def reached(self, partition, entry, timeline):
        """A replica has applied a control record. Returns whether it is the first."""
        key, state = (partition, entry.position), timeline.snapshot().state
        first = key not in self._timelines
        require(self._timelines.setdefault(key, state) == state, "P2: two replicas' timelines differ", key)
        oldest = max(0, self.settings.oldest_ms(partition) // 60_000)
        require(timeline.floor <= oldest, "P1: counts expired early", timeline.floor)
        self.seen[type(decode_record(entry.payload)).__name__] += first
        self.seen["while deferring"] += first and timeline.deferred is not None
        return first

    def kept(self, partition, timeline):
        """An event below the floor would be counted without the records that may make it a duplicate."""
        for position, event, minute, *_ in reversed(self.records[partition]):
            if position <= timeline.archived:
                break
            if position <= timeline.position and not timeline.has_lost(position):
                require(minute >= timeline.floor, "P3: an event below the floor is yet to be counted", event)

    def exempted(self, partition, timeline):
        """What a replay task exempted in open minutes lapses when its epoch takes those over."""
        reached = self._in_force[partition]
        for epoch in range(reached + 1, timeline.in_force.number + 1):
            self.exempt.pop((partition, epoch), None)
            self._in_force[partition] = epoch
        for epoch, exemptions in timeline.exempt.items():
            if timeline.in_force.number < epoch <= reached:
                continue
            for each in set(exemptions) - self.exempt[partition, epoch]:
                self.exempt[partition, epoch].add(each)
                if each.first == each.last and each.end == each.start + 1:
                    agents = [event["user_agent"] for at, event, *_ in self.records[partition] if at == each.first]
                    is_due = len(agents) == 1 and agents[0] in self.exemptible
                    require(is_due, "P3: a harmless event was exempted", each, agents)

    def record(self, partition, position, event, time):
        self._add(partition, position, event, event["time"] // 60_000 < self.settings.closed_until(partition, time))

    def _add(self, partition, position, event, late):
        settings, minute = self.world.settings, event["time"] // 60_000
        earlier = self._namesakes[identity(event)]
        duplicate = any(abs(near - minute) * 60_000 <= settings.dedup_window_ms for _, _, near, _, _ in earlier)
        earlier.append((position, event, minute, late, duplicate))
        self.records[partition].append(earlier[-1])

    def acknowledged(self, partition, event, result):
        position = result.position
        self._receipts.append((receipt_of(partition, result), event))
        if is_stripe(partition):
            return self.merger.acknowledged(partition, event, position)
        namesakes = self._namesakes[identity(event)]
        held = any(at <= position and other["time"] == event["time"] for at, other, *_ in namesakes)
        require(held, "P1: an acknowledged event is not in the log", event, position)
        self.told[partition] = max(self.told[partition], position)

    def check_receipts(self, home, timeline):
        """Each acknowledgement stands for a receipt. None may call an event saved that has been lost."""
        for receipt, event in self._receipts:
            with contextlib.suppress(Conflict):
                if home_of(receipt.partition) == home and receipts.archived(timeline, receipt) >= receipt.position:
                    held = any(other["time"] == event["time"] for _, other, *_ in self._namesakes[identity(event)])
                    require(held, "P1: a receipt calls a lost event saved", receipt, event)

    def check_marks(self, home, may_have_lost):
        """Senders hear of every lost event, and of no loss where there was none. An operator's order explains any."""
        partition = self.world.processes[self.world.routes[home].leader].partitions[home]
        own = [(claim, events) for claim, events in self.claims if home_of(claim.log) == home]
        for (claim, events), loss in zip(own, marks.losses(partition.timeline, [c for c, _ in own]), strict=True):
            if loss is None:
                for event in events:
                    held = any(other["time"] == event["time"] for _, other, *_ in self._namesakes[identity(event)])
                    require(held, "P1: a mark calls a lost event kept", claim, event)
            else:
                require(may_have_lost, "P1: a mark calls a kept event lost", claim, loss)
                require(not marks.raises_alarm(partition, claim, loss), "a false alarm over a mark", claim, loss)

    def recount(self, partition, advertiser, minute, epoch, through, late_too=True):
        rules, clicks, counts = self.rules[epoch], Counter(), defaultdict(lambda: [0, 0, 0, 0])
        for position, event, its_minute, late, duplicate in self.records[partition]:
            if position > through or duplicate or (late and not late_too):
                continue
            if (event["advertiser"], its_minute) == (advertiser, minute):
                click, valid = event["type"] == "click", event["publisher"] not in rules.block_publishers
                if valid and rules.custom and event["user_agent"] in ("bot", "slow bot"):
                    exempt = self.exempt.get((partition, epoch), ())
                    valid = any(x.first <= position <= x.last and x.start <= minute < x.end for x in exempt)
                if valid and click and rules.max_clicks_per_user is not None:
                    clicks[event["user"], event["campaign"]] += 1
                    valid = clicks[event["user"], event["campaign"]] <= rules.max_clicks_per_user
                counts[event["campaign"]][click + (0 if valid else 2)] += 1
        return dict(counts)

    def answered(self, reader, advertiser, answer, asked):
        """`asked` holds what was true when the read was sent. `reader` holds what this reader has seen."""
        mark, partition = answer.watermark, partition_of(advertiser, self.world.settings.partitions)
        if asked.confirmed:
            require(mark.position >= asked.told, "P2: an answer is older than an earlier one", mark, asked.told)
        require(mark.position >= reader.cursors[advertiser], "P2: an answer is older than its cursor", mark)
        if mark.age_ms is not None:
            require(mark.age_ms + SLACK_MS >= asked.time - mark.as_of, "P4: silently stale", mark, asked.time)
        self.merger.check_as_of(partition, mark.position, mark.as_of - SLACK_MS)
        reader.cursors[advertiser] = mark.position
        self.told[partition] = max(self.told[partition], mark.position)
        saved = self.saved[partition][: asked.saved] if asked.confirmed else []
        for window in json.loads(b"[%b]" % answer.windows):
            self._window(reader, partition, advertiser, window, mark.position, saved)

    def _window(self, reader, partition, advertiser, window, cursor, saved):
        minute, exact, version = parse_minute(window["start"]), window["kind"] == "exact", window["version"]
        key = advertiser, minute
        counts = {campaign: list(tally.values()) for campaign, tally in window["campaigns"].items()}
        earlier_version, was_exact = reader.windows.get(key, (0, False))
        require(version >= earlier_version and exact >= was_exact, "P2: a window went back", key, window)
        require(self._by_version.setdefault((key, version), window) == window, "P2: one version, two answers", window)
        reader.windows[key] = version, exact
        through = window["through"] if exact else cursor
        expected = self.recount(partition, advertiser, minute, window["epoch"], through, late_too=exact)
        require(counts == expected, "P3: the counts differ from a recount", key, window, expected)
        for event in saved:
            if (event["advertiser"], event["time"] // 60_000) == key:
                require(self._included(event, through), "P3: a saved event is left out", event, window)
        if window["closed"] and window.get("cause", "close") == "close":
            first = self._last_provisional.setdefault(key, counts)
            require(first == counts, "P6: closed provisional and first exact counts differ", key, first, counts)
        self.seen[window.get("cause", "provisional")] += bool(counts)

    def _included(self, event, through):
        """Whether the event is among the records up to `through`, or duplicates an earlier record."""
        for position, other, _, _, duplicate in self._namesakes[identity(event)]:
            if other["time"] == event["time"]:
                return duplicate or position <= through
        return False
