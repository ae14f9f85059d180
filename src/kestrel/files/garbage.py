"""Deletes local files that this node need not hold. `docs/storage.md` argues why it never takes a needed copy."""

from __future__ import annotations

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec import Struct

from kestrel.files.host import Host
from kestrel.files.transfer import Transfers, Urgency
from kestrel.storage.bucket import Bucket, BucketTrouble
from kestrel.storage.copies import Copies
from kestrel.storage.leftovers import delete_expired, leftovers
from kestrel.storage.salvage import is_salvaged, salvage
from kestrel.timeline.files import FileRef
from kestrel.timeline.stripes import home_of
from kestrel.topics import topic

READER_ROUNDS = 7
"""How often the leader must call an untouched file retired or surplus, so that reads in flight finish first."""
WRITER_ROUNDS = 60
"""The same for a file that the leader has never heard of: a job may be about to publish it."""
SLOW_FOLD_S = 30.0, 900.0
"""While a fold has been under construction for between these times, the files that compaction retires stay for it.

A quicker one has those rounds, and one that keeps failing or is stuck must not fill the disk.
"""
_NAMES_IN_QUESTION = 16_384
_SURPLUS_IN_ROUND = 256
_DELETED_AT_ONCE = 16
_ASK_TIMEOUT_S = 3.0
_BUCKET_TIMEOUT_S = 5.0


@topic(0xCBC189CF)
class AskNeed(Struct, frozen=True):
    partition: int
    holder: str
    names: list[str]


class Verdicts(Struct, frozen=True):
    """The asked names that are in none of the lists must be kept."""

    retired: list[str]
    """Once published, and never again."""
    surplus: list[FileRef]
    """Published, and held by other nodes or by the bucket."""
    unknown: list[str]
    loss_term: int = 0
    """The latest term that may have left committed records behind, and with them the files that they listed."""
    floor: int = 0


@dataclass(slots=True)
class _Condemned:
    stamp: int
    rounds: int = 0


class Collector:
    """It counts the leader's answers rather than seconds, so neither a pause nor a wrong clock shortens the wait."""

    def __init__(self, node: Host, copies: Copies, transfers: Transfers) -> None:
        self.deleted = 0
        self._node = node
        self._copies = copies
        self._transfers = transfers
        self._condemned: dict[int, dict[str, _Condemned]] = {}

    async def collect(self, partition: int, candidates: Iterable[str]) -> None:
        """One round over the local files that are not among this node's holdings."""
        names = sorted(candidates)[:_NAMES_IN_QUESTION]
        if not names:
            self._condemned.pop(partition, None)
            return
        # The stamps are read first: whoever claims a file after the leader has answered changes its stamp.
        stamps = dict(await self._copies.scan(lambda some: [(name, self._copies.stamp(name)) for name in some], names))
        verdicts = await self._ask(partition, names)
        if verdicts.loss_term:
            await self._salvage(partition, verdicts.loss_term)

        before, condemned = self._condemned.get(partition, {}), {}
        for name in (*verdicts.retired, *verdicts.unknown, *(ref.name for ref in verdicts.surplus)):
            if (stamp := stamps.get(name)) is not None:
                known = before.get(name)
                condemned[name] = _Condemned(stamp, known.rounds + 1 if known and known.stamp == stamp else 1)
        self._condemned[partition] = condemned

        def waited(name: str, rounds: int) -> bool:
            return name in condemned and condemned[name].rounds >= rounds

        retired = () if self._is_read_slowly(partition) else verdicts.retired
        due = [name for name in retired if waited(name, READER_ROUNDS)]
        due += [name for name in verdicts.unknown if waited(name, WRITER_ROUNDS)]
        await self._delete(due, condemned)
        surplus = [ref for ref in verdicts.surplus if waited(ref.name, READER_ROUNDS)]
        await self._delete(
            await self._safe_elsewhere([r for r in surplus if not r.bucket][:_SURPLUS_IN_ROUND]), condemned
        )
        await self._delete(await _still_in_bucket([ref for ref in surplus if ref.bucket]), condemned)

    async def expire_leftovers(self) -> None:
        for partition, paths in (await self._copies.run(leftovers, self._node.config.dir)).items():
            await self._copies.run(delete_expired, paths, (await self._ask(partition, [])).floor)

    def _is_read_slowly(self, partition: int) -> bool:
        logs = (log for number, log in self._node.partitions.items() if home_of(number) == partition)
        return any(SLOW_FOLD_S[0] < log.warming_s < SLOW_FOLD_S[1] for log in logs)

    async def _ask(self, partition: int, names: list[str]) -> Verdicts:
        question = AskNeed(partition, self._node.name, names)
        return await self._node.leaders.call(partition, question, Verdicts, _ASK_TIMEOUT_S)

    async def _salvage(self, partition: int, term: int) -> None:
        """It asks about every local file, since this node's holdings may date from before the loss."""
        store, run = self._copies.store, self._copies.run
        if not await run(is_salvaged, store, partition, term):
            names, unknown = sorted(await run(store.names, partition)), []
            for start in range(0, len(names), _NAMES_IN_QUESTION):
                unknown += (await self._ask(partition, names[start : start + _NAMES_IN_QUESTION])).unknown
            await run(salvage, store, partition, term, unknown)

    async def _delete(self, names: list[str], condemned: dict[str, _Condemned]) -> None:
        def delete(some: list[str]) -> int:
            return sum(self._copies.delete(name, condemned[name].stamp) for name in some)

        for start in range(0, len(names), _DELETED_AT_ONCE):
            self.deleted += await self._copies.run(delete, names[start : start + _DELETED_AT_ONCE])

    async def _safe_elsewhere(self, refs: list[FileRef]) -> list[str]:
        """The holders' disks may have gone back since they were listed. If so, they now copy the file from here."""
        shares = defaultdict(list)
        for ref in refs:
            for holder in ref.holders:
                shares[holder].append(ref)
        stores = (self._transfers.store_on(name, share, Urgency.REPAIR) for name, share in shares.items())
        stored = await asyncio.gather(*stores)
        return [name for name, copies in Counter(name for names in stored for name in names).items() if copies >= 2]


async def _still_in_bucket(refs: list[FileRef]) -> list[str]:
    """A bucket that doesn't answer keeps these copies, and holds up no other."""
    found = []
    with contextlib.suppress(TimeoutError, BucketTrouble):
        async with asyncio.timeout(_BUCKET_TIMEOUT_S):
            for ref in refs:
                if await Bucket(ref.bucket).has(ref):
                    found.append(ref.name)
    return found
