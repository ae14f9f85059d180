"""Decides which nodes hold and lead each partition. Pure: the same input gives the same plans.

Hard rule: copies never share a machine. Then, in order: spread over zones, replace what is gone, even out the load.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from enum import IntEnum
from functools import partial
from itertools import permutations
from typing import NamedTuple

from msgspec.structs import replace

from kestrel.control.disks import Disks
from kestrel.control.trios import Trios
from kestrel.log.route import COPIES, Plan, Route
from kestrel.timeline.stripes import is_stripe

SHARES = (1.0, 0.45, 0.45)
"""What a partition's load costs its leader, and each of its followers."""
FIRST_SHARES = (1.0, 0.45, 0.25)
"""For a new cluster. Its last copies weigh less, so that they even out what the second ones have left."""
IDLE_LOAD = 5000.0
"""What an idle partition costs, in events a second. It keeps light traffic from causing moves."""
SPREAD_LOAD = 100_000.0
"""The least that each log of a spread partition counts for. A stripe that is idle was ordered for a coming peak, and a
home takes few events, but runs the rounds and answers all reads. See `journal/growth-on-many-machines.md`."""
GATHERING_SHARE = 0.1
"""What its stripes' events cost a home."""
SWAP_TOLL, MOVE_TOLL = 0.5, 1.5
"""Times the square of its load: what a busy log must gain by a new leader, or by any other change.
A new fold keeps a node busy for ten seconds, and all the partition's steps wait for a new leader's first. Gateways
even out smaller differences, by sending senders away."""
WORTHWHILE = 0.12
"""Load moves only if the giver stays this much busier than the taker was, so that noise can't move it back."""
REPAIRS_AT_ONCE = 8
NEW_TRIO_TOLL = 0.5
"""A stripe is led from a further trio only if that node is idler by this share of the stripe's load."""
SECOND_LEADER_TOLL = 0.5
"""The same for a machine that leads a busy log already. Both would work at the same moments, and run steps at once."""
_PARTITIONS_FOR_EACH_MOVE = 16
_TAKERS_IN_ZONE = 4


class Condition(IntEnum):
    FIT = 0
    SUSPECT = 1
    """It failed lately, or its disk is nearly full. It keeps what it has, and gets more only for want of others."""
    UNKNOWN = 2
    """A new coordinator has not heard from it yet."""
    LEAVING = 3
    """It runs, but must not lead: it is stopping or draining, its disk is full, or it lacks the metadata store."""
    DOWN = 4


class Host(NamedTuple):
    name: str
    machine: str
    zone: str = ""
    condition: Condition = Condition.FIT
    retired: bool = False
    """It must give up its replicas: it is gone, draining or no longer a store."""
    burden: float = 0.0
    """Other work, in events a second."""
    full: bool = False
    """Its disk takes no events, so its replicas move if a fit node can take them."""
    remote: bool = False
    """Its zone is far from the others. Requests wait for their slowest partition, so it leads only if it must."""
    free_bytes: float = math.inf
    was_slow: bool = False
    """It has lately given up a log for lost time. That makes it look idle, but it gets no more work."""
    is_busy: bool = False
    """Its loop has no time to build a fold, so no replica moves to it for balance."""


