"""What a partition knows of its stripes, and a stripe of its partition, its *home*. See `docs/stripes.md`."""

from msgspec import Struct

from kestrel.counting.epoch import Exemption
from kestrel.counting.shares import Share, overlap
from kestrel.settings import END_OF_TIME, Settings
from kestrel.timeline.files import FileRef, RunRef

MOST_HOMES = 1024
MOST_STRIPES = 64
"""For each home."""
ENDED_STRIPES = 1024
"""A home answers the receipts of this many. Older receipts are told to send their events again."""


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


class Round(Struct, frozen=True, array_like=True, gc=False):
    """A `Gathered` record that has events. They lie at the positions just before its own, stripe after stripe."""

    position: int
    as_of_before: int
    size: int
    """What it adds to the largest part of a step."""
    late: int
    stretches: tuple[tuple[int, int], ...]
    """For each stripe, where the stretch ends and how many events it has."""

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

    def lost_with_its_log(self) -> tuple[tuple[int, int], ...]:
        """What must still be added to `lost` if its log has been deleted: all that is gathered and not archived."""
        is_noted = any(before > self.gathered for _, before in self.lost)
        return () if is_noted or self.archived == self.gathered else ((self.archived, self.gathered + 1),)


class Resize(Struct):
    position: int
    stripes: tuple[int, ...]
    draining: bool = False
    """The present logs take no more impressions."""


class Tally(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """How complete the sum of the stripes' counts is, which every replica of the home keeps for the open windows."""

    since: int = 0
    """It began again from nothing at this position."""
    owed_from: int = END_OF_TIME
    """From this minute on, it still lacks the events before `since`."""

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
    """Where the archive ended at the last resize."""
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

    @property
    def takes_impressions(self) -> bool:
        return not self.stripes and not self.is_draining

    @property
    def is_draining(self) -> bool:
        return self.resize is not None and self.resize.draining

    @property
    def has_reached_barrier(self) -> bool:
        return self.announced is not None and all(each.barrier == self.announced.position for each in self.stripes)

    def share_of(self, number: int) -> Share | None:
        """Of a stripe that is open or planned."""
        for numbers in [each.number for each in self.stripes], self.resize.stripes if self.resize else ():
            if number in numbers:
                return numbers.index(number), len(numbers)
        return None

    def keeper_of(self, share: Share | None) -> int | None:
        """The stripe that works on the files of that share, or None if the home does."""
        if share is None or not self.stripes:
            return None
        return self.stripes[share[0] * len(self.stripes) // share[1]].number

    def runs_of(self, share: Share) -> list[RunRef]:
        """An open stripe's own."""
        return [run for run in self.runs if run.file.share == share and run.file.first > self.opened]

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
