"""Asks each partition which of an import's rows it would reject, has imported already, or leaves out of a sum."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from hashlib import sha256
from time import gmtime, strftime
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel.client.tasks import task_group
from kestrel.client.transport import Reply, Request
from kestrel.errors import Conflict
from kestrel.loading.decoded import Decoded
from kestrel.loading.fingerprints import Hashed, partitions_of
from kestrel.loading.rows import Events, mask_of
from kestrel.loading.source import FilePart, Source, converting
from kestrel.loading.timeformat import TimeFormat
from kestrel.names import partition_of
from kestrel.settings import MINUTE_MS
from kestrel.sources.keys import Keys
from kestrel.sources.wire import KEYS_IN_LOOKUP, LOOKUP_S, Barred, Question, Reading, Verdicts
from kestrel.times import format_time

Call = Callable[[Request], Awaitable[Reply]]
Reasons = dict[int, str]
"""By the index of an event among those to send."""

_EXPIRED = "time is older than what its advertiser's partition keeps"
_LOST = "time lies among minutes whose archive was lost, so the event can't be told from a duplicate"


class Screen:
    def __init__(self, call: Call) -> None:
        self.call = call
        self._asked: dict[int, Barred] = {}
        """Each is from before this run sent the partition anything, if `learn` is called before each request."""
        self.partitions = 0
        self._noted: dict[Source, object] = {}
        """Each file's least row, once its readings are noted."""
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
                reasons |= dict.fromkeys(part.places[is_own & (start <= minutes) & (minutes < end)].tolist(), reason)
        return reasons

    async def learn_for(self, events: Decoded) -> None:
        if len(self._asked) < self.partitions:
            await self.learn(np.unique(partitions_of(events.text("advertiser"), self.partitions)).tolist())

    def note_uncovered(self, events: Decoded) -> None:
        (start, end), gaps = events.columns.span, [(n, gap) for n, each in self._asked.items() for gap in each.gaps]
        if gaps := [(home, gap) for home, gap in gaps if any(a < end and start < b for a, b in gap.minutes)]:
            homes, types = partitions_of(events.text("advertiser"), self.partitions), events.text("type")
            are_of = {name: not name or mask_of(pc.equal(types, name)) for name in {gap.type for _, gap in gaps}}
            for home, gap in gaps:
                minutes = events.columns.minute[(homes == home) & are_of[gap.type]]
                if len(missed := minutes[np.ravel(gap.minutes).searchsorted(minutes, "right") % 2 == 1]):
                    self.uncovered[gap.flag] = min(self.uncovered.get(gap.flag, missed[0]), int(missed.min()))

    async def note_readings(self, part: FilePart, convert: Callable[[], Events], replaces: bool) -> None:
        """Call it before each part is sent. It raises if the file was imported with other times."""
        source, time = part.source, part.source.mapping.time
        least = await converting(source.least_row, part) if time.moves_times or time.order else None
        if source in self._noted and self._noted[source] == least:
            return
        events = await converting(convert)
        valid = events.decoded(source.mapping.added_types)
        if not len(times := valid.columns.time):
            return
        known_by = [*_in_any_order(least, time)] if least else []
        if source not in self._noted:
            fixed = msgspec.json.encode([source.mapping.constants.get(name) for name in ("advertiser", "type", "time")])
            ways = time.ways() | {f"line {events.lines[valid.indexes[0]]} at": format_time(int(times[0]))}
            known_by.insert(0, (await converting(source.first_advertiser), source.first_row + fixed, ways))
        span = int(times.min()), int(times.max())
        readings = [
            Reading(partition_of(advertiser, self.partitions), sha256(row).digest()[:16], ways, *span, replaces)
            for advertiser, row, ways in known_by
        ]
        for each in readings[1:]:  # Times that can't count are only checked, so a refused file leaves no note.
            await self._note(source, replace(each, first=0, last=0))
        if all([await self._note(source, each) for each in readings]):
            self._noted[source] = least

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
        homes = partitions_of(advertisers, self.partitions)
        async with task_group() as tasks:
            for home in np.flatnonzero(np.bincount(homes)).tolist():
                tasks.create_task(ask(home))
        return found


def _in_any_order(least: tuple[Any, ...], time: TimeFormat) -> Iterator[tuple[str, bytes, dict[str, str]]]:
    """What a sorted file is known by, with its advertiser and with the flags that must not change."""
    if time.moves_times:
        yield least[1], msgspec.json.encode(least), {k: way for k, way in time.ways().items() if k != "--time-format"}
    if time.order and (written := gmtime(60 * least[-1])).tm_mday <= 12:
        row = *least[:-1], strftime(f"%Y {time.order} %H:%M", written)
        yield least[1], msgspec.json.encode(row), {"--time-format": time.order}
