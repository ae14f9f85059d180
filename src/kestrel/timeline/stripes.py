"""What a partition knows of its stripes, and a stripe of its partition, its *home*. See `docs/stripes.md`."""

from collections.abc import Sequence
from typing import Annotated, NamedTuple

from msgspec import Struct

from kestrel import levels
from kestrel.counting.epoch import Exemption
from kestrel.counting.shares import Share, overlap
from kestrel.settings import END_OF_TIME, Settings
from kestrel.timeline.files import FileRef, RunRef
from kestrel.timeline.histories import History
from kestrel.timeline.pauses import Pauses

MOST_HOMES = 1024
MOST_STRIPES = 64
"""For each home."""
ENDED_STRIPES = 1024
"""Below level 6, a home remembers only this many."""
_NO_END = 2**63 - 1


def stripe_number(home: int, serial: int) -> int:
    """Serials begin at 1, and a cluster never uses one twice."""
    return home + MOST_HOMES * serial


def home_of(log: int) -> int:
    return log % MOST_HOMES


def is_stripe(log: int) -> bool:
    return log >= MOST_HOMES


class Barrier(Struct, frozen=True, forbid_unknown_fields=True):
    """The terms under which stripes take events. Each stripe logs a copy, and obeys it from there on."""

    position: int = 0
    """Of the home's record that made it."""
    time: int = 0
    settings: Settings = Settings()
    floor: int = 0
    closed_until: int = 0
    accepting: bool = False


