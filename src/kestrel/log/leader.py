"""Leading one term: replicate, commit at two synced copies, confirm reads, and follow the plan."""

from collections.abc import Callable, Container
from operator import attrgetter
from typing import TYPE_CHECKING

from msgspec.structs import replace

from kestrel.log import timing
from kestrel.log.entry import Entry
from kestrel.log.logtime import Dating
from kestrel.log.messages import Ack, Append, Fitness, Handover, Probe, SwapRoute
from kestrel.log.peer import Peer, is_spare
from kestrel.log.route import Route, Voter
from kestrel.log.timing import Now

if TYPE_CHECKING:
    from kestrel.log.replica import Replica

NEVER = float("-inf")
ALWAYS = float("inf")
_SYNCED, _ROUND, _HEARD = map(attrgetter, ("synced", "round", "heard"))


class Leader:
    def __init__(self, replica: "Replica", now: Now, peers: dict[str, Peer]) -> None:
        self.replica = replica
        self.log = replica.log
        self.peers = peers
        self.standbys = tuple(replica.others())
        self.stalled = False
        self.confirmed = NEVER
        """A quorum still followed this leader when it was sent the heartbeat of this round."""
        self.fenced_since: float | None = None
        self._began = self._appended = self._reviewed = self._committed = now.monotonic
        self._in_the_way = False
        """It commits nothing, while one follower syncs and the other is out of its reach. Those two may do better."""
        self._round = self._asked = self._handing_over = NEVER
        self._urgent = True
        self._tick_s = timing.TICK
        self._hurried: Peer | None = None
        self._proposed: Route | None = None
        self._successor, self._draining, self._invite_at = "", False, NEVER
        self._is_slow = False
        self._overruled = replica.plan.nodes[0] if replica.route.relieved else ""
        """The leader of a plan that is older than the handover from a slow leader. The next plan will name this one."""
        self.heirs: list[Peer] = []
        """The followers that `transfer_to` may name."""
        self.slow_peers: Container[str] = ()
        """Set by the host. A handover that only the plan asks for waits a while if its heir is one of these."""
        self._put_off_since = ALWAYS
        self._recent_commit = replica.commit
        for peer in peers.values():
            peer.enter_term(replica.route.start - 1)
        self._review(now)

    # What the partition's host calls

    def accepting(self, now: Now) -> bool:
        return not self.stalled and not (self._draining and now.monotonic - self._handing_over <= timing.HANDOVER)

    @property
    def handing_over(self) -> bool:
        return self._reviewed - self._handing_over <= (timing.HANDOVER if self._draining else timing.CAMPAIGN)

    @property
    def followers_full(self) -> bool:
        """No follower that answers has room."""
        nodes = self.replica.route.nodes
        up = [p for p in self.peers.values() if p.node in nodes and self._reviewed - p.heard <= timing.STALL]
        return bool(up) and all(peer.fitness is Fitness.FULL for peer in up)

    def undisputed(self, now: Now) -> bool:
        heard = self._second(self.replica.route, ALWAYS, _HEARD, NEVER)
        steady = not self.stalled and not self.handing_over and self.fenced_since is None
        return steady and now.monotonic - heard < timing.AGREE_SILENCE

    def clocks(self, now: Now) -> Dating:
        nodes = self.replica.route.nodes
        peers = [(peer.clock, peer.face) for peer in self.peers.values() if peer.clock and peer.node in nodes]
        return self.replica.watch.date(now, self.log.last_time, peers)

    def stamp(self, now: Now) -> int:
        return self.clocks(now).time

    def append(self, now: Now, time: int, payload: bytes = b"", count: int = 1, events: bool = False) -> Entry:
        """`time` comes from `stamp`; the caller has judged its events by it."""
        entry = Entry(self.log.last + 1, count, time, events, payload)
        self.log.append(entry)
        self._appended, self._tick_s = now.monotonic, timing.TICK
        return entry

    def tick_soon(self) -> None:
        self._tick_s = timing.HEARTBEAT

    def synced_by(self, node: str) -> int:
        """How far that replica is known to have synced the log, or 0 unless it counts towards commits."""
        if node == self.replica.node:
            return self.log.synced
        peer, voters = self.peers.get(node), self.replica.route.voters
        counts = peer is not None and any((each.node, each.incarnation) == (node, peer.incarnation) for each in voters)
        return peer.synced if peer and counts else 0

    def begin_check(self, everyone: bool = True) -> float:
        """A read that arrives now may be answered once `confirmed` is greater than the result.

        One follower makes a quorum, so it is enough to wake the one that was last the quickest, unless that is slow.
        """
        if everyone or not self.peers:
            self._urgent = True
        else:
            self._hurried = max(self.peers.values(), key=lambda peer: (peer.round, -peer.heard))
        return self._round

    def transfer_to(self, heir: str, now: float) -> None:
        """For a leader that loses time. The next route names it as `relieved`."""
        self._invite(heir, now, is_slow=True)

    # What the replica calls

    def acknowledged(self, sender: str, ack: Ack, now: Now) -> None:
        peer = self.peers.get(sender)
        if peer is None:
            return
        if not ack.fenced:
            peer.acknowledged(ack, now.monotonic)
        elif self.fenced_since is None:
            self.fenced_since = now.monotonic

    def route_changed(self, now: Now) -> None:
        self._proposed, self._asked = None, NEVER
        self._review(now)

    def store_answered(self) -> None:
        """The host makes one request at a time, so it may have dropped a swap that was asked for meanwhile."""
        if self._proposed:
            self._asked = NEVER

    def poll(self, now: Now) -> None:
        replica = self.replica
        replica.commit = max(replica.commit, int(self._quorum(self.log.synced, _SYNCED, 0)))
        self.confirmed = max(self.confirmed, self._quorum(ALWAYS, _ROUND, NEVER))
        if now.monotonic - self._reviewed >= timing.HEARTBEAT or replica.fitness is not self._reviewed_as:
            self._review(now)
        if now.monotonic - self._appended >= self._tick_s and self.accepting(now):
            self.append(now, self.stamp(now))
        self._replicate(now)
        is_due = self._successor and now.monotonic >= self._invite_at
        if is_due and (replica.commit == self.log.last or not self._draining):
            replica.send(self._successor, Handover(replica.route, self.log.last, self._is_slow))
            self._invite_at = now.monotonic + timing.HANDOVER / 3  # It may be lost, or overtaken by an entry.
            if self._invite_at > self._handing_over + timing.HANDOVER:
                self._successor = ""

    def _quorum(self, own: float, value: Callable[[Peer], float], absent: float) -> float:
        """The second best among the voters. While a change of voters may be under way, both sets must agree."""
        result = self._second(self.replica.route, own, value, absent)
        return min(result, self._second(self._proposed, own, value, absent)) if self._proposed else result

    def _second(self, route: Route, own: float, value: Callable[[Peer], float], absent: float) -> float:
        values = [own, absent]
        for voter in route.voters:
            peer = self.peers.get(voter.node)
            if peer and voter.incarnation and peer.incarnation == voter.incarnation:
                values.append(value(peer))
        values.sort()
        return values[-2]

    def _replicate(self, now: Now) -> None:
        replica, everyone, hurried = self.replica, self._urgent, self._hurried
        self._urgent, self._hurried = False, None
        this_round = max(now.monotonic, self._round + 1e-6)
        for peer in self.peers.values():
            urgent = everyone or peer is hurried
            after = self.log.last if peer.sent is None else peer.sent
            snapshot, entries = peer.next_batch(self.log)
            if entries or snapshot or urgent or now.monotonic - peer.told >= timing.HEARTBEAT:
                peer.told = self._round = this_round
                replica.send(
                    peer.node,
                    Append(
                        replica.route,
                        after,
                        replica.commit,
                        this_round,
                        entries,
                        snapshot,
                        urgent=urgent,
                        stalled=self.stalled or self._in_the_way,
                        standbys=self.standbys,
                        clear_damage=peer.clear_damage(self.log),
                        seen_synced=peer.synced,
                        clock_warning_ms=replica.watch.warning_ms,
                        grace_s=replica.grace_s,
                    ),
                )

    def _review(self, now: Now) -> None:
        replica = self.replica
        self._reviewed, self._reviewed_as = now.monotonic, replica.fitness
        self.peers = {node: self.peers.get(node) or Peer(node) for node in replica.others()}
        self.clocks(now)  # So that heartbeats carry a warning of a step before a newcomer is promoted.
        heard = self._second(replica.route, ALWAYS, _HEARD, NEVER)
        self.stalled = now.monotonic - max(heard, self._began) > timing.STALL
        up = {node: peer for node, peer in self.peers.items() if now.monotonic - peer.heard <= timing.STALL}
        current = [peer for peer in up.values() if peer.synced >= self._recent_commit and not peer.marked]
        if replica.commit > self._recent_commit:
            self._committed = now.monotonic
        self._recent_commit = replica.commit
        followers = [peer for node, peer in up.items() if node in replica.route.nodes]
        one_syncs = len(followers) == 1 and followers[0].synced > replica.commit
        self._in_the_way = one_syncs and now.monotonic - self._committed > timing.CAMPAIGN
        voters = {(voter.node, voter.incarnation) for voter in replica.route.voters}
        voting = {node: peer for node, peer in up.items() if (node, peer.incarnation) in voters}
        self._choose_standbys(voting)
        if voting and self.fenced_since is None and replica.plan.trust_disks_in_term == replica.route.term:
            # The order is not needed after all. A new term voids it, or it would act on some later failure.
            self.fenced_since = now.monotonic
        joining = [peer for node, peer in up.items() if node not in voting and not peer.marked]
        newcomers = [peer for peer in joining if peer in current or peer.has_caught_up(replica.commit, now.monotonic)]
        self._proposed = self._proposed or self._next_promotion(newcomers)
        if now.monotonic - self._asked >= timing.META_RETRY:
            if self._proposed:
                self._ask(SwapRoute(replica.route, self._proposed), now)
            elif self.fenced_since is not None and now.monotonic - self.fenced_since > timing.STALL:
                self._ask(Probe(), now)
        if self._overruled != replica.plan.nodes[0]:
            self._overruled = ""
        self.heirs = []
        if not self._proposed and now.monotonic - self._handing_over > timing.HANDOVER_RETRY:
            self._hand_over(voting, current, now)

    def _ask(self, request: Probe | SwapRoute, now: Now) -> None:
        self._asked = now.monotonic
        self.replica.meta_requests.append(request)

    def _choose_standbys(self, voting: dict[str, Peer]) -> None:
        """Both followers fold, since either may be slow when the leader is, and a fold outlasts a short fault.

        Only one that is out of room stops, if the other is warm and well. It begins again once it is well itself.
        The first would take over. The second also stops while all three machines are saturated.
        """
        replica = self.replica
        placed = dict.fromkeys(replica.plan.nodes + replica.route.nodes)
        followers = [node for node in placed if node in replica.route.nodes and node != replica.node]
        followers.sort(key=lambda node: (0, voting[node].fitness) if node in voting and voting[node].warm else (1, 0))
        if any(peer.warm and peer.fitness is Fitness.FIT for peer in voting.values()):
            least = {node: Fitness.FULL if node in self.standbys else Fitness.AILING for node in followers}
            followers = [node for node in followers if self.peers[node].fitness < least[node]]
        if len(followers) == 2 and followers[0] in voting and followers[1] not in replica.plan.nodes[:2]:
            first, second = (self.peers[node] for node in followers)
            if is_spare(second, first, replica.saturated, second.node in self.standbys):
                followers.pop()
        self.standbys = tuple(followers)

    def _next_promotion(self, newcomers: list[Peer]) -> Route | None:
        """Promote one replica that has caught up, provided that all that is committed is on two of the new voters."""
        replica = self.replica
        for peer in newcomers:
            index = self._voter_for(peer.node)
            if index is None:
                continue
            voters = list(replica.route.voters)
            voters[index] = Voter(peer.node, peer.incarnation, peer.synced)
            route = replace(replica.route, voters=tuple(voters), change=replica.route.change + 1)
            if self._second(route, self.log.synced, _SYNCED, 0) >= replica.commit:
                return route
        return None

    def _voter_for(self, node: str) -> int | None:
        replica = self.replica
        nodes = replica.route.nodes
        if node in nodes:
            return nodes.index(node)
        leaving = [other for other in nodes if other != replica.node and other not in replica.plan.nodes]
        for other in sorted(leaving, key=lambda other: self.peers[other].heard):
            if all(replica.machine_of(stays) != replica.machine_of(node) for stays in nodes if stays != other):
                return nodes.index(other)
        return None

    def _hand_over(self, voting: dict[str, Peer], current: list[Peer], now: Now) -> None:
        replica = self.replica
        in_turn = {node: voting[node] for node in self.standbys if node in voting} | voting
        ready = {node: peer for node, peer in in_turn.items() if peer.warm and peer in current}
        if not replica.warm and now.monotonic - self._began > timing.SILENCE:
            # Nothing is served until the leader is warm, so any warm replica is better.
            heirs = sorted(ready, key=lambda node: ready[node].fitness)
        elif len(voting) == 2:
            as_fit = {node: peer for node, peer in ready.items() if peer.fitness <= replica.fitness}
            heirs = [node for node in self._planned(now) if node in as_fit]
            heirs += [node for node, peer in ready.items() if peer.fitness < replica.fitness]
            self.heirs = [peer for node, peer in as_fit.items() if node in replica.plan.nodes]
        else:  # Commits would still need this node, so only a defect is worth a handover.
            heirs = [node for node, peer in ready.items() if replica.has_defect and peer.fitness < replica.fitness]
        if heirs:
            self._invite(heirs[0], now.monotonic, is_slow=False)

    def _invite(self, heir: str, now: float, is_slow: bool) -> None:
        self._successor, self._handing_over, self._is_slow, self.heirs = heir, now, is_slow, []
        # A slow machine goes on until it is fenced. That costs some resends, and a pause would cost far more.
        self._draining = self.replica.fitness is not Fitness.AILING and not is_slow

    def _planned(self, now: Now) -> tuple[str, ...]:
        """Those that the plan would have lead."""
        nodes = self.replica.plan.nodes
        if self.replica.node not in nodes:
            return nodes
        self._put_off_since = min(self._put_off_since, now.monotonic) if nodes[0] in self.slow_peers else ALWAYS
        is_put_off = self._put_off_since <= now.monotonic < self._put_off_since + timing.HANDOVER_RETRY
        return () if self._overruled or is_put_off else nodes[:1]
