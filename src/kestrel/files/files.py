"""A node's immutable files: fetching them, spreading new ones, and keeping the file store sound and tidy."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import random
import time
from asyncio import FIRST_COMPLETED
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import accumulate
from typing import TYPE_CHECKING

from msgspec.structs import replace

from kestrel import limits
from kestrel.cluster.reports import Offload, Shortfall
from kestrel.errors import KestrelError, NotLeader, Overloaded, Unavailable
from kestrel.files import catalog
from kestrel.files.borrowing import Borrowing
from kestrel.files.enrolment import Enrol
from kestrel.files.garbage import AskNeed, Collector, Verdicts
from kestrel.files.holdings import Holdings
from kestrel.files.host import Host
from kestrel.files.shortfall import TakeCensus
from kestrel.files.slices import in_slices
from kestrel.files.transfer import UNPACED_BYTES, Transfers, Urgency, Withheld
from kestrel.files.uploads import Uploads
from kestrel.storage.copies import CHUNK_BYTES, DAMAGED, Copies
from kestrel.storage.store import DamagedFile, FileStore, Unfetchable, UnreadableFile, partition_of_file
from kestrel.timeline.files import FileRef

if TYPE_CHECKING:
    from kestrel.files.replicator import FileReplicator

log = logging.getLogger(__name__)

ROUND_S = 10.0
"""How often the file store is listed, to notice missing files and to collect garbage."""
LISTED_PER_S = 2500
"""A partition with very many files sits out some rounds."""
GRACE_S, GRACE_SHARE = 0.1, 0.25
"""A third copy is on time within so long after the second, plus this share of the time that the second took.

