"""A reply of any size. Its node holds the pieces, and the caller fetches them with one call each."""

import asyncio
import secrets
from collections.abc import Sequence

from msgspec import Struct

from kestrel.errors import Unavailable
from kestrel.net.rpc import Network
from kestrel.topics import topic

PIECE_TIMEOUT_S = 10.0
FORGET_AFTER_S = 2 * PIECE_TIMEOUT_S


class Parcel(Struct, frozen=True):
    node: str
    ticket: str
    pieces: int


@topic(0x6B1D94E7)
class AskPiece(Struct, frozen=True):
    ticket: str
    index: int


class Parcels:
    """One for each node."""

    def __init__(self, name: str, network: Network) -> None:
        self._name = name
        self._held: dict[str, tuple[Sequence[bytes], asyncio.TimerHandle]] = {}
        network.handle(AskPiece, self._give)

    def hold(self, pieces: Sequence[bytes]) -> Parcel:
        self._keep(ticket := secrets.token_hex(8), pieces)
        return Parcel(self._name, ticket, len(pieces))

    def _keep(self, ticket: str, pieces: Sequence[bytes]) -> None:
        self._held[ticket] = pieces, asyncio.get_running_loop().call_later(FORGET_AFTER_S, self._held.pop, ticket)

    async def _give(self, request: AskPiece) -> bytes:
        if request.ticket not in self._held:
            raise Unavailable(f"{self._name} no longer holds that reply: it was fetched too slowly, or has restarted")
        pieces, timer = self._held[request.ticket]
        timer.cancel()
        self._keep(request.ticket, pieces)
        return pieces[request.index]


async def collect(network: Network, parcel: Parcel) -> list[bytes]:
    requests = (AskPiece(parcel.ticket, index) for index in range(parcel.pieces))
    return [await network.call(parcel.node, request, bytes, PIECE_TIMEOUT_S, bulk=True) for request in requests]
