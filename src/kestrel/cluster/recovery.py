"""`--recover-metadata`: each machine offers what its stopped nodes' disks show, and one of them rebuilds the store.

Machines meet in the store itself, under `recovery/`. Every write there checks and renews one key, so machines take
turns, and any of them can go on where another stopped. The last write is the one that lets nodes start.
"""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from itertools import chain
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from kestrel.cluster import identity, revocations
from kestrel.cluster.checked_store import advice, mark_outdated
from kestrel.cluster.ended import has_ended
from kestrel.cluster.mirror import Mirror, by_key, recoveries_in
from kestrel.cluster.rebuild import Rebuilt, Version, is_operators, missed, newest, rebuild, versions_of
from kestrel.cluster.records import CLUSTER, OUTDATED, RECOVERIES, ROUTES, SHARED, Cluster
from kestrel.errors import Conflict, Damaged, Unavailable
from kestrel.log.route import Route
from kestrel.meta import codec
from kestrel.meta.batches import batches
from kestrel.meta.store import ABSENT, Changes, Item, MetaStore
from kestrel.storage.wal import Wal

log = logging.getLogger(__name__)
T = TypeVar("T")

_STAGE = "recovery/"
_TURN = _STAGE + "turn"
_BEGUN = _STAGE + "begun"
_VERSIONS = _STAGE + "versions/"
_OFFERS = _STAGE + "nodes/"
_ENTERED = _STAGE + "entered/"
_LOOK_EVERY_S = 1.0
_EXPLAIN_EVERY_S = 15.0
STRAGGLERS_S = 30.0
"""How long a machine that may accept loss waits for further machines' offers."""


class Disk(NamedTuple):
    node: str
    cluster: str
    mirror: Mirror
    terms: dict[int, int]
    routes: list[Route]
    """Those under which its logs entered their terms."""

    def versions(self) -> dict[str, Version]:
        """A log's route stands in for a mirrored one of an earlier term."""
        found, generation = versions_of(self.mirror.items.values(), self.mirror.generation), self.mirror.generation
        for route in self.routes if found else ():
            key = f"{ROUTES}{route.partition}"
            if key not in found or codec.decode(found[key].value, Route, key).term < route.term:
                found[key] = Version(generation, route.change, 0, codec.encode(route))
        return found


class _Overtaken(Exception):
    """Another machine has taken the turn."""


def read_disk(folder: Path) -> Disk | None:
    """None for a new or emptied folder. The node must be stopped."""
    if (owner := identity.read_folder(folder)) is None:
        return None
    with contextlib.closing(Wal(folder / "log", lambda: None)) as wal:
        return Disk(owner.node, owner.cluster, Mirror.read(folder), _terms(wal), _entered(wal))


async def require_current(store: MetaStore, folder: Path) -> Mirror:
    """Raises `Conflict` if a stopped node's folder shows that the store has gone back. Returns its mirror."""
    seen = await asyncio.to_thread(Mirror.read, folder)
    snapshot = await store.snapshot(SHARED)
    owner = identity.read_folder(folder)
    if owner and CLUSTER not in by_key(snapshot.items):
        raise Conflict(f"{folder} holds data of cluster {owner.cluster}, but {advice('is empty')}")
    if owner and owner.cluster != (other := _cluster_of(snapshot)) and other:
        if any(item.key.startswith(ROUTES) for item in snapshot.items):
            return seen  # Claiming the folder fails, and says why.
        raise Conflict(
            f"{folder} holds the data of node {owner.node} of cluster {owner.cluster}, "
            f"but {advice(f'holds the new cluster {other}')}"
        )
    if shortfall := seen.lacking_in(snapshot):
        await mark_outdated(store, seen, snapshot)
        raise Conflict(advice(shortfall))
    if seen.items and seen.is_superseded_by(snapshot):
        await asyncio.to_thread(_drop_abandoned, folder, recoveries_in(by_key(snapshot.items)).terms[seen.generation :])
        return Mirror()
    return seen


def require_known_terms(routes: Mapping[int, Route], wal: Wal, ended: Callable[[int], bool]) -> None:
    """For a disk without a mirror, or whose log got ahead of it. The routes must have been read after the last run."""
    if shortfall := _unknown_term(routes, _terms(wal), _entered(wal), ended):
        raise Conflict(advice(shortfall))


def _terms(wal: Wal) -> dict[int, int]:
    return {partition: wal.log(partition).term for partition in wal.partitions()}


def _entered(wal: Wal) -> list[Route]:
    return [route for partition in wal.partitions() if (route := wal.log(partition).route)]


def _unknown_term(
    routes: Mapping[int, Route], terms: Mapping[int, int], entered: Sequence[Route], ended: Callable[[int], bool]
) -> str:
    for own in entered:  # A recovery has chosen between twins, so the replica drops a log of the other one.
        if (stored := routes.get(own.partition)) and stored.is_twin_of(own) and not stored.is_rebuilt:
            return f"has gone back, and has opened term {own.term} of partition {own.partition} a second time"
    for partition, term in terms.items():
        if term > (routes[partition].term if partition in routes else 0) and not ended(partition):
            return f"is older than the nodes' disks (it lacks term {term} of partition {partition})"
    return ""


