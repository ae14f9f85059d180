"""A partition's home. It orders the events of all shards, closes windows, and publishes files and counts.

Its own log is the partition's first shard, and the only one until it is spread. See `docs/stripes.md`.
"""

from __future__ import annotations

import asyncio

from kestrel.cluster import changes, layouts
from kestrel.errors import Unavailable
from kestrel.fastpath.state import Bounds, State
from kestrel.load.fair import CountingLock
from kestrel.log.messages import Fitness
from kestrel.log.route import Route
from kestrel.log.timing import Now
from kestrel.partition.admission import Terms
from kestrel.partition.host import Host
from kestrel.partition.resizing import Resizing
from kestrel.partition.rounds import Rounds
from kestrel.partition.screen import Exemptions, Scope, Screen
from kestrel.partition.shard import STUCK_S, Shard
from kestrel.partition.submit import Part
from kestrel.settings import END_OF_TIME, Change
from kestrel.timeline import checkpoint
from kestrel.timeline.records import Configure, Cutover, Expire, Record, Restore
from kestrel.timeline.stripes import Stripe
from kestrel.timeline.timeline import Timeline

RECOUNTING = "recounting open windows"
WARM_ON_DEMAND_S = 60.0
CATCH_UP_S = 0.05
LEADERLESS_S = 2.0
"""Readers hurry a large fold only after this long without a leader, whose own fold would be ready as soon."""
STRIPES_FIRST_S = 20.0
"""A stripe whose part is stuck gives way this long before its home would. The home's heir might be that same node."""
FROZEN_S = 10.0
"""After so long without a poll, the process has been suspended. That time says nothing about its closings."""


