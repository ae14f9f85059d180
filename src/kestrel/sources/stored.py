"""Changes what one partition's timeline remembers of imports.

Partition 0 holds every source. Each other holds a copy of the sources whose rows it has, so that a source outlives a
loss of partition 0 if any of its rows do. Any partition also notes how files with ids had their times read. Notes have
names that no source can have.
"""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from functools import partial

from msgspec import Struct, msgpack

from kestrel.errors import Conflict
from kestrel.serving import source as serving
from kestrel.serving.host import Host
from kestrel.settings import MINUTE_MS
from kestrel.sources import registry
from kestrel.sources.wire import BEGUN_WITH_COPIES, PARTITION, Reading
from kestrel.timeline.records import Sources
from kestrel.timeline.timeline import Timeline
from kestrel.topics import topic

Values = dict[str, bytes]
FILES_IN_PARTITION = 10_000
_FLAGS = ("--tz", "--time-format", "--shift")
_FILE, _RECOVERED = "\0file ", "\0recovered"


@topic(0x3E5A07C1)
class SwapCopies(Struct, frozen=True):
    """Stores those that are newer than the partition's own. Without any, it returns all that the partition has."""

    partition: int
    values: Values


@topic(0xC48D1F36)
class NoteReading(Struct, frozen=True):
    reading: Reading


def sources_in(stored: Mapping[str, bytes]) -> Values:
    return {name: value for name, value in stored.items() if name >= " "}


def oldest(timeline: Timeline) -> int:
    return max(timeline.time - timeline.settings.retention_ms, timeline.floor * MINUTE_MS)


async def change(node: Host, number: int, decide: Callable[[Values], Values | None]) -> bool:
    """Stores what `decide` returns for the stored values, unless that is None. It runs in a thread, maybe again."""
    while True:
        timeline = (await serving.confirmed(node, number)).timeline
        seen = timeline.sources_changed
        if not (values := await asyncio.to_thread(decide, dict(timeline.sources))):
            return values is not None
        if await node.leading(number).propose(Sources(seen, values)):
            return True


async def swap_copies(node: Host, request: SwapCopies) -> Values:
    timeline = (await serving.confirmed(node, request.partition)).timeline
    await change(node, request.partition, lambda own: registry.newer(request.values, sources_in(own), oldest(timeline)))
    return {} if request.values else sources_in(timeline.sources)


async def copy_out(node: Host, homes: Mapping[str, Iterable[int]]) -> None:
    """At the leader of partition 0: gives each of these sources to those partitions."""
    stored, copies = node.leading(PARTITION).timeline.sources, dict[int, Values]()
    for name in homes.keys() & stored.keys():
        for home in {*homes[name]} - {PARTITION}:
            copies.setdefault(home, {})[name] = stored[name]
    await asyncio.gather(
        *(serving.ask_leader(node, home, SwapCopies(home, own), Values) for home, own in copies.items())
    )


async def recover(node: Host) -> None:
    """After a loss of partition 0, its leader takes back the other partitions' copies before it judges any file."""
    partition = await serving.confirmed(node, PARTITION)
    timeline, loss = partition.timeline, str(partition.forgot_at).encode()
    if partition.forgot_at and timeline.sources.get(_RECOVERED) != loss:
        for home in range(PARTITION + 1, timeline.settings.partitions):
            if copies := await serving.ask_leader(node, home, SwapCopies(home, {}), Values):
                await swap_copies(node, SwapCopies(PARTITION, copies))
        await change(node, PARTITION, lambda _: {_RECOVERED: loss})


class OldSources:
    """A duty of partition 0's leader. Sources from before level 7 don't say which partitions have their rows."""

    DUTY = "copying sources"

    def __init__(self) -> None:
        self._is_done = False

    async def work(self, node: Host, _: object) -> bool:
        timeline = node.leading(PARTITION).timeline
        if not self._is_done:
            names = await asyncio.to_thread(_without_copies, sources_in(timeline.sources))
            await copy_out(node, dict.fromkeys(names, range(timeline.settings.partitions)))
            self._is_done = True
        return False


def _without_copies(stored: Values) -> list[str]:
    return [name for name, value in stored.items() if BEGUN_WITH_COPIES not in registry.decode(value).fingerprint.flags]


async def note_reading(node: Host, request: NoteReading) -> bool:
    """False if it is not noted, since the partition would take no event of those times."""
    reading = request.reading
    timeline = (await serving.confirmed(node, reading.partition)).timeline
    may_count = oldest(timeline) <= reading.last and reading.first <= timeline.time + timeline.settings.ahead_ms
    return await change(node, reading.partition, partial(noted, reading, may_count))


def noted(reading: Reading, may_count: bool, stored: Values) -> Values | None:
    """Raises if the file's times were read in another way before."""
    name = _FILE + reading.file.hex()
    before: dict[str, str] = msgpack.decode(stored[name]) if name in stored and not reading.replaces else {}
    for what in sorted(before.keys() & reading.ways.keys()):
        if before[what] != reading.ways[what]:
            raise Conflict(
                f"a file with rows of this one was imported with {what} {before[what]}, and now has "
                f"{reading.ways[what]}. An id counts again at another time, and imported events can't be corrected. "
                "Repeat the first import's flags, or pass --count-again if the rows should count at both times"
            )
    if not may_count:
        return None
    ways = reading.ways | {what: way for what, way in before.items() if what in _FLAGS}
    if ways == before:
        return {}
    files = [each for each in stored if each.startswith(_FILE) and each != name]
    return dict.fromkeys(files[: max(0, len(files) + 1 - FILES_IN_PARTITION)], b"") | {name: msgpack.encode(ways)}
