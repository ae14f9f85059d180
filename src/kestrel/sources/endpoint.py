"""`/v1/sources`, at a gateway and at the leader of the partition that holds the sources."""

from __future__ import annotations

import asyncio
from functools import partial
from typing import TYPE_CHECKING

from msgspec import Struct, msgpack
from msgspec.structs import replace

from kestrel import levels
from kestrel.errors import Invalid, Unavailable
from kestrel.http.api import Access
from kestrel.http.messages import Request, Response, json_response
from kestrel.names import partition_of
from kestrel.serving import source as serving
from kestrel.serving.host import Host
from kestrel.settings import MINUTE_MS
from kestrel.sources import lookups, registry
from kestrel.sources.wire import LOOKUP_S, PARTITION, Answer, Barred, Claim, Lookup, Matches, check_name
from kestrel.timeline.records import Sources
from kestrel.timeline.timeline import Timeline
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.partition.partition import Partition


@levels.since(5)
@topic(0x5D1C83A7)
class ReadSource(Struct, frozen=True):
    name: str


@levels.since(5)
@topic(0xB2E9406F)
class RecordSources(Struct, frozen=True):
    claim: bytes
    """A `Claim`. It may be large, so it is decoded off the loop."""


def install(node: Host) -> None:
    keeper = Keeper(node)
    node.network.handle(ReadSource, keeper.read, stoppable=True)
    node.network.handle(RecordSources, keeper.record, stoppable=True)
    node.network.handle(lookups.ReadBarred, partial(lookups.read_barred, node), stoppable=True)
    node.network.handle(lookups.FindMatches, partial(lookups.find_matches, node), stoppable=True)
    if node.api is not None:
        node.api.route("GET", "/v1/sources/barred", keeper.barred, Access.INGEST)
        node.api.route("POST", "/v1/sources/matches", keeper.matches, Access.INGEST, only_reads=True)
        node.api.route("GET", "/v1/sources", keeper.get, Access.INGEST)
        node.api.route("POST", "/v1/sources", keeper.post, Access.INGEST)


class Keeper:
    def __init__(self, node: Host) -> None:
        self._node = node
        self._turn = asyncio.Lock()

    async def get(self, request: Request) -> Response:
        levels.require(self._node.view.level, "a named source", 5)
        question = ReadSource(check_name(request.required("name")))
        return json_response(await serving.ask_leader(self._node, PARTITION, question, Answer))

    async def post(self, request: Request) -> Response:
        def read_claim() -> RecordSources:
            for name in (claim := request.json(Claim)).sources:
                check_name(name)
            if claim.apart_from:
                levels.require(self._node.view.level, "--apart-from", 6)
            return RecordSources(msgpack.encode(levels.trimmed(claim)))

        levels.require(self._node.view.level, "a named source", 5)
        order = await asyncio.to_thread(read_claim)
        return json_response({"recorded": await serving.ask_leader(self._node, PARTITION, order, bool)})

    async def barred(self, request: Request) -> Response:
        levels.require(self._node.view.level, request.path, 6)
        partition = int(request.choice("partition", *map(str, range(self._node.view.settings.partitions))))
        return json_response(await serving.ask_leader(self._node, partition, lookups.ReadBarred(partition), Barred))

    async def matches(self, request: Request) -> Response:
        levels.require(self._node.view.level, request.path, 6)
        lookup = await asyncio.to_thread(request.json, Lookup)
        partition, *others = {partition_of(name, self._node.view.settings.partitions) for name, _ in lookup.places}
        known = await serving.ask_leader(self._node, PARTITION, ReadSource(""), Answer)
        if others or max(minute for _, minute in lookup.places) * MINUTE_MS >= max(known.unrecorded, known.forgotten):
            raise Invalid("places must lie in one partition, and in a time for which no sources are recorded")
        question = lookups.FindMatches(partition, sorted(lookup.places), lookup.keys, lookup.salt)
        return json_response(await serving.ask_leader(self._node, partition, question, Matches, LOOKUP_S))

    async def read(self, request: ReadSource) -> Answer:
        timeline = (partition := await self._confirmed()).timeline
        stored = timeline.sources.get(request.name)
        fingerprint = registry.decode(stored).fingerprint if stored else None
        ahead_ms = timeline.settings.ahead_ms
        answer = Answer(fingerprint, timeline.time, _oldest(timeline), timeline.time + ahead_ms)
        if timeline.level < 6:
            return answer
        return replace(
            answer,
            partitions=timeline.settings.partitions,
            unrecorded=timeline.upgraded and timeline.upgraded + ahead_ms,
            forgotten=partition.forgot_at and partition.forgot_at + ahead_ms,
            cluster=self._node.view.cluster.id,
        )

    async def record(self, request: RecordSources) -> bool:
        """Safe to repeat. False if another import has changed one of the sources since the loader read it."""
        async with self._turn:
            claim = await asyncio.to_thread(msgpack.Decoder(Claim).decode, request.claim)
            while True:
                timeline = (await self._confirmed()).timeline
                seen, basis = timeline.sources_changed, (dict(timeline.sources), timeline.upgraded, _oldest(timeline))
                if not (values := await asyncio.to_thread(registry.changes_for, claim, *basis, timeline.level)):
                    return values is not None
                if await self._node.leading(PARTITION).propose(Sources(seen, values)):
                    return True

    async def _confirmed(self) -> Partition:
        partition = await serving.confirmed(self._node, PARTITION)
        if partition.timeline.level < 5:
            raise Unavailable(f"partition {PARTITION} has not yet logged the end of the upgrade; try again")
        return partition


def _oldest(timeline: Timeline) -> int:
    return max(timeline.time - timeline.settings.retention_ms, timeline.floor * MINUTE_MS)
