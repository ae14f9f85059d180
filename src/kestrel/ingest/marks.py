"""Issues marks, and answers `POST /v1/marks`. Senders that ask at the same time share one question to each leader."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from typing import Annotated

from msgspec import Meta, Struct

from kestrel import marks
from kestrel.cluster.leaders import Leaders
from kestrel.cluster.restore import RestoreLock
from kestrel.cluster.view import ClusterView
from kestrel.errors import KestrelError, Overloaded, Unavailable
from kestrel.http.messages import Request, Response, json_response
from kestrel.http.tokens import Signer
from kestrel.keyring import Keyring
from kestrel.limits import KIB
from kestrel.marks import CLUSTER_CHARACTERS, MARKS_IN_CHECK, Verdict
from kestrel.partition.claims import Claim
from kestrel.partition.marks import CheckClaims
from kestrel.timeline.stripes import home_of

CHECK_BYTES = 256 * KIB
REST_S = 0.25
"""Between two questions to one leader, however many senders ask."""
_ASK_S = 2.0
_LONGEST_MARK = 32 * KIB
"""Room for 2,000 logs."""
_MOST_WAITING = 4096
"""Claims for one partition. A question has up to twice as many. Judging these holds a leader's loop for about 20 ms."""

_Lost = asyncio.Future[set[Claim] | None]
"""None if the leader did not answer."""


class Check(Struct, forbid_unknown_fields=True):
    marks: Annotated[list[Annotated[str, Meta(max_length=_LONGEST_MARK)]], Meta(max_length=MARKS_IN_CHECK)]


class Marks:
    def __init__(self, secrets: Keyring, leaders: Leaders, view: ClusterView, restore: RestoreLock) -> None:
        self._signer, self._leaders, self._view, self._restore = Signer(secrets, "mark"), leaders, view, restore
        self._waiting: dict[int, tuple[set[Claim], _Lost]] = {}
        self._wanted = [asyncio.Event() for _ in range(view.settings.partitions)]

    def issue(self, time: int, positions: Mapping[tuple[int, int], int]) -> str:
        return self._signer.sign(marks.write(self._view.cluster.id, time, positions))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for home in range(len(self._wanted)):
                tasks.create_task(self._keep_asking(home))

    async def check(self, request: Request) -> Response:
        if self._restore.closed:
            raise Unavailable(self._restore.closed)
        claims = []
        for text in request.json(Check).marks:
            claims.append(self._claims_of(text))
            await asyncio.sleep(0)
        by_home = defaultdict[int, set[Claim]](set)
        for claim in (claim for own in claims if isinstance(own, list) for claim in own):
            by_home[home_of(claim.log)].add(claim)
        lost = await self._find_lost({home: list(own) for home, own in by_home.items()})

        def verdict(own: list[Claim] | Verdict) -> Verdict:
            if isinstance(own, Verdict):
                return own
            if any(claim in (lost.get(home_of(claim.log)) or ()) for claim in own):
                return Verdict.LOST
            return Verdict.UNKNOWN if any(lost.get(home_of(claim.log)) is None for claim in own) else Verdict.KEPT

        return json_response({"marks": list(map(verdict, claims))})

    def _claims_of(self, text: str) -> list[Claim] | Verdict:
        """The mark's claims, or else the verdict if no log of this cluster can have it.

        A restore may have a new secret, and its senders need an answer all the same. Its backup doesn't name a cluster
        that was restored from it before, so until it is confirmed, it takes any cluster for one that it replaces.
        """
        mark = marks.read(text)
        own, *sources = (each[:CLUSTER_CHARACTERS] for each in (self._view.cluster.id, *self._restore.source()))
        if mark.cluster not in (own, *sources):
            return Verdict.LOST if self._restore.probation or self._signer.verify(text) else Verdict.FOREIGN
        if any(home_of(each.log) >= len(self._wanted) for each in mark.places):
            return Verdict.LOST
        is_proof = mark.cluster == own and self._signer.verify(text) is not None
        return [Claim(log, position, mark.time, run, is_proof and run > 0) for log, run, position in mark.places]

    async def _find_lost(self, by_home: dict[int, list[Claim]]) -> dict[int, set[Claim] | None]:
        """None for a home that did not answer. A home with very many claims gets several questions in turn."""
        lost = {home: set[Claim]() for home in by_home}
        for start in range(0, max(map(len, by_home.values()), default=0), _MOST_WAITING):
            some = {home: by_home[home][start : start + _MOST_WAITING] for home in lost}
            for home, answer in [(home, self._ask(home, own)) for home, own in some.items() if own]:
                if (found := await asyncio.shield(answer)) is None:
                    del lost[home]
                else:
                    lost[home] |= found
        return {home: lost.get(home) for home in by_home}

    def _ask(self, home: int, claims: list[Claim]) -> _Lost:
        """The answer comes from a question that is sent after this call."""
        waiting, answer = self._waiting.get(home) or (set(), _Lost())
        if len(waiting) >= _MOST_WAITING:
            raise Overloaded("this gateway has too many marks to check; ask again shortly, or about fewer")
        waiting.update(claims)
        self._waiting[home] = waiting, answer
        self._wanted[home].set()
        return answer

    async def _keep_asking(self, home: int) -> None:
        while await self._wanted[home].wait():
            self._wanted[home].clear()
            waiting, answer = self._waiting.pop(home)
            claims, lost = list(waiting), None
            with suppress(KestrelError):
                indexes = await self._leaders.call(home, CheckClaims(home, claims), list[int], _ASK_S)
                lost = {claims[index] for index in indexes}
            answer.set_result(lost)
            await asyncio.sleep(REST_S)
