"""Takes a worker's answer from a leader to a gateway one piece at a time, so that no turn of either loop is long."""

from collections.abc import AsyncGenerator
from contextlib import AbstractContextManager, nullcontext

from msgspec import Struct

from kestrel.billing.documents import Pieces
from kestrel.errors import Overloaded, Unavailable
from kestrel.http.messages import JSON, Download, Response
from kestrel.serving.counts import Rest
from kestrel.serving.held import HeldAnswers, reminding
from kestrel.serving.host import Host
from kestrel.topics import topic

_PIECE_TIMEOUT_S = 30.0


class Document(Struct, frozen=True):
    first: bytes
    rest: Rest | None = None


@topic(0x6BE26505)
class ReadPiece(Struct, frozen=True):
    ticket: int


@topic(0x5D17C8B3)
class KeepPieces(Struct, frozen=True):
    """Their reader is slow, but still there."""

    ticket: int


@topic(0xB2AC5F4E)
class DropPieces(Struct, frozen=True):
    ticket: int


class Outbox:
    """The leader's side. A node has one."""

    def __init__(self, node: Host) -> None:
        self._name, self._held = node.name, HeldAnswers()
        self.check_room = self._held.check_room
        node.network.handle(ReadPiece, self._read)
        node.network.listen(KeepPieces, lambda _, message: self._held.keep(message.ticket))
        node.network.listen(DropPieces, lambda _, message: self._held.drop(message.ticket))

    def offer(self, advertiser: str, pieces: Pieces) -> Document:
        first, *others = map(bytes, pieces)
        try:
            return Document(
                first, Rest(self._name, self._held.hold(advertiser, others), len(others)) if others else None
            )
        except Overloaded as error:  # A 429 would promise that nothing was written.
            raise Unavailable(str(error)) from error

    async def _read(self, request: ReadPiece) -> bytes:
        return self._held.take(request.ticket)


async def fetch(node: Host, document: Document) -> AsyncGenerator[bytes, None]:
    rest = document.rest
    try:
        with keeping(node, document):
            yield document.first
            if rest:
                for _ in range(rest.pieces):
                    yield await node.network.call(rest.node, ReadPiece(rest.ticket), bytes, _PIECE_TIMEOUT_S, bulk=True)
    finally:
        drop(node, document)


def keeping(node: Host, document: Document) -> AbstractContextManager[None]:
    rest = document.rest
    return reminding(node.network, rest.node, KeepPieces(rest.ticket)) if rest else nullcontext()


def drop(node: Host, document: Document) -> None:
    """For every document that is not fetched to its end. Its pieces would take the room of other answers."""
    if rest := document.rest:
        node.network.send(rest.node, DropPieces(rest.ticket))


def reply(node: Host, document: Document, content_type: str = JSON) -> Response | Download:
    if document.rest is None:
        return Response(document.first, content_type=content_type)
    return Download(fetch(node, document), content_type)
