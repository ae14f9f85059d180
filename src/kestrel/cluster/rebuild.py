"""Decides what a rebuilt metadata store holds, from what the nodes' disks show. Pure."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from kestrel.cluster.ended import has_ended, stripe_of
from kestrel.cluster.records import (
    CLUSTER,
    COORDINATOR,
    MEMBERS,
    OUTDATED,
    PEERS,
    PLANS,
    RECOVERIES,
    REVOKED,
    ROUTES,
    SHARED,
    Recoveries,
)
from kestrel.errors import Damaged
from kestrel.log.places import after_recovery
from kestrel.log.route import Plan, Route, Voter
from kestrel.meta import codec
from kestrel.meta.store import Item

Terms = Mapping[str, Mapping[int, int]]
"""For each node whose disk was read, the term of each log on it."""
_SKIPPED_CHANGES = 1_000_000
"""So that a rebuilt route outranks any that a node may still remember."""


class Version(NamedTuple):
    """Of two versions of a key, the greater is the newer."""

    generation: int
    change: int
    """A route counts its own changes. Other records have only their revision."""
    revision: int
    value: bytes


_NEVER = Version(-1, 0, 0, b"")


class Rebuilt(NamedTuple):
    values: dict[str, bytes]
    absent: dict[int, list[str]]
    """The partitions that may lose records, with the replicas whose disks could prevent that."""


def versions_of(items: Iterable[Item], generation: int) -> dict[str, Version]:
    """Leaves out damaged records, and those that mean nothing once the nodes have stopped."""
    found = {}
    for key, value, revision in items:
        try:
            if value:
                codec.unwrap(value, key)
            change = codec.decode(value, Route, key).change if key.startswith(ROUTES) else 0
        except Damaged:
            continue
        if key.startswith(SHARED) and key not in (COORDINATOR, OUTDATED):
            found[key] = Version(generation, change, revision, value)
    return found


def newest(sources: Iterable[Mapping[str, Version]]) -> dict[str, Version]:
    merged: dict[str, Version] = {}
    for source in sources:
        for key, version in source.items():
            merged[key] = max(version, merged.get(key, version))
    return merged


def rebuild(versions: Mapping[str, Version], terms: Terms, entered: Sequence[Route] = ()) -> Rebuilt:
    """`entered` has, for each log on each disk, the route under which it entered its term."""
    values = {key: version.value for key, version in versions.items() if version.value}
    values = {key: value for key, value in values.items() if not has_ended(versions, stripe_of(key))}
    routes = [codec.decode(value, Route, key) for key, value in values.items() if key.startswith(ROUTES)]
    absent, reached = {}, {}
    by_log = defaultdict[int, list[Route]](list)
    for each in entered:
        by_log[each.partition].append(each)
    for stored in routes:
        known, number = _most_followed(stored, by_log[stored.partition]), stored.partition
        held = {node: logs[number] for node, logs in terms.items() if logs.get(number)}
        route, lacking = _route(known, held, terms)
        route = replace(route, change=max(known.change, stored.change) + _SKIPPED_CHANGES)
        values[f"{ROUTES}{number}"], reached[number] = codec.encode(route), route.term
        key = f"{PLANS}{number}"
        plan = codec.decode(values[key], Plan, key) if key in values else Plan(number, route.nodes)
        order, awaited = (route.term, tuple(node for node in route.nodes if node in held)) if lacking else (0, ())
        values[key] = codec.encode(replace(plan, trust_disks_in_term=order, awaited=awaited))
        if lacking:
            absent[number] = lacking
    values |= {MEMBERS + key.removeprefix(PEERS): value for key, value in values.items() if key.startswith(PEERS)}
    before = codec.decode(values[RECOVERIES], Recoveries, RECOVERIES) if RECOVERIES in values else Recoveries()
    values[RECOVERIES] = codec.encode(Recoveries((*before.terms, reached)))
    return Rebuilt(values, absent)


def is_operators(key: str) -> bool:
    """Gateways write these, so a disk without any replica may have the only copy."""
    return key.startswith((CLUSTER, REVOKED, SHARED + "epochs/", SHARED + "settings"))


def missed(
    late: Mapping[str, Version], offered: Mapping[str, Version], stored: Mapping[str, Item]
) -> tuple[dict[str, Version], list[str]]:
    """An operator's changes that a rebuild did without: those that can still be made, and the keys of the others."""
    newer = {key: each for key, each in late.items() if is_operators(key) and each > offered.get(key, _NEVER)}
    newer = {key: each for key, each in newer.items() if REVOKED in key or each.value != offered.get(key, _NEVER).value}
    if all(stored[key].value in (offered.get(key, _NEVER).value, newer[key].value) for key in newer.keys() & stored):
        return newer, []
    # Orders build on each other. Revocations don't.
    revoked = {key: each for key, each in newer.items() if REVOKED in key}
    return revoked, sorted(newer.keys() - revoked.keys())


def _most_followed(stored: Route, entered: Sequence[Route]) -> Route:
    """Of two terms with one number, only one that two logs have entered can have committed anything."""

    def followers(route: Route) -> int:
        return sum(each.term == route.term and not each.is_twin_of(route) for each in entered)

    return max([stored, *filter(stored.is_twin_of, entered)], key=followers)


def _route(known: Route, held: Mapping[str, int], offered: Terms) -> tuple[Route, list[str]]:
    """The route to store, and the replicas without which it may be too old."""
    term = max(held.values(), default=0)
    # The mirrors may have missed a last change of voters, so a vacancy or a clean stop proves nothing. The new route
    # therefore names no real run, and its first takeover needs every voter's disk.
    runs = {voter.node: voter.incarnation for voter in known.voters}
    if term <= known.term:
        renamed = tuple(Voter(each.node, after_recovery(each.incarnation), each.floor) for each in known.voters)
        voters = renamed if known.leader else known.voters
        lacking = [voter.node for voter in known.voters if voter.node not in (held if voter.incarnation else offered)]
        return replace(known, voters=voters), lacking
    # A log entered a term just before everything stopped, and no mirror shows where that term starts. Logs of the
    # term before are therefore cut back to their checkpoints, which is harmless only if there are none.
    behind = [node for node in known.nodes if held.get(node) != term]
    nodes = sorted(dict.fromkeys([*known.nodes, *held]), key=lambda node: -held.get(node, 0))[: len(known.voters)]
    voters = tuple(Voter(node, after_recovery(runs.get(node, "")), 2**53 if behind else 0) for node in nodes)
    return Route(known.partition, voters, term, nodes[0], 1, known.change, known.loss), behind
