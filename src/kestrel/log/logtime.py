"""Log time: the median of the replicas' clocks, so that one wrong clock neither closes windows nor hides staleness.

Log time never falls, so it stands still rather than follow a jump that most clocks make together. After a restart,
such a jump looks like downtime. So log time crosses a long gap only as far as clients show that time has passed.
"""

from collections.abc import Iterable
from enum import StrEnum
from operator import attrgetter, itemgetter
from typing import NamedTuple, Protocol

from kestrel.log.timing import Now

AGREEMENT_MS = 1000
SAMPLE_LIFE_S = 10.0
SLOW_SAMPLE_S = 0.5
BELIEVED_S = 0.5
"""The longest stretch of one monotonic clock that may move log time on, since that clock can jump too."""
STEP_MS = 5000
"""Log time follows a step of this size without question."""
LEAP_MS = 600_000
PROBATION_S = 10.0
"""A gap of over `LEAP_MS` is not believed sooner, so that senders have time to contradict it."""
DOWNTIME_MS = 7 * 86_400_000
SENDERS_WATCHED_S, SENDERS_SILENT_S = 3.0, 60.0
"""Events' times count as a clock once they have kept pace for the first, and until they stand still for the second."""
HIDDEN_SILENT_S = 10.0
"""The second of those, for times behind a newer one. A crowd's old batches keep such a pace by chance."""
BAND_MS = 3000
"""An event hides only the earlier ones of its band, so a misdated one can't hide the live ones for long."""
CROWD_STEP_MS = 10_000
"""Events that are no further apart than this, or than a quarter of `ahead`, follow each other closely."""
CROWD_FRESH_S = 20.0
"""Only times that were new so lately are a crowd's. A fast sender's refused events leave a trail without holes too."""
SENDERS_HEEDED_S = 3600.0
"""A sender's clock can be wrong too, so senders contradict the nodes' clocks no longer than this."""
HEARSAY_S = 5.0
"""For how long a report of other partitions' senders counts."""
HEARSAY_SLACK_MS = 60_000
"""This partition's events may be so much later than the time that others have shown."""
_ANSWERED, _SAMPLE = attrgetter("answered"), itemgetter(0)


class Doubt(StrEnum):
    """In words for an operator. What precedes the colon is the cause of refusal in the metrics."""

    SPLIT = "clocks: no two replicas agree on the time, so new events can't be dated. Fix time synchronisation"
    BEHIND = (
        "clocks: they are behind the time that the log has reached, so answers are marked stale. "
        "Fix time synchronisation; if the clocks are right, this passes when they reach that time"
    )
    STEPPED = (
        "clocks: they have jumped ahead, so events are refused and answers are marked stale. "
        "Set them right, and counting goes on by itself; if they are right now, restart with --trust-clocks"
    )
    LONG_GAP = (
        "clocks: the cluster seems to have been stopped for over seven days, so events are refused and answers are "
        "marked stale. If the clocks are wrong, set them right; if they are right, restart with --trust-clocks"
    )
    LEAP = "clocks: they show a long pause, and events are refused until they have kept to that for a while"
    SENDERS_DIFFER = (
        "clocks: they show a long pause, but clients' clocks or events are far behind them. Windows close by the "
        "events' times, and answers are marked stale. Check the time on the nodes. If it is right, this ends with the "
        "first current event"
    )
    STORE_DIFFERS = (
        "clocks: they show a long pause, but etcd's are far behind them, so events are refused and answers are "
        "marked stale. Set right whichever clocks are wrong, and counting goes on by itself"
    )
    UNCONFIRMED = (
        "clocks: they show a long pause that no client has confirmed, so windows stay open and answers are marked "
        "stale. Check the time on the nodes. If it is right, send a current event, or run `kestrel cluster wait`"
    )
    HOME_DOUBTS = "clocks: the partition doubts a long pause, so its stripes refuse events from after that"