def _drop_abandoned(folder: Path, recoveries: Sequence[Mapping[int, int]]) -> None:
    """A recovery that did without this disk may use its terms' numbers again, for other records."""
    with contextlib.closing(Wal(folder / "log", lambda: None)) as wal:
        for partition, term in _terms(wal).items():
            if any(term > reached.get(partition, 0) for reached in recoveries):
                log.warning("partition %d: dropping a log that `--recover-metadata` has left behind", partition)
                wal.drop(partition)


def _cluster_of(snapshot: Changes) -> str:
    with contextlib.suppress(KeyError, Damaged):
        return codec.decode(by_key(snapshot.items)[CLUSTER].value, Cluster, CLUSTER).id
    return ""


class Recovery:
    """`alone`: no other machine has disks to offer, so there is nothing to wait for."""

    def __init__(
        self,
        store: MetaStore,
        disks: Sequence[Disk],
        secrets: Sequence[str],
        say: Callable[[str], None],
        *,
        accept_loss: bool,
        alone: bool,
    ) -> None:
        self._store, self._disks, self._secrets, self._say = store, disks, secrets, say
        self._accept_loss, self._alone = accept_loss, alone
        self._turn = ABSENT
        self._turn_since = self._explain_at = time.monotonic()

    async def run(self) -> bool:
        """Returns once the store is current: whether it had to be rebuilt."""
        needed = False
        while True:
            try:
                # In this order, an unchanged turn proves that no other machine has changed the shared keys either.
                staged = by_key(await self._store.list(_STAGE))
                shared = await self._store.snapshot(SHARED)
                if not self._is_needed(shared):
                    return await self._add_missed(by_key(shared.items), staged) or needed
                needed = True
                if await self._step(shared, staged):
                    continue
            except Unavailable as error:
                self._explain(f"waiting for the metadata store: {error}")
            except _Overtaken:
                pass
            await asyncio.sleep(_LOOK_EVERY_S * random.uniform(0.5, 1.5))

    def _is_needed(self, shared: Changes) -> bool:
        stored, cluster = by_key(shared.items), _cluster_of(shared)
        if OUTDATED in stored or not cluster:
            return bool(self._disks or stored)
        if strangers := [disk for disk in self._disks if disk.cluster != cluster]:
            if any(key.startswith(ROUTES) for key in stored):
                raise Conflict(
                    f"node {strangers[0].node} is of cluster {strangers[0].cluster}, but the metadata store holds "
                    f"cluster {cluster}; correct its address or namespace, or empty that node's folder"
                )
            return True
        sound = versions_of(shared.items, 0)
        routes = [codec.decode(sound[key].value, Route, key) for key in sound if key.startswith(ROUTES)]
        return any(
            disk.mirror.lacking_in(shared)
            or _unknown_term(
                {route.partition: route for route in routes}, disk.terms, disk.routes, partial(has_ended, stored)
            )
            for disk in self._disks
            if not (disk.mirror.items and disk.mirror.is_superseded_by(shared))
        )

    async def _add_missed(self, stored: Mapping[str, Item], staged: Mapping[str, Item]) -> bool:
        """A rebuild waits only for replicas, so these disks may have come after it. Returns whether they added any."""
        offered, generation = _under(_VERSIONS, staged, Version), len(recoveries_in(stored).terms) - 1
        disks = [disk for disk in self._disks if disk.mirror.generation == generation and CLUSTER in offered]
        added, overtaken = missed(newest(disk.versions() for disk in disks), offered, stored)
        # In the order of writing, so that no epoch precedes an earlier one.
        for key, each in sorted(added.items(), key=lambda pair: (pair[1].revision, pair[0] == revocations.LATEST)):
            expected = {OUTDATED: ABSENT, key: stored[key].revision if key in stored else ABSENT}
            if not await self._store.commit(expected, {key: each.value, _VERSIONS + key: _encode(each)}):
                raise _Overtaken
        if overtaken:
            names = ", ".join(key.removeprefix(SHARED) for key in overtaken)
            self._say(f"the store has changed since it was rebuilt without this machine; order these again: {names}")
        return bool(added)

    async def _step(self, shared: Changes, staged: Mapping[str, Item]) -> bool:
        """Returns whether it wrote anything."""
        turn = staged[_TURN].revision if _TURN in staged else ABSENT
        if turn != self._turn:
            # Another machine is at work. It gets a moment to go on.
            self._turn, self._turn_since = turn, time.monotonic()
            return False
        if OUTDATED not in by_key(shared.items) or _BEGUN not in staged:
            await self._begin(shared, staged)
            return True
        versions = _under(_VERSIONS, staged, Version)
        if offer := self._offer(versions, staged):
            await self._write(offer)
            return True
        entered = [*chain(*_under(_ENTERED, staged, list[Route]).values())]
        rebuilt = rebuild(versions, _under(_OFFERS, staged, dict[int, int]), entered)
        if not self._may_finish(rebuilt):
            return False
        await self._finish(rebuilt, shared, staged)
        return True

    async def _begin(self, shared: Changes, staged: Mapping[str, Item]) -> None:
        """Closes the store to nodes, and notes what it holds itself, which may be newer than the disks."""
        mine = self._own_versions()
        if CLUSTER in mine:
            identity.check(codec.decode(mine[CLUSTER].value, Cluster, CLUSTER), self._secrets, None)
        kept: dict[str, Version] = {}
        if all(disk.cluster == _cluster_of(shared) for disk in self._disks):
            kept = versions_of(shared.items, len(recoveries_in(by_key(shared.items)).terms))
        if self._alone:
            # A refusal should leave the store as it is.
            entered = [route for disk in self._disks for route in disk.routes]
            self._may_finish(rebuild(newest([mine, kept]), self._own_terms(), entered))
        values = {OUTDATED: codec.wrap(b"")} | dict.fromkeys(staged.keys() - {_TURN}, b"")
        # Where a damaged or diverged record has a mirrored one's revision, the mirrored one wins.
        values |= {_VERSIONS + key: _encode(each._replace(revision=each.revision - 1)) for key, each in kept.items()}
        await self._write(values)
        await self._write({_BEGUN: codec.wrap(b"")})

    def _own_versions(self) -> dict[str, Version]:
        return newest(disk.versions() for disk in self._disks)

    def _own_terms(self) -> dict[str, dict[int, int]]:
        return {disk.node: disk.terms for disk in self._disks}

    def _offer(self, versions: Mapping[str, Version], staged: Mapping[str, Item]) -> dict[str, bytes]:
        """The versions go first, so that an offer on record is a whole one."""
        mine = self._own_versions()
        if CLUSTER in versions and any(
            disk.cluster != codec.decode(versions[CLUSTER].value, Cluster, CLUSTER).id for disk in self._disks
        ):
            raise Conflict("the disks on offer belong to different clusters; empty the folders that don't belong here")
        values = {
            _VERSIONS + key: _encode(each) for key, each in mine.items() if key not in versions or versions[key] < each
        }
        values |= {_ENTERED + disk.node: _encode(disk.routes) for disk in self._disks}
        values |= {_OFFERS + node: _encode(terms) for node, terms in self._own_terms().items()}
        return {key: value for key, value in values.items() if key not in staged or staged[key].value != value}

    def _may_finish(self, rebuilt: Rebuilt) -> bool:
        if CLUSTER not in rebuilt.values:
            problem = "no node's disk holds a copy of the metadata"
            if self._alone:
                raise Conflict(f"{problem}; put the store's own data back, or restore a backup onto a new cluster")
            self._explain(f"{problem} so far; start the other machines with --recover-metadata")
            return False
        if not rebuilt.absent:
            return True
        nodes = ", ".join(sorted({node for nodes in rebuilt.absent.values() for node in nodes}))
        if self._accept_loss and (self._alone or time.monotonic() - self._turn_since > STRAGGLERS_S):
            return True
        problem = f"recovering the metadata needs all three replicas of each partition, and lacks those on {nodes}"
        risk = "If those disks are gone, add --accept-loss: saved events, epochs and revocations may then be lost"
        if self._alone:
            raise Conflict(f"{problem}. {risk}")
        self._explain(f"{problem}; start their machines with --recover-metadata. {risk}")
        return False

    async def _finish(self, rebuilt: Rebuilt, shared: Changes, staged: Mapping[str, Item]) -> None:
        values = dict.fromkeys(by_key(shared.items), b"") | rebuilt.values
        last = {RECOVERIES: values.pop(RECOVERIES), OUTDATED: values.pop(OUTDATED), _BEGUN: b""}
        await self._write(values)
        await self._write(last)
        if rebuilt.absent:
            self._say(f"went on without some replicas of partitions {', '.join(map(str, sorted(rebuilt.absent)))}")
        kept = {_TURN, *(key for key in staged if is_operators(key.removeprefix(_VERSIONS)))}  # For `_add_missed`.
        await self._write(dict.fromkeys(staged.keys() - kept, b""))

    async def _write(self, values: Mapping[str, bytes]) -> None:
        for batch in batches(values):
            revision = await self._store.commit({_TURN: self._turn}, batch | {_TURN: codec.wrap(b"")})
            if not revision:
                raise _Overtaken
            self._turn, self._turn_since = revision, time.monotonic()

    def _explain(self, message: str) -> None:
        if time.monotonic() >= self._explain_at:
            self._explain_at = time.monotonic() + _EXPLAIN_EVERY_S
            self._say(message)


def _encode(value: object) -> bytes:
    return codec.wrap(msgspec.msgpack.encode(value))


def _under(prefix: str, staged: Mapping[str, Item], kind: type[T]) -> dict[str, T]:
    return {
        key.removeprefix(prefix): msgspec.msgpack.decode(codec.unwrap(item.value, key), type=kind)
        for key, item in staged.items()
        if key.startswith(prefix)
    }
