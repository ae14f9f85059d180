"""The one structure that decides where each window's answer comes from. A pure function of a log prefix."""

from collections.abc import Callable
from typing import Any

from kestrel.log.entry import Entry, Snapshot
from kestrel.settings import MINUTE_MS
from kestrel.timeline import checkpoint, histories, pauses, records
from kestrel.timeline.effects import (
    archiving,
    backups,
    block_lists,
    books,
    catalog,
    exemptions,
    following,
    forfeits,
    gaps,
    losses,
    replays,
    retention,
    rules,
    sources,
    stripes,
    upgrades,
)
from kestrel.timeline.prefix import Closing, Prefix
from kestrel.timeline.records import Record


def _begin_history(timeline: Prefix, record: records.Begun) -> bool:
    histories.begin(timeline.histories, record.name, timeline.position, timeline.time, record.forfeits)
    return True


EFFECTS: dict[type, Callable[[Prefix, Any], bool]] = {
    records.Begun: _begin_history,
    records.Cutover: archiving.cut_over,
    records.Sealed: archiving.seal,
    records.Named: archiving.name_advertisers,
    records.Rewrite: catalog.rewrite,
    records.Emptied: catalog.add_emptied,
    records.Placed: catalog.place,
    records.Uploading: catalog.begin_upload,
    records.Uploaded: catalog.finish_upload,
    records.Deleted: catalog.forget_objects,
    records.Missing: losses.miss,
    records.Found: losses.find,
    records.AcceptLoss: losses.accept_loss,
    records.Backfill: losses.backfill,
    records.Relisted: losses.relist,
    records.LossNoted: gaps.note_loss,
    records.WentBack: gaps.note_return,
    records.GapsClosed: gaps.close_gaps,
    records.Lists: block_lists.add_lists,
    records.Prepare: rules.prepare,
    records.Screened: rules.screen,
    records.Enforce: rules.enforce,
    records.BeginEpoch: replays.begin,
    records.Staged: replays.stage,
    records.Activate: replays.activate,
    records.Switch: replays.switch,
    records.CaughtUp: replays.catch_up,
    records.Forgo: replays.forgo,
    records.Cancel: replays.cancel,
    records.Exempt: exemptions.exempt_next,
    records.ExemptLogged: exemptions.exempt_logged,
    records.AcceptUnjudged: exemptions.accept_unjudged,
    records.Configure: retention.configure,
    records.Expire: retention.expire,
    records.Book: books.book,
    records.Filed: books.file_entries,
    records.Sources: sources.store,
    records.Exported: backups.note_export,
    records.Receive: backups.receive,
    records.Restore: backups.restore,
    records.Level: upgrades.raise_level,
    records.Planned: stripes.plan,
    records.Unplanned: stripes.drop_plan,
    records.Drained: stripes.drain,
    records.Opened: stripes.open_stripes,
    records.Gathered: stripes.gather,
    records.Announced: stripes.announce,
    records.Passed: stripes.pass_barrier,
    records.Recounted: stripes.take_recount,
    records.SealedStripes: stripes.seal_runs,
    records.Adopted: following.adopt,
    records.Released: following.release,
}


class Timeline(Prefix):
    """How each entry extends the prefix."""

    @classmethod
    def restore(cls, snapshot: Snapshot) -> "Timeline":
        return checkpoint.decode(snapshot.state, cls)

    def snapshot(self) -> Snapshot:
        return Snapshot(self.archived, self.archived_time, checkpoint.encode(self), self.position)

    @property
    def run(self) -> int:
        """The name under which the last entry's events are acknowledged."""
        return self.histories[-1].name if self.histories else pauses.run_of(self.pauses)

    def apply(self, entry: Entry) -> Record | None:
        """Advance by one committed entry. Returns its control record, if that took effect."""
        if not entry.position <= self.position + 1 <= entry.last:
            raise ValueError(f"entry {entry.position} does not follow position {self.position}")
        closed_until = self.settings.closed_until(entry.time)
        if closed_until > self.closed_until and self.closes_by_time:
            self.closings.append(Closing(closed_until, self.position))
        if not self.time:
            self.floor = max(0, (entry.time - self.settings.retention_ms) // MINUTE_MS)
        if is_skip := entry.count > 1 and not entry.events and not entry.payload:
            self.lost.append((entry.position - 1, entry.last))
            self.lost_at = 0
            self.pauses = tuple(each for each in self.pauses if each.position < entry.position)
            histories.cut(self.histories, entry.position - 1)
            # The checkpoint may have been ahead of the log that survived, and a step can only end where an entry does.
            self.closings = [Closing(each.until, min(each.through, entry.position - 1)) for each in self.closings]
            if self.following:  # Until its home has checked that no gathered record is gone.
                self.following.accepting = False
        if self.lost and not self.lost_at and self.level >= 6:
            self.lost_at = entry.time
        if entry.time - self.time >= pauses.LEAST_MS and self.level >= 7 and not self.histories:
            self.pauses = pauses.with_pause(self.pauses, entry.position, entry.time, entry.time - self.time)
        self.position, self.time = entry.last, entry.time
        if entry.events and self.histories:
            self.histories[-1] = self.histories[-1].ending_at(entry.last)
        if is_skip:
            stripes.undo_openings(self, entry.position - 1)
        if self.announced:
            exemptions.place_exemptions(self, entry)
        if entry.events or not entry.payload:
            return None
        record: Record = records.decode_record(entry.payload)
        self.table.removed.clear()
        if not EFFECTS[type(record)](self, record):
            return None
        if self.absent and self.level >= 8 and not self.following:
            forfeits.note_forfeits(self, isinstance(record, records.Level | records.Restore))
        if self.refolded == self.position and not isinstance(record, records.Opened):
            stripes.recount_all(self)  # What made the home's folds outdated did the same to the stripes' counts.
        return record
