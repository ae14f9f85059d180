"""Copies files between nodes. The receiver pulls, so it sets the pace and decides when a copy is good."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import random
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from enum import IntEnum
from functools import partial

from msgspec import Struct

from kestrel.errors import (
    Damaged,
    KestrelError,
    NotFound,
    Overloaded,
    Unavailable,
    Unconfirmed,
    Unreachable,
    Unreadable,
)
from kestrel.files import from_inputs, from_log
from kestrel.files.host import Host
from kestrel.files.pipeline import Pipeline, Window
from kestrel.limits import FREE_DISK_BYTES, MIB
from kestrel.log.entry import Entry
from kestrel.storage.bucket import PART_BYTES, Bucket, BucketTrouble
from kestrel.storage.copies import CHUNK_BYTES, Copies
from kestrel.storage.store import Unfetchable, UnreadableFile, partition_of_file
from kestrel.timeline.files import RUN_SUFFIX, FileRef
from kestrel.timeline.stripes import home_of, is_stripe
from kestrel.topics import topic

log = logging.getLogger(__name__)

CHUNK_TIMEOUT_S = 5.0
LAST_RESORT_TIMEOUT_S = 60.0
"""For a source that has lately timed out. It is asked last, and may be slow rather than dead."""
_MOST_UNREADABLE_LOGGED = 1000
REPAIR_BYTES_PER_S = 4 * MIB
"""Each repair waits for the background budget no longer than it would take at this rate."""
UNPACED_BYTES = 3 * CHUNK_BYTES
"""Asked for at once where no budget applies. A request and its wake-ups cost as much as a chunk's bytes."""
VERIFIED_S = 180.0
_WORTH_REMEMBERING_BYTES = 16 * MIB
"""A copy this large is not read again for a `Store` so soon after the last. A move would read each copy twice."""
_SHUN_S = 60.0
BUSY_SYNC_S = 0.01
"""If the log's syncs take this long, a copy that may be spread out takes all of its time."""
_LEAST_SPREAD, _LONGEST_NAP_S = 0.15, 0.25
_EQUALLY_NEAR_S = 0.005
"""A source in a nearer region is asked first. The zones of one region share the work."""
_SLOWEST_BYTES_PER_S = MIB // 2
_MOST_WAITING = 65_536


class Urgency(IntEnum):
    MOVE = 0
    """Pauses while the background budget is used up."""
    REPAIR = 1
    """Slows down, to a guaranteed share."""
    NOW = 2
    """A closing or a reader is waiting."""


_AT_ONCE = {Urgency.MOVE: 2, Urgency.REPAIR: 4, Urgency.NOW: 8}


@topic(0xDFAAD3C1)
class ReadChunk(Struct, frozen=True):
    ref: FileRef
    offset: int
    urgency: Urgency
    size: int = CHUNK_BYTES


@topic(0x7D1E52A9)
class ReadFiles(Struct, frozen=True):
    """For a repair. The reply has, by name, the bytes of those small files that are intact there."""

    refs: list[FileRef]


@topic(0xE6A7B48F)
class Store(Struct, frozen=True):
    """Get a verified, durable copy of each file, from `source` or its holders. The reply names those now held."""

    refs: list[FileRef]
    source: str
    urgency: Urgency
    contents: dict[str, bytes] | None = None
    """Given if the files are new: the small ones, by name. Pulling each would cost more than all its bytes."""


@topic(0x6E708327)
class Suspect(Struct, frozen=True):
    """The receiver's copy could not be read, or what was read of it failed the checksum."""

    ref: FileRef


class Withheld(Unfetchable):
    """A holder that may have a sound copy has answered without supplying it. So the file is not known to be lost."""


@dataclass(slots=True)
class _Download:
    urgency: Urgency
    sources: set[str]
    """Those not yet tried. A caller that joins adds the ones that it knows of."""
    task: asyncio.Task[KestrelError | None]
    spread_s: float
    """The longest time over which its chunks are spread. The caller in the greatest hurry decides."""
    next_at: float = 0.0

    async def await_chunk(self, share: float, sync_s: float) -> None:
        """The slower the log's syncs are, the longer the next chunk will wait."""
        while self.spread_s and (early_s := self.next_at - time.monotonic()) > 0:
            await asyncio.sleep(min(early_s, _LONGEST_NAP_S))
        pace = max(_LEAST_SPREAD, min(1.0, sync_s / BUSY_SYNC_S))
        self.next_at = time.monotonic() + share * pace * self.spread_s


