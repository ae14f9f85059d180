"""The one structure that decides where each window's answer comes from. A pure function of a log prefix."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec
from msgspec.structs import asdict, replace

from kestrel.counting.caught import added
from kestrel.counting.epoch import Epoch, Exemption
from kestrel.counting.schedule import replay_end
from kestrel.errors import Damaged
from kestrel.limits import RESTATEMENTS
from kestrel.log.entry import Entry, Snapshot
from kestrel.settings import END_OF_TIME, MINUTE_MS, Change
from kestrel.timeline import records, unjudged
from kestrel.timeline.absences import Absence, Range, inside, joined, keeping, outside
from kestrel.timeline.epochs import Pending, Replay, during
from kestrel.timeline.files import FileRef, RunRef
from kestrel.timeline.lists import absence_of
from kestrel.timeline.prefix import EXPORTS, FORMAT, Books, Closing, Prefix
from kestrel.timeline.records import Record
from kestrel.timeline.revisions import note_advertisers, with_revision
from kestrel.timeline.spans import RECENT_SPANS, Span, overwrite
from kestrel.timeline.table import FileTable
from kestrel.timeline.unjudged import Accepted

_Taking = records.Prepare | records.Enforce | records.BeginEpoch | records.Switch


class Timeline(Prefix):
    """How each entry extends the prefix."""

    @classmethod
    def restore(cls, snapshot: Snapshot) -> "Timeline":
        timeline = msgspec.msgpack.decode(snapshot.state, type=cls)
        if not 1 <= timeline.format <= FORMAT:
            raise Damaged(f"checkpoint format {timeline.format} is unknown to this release; upgrade the node")
        if timeline.format == 1:
            timeline.last_replay = timeline.last_epoch
        if timeline.format < 4:
            timeline.unnamed = True
            timeline._mark_old_losses()
        timeline.format, timeline.files = FORMAT, FileTable(timeline.files)
        return timeline

    def _mark_old_losses(self) -> None:
        """Only a backfill made spans of amendments, and it took frozen minutes only if they had lost their counts."""
        given_up = [(each.start, each.end) for each in self.absent.values() if each.frozen and each.held]
        backfilled = [(span.start, span.end) for span in self.spans if span.cause == "amendment"]
        uncounted = [part for each in self.frozen() for part in inside(backfilled, *each)]
        self.incomplete = joined([*self.incomplete, *given_up, *uncounted])

    def snapshot(self) -> Snapshot:
        # The files come last, so that their megabytes are copied only once.
        others = {name: value for name, value in asdict(self).items() if name != "files"}
        state = b"".join([msgspec.msgpack.encode(others | {"files": msgspec.Raw()}), *self.table.encoded()])
        return Snapshot(self.archived, self.archived_time, state, self.position)

    def apply(self, entry: Entry) -> Record | None:
        """Advance by one committed entry. Returns its control record, if that took effect."""
        if not entry.position <= self.position + 1 <= entry.last:
            raise ValueError(f"entry {entry.position} does not follow position {self.position}")
        closed_until = self.settings.closed_until(entry.time)
        if closed_until > self.closed_until:
            self.closings.append(Closing(closed_until, self.position))
        if not self.time:
            self.floor = max(0, (entry.time - self.settings.retention_ms) // MINUTE_MS)
        if entry.count > 1 and not entry.events and not entry.payload:
            self.lost.append((entry.position - 1, entry.last))
            # The checkpoint may have been ahead of the log that survived, and a step can only end where an entry does.
            self.closings = [Closing(each.until, min(each.through, entry.position - 1)) for each in self.closings]
        self.position, self.time = entry.last, entry.time
        if self.announced:
            announced, self.announced = self.announced, ()
            for number in sorted({number for number, _ in announced}) if entry.events else ():
                self._note_raised(number, [each for own, each in announced if own == number])
            for number, each in announced if entry.events else ():
                if each.raised:
                    continue
                placed = replace(each, first=entry.position + each.first, last=entry.position + each.last)
                self._exempt(number, [placed])
                if self.pending and self.pending.epoch.number == number:
                    self.pending.exempt([placed])
        if entry.events or not entry.payload:
            return None
        record: Record = records.decode_record(entry.payload)
        self.table.removed.clear()
        return record if self._apply(record) else None

    def _apply(self, record: Record) -> bool:
        match record:
            case records.Cutover():
                return self._cut_over(record)
            case records.Named():
                self._note_advertisers(record.advertisers)
                self.unnamed &= not record.is_last
                return True
            case records.Sealed():
                return self._seal(record.run)
            case records.Lists():
                self._add(tuple(file for file in record.files if file.name not in self.files))
                self._keep_lists(file.name for file in record.files)
                return True
            case records.Prepare():
                return self._may_take(record, record.epoch) and self._prepare(record)
            case records.Screened() | records.Enforce():
                if self.pending is None or self.pending.epoch.number != record.epoch:
                    return False
                if isinstance(record, records.Enforce):
                    return self._may_take(record, self.pending.epoch) and self._enforce(self.pending, record)
                exempt = record.exempt if self.pending.screened else self._note_raised(record.epoch, record.exempt)
                return self.pending.screen((*self.exempt.get(record.epoch, ()), *exempt))
            case records.AcceptUnjudged():
                if self.replay and self.replay.epoch.number == record.epoch:
                    return False
                self.accepted[record.epoch] = Accepted(self.position, self.exact_until)
                self.raised.pop(record.epoch, None)
                self.expired_unjudged.pop(record.epoch, None)
                return True
            case records.BeginEpoch():
                return self._may_take(record, record.epoch) and self._begin(record)
            case records.Exempt():
                self.announced = record.exemptions
                return True
            case records.ExemptLogged():
                return self._exempt_logged(record)
            case records.Missing():
                return self._miss(record)
            case records.Found():
                for name in self.absent.keys() & set(record.names):
                    self._find(self.absent[name], record.refolds)
                return True
            case records.AcceptLoss():
                return self._accept_loss(record)
            case records.Backfill():
                return self._backfill(record)
            case records.Filed():
                return self._file(record)
            case records.Emptied():
                self._add(record.added)
                return True
            case records.Rewrite():
                return self._rewrite(record)
            case records.Placed():
                for name in self.files.keys() & record.holders.keys():
                    if not self.files[name].bucket:
                        self.files[name] = replace(self.files[name], holders=record.holders[name])
                return True
            case records.Uploading():
                for file in self._outside(record.bucket, record.names):
                    self.unheld[file.name] = replace(file, holders=(), bucket=record.bucket)
                return True
            case records.Uploaded():
                for file in self._outside(record.bucket, record.names):
                    self.unheld.pop(file.name, None)
                    self.files[file.name] = replace(file, holders=(), bucket=record.bucket)
                return True
            case records.Deleted():
                for name in record.names:
                    self.unheld.pop(name, None)
                return True
            case records.Configure():
                return self._configure(record.change, record.lowers_floor)
            case records.Expire():
                return self._expire(record)
            case records.Book():
                return self._book(record)
            case records.Exported():
                self.exports = [*self.exports[1 - EXPORTS :], record.mark]
                return True
            case records.Receive():
                self._add(tuple(replace(file, kind="incoming") for file in record.files))
                return True
            case records.Restore():
                return self._take_backup(Timeline.restore(Snapshot(0, 0, record.state)))
        if self.replay is None or self.replay.epoch.number != record.epoch:
            return False
        match record:
            case records.Staged():
                return self._stage(self.replay, record)
            case records.Activate():
                return self._activate(self.replay)
            case records.Switch():
                return self._may_take(record, self.replay.epoch) and self._switch(self.replay, record)
            case records.Forgo():
                self._forgo(self.replay, max(self.replay.start, self.floor))
                return True
            case records.Cancel():
                return self._cancel(self.replay, record.abandons)

    def _cut_over(self, record: records.Cutover) -> bool:
        if record.after != self.archived or record.switched != self.switched:
            return False
        if not record.after <= record.through < self.position:
            return False
        if (record.through, record.exact_until) == (self.archived, self.exact_until):
            # A closing with no records left to archive has the same `after` when it is proposed a second time.
            return False
        closing = self.closings[0] if self.closings else None
        if closing and record.through > closing.through:
            return False
        if record.removed[:1] != ((self.deferred.file.name,) if self.deferred else ()):
            return False
        if record.exact_until != self.exact_until:
            if closing != Closing(record.exact_until, record.through):
                return False
            del self.closings[0]
            self._mark(self.exact_until, record.exact_until, record.through, "close")
            self.exact_until = record.exact_until
            while self.runs and self.runs[0].file.end <= self.settings.dedup_start(self.exact_until):
                del self.runs[0]
        self.archived, self.archived_time = record.through, record.through_time
        self._drop([self.files[name] for name in record.removed if name in self.files])
        self._add(record.files)
        self._note_late([*record.amended.items()])
        self._revise(start for start, _ in record.amended.values())
        self._note_advertisers(record.advertisers)
        self.unnamed |= not record.advertisers and any(file.kind == "archive" for file in record.files)
        self.deferred = None
        for name, waiting in record.deferred.items():
            self.deferred = Absence.of(self.files[name], self.settings).holding(*waiting)
        for name in self.absent.keys() & record.held.keys():
            self.absent[name] = self.absent[name].holding(*record.held[name])
        return True

    def _note_advertisers(self, names: Iterable[str]) -> None:
        note_advertisers(self.advertisers, names, self.settings.first_unreached(self.time), self.floor)

    def _seal(self, run: RunRef) -> bool:
        if (run.file.first - 1, run.since) != self.unsealed() or run.file.last != self.archived:
            return False
        self.runs.append(run)
        return True

    def _miss(self, record: records.Missing) -> bool:
        before = dict(self.absent)
        waiting = [each for each in before.values() if each.held and not each.frozen]
        for name in (name for name in record.names if name in self.files):
            if (absence := self.absent.get(name)) is None:
                absence = Absence.of(self.files[name], self.settings)
                if self.deferred and self.deferred.file.name == name:
                    absence, self.deferred = absence.holding(self.deferred.held, self.deferred.advertisers), None
                # Records that already wait in its minutes now need this file too.
                for other in waiting:
                    if other.overlaps(absence.start, absence.end):
                        absence = absence.holding(other.held, other.advertisers)
            if absence.refolded:
                whole = Absence.of(absence.file, self.settings)
                absence = replace(absence, start=whole.start, end=whole.end, refolded=False)
            if record.folding and absence.file.kind == "archive" and self.exact_until < absence.end:
                first = min(absence.uncounted_from, max(absence.start, self.exact_until))
                absence = replace(absence, uncounted_from=first)
            self.absent[name] = replace(absence, found=False)
        for file in record.lists:
            self._miss_list(file, record.folding)
        if self.absent == before:
            return False
        self.switched = self.position
        return True

    def _miss_list(self, file: FileRef, folding: bool) -> None:
        absence = absence_of(file, self.schedule, self.floor)
        if file.name not in self.files:
            if file.name not in self.needed_lists():
                return
            self._add((file,))
        if (known := self.absent.get(file.name)) and known.end:
            start = min(known.start, absence.start) if absence.end else known.start
            absence = replace(known, start=start, end=max(known.end, absence.end), found=False)
        if folding and self.exact_until < absence.end:
            absence = replace(absence, uncounted_from=min(absence.uncounted_from, max(absence.start, self.exact_until)))
        self.absent[file.name] = absence

    def _find(self, absence: Absence, refolds: bool) -> None:
        absence = replace(absence, found=True)
        if absence.file.kind == "list" and absence.end:
            if absence.hides(self.closed_until, END_OF_TIME):
                self.refolded = self.position
            absence = absence.ended_at(self.closed_until if absence.owes_counts else 0)
            self.switched = self.position
        elif refolds and absence.file.kind == "archive" and self.exact_until < absence.end:
            if absence.uncounted_from < absence.end:
                self.refolded = self.position
            absence, self.switched = replace(absence, refolded=True).ended_at(self.exact_until), self.position
        self.absent[absence.file.name] = absence

    def _may_take(self, record: _Taking, epoch: Epoch) -> bool:
        return not record.needs_lists or self.holds(epoch.list_files())

    def _end_lack_of_lists(self, start: int, end: int) -> None:
        """The minutes [start, end) have been counted anew, under an epoch whose lists are held."""
        for name, each in self.absent.items():
            if each.file.kind == "list" and 0 < each.end <= end:
                self.absent[name] = each.ended_at(start if start > self.floor else 0)

    def _accept_loss(self, record: records.AcceptLoss) -> bool:
        absence = self.absent.get(record.removed[0])
        if absence is None or absence.end > self.exact_until or not self._rewrite(record):
            return False
        if absence.file.kind in ("block", "emptied"):
            self.erased = joined([*self.erased, minutes := (absence.file.start, absence.file.end)])
            self.nameless = joined([*self.nameless, minutes]) if self.unnamed else self.nameless
        first = absence.start if absence.file.kind == "block" else absence.uncounted_from
        self.absent[record.removed[0]] = replace(absence, accepted=True, uncounted_from=first)
        if absence.held and absence.file.kind == "archive":  # Those events will never be counted.
            self.incomplete = joined([*self.incomplete, (absence.start, absence.end)])
            for span in [span for span in self.spans if absence.overlaps(span.start, span.end)]:
                self._mark(max(span.start, absence.start), min(span.end, absence.end), span.through, "amendment")
        self.switched = self.position
        return True

    def _backfill(self, record: records.Backfill) -> bool:
        if record.switched != self.switched or not self.absent.keys() >= set(record.names):
            return False
        if not self.files.keys() >= set(record.removed):
            return False
        self._drop([self.files[name] for name in record.removed])
        self._add(record.added)
        for start, end in joined((max(start, self.floor), end) for start, end in record.minutes):
            self._mark(start, end, record.through, "amendment")
        waited = [self.absent[name] for name in record.names]
        self._note_late([(name, (each.start, each.end)) for each in waited for name in each.advertisers])
        # These minutes had no counts, and not all of their raw records are left to count them from.
        uncounted = [(self.absent[name].uncounted_from, self.absent[name].end) for name in record.names]
        recountable = list(outside(self.frozen(), self.floor, END_OF_TIME))
        self.incomplete = joined(
            [*self.incomplete, *(part for each in uncounted for part in outside(recountable, *each))]
        )
        for name in record.names:
            absence = replace(self.absent.pop(name), uncounted_from=END_OF_TIME)
            if absence.frozen:
                self.absent[name] = absence
            elif held := tuple(end for end in absence.held if end > record.through):
                self.absent[name] = replace(absence, held=held)
        self.switched = self.position
        return True

    def _prepare(self, record: records.Prepare) -> bool:
        epoch = record.epoch
        if epoch.number <= (self.pending.epoch if self.pending else self.in_force).number:
            return False
        # The releases that checked no lists screened no definitions.
        needs_screening = epoch.needs_screening() if record.needs_lists else epoch.custom_rules()
        self.pending = Pending(epoch, screened=not needs_screening)
        self.last_epoch = max(self.last_epoch, epoch.number)
        return True

    def _enforce(self, pending: Pending, record: records.Enforce) -> bool:
        if not pending.screened:
            return False
        number, start = record.epoch, self.closed_until
        # The epochs that it passes over begin and end here.
        self.began = dict.fromkeys(range(self.in_force.number + 1, number), start) | self.beginnings()
        self.enforced = self.enforced | {number: start}
        self._keep_lists(self.in_force.list_files())
        self._govern(start, replace(pending.epoch, continues=self.epoch_of(start).layer))
        self._end_lack_of_lists(start, END_OF_TIME)
        self.pending = None
        if pending.epoch.needs_screening():
            # What its replay exempted from here on was never part of the recount.
            replayed = during(self.exempt.pop(number, ()), 0, start)
            self._exempt(number, (*replayed, *during(pending.epoch.exempt, start, END_OF_TIME)))
        self._note_changed(number, record.changed)
        self._bound_replay()
        return True

    def _begin(self, record: records.BeginEpoch) -> bool:
        number = record.epoch.number
        if self.replay or (number > self.in_force.number if record.catches_up else number <= self.last_replay):
            return False
        if not record.catches_up:
            self.last_epoch, self.last_replay, self.replayed_events = max(self.last_epoch, number), number, 0
        start = END_OF_TIME if record.replay_from is None else max(record.replay_from, self.floor)
        self.replay = Replay(self.with_exemptions(record.epoch), start, catches_up=record.catches_up)
        self._bound_replay()
        return True

    def _bound_replay(self) -> None:
        """A replay ends where its own epoch, or a newer one, has taken over the open windows."""
        if (replay := self.replay) and (end := replay_end(self.schedule, replay.epoch.number)) < END_OF_TIME:
            replay.governs = end
            if replay.start >= end:
                self._drop_replay(replay)

    def _drop_replay(self, replay: Replay) -> None:
        self.replay, number = None, replay.epoch.number
        if not any(epoch.layer == number for _, epoch in self.schedule):
            self._drop([file for file in self.select("block") if file.epoch == number])

    def _keep_lists(self, names: Iterable[str]) -> None:
        """Until the present minutes expire, since an invoice or an undo may need them after their epoch is replaced."""
        for name in self.files.keys() & set(names):
            self.files[name] = replace(self.files[name], end=self.settings.first_unreached(self.time))

    def _note_changed(self, number: int, advertisers: tuple[str, ...]) -> None:
        if advertisers:
            self.changed[number] = tuple(dict.fromkeys((*self.changed.get(number, ()), *advertisers)))

    def _stage(self, replay: Replay, record: records.Staged) -> bool:
        if record.after != replay.counted or not record.after <= record.through <= self.archived:
            return False
        if replay.done and record.through != replay.through:
            return False
        if not any(start <= record.start < record.end <= end for start, end in replay.gaps()):
            return False
        replay.through = record.through
        replay.cover(record.start, record.end)
        replay.events += record.events
        replay.caught = added(replay.caught, record.caught)
        if record.exempt:
            exempt = during(record.exempt, 0, replay.governs or END_OF_TIME)
            self._exempt(record.epoch, self._note_raised(record.epoch, exempt))
        self._add(record.files)
        if not replay.gaps():
            replay.end_round()
            if self.configured <= record.through:
                replay.final_until = max(replay.final_until, record.final_until)
        return True

    def _activate(self, replay: Replay) -> bool:
        if replay.governs is not None:
            return False
        replay.governs = self.settings.first_unreached(self.time)
        self._govern(replay.governs, replay.epoch)
        if replay.start >= replay.governs:
            self.replay = None
        return True

    def _switch(self, replay: Replay, record: records.Switch) -> bool:
        if replay.governs is None or self.exact_until < replay.governs or replay.counted != self.archived:
            return False
        if self.deferred:  # The replay has counted those records, and the next step would count them again.
            return False
        number, start, until = record.epoch, replay.start, replay.governs
        if start >= until:  # Retention has passed all its minutes.
            self._drop_replay(replay)
            return True
        frozen, before = self.frozen(), self.schedule
        self._keep_lists(replay.epoch.list_files())
        self._govern(start, replay.epoch)
        self.schedule = keeping(frozen, before, [*self.schedule, *(item for item in before if item[0] >= until)])
        self._end_lack_of_lists(start, until)
        self._note_changed(number, record.changed)
        if record.restated and record.restated.counts:
            self.restated = dict([*self.restated.items(), (number, record.restated)][-RESTATEMENTS:])
        for low, high in outside(frozen, max(start, self.floor), until):
            self._mark(low, high, self.archived, "epoch")
        self.replay, self.switched = None, self.position
        if not replay.catches_up:
            self.replayed_events = replay.events
        replaced = [f for f in self.select("block") if f.epoch != number and start <= f.start and f.end <= until]
        self._drop([file for file in replaced if not any(file.overlaps(*minutes) for minutes in frozen)])
        return True

    def _cancel(self, replay: Replay, abandons: bool) -> bool:
        number = replay.epoch.number
        governs = any(epoch.number == number for _, epoch in self.schedule)
        if replay.start < END_OF_TIME and governs and not abandons:
            return False
        self._drop_replay(replay)
        if replay.start < END_OF_TIME and not governs:
            self.exempt.pop(number, None)
            self.raised.pop(number, None)
        return True

    def _rewrite(self, record: records.Rewrite) -> bool:
        if not record.removed or not self.files.keys() >= set(record.removed):
            return False
        self._drop([self.files[name] for name in record.removed])
        self._add(record.added)
        return True

    def _exempt(self, number: int, exemptions: Iterable[Exemption]) -> None:
        self.exempt[number] = (*self.exempt.get(number, ()), *exemptions)
        self._share_exemptions()

    def _exempt_logged(self, record: records.ExemptLogged) -> bool:
        if (record.archived, record.switched) != (self.archived, self.switched) or not record.exemptions:
            return False
        for number in sorted({number for number, _ in record.exemptions}):
            self._exempt(number, own := [each for epoch, each in record.exemptions if epoch == number])
            if then := self.accepted.get(number):  # That operator did not know of these.
                unjudged.note(self.raised, number, (each for each in own if each.first <= then.position))
        self.refolded = self.switched = self.position
        return True

    def _note_raised(self, number: int, found: Sequence[Exemption]) -> list[Exemption]:
        """Takes out the reports of events on which a rule raised, and returns the real exemptions."""
        unjudged.note(self.raised, number, (each for each in found if each.raised))
        return [each for each in found if not each.raised]

    def _note_late(self, amended: Sequence[tuple[str, Range]]) -> None:
        """An acceptance does not cover the late events that pass a suspended rule after it."""
        for number, then in self.accepted.items():
            for each in (each for each in self.exempt.get(number, ()) if each.last > self.position):
                marks = (
                    replace(each, advertiser=name).during(start, min(end, then.exact_until))
                    for name, (start, end) in amended
                )
                unjudged.note(self.raised, number, (mark for mark in marks if mark.start < mark.end))

    def _share_exemptions(self) -> None:
        self.schedule = [(first, self.with_exemptions(epoch)) for first, epoch in self.schedule]
        if self.replay:
            self.replay.epoch = self.with_exemptions(self.replay.epoch)

    def _configure(self, change: Change, lowers_floor: bool) -> bool:
        if not change.follows(self.change):
            return False
        if lowers_floor and self.has_first_floor:
            self.floor = min(self.floor, max(change.floor, (self.time - change.retention_ms) // MINUTE_MS))
        self.settings = self.settings.after(change, self.closed_until)
        self.change, self.configured = change, self.position
        if self.replay:  # A longer retention may admit late events to those minutes again.
            self.replay.final_until = 0
        return True

    def _expire(self, record: records.Expire) -> bool:
        floor = record.floor
        if self.replay and self.replay.start < floor and not record.overtakes:
            return False
        # An event that is not yet archived was accepted after `archived_time`, so it lies above this limit.
        if not self.floor < floor <= self.expirable():
            return False
        if self.replay and self.replay.start < floor and not (record.spares and self.has_staged(self.replay, floor)):
            self._forgo(self.replay, floor)
        self.floor = floor
        self._keep_unjudged()
        if not self.books:
            self.kept = floor
        # Records just below the floor still decide which ones above it are duplicates.
        old = self.table.ending_by(self.settings.dedup_start(floor))
        old = [file for file in old if file.kind != "block" or file.end <= self.kept]
        named = self.needed_lists() if any(file.kind == "list" for file in old) else ()
        self._drop([file for file in old if file.kind != "incoming" and file.name not in named])
        self.spans = [span for span in self.spans if span.end > floor]
        self.erased, self.nameless = (inside(each, floor, END_OF_TIME) for each in (self.erased, self.nameless))
        self.absent = {name: each for name, each in self.absent.items() if each.end > floor or name in self.files}
        while len(self.schedule) > 1 and self.schedule[1][0] <= self.kept:
            self.schedule[:2] = [(0, self.schedule[1][1])]
        self._forget_epochs()
        return True

    def _forgo(self, replay: Replay, floor: int) -> None:
        if self.books and replay.rounds and self.counted_ranges(replay.start, floor):
            replay.forgone_until = floor
        replay.begin_at(floor)

    def _keep_unjudged(self) -> None:
        """The counts of expired minutes go into the books, and can still be invoiced."""
        until, marks = self.final_until, defaultdict(list)
        for each in self.still_judgeable() if self.books else ():
            if each.start < until:
                marks[each.epoch].append(Exemption(each.rule, 0, 0, each.start, min(each.end, until), each.advertiser))
        for number, own in marks.items():
            unjudged.note(self.expired_unjudged, number, own)
        self.unjudged_from = until

    def has_staged(self, replay: Replay, floor: int) -> bool:
        """Whether the minutes that are about to expire could be switched without their raw records."""
        if not (self.books and replay.rounds) or any(
            low < floor and replay.start < high for low, high in self.frozen()
        ):
            return False
        expiring = self.select("archive", max(self.floor, replay.start), floor)
        return floor <= replay.final_until or all(file.last <= replay.counted for file in expiring)

    def _forget_epochs(self) -> None:
        oldest, reach = self.schedule[0][1].number, self.settings.dedup_start(self.final_until)
        aged = max((number for number, start in self.enforced.items() if start <= self.floor), default=0)
        self.enforced = {number: start for number, start in self.enforced.items() if number >= aged}
        self.changed = {number: names for number, names in self.changed.items() if number >= min(oldest, aged)}
        self.restated = {number: each for number, each in self.restated.items() if each.end > self.floor}
        kept = {number: tuple(each for each in all_ if each.end > reach) for number, all_ in self.exempt.items()}
        self.exempt = {number: exempt for number, exempt in kept.items() if exempt}
        self.accepted = {number: each for number, each in self.accepted.items() if number in self.exempt}
        self.raised = {number: each for number, each in self.raised.items() if number >= oldest}
        self._share_exemptions()

    def expirable(self) -> int:
        """The highest floor that retention allows. Minutes that are owed counts stay, or they would never get them."""
        if self.archived < self.configured:  # Unarchived events may have been accepted under a longer retention.
            return self.floor
        owed = (each.start for each in self.absences() if each.owes_counts)
        aged = (self.archived_time - self.settings.retention_ms) // MINUTE_MS
        return min(self.exact_until, max(aged, self.change.floor if self.change else aged), *owed)

    def _book(self, record: records.Book) -> bool:
        books = self.books.get(record.advertiser, Books(opened=self.position))
        if books.version != record.seen or record.settled not in (None, self.settled):
            return False
        if record.settled is not None:
            self.billed_expired = self.position
        elif record.start is not None and record.start < self.floor:
            return False
        books.version = self.position
        books.entries.update({record.key: record.value} if record.value else {}, **record.more)
        books.size += len(record.value) + sum(map(len, record.more.values()))
        books.size += sum(file.size for file in record.files)
        self._add(record.files)
        self.volume_owners |= {file.name: record.advertiser for file in record.files}
        self.books[record.advertiser] = books
        return True

    def _file(self, record: records.Filed) -> bool:
        """Any other invoice that was booked meanwhile begins at `record.settled` or later, so nothing here meets it."""
        if record.seen is not None and record.seen < self.billed_expired:
            return False
        if not self.kept <= record.kept <= record.settled or not self.settled <= record.settled <= self.final_until:
            return False
        if not self.files.keys() >= set(record.removed):
            return False
        self._drop([self.files[name] for name in record.removed])
        self._add(record.added)
        self.volume_owners = {name: owner for name, owner in self.volume_owners.items() if name in self.files}
        for advertiser, keys in record.keys.items():
            books, filed = self.books[advertiser], set(keys)
            books.entries = {key: value for key, value in books.entries.items() if key not in filed}
        if record.seen is not None and self.carried_from is None:
            self.carried_from = max(self.settled, self.kept)
        self.settled, self.kept = record.settled, record.kept
        return True

    def _take_backup(self, backup: "Timeline") -> bool:
        if self.books or any(file.kind != "incoming" for file in self.files.values()):
            return False
        if backup.settings.fixed != self.settings.fixed or backup.position >= self.position:
            return False
        if not backup.files.keys() - backup.absent.keys() <= self.files.keys() or self.time < backup.time:
            return False
        # The backed-up cluster's objects are never this one's to read, or to delete.
        for name, file in backup.files.items():
            own = self.files.get(name)
            backup.files[name] = replace(file, holders=own.holders if own else (), bucket=own.bucket if own else "")
        self._drop([file for name, file in self.files.items() if name not in backup.files])
        backup.unheld = self.unheld
        backup.lost.append((backup.archived, self.position))
        backup.position = backup.archived = self.position
        backup.time = backup.archived_time = self.time
        reopened = backup.closed_until > max(backup.exact_until, backup.settings.closed_until(self.time))
        backup.closings = [Closing(backup.closed_until, self.position)] if reopened else []
        backup.runs, backup.restored = [], True
        for name in self.__struct_fields__:
            setattr(self, name, getattr(backup, name))
        return True

    def _govern(self, start: int, epoch: Epoch) -> None:
        self.began = self.beginnings() | {epoch.number: start}
        self.schedule = [*(item for item in self.schedule if item[0] < start), (start, epoch)]

    def _mark(self, start: int, end: int, through: int, cause: str) -> None:
        # Merging would carry a window's `through` past records that are held.
        merging = all(each.frozen for each in self.absent.values())
        if self.deferred:
            merging &= all(span.through < self.deferred.file.first for span in self.spans[: 1 - RECENT_SPANS])
        self.spans = overwrite(self.spans, Span(start, end, self.position, through, cause), merging)
        if cause != "close":
            self._revise(first for first, _ in self.counted_ranges(start, end))

    def _revise(self, minutes: Iterable[int]) -> None:
        if (first := min(minutes, default=None)) is not None:
            self.revisions = with_revision(self.revisions, self.position, first)

    def _outside(self, bucket: str, names: Iterable[str]) -> list[FileRef]:
        """Those of the files that are on the disks, or in another bucket."""
        return [file for name in names if (file := self.files.get(name)) and file.bucket != bucket]

    def _add(self, files: tuple[FileRef, ...]) -> None:
        for file in files:
            self.files[file.name] = replace(file, version=self.position)

    def _drop(self, files: list[FileRef]) -> None:
        for file in files:
            del self.files[file.name]
            if file.bucket:
                self.unheld[file.name] = file
