"""Through any series of changes, kills and races, no row of a source counts twice, and none is dropped silently.

The real loader talks to the real registry. Only the network and the counting are modelled.
"""

import asyncio
import json
import random
from collections import Counter
from contextlib import closing
from tempfile import TemporaryFile
from types import SimpleNamespace
from typing import NamedTuple

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from kestrel.client.haste import Haste
from kestrel.client.transport import Reply
from kestrel.errors import Conflict, Invalid, KestrelError, Unconfirmed
from kestrel.loading import claiming, loader, parquet
from kestrel.loading.claiming import Spool
from kestrel.loading.duplicates import Duplicates
from kestrel.loading.mapping import Mapping
from kestrel.loading.rejects import Rejects
from kestrel.loading.source import Layout, Source
from kestrel.sources import registry
from kestrel.sources.wire import Answer, Barred, Claim

NOON, HOUR = 1_799_064_000_000, 3_600_000


class Row(NamedTuple):
    type: str
    advertiser: str
    campaign: str
    time: int
    user: str
    """No change to a row touches this, so it says which row an event came from. Twins share it."""


class Killed(KestrelError):
    pass


def write(path, rows):
    """A row of the type `torn` can't even be parsed, except in Parquet."""
    if path.suffix == ".parquet":
        return pq.write_table(pa.Table.from_pylist([row._asdict() for row in rows]), path)
    is_table = path.suffix == ".csv"
    lines = [",".join(map(str, row)) if is_table else json.dumps(row._asdict()) for row in rows]
    lines = [line[:7] if row.type == "torn" else line for row, line in zip(rows, lines, strict=True)]
    return path.write_text("\n".join([*[",".join(Row._fields)] * is_table, *lines, ""]))


@pytest.fixture(autouse=True)
def without_a_log(monkeypatch):
    """These worlds have none in which to look up the rows that were sent."""
    monkeypatch.setattr(loader.Loader, "_compare", lambda _: asyncio.sleep(0))


class World:
    def __init__(self, seed, folder):
        self.draw, self.folder, self.suffix = random.Random(seed), folder, (".csv", ".ndjson", ".parquet")[seed % 3]
        self.clock, self.stored, self.counted = NOON, {}, {}
        self.written, self.outcomes = Counter(), Counter()
        self.latest, self.taken = [], {}
        """The model: the last file that was recorded, and by place each row that may have been sent."""

    def is_timely(self, time):
        return self.clock - 6 * HOUR <= time <= self.clock

    def sendable(self, rows):
        return {at: row for at, row in enumerate(rows) if row.type == "click" and self.is_timely(row.time)}

    def must_take(self, rows):
        return len(rows) >= len(self.latest) and all(rows[at] == row for at, row in self.taken.items())

    def row(self, user):
        draw = self.draw
        return Row("click", draw.choice("ab"), draw.choice("xy"), self.clock - draw.randrange(5) * HOUR, user)

    def changed(self, rows):
        draw, rows = self.draw, list(rows)
        at = draw.randrange(len(rows) or 1)
        match (
            draw.choice(["append"] * 3 + ["mend"] * 3 + ["same", "edit", "sort", "delete", "move"])
            if rows
            else "append"
        ):
            case "append":
                for _ in range(draw.randrange(1, 8)):
                    row = self.row(f"u{len(self.written)}")
                    flaws = {"type": "view"}, {"type": "torn"}, {"time": self.clock + HOUR}, {"time": NOON - 99 * HOUR}
                    twins = [row._replace(**draw.choice([*flaws, *[{}] * 6]))] * draw.choice([1, 1, 2])
                    self.written[row.user] = len(twins)
                    rows += twins
            case "mend":
                at = draw.choice([place for place in range(len(rows)) if place not in self.taken][:2] or [at])
                rows[at] = self.row(rows[at].user)
            case "edit":
                rows[at] = self.row(rows[at].user)
            case "sort":
                rows.sort(key=lambda row: row.time)
            case "delete" if len(rows) > 1:
                del rows[draw.choice([at, -1])]
            case "move":
                rows.append(self.row(rows.pop(at).user))
        return rows

    def answer(self, request, rows):
        if request.method == "GET":
            known = registry.decode(self.stored["log"]).fingerprint if self.stored else None
            return Answer(known, self.clock, self.clock - 6 * HOUR, self.clock)
        if request.path == "/v1/sources":
            values = registry.changes_for(msgspec.json.decode(request.body, type=Claim), self.stored, 0, 0)
            if values:
                assert self.must_take(rows)
                self.stored, self.latest, self.taken = self.stored | values, rows, self.taken | self.sendable(rows)
            return {"recorded": values is not None}
        events = [json.loads(line) for line in request.body.splitlines()]
        for each in events:
            assert self.is_timely(each["time"])
            self.counted.setdefault((each.pop("id"), each["advertiser"], each["time"]), Row(**each))
        return {"saved": len(events), "pending": [], "refused": [], "unconfirmed": [], "rejected": [], "receipt": None}

    async def run(self, rows, depth=0):
        """At any request, a rival import may run, the file may be overwritten, or this import may die."""
        draw, base, path = self.draw, self.latest, self.folder / f"{depth}{self.suffix}"
        is_read = False

        async def call(request, *_):
            nonlocal rows, is_read
            if request.path == "/v1/sources/barred":
                return Reply("gateway", 200, msgspec.json.encode(Barred(0, [])), 0)
            if depth < 2 and draw.random() < (0.3 if request.path == "/v1/sources" and request.body else 0.02):
                await self.run(draw.choice([rows, self.changed(rows), self.changed(base)]), depth + 1)
            if draw.random() < 0.03:
                raise Killed
            for _ in range(draw.choice([1, 1, 2])):  # An answer may be lost, and the request repeated.
                answer = self.answer(request, rows)
            if draw.random() < 0.03:
                raise Killed
            self.outcomes["lost a race"] += answer == {"recorded": False}
            if answer == {"recorded": True}:
                is_read = True
                write(path, rows[::-1])
            return Reply("gateway", 200, msgspec.json.encode(answer), 0)

        write(path, rows)
        client = SimpleNamespace(transport=SimpleNamespace(call=call, exchange=call, haste=Haste()))
        with closing(Rejects(self.folder / "rejects")) as rejects, TemporaryFile() as file:
            source, run = (
                Source(str(path), Layout(), Mapping(make_ids=True)),
                loader.Loader(client, rejects, Duplicates(), 1, 1),
            )
            try:
                await run.claim({"log": source}, 1, Spool(file))
                await run.load([source], 1, wait=False)
            except Killed:
                self.outcomes["killed"] += 1
            except Conflict:
                self.outcomes["refused"] += 1
                assert not (self.must_take(rows) or is_read or run.saved)
            except Invalid:
                assert rows[0].type != "click" and not run.saved  # No row at the start could be read.
            else:
                self.outcomes["taken"] += 1
                assert Counter(self.sendable(rows).values()) <= Counter(self.counted.values()), "a row was dropped"
                assert rejects.count == len(rows) - len(self.sendable(rows))
        assert Counter(row.user for row in self.counted.values()) <= self.written, "a row counts twice"
        assert Counter(self.counted.values()) <= Counter(self.taken.values())


