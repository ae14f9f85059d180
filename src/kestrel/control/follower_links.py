"""Followers use the link between them only to take over, so they try it now and then. Only status goes by that."""

import asyncio
from collections import Counter
from itertools import permutations

from kestrel.cluster.unreached import ASK_S, Knock
from kestrel.cluster.view import ClusterView
from kestrel.control.roster import Record, Roster, interval_for
from kestrel.errors import KestrelError
from kestrel.log.route import Route
from kestrel.net.rpc import Network
from kestrel.times import until_tick

_CHECK_INS_PER_ROUND = 4
_MISSED_ROUNDS = 3
"""By then a node that has died counts as down. They are counted, not timed, since the caller may have been paused."""


class FollowerLinks:
    def __init__(self, view: ClusterView, network: Network) -> None:
        self._view, self._network = view, network
        self._missed = Counter[str]()

    @property
    def unreached(self) -> tuple[str, ...]:
        return tuple(name for name, rounds in self._missed.items() if rounds >= _MISSED_ROUNDS)

    async def run(self) -> None:
        """One call a round for each other follower, however many logs the two share."""
        view, me = self._view, self._network.name
        while True:
            await asyncio.sleep(until_tick(_CHECK_INS_PER_ROUND * interval_for(len(view.voting()))))
            followed = (route for route in view.routes.values() if me in _followers(route))
            logs = {name: route.partition for route in followed for name in _followers(route) if name != me}
            answers = await asyncio.gather(*(self._answers(name, log) for name, log in logs.items()))
            silent = (name for name, answered in zip(logs, answers, strict=True) if not answered)
            self._missed = Counter({name: self._missed[name] + 1 for name in silent})

    async def _answers(self, name: str, log: int) -> bool:
        try:
            return await self._network.call(name, Knock(log, name), bool, ASK_S)
        except KestrelError:
            return False


def cut_links(roster: Roster, route: Route) -> list[tuple[str, str]]:
    """Each follower that can't reach the other, with that other one."""
    records = [roster.records[name] for name in _followers(route) if roster.health(name) in ("up", "draining")]
    return [
        (caller.member.name, other.member.name)
        for caller, other in permutations(filter(_has_settled, records), 2)
        if caller.check_in and other.member.name in caller.check_in.unreached
    ]


def _followers(route: Route) -> list[str]:
    return [name for name in route.nodes if name != route.leader]


def _has_settled(record: Record) -> bool:
    """Calls that failed while a node was away are still reported until the next round ends."""
    return record.heard_at - record.up_since > 2 * (_CHECK_INS_PER_ROUND * record.interval_s + ASK_S)
