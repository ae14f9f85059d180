"""Which of a gateway's events a leader writes. Pure: the caller supplies log time and the load."""

from collections.abc import Collection
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kestrel import limits
from kestrel.counting.columns import Columns, select_rows
from kestrel.log.logtime import HALTING, Dating, Doubt
from kestrel.partition.submit import MOVED, Outcome, Part, Result
from kestrel.settings import MINUTE_MS, Settings
from kestrel.timeline.absences import HELD_ENTRIES, UNREAD_OBJECTS, Absence

UNGATHERED_BYTES = 128 * limits.MIB
"""About 3 s of a busy stripe: enough for a takeover. Beyond it, saving more would only make answers staler."""
BACKLOGGED_AT = 0.4
"""Of the most unarchived log. It comes before the half at which everyone's late events are refused.

Only the bytes of events that came on time count towards it, since an import must not cost live events their credit."""
LEAST_USABLE_BYTES = limits.FREE_DISK_BYTES // 4
"""So much log can be archived in the room that is left on a full disk."""
_BUCKET = "bucket: too many late events are waiting for the history that it holds"


class Pressure(NamedTuple):
    """How near the partition is to a limit. It refuses late events from 0.5, and all from 1."""

    level: float
    reason: str
    is_backlogged: bool = False
    """Archiving is so far behind that credit is cut. Gateways then refuse the advertiser to blame, and spare others."""


def disk_owed(own: int, logs: Collection[int], free: int) -> float:
    """The share of a node's usable disk that archiving its logs may take, before any of their space is freed.

    The sizes are those of unarchived entries. A log that has far less than the others is not the cause, and owes none.
    """
    if 2 * own * len(logs) < (total := sum(logs)):
        return 0.0
    return total / max(LEAST_USABLE_BYTES, free - limits.FREE_DISK_BYTES)


def pressure(
    uncommitted: int,
    unarchived: int,
    closing_lag_ms: int,
    node_full: str,
    ungathered: int = 0,
    late_share: float = 0.0,
    disk: float = 0.0,
) -> Pressure:
    closing = closing_lag_ms / limits.CLOSING_LAG_MS
    if late_share > 0.5:  # Windows wait behind an import, so refusing live events would close none sooner.
        closing = min(closing, 0.5)
    highest = max(
        (uncommitted / limits.UNCOMMITTED_BYTES, "queue: the replicas are not keeping up"),
        (unarchived / limits.UNARCHIVED_BYTES, "backlog: archiving and amending are not keeping up"),
        (ungathered / UNGATHERED_BYTES, "gathering: the partition is not keeping up with one of its logs"),
        (disk, "backlog: the leader's disk has room only to archive what it has"),
        (closing, "closing: windows are waiting to become exact"),
        (float(bool(node_full)), node_full),
    )
    return Pressure(*highest, unarchived * (1 - late_share) > BACKLOGGED_AT * limits.UNARCHIVED_BYTES)


class Admitted(NamedTuple):
    rows: bytes | memoryview
    written: int
    outcomes: NDArray[np.uint8] | None
    """For the whole part, unless every event is written. Written events stand as `SAVED`."""
    reason: str = ""
    kept_ms: int = 0

    def result(self, pending: NDArray[np.bool_] | None, position: int, time: int, run: int = 0) -> Result:
        """The answer to the gateway, once the written events have been folded."""
        outcomes = self.outcomes
        if pending is not None and pending.any():
            outcomes = np.zeros(self.written, np.uint8) if outcomes is None else outcomes
            outcomes[np.flatnonzero(outcomes == Outcome.SAVED)[pending]] = Outcome.PENDING
        codes = b"" if outcomes is None else outcomes.tobytes()
        return Result("done", codes, position, time, self.reason, self.kept_ms, run)


class Terms(NamedTuple):
    """What the log so far means for the events that are written next."""

    settings: Settings
    absent: Collection[Absence] = ()
    floor: int = 0
    closed_until: int = 0
    floor_may_fall: bool = False
    takes_impressions: bool = True


def admit(part: Part, terms: Terms, clocks: Dating, load: Pressure) -> Admitted:
    (time, latest, doubt), settings, absent = clocks, terms.settings, terms.absent
    if doubt in HALTING:
        return Admitted(b"", 0, np.full(part.count, Outcome.REFUSED, np.uint8), str(doubt))
    oldest, newest = max(time - settings.retention_ms, terms.floor * MINUTE_MS), time + settings.ahead_ms
    closed_until = max(settings.closed_until(time), terms.closed_until)
    wanted = max(oldest, closed_until * MINUTE_MS) if load.level >= 0.5 else oldest
    late = part.min_time // MINUTE_MS, min(part.max_time // MINUTE_MS + 1, closed_until)
    unread = [each.end for each in absent if each.file.bucket and not each.accepted]
    if len(unread) >= UNREAD_OBJECTS:
        wanted, load = max(wanted, max(unread) * MINUTE_MS), load if load.level >= 0.5 else Pressure(0.0, _BUCKET)
    barred = [each for each in absent if (each.frozen or len(each.held) >= HELD_ENTRIES) and each.overlaps(*late)]
    if wanted <= part.min_time and part.max_time <= newest and not barred and terms.takes_impressions:
        return Admitted(part.rows, part.count, None)
    times = (events := Columns.from_rows(part.rows)).time
    outcomes = np.zeros(part.count, np.uint8)
    outcomes[(times < wanted) | (times > newest)] = Outcome.REFUSED
    reason = load.reason
    for each in sorted(barred, key=lambda each: each.frozen):
        near = (times >= each.start * MINUTE_MS) & (times < min(each.end, late[1]) * MINUTE_MS)
        outcomes[near] = Outcome.LOST_ARCHIVE if each.frozen else Outcome.REFUSED
        reason = reason if each.frozen else f"lost file: {each}"
    # While log time waits for a client, a refusal would block the very sender that could end the wait.
    if doubt in (None, Doubt.UNCONFIRMED, Doubt.SENDERS_DIFFER, Doubt.HOME_DOUBTS):
        outcomes[times < oldest] = Outcome.REFUSED if terms.floor_may_fall else Outcome.TOO_OLD
        # An event is only too new if it is so by every clock that might be right.
        outcomes[times > max(time, latest) + settings.ahead_ms] = Outcome.TOO_NEW
    if not (terms.takes_impressions or events.click.all()):
        outcomes[~events.click], reason = Outcome.REFUSED, MOVED
    if not outcomes.any():
        return Admitted(part.rows, part.count, None)
    keep = outcomes == Outcome.SAVED
    kept_ms = settings.retention_ms if oldest > terms.floor * MINUTE_MS else (time - oldest) // MINUTE_MS * MINUTE_MS
    return Admitted(select_rows(part.rows, keep), int(keep.sum()), outcomes, str(doubt or reason), kept_ms)
