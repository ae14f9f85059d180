"""One partition without a cluster: the real timeline, fold and slow path, driven by a seed, beside a naive count."""

import json
import random
from collections import defaultdict
from pathlib import Path
from typing import Any

from kestrel.counting.decode import Router
from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.fold import Fold
from kestrel.epochs.restating import compare_totals, only_changed
from kestrel.fastpath.state import State
from kestrel.log.entry import Entry
from kestrel.serving.windows import Query
from kestrel.settings import END_OF_TIME, MINUTE_MS, Settings
from kestrel.slowpath.compaction import compact, plan_compaction
from kestrel.slowpath.replay import count_range
from kestrel.slowpath.step import Step, run_step
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.timeline import records
from tests.serving.answering import small_answer

START = 30_000_000
"""The minute at which the log begins."""
HISTORY = 30
"""Late events reach this many minutes before it."""
ADVERTISERS = ("a1", "a10", 'b"é')
NAMES = ("impressions", "clicks", "invalid_impressions", "invalid_clicks")


class World:
    def __init__(self, folder: Path, seed: int, retention_minutes: int = 100_000) -> None:
        self.random = random.Random(seed)
        self.store = FileStore(folder)
        self.settings = Settings(1, 2 * MINUTE_MS, MINUTE_MS, MINUTE_MS, retention_minutes * MINUTE_MS)
        self.state = State(self.settings, None)
        self.fold = self.state.fold = Fold(self.settings)
        self.timeline = self.state.timeline
        self.now = START * MINUTE_MS
        self.observers: list[Any] = []
        self._entries: list[Entry] = []
        self._events: list[tuple[int, bool, dict[str, Any]]] = []
        self.tick()
        self.step()

    def act(self) -> None:
        actions = (self.send, self.tick, self.step, self.replay, self.compact, self.expire)
        self.random.choices(actions, (5, 4, 4, 3, 1, 1))[0]()

    def settle(self) -> None:
        """Finishes the replay, and makes every event exact."""
        while self.timeline.replay:
            self.tick()
            self.step()
            self.replay()
        self.now += 5 * MINUTE_MS
        self.tick()
        while self.state.next_step():
            self.step()

    def send(self) -> None:
        events = []
        for _ in range(self.random.randint(1, 12)):
            if self._events and self.random.random() < 0.1:
                events.append(self.random.choice(self._events)[2])
                continue
            behind = self.random.choice((0, 0, -1, 1, 2, self.random.randrange(HISTORY)))
            events.append(
                {
                    "id": f"{self.random.getrandbits(64)}",
                    "type": self.random.choice(("impression", "click")),
                    "advertiser": self.random.choice(ADVERTISERS),
                    "campaign": self.random.choice(("c1", "c2", "=c3")),
                    "publisher": self.random.choice(("p1", "p2", "p3")),
                    "time": self.now - behind * MINUTE_MS,
                }
            )
        self.accept([event for event in events if event["time"] >= self.now - self.settings.retention_ms])

    def accept(self, events: list[dict[str, Any]]) -> None:
        router = Router(1)
        router.add(json.dumps(events).encode(), array=True)
        for chunk in router.drain():
            closed = self.settings.closed_until(self.now)
            for position, event in enumerate(events, self.timeline.position + 1):
                self._events.append((position, event["time"] // MINUTE_MS < closed, event))
            self._append(chunk.rows, chunk.count, events=True)

    def tick(self) -> None:
        self.now += self.random.choice((1, 20_000, 40_000, 130_000))
        self._append(b"")

    def step(self) -> None:
        if bounds := self.state.next_step():
            timeline = self.timeline
            entries = [entry for entry in self._entries if entry.position > bounds.after]
            located = Located(unwritten=[(e.position, e.count, e.time, e.events, bytes(e.payload)) for e in entries])
            files = timeline.select("archive") + timeline.select("index")
            reach = bounds.after, bounds.through, bounds.through_time, timeline.exact_until, bounds.close_until
            step = Step(0, self.settings, *reach, timeline.switched, list(timeline.schedule), files, located)
            assert self.propose(run_step(self.store, step))

    def replay(self) -> None:
        """One move of an epoch. Rule sets recur, so some epochs roll earlier ones back."""
        timeline, replay = self.timeline, self.timeline.replay
        if replay is None:
            rules = Rules(block_publishers=self.random.choice(((), ("p1",), ("p1", "p2", "p3"))))
            start = self.random.randint(START - HISTORY, self.now // MINUTE_MS)
            self.propose(records.BeginEpoch(Epoch(timeline.last_epoch + 1, rules), start))
            return
        number, scope = replay.epoch.number, (replay.counted, timeline.archived, replay.start)
        archives = timeline.select("archive")
        end = replay.governs or END_OF_TIME
        blocks, *_ = count_range(self.store, 0, self.settings, archives, replay.epoch, *scope, end)
        assert self.propose(records.Staged(number, *scope, END_OF_TIME, blocks))
        kind = self.random.choices((records.Activate, records.Switch, records.Cancel), (4, 8, 1))[0]
        self.propose(self.switch() if kind is records.Switch and timeline.books else kind(number))

    def switch(self) -> records.Switch:
        """With what the replay changes, from which invoices take their causes."""
        timeline, replay = self.timeline, self.timeline.replay
        blocks, number = timeline.campaign_blocks(replay.start, END_OF_TIME), replay.epoch.number
        scope = timeline.schedule, number, replay.start, timeline.exact_until, timeline.frozen()
        return records.Switch(number, (), only_changed(compare_totals(self.store, blocks, *scope)))

    def compact(self) -> None:
        if job := plan_compaction(self.timeline):
            self.propose(compact(self.store, job))

    def expire(self) -> None:
        self.propose(records.Expire(self.timeline.expirable()))

    def propose(self, record: records.Record) -> bool:
        if took_effect := self._append(records.encode_record(record)) is not None:
            for observer in self.observers:
                observer(record, self.timeline.position)
        return took_effect

    def _append(self, payload: bytes, count: int = 1, events: bool = False) -> object:
        self._entries.append(Entry(self.timeline.position + 1, count, self.now, events, payload))
        return self.state.apply(self._entries[-1])

    @property
    def span(self) -> tuple[int, int]:
        """The minutes that can hold counts."""
        return max(self.timeline.floor, START - HISTORY), self.now // MINUTE_MS + 2

    def read(self, query: Query) -> list[dict[str, Any]]:
        windows, _ = small_answer(self.store, self.timeline, self.fold, query)
        return list(json.loads(b"[%b]" % windows))

    def expected(self, advertiser: str, start: int, end: int, through: int | None = None) -> dict[str, dict[str, int]]:
        """A naive count of the saved events, or of all events up to a position."""
        counts: dict[str, dict[str, int]] = defaultdict(lambda: dict.fromkeys(NAMES, 0))
        seen = set()
        for position, late, event in self._events:
            minute = event["time"] // MINUTE_MS
            if event["advertiser"] != advertiser or not start <= minute < end or event["id"] in seen:
                continue
            seen.add(event["id"])
            if position <= through if through is not None else not late or position <= self.timeline.archived:
                blocked = event["publisher"] in self.timeline.epoch_of(minute).rules.block_publishers
                counts[event["campaign"]][f"{'invalid_' * blocked}{event['type']}s"] += 1
        return dict(counts)
