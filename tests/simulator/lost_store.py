"""The metadata store is lost or goes back. Every node stops, and the production `rebuild` makes a new one."""

import asyncio
from unittest.mock import patch

from kestrel.cluster import rebuild
from kestrel.cluster.mirror import Mirror
from kestrel.cluster.records import CLUSTER, PLANS, ROUTES, SHARED
from kestrel.log.route import Plan, Route, Witness
from kestrel.meta import codec
from kestrel.meta.store import Changes, Item
from kestrel.timeline.stripes import is_stripe
from tests.simulator.disasters import kill_all
from tests.simulator.oracle import require

_DRAIN_S = 5.0
"""Longer than any message or request to the store is under way."""


def _items(routes, plans, documents, revision):
    values = {f"{PLANS}{number}": codec.encode(plan) for number, plan in plans.items()}
    values |= {SHARED + key: codec.wrap(value) for key, value in documents.items()}
    return [
        Item(CLUSTER, codec.wrap(b""), 1),
        *(Item(f"{ROUTES}{number}", codec.encode(route), 2 + route.change) for number, route in routes.items()),
        *(Item(key, value, revision) for key, value in values.items()),
    ]


async def lose_store(world):
    random = world.random
    older, witnesses = _items(world.routes, world.plans, world.documents, 2), dict(world.witnesses)
    if random.random() < 0.5:
        older, witnesses = [], dict.fromkeys(witnesses, Witness())
    history = {}
    for _ in range(random.randrange(1, 200)):
        history |= {(number, route.change): route for number, route in world.routes.items()}
        await asyncio.sleep(0.03)
    with patch.object(world, "start", lambda name: None):
        kill_all(world)
        await asyncio.sleep(_DRAIN_S)
        _recover(world, older, witnesses, history)
    for name in world.names:
        world.later(random.choice([0, random.uniform(0, 2)]), world.start, name)


def _recover(world, older, witnesses, history):
    random, mirrors = world.random, []
    lagging = random.random() < 0.5
    for process in world.processes.values():
        # A node may have stopped before its mirror of a route's last change reached the disk.
        routes = {n: history.get((n, route.change - lagging), route) for n, route in process.view.routes.items()}
        mirrors.append(Mirror(_items(routes, process.view.plans, process.view.documents, 3)))
    # The node that took an order has mirrored it before it answered.
    random.choice(mirrors).take(_items({}, world.plans, world.documents, 4))
    require(any(mirror.lacking_in(Changes(older, 2)) for mirror in mirrors), "P1: a lost store passed for current")

    versions = rebuild.newest(rebuild.versions_of(items, 0) for items in (older, *(m.items.values() for m in mirrors)))
    terms = {name: {n: image.term for n, image in disk.images.items()} for name, disk in world.disks.items()}
    values, absent = rebuild.rebuild(versions, terms)
    if absent:
        return  # That takes --accept-loss. This operator finds the store's own data instead.
    for number in world.routes:
        if is_stripe(number) and not any(number in process.view.routes for process in world.processes.values()):
            require(world.routes[number].term == 1, "P1: no node knows the route of a log that has had a leader")
            continue  # No node had heard of it yet, so the coordinator places it again.
        world.routes[number] = codec.decode(values[f"{ROUTES}{number}"], Route, "a route")
        world.plans[number] = codec.decode(values[f"{PLANS}{number}"], Plan, "a plan")
    world.documents = {key: codec.unwrap(values[SHARED + key], key) for key in world.documents}
    world.witnesses = witnesses
    world.oracle.seen["recovery"] += 1