class Stretch(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The positions (after, through] of a stripe's log."""

    stripe: int
    after: int
    through: int
    events: int = 0
    size: int = 0
    """The events' `unpacked_size`."""
    late: int = 0
    barrier: int = 0
    """The position of the announced barrier, if the stretch ends at the stripe's copy of that."""
    exempt: tuple[tuple[int, Exemption], ...] = ()
    """By epoch. Their positions count from the stretch's first event."""
    lost: tuple[tuple[int, int], ...] = ()
    """What the stretch adds to the stripe's `Timeline.lost`."""
    broken: bool = False
    late_hours: tuple[int, ...] = ()
    """The late events lie in these. Empty if they could lie anywhere."""
    is_trusted: bool = False
    pauses: Pauses = ()
    """All of the stripe's, if they have changed."""
    histories: Annotated[tuple[History, ...], levels.Since(8)] = ()


def late_hours_of(stretches: Sequence[Stretch]) -> tuple[int, ...] | None:
    """For a `Round`. A broken stripe may have closed other windows than its home."""
    if any(each.events and (each.broken or (each.late and not each.late_hours)) for each in stretches):
        return None
    return tuple(sorted({hour for each in stretches for hour in each.late_hours}))


class Round(Struct, frozen=True, array_like=True, gc=False):
    """A `Gathered` record that has events. They lie at the positions just before its own, stripe after stripe."""

    position: int
    as_of_before: int
    size: int
    """What it adds to the largest part of a step."""
    late: int
    stretches: tuple[tuple[int, int], ...]
    """For each stripe that was open, where the stretch ends and how many events it has."""
    late_hours: tuple[int, ...] | None = None
    """Its late events lie in these. None if they could lie anywhere."""

    def may_be_late_in(self, start: int, end: int) -> bool:
        return self.late_hours is None or any(start // 60 <= hour < -(-end // 60) for hour in self.late_hours)

    @property
    def events(self) -> int:
        return sum(events for _, events in self.stretches)


class Stripe(Struct, array_like=True):
    """Apart from `planned` and `barrier`, its positions are those of the stripe's own log."""

    number: int
    planned: int
    """The home's position that named it. Its log skips this far, so no receipt from before a restore fits it."""
    gathered: int = 0
    archived: int = 0
    barrier: int = 0
    lost: tuple[tuple[int, int], ...] = ()
    broken: bool = False
    """It, or its home, has lost committed records. It takes no more events, and is replaced."""
    is_trusted: bool = False
    """An operator has accepted a loss of its records. Its route says so too, but that goes when it ends."""
    pauses: Pauses = ()

    def lost_by_dropping(self, through: int) -> tuple[tuple[int, int], ...]:
        """What must still be added to `lost` if its log is gone up to there, on the word of records that are lost."""
        is_noted = any(after <= self.archived and through < before for after, before in self.lost)
        return () if is_noted or through <= self.archived else ((self.archived, through + 1),)


class Resize(Struct):
    position: int
    stripes: tuple[int, ...]
    draining: bool = False
    """The present logs take no more impressions."""


class Era(Struct, frozen=True, array_like=True):
    """The positions (opened, until] of a home, at which the same logs took its impressions."""

    stripes: list[Stripe]
    """The i-th of n takes the share (i, n). With none, the home takes all."""
    opened: int
    until: int = _NO_END

    def keeper_of(self, share: Share | None) -> int | None:
        """The stripe that works on the files of that share, or None if the home does."""
        if share is None or not self.stripes:
            return None
        return self.stripes[share[0] * len(self.stripes) // share[1]].number


class Seat(NamedTuple):
    """A stripe's place in its partition."""

    stripe: Stripe
    share: Share
    era: Era

    @property
    def is_retiring(self) -> bool:
        return self.era.until != _NO_END


class Tally(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """How complete the sum of the stripes' counts is, which every replica of the home keeps for the open windows."""

    since: int = 0
    """It began again from nothing at this position."""
    owed_from: int = END_OF_TIME
    """From this minute on, it still lacks the events before `since`."""
    hashed: int = 0
    """In that minute, it has the rows whose names have a lower hash than this."""

    @property
    def is_whole(self) -> bool:
        return self.owed_from == END_OF_TIME


class Lineage(Struct, frozen=True):
    """Which archived records are a log's own, and whose ids it inherits from the logs that came before it."""

    share: Share | None = None
    """None for the home."""
    opened: int = 0
    """Those logs' impressions end by this position."""
    takes_impressions: bool = True
    runs: tuple[RunRef, ...] = ()
    """Those logs' runs."""

    def may_need(self, file: FileRef) -> bool:
        """Whether the file can hold one of the log's own records, or an earlier copy of one."""
        return file.share == self.share or (file.first <= self.opened and overlap(file.share, self.share))


class Spread(Struct, omit_defaults=True):
    """The home's side. It keeps these defaults until the partition is first spread."""

    stripes: list[Stripe] = []
    """The i-th of n takes the share (i, n)."""
    resize: Resize | None = None
    serials: int = 0
    """The highest that has been used."""
    ended: list[Stripe] = []
    opened: int = 0
    """Earlier logs' impressions end by this position."""
    retiring: list[Era] = []
    """The earlier eras that are not yet wholly archived, oldest first. Their logs take no more impressions."""
    barrier: Barrier = Barrier()
    """The last one that every stripe has been gathered to."""
    passed: int = 0
    """The events that were taken under earlier barriers end by this position."""
    announced: Barrier | None = None
    as_of: int = 0
    """Every event that a stripe had saved by this log time has been gathered."""
    rounds: list[Round] = []
    """Those that are not yet archived."""
    runs: list[RunRef] = []
    held: dict[int, tuple[int, int]] = {}
    """For the positions in `Absence.held` at which a stripe's entry ends: the stripe, and its own position."""
    counted_until: int = 0
    """Ended stripes have no events from this minute on."""
    current: Tally = Tally()
    pending: Tally = Tally()
    """Under the pending epoch."""
    histories: Annotated[dict[int, list[History]], levels.Since(8)] = {}
    """By stripe, also for those that have ended."""

    @property
    def takes_impressions(self) -> bool:
        return not self.stripes and not self.is_draining

    @property
    def is_draining(self) -> bool:
        return self.resize is not None and self.resize.draining

    @property
    def has_stopped(self) -> bool:
        """Whether a resize has stopped the open logs, and all their impressions have positions."""
        return self.is_draining and not (self.announced or (self.stripes and self.barrier.accepting))

    @property
    def has_reached_barrier(self) -> bool:
        return self.announced is not None and all(each.barrier == self.announced.position for each in self.stripes)

    @property
    def present(self) -> Era:
        return Era(self.stripes, self.opened)

    @property
    def archiving(self) -> Era:
        """The era of the next step. No step crosses the end of one."""
        return self.retiring[0] if self.retiring else self.present

    def seats(self) -> list[Seat]:
        """Of the stripes that take part in rounds: the retiring ones, and then the open ones."""
        return [
            Seat(stripe, (index, len(era.stripes)), era)
            for era in (*self.retiring, self.present)
            for index, stripe in enumerate(era.stripes)
        ]

    def seat_of(self, number: int) -> Seat | None:
        for era in *self.retiring, self.present:
            for index, stripe in enumerate(era.stripes):
                if stripe.number == number:
                    return Seat(stripe, (index, len(era.stripes)), era)
        return None

    def rounds_of(self, era: Era) -> list[Round]:
        return [each for each in self.rounds if era.opened < each.position <= era.until]

    def keeper_of(self, share: Share | None) -> int | None:
        return self.present.keeper_of(share)

    def runs_of(self, share: Share, era: Era) -> list[RunRef]:
        """A stripe's own."""
        return [run for run in self.runs if run.file.share == share and run.file.first > era.opened]

    def outline(self) -> "Spread":
        """What serving needs of it."""
        return Spread(current=self.current)


Stamp = tuple[int, int, int]
"""Rises whenever the home has news for a stripe's `Released` record."""


class Following(Struct):
    """A stripe's side."""

    barrier: Barrier = Barrier()
    adopted: int = 0
    """Where this log's first copy of the barrier is."""
    accepting: bool = False
    stamp: Stamp = (-1, 0, 0)
    released: int = 0
    """The home's position that stands for this log's `Timeline.archived`."""
