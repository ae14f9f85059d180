"""Takes a backup. It pins nothing in the cluster: if compaction removes a file first, it takes a newer timeline."""

import asyncio
import math
import time
from collections.abc import AsyncIterator
from functools import partial

import msgspec
from msgspec.structs import replace

from kestrel import levels
from kestrel.backup import succession
from kestrel.backup.destination import Destination, Manifest
from kestrel.backup.wire import ANCESTORS, Outline, file_parameter
from kestrel.backup.work import FILES_AT_ONCE, PARTITIONS_AT_ONCE, Transferred, for_each
from kestrel.client import AsyncClient
from kestrel.client.transport import Query, Request
from kestrel.epochs.orders import Order
from kestrel.errors import Conflict, Damaged, KestrelError, NotFound, Overloaded, Unavailable
from kestrel.files.drafts import is_draft
from kestrel.log.entry import Snapshot
from kestrel.sources import wire as sources
from kestrel.storage.store import Checksum, new_name
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_time, now_ms

SILENCE_S = 30.0
FRUITLESS_ROUNDS = 5
ROUND_PAUSE_S = 1.0
DRAFT_PATIENCE_S = 2.0
"""If a draft's one holder is away, the leader counts it again under another name, which only a newer timeline has."""


class Backup:
    def __init__(self, client: AsyncClient, destination: Destination) -> None:
        self.transferred = Transferred()
        self.files: list[FileRef] = []
        self.lacking: list[str] = []
        """The files that the cluster has lost, and of which the destination has no copy either."""
        self._client = client
        self._destination = destination
        self._timelines: dict[int, FileRef] = {}
        self._progress: list[Timeline] = []
        self._sound: set[str] = set()
        """The files that this run has verified or copied. It may pass over the partitions several times."""
        self._begun_epoch = 1
        self._last: Manifest | None = None

    async def take(self, replacing: bool = False) -> Manifest:
        outline = await self._outline()
        self._last = last = self._destination.read()[1] if self._destination.has_backup and not replacing else None
        if last and last.cluster != outline.cluster:
            raise Conflict(
                f"{self._destination.name} holds the backup of another cluster; "
                "name another folder, or give that backup up with --replace"
            )
        self.transferred.partitions = len(outline.positions)
        latest = await self._copy_partitions(outline)
        if latest.cluster != outline.cluster:
            raise Conflict("the gateways belong to different clusters; check KESTREL_URL")
        if self._begun_epoch > max((order.epoch.number for order in latest.shared.orders), default=1):
            raise Conflict(f"the metadata store lacks epoch {self._begun_epoch}; the last complete backup is unchanged")
        if last and (lost := sorted(set(self.lacking) - set(last.lacking))):
            raise Unavailable(
                f"the cluster has no copy of {', '.join(lost)}, so the last backup is unchanged; see `kestrel status`. "
                "To back up the rest, name another folder or add --replace"
            )
        if last:
            self._refuse("the cluster", succession.shared_shortfall(last.shared, latest.shared))
        shared = replace(latest.shared, orders=[self._as_of_timelines(order) for order in latest.shared.orders])
        timelines = [self._timelines[partition] for partition in sorted(self._timelines)]
        began, lacking = format_time(outline.time), sorted(self.lacking)
        manifest = Manifest(
            outline.cluster,
            began,
            outline.settings,
            timelines,
            shared,
            lacking,
            marked=True,
            namespace=outline.namespace,
            ancestors=outline.ancestors[:ANCESTORS],
            level=max(latest.level, *(each.level for each in self._progress)),
        )
        await asyncio.to_thread(self._destination.commit, manifest, self.files)
        return manifest

    async def _copy_partitions(self, outline: Outline) -> Outline:
        """Returns a later outline, so that there is an order for every epoch that any of the timelines has begun."""
        known = outline
        while True:
            others = (each for each in enumerate(outline.positions) if each[0] != sources.PARTITION)
            await for_each(others, lambda each: self._copy_partition(*each), PARTITIONS_AT_ONCE)
            # This one comes last, so that the backup knows the source of every imported event that it holds.
            await self._copy_partition(sources.PARTITION, outline.positions[sources.PARTITION])
            latest = await self._outline()
            if not any(order.names_files for order in latest.shared.orders[len(known.shared.orders) :]):
                return latest
            # The new order's lists may have reached a partition after it was copied.
            known, self.files, self.lacking, self._progress, self.transferred.partitions_done = latest, [], [], [], 0

    def _refuse(self, subject: str, shortfall: str) -> None:
        if shortfall:
            raise Conflict(
                f"{subject} {shortfall}, so {self._destination.name} is left as it is; "
                "name another folder, or give that backup up with --replace"
            )

    def _compare(self, partition: int, timeline: Timeline) -> None:
        if (last := self._last) is None:
            return
        subject, ref = f"partition {partition}", last.timelines[partition]
        try:
            old = self._destination.timeline(ref)
        except Damaged:
            # Its archives may still be the last copies, so the new one is held to what the manifest shows.
            old = Timeline(last.settings, archived=ref.last)
        self._refuse(subject, succession.shortfall(old, timeline, now_ms(), set(last.lacking)))
        if not succession.descends(ref, timeline) if last.marked else succession.diverges(old, timeline):
            doubt = "its log has no trace of the backup, and may have gone back"
            self._refuse(subject, f"has lost records that the backup holds, as far as can be told ({doubt})")

    def _as_of_timelines(self, order: Order) -> Order:
        finished = all(each.has_finished(order.epoch.number, order.replay_from is not None) for each in self._progress)
        return order if finished else replace(order, finished_events=None)

    async def _get(self, path: str, query: Query | None = None, patience_s: float = math.inf) -> bytes:
        request = Request("GET", path, query, silence=SILENCE_S)
        return (await self._client.transport.call(request, min(patience_s, self._client.timeout))).body

    async def _outline(self) -> Outline:
        outline = msgspec.json.decode(await self._get("/v1/backup"), type=Outline)
        if outline.level > levels.NEWEST:
            raise Conflict(f"the cluster is at level {outline.level}, so its backup needs a newer `kestrel` command")
        return outline

    async def _copy_partition(self, partition: int, position: int) -> None:
        have: set[str] = set()
        failures: list[KestrelError] = []
        previous: set[str] = set()
        awaited: dict[str, float] = {}
        """When the round ended in which each draft was first out of reach. That round may have taken hours."""
        away: set[str] = set()
        fruitless = 0

        async def copy(ref: FileRef) -> None:
            replaceable = is_draft(timeline, ref)
            try:
                await self._copy_file(ref, DRAFT_PATIENCE_S if replaceable else math.inf)
                have.add(ref.name)
            except (NotFound, Damaged) as error:
                self.transferred.bytes_due -= ref.size
                failures.append(error)
            except (Unavailable, Overloaded) as error:
                if replaceable:
                    failures.append(error)
                    away.add(ref.name)
                elif ref.name not in timeline.absent or isinstance(error, Overloaded):
                    raise
                self.transferred.bytes_due -= ref.size

        while True:
            began = time.monotonic()
            state = await self._get(f"/v1/backup/partitions/{partition}", {"through": position})
            timeline = Timeline.restore(Snapshot(0, 0, state))
            await asyncio.to_thread(self._compare, partition, timeline)
            wanted = [ref for ref in timeline.files.values() if ref.name not in have]
            self.transferred.bytes_due += sum(ref.size for ref in wanted)
            # Small files are the next to be merged, and the quickest to save from that.
            await for_each(sorted(wanted, key=lambda ref: ref.size), copy, FILES_AT_ONCE)
            if not (lacking := timeline.files.keys() - have - timeline.absent.keys()):
                break
            awaited = {name: awaited.get(name, time.monotonic()) for name in lacking & away}
            fruitless = fruitless + 1 if (lacking - awaited.keys()) & previous else 0
            waited_s = began - min(awaited.values(), default=began)
            if fruitless >= FRUITLESS_ROUNDS or waited_s > self._client.timeout:
                raise Unavailable(f"{failures[-1]}; see `kestrel status`. The last complete backup is unchanged")
            previous = lacking
            failures.clear()
            await asyncio.sleep(max(fruitless, bool(awaited)) * ROUND_PAUSE_S)
        saved = await self._add_timeline(partition, state, timeline.archived)
        self._timelines[partition] = saved
        self._progress.append(replace(timeline, files={}, books={}, spans=[], schedule=timeline.schedule[-1:]))
        self._begun_epoch = max(self._begun_epoch, timeline.last_epoch)
        self.files += [*(ref for ref in timeline.files.values() if ref.name in have), saved]
        self.lacking += timeline.files.keys() - have
        self.transferred.partitions_done += 1

    async def _add_timeline(self, partition: int, state: bytes, archived: int) -> FileRef:
        async def whole(offset: int) -> AsyncIterator[bytes]:
            yield state[offset:]

        name = new_name(partition, ".timeline")
        ref = FileRef(name, "incoming", len(state), Checksum(state).digest(), 0, 0, 0, last=archived)
        if not await self._destination.receive(ref, whole):
            raise Damaged(f"{name} was damaged on its way to {self._destination.name}")
        return ref

    async def _copy_file(self, ref: FileRef, patience_s: float = math.inf) -> None:
        has = partial(self._destination.has, ref, verify=True, unfinished=True)
        if ref.name not in self._sound and not await asyncio.to_thread(has):
            # A wrong checksum may come from an earlier run's remains, or from any holder, so each goes first in turn.
            for turn in range(len(ref.holders) + 1):
                if await self._download(replace(ref, holders=ref.holders[turn:] + ref.holders[:turn]), patience_s):
                    break
            else:
                raise Damaged(f"every copy of {ref.name} in the cluster fails its checksum")
        self._sound.add(ref.name)
        self.transferred.bytes_done += ref.size

    async def _download(self, ref: FileRef, patience_s: float) -> bool:
        """Whether the result is right."""
        parameter, shown = file_parameter(ref), 0

        async def chunks(offset: int) -> AsyncIterator[bytes]:
            nonlocal shown
            while offset < ref.size:
                self.transferred.bytes_done += offset - shown
                shown = offset
                chunk = await self._get("/v1/backup/file", {"file": parameter, "offset": offset}, patience_s)
                offset += len(chunk)
                self.transferred.bytes_copied += len(chunk)
                yield chunk

        try:
            return await self._destination.receive(ref, chunks)
        finally:
            self.transferred.bytes_done -= shown