class Standing(NamedTuple):
    plan: Plan
    route: Route
    events_per_s: float = 0.0
    led: bool = True
    """It has a working leader, without which no plan can be carried out."""
    rested: bool = True
    """All its replicas are in step, and it has not moved lately."""
    group: int | None = None
    """For a stripe, the first of those that were planned with it."""
    striped_per_s: float | None = None
    """For a home, the events of its stripes."""
    beside_stripes: bool = False
    """For a partition, whether any has stripes. Idle ones would otherwise crowd it onto few nodes before a peak."""
    shunned: frozenset[str] = frozenset()
    """The nodes that were lately to become its replicas, and got nowhere."""
    has_escaped: bool = False
    """Its leader has taken over from a slow one, and the plan has yet to say so."""
    follows_last_plan: bool = False
    """Its leader is that of a plan which has only just been replaced. Adopting it would order the handover back."""

    @property
    def load(self) -> float:
        if self.striped_per_s is not None:
            return self.events_per_s + SPREAD_LOAD + GATHERING_SHARE * self.striped_per_s
        if self.group is not None:
            return _of_stripe(self.events_per_s)
        return max(self.events_per_s + IDLE_LOAD, self.beside_stripes * SPREAD_LOAD / 2)

    def toll(self, nodes: tuple[str, ...]) -> float:
        spread_per_s = self.striped_per_s or (self.events_per_s if self.group or self.beside_stripes else 0)
        is_swap = {*nodes} == {*self.plan.nodes}
        if spread_per_s < IDLE_LOAD and self.events_per_s <= (2 * SPREAD_LOAD if is_swap else SPREAD_LOAD / 2):
            return 0.0
        return (SWAP_TOLL if is_swap else MOVE_TOLL) * self.load**2

    @property
    def forced(self) -> bool:
        """An operator has given up on the missing replicas. The takeover needs other nodes for its second copy."""
        return self.plan.trust_disks_in_term == self.route.term

    @property
    def promoting(self) -> bool:
        return self.led and set(self.plan.nodes) != set(self.route.nodes)

    @property
    def moving(self) -> bool:
        return self.promoting or (self.led and self.route.leader != self.plan.nodes[0])

    @property
    def is_movable(self) -> bool:
        """For balance. A retiring stripe will soon end, and its partition's steps would wait for a new leader."""
        is_retiring = is_stripe(self.plan.partition) and self.group is None
        return self.led and self.rested and not (self.moving or is_retiring)


Nodes = tuple[str, ...]


def _of_stripe(events_per_s: float) -> float:
    return max(events_per_s + IDLE_LOAD, SPREAD_LOAD)


