"""Restores a backup onto a new cluster. The backup is only read."""

import asyncio
from collections.abc import Iterable, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from kestrel.backup.destination import Destination
from kestrel.backup.succession import missing_orders
from kestrel.backup.wire import BINARY, Begin, Begun, Finish, Finished, file_parameter
from kestrel.backup.work import FILES_AT_ONCE, PARTITIONS_AT_ONCE, Transferred, for_each
from kestrel.client import AsyncClient
from kestrel.client.transport import ANSWER_S, Request
from kestrel.configure.types import with_added
from kestrel.epochs.orders import Order
from kestrel.errors import Conflict, Unavailable
from kestrel.limits import MIB
from kestrel.timeline.files import FileRef

CHUNK_BYTES = 2 * MIB
AGENCIES_AT_ONCE = 4
REVOCATIONS_AT_ONCE = 50_000
ORDER_BYTES_AT_ONCE = MIB
SLOWEST_BYTES_PER_S = 2 * MIB
MOST_RESTARTS = 10
"""Of one file. A new leader, or a node that lost its disk, has none of what was sent before."""


class Restoration:
    def __init__(self, source: Destination) -> None:
        """Raises unless every file is there, before any cluster is touched."""
        self.id, self.manifest = source.read()
        self._source = source
        lacking = set(self.manifest.lacking)
        self._partitions = [(timeline, source.files_of(timeline, lacking)) for timeline in self.manifest.timelines]
        self.files = [ref for _, refs in self._partitions for ref in refs]
        source.check(self.files, contents=False)
        self.rebuilt_orders = missing_orders(self.manifest.shared, map(source.timeline, self.manifest.timelines))
        self.transferred = Transferred(partitions=len(self._partitions), bytes_due=sum(ref.size for ref in self.files))

    async def check(self) -> None:
        async def check(ref: FileRef) -> None:
            await asyncio.to_thread(self._source.check, [ref])
            self.transferred.bytes_done += ref.size

        await for_each(self.files, check, FILES_AT_ONCE)

    async def run(
        self, client: AsyncClient, *, keep_tokens: bool, overtaken: tuple[str, ...] = (), add_types: Sequence[str] = ()
    ) -> Begun:
        """No partition takes its timeline until all files are there, so it can go on from the `overtaken` backups."""

        async def upload(partition: tuple[FileRef, list[FileRef]]) -> None:
            await for_each(partition[1], lambda ref: self._upload(client, ref), FILES_AT_ONCE)
            self.transferred.partitions_done += 1

        async def adopt(timeline: FileRef) -> None:
            query = {"file": file_parameter(timeline)}
            await client.call("POST", "/v1/restore/timeline", query=query, silence=_silence(timeline))

        shared = self.manifest.shared
        lineage = list(shared.lineage.items())
        starts = range(0, max(1, len(shared.revoked), len(lineage)), REVOCATIONS_AT_ONCE)
        agencies = list(shared.agencies.items()) if keep_tokens else []
        lists = [dict(agencies[at : at + AGENCIES_AT_ONCE]) for at in range(0, len(agencies), AGENCIES_AT_ONCE)]
        for start, clients in [*((start, {}) for start in starts), *((starts.stop, each) for each in lists)]:
            revoked = shared.revoked[start : start + REVOCATIONS_AT_ONCE]
            begin = Begin(
                self.id,
                self.manifest.settings,
                revoked,
                self.manifest.cluster,
                self.manifest.namespace,
                self.manifest.ancestors,
                keep_tokens,
                not keep_tokens,
                dict(lineage[start : start + REVOCATIONS_AT_ONCE]),
                overtaken,
                shared.retired,
                clients,
            )
            answer = await client.call("POST", "/v1/restore", begin, silence=4 * ANSWER_S)
            begun = msgspec.convert(answer, Begun)
            if not (keep_tokens or begun.ended_tokens):
                raise Conflict(
                    "this cluster has kept the old tokens, and a restore can't end them now. "
                    "To end them, follow 'Rotating the secret' in docs/deploy.md"
                )
            types = _types_to_add(begun, add_types)
            if begun.done:
                return begun
        await for_each(self._partitions, upload, PARTITIONS_AT_ONCE)
        await for_each(self.manifest.timelines, adopt, PARTITIONS_AT_ONCE)
        parts = list(_in_parts([*shared.orders, *self.rebuilt_orders]))
        for number, orders in enumerate(parts, 1):
            finish = Finish(self.id, orders, shared.definition, more=number < len(parts), add_types=types)
            answer = await client.call("POST", "/v1/restore/finish", finish, silence=4 * ANSWER_S)
        finished = msgspec.convert(answer, Finished)
        return replace(begun, notes=finished.notes, unconfirmed=finished.unconfirmed)

    async def _upload(self, client: AsyncClient, ref: FileRef) -> None:
        parameter, offset, restarts = file_parameter(ref), 0, 0
        while offset < ref.size:
            chunk = await asyncio.to_thread(self._source.chunk, ref, offset, CHUNK_BYTES)
            silence = _silence(ref) if offset + len(chunk) == ref.size else ANSWER_S
            query = {"file": parameter, "offset": str(offset)}
            request = Request("PUT", "/v1/restore/file", query, chunk, BINARY, silence)
            received = (await client.transport.call(request, client.timeout)).json()["received"]
            if received <= offset:
                # The leader also starts over if the whole failed its checksum.
                await asyncio.to_thread(self._source.check, [ref])
                if (restarts := restarts + 1) > MOST_RESTARTS:
                    raise Unavailable(f"the cluster keeps losing {ref.name}; see `kestrel status`, then try again")
            self.transferred.bytes_done += received - offset
            self.transferred.bytes_copied += len(chunk)
            offset = received


def _types_to_add(begun: Begun, named: Sequence[str]) -> tuple[str, ...]:
    if named and begun.types is None:
        raise Conflict("--add-type needs a cluster of release 0.6.0 or newer")
    if begun.done and (missing := {*named}.difference(begun.types or ())):
        raise Conflict(f"this cluster is open already, without {min(missing)}; use `kestrel cluster set --add-type`")
    return with_added(begun.types or (), named)


def _in_parts(orders: Iterable[Order]) -> Iterator[str]:
    """At least one part, with an order on each line."""
    part = bytearray()
    for order in orders:
        if len(part) >= ORDER_BYTES_AT_ONCE:
            yield part.decode()
            part.clear()
        part += msgspec.json.encode(order) + b"\n"
    yield part.decode()


def _silence(ref: FileRef) -> float:
    """The answer waits until the file is verified and on a second machine."""
    return ANSWER_S + ref.size / SLOWEST_BYTES_PER_S
