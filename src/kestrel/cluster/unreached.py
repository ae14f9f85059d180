"""A gateway or a home tells a leader that it can't connect to, through another replica."""

from __future__ import annotations

import asyncio
from typing import TYPE_CHECKING, Annotated

from msgspec import Struct

from kestrel import levels
from kestrel.errors import KestrelError, Unreachable
from kestrel.log.route import Route
from kestrel.topics import topic

if TYPE_CHECKING:
    from collections.abc import Callable

    from kestrel.net.rpc import Network

ROUND_S = 1.0
ROUNDS_OF_DOUBT = 2
"""A node that has just restarted is reached by its peers a moment before its gateways have dialled again."""
ASK_S = 2.0
HEEDED_S = 30.0
"""A complaint is repeated for as long as it holds."""


@topic(0xDB7FFFA8)
class Knock(Struct, frozen=True):
    """Answered by `node`, to which any other receiver passes it on."""

    partition: int
    node: str
    complainant: str = ""
    """The node that has lately been unable to connect to that one, while the other replicas could."""
    afresh: Annotated[bool, levels.Since(8, ignorable=True)] = False
    """The receiver also tries a new connection, since an open one outlives the certificate that it began with."""


async def complain(network: Network, route: Callable[[], Route], node: str) -> None:
    """Returns once the node can be reached, holds no replica, or is out of the other replicas' reach too."""
    rounds = 0
    while node in (current := route()).nodes:
        knock = Knock(current.partition, node, network.name if rounds >= ROUNDS_OF_DOUBT else "")
        try:
            for other in sorted(set(current.nodes) - {node, network.name}):
                await network.call(other, knock, bool, 2 * ASK_S)
        except KestrelError:
            return
        await asyncio.sleep(ROUND_S)
        try:
            await network.call(node, Knock(current.partition, node), bool, 5 * ASK_S)
        except Unreachable:
            rounds += 1
        except KestrelError:  # It may be overloaded, and a takeover would only add to that.
            return
        else:
            return