class Fickle(World):
    """Its partition rejects any event now and then, as if it had just expired. Answers to events get lost too."""

    def answer(self, request, rows):
        if request.path == "/v1/sources/barred":
            return Barred(0, [])
        if request.method == "GET":
            return replace(super().answer(request, rows), partitions=1)
        if request.path == "/v1/sources":
            claim = msgspec.json.decode(request.body, type=Claim)
            values = registry.changes_for(claim, self.stored, 0, 0)
            self.stored |= values or {}
            self.outcomes["freed" if values is not None else "not freed"] += claim.frees
            return {"recorded": values is not None}
        events, rejected = [json.loads(line) for line in request.body.splitlines()], []
        for index, each in enumerate(events):
            if self.draw.random() < 0.3:
                rejected.append({"index": index, "reason": "expired"})
            else:
                self.counted[each.pop("id")] = each["user"]
        if self.draw.random() < 0.2:
            self.is_disturbed = True
            raise Unconfirmed("the answer was lost")
        saved = len(events) - len(rejected)
        self.reported |= {events[each["index"]]["user"] for each in rejected}
        return {"saved": saved, "pending": [], "refused": [], "unconfirmed": [], "rejected": rejected, "receipt": None}

    async def run(self, rows, depth=0):
        async def call(request, *_):
            if not depth and self.draw.random() < 0.1:
                self.is_disturbed = True
                await self.run(rows, 1)
            return Reply("gateway", 200, msgspec.json.encode(self.answer(request, rows)), 0)

        write(path := self.folder / f"{depth}{self.suffix}", rows)
        transport = SimpleNamespace(call=call, exchange=call, haste=Haste(), pause=lambda *_: asyncio.sleep(0, True))
        with closing(Rejects(self.folder / "rejects")) as rejects, TemporaryFile() as file:
            source = Source(str(path), Layout(), Mapping(make_ids=True))
            run = loader.Loader(SimpleNamespace(transport=transport), rejects, Duplicates(), 1, 1)
            await run.claim({"log": source}, 1, Spool(file))
            await run.load([source], 1, wait=False)


async def test_a_row_that_its_partition_rejects_can_be_mended_unless_it_may_have_been_saved(tmp_path):
    outcomes = Counter()
    for seed in range(60):
        world = Fickle(seed, tmp_path)
        world.is_disturbed, rows = False, [world.row(f"u{number}") for number in range(world.draw.choice([1, 5, 40]))]
        for _ in range(3):
            world.reported = set()
            try:
                await world.run(rows)
            except Conflict:
                assert world.is_disturbed, seed
            counted = {*world.counted.values()}
            assert len(counted) == len(world.counted), f"seed {seed}: a row counts twice"
            world.is_disturbed |= bool(counted & world.reported)
            rows = [row._replace(time=row.time - 1) if row.user in world.reported else row for row in rows]
        outcomes += world.outcomes
    assert outcomes["freed"] >= 10 and outcomes["not freed"] >= 3


@pytest.mark.parametrize("first_seed", [0, 100])
async def test_no_row_counts_twice_and_none_is_dropped_without_an_error(tmp_path, monkeypatch, first_seed):
    monkeypatch.setattr(claiming, "monotonic", lambda: 0)
    monkeypatch.setattr(loader, "BODY_BYTES", 2000)
    monkeypatch.setattr(parquet, "ROWS_IN_BATCH", 20)
    outcomes = Counter()
    for seed in range(first_seed, first_seed + 15):
        print("seed", seed)
        world, rows = World(seed, tmp_path), []
        for _ in range(16):
            await world.run(rows := world.changed(rows if world.draw.random() < 0.3 else world.latest))
            world.clock += world.draw.choice([0, 0, HOUR])
        outcomes += world.outcomes
    assert min(outcomes[each] for each in ("taken", "refused", "killed", "lost a race")) >= 10, outcomes