class Layout:
    """The hosts, and the load that the plans put on each."""

    def __init__(
        self, hosts: Iterable[Host], standings: Iterable[Standing] = (), shares: Sequence[float] = SHARES
    ) -> None:
        self._shares = shares
        self._hosts = {host.name: host for host in hosts}
        self._takers = [
            host for host in self._hosts.values() if not host.retired and host.condition <= Condition.SUSPECT
        ]
        self._cores = Counter(host.machine for host in self._takers)
        self.fit_zones = len({host.zone for host in self._takers if host.condition == Condition.FIT})
        self._on_node: dict[str, float] = defaultdict(float)
        self._on_machine: dict[str, float] = defaultdict(float)
        self._leads: Counter[str] = Counter()
        """How many logs each node leads, apart from idle ones."""
        for host in self._hosts.values():
            if host.burden:
                self._charge({host.name: host.burden})
        self._trios: dict[int | None, Trios] = defaultdict(Trios)
        """By group. That of None stays empty, since each partition fails by itself."""
        self._disks = Disks((host.machine, host.free_bytes) for host in self._takers)
        for standing in standings:
            self.move((), standing.plan.nodes, standing.load, standing.group, standing.events_per_s)

    @property
    def machines(self) -> int:
        """How many could take a new copy."""
        return len(self._cores)

    def host(self, name: str) -> Host:
        return self._hosts.get(name) or Host(name, name, condition=Condition.DOWN, retired=True)

    def move(self, old: Nodes, new: Nodes, load: float, group: int | None = None, events_per_s: float = 0.0) -> None:
        self._charge(self._difference(old, new, load))
        if events_per_s > IDLE_LOAD:
            self._disks.move(self._machines(old), self._machines(new), events_per_s)
        if load > 2 * IDLE_LOAD:
            self._leads.subtract(old[:1])
            self._leads.update(new[:1])
        if group is not None:
            self._trios[group].move(self._machines(old), self._machines(new))

    def zones(self, nodes: Nodes) -> int:
        return len({self.host(name).zone for name in nodes})

    def all_are(self, nodes: Nodes, condition: Condition) -> bool:
        return all(self.host(name).condition == condition for name in nodes)

    def apart(self, nodes: Nodes) -> bool:
        return len({self.host(name).machine for name in nodes}) == len(nodes)

    def cramped(self, events_per_s: float) -> set[str]:
        """The machines that should not take a further copy of such a log, for the sake of their disks."""
        return self._disks.cramped(events_per_s) if events_per_s > IDLE_LOAD else set()

    def toll(self, standing: Standing, nodes: Nodes, cramped: Container[str]) -> float:
        """For balance, no log moves to a leader that was slow, nor a busy one to a cramped disk."""
        if nodes[0] != standing.plan.nodes[0] and self.host(nodes[0]).was_slow:
            return math.inf
        toll, added = standing.toll(nodes), {*self._machines(nodes)} - {*self._machines(standing.plan.nodes)}
        return math.inf if toll and any(each in cramped for each in added) else toll

    def best_to_lead(self, group: int, leaders: Counter[str], load: float, cramped: Container[str]) -> str:
        """For a new stripe. `leaders` are those of the group's others."""
        trios, on_machines = self._trios[group], Counter(self._machines(tuple(self._leads.elements())))
        least = defaultdict[str, float](lambda: math.inf)
        for host in self._takers:
            least[host.machine] = min(least[host.machine], self._on_node[host.name])

        def cost(host: Host) -> tuple[bool, int, Condition, bool, bool, bool, float]:
            """Followers fold, and must be able to take over. So a trio whose nodes all have work costs that too."""
            mates = trios.mates(host.machine)
            toll = sum(least.get(mate, 0.0) for mate in mates) if mates else NEW_TRIO_TOLL * load
            toll += SECOND_LEADER_TOLL * load * on_machines[host.machine]
            return (
                host.remote,
                leaders[host.name],
                host.condition,
                self._leads[host.name] > 0,
                host.was_slow,
                host.machine in cramped,
                self._busyness(host) + toll,
            )

        return min(self._takers, key=cost).name

    def best_beside(
        self,
        others: Nodes,
        partition: int,
        group: int | None = None,
        worst: Condition = Condition.SUSPECT,
        cramped: Container[str] = (),
        shunned: Container[str] = (),
    ) -> str | None:
        """The best node for one more copy.

        Among equals it is the one some steps after the last copy. Equal steps share copies out evenly, and other
        steps for a node's other partitions share out its load if it fails.
        """
        names = [host.name for host in self._takers]
        start = 0
        if others and others[-1] in names:
            start = (names.index(others[-1]) + 1 + partition // len(names) % max(1, len(names) - 1)) % len(names)
        machines, trios = self._machines(others), self._trios[group]
        zones = {self.host(name).zone for name in others}
        takers = self._takers[start:] + self._takers[:start]
        best = min(
            (host for host in takers if host.machine not in machines and host.condition <= worst),
            key=lambda host: (
                host.name in shunned,
                host.zone in zones,
                host.condition,
                host.machine in cramped,
                trios.misfit(machines, host.machine),
                host.was_slow,
                self._busyness(host),
            ),
            default=None,
        )
        return best.name if best else None

    def idlest(self) -> list[str]:
        """A few fit nodes of each zone, each on another machine: all that a move needs to consider."""
        of_machine: dict[str, tuple[float, str, str]] = {}
        for host in self._takers:
            if host.condition == Condition.FIT and not (host.was_slow or host.is_busy):
                entry = self._busyness(host), host.name, host.zone
                of_machine[host.machine] = min(entry, of_machine.get(host.machine, entry))
        of_zone = defaultdict(list)
        for entry in of_machine.values():
            of_zone[entry[2]].append(entry)
        best = [entry for entries in of_zone.values() for entry in heapq.nsmallest(_TAKERS_IN_ZONE, entries)]
        return [name for _, name, _ in heapq.nsmallest(COPIES * _TAKERS_IN_ZONE, best)]

    def gain(self, old: Nodes, new: Nodes, load: float, group: int | None = None) -> float:
        """How far a move lowers the sum of squared loads of nodes and machines, beyond what makes it worthwhile."""
        on_nodes = self._difference(old, new, load)
        on_machines: dict[str, float] = defaultdict(float)
        for name, change in on_nodes.items():
            on_machines[self.host(name).machine] += change
        pairs = 0 if group is None else self._trios[group].pairs_added(self._machines(old), self._machines(new))
        of_nodes = sum(_gain(self._on_node[name], change) for name, change in on_nodes.items()) - pairs * load**2
        return of_nodes + sum(
            _gain(self._on_machine[machine], change) / max(1, self._cores[machine])
            for machine, change in on_machines.items()
        )

    def _machines(self, nodes: Nodes) -> list[str]:
        return [self.host(name).machine for name in nodes]

    def _busyness(self, host: Host) -> float:
        return self._on_node[host.name] + self._on_machine[host.machine] / self._cores[host.machine]

    def _charge(self, changes: Mapping[str, float]) -> None:
        for name, change in changes.items():
            self._on_node[name] += change
            self._on_machine[self.host(name).machine] += change

    def _difference(self, old: Nodes, new: Nodes, load: float) -> dict[str, float]:
        changes: dict[str, float] = defaultdict(float)
        for sign, nodes in (-1, old), (1, new):
            for name, share in zip(nodes, self._shares, strict=False):
                changes[name] += sign * share * load
        return changes


def _gain(had: float, change: float) -> float:
    toll = 2 * WORTHWHILE * had * max(0.0, -change)
    return had**2 - (had + change) ** 2 - toll


def first_plans(hosts: Sequence[Host], placed: Sequence[Standing], partitions: Sequence[int]) -> list[Plan]:
    """Plans for partitions that have none, or nothing while there are too few machines."""
    layout = Layout(hosts, placed, FIRST_SHARES)
    if layout.machines < COPIES:
        return []
    chosen: dict[int, Nodes] = dict.fromkeys(partitions, ())
    # All leaders first, then the followers, so that each kind is spread evenly.
    for _ in range(COPIES):
        for partition, nodes in chosen.items():
            if node := layout.best_beside(nodes, partition):
                chosen[partition] = (*nodes, node)
                layout.move(nodes, chosen[partition], IDLE_LOAD)
    return [Plan(partition, nodes) for partition, nodes in chosen.items()]


def stripe_plans(
    hosts: Sequence[Host], placed: Sequence[Standing], stripes: Sequence[int], events_per_s: float
) -> list[Plan]:
    """Plans for those of one group of stripes that have none. Each will take `events_per_s`."""
    layout, group, load = Layout(hosts, placed), stripes[0], _of_stripe(events_per_s)
    if layout.machines < COPIES:
        return []
    known = {standing.plan.partition: standing.plan.nodes for standing in placed if standing.group == group}
    leaders, plans = Counter(nodes[0] for nodes in known.values()), []
    for number in (number for number in stripes if number not in known):
        cramped = layout.cramped(events_per_s)
        nodes: Nodes = (layout.best_to_lead(group, leaders, load, cramped),)
        while len(nodes) < COPIES and (follower := layout.best_beside(nodes, number, group, cramped=cramped)):
            nodes = (*nodes, follower)
        layout.move((), nodes, load, group, events_per_s)
        leaders[nodes[0]] += 1
        plans.append(Plan(number, nodes))
    return plans


def next_plans(hosts: Sequence[Host], standings: Sequence[Standing], balance: bool = True) -> list[Plan]:
    """The plans that should change now."""
    layout = Layout(hosts, standings)
    changed: dict[int, Plan] = {}

    def change(standing: Standing, nodes: Nodes) -> None:
        layout.move(standing.plan.nodes, nodes, standing.load, standing.group, standing.events_per_s)
        changed[standing.plan.partition] = replace(standing.plan, nodes=nodes)

    def is_loss(standing: Standing) -> bool:
        return any(layout.host(name).retired for name in standing.route.nodes)

    # Replicas that can't stay are counted apart, so that they wait for no move that could be put off.
    repairs = Counter(is_loss(standing) for standing in standings if standing.promoting)
    for standing in sorted(standings, key=lambda standing: _urgency(layout, standing)):
        nodes = standing.plan.nodes
        if standing.forced or standing.promoting or (standing.led and repairs[is_loss(standing)] < REPAIRS_AT_ONCE):
            nodes = _repaired(layout, standing)
            repairs[is_loss(standing)] += nodes != standing.plan.nodes and not standing.promoting
        if (nodes := _ranked(layout, nodes, standing)) != standing.plan.nodes:
            change(standing, nodes)
    # Load that an absent node has shed will soon return to it, or go to its replacement.
    voting = (layout.host(name) for standing in standings for name in standing.plan.nodes)
    if changed or not balance or any(host.condition > Condition.SUSPECT and not host.retired for host in voting):
        return list(changed.values())

    at_once = 1 + len(standings) // _PARTITIONS_FOR_EACH_MOVE
    for _ in range(at_once - sum(standing.moving for standing in standings)):
        movable = [s for s in standings if s.is_movable and s.plan.partition not in changed]
        if not (move := _best_move(layout, movable)):
            break
        change(*move)
    return list(changed.values())


def _urgency(layout: Layout, standing: Standing) -> tuple[int, float]:
    return -sum(layout.host(name).condition == Condition.DOWN for name in standing.route.nodes), -standing.load


def _repaired(layout: Layout, standing: Standing) -> Nodes:
    """Replaces one node that can't stay, if there is another to take its place."""
    nodes, voting, shunned = standing.plan.nodes, standing.route.nodes, standing.shunned
    best_beside = partial(layout.best_beside, partition=standing.plan.partition, group=standing.group, shunned=shunned)
    for name in sorted(nodes, key=lambda name: (-layout.host(name).condition, -nodes.index(name))):
        host = layout.host(name)
        others = tuple(other for other in nodes if other != name)
        never_arrived = name not in voting and host.condition >= Condition.LEAVING
        given_up = standing.forced and host.condition == Condition.DOWN
        crowded = any(layout.host(other).machine == host.machine for other in others)
        if (host.retired or never_arrived or given_up or crowded) and (successor := best_beside(others)):
            return (*others, successor)
        if name in shunned and name not in voting:
            leaving = (layout.host(each) for each in voting if each not in nodes)
            sound = (each.name for each in leaving if each.condition <= Condition.SUSPECT and not each.retired)
            successor = next((each for each in sound if layout.apart((*others, each))), None) or best_beside(others)
            if successor and successor not in shunned:
                return (*others, successor)
    # One at a time, so that the route can follow. A suspect node may be nearly full itself.
    all_run = all(layout.host(name).condition <= Condition.SUSPECT for name in nodes)
    lacks_zone = standing.led and all_run and layout.zones(nodes) < min(COPIES, layout.fit_zones)
    for name in reversed(nodes) if not standing.promoting else ():
        others, is_full = tuple(other for other in nodes if other != name), layout.host(name).full
        if (is_full or lacks_zone) and (successor := best_beside(others, worst=Condition.FIT)):
            gains_zone = successor not in shunned and layout.zones((*others, successor)) > layout.zones(nodes)
            if is_full or gains_zone:
                return (*others, successor)
    return nodes


def _ranked(layout: Layout, nodes: Nodes, standing: Standing) -> Nodes:
    """Failed nodes go last, and whoever took over from a failed or slow leader stays the leader."""

    def unable(name: str) -> int:
        return max(layout.host(name).condition, Condition.UNKNOWN)

    first, route = layout.host(nodes[0]).condition, standing.route
    stays = first in (Condition.FIT, Condition.UNKNOWN) or not route.leader or layout.all_are(nodes, Condition.SUSPECT)
    leader = nodes[0] if (stays or standing.follows_last_plan) and first < Condition.LEAVING else route.leader
    if standing.has_escaped:
        leader = route.leader
        if layout.host(leader).condition >= Condition.LEAVING:  # It would not hand back to the planned leader.
            leader = next((name for name in nodes[1:] if name != route.leader), leader)
    return tuple(sorted(nodes, key=lambda name: (unable(name), name != leader)))


def _best_move(layout: Layout, movable: Sequence[Standing]) -> tuple[Standing, Nodes] | None:
    takers = layout.idlest()
    best, best_score = None, (0, 0, 0.0)
    for standing in movable:
        nodes, cramped = standing.plan.nodes, layout.cramped(standing.events_per_s)
        for option in _options(layout, nodes, [name for name in takers if name not in standing.shunned]):
            # A new order costs next to nothing, while a new replica copies data.
            weight = 1.0 if set(option) == set(nodes) else 0.5
            toll = layout.toll(standing, option, cramped)
            gain = weight * (layout.gain(nodes, option, standing.load, standing.group) - toll)
            nearer = layout.host(nodes[0]).remote - layout.host(option[0]).remote
            score = layout.zones(option) - layout.zones(nodes), nearer, gain
            if score > best_score and layout.apart(option):
                best, best_score = (standing, option), score
    return best


def _options(layout: Layout, nodes: Nodes, takers: Sequence[str]) -> Iterator[Nodes]:
    """Nodes in the same condition may change places, also suspect ones: after a power cut, all of them are."""
    conditions = [layout.host(name).condition for name in nodes]
    if max(conditions) <= Condition.SUSPECT:
        for order in permutations(nodes):
            if [layout.host(name).condition for name in order] == conditions:
                yield order
    for taker in takers if max(conditions) == Condition.FIT else ():
        if taker not in nodes:
            for rank in range(len(nodes)):
                yield (*nodes[:rank], taker, *nodes[rank + 1 :])
