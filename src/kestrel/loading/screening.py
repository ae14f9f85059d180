"""Asks each partition which of an import's rows it would reject, has imported already, or leaves out of a sum."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from hashlib import sha256

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel.client.tasks import task_group
from kestrel.client.transport import Reply, Request
from kestrel.counting.columns import Columns
from kestrel.errors import Conflict
from kestrel.loading.fingerprints import Hashed, partitions_of
from kestrel.loading.rows import Events
from kestrel.loading.source import Source
from kestrel.names import partition_of
from kestrel.settings import MINUTE_MS
from kestrel.sources.keys import Keys
from kestrel.sources.wire import KEYS_IN_LOOKUP, LOOKUP_S, Barred, Question, Reading, Verdicts
from kestrel.times import format_time

Call = Callable[[Request], Awaitable[Reply]]
Reasons = dict[int, str]
"""By the index of a row among its file's."""

_EXPIRED = "time is older than what its advertiser's partition keeps"
_LOST = "time lies among minutes whose archive was lost, so the event can't be told from a duplicate"


class Screen:
    def __init__(self, call: Call) -> None:
        self.call = call
        self._asked: dict[int, Barred] = {}
        """Each is from before this run sent the partition anything, if `learn` is called before each request."""
        self.partitions = 0
        """0 until the cluster's upgrade to level 7 is finished. Until then it answers only `barred`."""
        self.uncovered: dict[str, int] = {}
        """By the flag that declares a sum or view, the first minute of an event that it does not apply to."""

    async def learn_partitions(self) -> None:
        self.partitions = (await self.call(Request("GET", "/v1/imports"))).json()["partitions"]

    async def learn(self, partitions: Iterable[int]) -> None:
        async def ask(partition: int) -> None:
            self._asked.setdefault(partition, await self._ask_now(partition))

        async with task_group() as tasks:
            for partition in partitions - self._asked.keys():
                tasks.create_task(ask(partition))

    async def _ask_now(self, partition: int) -> Barred:
        reply = await self.call(Request("GET", "/v1/sources/barred", {"partition": partition}))
        return msgspec.convert(reply.json(), Barred)

    async def barred(self, part: Hashed) -> Reasons:
        """The rows that their partition would reject."""
        await self.learn(partitions := np.unique(part.partitions[part.is_new]).tolist())
        reasons, minutes = Reasons(), part.times // MINUTE_MS
        for partition in partitions:
            barred, is_own = self._asked[partition], part.is_new & (part.partitions == partition)
            for start, end, reason in (0, barred.floor, _EXPIRED), *((*each, _LOST) for each in barred.lost):
                reasons |= dict.fromkeys(part.indexes[is_own & (start <= minutes) & (minutes < end)].tolist(), reason)
        return reasons

    async def learn_for(self, events: Columns) -> None:
        if len(self._asked) < self.partitions:
            await self.learn(np.unique(partitions_of(events.text("advertiser"), self.partitions)).tolist())

    def note_uncovered(self, events: Columns) -> None:
        if self.partitions and any(each.gaps for each in self._asked.values()):
            homes, types = partitions_of(events.text("advertiser"), self.partitions), events.to_arrow(("type",))["type"]
            for home in np.unique(homes).tolist():
                for gap in self._asked[home].gaps:
                    minutes = events.minute[(homes == home) & (not gap.type or types.to_numpy() == gap.type)]
                    if len(missed := minutes[np.ravel(gap.minutes).searchsorted(minutes, "right") % 2 == 1]):
                        self.uncovered[gap.flag] = min(self.uncovered.get(gap.flag, missed[0]), int(missed.min()))

    async def note_reading(self, source: Source, events: Events, replaces: bool) -> bool:
        """Raises if the file was imported with other times. False if a later part must be noted instead."""
        columns, valid, _ = events.decoded(source.mapping.added_types or ())
        if not len(valid):
            return False
        fixed = [source.mapping.constants.get(name) for name in ("advertiser", "type", "time")]
        ways = source.mapping.time.ways() | {f"line {events.lines[valid[0]]} at": format_time(int(columns.time[0]))}
        home = partition_of(await asyncio.to_thread(source.first_advertiser), self.partitions)
        file = sha256(source.first_row + msgspec.json.encode(fixed)).digest()[:16]
        reading = Reading(home, file, ways, int(columns.time.min()), int(columns.time.max()), replaces)
        least = await asyncio.to_thread(lambda: source.least_row) if source.mapping.time.moves_times else None
        if least is None:
            return await self._note(source, reading)
        ways = {flag: way for flag, way in ways.items() if flag in ("--tz", "--shift")}
        digest = sha256(msgspec.json.encode(least)).digest()[:16]
        any_order = replace(reading, partition=partition_of(least[1], self.partitions), file=digest, ways=ways)
        # Times that can't count are only checked, so a file that either reading refuses leaves no note.
        await self._note(source, replace(any_order, first=0, last=0))
        return await self._note(source, reading) and await self._note(source, any_order)

    async def _note(self, source: Source, reading: Reading) -> bool:
        try:
            reply = await self.call(Request("POST", "/v1/imports/files", body=msgspec.json.encode(reading)))
        except Conflict as error:
            raise Conflict(f"{source.name} was not sent: {error}") from error
        return bool(reply.json()["noted"])

    async def verdicts(
        self, keys: Keys, advertisers: pa.DictionaryArray, summed: dict[str, tuple[str, ...]], earlier: bool = False
    ) -> NDArray[np.uint8]:
        """How each row compares with the first logged event of its id. With `earlier`, only before this run."""

        async def ask(home: int) -> None:
            own = await asyncio.to_thread(
                lambda: (rows := np.flatnonzero(homes == home))[keys["time"][rows].argsort(kind="stable")]
            )
            size, through = KEYS_IN_LOOKUP, (self._asked[home] if earlier else await self._ask_now(home)).position
            while len(some := own[:size]):
                named = names.take(np.flatnonzero(np.bincount(codes[some]))).to_pylist()
                question = Question(home, through, named, keys.take(some).tobytes(), summed)
                request = Request("POST", "/v1/imports/originals", body=msgspec.json.encode(question), silence=LOOKUP_S)
                rows = np.frombuffer(msgspec.convert((await self.call(request)).json(), Verdicts).rows, np.uint8)
                found[some[: len(rows)]] = rows
                own, size = own[len(rows) :], min(KEYS_IN_LOOKUP, 4 * len(rows))

        names, codes, found = advertisers.dictionary, advertisers.indices.to_numpy(), np.zeros(len(keys), np.uint8)
        homes = np.array([partition_of(name, self.partitions) for name in names.to_pylist()])[codes]
        async with task_group() as tasks:
            for home in np.flatnonzero(np.bincount(homes)).tolist():
                tasks.create_task(ask(home))
        return found
