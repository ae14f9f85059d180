"""One process's polls of one partition. Each waits for a confirmed fetch that began after it arrived."""

from __future__ import annotations

import asyncio
import math
from collections import deque
from collections.abc import Callable

from msgspec.structs import replace

from kestrel.errors import Invalid, KestrelError, Overloaded
from kestrel.serving import source
from kestrel.serving.cache import Cache, Effects, View
from kestrel.serving.channel import Channel, Memory
from kestrel.serving.host import Asker
from kestrel.serving.messages import Fetch, Gap, Interest, Subject, Update
from kestrel.serving.poll import Poll
from kestrel.serving.render import Moment

STALE_S = 2.0
"""After this long, a poll with a cursor gets what the cache has."""
_DOUBTED_S = 0.4
"""The same while the leader is in doubt. A replica that has reached the cache's position can answer by then."""
_AT_ONCE = 64
"""So many small polls are answered in one turn of the loop."""
_PASSES = 2
"""So many overdue polls in each review may still ask a replica by themselves. Under overload, all would."""
_NOTE_EVERY_S = 5.0
_NAMED_ADVERTISERS = 100
"""A cache with more hears of everyone's changes, rather than name its own in every fetch."""


class PollChannel(Channel):
    def __init__(
        self,
        host: Asker,
        partition: int,
        memory: Memory,
        wake: Callable[[], None],
        standby: Callable[[], PollChannel] | None = None,
    ) -> None:
        """The replicas in reach may be behind the cache. `standby` has none of its own yet, so they can fill that."""
        super().__init__(host, partition, memory, wake)
        self._standby = standby
        self._arrived: list[Poll] = []
        self._checking: list[Poll] = []
        """They arrived before the fetch that is under way."""
        self._confirmed: list[Poll] = []
        """The cache is new enough for them, and lacks provisional windows."""
        self.ready: deque[Poll] = deque()
        """The cache is new enough for these too. They wait only for this process."""
        self._loading: dict[View, list[Poll]] = {}
        self._passes = _PASSES
        self._exact = self._loader(False)
        self._reviewed_at = self._led_at = -math.inf
        """The second is the last review before the leader confirmed a fetch."""

    def add(self, poll: Poll) -> None:
        if not self._arrived:
            self._wake()
        self._arrived.append(poll)

    @property
    def waiting(self) -> int:
        return len(self._arrived) + len(self._confirmed)

    @property
    def needs_leaders_reply(self) -> bool:
        """Polls with a cursor then have the cache, or the standby."""
        return self._standby is not None and any(poll.after is None for poll in self._checking)

    def request(self) -> Fetch | None:
        self._checking += self._arrived
        self._arrived, confirm = [], bool(self._checking)
        if not (confirm or self._confirmed or self._behind):
            return None
        if (cache := self._cache) is None:
            doubted = {poll.advertiser for poll in self._confirmed + self._checking}
            return Fetch(0, 0, True, doubted=tuple(sorted(doubted)), partition=self.partition)
        exact_until, groups, gaps = cache.mark.exact_until, dict[range, dict[Subject, None]](), []
        for poll in self._confirmed + self._checking:
            view, minutes = cache.view(subject := poll.question.subject), poll.question.minutes
            is_whole = view.answer is not None and view.answer.minutes == minutes
            if not is_whole or poll.arrived > view.noted_at + _NOTE_EVERY_S:
                view.polled[minutes.start] = view.noted_at = poll.arrived
            if view.large or minutes.start < cache.mark.floor:
                continue
            if not is_whole and minutes.start < exact_until and minutes.start not in view.counts and not view.loading:
                # Its blocks are read while the leader confirms.
                self._exact.add(view, range(minutes.start, min(minutes.stop, exact_until)))
            if minutes.stop > exact_until and subject not in (group := groups.setdefault(minutes, {})):
                group[subject] = None
                if not is_whole and (unknown := view.unknown(range(max(minutes.start, exact_until), minutes.stop))):
                    gaps.append(Gap(subject, unknown, minutes.start))
        return Fetch(
            cache.mark.position,
            cache.outline.closed_until,
            confirm,
            cache.advertisers(_NAMED_ADVERTISERS),
            max([cache.held_until, *(minutes.stop for minutes in groups)]),
            [Interest(minutes.start, minutes.stop, [*subjects]) for minutes, subjects in groups.items()],
            gaps,
            doubted=tuple(cache.doubted),
            partition=self.partition,
        )

    def cursors(self) -> list[int]:
        return [poll.after for poll in self._arrived + self._checking + self._confirmed if poll.after is not None]

    def refuse(self, error: KestrelError) -> None:
        polls, self._checking, self._confirmed = self._checking + self._confirmed, [], []
        for poll in polls:
            poll.fail(error)

    def _serve(self, fetch: Fetch, update: Update, cache: Cache, effects: Effects) -> None:
        passed, self._checking = self._checking, []
        if update.by_replica:
            position, waiting = update.watermark.position, passed
            passed = [poll for poll in waiting if poll.after is not None and poll.after <= position]
            self._checking = [poll for poll in waiting if poll.after is None or poll.after > position]
            for poll in passed:
                poll.is_unconfirmed = True
        elif fetch.confirm:
            self._led_at = self._reviewed_at
        polls, self._confirmed = self._confirmed + passed, []
        self._answer(polls)

    def _answer(self, polls: list[Poll]) -> None:
        is_scheduled = bool(self.ready)
        self.ready += polls
        if not is_scheduled:
            self._answer_ready()

    def _answer_ready(self) -> None:
        room = _AT_ONCE
        while self.ready and room > 0 and (cache := self._cache) is not None:
            poll = self.ready.popleft()
            if not poll.answer(cache, _of_unknown_age(cache) if poll.is_unconfirmed else cache.moment):
                self._fill(poll, cache)
            room -= poll.question.cost
        if self.ready:
            asyncio.get_running_loop().call_soon(self._answer_ready)

    def _fill(self, poll: Poll, cache: Cache) -> None:
        view, minutes = cache.view(poll.question.subject), poll.question.minutes
        view.polled[minutes.start] = poll.arrived
        if view.large:
            poll.question.pass_on(poll)
        elif exact := view.unknown(range(minutes.start, min(minutes.stop, cache.mark.exact_until))):
            if not view.loading:
                self._exact.add(view, exact)
            self._loading.setdefault(view, []).append(poll)
        else:
            self._confirmed.append(poll)
            self._wake()

    def _loaded(self, cache: Cache, views: list[tuple[View, KestrelError | None]]) -> None:
        ready: list[Poll] = []
        for view, error in views:
            polls = self._loading.pop(view, [])
            if error is None or isinstance(error, Overloaded):  # Asking for each alone would only add to the overload.
                ready += polls
                continue
            view.large = view.large or isinstance(error, Invalid)
            for poll in polls:
                poll.question.pass_on(poll) if view.large else self._give_up(poll, error)
        self._answer(ready)

    def _start_over(self, lost: int) -> None:
        self._confirmed += [*self.ready, *(poll for polls in self._loading.values() for poll in polls)]
        self.ready.clear()
        self._loading = {}

    def _review(self, now: float, update: bool) -> bool:
        self._passes, self._reviewed_at = _PASSES, now
        if self._standby is not None and source.is_doubted(self._host, self.partition):
            for polls in self._arrived, self._checking, self._confirmed, *self._loading.values():
                late = {poll: None for poll in polls if poll.after is not None and now >= poll.arrived + _DOUBTED_S}
                polls[:] = [poll for poll in polls if poll not in late]
                for poll in late:
                    if not self._answer_stale(poll):
                        self._standby().add(poll)
        elif self._loading and source.is_doubted(self._host, self.partition, bulk=True):
            self._pass_loading_on()
        for polls in self._arrived, self._checking, self._confirmed:
            if overdue := [poll for poll in polls if now >= self._deadline(poll)]:
                polls[:] = [poll for poll in polls if now < self._deadline(poll)]
            for poll in overdue:
                self._give_up(poll, source.unanswered(source.no_quorum(self._host, self.partition), poll.after))
        in_use = bool(self._arrived or self._checking or self._confirmed or self._loading or self.ready)
        if self._standby is None and not in_use and not source.is_doubted(self._host, self.partition):
            self._cache, self._memory.used[self] = None, 0  # So that it is not ahead of the replicas next time.
        return in_use or (self._standby is None and self._cache is not None)

    def _pass_loading_on(self) -> None:
        """A load needs a replica at the cache's position. By itself, a poll needs only one at its cursor."""
        for polls in self._loading.values():
            for poll in [poll for poll in polls if poll.after is not None][: self._passes]:
                polls.remove(poll)
                self._passes -= 1
                poll.question.pass_on(poll)

    def _deadline(self, poll: Poll) -> float:
        """A wait for an earlier fetch, which the leader did confirm, is no sign that the leader has gone."""
        if poll.after is not None:
            return poll.arrived + STALE_S
        return min(max(poll.arrived, self._led_at), poll.arrived + source.PATIENCE_S) + source.PATIENCE_S

    def _answer_stale(self, poll: Poll) -> bool:
        if (cache := self._cache) is None or poll.after is None or poll.after > cache.mark.position:
            return False
        return poll.answer(cache, _of_unknown_age(cache))

    def _give_up(self, poll: Poll, error: KestrelError) -> None:
        if self._answer_stale(poll):
            return
        self._passes -= poll.after is not None
        poll.question.pass_on(poll) if poll.after is not None and self._passes >= 0 else poll.fail(error)


def _of_unknown_age(cache: Cache) -> Moment:
    return Moment(replace(cache.mark, age_ms=None), 0)
