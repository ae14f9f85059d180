"""What a prefix of the log has established, and the questions that this answers. `effects/` changes it."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator
from typing import Annotated

from msgspec import Struct, field
from msgspec.structs import replace

from kestrel import levels
from kestrel.counting.epoch import Epoch, Exemption, Schedule
from kestrel.counting.schedule import applying_from, between
from kestrel.counting.shares import Share
from kestrel.errors import Expired, Unavailable
from kestrel.log.entry import Entry
from kestrel.settings import END_OF_TIME, MINUTE_MS, Change, Settings
from kestrel.timeline import records
from kestrel.timeline.absences import Absence, GivenUpBlock, Range, inside, joined
from kestrel.timeline.epochs import Pending, Replay
from kestrel.timeline.files import FileRef, RunRef
from kestrel.timeline.histories import Forfeit, History
from kestrel.timeline.lists import file_of, lists_of, without
from kestrel.timeline.pauses import Pauses
from kestrel.timeline.revisions import Revisions
from kestrel.timeline.spans import Span
from kestrel.timeline.stripes import Barrier, Following, Lineage, Spread
from kestrel.timeline.table import FileTable
from kestrel.timeline.unjudged import Accepted, Table, Unjudged, find, listed

EXPORTS = 4096


class Closing(Struct, frozen=True, array_like=True):
    """The windows before `until` count the records up to `through`, and no later ones until they are amended."""

    until: int
    through: int


class Books(Struct):
    version: int = 0
    entries: dict[str, bytes] = {}
    size: int = 0
    """The bytes that were booked, filed ones included. It only chooses the worker that reads them."""
    opened: int = 0
    """The position of its first entry. No earlier file holds any."""


class Prefix(Struct):
    """Below `exact_until` a window is the sum of its visible block rows. From there on it is the fast path's."""

    settings: Settings
    """Those in force at `position`."""
    level: int = field(default=levels.NEWEST, name="format")
    """Also the format of its checkpoint. Each only adds fields and kinds of file, so earlier ones read as they are."""
    change: Change | None = None
    configured: int = 0
    """The position at which `change` took effect."""
    position: int = 0
    time: int = 0
    floor: int = 0
    """The raw records of earlier minutes have expired. For their counts, see `counts_floor`."""
    kept: int = 0
    """Blocks and the schedule reach back to here: below `counts_floor` while billed periods lack a final count."""
    settled: int = 0
    """The books hold the final counts of the periods that end by this minute: billed ones, and uninvoiced days."""
    carried_from: int | None = None
    """Uninvoiced counts have moved into the books from this minute on. None until the first filing that does so."""
    billed_expired: int = 0
    """The position of the last invoice of expired minutes. It voids a filing that took them for uninvoiced."""
    exact_until: int = 0
    closings: list[Closing] = []
    """Windows that have closed and are not yet exact."""
    archived: int = 0
    """Every event up to this position is in the archive, and counted if it was late, unless it is held or deferred."""
    archived_time: int = 0
    spans: list[Span] = []
    """Covers [0, exact_until)."""
    schedule: list[tuple[int, Epoch]] = field(default_factory=lambda: [(0, Epoch(1))])
    last_epoch: int = 1
    """The newest epoch that this log has named."""
    last_replay: int = 0
    """The newest replay begun here. It is finished or cancelled unless `replay` holds it."""
    pending: Pending | None = None
    switched: int = 0
    """The position of the last `Switch`, or change to `absent`. Either voids a step that was under way."""
    replay: Replay | None = None
    replayed_events: int = 0
    """How many events the last finished replay read."""
    files: dict[str, FileRef] = {}
    unheld: dict[str, FileRef] = {}
    """The objects that a bucket may have, and that hold no file: being uploaded, or else to be deleted."""
    runs: list[RunRef] = []
    """In log order, without gaps. The ids of earlier positions have expired."""
    books: dict[str, Books] = {}
    volume_owners: dict[str, str] = {}
    """By name, the advertiser of each file of the books that was written for it alone."""
    lost: list[tuple[int, int]] = []
    """Ranges of positions (after, before) that clients may have heard of, but whose records this log doesn't have."""
    exports: list[int] = []
    """The marks of the latest backups of this log, oldest first."""
    restored: bool = False
    """This log has taken over a backup's timeline."""
    absent: dict[str, Absence] = {}
    """By name, the files of which no copy could be had."""
    incomplete: list[Range] = []
    """The minutes whose counts an accepted loss may have left too low. They outlast retention."""
    erased: list[Range] = []
    """The minutes of files that were given up with the only list of their windows."""
    advertisers: dict[str, int] = {}
    """Advertisers that may have had counts in `erased`."""
    unnamed: bool = False
    """A release that noted no advertisers has counted records, and `advertisers` may lack theirs."""
    nameless: list[Range] = []
    """The minutes that were erased while `unnamed` was set, so that any advertiser may have had counts in them."""
    revisions: Revisions = []
    refolded: int = 0
    """The position of the last record that made every fold of the open windows outdated, by bringing back a file."""
    deferred: Absence | None = None
    """The archive of old late records that a closing left unjudged, so as not to wait for the bucket."""
    began: dict[int, int] = {}
    """The first minute that each epoch has ever governed, for undoing those that came after it."""
    enforced: dict[int, int] = {}
    """The minute from which each took over the open windows, back to the last that did so before the floor."""
    changed: dict[int, tuple[str, ...]] = {}
    """For each epoch with a notice whose minutes have not expired, the advertisers whose counts it changed."""
    restated: dict[int, records.Restatement] = {}
    """By epoch, the last replays that changed any count."""
    exempt: dict[int, tuple[Exemption, ...]] = {}
    """By epoch. They outlast its place in the schedule, since invoices are verified under it."""
    raised: Table = {}
    """The events on which a custom rule raised, and late ones that passed a suspended rule, until they are accepted."""
    expired_unjudged: Table = {}
    """Those of all kinds in the minutes before `unjudged_from`, which no replay can judge any more."""
    unjudged_from: int = 0
    accepted: dict[int, Accepted] = {}
    announced: tuple[tuple[int, Exemption], ...] = ()
    """What an `Exempt` record, if that is the last entry, says about the next one."""
    upgraded: int = 0
    """The log time at which a history that began at an earlier level reached the newest. Otherwise 0."""
    sources: dict[str, bytes] = {}
    """By name, what is remembered of the files whose ids an import has made. Only one partition has any."""
    sources_changed: int = 0
    """The position of their last change."""
    spread: Spread = field(default_factory=Spread)
    striped_counts: tuple[bytes, bytes] = b"", b""
    """Only in a checkpoint: the counts of `spread.current` and `spread.pending`."""
    following: Following | None = None
    """Set if this log is a stripe."""
    own_counts_floor: int | None = None
    """Set once counts have a retention of their own."""
    lost_at: int = 0
    """A log time at or after the last range in `lost`."""
    forgot_at: int = 0
    """Only in a backup, and what is restored from it: `Home.forgot_at` when it was taken."""
    pauses: Pauses = ()
    given_up_blocks: dict[str, GivenUpBlock] = {}
    histories: Annotated[list[History], levels.Since(8)] = []
    forfeits: Annotated[list[Forfeit], levels.Since(8)] = []
    unlisted: Annotated[bytes, levels.Since(8)] = b""
    """Those that `advertisers` has had no room for, as `unlisted.py` keeps them."""
    gaps: Annotated[list[Range], levels.Since(8)] = []
    """The minutes whose live events a restore or an accepted loss of a log took, unless they were sent again."""
    noted_loss: Annotated[int, levels.Since(8)] = 0
    """`gaps` allows for the accepted losses of the positions up to this one."""
    went_back_at: Annotated[int, levels.Since(8)] = 0
    """The time at which a return to snapshots was last found. Such a return skips no positions."""

    @property
    def table(self) -> FileTable:
        """`files`, which are indexed when they are first searched."""
        if not isinstance(self.files, FileTable):
            self.files = FileTable(self.files)
        return self.files

    @property
    def closed_until(self) -> int:
        return self.closings[-1].until if self.closings else self.exact_until

    @property
    def closes_by_time(self) -> bool:
        """Otherwise windows close only at barriers."""
        return self.following is None and not self.spread.stripes

    @property
    def as_of(self) -> int:
        """Every event that was saved before this log time has a position here."""
        return self.spread.as_of if self.spread.stripes else self.time

    @property
    def has_striped_windows(self) -> bool:
        """Whether stripes may have events in windows that are not yet exact."""
        return bool(self.spread.stripes) or self.exact_until < self.spread.counted_until

    @property
    def retires_stripes(self) -> bool:
        """Whether new stripes may open before the earlier logs' events are archived."""
        return self.level >= 6

    @property
    def in_force(self) -> Epoch:
        return self.schedule[-1][1]

    @property
    def has_first_floor(self) -> bool:
        """It began again from nothing, so its floor is still that of the retention at the cluster's creation."""
        is_blank = bool(self.lost) and self.lost[0][0] == 0 and not self.restored
        return is_blank and not (self.change or self.unjudged_from)

    @property
    def final_until(self) -> int:
        """The counts of earlier minutes can never change: they have expired, and no replay has staged others."""
        return min(self.floor, self.replay.start) if self.replay else self.floor

    @property
    def counts_floor(self) -> int:
        """The counts of earlier minutes have expired. It is never above `floor`."""
        return self.floor if self.own_counts_floor is None else self.own_counts_floor

    @property
    def counts_outlast(self) -> bool:
        """Whether counts still matter once their raw records have expired: to readers, or to invoices."""
        return self.own_counts_floor is not None or bool(self.books)

    @property
    def fileable_until(self) -> int:
        """The counts of earlier minutes are final, and only invoices need them."""
        return min(self.final_until, self.counts_floor)

    def closed_at(self, entry: Entry) -> int:
        """The first minute that is open for the next entry, or was for an earlier one; `exact_until` at least."""
        if entry.position > self.position and self.closes_by_time:
            return max(self.closed_until, self.settings.closed_until(entry.time))
        return next((each.until for each in reversed(self.closings) if each.through < entry.position), self.exact_until)

    def next_barrier(self) -> Barrier:
        settings = self.settings
        floor = max(
            self.floor, self.change.floor if self.change else 0, (self.time - settings.retention_ms) // MINUTE_MS
        )
        closed_until = max(self.closed_until, settings.closed_until(self.time))
        return Barrier(self.position, self.time, settings, floor, closed_until, not self.spread.is_draining)

    def counting_basis(self) -> tuple[int, ...]:
        """It changes whenever a stripe's next events would be screened or counted differently."""
        pending = (self.pending.epoch.number, int(self.pending.screened)) if self.pending else (0, 0)
        suspended = [each.first for own in self.exempt.values() for each in own if each.last > self.position]
        return self.refolded, self.in_force.number, *pending, len(suspended), max(suspended, default=0)

    def lineage(self, share: Share | None = None, opened: int | None = None) -> Lineage:
        """Of the home or a stripe, in the next step. For a later log, say where the earlier ones' impressions end."""
        spread, era = self.spread, self.spread.archiving
        takes_impressions = share is not None or opened is not None or not era.stripes
        lineage = Lineage(share, era.opened if opened is None else opened, takes_impressions)
        others = [*(self.runs if share else ()), *spread.runs] if takes_impressions else []
        inherited = (run for run in others if run.file.first <= lineage.opened and lineage.may_need(run.file))
        return replace(lineage, runs=tuple(inherited))

    def has_finished(self, number: int, replays: bool) -> bool:
        """Whether an activated epoch, or a newer one, governs every window that it is to."""
        replayed = number <= self.last_replay and not (self.replay and self.replay.epoch.number == number)
        return number <= self.in_force.number and (replayed or not replays)

    def epoch_of(self, minute: int) -> Epoch:
        return self.schedule[bisect_right(self.schedule, minute, key=lambda item: item[0]) - 1][1]

    def beginnings(self) -> dict[int, int]:
        """`began`, with what the schedule shows of the epochs that are older than that record."""
        return {epoch.number: first for first, epoch in self.schedule} | self.began

    def with_exemptions(self, epoch: Epoch) -> Epoch:
        exempt = self.exempt.get(epoch.number, ())
        return epoch if epoch.exempt is exempt else replace(epoch, exempt=exempt)

    def unjudged(self, advertiser: str | None = None) -> list[Unjudged]:
        """Where events have passed a custom rule without its verdict, and no replay or operator has settled that."""
        expired = (
            each for number in self.expired_unjudged for each in listed(self.expired_unjudged, number, advertiser)
        )
        return [*expired, *self.still_judgeable(advertiser)]

    def still_judgeable(self, advertiser: str | None = None) -> Iterator[Unjudged]:
        return find(self.schedule, self.unjudged_from or self.kept, self.exempt, self.accepted, self.raised, advertiser)

    def span_of(self, minute: int) -> Span:
        return self.spans[bisect_right(self.spans, minute, key=lambda span: span.start) - 1]

    def provisional_version(self, minute: int) -> int:
        """A closed window keeps the position that closed it; an open one follows the log."""
        return next((closing.through + 1 for closing in self.closings if minute < closing.until), self.position)

    def has_lost(self, position: int) -> bool:
        """Whether a cursor or receipt comes from records that a restore, or trusting the disks, left behind."""
        return any(after < position < before for after, before in self.lost)

    def frozen(self) -> list[Range]:
        """The minutes around archives whose loss was accepted."""
        return joined((each.start, each.end) for each in self.absent.values() if each.frozen)

    def given_up(self) -> dict[str, FileRef]:
        """By name, the archives and blocks that were given up and have not expired, each with its own bucket if any."""
        files = [each.file for each in self.given_up_blocks.values() if each.file.end > self.counts_floor]
        files += [each.file for each in self.absent.values() if each.frozen]
        # A restored timeline's absences name the objects of the cluster that was backed up.
        buckets = {file.name: self.unheld[file.name].bucket for file in files if file.name in self.unheld}
        return {file.name: replace(file, bucket=buckets.get(file.name, "")) for file in files}

    def incomplete_in(self, start: int, end: int) -> list[Range]:
        return inside(self.incomplete, start, end)

    def marked_in(self, start: int, end: int) -> list[Range]:
        """The minutes that windows and invoices show as `incomplete`, for a lost file or for a lost stretch of log."""
        return joined([*self.incomplete_in(start, end), *inside(self.gaps, start, end)])

    @property
    def has_gone_back(self) -> bool:
        """Whether any earlier answer may have counted records that this log lacks."""
        return bool(self.lost or self.went_back_at)

    def counted_ranges(self, start: int, end: int) -> list[Range]:
        """The parts of the range in which exact windows may have counts, or have lost them."""
        files = [*self.select("block", start, end), *self.select("emptied", start, end)]
        return inside([*((file.start, file.end) for file in files), *self.erased], start, end)

    def unfoldable(self) -> set[str]:
        """The files that folds are built without."""
        return {name for name, each in self.absent.items() if each.uncounted_from < each.end and not each.refolded}

    def holds(self, names: Iterable[str]) -> bool:
        """Whether these are among the files, and none is known to be unreadable."""
        return all(name in self.files and (name not in self.absent or self.absent[name].found) for name in names)

    def judging_epochs(self) -> Iterator[Epoch]:
        """Those whose code a raw record can still meet. Earlier ones only label counts."""
        return applying_from(self.schedule, self.settings.dedup_start(self.final_until))

    def needed_lists(self) -> set[str]:
        """The files that some minute is counted under, or is about to be."""
        epochs = [epoch for _, epoch in between(self.schedule, self._lists_from)]
        return set(lists_of([*epochs, *(each.epoch for each in (self.pending, self.replay) if each)]))

    @property
    def _lists_from(self) -> int:
        """Lists hold addresses, and only raw records are judged by them. So they don't stay for the counts."""
        return self.kept if self.own_counts_floor is None else self.final_until

    def dropped_lists(self) -> dict[str, FileRef]:
        """Lists that the schedule names, and the files lack. Releases before 0.4.0 let such epochs take effect."""
        schedule = self.schedule if self.own_counts_floor is None else between(self.schedule, self._lists_from)
        named = lists_of(epoch for _, epoch in schedule)
        return {name: file_of(each) for name, each in named.items() if name not in self.files}

    def fold_schedule(self, start: int = 0) -> Schedule:
        """From that minute on, but for the lists that folds lack. Their windows' counts are neither shown nor kept."""
        lost = {name for name in self.unfoldable() if self.absent[name].file.kind == "list" and not self.holds([name])}
        return without(between(self.schedule, start), lost) if lost else self.schedule

    def unsealed(self, share: Share | None = None) -> tuple[int, int]:
        """The position after which the next run of the home, or of a stripe, begins, and its first generation."""
        era = self.spread.archiving
        runs, first = (self.spread.runs_of(share, era), era.opened) if share else (self.runs, 0)
        return (runs[-1].file.last, runs[-1].until) if runs else (first, 0)

    def foldable(self, start: int, end: int = END_OF_TIME) -> list[FileRef]:
        """The archives that a fold counts these minutes from."""
        without = self.unfoldable()
        return [file for file in self.select("archive", start, end) if file.name not in without]

    def own_archives(self, start: int, end: int = END_OF_TIME) -> list[FileRef]:
        """Those of `foldable` that the home needs to judge and count the events of its own log."""
        return [*filter(self.lineage().may_need, self.foldable(start, end))]

    def uncounted(self) -> list[Range]:
        """The minutes whose counts are unknown."""
        hidden = [(each.uncounted_from, each.end) for each in self.absent.values()]
        return joined([*hidden, (max(self.spread.current.owed_from, self.exact_until), END_OF_TIME)])

    def check_counted(self, start: int, end: int) -> None:
        if self.spread.current.owed_from < end and max(start, self.exact_until) < end:
            raise Unavailable("the open windows of this advertiser are being counted again; try again shortly")
        for each in self.absent.values():
            if each.hides(start, end):
                raise Unavailable(f"some of these windows have no counts: {each}; see `kestrel status`")

    def check_whole(self, start: int, end: int) -> None:
        """Raises if raw records of the range were given up."""
        for each in self.absent.values():
            if each.frozen and each.overlaps(start, end):
                raise Expired(f"raw records of this range are gone: {each}")

    def check_recountable(self, start: int, end: int, advertiser: str | None = None) -> None:
        """Raises unless a recount of the range would give its exact counts."""
        self.check_whole(start, end)
        self.check_complete(start, end, advertiser)

    def check_complete(self, start: int, end: int, advertiser: str | None) -> None:
        """Raises if archived records of the range are still to be counted."""
        self.check_counted(start, end)
        for each in self.absent.values():
            if each.held and not each.frozen and each.overlaps(start, end) and advertiser in (None, *each.advertisers):
                raise Unavailable(f"late events of this range are waiting: {each}; see `kestrel status`")
        if (
            (deferred := self.deferred)
            and deferred.overlaps(start, end)
            and advertiser in (None, *deferred.advertisers)
        ):
            raise Unavailable("late events of this range are being counted; try again shortly")

    def absences(self) -> list[Absence]:
        """With the deferred archive, whose records wait as held ones do."""
        return [*self.absent.values(), *filter(None, [self.deferred])]

    def set_aside(self) -> set[str]:
        """The stems of the files that must be neither merged nor uploaded."""
        return {each.file.stem for each in self.absences()}

    def holding(self, first: int, last: int) -> list[Absence]:
        """The absences for which records wait in the entries that end at the positions [first, last]."""
        return [each for each in self.absences() if any(first <= end <= last for end in each.held)]

    def select(self, kind: str, start: int = 0, end: int = END_OF_TIME) -> list[FileRef]:
        return self.table.select(kind, start, end)

    def campaign_blocks(self, start: int, end: int) -> list[FileRef]:
        """Without the blocks that hold only views, which are by far the largest."""
        return [block for block in self.select("block", start, end) if not block.has_only_views]

    def archives_around(self, start: int, end: int) -> list[FileRef]:
        """The files that a recount of [start, end) needs: the minutes around it decide which records are duplicates."""
        return self.select("archive", *self.settings.dedup_reach(start, end))

    def expirable(self) -> int:
        """The highest floor that retention allows. Minutes that are owed counts stay, or they would never get them."""
        spread = self.spread
        # Unarchived events may have been accepted under a longer retention, or an earlier barrier's floor.
        if self.archived < max(self.configured, spread.passed):
            return self.floor
        beyond_help = 0 if self.own_counts_floor is None else self.floor
        owed = (each.start for each in self.absences() if each.owes_counts and not 0 < each.end <= beyond_help)
        aged = (self.archived_time - self.settings.retention_ms) // MINUTE_MS
        barriers = [each.floor for each in (spread.barrier, spread.announced) if each and spread.stripes]
        return min(self.exact_until, max(aged, self.change.floor if self.change else aged), *owed, *barriers)

    def counts_expirable(self, floor: int) -> int:
        """The highest floor that the counts' own retention allows, beside that one of the raw records."""
        if not self.change or self.archived < self.configured:
            return self.counts_floor
        aged = (self.archived_time - self.change.counts_retention_ms) // MINUTE_MS
        owed = (each.start for each in self.absences() if each.owes_counts)  # Or invoices would take them for empty.
        return max(self.counts_floor, min(floor, max(aged, self.change.counts_floor), *owed))

    def has_staged(self, replay: Replay, floor: int) -> bool:
        """Whether the minutes that are about to expire could be switched without their raw records."""
        if not (self.counts_outlast and replay.rounds) or any(
            low < floor and replay.start < high for low, high in self.frozen()
        ):
            return False
        expiring = self.select("archive", max(self.floor, replay.start), floor)
        return floor <= replay.final_until or all(file.last <= replay.counted for file in expiring)