class Home(Shard):
    def __init__(self, node: Host, route: Route) -> None:
        super().__init__(node, route)
        self.stepping: CountingLock = CountingLock()
        self.replaying = asyncio.Lock()
        self.screen, self.rounds, self.resizing = Screen(), Rounds(), Resizing()
        self.expired_at = node.now().monotonic
        """When the retention floor last rose, or this run began."""
        self._archived_at = self.expired_at
        self._stepped = self._polled_at = self._wanted_warm_until = self._led_at = 0.0
        self._decoding: checkpoint.Decoding[Timeline] | None = None
        self._recounting: tuple[int, asyncio.Task[None]] | None = None
        self._changing: Change | None = None
        """The last change of settings that this leader has written. It may not be committed yet."""

    @property
    def fold_is_awaited(self) -> bool:
        """Also by a reader."""
        now = self.node.now().monotonic
        return super().fold_is_awaited or self._led_at + LEADERLESS_S < now < self._wanted_warm_until

    @property
    def forgot_at(self) -> int:
        """A log time at or after the last accepted loss, also of a cluster that was backed up. 0 if there was none."""
        timeline = self.timeline
        return (timeline.lost_at or timeline.time) if self.lost_until else timeline.forgot_at

    @property
    def has_unchecked_stripes_from_before_loss(self) -> bool:
        """Whether some of its stripes are from before that loss, and no round has yet found them broken."""
        return any(self.is_survivor(each) and not each.broken for each, *_ in self.timeline.spread.seats())

    def is_survivor(self, stripe: Stripe) -> bool:
        """One whose plan was lost too is planned again, and then only the published layout shows its age."""
        if not self.lost_until or stripe.planned < self.lost_until:
            return bool(self.lost_until)
        published = layouts.read(self.node.view.documents, self.number)
        return published.version < self.lost_until and any(stripe.number in each for each in published.sets)

    async def confirm(self) -> None:
        """Returns once the state holds all that anyone has been told, by a check begun after this call."""
        if not self.timeline.spread.stripes:
            await self.confirm_leadership()
        if self.timeline.spread.stripes:  # A round ends with a commit, which confirms the leadership too.
            self._leader()
            await self.rounds.await_complete()

    async def apply_committed(self) -> None:
        """For a standby, which would otherwise let the log gather. It waits only for a moment."""
        commit, until = self.replica.commit, self.node.now().monotonic + CATCH_UP_S
        while self.state.position < commit and self.node.now().monotonic < until:
            self._fold_due_at = 0.0
            self.node.replication.wake(self)
            await asyncio.sleep(CATCH_UP_S / 25)

    def next_step(self, scale: float = 1) -> Bounds | None:
        return self.state.next_step(1000 * (self.node.now().monotonic - self._archived_at), scale)

    def hurry(self, position: int) -> None:
        """Has the events up to there archived at once."""
        self.state.hurry_until = max(self.state.hurry_until, position)
        self.node.replication.wake(self)

    async def archive_all_written(self) -> None:
        self.hurry(written := self.log.last)
        await self.until(lambda: self.state.has_archived(written))

    async def archive_stripes(self, position: int, start: int = 0, end: int = END_OF_TIME) -> None:
        """Returns once the events up to the position, and in those minutes, are in the archive or in `tail`."""
        spread = self.timeline.spread
        if end <= self.timeline.exact_until and not any(each.may_be_late_in(start, end) for each in spread.rounds):
            return
        if spread.rounds and spread.rounds[0].position - spread.rounds[0].events <= position:
            self.hurry(last := spread.rounds[-1].position)
            await self.until(lambda: self.state.has_archived(last))

    async def warm(self) -> None:
        """Build a fast path here for a while, so that this replica can answer while there is no leader."""
        self._wanted_warm_until = self.node.now().monotonic + WARM_ON_DEMAND_S
        while not self.fold:
            if not self.state.able or self.node.now().monotonic > self._wanted_warm_until:
                raise Unavailable(f"{self.node.name} can't count partition {self.number} at present")
            await asyncio.sleep(0.02)

    def scopes(self, parts: list[Part]) -> list[Scope]:
        return self.screen.scopes(self.timeline, parts, self.state.able_to_recount)

    def write_queued(self, now: Now, screened: list[Exemptions] | None = None) -> None:
        """Events that custom rules may count are screened first."""
        if not (self.leading and self._leader().accepting(now)):
            self.intake.turn_away()
        elif screened is None and self.scopes([each.part for each in self.intake.queued]):
            self.screen.wanted.set()
        else:
            self.naming.precede_events(self._leader(), now, self.timeline)
            self.screen.written(self.intake.write(self._leader(), now, self.pressure(), self._terms(), screened))

    def _read_checkpoint(self) -> State:
        cluster = self.node.view.cluster
        return State(cluster.of_new_timeline(), self.log.snapshot(), cluster.first_level)

    def _restart_from_snapshot(self) -> bool:
        """A long list of files takes several turns, in which the old state has no fold."""
        if not (snapshot := self.log.snapshot()):
            return super()._restart_from_snapshot()
        self._stop_folding()
        if self._decoding is None or self._decoding.state is not snapshot.state:
            self._decoding, self.replica.warm = checkpoint.Decoding(snapshot.state, Timeline), False
        if timeline := self._decoding.some():
            self.state, self._decoding = State(timeline.settings, timeline), None
        return timeline is not None

    def _brief(self) -> None:
        """The timeline may trail the log, so the log may have stripes that only the published layout shows."""
        timeline = self.timeline
        if timeline.spread.serials or layouts.concern(self.node.view.documents, self.number):
            self.replica.whole_until = timeline.archived_time

    def _terms(self) -> Terms:
        timeline, settings = self.timeline, self.timeline.settings
        due = changes.newest(self.node.view.documents) if timeline.has_first_floor else None
        if (change := self._changing or due) and change.follows(timeline.change):
            settings = min(settings, change.of(settings), key=lambda each: each.retention_ms)
        floor = max(each.floor for each in (timeline, timeline.change, change) if each)
        terms = Terms(settings, timeline.absent.values(), floor, timeline.closed_until, due is not None)
        return terms if timeline.spread.takes_impressions else terms._replace(takes_impressions=False)

    def _note_written(self, record: Record) -> None:
        if isinstance(record, Configure):
            self._changing = record.change

    def _note_applied(self, record: Record) -> None:
        super()._note_applied(record)
        if isinstance(record, Cutover):
            self._stepped = self._archived_at = self.node.now().monotonic
        elif isinstance(record, Expire):
            self.expired_at = self.node.now().monotonic
        elif isinstance(record, Restore):
            self._stop_folding()

    def _forget_leadership(self, cause: str) -> None:
        self.rounds.end(cause)
        self.screen, self.rounds, self.resizing, self._changing = Screen(), Rounds(), Resizing(), None

    def _hears_all_senders(self) -> bool:
        """Only rounds bring it the times of its stripes' events."""
        return super()._hears_all_senders() and not (self.timeline.spread.stripes and self.rounds.are_stalled)

    def _fitness(self, now: Now) -> Fitness:
        frozen_s, self._polled_at = max(0.0, now.monotonic - self._polled_at - FROZEN_S), now.monotonic
        self._stepped = min(self._stepped + frozen_s, now.monotonic)
        timeline = self.timeline
        barrier_due = timeline.spread.stripes and timeline.settings.closed_until(timeline.time) > timeline.exact_until
        awaits_parts = bool(timeline.spread.stripes and timeline.closings)
        if not (self.leading and (timeline.closings or barrier_due)):
            self._stepped = now.monotonic
        elif now.monotonic - self._stepped > STUCK_S + STRIPES_FIRST_S * awaits_parts:
            self.avoid_leading_for_long()
        return super()._fitness(now)

    def _wants_fold(self, now: Now) -> bool:
        """Also for readers. But fetching the runs would only slow a leader that is there to answer them."""
        if super()._wants_fold(now):
            return True
        costly = not self.state.folding and bool(self.timeline.runs) and self.replica.in_touch(now)
        return now.monotonic < self._wanted_warm_until and not costly

    def _manage_fold(self, now: Now, behind: bool) -> None:
        if not self._warming or self.replica.in_touch(now):
            self._led_at = now.monotonic
        super()._manage_fold(now, behind)
        state = self.state
        due = state.recount_due()
        if self._recounting and (self._recounting[0] != due or (self._recounting[1].done() and not state.recount)):
            self._stop_recounting()
        if due and not self._recounting:
            self._recounting = due, self.node.spawn(self.node.recount(self, due))

    def _stop_folding(self) -> None:
        super()._stop_folding()
        self._stop_recounting()

    def _stop_recounting(self) -> None:
        if self._recounting:
            self._recounting[1].cancel()
            self.trouble.clear(RECOUNTING)
        self._recounting = self.state.recount = None
