"""A node's copy of the small state that all nodes share. It keeps serving while the metadata store is down."""

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from pathlib import Path

import xxhash
from msgspec.structs import replace

from kestrel.cluster import ended, identity, layouts, recovery, revocations
from kestrel.cluster.checked_store import PROBE, CheckedStore
from kestrel.cluster.config import NodeConfig
from kestrel.cluster.directory import Directory
from kestrel.cluster.distances import Distances
from kestrel.cluster.layouts import Layout
from kestrel.cluster.membership import Membership, register
from kestrel.cluster.old_clusters import raise_old_cluster
from kestrel.cluster.records import (
    AGENCIES,
    CLUSTER,
    COORDINATOR,
    PEERS,
    PLANS,
    REVOKED,
    ROUTES,
    SHARED,
    WITNESSES,
    Cluster,
    CoordinatorTerm,
    Member,
    Rotations,
)
from kestrel.cluster.sizing import choose_partitions
from kestrel.errors import Damaged, NotLeader, Unavailable
from kestrel.log.route import Plan, Route, Witness
from kestrel.meta import codec
from kestrel.meta.store import ABSENT, Changes, Item, MetaStore
from kestrel.settings import Settings
from kestrel.timeline.stripes import home_of, is_stripe

log = logging.getLogger(__name__)
_LONGEST_START_PAUSE_S = 5.0
_LAYOUTS = SHARED + layouts.LAYOUTS


