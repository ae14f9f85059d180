"""What the coordinator and the file replicator promise. The checks look at the disks, not at what nodes report."""

import asyncio
from collections import Counter

import pyarrow.parquet

from kestrel.cluster.distances import remote_zones
from kestrel.log.route import COPIES
from kestrel.storage.store import Checksum
from kestrel.timeline.stripes import home_of, is_stripe
from tests.simulator.oracle import Broken, require

STILL_S = 25
"""Longer than the rest between two moves of a partition."""
CACHED_S = 100
"""A copy that a reader has fetched is collected within this time."""


def listed_files(world):
    return {name: ref for timeline in world.timelines.values() for name, ref in timeline.files.items()}


def path_of(world, node, ref):
    return world.hosts[node].folder / "files" / ref.name


def sound_copies(world, ref):
    """The nodes on whose disks the file is intact."""
    paths = {name: path_of(world, name, ref) for name in world.hosts}
    return {
        name for name, path in paths.items() if path.exists() and Checksum(path.read_bytes()).digest() == ref.checksum
    }


def machines_of(world, nodes):
    return {world.hosts[name].machine for name in nodes}


def zones_of(world, nodes):
    return {world.hosts[name].zone for name in nodes}


def after_deletion(world, node, name):
    world.deleted.add(name)
    world.seen["deleted copies"] += 1
    if ref := listed_files(world).get(name):
        world.seen["deleted surplus copies"] += 1
        require(sound_copies(world, ref), "a node deleted the last copy of a file", node, name)


def check_files(world, cached_s=0):
    """Surplus copies that readers fetched in the last `cached_s` are allowed."""
    cached = {copy for copy, at in world.fetched.items() if at > world.loop.time() - cached_s}
    for ref in listed_files(world).values():
        copies = sound_copies(world, ref) & world.running().keys()
        copies = {node for node in copies if node in ref.holders or (node, ref.name) not in cached}
        require(len(machines_of(world, copies & {*ref.holders})) == COPIES, "a file lacks copies", ref, copies)
        require(len(copies) == len(ref.holders) == COPIES, "a file has surplus copies", ref, copies)
        require(len(zones_of(world, copies)) == len(zones_of(world, world.running())), "copies share a zone", ref)
    for timeline in (each for number, each in world.timelines.items() if not is_stripe(number)):
        for run in (*timeline.runs, *timeline.spread.runs):
            require(run.file.name not in world.deleted, "a run of ids was deleted while it is needed", run)


def check_placement(world):
    running, plans, routes = world.running(), world.plans, world.routes
    zones = zones_of(world, running)
    for number, route in routes.items():
        nodes = plans[number].nodes
        require({*route.nodes} == {*nodes} and route.leader == nodes[0], "a plan is not carried out", route, nodes)
        require(running.keys() >= {*nodes}, "a replica is on a node that is gone", route)
        require(len(machines_of(world, nodes)) == COPIES, "replicas share a machine", route)
        require(zones_of(world, nodes) == zones, "replicas share a zone", route)
    stripes = Counter(map(home_of, filter(is_stripe, plans | routes)))
    require(stripes == Counter(world.wishes), "the stripes are not those that were wished for", routes.keys())
    led = Counter(route.leader for route in routes.values())
    nearest_s = {zone: min((world.trip_s(zone, other) for other in zones - {zone}), default=0) for zone in zones}
    remote = remote_zones((zone, round(1000 * trip_s)) for zone, trip_s in nearest_s.items())
    near = {name for name in running if world.hosts[name].zone not in remote}
    require(led.keys() <= near, "a node of a far zone leads", led)
    require(max(led.values()) < len(routes) / len(near) + 2, "one node leads far more than its share", led)


def check_drained(world, names):
    needed = {name for ref in listed_files(world).values() for name in ref.holders}
    needed.update(*(route.nodes for route in world.routes.values()))
    require(needed.isdisjoint(names), "a node that is said to be drained is still needed", names)


def check_events(world, saved, refused=frozenset()):
    archived = set()
    for ref in listed_files(world).values():
        if ref.kind == "archive":
            path = path_of(world, min(sound_copies(world, ref)), ref)
            archived.update(pyarrow.parquet.ParquetFile(path).read(["id_text"])["id_text"].to_pylist())
    require(saved <= archived, "saved events are in no archive", saved - archived)
    require(archived.isdisjoint(refused), "P5: refused events were written", archived & refused)


async def converges(world, saved=frozenset(), within_s=400, refused=frozenset()):
    """Waits until every promise holds, and no plan or route has changed for a while."""
    deadline, before, since = world.loop.time() + within_s, None, 0.0
    while True:
        await asyncio.sleep(5)
        if before != (before := (world.plans, world.routes)):
            since = world.loop.time()
        try:
            check_placement(world)
            # Spot checks keep fetching files, so there may never be a moment without a copy of theirs.
            check_files(world, CACHED_S if world.loop.time() > deadline else 0)
            status = await world.status()
            require(status.state == "healthy", "status reports trouble that doesn't exist", status.problems)
            require(world.loop.time() - since >= STILL_S, "placement doesn't come to rest", world.plans)
            return check_events(world, saved, refused)
        except Broken:
            if world.loop.time() > deadline:
                raise
