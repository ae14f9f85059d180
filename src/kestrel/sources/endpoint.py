"""`/v1/sources` and `/v1/imports`, at a gateway and at the leader of the partition that holds the sources."""

import asyncio
from functools import partial

from msgspec import Struct, msgpack

from kestrel import levels
from kestrel.errors import Invalid
from kestrel.http.api import Access
from kestrel.http.messages import Request, Response, json_response
from kestrel.serving import source as serving
from kestrel.serving.host import Host
from kestrel.sources import lookups, registry, stored
from kestrel.sources.wire import LOOKUP_S, PARTITION, Answer, Barred, Claim, Question, Reading, Verdicts, check_name
from kestrel.topics import topic


@topic(0x5D1C83A7)
class ReadSource(Struct, frozen=True):
    name: str


@topic(0xB2E9406F)
class RecordSources(Struct, frozen=True):
    claim: bytes
    """A `Claim`. It may be large, so it is decoded off the loop."""


def install(node: Host) -> None:
    keeper = Keeper(node)
    node.network.handle(ReadSource, keeper.read, stoppable=True)
    node.network.handle(RecordSources, keeper.record, stoppable=True)
    node.network.handle(lookups.ReadBarred, partial(lookups.read_barred, node), stoppable=True)
    node.network.handle(lookups.FindOriginals, partial(lookups.find_originals, node), stoppable=True)
    node.network.handle(stored.SwapCopies, partial(stored.swap_copies, node), stoppable=True)
    node.network.handle(stored.NoteReading, partial(stored.note_reading, node), stoppable=True)
    if node.api is not None:
        node.api.route("GET", "/v1/sources/barred", keeper.barred, Access.INGEST)
        node.api.route("GET", "/v1/sources", keeper.get, Access.INGEST)
        node.api.route("POST", "/v1/sources", keeper.post, Access.INGEST)
        node.api.route("GET", "/v1/imports", keeper.layout, Access.INGEST)
        node.api.route("POST", "/v1/imports/files", keeper.files, Access.INGEST)
        node.api.route("POST", "/v1/imports/originals", keeper.originals, Access.INGEST, only_reads=True)


class Keeper:
    def __init__(self, node: Host) -> None:
        self._node = node
        self._turn = asyncio.Lock()

    async def get(self, request: Request) -> Response:
        question = ReadSource(check_name(request.required("name")))
        return json_response(await serving.ask_leader(self._node, PARTITION, question, Answer))

    async def post(self, request: Request) -> Response:
        def read_claim() -> RecordSources:
            for name in (claim := request.json(Claim)).sources:
                check_name(name)
            for home in {home for homes in claim.homes.values() for home in homes}:
                self._check(request, home)
            return RecordSources(msgpack.encode(levels.trimmed(claim)))

        order = await asyncio.to_thread(read_claim)
        return json_response({"recorded": await serving.ask_leader(self._node, PARTITION, order, bool)})

    async def barred(self, request: Request) -> Response:
        partition = int(request.choice("partition", *map(str, range(self._node.view.settings.partitions))))
        return json_response(await serving.ask_leader(self._node, partition, lookups.ReadBarred(partition), Barred))

    async def layout(self, request: Request) -> Response:
        self._check(request, PARTITION)
        return json_response({"partitions": self._node.view.settings.partitions})

    async def files(self, request: Request) -> Response:
        partition = self._check(request, (reading := request.json(Reading)).partition)
        is_noted = await serving.ask_leader(self._node, partition, stored.NoteReading(reading), bool)
        return json_response({"noted": is_noted})

    async def originals(self, request: Request) -> Response:
        question = await asyncio.to_thread(request.json, Question)
        partition, order = self._check(request, question.partition), lookups.FindOriginals(question)
        return json_response(Verdicts(await serving.ask_leader(self._node, partition, order, bytes, LOOKUP_S)))

    def _check(self, request: Request, partition: int) -> int:
        if not 0 <= partition < self._node.view.settings.partitions:
            raise Invalid(f"there is no partition {partition}")
        return partition

    async def read(self, request: ReadSource) -> Answer:
        await stored.recover(self._node)
        timeline = (partition := self._node.leading(PARTITION)).timeline
        value, ahead_ms = timeline.sources.get(request.name), timeline.settings.ahead_ms
        cluster = self._node.view.cluster
        return Answer(
            registry.decode(value).fingerprint if value else None,
            timeline.time,
            stored.oldest(timeline),
            timeline.time + ahead_ms,
            partitions=timeline.settings.partitions,
            unrecorded=timeline.upgraded and timeline.upgraded + ahead_ms,
            forgotten=partition.forgot_at and partition.forgot_at + ahead_ms,
            cluster=cluster.id,
            has_recovered=partition.forgot_at > max(cluster.upgraded, 1000 * cluster.created),
        )

    async def record(self, request: RecordSources) -> bool:
        """Safe to repeat. False if another import has changed one of the sources since the loader read it."""

        def decide(own: stored.Values) -> stored.Values | None:
            return registry.changes_for(claim, stored.sources_in(own), timeline.upgraded, stored.oldest(timeline))

        async with self._turn:
            claim = await asyncio.to_thread(msgpack.Decoder(Claim).decode, request.claim)
            await stored.recover(self._node)
            timeline = self._node.leading(PARTITION).timeline
            is_recorded = await stored.change(self._node, PARTITION, decide)
        if is_recorded:
            everywhere = range(timeline.settings.partitions)
            await stored.copy_out(self._node, {name: claim.homes.get(name, everywhere) for name in claim.sources})
        return is_recorded