class ClusterView:
    cluster: Cluster
    settings: Settings
    me: Member
    membership: Membership
    folder: Path

    def __init__(self, meta: MetaStore) -> None:
        self._store = meta
        self.meta = CheckedStore(meta)
        self.routes: dict[int, Route] = {}
        """Of all logs: partitions, and stripes that are planned or open. Empty until a new cluster is placed."""
        self.plans: dict[int, Plan] = {}
        self.layouts: dict[int, Layout] = {}
        """Of the partitions that have ever been spread."""
        self.revoked: set[str] = set()
        self.revocations = 0
        """A digest of `revoked`."""
        self.documents: dict[str, bytes] = {}
        self.tenure: CoordinatorTerm | None = None
        self.directory = Directory(self.meta)
        self.distances = Distances()
        self._items: dict[str, Item] = {}
        self._witnesses: dict[int, tuple[Witness, int]] = {}
        """As last read or written, with their revisions. The next write tries these first, which saves a request."""
        self._callbacks: list[Callable[[], None]] = []
        self._changes = self.meta.watch(SHARED)
        self._revision = 0

    @property
    def level(self) -> int:
        return self.cluster.level

    @property
    def upgraded(self) -> int:
        return self.cluster.upgraded

    @property
    def items(self) -> Mapping[str, Item]:
        """The shared keys as the store has them. A deleted one has an empty value."""
        return self._items

    async def start(self, config: NodeConfig) -> None:
        """Joins the cluster, creating it if need be. Waits for as long as the store is down."""
        pause_s = 0.1
        while True:
            try:
                await self._join(config)
                break
            except Unavailable as error:
                log.warning("waiting for the metadata store: %s", error)
                pause_s = min(2 * pause_s, _LONGEST_START_PAUSE_S)
                await asyncio.sleep(pause_s * random.uniform(0.5, 1.5))
        self._follow(await anext(self._changes))

    async def run(self) -> None:
        async with contextlib.aclosing(self._changes), asyncio.TaskGroup() as tasks:
            tasks.create_task(self.meta.run())
            async for changes in self._changes:
                self._follow(changes)

    def on_change(self, callback: Callable[[], None]) -> None:
        """Calls `callback()` after every change of this view."""
        self._callbacks.append(callback)

    def learn(self, route: Route) -> None:
        """Takes in a route that another node read from the store, unless a newer one is known."""
        if self._take_route(route, Route.replaces):
            self._notify()

    def learn_tenure(self, tenure: CoordinatorTerm) -> None:
        """The same for the coordinator."""
        if self.tenure is None or self.tenure.term < tenure.term:
            self.tenure, self.directory.coordinator = tenure, tenure.holder
            self._notify()

    async def resolve(self, name: str) -> str:
        """A node's "host:port". Raises `Unreachable`."""
        return (self.me if name == self.me.name else await self.directory.find(name)).address

    def machine_of(self, name: str) -> str:
        """Known for every replica, and for each node that was resolved or given as a home. Otherwise `name`."""
        member = self.me if name == self.me.name else self.directory.known(name)
        return member.machine if member else name

    def zone_of(self, name: str) -> str:
        """As `machine_of`."""
        member = self.me if name == self.me.name else self.directory.known(name)
        return member.zone if member else name

    def trip_s(self, name: str) -> float:
        """The usual round trip to that node's zone. 0 within this node's own."""
        return self.distances.trip_s(self.zone_of(name))

    def layout(self, log: int) -> Layout:
        """That of a partition, or of a stripe's home."""
        return self.layouts.get(home_of(log)) or Layout()

    def home_routes(self) -> dict[int, Route]:
        """The partitions' own logs."""
        return {number: route for number, route in self.routes.items() if not is_stripe(number)}

    def open_routes(self) -> dict[int, Route]:
        """The logs that take events. A planned stripe serves nothing yet, so no health depends on it."""
        return {number: route for number, route in self.routes.items() if not self._is_only_planned(number)}

    def _is_only_planned(self, number: int) -> bool:
        """A home that has lost records may have opened its planned stripes in those, and so has to wait for them."""
        layout, home = self.layout(number), self.routes.get(home_of(number))
        return number in layout.planned and not (home and home.loss and layout.version < home.loss.accepted_resume)

    def has_ended(self, log: int) -> bool:
        return self.layout(log).has_ended(log)

    def ended_stripes(self) -> set[int]:
        """Those that still have a route or a plan in the store."""
        stripes = (ended.stripe_of(key) for key, item in self._items.items() if item.value)
        return {number for number in stripes if number and self.has_ended(number)}

    def voting(self) -> set[str]:
        """The nodes that a route or a plan names."""
        return {name for where in (self.routes, self.plans) for held in where.values() for name in held.nodes}

    async def read_route(self, partition: int) -> Route:
        """Linearizable."""
        route, _ = await self._stored_route(partition)
        return route

    async def swap_route(self, old: Route, new: Route) -> Route:
        """Stores `new` if `old` is stored, and the witness allows it. Returns what is stored afterwards."""
        return await self.meta.hurry(lambda: self._swap_route(old, new))

    async def _swap_route(self, old: Route, new: Route) -> Route:
        key = f"{ROUTES}{old.partition}"
        stored, revision = self._likely_route(old.partition)
        if stored is None or stored != old:
            stored, revision = await self._stored_route(old.partition)
        while stored == old:
            expect = {key: revision}
            if new.term > old.term:
                witness, expect[f"{WITNESSES}{old.partition}"] = await self._likely_witness(old.partition)
                if not witness.allows(old, new):
                    break
            if await self.commit(expect, {key: codec.encode(new)}):
                return new
            stored, revision = await self._stored_route(old.partition)
        return stored

    async def probe(self, partition: int) -> tuple[Route, Witness]:
        """Reads both linearizably, and makes a write, to show that the store takes writes."""
        key = f"{ROUTES}{partition}"

        async def attempt() -> tuple[Route, Witness]:
            while True:
                # The write's condition shows that the route in hand is current, so one round trip does it all.
                # The read follows the write, and so sees a witness that the old leader still had on its way.
                route, revision = self._likely_route(partition)
                if route:
                    write = {key: revision}, {PROBE: codec.wrap(b"")}
                    current, item = await self.meta.commit_and_get(*write, f"{WITNESSES}{partition}")
                    if current:
                        self._witnesses[partition] = stored = self._witness_in(item)
                        return route, stored[0]
                await self._stored_route(partition)

        return await self.meta.hurry(attempt)

    async def witness(self, partition: int, witness: Witness, durable: bool) -> None:
        """Raises unless the witness's term is still open."""
        key, commit = f"{WITNESSES}{partition}", self.meta.commit if durable else self.meta.commit_lazily
        route, route_revision = self._likely_route(partition)
        while True:
            if route and witness.term == route.term:
                stored, revision = await self._likely_witness(partition)
                raised, expect = stored.raised_to(witness), {f"{ROUTES}{partition}": route_revision, key: revision}
                if revision := await commit(expect, {key: codec.encode(raised)}):
                    self._witnesses[partition] = raised, revision
                    return
            route, route_revision = await self._stored_route(partition)
            if witness.term != route.term:
                raise NotLeader(f"partition {partition} has changed its leader")

    async def read(self, key: str) -> tuple[bytes | None, int]:
        """A document and its revision, linearizably."""
        item = await self.fetch(SHARED + key)
        return (codec.unwrap(item.value, item.key), item.revision) if item else (None, ABSENT)

    async def write(self, key: str, value: bytes, revision: int) -> bool:
        """Stores a document if it is still at `revision`."""
        return await self.commit({SHARED + key: revision}, {SHARED + key: codec.wrap(value)})

    async def revoke(self, *ids: str) -> None:
        for key, value in revocations.records(ids):
            if revision := await self.meta.commit({}, {key: value, revocations.LATEST: codec.wrap(b"")}):
                self._apply([Item(key, value, revision)])  # Not `LATEST`: earlier revocations may be on their way.

    async def commit_unless_revoked_since(self, values: Mapping[str, bytes]) -> bool:
        """Writes only if `revoked` holds all that the store does. Otherwise it catches up, and returns False."""
        if await self.commit({revocations.LATEST: self.revision_of(revocations.LATEST)}, values):
            return True
        self._apply(await self.meta.list(REVOKED))
        return False

    def learn_revoked(self, ids: Iterable[str]) -> None:
        """From a node that has seen them in the store."""
        if self._take_revoked(ids):
            self._notify()

    def learn_rotations(self, told: Rotations | None) -> None:
        """From a node that has seen them in the store. The retired secrets only grow, so more of them is newer."""
        if told and {*told.retired} > {*self.cluster.retired}:
            self.cluster = replace(self.cluster, secret_proof=told.secret_proof, retired=told.retired)
            self._notify()

    def revision_of(self, key: str) -> int:
        item = self._items.get(key)
        return item.revision if item and item.value else ABSENT

    async def fetch(self, key: str) -> Item | None:
        """Reads a shared key from the store, and into this view."""
        item = await self.meta.get(key)
        if item:
            self._apply([item])
        return item

    async def commit(self, expect: Mapping[str, int], values: Mapping[str, bytes]) -> bool:
        """As `MetaStore.commit`, and this view shows the result at once."""
        revision = await self.meta.commit(expect, values)
        if revision > self._revision:
            self._apply([Item(key, value, revision) for key, value in values.items() if key.startswith(SHARED)])
        return bool(revision)

    async def _join(self, config: NodeConfig) -> None:
        seen = await recovery.require_current(self._store, config.dir)
        choose = partial(choose_partitions, self._store, config) if config.any_partitions else None
        await identity.find_or_create(self._store, config.secrets, config.settings, {}, choose)
        self.cluster = await raise_old_cluster(self._store, config)
        self.settings = self.cluster.settings
        await asyncio.to_thread(identity.claim_folder, config, self.cluster)
        self.folder = config.dir
        await self.meta.attach(config.dir, seen)
        self.me, former_run = await register(self.meta, config)
        self.membership = Membership(lambda: self.cluster, self.me, former_run, self.directory, self.meta)

    def _likely_route(self, partition: int) -> tuple[Route | None, int]:
        item = self._items.get(f"{ROUTES}{partition}")
        return (codec.decode(item.value, Route, item.key), item.revision) if item and item.value else (None, ABSENT)

    async def _likely_witness(self, partition: int) -> tuple[Witness, int]:
        return self._witnesses.pop(partition, None) or await self._stored_witness(partition)

    async def _stored_route(self, partition: int) -> tuple[Route, int]:
        item = await self.fetch(f"{ROUTES}{partition}")
        if self.has_ended(partition):
            raise Unavailable(f"stripe {partition} has ended")
        if item is None:
            raise Unavailable(f"partition {partition} has not been placed yet; see `kestrel status`")
        return codec.decode(item.value, Route, item.key), item.revision

    async def _stored_witness(self, partition: int) -> tuple[Witness, int]:
        return self._witness_in(await self.meta.get(f"{WITNESSES}{partition}"))

    def _witness_in(self, item: Item | None) -> tuple[Witness, int]:
        try:
            return (codec.decode(item.value, Witness, item.key), item.revision) if item else (Witness(), ABSENT)
        except Damaged as error:
            log.error("replacing a record in the metadata store: %s", error)
            return Witness(), item.revision if item else ABSENT

    def _follow(self, changes: Changes) -> None:
        items = changes.items
        if changes.complete:
            gone = self._items.keys() - {item.key for item in items}
            items = items + [Item(key, b"", changes.revision) for key in gone]
        self._apply(items)
        self._revision = changes.revision

    def _apply(self, items: list[Item]) -> None:
        changed = False
        for item in items:
            known = self._items.get(item.key)
            if known is None or known.revision < item.revision:
                try:
                    self._take(item)
                except Damaged as error:
                    log.error("ignoring a record in the metadata store: %s", error)
                    continue
                self._items[item.key] = item
                changed = True
        if changed:
            self._notify()

    def _take(self, item: Item) -> None:
        key, value, _ = item
        if (stripe := ended.stripe_of(key)) and (not value or self.has_ended(stripe)):
            self._forget(stripe)
        elif key.startswith(ROUTES):
            self._take_route(codec.decode(value, Route, key), lambda stored, known: known.change < stored.change)
        elif key.startswith(PLANS):
            plan = codec.decode(value, Plan, key)
            self.plans[plan.partition] = plan
        elif key.startswith(PEERS):
            if value:
                self.directory.watched[key.removeprefix(PEERS)] = codec.decode(value, Member, key)
            elif member := self.directory.watched.pop(key.removeprefix(PEERS), None):
                self.directory.remember(member)
        elif key.startswith(REVOKED):
            self._take_revoked(revocations.ids_in(item))
        elif key == COORDINATOR:
            self.tenure = codec.decode(value, CoordinatorTerm, key)
            self.directory.coordinator = self.tenure.holder
        elif key.startswith(AGENCIES):
            pass  # A list is read from its item, and is deleted once its token has ended.
        elif key == CLUSTER:
            self.cluster = codec.decode(value, Cluster, key)
        else:
            self.documents[key.removeprefix(SHARED)] = document = codec.unwrap(value, key)
            if key.startswith(_LAYOUTS):
                self.layouts[int(key.removeprefix(_LAYOUTS))] = layouts.decode(document)
                for number in filter(self.has_ended, [*self.routes, *self.plans]):
                    self._forget(number)

    def _forget(self, stripe: int) -> None:
        self.routes.pop(stripe, None)
        self.plans.pop(stripe, None)
        self._witnesses.pop(stripe, None)

    def _take_revoked(self, ids: Iterable[str]) -> bool:
        new = set(ids) - self.revoked
        for each in new:
            self.revocations ^= xxhash.xxh3_64_intdigest(each.encode())
        self.revoked |= new
        return bool(new)

    def _take_route(self, route: Route, replaces: Callable[[Route, Route], bool]) -> bool:
        known = self.routes.get(route.partition)
        newer = replaces(route, known) if known else not self.has_ended(route.partition)
        if newer:
            self.routes[route.partition] = route
        return newer

    def _notify(self) -> None:
        for callback in self._callbacks:
            callback()