HALTING = frozenset({Doubt.STEPPED, Doubt.LONG_GAP, Doubt.LEAP, Doubt.STORE_DIFFERS})
"""While one of these lasts, log time stands still."""


class Face(NamedTuple):
    """A replica's report of its clock: the time, and how far that can be trusted."""

    wall_ms: int
    stepped_ms: int = 0
    """How far it has jumped ahead of the same machine's monotonic clock."""
    trusted_ms: int = 0
    since_ms: int = 0
    """What it showed when the replica began to watch it. Of an earlier jump, the replica knows nothing."""

    @property
    def unstepped_ms(self) -> int:
        return self.wall_ms - self.stepped_ms


class Sample(NamedTuple):
    """A peer's wall clock, read at some moment between two readings of our monotonic clock."""

    wall_ms: int
    asked: float
    answered: float
    newer: "Sample | None" = None
    """A later one that was too slow to give a useful upper bound."""

    def after(self, older: "Sample | None") -> "Sample":
        """What to keep of the two."""
        quick = self.answered - self.asked <= SLOW_SAMPLE_S
        if quick or older is None or self.answered - older.answered > SAMPLE_LIFE_S / 2:
            return self
        return older._replace(newer=self)

    def low(self, now: Now) -> int:
        wall_ms, _, answered, _ = self.newer or self
        elapsed = now.monotonic - answered
        return wall_ms + (int(elapsed * 1000) if elapsed <= BELIEVED_S else 0)

    def high(self, now: Now) -> int:
        return self.wall_ms + int((now.monotonic - self.asked) * 1000)


class Reading(NamedTuple):
    earliest: int
    """The true time is no earlier than this."""
    latest: int
    """And no later than this: staleness is measured from it."""

    @property
    def agreed(self) -> bool:
        return self.latest - self.earliest <= AGREEMENT_MS


class Dating(NamedTuple):
    time: int
    """For the next entry."""
    latest: int
    doubt: Doubt | None


def read_clocks(now: Now, samples: Iterable[Sample]) -> Reading:
    """Bounds on the true time that hold while at most one of the clocks is wrong."""
    if not (usable := sorted(samples, key=_ANSWERED, reverse=True)[:2]):
        return Reading(0, 2**53)
    lows, highs = [now.wall_ms], [now.wall_ms]
    for sample in usable if _is_recent(usable[-1], now) else usable[:1]:
        lows.append(sample.low(now))
        highs.append(sample.high(now))
    lows.sort()
    highs.sort()
    if len(lows) == 3 and min(lows[1] - lows[0], lows[2] - lows[1]) > AGREEMENT_MS:
        return Reading(lows[1], highs[2])
    return Reading(lows[-2], highs[1])


def _is_recent(sample: Sample, now: Now) -> bool:
    return now.monotonic - sample.answered <= SAMPLE_LIFE_S


class _Pace(NamedTuple):
    newest_ms: int
    first_ms: int
    since: float
    """When the event of `first_ms` arrived, with which the newer ones have kept pace."""
    heard: float
    """When that of `newest_ms` first did."""

    def is_fresh(self, now: Now) -> bool:
        return now.monotonic - self.heard <= CROWD_FRESH_S

    def is_kept_by(self, time_ms: int, now: Now) -> bool:
        return abs(time_ms - self.first_ms - 1000 * (now.monotonic - self.since)) <= 500 * SENDERS_WATCHED_S


class Listener(Protocol):
    def horizon(self, now: Now) -> int: ...

    def hear(self, time_ms: int, now: Now) -> None: ...


