"""Moves a partition's old archives into the bucket, watches over them there, and deletes the ones that it drops."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import random
import secrets
import time
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from itertools import chain
from operator import attrgetter
from typing import Protocol

from kestrel.cluster.reports import Offload
from kestrel.errors import Damaged, KestrelError, NotFound, Unavailable
from kestrel.files import offloading
from kestrel.files.loans import Loans
from kestrel.files.slices import in_slices, summaries
from kestrel.files.strays import Strays
from kestrel.files.verified import Verified
from kestrel.limits import MIB
from kestrel.storage import versions
from kestrel.storage.bucket import PART_BYTES, Bucket, BucketTrouble, Listed
from kestrel.timeline.files import FULL_BYTES, FileRef
from kestrel.timeline.records import Deleted, Record, Uploaded, Uploading
from kestrel.timeline.timeline import Timeline
from kestrel.troubles import Troubles

log = logging.getLogger(__name__)

ROUND_S = 10.0
SETTLE_S = 90.0
"""Files wait about this long for an upload, because compaction will probably merge them."""
GRACE_ROUNDS = 12
"""How many rounds a dropped object stays, so that reads in flight finish first."""
SIGN_EVERY_ROUNDS = 3
"""Well within the grace, so that a leader sees a rival's signature before it deletes."""
LIST_EVERY_ROUNDS = 6
VERSIONS_EVERY_ROUNDS = 60
LISTED_IN_ROUND = 500
"""A long list is asked for more seldom, so that it costs a request for every two rounds."""
SCRUB_BYTES_IN_ROUND = 20 * MIB
"""About what a partition of the standard load uploads, so a pass takes as long as retention."""
SCRUB_REST_ROUNDS = 6
UPLOADS_AT_ONCE = 8
_BATCH_FILES = 256
_BATCH_BYTES = UPLOADS_AT_ONCE * FULL_BYTES
DELETES_IN_ROUND = 1000
_MOST_WITHHELD = 8
"""After an outage, only so many objects are read again before `cluster wait` passes. The scrub comes to the rest."""


class Led(Protocol):
    number: int
    trouble: Troubles

    @property
    def timeline(self) -> Timeline: ...

    async def confirm(self) -> None: ...

    async def propose(self, record: Record) -> bool: ...


class Claim(Protocol):
    owned: bool
    is_refused: bool
    """This cluster has been found to be a copy."""

    async def review(self) -> None: ...


def _objects_among(files: Iterable[FileRef]) -> dict[str, tuple[int, int]]:
    """Their number and size, in each bucket."""
    found: dict[str, tuple[int, int]] = {}
    for file in _in_bucket(files):
        count, size = found.get(file.bucket, (0, 0))
        found[file.bucket] = count + 1, size + file.size
    return found


def _in_bucket(files: Iterable[FileRef]) -> list[FileRef]:
    return [file for file in files if file.bucket]


async def repeat(partition: Led, duty: str, work: Callable[[], Awaitable[None]]) -> None:
    while True:
        with partition.trouble.attempt(duty):
            await work()
        await asyncio.sleep(ROUND_S)


