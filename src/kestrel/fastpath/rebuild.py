"""Builds a fast path from runs, the archive and the log's tail, without holding up the node's other partitions."""

import contextlib
import sys
import time
from collections.abc import Awaitable, Callable, Iterator
from functools import partial

from kestrel.archive.refold import restore_fold
from kestrel.counting.fold import Fold
from kestrel.counting.schedule import between
from kestrel.fastpath.breaks import Breaks
from kestrel.fastpath.runs import read_runs, read_runs_now
from kestrel.fastpath.state import State, calls_plugins
from kestrel.log.entry import Log
from kestrel.storage.store import FileStore

SLICE_BYTES = 256 << 10
HURRIED_SLICES = 16
"""An awaited fold takes this many at once, and waits for the disk on the loop, since a busy loop has few turns."""
LEISURE = 2
"""A thread that nobody waits for rests this many times as long as it works. It shares the loop's interpreter lock."""
SHORT_TURN_S = 0.0002

_usual_turns: list[float] = []


@contextlib.contextmanager
def short_turns() -> Iterator[None]:
    """A rebuild gives up the interpreter lock thousands of times, and a busy loop would keep it for 5 ms each time."""
    _usual_turns.append(sys.getswitchinterval())
    sys.setswitchinterval(SHORT_TURN_S)
    try:
        yield
    finally:
        sys.setswitchinterval(_usual_turns.pop())


class Rebuild:
    """It starts from the timeline as it is now, which moves on while the archive is read."""

    def __init__(self, state: State) -> None:
        timeline = state.timeline
        self._state = state
        self._position, self._exact_until = timeline.archived, timeline.exact_until
        self._schedule = between(timeline.fold_schedule(), timeline.exact_until)
        self._refolded = timeline.refolded
        self.runs, self.lineage = list(timeline.runs), timeline.lineage()
        self.at_leisure = self.abandoned = False
        """The second ends `from_archive` soon, with a fold that is of no use. Its thread can't be cancelled."""
        self.computing = False
        self._rested_at = 0.0
        state.begin_rebuild()
        self._files = timeline.own_archives(timeline.settings.dedup_start(timeline.exact_until))

    def from_archive(self, store: FileStore) -> Fold:
        """For a thread."""
        fold = Fold(self._state.timeline.settings)
        fold.counter.prepare(self._schedule, self._exact_until)
        scope = self._files, self._exact_until, self._schedule, self.runs
        self.compute(partial(restore_fold, store, fold, *scope, lineage=self.lineage))
        return fold

    def compute(self, work: Callable[[Callable[[], bool]], None]) -> None:
        """For a thread. The work must often ask whether to go on, which also paces it."""
        self.computing, self._rested_at = True, 0.0
        try:
            work(self._go_on)
        finally:
            self.computing = False

    def _go_on(self) -> bool:
        if self.at_leisure and self._rested_at:
            time.sleep(LEISURE * max(0.0, time.thread_time() - self._rested_at))
        self._rested_at = time.thread_time()
        return not self.abandoned

    async def catch_up(
        self,
        fold: Fold,
        log: Log,
        rest: Callable[[int], Awaitable[None]],
        is_awaited: Callable[[], bool],
        breaks: Breaks | None = None,
    ) -> None:
        """Folds the entries that the state has applied since the archive's end, and then attaches the fold.

        `rest` must let other tasks run. It is given each slice's number of events, or 0 if there is no time to lose.
        """
        state, position, since = self._state, self._position, self._state.timeline.spread.current.since
        if state.striped.lacks_sums:  # A leader's checkpoint has come since they were borrowed.
            return
        for rows in state.striped.current.copy_to(fold.counter):
            await rest(rows)
        slices = 1
        while position < state.position:
            if log.base > state.position:  # A leader's checkpoint has replaced the log, and will replace this state.
                return
            events, hurried, goal = 0, is_awaited(), state.position
            entries = log.read(position + 1, SLICE_BYTES * (HURRIED_SLICES if hurried else slices))
            for group in state.groups([entry for entry in entries if entry.last <= state.position]):
                if (lookup := state.awaits_disk(fold, *group)) and hurried:
                    read_runs_now(lookup)
                elif lookup:
                    await read_runs(lookup)
                if state.needs_trial:
                    return
                if group[0].events:
                    state.count(fold, *group)
                    events += sum(entry.count for entry in group)
                position = group[-1].last
                if breaks and position < state.position and calls_plugins(state.timeline):
                    await breaks.take_if_due()
            if position < state.position:
                await rest(events if slices == 1 else 0)
            # A busy loop gives it few turns. With a fixed slice and a rest in each, it would never reach the log's end.
            is_too_slow = 2 * (state.position - goal) > events
            slices = min(2 * slices, HURRIED_SLICES) if is_too_slow else max(1, slices - 1)
        fold.ids.settings = state.timeline.settings
        fold.forget(state.timeline.exact_until)
        is_current = (state.timeline.refolded, state.timeline.spread.current.since) == (self._refolded, since)
        if is_current and not state.needs_trial:
            state.fold = fold
