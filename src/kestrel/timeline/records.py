"""Control records: everything besides events and ticks that can change an answer.

A record states what it was computed from. The timeline ignores one whose basis has changed.
"""

import msgspec
from msgspec import UNSET, Struct, UnsetType

from kestrel import levels
from kestrel.counting.epoch import Epoch, Exemption
from kestrel.errors import Invalid
from kestrel.settings import Change
from kestrel.timeline.absences import Absence
from kestrel.timeline.files import FileRef, RunRef
from kestrel.timeline.stripes import Barrier, Stamp, Stretch, Tally

Held = dict[str, tuple[tuple[int, ...], tuple[str, ...]]]
"""For each absent file that late records have to wait for: where their entries end, and their advertisers."""


class _Record(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """A replica that meets an unknown field stops. If it ignored the field, its timeline would differ from others."""


class Level(_Record, frozen=True):
    """The upgrade is finished. The entries after this one may use all that the level offers."""

    level: int
    salt: bytes = b""
    """For the ids of a history that has none."""


@levels.since(8)
class Begun(_Record, frozen=True):
    """The next entries of events belong to a new `History`."""

    name: int
    forfeits: int


@levels.since(8)
class LossNoted(_Record, frozen=True):
    """An operator accepted the loss of this log's positions up to `resume`. A leader logs it before it serves."""

    resume: int
    present: int = 0
    """The latest that the minute can be, by the replicas' clocks. After a long pause, log time is still behind it."""


@levels.since(8)
class WentBack(_Record, frozen=True):
    """The bucket's journal has shown that this log went back to a snapshot."""

    present: int = 0
    """The latest that the time can be, by the replicas' clocks. Log time may still be the snapshot's."""


@levels.since(8)
class GapsClosed(_Record, frozen=True):
    """An operator says that all events of the timeline's `gaps` have been sent again."""


class Cutover(_Record, frozen=True):
    """The slow path archived the positions (after, through], counted the late ones, and closed what had closed."""

    after: int
    through: int
    through_time: int
    exact_until: int
    switched: int
    """`Timeline.switched` when it was counted."""
    files: tuple[FileRef, ...] = ()
    digest: int = 0
    """Of the counts of the windows that it closes, to compare with the fast path's."""
    amended: dict[str, tuple[int, int]] = {}
    """For each advertiser whose exact counts change, a range of minutes that covers the change."""
    held: Held = {}
    deferred: Held = {}
    """The one archive among `files`, if any, whose late records are left for the next step to judge and count."""
    removed: tuple[str, ...] = ()
    """The archive that the last step deferred, and its index. Their records are in `files` now."""
    advertisers: tuple[str, ...] = ()
    """Those of its records."""
    amended_runs: dict[str, tuple[tuple[int, int], ...]] = {}
    """Narrower ranges for some of `amended`, which leave out minutes that don't change."""
    held_in_stripes: dict[int, tuple[int, int]] = {}
    """For `Spread.held`."""
    linear_digest: bool = False
    """Otherwise `digest` is a `digest_of_level_5`. The two differ only with added types, sums or views."""


class Named(_Record, frozen=True):
    """Advertisers that were found in the counts themselves."""

    advertisers: tuple[str, ...]
    is_last: bool


class Sealed(_Record, frozen=True):
    """The slow path wrote the ids from the end of the last run to the end of the archive into another run."""

    run: RunRef


class BeginEpoch(_Record, frozen=True):
    epoch: Epoch
    replay_from: int | None
    needs_lists: bool = False
    """It has no effect unless the timeline holds the epoch's lists. False in the logs of releases before 0.4.0."""
    catches_up: bool = False
    """It is of the windows that closed between the epoch's activation and its `Enforce`, so it comes in no order."""


class Staged(_Record, frozen=True):
    """A replay task counted the records in positions (after, through] and minutes [start, end)."""

    epoch: int
    after: int
    through: int
    start: int
    end: int
    files: tuple[FileRef, ...] = ()
    events: int = 0
    exempt: tuple[Exemption, ...] = ()
    caught: dict[str, tuple[int, int]] = {}
    """Invalid impressions and clicks, by rule."""
    final_until: int = 0
    """The minutes before this can get no records after `through`, since they are older than retention."""


class Exempt(_Record, frozen=True):
    """Exemptions, by epoch, whose positions count from the next entry. They lapse unless that is one of events."""

    exemptions: tuple[tuple[int, Exemption], ...]


class ExemptLogged(_Record, frozen=True):
    """Exemptions, by epoch, of earlier records that no exact count includes. Every fold has to be built again."""

    archived: int
    switched: int
    exemptions: tuple[tuple[int, Exemption], ...]


class AcceptUnjudged(_Record, frozen=True):
    """An operator lets invoices bill the events that have so far passed the epoch's custom rules without a verdict."""

    epoch: int


class Lists(_Record, frozen=True):
    """Block lists that an order is about to name. Each stays until retention has passed the last epoch that does."""

    files: tuple[FileRef, ...]


class Prepare(_Record, frozen=True):
    """Fast paths begin to count the open windows under the epoch too, out of sight."""

    epoch: Epoch
    needs_lists: bool = False


class Screened(_Record, frozen=True):
    """The pending epoch's custom rules have been tried on all earlier events of the open windows."""

    epoch: int
    exempt: tuple[Exemption, ...] = ()
    since: int = 0
    """`Spread.pending.since` when the trial began. That moves if a stripe reports events that it could not try."""


class Enforce(_Record, frozen=True):
    """The pending epoch governs the windows that are open at this record, and all later ones."""

    epoch: int
    changed: tuple[str, ...] = ()
    """The advertisers whose counts it changes, if it has a notice for them."""
    needs_lists: bool = False


class Activate(_Record, frozen=True):
    """In logs of release 0.1.0: a replay's epoch governs from the first minute that no event can have reached."""

    epoch: int


class Restatement(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """What a replay did to the minutes [start, end)."""

    start: int
    end: int
    counts: dict[str, tuple[int, ...]]
    """For each advertiser whose counts it changed: its valid impressions and clicks before, and then after."""
    campaigns: dict[str, dict[str, tuple[int, ...]]] = {}
    """The same by campaign, where they differ. Replays before release 0.3.0 have none."""
    abridged: tuple[str, ...] = ()
    """The advertisers with more changed campaigns than `campaigns` has room for."""
    minutes: dict[str, dict[str, tuple[tuple[int, int], ...]]] = {}
    """Where each of `campaigns` changed. Replays before release 0.4.0 have none."""
    rough: bool = False
    """Those ranges may also hold minutes that did not change."""
    types: dict[str, dict[str, dict[str, tuple[int, ...]]]] = {}
    """By advertiser, campaign and `type/part`: the measures before, and then after. The campaign "" is the total."""


class Switch(_Record, frozen=True):
    """Every replayed window changes to the epoch at once."""

    epoch: int
    changed: tuple[str, ...] = ()
    """The advertisers whose counts it changes, if it has a notice for them."""
    restated: Restatement | None = None
    needs_lists: bool = False


class CaughtUp(_Record, frozen=True):
    """The minutes [start, end), which closed during the epoch's activation, change to it beside another's replay."""

    epoch: Epoch
    start: int
    end: int
    through: int
    switched: int
    files: tuple[FileRef, ...]
    """They count all records of those minutes up to `through`."""
    exempt: tuple[Exemption, ...] = ()
    changed: tuple[str, ...] = ()
    restated: Restatement | None = None


class Forgo(_Record, frozen=True):
    """The replay gives up its expired minutes, since an operator has given up a staged block of theirs."""

    epoch: int


class Cancel(_Record, frozen=True):
    epoch: int
    abandons: bool = False
    """The replay is dropped even if its epoch has taken over the open windows."""


class Rewrite(_Record, frozen=True):
    """Compaction: the same contents in other files."""

    removed: tuple[str, ...]
    added: tuple[FileRef, ...]


class Emptied(Rewrite, frozen=True):
    """Adds files that list the windows which a replay is about to leave without counts, and removes none."""


class Missing(_Record, frozen=True):
    """No copy of these files can be had, so the partition goes on without them."""

    names: tuple[str, ...]
    folding: bool = False
    """A fold has to be built without them."""
    lists: tuple[FileRef, ...] = ()
    """Block lists, which the timeline may not have among its files. Releases before 0.4.0 put them in `names`."""


class Found(_Record, frozen=True):
    """These absent files can be read again. They stay absent until their `Backfill`."""

    names: tuple[str, ...]
    refolds: bool = False
    """Folds that went without an archive are built again. False in the logs of releases before 0.4.0."""


class AcceptLoss(Rewrite, frozen=True):
    """An operator gives up the first of the removed files, which is absent."""


class Backfill(Rewrite, frozen=True):
    """These files are back, rebuilt or given up, and the minutes now count all their records up to `through`."""

    names: tuple[str, ...]
    minutes: tuple[tuple[int, int], ...]
    through: int
    switched: int


class Relisted(Backfill, frozen=True):
    """These files were given up, and a copy has turned up. The added ones hold their contents, and new counts."""


class Placed(_Record, frozen=True):
    holders: dict[str, tuple[str, ...]]


class Uploading(_Record, frozen=True):
    """From here on, the bucket may have objects of these files."""

    bucket: str
    names: tuple[str, ...]


class Uploaded(_Record, frozen=True):
    """The objects have been read back, so the bucket takes the place of the files' holders, or of their last bucket."""

    bucket: str
    names: tuple[str, ...]


class Deleted(_Record, frozen=True):
    """The objects of these dropped files are gone."""

    names: tuple[str, ...]


class Configure(_Record, frozen=True):
    """The entries after this one are under another lateness and retention."""

    change: Change
    lowers_floor: bool = False
    """For a log that `has_first_floor`. False in the logs of earlier releases."""


class Expire(_Record, frozen=True):
    floor: int
    overtakes: bool = False
    """Whether it may pass the start of an unfinished replay, which then begins at the floor."""
    spares: bool = False
    """That replay keeps the minutes for which it has all counts, so that invoices still get its credit."""
    counts_floor: int | UnsetType = UNSET
    """Only where counts have a retention of their own. Then either floor may stay where it is."""


class Book(_Record, frozen=True):
    """Sets one entry of an advertiser's books (rates, an invoice), if the books have not changed since `seen`."""

    advertiser: str
    seen: int
    key: str
    value: bytes
    start: int | None = None
    """The first minute that it bills or prices. Unless `settled` is given, that must not have expired."""
    more: dict[str, bytes] = {}
    """Further entries to set."""
    files: tuple[FileRef, ...] = ()
    """They hold the entries that are too large for the log. If `key` is one of those, `value` is empty."""
    settled: int | None = None
    """For an invoice of expired minutes: `Timeline.settled` when it was drafted."""


class Filed(Rewrite, frozen=True):
    """Entries of the books moved into files, with the final counts of the billed periods that end by `settled`,
    and the uninvoiced counts of the minutes before it."""

    keys: dict[str, list[str]]
    settled: int
    kept: int
    seen: int | None = None
    """The position that it was computed at. None in the logs of earlier releases, which kept no uninvoiced counts."""


class Sources(_Record, frozen=True):
    """Sets what is remembered of imported files, if none has changed since `seen`. An empty value forgets one."""

    seen: int
    values: dict[str, bytes]


class Exported(_Record, frozen=True):
    """A backup was given this log's timeline. A log that holds the record also holds all that the backup does."""

    mark: int


class Receive(_Record, frozen=True):
    """Files of a backup, of kind "incoming": kept and repaired, but part of no answer until `Restore`."""

    files: tuple[FileRef, ...]


class Restore(_Record, frozen=True):
    """A partition that holds nothing yet becomes a backed-up timeline.

    Its entry must skip past every position that the backed-up cluster can have reached.
    """

    state: bytes


class Planned(_Record, frozen=True):
    """These new stripes are to take the partition's impressions. With none, its own log is."""

    stripes: tuple[int, ...]


class Unplanned(_Record, frozen=True):
    """The present logs stay after all."""


class Drained(_Record, frozen=True):
    """The present logs stop taking impressions: the home at once, and stripes at the next barrier."""

    plan: int
    """The position of the `Planned` record."""


class Opened(_Record, frozen=True):
    """The planned logs take over. The others retire once their impressions are archived."""

    plan: int


class Gathered(_Record, frozen=True):
    """The next stretch of each of `Spread.seats`. Its entry has a position for each event, and then one for itself."""

    basis: tuple[int, ...]
    """`Timeline.counting_basis` when they were counted."""
    stretches: tuple[Stretch, ...]
    as_of: int
    """The log time before which no stripe had saved any further event, or 0."""
    counts: bytes
    """What the events add to the open windows."""
    pending: bytes | None
    """The same under the pending epoch, if all stripes could screen and count under it."""


class Announced(_Record, frozen=True):
    """A barrier begins, with the terms that are due at this record."""


class Passed(_Record, frozen=True):
    """Every stripe has been gathered exactly to its copy of the barrier, so the barrier's windows close here."""


class Recounted(_Record, frozen=True):
    """The counts that a tally lacked in the minutes before `until`, from the stripes' archives."""

    is_pending: bool
    tally: Tally
    until: int
    counts: bytes
    hashed: int = 0
    """A minute of very many rows takes several records. This is the tally's next `hashed`."""
    begins_again: bool = False
    """It brings no counts. The leader could get the sum from no replica, so all of it is owed."""


class SealedStripes(_Record, frozen=True):
    """As `Sealed`, for some of the stripes."""

    runs: tuple[RunRef, ...]


class Adopted(_Record, frozen=True):
    """In a stripe's log: the later entries are under this barrier."""

    barrier: Barrier


class Released(_Record, frozen=True):
    """In a stripe's log: its home has archived the positions up to `through`, so the stripe may drop them."""

    stamp: Stamp
    through: int
    home_position: int
    exact_until: int
    runs: tuple[RunRef, ...]
    absent: tuple[Absence, ...]
    through_time: int = 0


_ResizeRecord = Planned | Unplanned | Drained | Opened
_StripeRecord = Gathered | Announced | Passed | Recounted | SealedStripes | Adopted | Released
_EpochRecord = Lists | Prepare | Screened | Enforce | BeginEpoch | Staged | Activate | Switch | Forgo | Cancel
_RuleRecord = Exempt | ExemptLogged | AcceptUnjudged
_FileRecord = Rewrite | Emptied | Placed | Uploading | Uploaded | Deleted
_LossRecord = Missing | Found | AcceptLoss | Backfill | Relisted | LossNoted | WentBack | GapsClosed
_RetentionRecord = Configure | Expire
_BackupRecord = Exported | Receive | Restore
Record = (
    _BackupRecord
    | Level
    | Begun
    | _ResizeRecord
    | _StripeRecord
    | Cutover
    | Named
    | Sealed
    | _EpochRecord
    | CaughtUp
    | _RuleRecord
    | _LossRecord
    | _FileRecord
    | _RetentionRecord
    | Book
    | Filed
    | Sources
)

encode_record = msgspec.msgpack.Encoder().encode
decode_record = msgspec.msgpack.Decoder(Record).decode


def readable(record: Record, level: int) -> bytes:
    """Encodes a record, and raises unless all replicas at that level can read it: it would stop them for good."""
    if not isinstance(record, Level):
        levels.check_known(record, level, "logging")
    try:
        decode_record(payload := encode_record(levels.trimmed(record, level)))
    except (msgspec.MsgspecError, OverflowError, RecursionError, TypeError, ValueError) as error:
        raise Invalid(f"the log can't hold this {type(record).__name__} record: {error}") from error
    return payload