class Objects:
    """It runs while this node leads the partition."""

    def __init__(
        self,
        partition: Led,
        url: str,
        upload: Callable[[FileRef, str], Awaitable[None]],
        pace: Callable[[int], Awaitable[None]],
        ownership: Claim,
    ) -> None:
        """`url` is where new objects go, or empty. `upload(ref, url)` has a node with a copy store and verify it."""
        self.lost: set[str] = set()
        """Files whose objects are missing or damaged."""
        self.unread: dict[str, str] = {}
        """The ETags, by name, of the objects that have changed since they were last read through."""
        self.url = url
        self.uploads_fail = False
        self.offload = Offload()
        self._partition, self._upload, self._pace = partition, upload, pace
        self._ownership, self._verified = ownership, Verified(Bucket(url), partition.number)
        self._strays = Strays(Bucket(url), partition.number)
        self._loans, self._borrowed = Loans(partition.number), 0
        self._earlier: set[str] = set()
        """The other buckets that still hold objects: an earlier --archive, perhaps that of this cluster's original."""
        self._versioned = False
        self._versions_kept_days: int | None = None
        self._since: float | None = None
        """Since when files have waited for an upload. It goes by no one file, as compaction may keep replacing them."""
        self._wait_is_inherited = True
        """What waited under the last leader goes at once, or each takeover would start its wait again."""
        self._rounds: dict[str, int] = {}
        self._damaged: set[str] = set()
        self._withheld: dict[str, str] = {}
        """Why the bucket failed to return an object, by name. That doesn't make it lost."""
        self._rounds_to_list = self._rounds_to_sign = self._rounds_to_versions = 0
        self._signature_name, self._signature = f"leaders/{partition.number}", secrets.token_hex(16).encode()
        self._found_rival = deque([False], maxlen=GRACE_ROUNDS // SIGN_EVERY_ROUNDS)
        """Whether each of the last signings found another's signature. One may be the last leader's."""

    async def run(self) -> None:
        duties = {
            "claiming the bucket's objects": self._ownership.review,
            "uploading to the bucket": self._upload_waiting,
            "copying from an earlier --archive": self._copy_earlier,
            "keeping an earlier --archive from deleting": self._sign_earlier,
            "checking the bucket's versions": self._check_versions,
            "deleting from the bucket": self._delete_dropped,
            "checking the bucket": self._watch,
            "reading the bucket's changed objects": self._read_changed,
            "reading the bucket's objects": self._read_withheld,
            "looking for objects that the log doesn't name": self._find_strays,
        }
        async with asyncio.TaskGroup() as tasks:
            for duty, work in duties.items():
                tasks.create_task(repeat(self._partition, duty, work))
            tasks.create_task(self._scrub())
            while True:
                await self._survey()
                await asyncio.sleep(ROUND_S)

    async def recount(self) -> None:
        """Brings `lost` and `unread` up to date, by lists that are made after this call began."""
        self._damaged &= self._partition.timeline.files.keys()
        held, unlisted = await self._held(), list[FileRef]()
        listed: dict[str, dict[str, Listed]] = {}
        async for refs in in_slices(held):
            for url in {ref.bucket for ref in refs} - listed.keys():
                listed[url] = await Bucket(url).listing(str(self._partition.number))
            unlisted += [ref for ref in refs if not (at := listed[ref.bucket].get(ref.name)) or at.size != ref.size]
        # A proxy's own page reads as an empty list, so the store itself must confirm that it lacks one of them.
        while unlisted and await Bucket(unlisted[-1].bucket).has(unlisted[-1]):
            unlisted.pop()
        missing = {ref.name for ref in unlisted}
        self._rounds_to_list = max(LIST_EVERY_ROUNDS, len(held) // LISTED_IN_ROUND)
        unread = {}
        if self.url in listed:  # Those in an earlier --archive are read as they are copied.
            await self._verified.open()
            own = [ref async for refs in in_slices(held) for ref in refs if ref.bucket == self.url]
            unread = await self._verified.review(own, listed[self.url], self._damaged)
        self.lost = (missing | self._damaged | (self.lost & unread.keys())) & self._partition.timeline.files.keys()
        self.unread = {name: tag for name, tag in unread.items() if name not in self.lost}

    async def require_readable(self) -> None:
        """A store may list what it can't return, so this reads a byte of one object."""
        if not self._withheld and (held := await self._held()):
            ref = random.choice(held)
            try:
                if not await Bucket(ref.bucket).has(ref) and ref.name in self._partition.timeline.files:
                    self.found_lost(ref.name)
            except BucketTrouble as error:
                self._withheld[ref.name] = str(error)
        self._require_none_withheld()

    def _require_none_withheld(self) -> None:
        if name := min(self._withheld, default=""):
            raise Unavailable(f"the bucket doesn't return {name}: {self._withheld[name]}")

    def found_lost(self, name: str) -> None:
        """A whole read of the object found it gone or damaged."""
        self._damaged.add(name)
        self.lost.add(name)

    async def _held(self) -> list[FileRef]:
        return list(chain.from_iterable(await summaries(self._partition.timeline.table, _in_bucket)))

    async def _survey(self) -> None:
        counts, sizes = Counter[str](), Counter[str]()
        for day in await summaries(self._partition.timeline.table, _objects_among):
            for url, (count, size) in day.items():
                counts[url] += count
                sizes[url] += size
        self._earlier = counts.keys() - {self.url} if self.url else set()
        elsewhere = sum(counts[url] for url in self._earlier)
        timeline, now = self._partition.timeline, time.monotonic()
        waiting = offloading.waiting(timeline) if self.url or counts else []
        self._since = (self._since or now) if waiting else None
        self._wait_is_inherited &= bool(waiting)
        self.offload = Offload(
            objects=counts.total(),
            object_bytes=sizes.total(),
            waiting=len(waiting) + elsewhere,
            waiting_bytes=sum(ref.size for ref in waiting) + sum(sizes[url] for url in self._earlier),
            waited_ms=int(1000 * (now - (self._since or now))),
            elsewhere=elsewhere,
            versions_kept_days=self._versions_kept_days,
        )

    async def _upload_waiting(self) -> None:
        if self._since is None:
            return
        waiting = offloading.waiting(self._partition.timeline)  # Those of the last survey may all have been merged.
        if not self.url and waiting:
            raise Unavailable("this node has no --archive, though the cluster keeps history in a bucket; give it one")
        if not (settled := self._wait_is_inherited or time.monotonic() >= self._since + SETTLE_S):
            waiting = [ref for ref in waiting if offloading.is_final(ref)]
        failure = await self._upload_all(sorted(waiting, key=offloading.largest_first))
        self.uploads_fail = isinstance(failure, BucketTrouble)
        if failure:
            raise Unavailable(f"{failure}; old files stay on the disks meanwhile")
        if settled:
            self._since, self._wait_is_inherited = None, False

    async def _copy_earlier(self) -> None:
        """A copy of a cluster must not depend on objects that its original will delete. The oldest expire first."""
        if self._earlier:
            held = [ref for ref in await self._held() if ref.bucket != self.url and ref.name not in self.lost]
            if failure := await self._upload_all(sorted(held, key=attrgetter("end"))):
                raise failure

    async def _sign_earlier(self) -> None:
        """The original then takes this cluster for a rival, and deletes nothing until the copying has ended."""
        lenders = self._earlier | ({self.url} if self._ownership.is_refused else set())
        for url in lenders:
            if self._loans.lacks(url):
                await self._loans.take(url, [ref for ref in await self._held() if ref.bucket == url])
            if url != self.url:
                await Bucket(url).set(self._signature_name, self._signature)
        await self._loans.end_all_but(lenders)

    async def _upload_all(self, refs: list[FileRef]) -> Unavailable | None:
        """Returns the last failure. One of the bucket's ends the attempt."""
        failure = None
        for batch in offloading.batches(refs, _BATCH_FILES, _BATCH_BYTES):
            try:
                await self._upload_batch(batch)
            except BucketTrouble as error:
                return error
            except Unavailable as error:
                failure = error
        return failure

    async def _copy_object(self, ref: FileRef) -> None:
        async def chunks() -> AsyncIterator[bytes]:
            for offset in range(0, ref.size, PART_BYTES):
                await self._pace(size := min(PART_BYTES, ref.size - offset))
                yield bytes(await Bucket(ref.bucket).read(ref, offset, size))

        try:
            await Bucket(self.url).put(ref, chunks())
        except (NotFound, Damaged):
            self.found_lost(ref.name)
            raise

    async def _upload_batch(self, batch: list[FileRef]) -> None:
        """The log hears of each object before it can exist, so only a log that goes back leaves unknown ones."""
        timeline, names, done = self._partition.timeline, [ref.name for ref in batch], []
        failures: list[KestrelError] = []
        if unannounced := offloading.unannounced(timeline, names, self.url):
            await self._partition.propose(Uploading(self.url, unannounced))
        remaining = iter(names)

        async def take_turns() -> None:
            for name in remaining:
                if (ref := timeline.files.get(name)) and not any(isinstance(f, BucketTrouble) for f in failures):
                    try:
                        await (self._copy_object(ref) if ref.bucket else self._upload(ref, self.url))
                        await self._vouch_for(name)
                        done.append(name)
                    except KestrelError as error:
                        failures.append(error)

        async with asyncio.TaskGroup() as tasks:
            for _ in range(UPLOADS_AT_ONCE):
                tasks.create_task(take_turns())
        if done:
            await self._partition.propose(Uploaded(self.url, tuple(done)))
            await self._verified.save()
        if failures:
            raise next((each for each in failures if isinstance(each, BucketTrouble)), Unavailable(str(failures[0])))

    async def _vouch_for(self, name: str) -> None:
        """It has just been read through."""
        await self._verified.open()
        self._verified.add(name, await Bucket(self.url).tag(name))

    async def _delete_dropped(self) -> None:
        """It counts confirmed rounds rather than seconds, so neither a pause nor a wrong clock shortens the wait."""
        strays = self._strays.expired(self._partition.timeline)[:DELETES_IN_ROUND]
        if not (self.url and (self._partition.timeline.unheld or self.offload.objects or strays)):
            return
        await self._partition.confirm()
        if self._rounds_to_sign <= 0:
            await self._sign()
        elif self._found_rival[-1]:
            # A rival that signs at the same moments may overwrite every signature without having read it.
            await Bucket(self.url).set(self._signature_name, self._signature)
        self._rounds_to_sign -= 1
        if sum(self._found_rival) > 1:
            raise Unavailable(
                f"a copy of this cluster is using {self.url} too; give the copy another --archive, "
                "and let it run until it has copied the objects"
            )
        if not ((self._partition.timeline.unheld or strays) and self._ownership.owned):
            return
        dropped = offloading.deletable(
            self._partition.timeline, self.lost | self.unread.keys(), DELETES_IN_ROUND, self._borrowed
        )
        self._rounds = {name: self._rounds.get(name, 0) + 1 for name in (*(ref.name for ref in dropped), *strays)}
        if due := [ref for ref in dropped if self._rounds[ref.name] > GRACE_ROUNDS]:
            # Only here: an object elsewhere may belong to this cluster's original, and may have been copied here.
            await Bucket(self.url).delete([ref.name for ref in due])
            await self._partition.propose(Deleted(tuple(ref.name for ref in due)))
        if expired := [name for name in strays if self._rounds[name] > GRACE_ROUNDS]:
            await Bucket(self.url).delete(expired)
            self._strays.forget(expired)
            log.info("partition %d: deleted %d expired objects of no file", self._partition.number, len(expired))

    async def _find_strays(self) -> None:
        if self.url and self._ownership.owned:
            await self._strays.find(self._partition.timeline)

    async def _sign(self) -> None:
        """A cluster started from a copy of these disks has the same objects. While both run, neither deletes."""
        bucket, found = Bucket(self.url), self._signature
        with contextlib.suppress(NotFound):
            found, _ = await bucket.get(self._signature_name)
        if found != self._signature:
            self._rounds.clear()
        self._versioned = bool(await bucket.set(self._signature_name, self._signature))
        if self._partition.timeline.unheld:
            self._borrowed = await self._loans.newest_in(self.url)
        self._found_rival.append(found != self._signature)
        self._rounds_to_sign = SIGN_EVERY_ROUNDS

    async def _check_versions(self) -> None:
        self._rounds_to_versions -= 1
        if not self._versioned:
            self._versions_kept_days = None
        elif self._rounds_to_versions <= 0:
            self._versions_kept_days = await versions.days_kept(Bucket(self.url), f"versions/{self._partition.number}")
            self._rounds_to_versions = VERSIONS_EVERY_ROUNDS

    async def _watch(self) -> None:
        self._rounds_to_list -= 1
        if self._rounds_to_list <= 0 or self.lost:
            await self.recount()
        for ref in self._current(self.lost)[:_BATCH_FILES]:
            with contextlib.suppress(NotFound, Damaged):
                await self._mend(ref)

    async def _mend(self, ref: FileRef) -> None:
        """From a copy that a node has kept or been given, unless the object itself has been put right."""
        try:
            await self._upload(ref, ref.bucket)
        except KestrelError:
            await Bucket(ref.bucket).verify(ref, self._pace)
        if ref.bucket == self.url:
            await self._vouch_for(ref.name)
        self._damaged.discard(ref.name)
        self.lost.discard(ref.name)

    async def _read_changed(self) -> None:
        for ref in self._current(self.unread)[:_BATCH_FILES]:
            if (tag := self.unread.get(ref.name)) is not None and await self._check(ref):
                self._verified.add(ref.name, tag)
                if self.unread.get(ref.name) == tag:
                    del self.unread[ref.name]
        await self._verified.save()

    async def _read_withheld(self) -> None:
        refs = self._current(self._withheld)
        self._withheld = {ref.name: self._withheld[ref.name] for ref in refs}
        for ref in refs:
            await self._check(ref)
            if ref.name in self._withheld:
                break
        self._require_none_withheld()

    async def _scrub(self) -> None:
        """In a random order, so that a change of leader doesn't keep it to the same objects."""
        while True:
            await asyncio.sleep(SCRUB_REST_ROUNDS * ROUND_S)
            held = await self._held()
            while held:
                for ref in self._current([held.pop(random.randrange(len(held))).name]):
                    await self._check(ref)
                    await asyncio.sleep((ref.size / SCRUB_BYTES_IN_ROUND + 1) * ROUND_S)

    async def _check(self, ref: FileRef) -> bool:
        """Whether it was found sound."""
        try:
            await Bucket(ref.bucket).verify(ref, self._pace)
            self._withheld.pop(ref.name, None)
            return True
        except (NotFound, Damaged) as error:
            self._withheld.pop(ref.name, None)
            if ref.name in self._partition.timeline.files:
                log.error("partition %d: %s", self._partition.number, error)
                self.found_lost(ref.name)
        except BucketTrouble as error:
            if ref.name in self._withheld or len(self._withheld) < _MOST_WITHHELD:
                self._withheld[ref.name] = str(error)
        return False

    def _current(self, names: Iterable[str]) -> list[FileRef]:
        files = self._partition.timeline.files
        return [files[name] for name in sorted(names) if name in files]
