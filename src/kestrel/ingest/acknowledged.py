"""What a gateway has acknowledged. Disks that all go back look sound, unless it outlives them.

It tells the metadata store after an outage, which stops a takeover from outdated disks. If that comes too late, it
finds the loss as a sender does: it asks the partition about its claims whenever a route or a history has changed.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Annotated

from msgspec import Struct

from kestrel import levels
from kestrel.cluster import holds, identity
from kestrel.cluster.leaders import Leaders
from kestrel.cluster.records import WITNESSES
from kestrel.cluster.view import ClusterView
from kestrel.errors import Damaged, KestrelError, NotLeader, Unavailable
from kestrel.log.route import Route, Witness
from kestrel.meta import codec
from kestrel.partition.claims import Claim
from kestrel.partition.marks import CheckClaims
from kestrel.partition.submit import Result
from kestrel.timeline.stripes import home_of
from kestrel.times import until_tick
from kestrel.troubles import Troubles

LOOK_EVERY_S = 0.25
"""Replicas need the store in order to start, and then wait a second before a takeover."""
FILE_NAME = "acknowledged"
KEEP_EVERY_S = ASK_EVERY_S = 1.0
_ASK_S = 2.0
LOST = (
    "its disks have gone back, and it has lost events that this gateway had acknowledged. "
    "Have ad servers send again what they have, and then run `kestrel cluster confirm`"
)


class _Kept(Struct, frozen=True):
    cluster: str
    newest: dict[int, tuple[int, int]]
    """A position and its log time, by log."""
    claims: Annotated[list[Claim], levels.Since(8, ignorable=True)] = []


class Acknowledged:
    def __init__(self, view: ClusterView, leaders: Leaders, troubles: Troubles) -> None:
        self._view, self._leaders, self._troubles = view, leaders, troubles
        self._claims: dict[tuple[int, int], Claim] = {}
        """The highest of each log and run."""
        self._checked: dict[int, object] = {}
        """By home: the runs and routes at its last answer."""
        self._alarms: set[int] = set()
        self._owed = False
        """The store has been down, and has not been told since."""
        self._is_unchecked = False
        """Some claims from that time have yet to be checked."""

    def note(self, log: int, result: Result) -> None:
        if (known := self._claims.get((log, result.run))) is None or known.position < result.position:
            self._claims[log, result.run] = Claim(log, result.position, result.log_time, result.run, True)

    def _newest(self) -> dict[int, tuple[int, int]]:
        highest = _highest(self._claims.values())
        return {each.log: (each.position, each.time) for each in highest if not self._view.has_ended(each.log)}

    async def review(self) -> None:
        """Asks each partition whose routes or runs have changed. One that has lost a claim holds its invoices."""
        by_home = defaultdict[int, list[Claim]](list)
        for claim in self._claims.values():
            by_home[home_of(claim.log)].append(claim)
        routes = self._view.routes
        due = [home for home, claims in by_home.items() if _basis(home, claims, routes) != self._checked.get(home)]
        self._is_unchecked = self._owed or (self._is_unchecked and bool(due))
        await asyncio.gather(*(self._ask(home, by_home[home]) for home in due))
        for home in self._alarms - {each.partition for each in holds.known(self._view)} if self._alarms else ():
            self._alarms.remove(home)
            self._troubles.clear(_duty(home))

    async def _ask(self, home: int, claims: list[Claim]) -> None:
        """Afterwards each open log needs only its highest claim, since any later loss would take that one too."""
        routes = dict(self._view.routes)
        needed = [claim for claim in claims if not self._view.has_ended(claim.log)]
        with contextlib.suppress(KestrelError):  # Status names a partition or a store that doesn't answer.
            lost = {claims[n] for n in await self._leaders.call(home, CheckClaims(home, claims), list[int], _ASK_S)}
            if lost and any(each.partition == home for each in await holds.read(self._view)):
                self._alarms.add(home)
                self._troubles.note(_duty(home), Unavailable(LOST))
            highest = _highest(claim for claim in needed if claim not in lost)
            for claim in set(claims).difference(highest):
                if self._claims[claim.log, claim.run] is claim:
                    del self._claims[claim.log, claim.run]
            self._checked[home] = _basis(home, highest, routes)

    async def run(self) -> None:
        path = await asyncio.to_thread(identity.usable_path, self._view.folder, FILE_NAME)
        with contextlib.suppress(OSError, Damaged):
            kept = codec.decode(await asyncio.to_thread(path.read_bytes), _Kept, str(path))
            if kept.cluster == self._view.cluster.id:
                earlier = kept.claims or [Claim(log, *each, is_proof=True) for log, each in kept.newest.items()]
                self._claims = {(each.log, each.run): each for each in earlier} | self._claims
                self._owed = self._is_unchecked = True
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep(path))
            tasks.create_task(self._watch())
            while True:
                await self.review()
                await asyncio.sleep(until_tick(ASK_EVERY_S))

    async def _keep(self, path: Path) -> None:
        """On this node's disk while the store can't have it, since that disk may not go back with the others."""
        written: bytes | None = None
        while True:
            await asyncio.sleep(until_tick(KEEP_EVERY_S))
            content = b""
            if self._owed or self._is_unchecked:
                content = codec.encode(_Kept(self._view.cluster.id, self._newest(), list(self._claims.values())))
            with contextlib.suppress(OSError):
                if content != written:
                    await asyncio.to_thread(_put, path, content)
                    written = content

    async def _watch(self) -> None:
        """Once the store is back from an outage, tells it what the leaders may no longer be there to tell."""
        while True:
            self._owed = bool(self._claims) and (self._owed or bool(self._view.meta.problem))
            if self._owed:
                with contextlib.suppress(Unavailable):
                    await self._tell_store()
                    self._owed = False
            await asyncio.sleep(until_tick(LOOK_EVERY_S))

    async def _tell_store(self) -> None:
        """Any later term holds an earlier one's commits, so the witness is true whichever term it came from."""
        view = self._view
        stored = {item.key: item.value for item in (await view.meta.snapshot(WITNESSES)).items}
        for partition, (position, time) in self._newest().items():
            key, route, witness = f"{WITNESSES}{partition}", view.routes.get(partition), Witness()
            with contextlib.suppress(KeyError, Damaged):
                witness = codec.decode(stored[key], Witness, key)
            if route and position > witness.least_end(route):
                with contextlib.suppress(NotLeader):
                    await view.witness(partition, Witness(route.term, position, time), durable=True)


def _highest(claims: Iterable[Claim]) -> list[Claim]:
    """Of each log."""
    return [*{each.log: each for each in sorted(claims, key=lambda claim: claim.position)}.values()]


def _basis(home: int, claims: Iterable[Claim], routes: Mapping[int, Route]) -> object:
    return routes.get(home), {(claim.log, claim.run): routes.get(claim.log) for claim in claims}


def _duty(home: int) -> str:
    return f"recovery of partition {home}"


def _put(path: Path, content: bytes) -> None:
    if content:
        identity.write_private(path, content)
    else:
        path.unlink(missing_ok=True)