class Transfers:
    def __init__(self, node: Host, copies: Copies) -> None:
        self.bytes_received = 0
        self._node = node
        self._copies = copies
        self._downloads: dict[str, _Download] = {}
        self._turns = {urgency: asyncio.Semaphore(count) for urgency, count in _AT_ONCE.items()}
        self._bucket_turns = asyncio.Semaphore(_AT_ONCE[Urgency.REPAIR])
        """Apart from the others, so that a bucket that hangs holds up no copy that closing needs."""
        self._silent: dict[str, float] = {}
        self._verified: dict[str, float] = {}
        self._unreadable: set[str] = set()
        """The files that were logged as such. Their repair is tried every few seconds."""
        self._window = Window()
        node.network.handle(ReadChunk, self._serve)
        node.network.handle(ReadFiles, self._serve_small)
        node.network.handle(Store, self._store)

    async def store_on(
        self, holder: str, refs: Sequence[FileRef], urgency: Urgency, contents: dict[str, bytes] | None = None
    ) -> set[str]:
        """The names of the files that `holder` has verified and made durable."""
        timeout = LAST_RESORT_TIMEOUT_S / 2 + sum(ref.size for ref in refs) / _SLOWEST_BYTES_PER_S
        request = Store(list(refs), self._node.name, urgency, contents)
        try:
            return await self._node.network.call(holder, request, set[str], timeout, bulk=bool(contents))
        except KestrelError as error:
            log.debug("storing files on %s failed: %s", holder, error)
            return set()

    async def download(self, ref: FileRef, urgency: Urgency, source: str = "", spread_s: float = 0.0) -> None:
        """Replaces any local copy. Callers that want the same file share one transfer.

        Raises `Unfetchable` if no source supplied it, and another error if the cause lies in this node or the bucket.
        """
        download = self._downloads.get(ref.name)
        if download and urgency > download.urgency:
            # A move may be paused for as long as the node is busy.
            download.task.cancel()
            await asyncio.wait([download.task])
            download = self._downloads.get(ref.name)
        if download is None or download.task.done():
            download = self._start(ref, urgency, spread_s)
        download.spread_s = min(download.spread_s, spread_s)
        download.sources |= {source, *ref.holders} - {"", self._node.name}
        await asyncio.wait([download.task])
        if download.task.cancelled():
            raise Unavailable(f"the transfer of {ref.name} was interrupted; try again")
        if isinstance(getattr(error := download.task.result(), "__cause__", None), OSError):
            await self._avoid_leading_unless_found(ref)
        if error:
            raise error

    async def ensure(self, ref: FileRef, urgency: Urgency, source: str = "") -> bool:
        """`download`, unless the local copy proves intact. Returns whether it had to."""
        try:
            if await self._copies.intact(ref, partial(self.pace, urgency)):
                return False
        except UnreadableFile as error:
            if ref.name not in self._unreadable and len(self._unreadable) < _MOST_UNREADABLE_LOGGED:
                self._unreadable.add(ref.name)
                log.warning("%s. Check its owner and the disk; another copy replaces it, if one is left", error)
        await self.download(ref, urgency, source)
        return True

    async def download_small(self, refs: Sequence[FileRef]) -> set[str]:
        """Repairs small files that have the same holders, in one message. Returns the names of those that it got.

        Alone, each would take five turns of a thread, a call and two syncs, which cost far more than its bytes.
        """
        sources, size = set(refs[0].holders) - {self._node.name}, sum(ref.size for ref in refs)
        if not (sources and self.has_room(size)):
            return set()
        await self.pace(Urgency.REPAIR, size)
        source, request = self._best_of(sources), ReadFiles(list(refs))
        try:
            contents = await self._node.network.call(source, request, dict[str, bytes], CHUNK_TIMEOUT_S, bulk=True)
        except (Unreachable, Unconfirmed):
            self._silent[source] = time.monotonic() + _SHUN_S
            raise
        await self._copies.run(self._copies.write_small, [ref for ref in refs if ref.name in contents], contents)
        self.bytes_received += sum(map(len, contents.values()))
        return set(contents)

    async def read(self, ref: FileRef, offset: int, urgency: Urgency, size: int = CHUNK_BYTES) -> memoryview:
        """One unverified chunk, from the first holder that gives it. `NotFound` says that `ref` may be out of date."""
        if ref.bucket:
            size = min(size, ref.size - offset)
            await self._pace_briefly(urgency, size)
            return await Bucket(ref.bucket).read(ref, offset, size)
        errors: dict[str, KestrelError] = {}
        for holder in sorted(
            ref.holders, key=lambda name: (self._rank(name), name != self._node.name, random.random())
        ):
            try:
                request = ReadChunk(ref, offset, urgency, size)
                return await self._node.network.call(holder, request, memoryview, CHUNK_TIMEOUT_S, bulk=True)
            except KestrelError as error:
                errors[holder] = error
                if isinstance(error, Unreachable | Unconfirmed):
                    self._silent[holder] = time.monotonic() + _SHUN_S
        causes = "; ".join(f"{holder}: {error}" for holder, error in errors.items())
        paused = any(isinstance(error, Overloaded) for error in errors.values())
        silent = errors and all(isinstance(error, Unavailable) for error in errors.values())
        raise (Overloaded if paused else Unavailable if silent else NotFound)(f"{ref.name} can't be read ({causes})")

    async def pace(self, urgency: Urgency, size: int) -> None:
        if urgency is Urgency.REPAIR:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(size / REPAIR_BYTES_PER_S):
                    return await self._node.pacer.spend(size, False)
        await self._node.pacer.spend(size, urgency is not Urgency.MOVE)

    def has_room(self, size: int) -> bool:
        """Copies that can wait stop well before the disk is so full that the node would refuse events."""
        return not self._node.wal.full and self._node.wal.free_bytes - size >= 2 * FREE_DISK_BYTES

    def is_spreading(self, ref: FileRef) -> bool:
        return ref.name in self._downloads and self._downloads[ref.name].spread_s > 0

    def cancel(self) -> None:
        for download in self._downloads.values():
            download.task.cancel()

    async def _avoid_leading_unless_found(self, ref: FileRef) -> None:
        """A name with a bad inode can be neither read, replaced nor deleted. Only another node can serve that file."""
        try:
            await self._copies.run(self._copies.store.has, ref)
        except UnreadableFile as error:
            if partition := self._node.partitions.get(partition_of_file(ref.name)):
                cure = f"Check the file system of {self._node.name}, or give it a new disk"
                partition.avoid_leading(f"{error}. It can't be replaced either. {cure}")

    def _start(self, ref: FileRef, urgency: Urgency, spread_s: float) -> _Download:
        if len(self._downloads) >= _MOST_WAITING:
            raise Overloaded(f"node {self._node.name} is fetching too many files")

        def forget(task: object) -> None:
            if self._downloads.get(ref.name) is download:
                del self._downloads[ref.name]

        sources: set[str] = set()
        # One that is spread out would only keep others from their turns.
        turn = contextlib.nullcontext() if spread_s else self._turns[urgency]
        task = asyncio.create_task(self._try_sources(ref, urgency, sources, turn))
        download = _Download(urgency, sources, task, spread_s)
        download.task.add_done_callback(forget)
        self._downloads[ref.name] = download
        return download

    async def _store(self, request: Store) -> set[str]:
        stored: set[str] = set()
        sent = request.contents if request.contents and (request.urgency is Urgency.NOW or self.has_room(0)) else {}
        if refs := [ref for ref in request.refs if ref.name in sent]:
            await self.pace(request.urgency, size := sum(map(len, sent.values())))
            await self._copies.run(self._copies.write_small, refs, sent)
            self.bytes_received += size
            stored.update(sent)

        async def pull(ref: FileRef) -> None:
            with contextlib.suppress(KestrelError):
                here = request.contents is None and await self._copies.run(self._copies.claim, ref.name)
                if not (here and await self._is_just_verified(ref)):
                    await (self.ensure if here else self.download)(ref, request.urgency, request.source)
                    self._note_verified(ref)
                stored.add(ref.name)

        await asyncio.gather(*(pull(ref) for ref in request.refs if ref.name not in sent))
        return stored

    def _note_verified(self, ref: FileRef) -> None:
        if ref.size >= _WORTH_REMEMBERING_BYTES:
            now = time.monotonic()
            self._verified = {name: at for name, at in self._verified.items() if at > now - VERIFIED_S}
            self._verified[ref.name] = now

    async def _is_just_verified(self, ref: FileRef) -> bool:
        if self._verified.get(ref.name, -math.inf) > time.monotonic() - VERIFIED_S:
            with contextlib.suppress(UnreadableFile):
                return await self._copies.run(self._copies.store.has, ref)
        return False

    async def _serve(self, request: ReadChunk) -> bytes:
        try:
            chunk = await self._copies.read(request.ref, request.offset, request.size)
        except (Damaged, NotFound):
            if await self._is_arriving(request.ref):
                raise Unavailable("it is being copied there") from None
            if not await self._copies.take_back(request.ref, partial(self.pace, Urgency.NOW)):
                raise
            chunk = await self._copies.read(request.ref, request.offset, request.size)
        await self._pace_briefly(request.urgency, len(chunk))
        return chunk

    async def _serve_small(self, request: ReadFiles) -> dict[str, bytes]:
        contents = await self._copies.run(self._copies.read_intact, request.refs)
        await self._pace_briefly(Urgency.REPAIR, sum(map(len, contents.values())))
        return contents

    async def _is_arriving(self, ref: FileRef) -> bool:
        with contextlib.suppress(Unavailable):
            return await self._copies.run(self._copies.is_arriving, ref)
        return False

    async def _pace_briefly(self, urgency: Urgency, size: int) -> None:
        try:
            async with asyncio.timeout(CHUNK_TIMEOUT_S / 2):
                await self.pace(urgency, size)
        except TimeoutError:
            raise Overloaded(f"node {self._node.name} has paused background work") from None

    async def _from_bucket(self, ref: FileRef) -> KestrelError | None:
        """The error is a `BucketTrouble` unless the object is certainly gone or damaged."""
        bucket, part = Bucket(ref.bucket), memoryview(b"")

        async def chunk_at(offset: int) -> memoryview:
            nonlocal part
            if not self.has_room(ref.size - offset):
                raise Overloaded(f"the disk of node {self._node.name} is too full to fetch {ref.name}")
            if not part:
                part = await bucket.read(ref, offset, min(PART_BYTES, ref.size - offset))
            chunk, part = part[:CHUNK_BYTES], part[CHUNK_BYTES:]
            await self.pace(Urgency.REPAIR, len(chunk))
            return chunk

        try:
            async with self._bucket_turns:
                await self._copies.write(ref, chunk_at)
        except (NotFound, Damaged) as error:
            cause = "is gone" if isinstance(error, NotFound) else "is damaged"
            return Unfetchable(
                f"no copy of {ref.name} can be fetched (its object in {ref.bucket} {cause})", (ref.name,)
            )
        except KestrelError as error:
            return BucketTrouble(str(error))
        return None

    async def _try_sources(
        self, ref: FileRef, urgency: Urgency, sources: set[str], turn: contextlib.AbstractAsyncContextManager[None]
    ) -> KestrelError | None:
        if ref.bucket:
            return await self._from_bucket(ref)
        with contextlib.suppress(Unavailable, Unreadable):
            if await self._copies.take_back(ref, partial(self.pace, urgency)):
                return None
        failures, outcome = [], Unfetchable
        if await self._is_arriving(ref):
            failures, outcome = [f"{self._node.name}: it is being copied there"], Withheld
        async with turn:
            replicas = self._answering_replicas(ref)
            while sources or replicas:
                source = self._best_of(sources or replicas)
                sources.discard(source)
                replicas.discard(source)
                try:
                    await self._copy_from(source, ref, urgency)
                    return None
                except Damaged:
                    failures.append(f"{source}: its copy is damaged")
                    self._node.network.send(source, Suspect(ref))
                except (Unreachable, Unconfirmed) as error:
                    failures.append(f"{source}: {error}")
                    self._silent[source] = time.monotonic() + _SHUN_S
                except KestrelError as error:
                    if isinstance(error.__cause__, OSError):  # This node's own disk.
                        return error
                    failures.append(f"{source}: {error}")
                    outcome = outcome if isinstance(error, NotFound) else Withheld
                    if isinstance(error, Unreadable):
                        self._node.network.send(source, Suspect(ref))
        causes = "; ".join(failures) or "no other node holds it"
        return outcome(f"no copy of {ref.name} can be fetched ({causes})", (ref.name,))

    def _answering_replicas(self, ref: FileRef) -> set[str]:
        """An operator may put a lost file back on any of them, whether or not it is a holder.

        A run is made again instead. Whoever wants one names its sources, so that planned stripes spare the replicas.
        """
        if ref.name.endswith(RUN_SUFFIX) or not (route := self._node.view.routes.get(partition_of_file(ref.name))):
            return set()
        return {name for name in route.nodes if name == route.leader or not self._rank(name)[0]} - {self._node.name}

    def _best_of(self, sources: set[str]) -> str:
        now = time.monotonic()
        self._silent = {name: until for name, until in self._silent.items() if until > now}
        return min(sources, key=lambda name: (self._rank(name), random.random()))

    def _rank(self, source: str) -> tuple[bool, float]:
        return self._silent.get(source, 0.0) > time.monotonic(), self._node.view.trip_s(source) // _EQUALLY_NEAR_S

    async def _copy_from(self, source: str, ref: FileRef, urgency: Urgency) -> None:
        pull = partial(self._pull, source, ref, urgency)
        if from_log.is_worth_a_try(ref) and (pages := await from_log.pages_of(ref, pull)):
            pieces = await self._copies.run(from_log.find, pages, self._logs_for(ref))
            with contextlib.suppress(Damaged):  # The fault may lie in the pieces.
                return await self._write(source, ref, urgency, partial(from_log.read, ref, pieces, pull))
        footer = await from_log.footer_of(ref, pull) if from_inputs.is_worth_a_try(ref) else None
        if footer and (stretches := await self._copies.run(from_inputs.find, self._copies.store, ref, footer)):
            with contextlib.suppress(Damaged):
                return await self._write(source, ref, urgency, partial(self._splice, ref, urgency, stretches, pull))
        await self._write(source, ref, urgency, pull)

    async def _splice(
        self, ref: FileRef, urgency: Urgency, own: list[from_inputs.Stretch], pull: from_log.Pull, size: int, start: int
    ) -> memoryview:
        end, middle, here = min(start + size, ref.size), max(start, min(start + size, own[-1].end)), b""
        if start < middle:
            await self._await_turn(ref, urgency, middle - start, start)
            here = await self._copies.run(from_inputs.read, own, start, middle)
        return memoryview(here + await pull(end - middle, middle) if middle < end else here)

    def _logs_for(self, ref: FileRef) -> list[Iterator[Entry]]:
        return [
            partition.log.entries_after(partition.timeline.archived)
            for number, partition in self._node.partitions.items()
            if home_of(number) == partition_of_file(ref.name) and is_stripe(number) == bool(ref.share)
        ]

    async def _write(self, source: str, ref: FileRef, urgency: Urgency, pull: from_log.Pull) -> None:
        def trip_s() -> float:
            """A copy that is spread out would hold the node's whole window while it rests."""
            return 0 if is_slow or self.is_spreading(ref) else self._node.view.trip_s(source)

        is_slow = source in self._silent
        size = UNPACED_BYTES if urgency is Urgency.NOW and not is_slow else CHUNK_BYTES
        with contextlib.closing(Pipeline(partial(pull, size), ref.size, size, trip_s, self._window)) as pipeline:
            await self._copies.write(ref, pipeline.chunk_at)

    async def _await_turn(self, ref: FileRef, urgency: Urgency, size: int, offset: int) -> None:
        if urgency is not Urgency.NOW and not self.has_room(ref.size - offset):
            raise Overloaded(f"the disk of node {self._node.name} is nearly full")
        if (download := self._downloads.get(ref.name)) and download.spread_s:
            await download.await_chunk(size / max(size, ref.size), self._node.wal.sync_seconds)
        await self.pace(urgency, min(size, ref.size - offset))

    async def _pull(self, source: str, ref: FileRef, urgency: Urgency, size: int, offset: int) -> memoryview:
        await self._await_turn(ref, urgency, size, offset)
        request = ReadChunk(ref, offset, urgency, size)
        timeout = LAST_RESORT_TIMEOUT_S if source in self._silent else CHUNK_TIMEOUT_S
        chunk = await self._node.network.call(source, request, memoryview, timeout, bulk=True)
        self.bytes_received += len(chunk)
        return chunk