`spread` waits that long only for a node that was on time before. It saves a record, and reading the copy again.
"""
SMALL_GRACES = 10
"""Files under `LARGE_BYTES` get this many times `GRACE_S`. Even a slow machine stores them far sooner."""
STALLED_S = RESERVE_S = 2.0
"""A node that has not stored urgent files after so long gets no more until it has, unless the others take as long."""
SENT_ALONG_BYTES = CHUNK_BYTES
_UNANSWERED_STORES = 64
"""For each node. One that is this far behind is passed over."""


class Files:
    def __init__(self, node: Host) -> None:
        self.store = FileStore(node.config.dir / "files")
        self.replicators: dict[int, FileReplicator] = {}
        self.spreading: set[str] = set()
        """About to be published, however long that takes. Their first copies are not garbage."""
        self._node = node
        self._copies = Copies(self.store)
        self.transfers = Transfers(node, self._copies)
        self.holdings = Holdings(node, self._copies, self.transfers)
        self.collector = Collector(node, self._copies, self.transfers)
        self.uploads = Uploads(node.network, self._copies, self.transfers, self.holdings)
        self._borrowing = Borrowing(node, self._copies, self.transfers)
        self._storing: set[asyncio.Task[set[str]]] = set()
        self._unanswered: dict[str, list[float]] = defaultdict(list)
        """For each node, when its unanswered calls began. Paced ones may take any time, and stand as infinity."""
        self._late: set[str] = set()
        """The nodes whose last urgent copy was not on time."""
        self._receiving: set[str] = set()
        self._listing = asyncio.Lock()
        self._tidying: dict[int, asyncio.Task[None]] = {}
        node.network.handle(AskNeed, self._answer_need)
        node.network.handle(Enrol, self._enrol)
        node.network.handle(TakeCensus, self._take_census)

    def shortfall(self, partition: int) -> Shortfall:
        """Known only where the partition is led."""
        replicator = self.replicators.get(partition)
        return replicator.shortfall.brief() if replicator else Shortfall()

    def offload(self, partition: int) -> Offload:
        replicator = self.replicators.get(partition)
        return replicator.objects.offload if replicator else Offload()

    def lost(self, partition: int) -> tuple[str, ...]:
        """The files that every holder lacks, and the drafts that must be counted again."""
        replicator = self.replicators.get(partition)
        return (*replicator.shortfall.lost_names, *replicator.stranded()) if replicator else ()

    async def fetch(self, refs: Iterable[FileRef], spread_s: float = 0.0) -> None:
        """Makes the files local. Raises `Unfetchable` if no holder supplies some, and no other error occurs."""
        wanted = list(refs)
        absent = await self._copies.run(lambda: [ref for ref in wanted if not self.store.has(ref)])
        # The file replicator may have moved a file since the caller's copy of the timeline.
        located = [self.holdings.ref(ref.name) or await self._located(ref) for ref in absent]
        downloads = (self._download(ref, spread_s) for ref in located)
        outcomes = await asyncio.gather(*downloads, return_exceptions=True)
        failures = {ref.name: outcome for ref, outcome in zip(absent, outcomes, strict=True) if outcome is not None}
        for failure in failures.values():
            if not isinstance(failure, Unfetchable):
                raise failure
        for ref in absent:
            if (
                ref.bucket
                and ref.name in failures
                and (replicator := self.replicators.get(partition_of_file(ref.name)))
            ):
                replicator.objects.found_lost(ref.name)
        if failures:
            withheld = [failure for failure in failures.values() if isinstance(failure, Withheld)]
            raise (Withheld if withheld else Unfetchable)(str((*withheld, *failures.values())[0]), tuple(failures))

    def is_coming_slowly(self, ref: FileRef) -> bool:
        """A `fetch` would speed it up."""
        return self.transfers.is_spreading(ref)

    async def read_range(self, ref: FileRef, offset: int, size: int) -> bytes:
        """Unverified bytes from any holder, for a reader that checks each page."""
        ref, end = self.holdings.ref(ref.name) or ref, offset + size
        starts = range(offset, end, UNPACED_BYTES)
        chunks = [await self.transfers.read(ref, at, Urgency.NOW, min(UNPACED_BYTES, end - at)) for at in starts]
        self.transfers.bytes_received += size
        return b"".join(chunks)

    async def search(self, refs: Iterable[FileRef]) -> None:
        """`fetch`, but a leader also asks the nodes that are no holders, and on which a copy may have been put back."""
        for ref in refs:
            if not (replicator := self.replicators.get(partition_of_file(ref.name))):
                raise Unavailable(f"the leader has yet to look for {ref.name}; try again")
            try:
                await self.fetch([ref])
            except Withheld:
                raise
            except Unfetchable:
                await self.transfers.download(replace(ref, holders=replicator.finders(ref), bucket=""), Urgency.NOW)

    async def find_given_up(self, ref: FileRef) -> bool:
        """For its leader. Whether a node or the bucket has a sound copy after all. If so, this node has one too."""
        if not (replicator := self.replicators.get(partition_of_file(ref.name))):
            return False
        for source in await replicator.sightings.take(ref):
            try:
                if not await self.holdings.check(ref, Urgency.REPAIR):
                    await self.transfers.download(source, Urgency.REPAIR)
                return True
            except Unfetchable as error:
                replicator.sightings.failed(source)
                log.debug("%s is not back: %s", ref.name, error)
        return False

    async def replace(self, error: UnreadableFile) -> None:
        """A reader could not read the local copy. Puts a verified one in its place, or raises the error again."""
        partition = self._node.partitions.get(partition_of_file(error.name))
        ref = self.holdings.ref(error.name) or (partition.timeline.files.get(error.name) if partition else None)
        with contextlib.suppress(Unfetchable):
            if ref:
                return await self._download(ref)
        raise error

    async def _download(self, ref: FileRef, spread_s: float = 0.0) -> None:
        try:
            await self.transfers.download(ref, Urgency.NOW, spread_s=spread_s)
        except Unfetchable:
            if not (ref.kind == "list" and await self._borrowing.borrow(ref)):
                raise

    async def _located(self, ref: FileRef) -> FileRef:
        """An epoch names its lists without their holders."""
        if ref.kind != "list" or ref.holders:
            return ref
        number = partition_of_file(ref.name)
        if partition := self._node.partitions.get(number):
            return partition.timeline.files.get(ref.name, ref)
        verdicts = await self._node.leaders.call(number, AskNeed(number, "", [ref.name]), Verdicts)
        return next(iter(verdicts.surplus), ref)

    async def spread(
        self, refs: Sequence[FileRef], nodes: Iterable[str], urgency: Urgency = Urgency.NOW
    ) -> tuple[FileRef, ...]:
        """Copies sealed local files to `nodes`, and returns them with their holders.

        Raises `Unavailable` unless two machines have them all, and `MissingFiles` or `DamagedFile` if the originals
        are no good, so that they must be made again.
        """
        if not refs:
            return ()
        names = {ref.name for ref in refs}
        self.spreading |= names
        try:
            return await self._spread(refs, nodes, urgency)
        finally:
            self.spreading -= names

    async def _spread(self, refs: Sequence[FileRef], nodes: Iterable[str], urgency: Urgency) -> tuple[FileRef, ...]:
        def at_hand() -> dict[str, bytes]:
            self.store.need(refs)
            by_size = sorted(refs, key=lambda ref: ref.size)
            totals = accumulate(ref.size for ref in by_size)
            return self._copies.read_small(
                [ref for ref, size in zip(by_size, totals, strict=True) if size <= SENT_ALONG_BYTES]
            )

        contents = await self._copies.run(at_hand)
        targets = list(dict.fromkeys(nodes))
        others = [name for name in targets if name != self._node.name]
        began = time.monotonic()
        # A node that has stalled would find a pile of urgent copies on its return. Repair sends them at its pace.
        reserves = [name for name in others if min(self._unanswered[name], default=began) < began - STALLED_S]
        calls = {name: self._store_on(name, refs, urgency, contents) for name in others if name not in reserves}

        def holders() -> tuple[str, ...]:
            # A copy that passed the checksum elsewhere has verified the original too.
            ended = {name: call for name, call in calls.items() if call.done() and not call.cancelled()}
            done = {name for name, call in ended.items() if len(call.result()) == len(refs)}
            return tuple(name for name in targets if name in done or name not in others)

        while len({self._node.view.machine_of(name) for name in holders()}) < 2:
            if not ((pending := [call for call in calls.values() if not call.done()]) or reserves):
                for ref in refs:
                    if not await self.holdings.check(ref):
                        raise DamagedFile(ref.name)
                failed = ", ".join(name for name in targets if name not in holders())
                raise Unavailable(f"new files need copies on two machines, but these nodes took none: {failed}")
            patience_s = RESERVE_S if reserves else None
            if not (pending and (await asyncio.wait(pending, timeout=patience_s, return_when=FIRST_COMPLETED))[0]):
                calls |= {name: self._store_on(name, refs, urgency, contents) for name in reserves}
                reserves = []
        least_s = GRACE_S * (SMALL_GRACES if sum(ref.size for ref in refs) < catalog.LARGE_BYTES else 1)
        grace_s = least_s + GRACE_SHARE * (time.monotonic() - began)
        for name, call in calls.items():
            call.add_done_callback(partial(self._note_end, name, time.monotonic() + grace_s))
        if awaited := [call for name, call in calls.items() if name not in self._late]:
            await asyncio.wait(awaited, timeout=grace_s)
        if urgency is Urgency.NOW:  # A sound node may refuse or delay a paced copy.
            self._late = (self._late | calls.keys()) - set(holders())
        return tuple(replace(ref, holders=holders()) for ref in refs)

    def _note_end(self, name: str, deadline: float, call: asyncio.Task[set[str]]) -> None:
        if not call.cancelled() and call.result() and time.monotonic() <= deadline:
            self._late.discard(name)

    async def spread_or_delete(
        self, refs: Sequence[FileRef], nodes: Iterable[str], urgency: Urgency = Urgency.NOW
    ) -> tuple[FileRef, ...]:
        """`spread` for a job's output. A retry writes new files, so failed attempts would pile up until collected."""
        try:
            return await self.spread(refs, nodes, urgency)
        except KestrelError:
            for ref in refs:
                await self._copies.run(self.store.path(ref.name).unlink, True)
            raise

    def require_room(self, size: int) -> None:
        """Work that can wait must leave the disk to the log, with as much again to spare."""
        if self._node.wal.free_bytes < 2 * (size + limits.FREE_DISK_BYTES):
            raise Unavailable(f"the disk of {self._node.name} is too full for this; free some space, or add machines")

    async def receive(self, ref: FileRef, offset: int, data: bytes | memoryview) -> int:
        """Takes a piece of a file from outside the cluster. Returns how much of the file this node has."""
        if ref.name in self._receiving:
            raise Overloaded(f"node {self._node.name} is still writing an earlier piece of {ref.name}")
        self._receiving.add(ref.name)
        try:
            return await self._copies.run(self._copies.append, ref, offset, data)
        finally:
            self._receiving.discard(ref.name)

    async def discard(self, name: str) -> None:
        """A reader found the local copy damaged. One that this node must hold is checked before it is given up."""
        if ref := self.holdings.ref(name):
            await self.holdings.check(ref)
        else:
            await self.holdings.set_aside(name, await self._copies.run(self._copies.stamp, name))

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self.holdings.repair())
                group.create_task(self.holdings.scrub())
                group.create_task(self._expire_leftovers())
                while True:
                    await asyncio.sleep(ROUND_S * random.uniform(0.9, 1.1))
                    partitions = set(self.holdings.of)
                    with contextlib.suppress(Unavailable):
                        partitions.update(await self._copies.run(self.store.partitions))
                    for partition in partitions:
                        if partition not in self._tidying or self._tidying[partition].done():
                            self._tidying[partition] = group.create_task(self.tidy(partition))
        finally:
            self.transfers.cancel()
            for call in self._storing:
                call.cancel()

    async def _expire_leftovers(self) -> None:
        while True:
            await asyncio.sleep(ROUND_S)
            with contextlib.suppress(KestrelError):
                await self.collector.expire_leftovers()

    async def tidy(self, partition: int) -> None:
        """One round: has missing files fetched, and moves the others a step towards deletion."""
        held = self.holdings.begin_round(partition)
        if (holding := self.holdings.of.get(partition)) and not holding.whole:
            return
        try:
            async with self._listing:
                local = await self._copies.run(self.store.names, partition)
            listed = len(local)
            async for names in in_slices(held):
                for name in set(names) - local:
                    self.holdings.lacks(name)
                    local.discard(name + DAMAGED)
                local.difference_update(names)
            await self.collector.collect(partition, local)
            await asyncio.sleep(listed / LISTED_PER_S)
        except KestrelError as error:
            log.debug("tidying partition %d must wait: %s", partition, error)

    def _store_on(
        self, name: str, refs: Sequence[FileRef], urgency: Urgency, contents: dict[str, bytes]
    ) -> asyncio.Task[set[str]]:
        async def store() -> set[str]:
            unanswered = self._unanswered[name]
            if len(unanswered) >= _UNANSWERED_STORES:
                return set()
            unanswered.append(began := time.monotonic() if urgency is Urgency.NOW else math.inf)
            try:
                return await self.transfers.store_on(name, refs, urgency, contents)
            finally:
                unanswered.remove(began)

        call = asyncio.create_task(store())
        self._storing.add(call)
        call.add_done_callback(self._storing.discard)
        return call

    def _replicator(self, partition: int) -> FileReplicator:
        if partition not in self.replicators or not self.replicators[partition].loaded:
            raise NotLeader(f"node {self._node.name} does not keep the files of partition {partition}")
        return self.replicators[partition]

    async def _answer_need(self, question: AskNeed) -> Verdicts:
        return await self._replicator(question.partition).judge(question.holder, question.names)

    async def _enrol(self, request: Enrol) -> bool:
        await self._replicator(request.partition).enrol(request.node, request.voter)
        return True

    async def _take_census(self, request: TakeCensus) -> Shortfall:
        return (await self._replicator(request.partition).census(request.within_s)).brief()