class Senders:
    """What clients say of the time after a long gap. Live events keep pace; a backlog's times stand still, or race.

    A crowd's backlog can keep pace by chance. So a pace never halts log time. It keeps the gap from being confirmed,
    and keeps log time from leaping to an event that lies far beyond all others.
    """

    def __init__(self, now: Now) -> None:
        self._until = now.monotonic + SENDERS_HEEDED_S
        self.newest_ms = 0
        """The latest time of an event that has reached this partition."""
        self.agreed_ms = 0
        """A time that a client's clock, or the log of another partition, was found to agree with."""
        self.ahead_ms = 0
        """Set by the host: how far beyond log time an event is taken."""
        self._paces: dict[int, _Pace] = {}
        """By band of events' times."""
        self._clocks: dict[tuple[int, float], tuple[int, float]] = {}
        """For each pace that counts as a clock, by its beginning: the time that it shows, and until when it counts."""
        self._first: tuple[int, float] | None = None
        """The first time that it heard, which stands in for a clock until paces have had time to show."""
        self._followed_ms = self._others_ms = 0
        self._others_differed_at = self._missed_at = float("-inf")

    @staticmethod
    def horizon(now: Now) -> int:
        """A later event is misdated by any clock."""
        return now.wall_ms + LEAP_MS

    def hear(self, time_ms: int, now: Now) -> None:
        known = self._paces.get(band := time_ms // BAND_MS)
        hider = known if known and time_ms <= known.newest_ms else None
        if time_ms > self.horizon(now) or (hider and (hider.is_fresh(now) or time_ms == hider.newest_ms)):
            return
        if now.monotonic < self._until:
            self._note_pace(time_ms, band, hider, now)
        self._first = self._first or (time_ms, now.monotonic + 2 * SENDERS_WATCHED_S)
        self.newest_ms = max(self.newest_ms, time_ms)

    def _note_pace(self, time_ms: int, band: int, hider: _Pace | None, now: Now) -> None:
        earlier = map(self._paces.get, range(band - int(1000 * SENDERS_SILENT_S) // BAND_MS, band + 1))
        pace = next((each for each in earlier if each and each.is_kept_by(time_ms, now)), None)
        if hider and not pace:  # It is an old event, sent again.
            return
        if pace and now.monotonic - pace.since >= SENDERS_WATCHED_S:
            silent_s = SENDERS_SILENT_S if time_ms > self.newest_ms else HIDDEN_SILENT_S
            _, until = self._clocks.get(beginning := (pace.first_ms, pace.since), (0, 0.0))
            self._clocks[beginning] = time_ms, max(until, now.monotonic + silent_s)
        first_ms, since = (pace.first_ms, pace.since) if pace else (time_ms, now.monotonic)
        newest_ms, heard = (hider.newest_ms, hider.heard) if hider else (time_ms, now.monotonic)
        self._paces[band] = _Pace(newest_ms, first_ms, since, heard)

    def _earliest_clock(self, now: Now) -> int:
        """0 if no events keep pace."""
        self._clocks = {key: each for key, each in self._clocks.items() if now.monotonic <= each[1]}
        return min(self._clocks.values())[0] if self._clocks and now.monotonic < self._until else 0

    def contradiction(self, claimed: int, now: Now) -> int:
        """The time that this partition's live events show, if that is far before `claimed`. Otherwise 0."""
        shown = 0 if self.confirm(claimed) else self._earliest_clock(now)
        return shown and max(shown, self._followed_ms)

    def confirm(self, claimed: int) -> bool:
        return claimed - self.newest_ms <= LEAP_MS

    def hear_of_others(self, time_ms: int, now: Now) -> None:
        """Clients elsewhere contradict the clocks, and show that time."""
        self._others_ms, self._others_differed_at = time_ms, now.monotonic

    def others_contradict(self, now: Now) -> bool:
        return now.monotonic - self._others_differed_at <= HEARSAY_S and now.monotonic < self._until

    def follow(self, log_time: int, now: Now) -> int:
        """How far the events take log time. A sender that keeps its order might otherwise never get to the present."""
        own, limit = self._earliest_clock(now), self._others_ms + HEARSAY_SLACK_MS
        if not own and self._first and now.monotonic < self._first[1]:
            own = self._first[0]
        oldest = log_time - 1000 * SENDERS_SILENT_S
        self._paces = {band: each for band, each in self._paces.items() if each.newest_ms >= oldest}
        ahead = sorted(each for each in self._paces.values() if each.newest_ms > log_time)
        if self.others_contradict(now) and not 0 < own <= limit:
            own = max([log_time, *(each.newest_ms for each in ahead if each.newest_ms <= limit)])
        # Events that follow each other closely are a crowd's, if they lead more than two steps past the clock.
        shown, step_ms = max(log_time, own or self.newest_ms), max(self.ahead_ms // 4, CROWD_STEP_MS)
        reached = max(shown, self._followed_ms)
        for time in (each.newest_ms for each in ahead if each.is_fresh(now)):
            reached = time if reached < time <= reached + step_ms else reached
        if reached > own + 2 * step_ms:
            self._followed_ms = reached
        return max(shown, self._followed_ms - self.ahead_ms // 2)

    def miss(self, now: Now) -> None:
        """Some events can't be heard at present, so silence proves nothing."""
        self._missed_at = now.monotonic

    def were_missed(self, now: Now) -> bool:
        return now.monotonic - self._missed_at < PROBATION_S and now.monotonic < self._until


def _unconfirmed(senders: Senders, claimed: int, now: Now) -> Doubt | None:
    if senders.confirm(claimed):
        return None
    if senders.contradiction(claimed, now) or senders.others_contradict(now):
        return Doubt.SENDERS_DIFFER
    return Doubt.UNCONFIRMED if claimed - senders.agreed_ms > LEAP_MS else None


class ClockMonitor:
    """Notices jumps of one replica's clock. Followers report their `face`, and a leader dates entries by all."""

    def __init__(self, now: Now) -> None:
        self._seen = now.uptime
        self._booted_ms = now.wall_ms - now.uptime * 1000
        """What the wall clock would show at an uptime of 0, had it never jumped."""
        self._since_ms = now.wall_ms
        self._probation: float | None = None
        """For how long the clocks have shown the same leap."""
        self.senders: Senders | None = None
        """While a leap is in question. The leader's host tells it the times of the events that reach its logs."""
        self._store_booted_ms: float | None = None
        """What the metadata store's clocks would show at an uptime of 0, if they were asked about this leap."""
        self.warning_ms = 0
        """Set by `date` while it doubts a step: the time without it, for replicas that began too late to see it."""

    def face(self, now: Now, log_time: int) -> Face:
        """A step is forgiven as fast as time passes, so waiting never costs more than following it wrongly would."""
        uptime = now.uptime
        elapsed, self._seen = min(max(0.0, uptime - self._seen), 2 * BELIEVED_S), uptime
        if self._probation is not None:
            self._probation += elapsed
        stepped = now.wall_ms - uptime * 1000 - self._booted_ms
        behind = log_time - (now.wall_ms - stepped)
        is_set_right = behind > LEAP_MS or (behind > AGREEMENT_MS and now.wall_ms - log_time <= LEAP_MS)
        if stepped > STEP_MS and is_set_right:
            # It was behind the log, and so known to be wrong. It begins anew, as at a boot, unless it was nearly right.
            self._booted_ms, self._since_ms, stepped = self._booted_ms + stepped, now.wall_ms, 0
        forgiven = stepped if abs(now.wall_ms - log_time) <= AGREEMENT_MS else min(max(0.0, stepped), elapsed * 1000)
        self._booted_ms += forgiven
        return Face(now.wall_ms, max(0, int(stepped - forgiven)), now.trusted_ms, self._since_ms)

    def adopt_peer_jump(self, warning_ms: int, now: Now, log_time: int) -> None:
        """Adopts a jump that the leader has seen, so that it is still known after a move or a replica's restart."""
        if warning_ms and self.face(now, log_time).unstepped_ms > warning_ms + STEP_MS:
            self._booted_ms, self._since_ms = warning_ms - now.uptime * 1000, 0

    @property
    def listener(self) -> Listener | None:
        """Who is to be told the times of the events that reach this log."""
        return self.senders

    def hear_store(self, time_ms: int, now: Now) -> None:
        if self.senders:
            self._store_booted_ms = time_ms - now.uptime * 1000

    def date(self, now: Now, log_time: int, peers: list[tuple[Sample, Face]]) -> Dating:
        own, reading = self.face(now, log_time), read_clocks(now, map(_SAMPLE, peers))
        doubt, self.warning_ms = None, 0
        if not log_time and reading.latest - reading.earliest > LEAP_MS:
            # A first time from one slow clock would make the right ones look like a leap.
            return Dating(0, reading.latest, Doubt.SPLIT)
        if log_time and reading.earliest - log_time > STEP_MS:
            faces = [own, *(face for sample, face in peers if _is_recent(sample, now))]
            doubt = self._question(log_time, reading.earliest, faces)
            if self._probation is not None and reading.earliest - log_time > LEAP_MS:
                self.senders = self.senders or Senders(now)
                doubt = self._objection(self.senders, reading.earliest, now) or doubt
                if not doubt and (lacking := _unconfirmed(self.senders, reading.earliest, now)):
                    return Dating(self.senders.follow(log_time, now), reading.latest, lacking)
        else:
            self._probation = self.senders = self._store_booted_ms = None
        if doubt:
            self.adopt_peer_jump(self.warning_ms, now, log_time)
            return Dating(log_time, reading.latest, doubt)
        if log_time - reading.latest > AGREEMENT_MS:
            doubt = Doubt.BEHIND
        elif not reading.agreed:
            doubt = Doubt.SPLIT
        return Dating(max(log_time, reading.earliest), reading.latest, doubt)

    def _objection(self, senders: Senders, claimed: int, now: Now) -> Doubt | None:
        """One event of the present outweighs all other clocks, so they never keep live events from being saved."""
        if senders.confirm(claimed):
            return None
        store = self._store_booted_ms
        if store is not None and claimed - store - now.uptime * 1000 > LEAP_MS:
            return Doubt.STORE_DIFFERS
        return Doubt.LEAP if senders.were_missed(now) else None

    def _question(self, log_time: int, claimed: int, faces: list[Face]) -> Doubt | None:
        """Why log time should not move on to `claimed`, if it shouldn't."""
        known = max([log_time, *(face.trusted_ms for face in faces if face.trusted_ms <= claimed + STEP_MS)])
        if known > log_time and claimed - known <= LEAP_MS:
            self._probation = None
            return None
        jumped = [face for face in faces if face.wall_ms > log_time + STEP_MS and face.stepped_ms > STEP_MS]
        unbroken = [face for face in faces if face.unstepped_ms >= claimed - STEP_MS]
        # A replica that began after the jump looks unbroken, so alone it can't outvote one that has watched throughout.
        watchers = [face for face in faces if face.since_ms <= log_time + STEP_MS]
        seen_to_jump = any(face in jumped for face in watchers) and not any(face in unbroken for face in watchers)
        if seen_to_jump or (jumped and len(unbroken) < 2):
            self._probation = None
            if seen_to_jump:
                self.warning_ms = max(log_time, *(face.unstepped_ms for face in jumped))
            return Doubt.STEPPED
        if claimed - known - 1000 * (self._probation or 0) > DOWNTIME_MS:  # Waiting for a client is no downtime.
            self._probation = None
            return Doubt.LONG_GAP
        if claimed - log_time <= LEAP_MS:
            return None
        # A clock that goes on from where the log stands speaks against a pause.
        if self._probation is None or any(-STEP_MS <= face.wall_ms - log_time <= LEAP_MS for face in faces):
            self._probation = 0.0
        return Doubt.LEAP if self._probation < PROBATION_S else None
