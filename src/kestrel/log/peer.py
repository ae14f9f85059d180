"""The stream of entries from a leader or candidate to one other replica."""

from collections import deque

from kestrel.errors import Unreadable
from kestrel.load.pace import Pace
from kestrel.log.entry import Entry, Log, NoSuchEntry, Snapshot
from kestrel.log.logtime import Face, Sample
from kestrel.log.messages import Ack, Fitness

MESSAGE_BYTES = 2 << 20
WINDOW_BYTES = 16 << 20
"""Sent but not yet synced. A slow peer holds no more than this of anyone's memory."""
SNAPSHOT_BYTES = 240 << 20
"""A larger one would not fit in a message. Only a checkpoint from below level 6 can be that large."""
CATCH_UP_S = 2.0


def read_after(log: Log, after: int) -> tuple[Snapshot | None, list[Entry]]:
    """What a replica that has everything up to `after` needs next. Nothing, while that can't be read or sent."""
    snapshot = log.snapshot() if after < log.base else None
    if snapshot and len(snapshot.state) > SNAPSHOT_BYTES:
        return None, []
    after = max(after, log.base)
    try:
        return snapshot, log.read(after + 1, MESSAGE_BYTES) if after < log.last else []
    except Unreadable:
        return None, []


def is_spare(second: "Peer", first: "Peer", is_leader_saturated: bool, is_folding: bool) -> bool:
    """Whether a second standby's fold only costs capacity. See `journal/lighter-loops.md`.

    It is there for a handover from a slow machine, and no handover helps while all three are saturated. Once it has
    been dropped, it waits until its own machine has room to build it again.
    """
    is_covered = first.warm and first.fitness <= second.fitness
    return is_covered and second.saturated and (not is_folding or (first.saturated and is_leader_saturated))


class Peer:
    def __init__(self, node: str) -> None:
        self.node = node
        self.incarnation = ""
        self.synced = 0
        self.round = float("-inf")
        self.heard = float("-inf")
        self.told = float("-inf")
        self.warm = self.marked = self.saturated = False
        self.fitness = Fitness.FIT
        self.pace: Pace | None = None
        self.clock: Sample | None = None
        self.face = Face(0)
        self.sent: int | None = None
        """Unknown until the peer has answered."""
        self._misfit: str | None = None
        """A run whose log ended within one of this log's entries. It holds other records, so it is ignored."""
        self._goal: tuple[int, float] | None = None
        """The commit that this run is catching up to, and since when."""
        self._rewound = float("-inf")
        self._unsynced: deque[tuple[int, int]] = deque()
        self._unsynced_bytes = 0

    def acknowledged(self, ack: Ack, now: float) -> None:
        if ack.round < self.round or ack.incarnation == self._misfit:
            return
        if ack.incarnation != self.incarnation:
            self.incarnation, self.synced, self._goal = ack.incarnation, 0, None
            self._rewind(ack.last)
        elif self.sent is None or (ack.gap and ack.round > self._rewound):
            self._rewind(ack.last)
        self.synced, self.round, self.heard = max(self.synced, ack.synced), ack.round, now
        self.warm, self.fitness, self.marked, self.pace = ack.warm, ack.fitness, ack.marked, ack.pace
        self.saturated = ack.saturated
        while self._unsynced and self._unsynced[0][0] <= self.synced:
            self._unsynced_bytes -= self._unsynced.popleft()[1]
        self.clock, self.face = Sample(ack.clock.wall_ms, ack.round, now).after(self.clock), ack.clock

    def has_caught_up(self, commit: int, now: float) -> bool:
        """Whether it has just synced all that was committed a moment ago. A slow disk never holds the very latest."""
        position, since = self._goal = self._goal or (commit, now)
        if self.synced < position:
            return False
        self._goal = commit, now
        return now - since <= CATCH_UP_S

    def clear_damage(self, log: Log) -> tuple[str, int] | None:
        """Naming the run shows that `log` was read after the damage, and so holds all that the damage took."""
        return (self.incarnation, log.last) if self.marked else None

    def enter_term(self, shared: int) -> None:
        """What the peer holds beyond the old term's sealed end is not the new term's, and it will drop it."""
        self.synced, self.round = min(self.synced, shared), float("-inf")
        if self.sent is not None:
            self._rewind(min(self.sent, shared))

    def next_batch(self, log: Log) -> tuple[Snapshot | None, list[Entry]]:
        if self.sent is None or self.sent >= log.last or self._unsynced_bytes >= WINDOW_BYTES:
            return None, []
        try:
            snapshot, entries = read_after(log, self.sent)
        except NoSuchEntry:
            self._misfit, self.incarnation, self.synced, self.sent = self.incarnation, "", 0, None
            return None, []
        if not (snapshot or entries):
            return None, []
        self.sent = entries[-1].last if entries else log.base
        size = sum(len(entry.payload) + 64 for entry in entries) + (len(snapshot.state) if snapshot else 0)
        self._unsynced.append((self.sent, size))
        self._unsynced_bytes += size
        return snapshot, entries

    def _rewind(self, last: int) -> None:
        # Messages already on their way will report the same gap; only later rounds count.
        self.sent, self._rewound = last, self.told
        self._unsynced.clear()
        self._unsynced_bytes = 0
