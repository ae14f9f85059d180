"""Adds types of event: checks their names, and makes sure that every gateway has heard of them."""

import asyncio
import contextlib
from collections.abc import Sequence
from functools import partial
from typing import Protocol

from msgspec import Struct

from kestrel.cluster import changes, restore
from kestrel.cluster.config import Role
from kestrel.cluster.records import MEMBERS, Member
from kestrel.cluster.view import ClusterView
from kestrel.counting.types import BUILT_IN_TYPES, MOST_ADDED_TYPES, TYPE_BYTES, TYPE_NAME
from kestrel.errors import Invalid, Unavailable
from kestrel.http.api import Access, Api
from kestrel.http.messages import Request, Response, json_response
from kestrel.ingest.types import ClusterTypes
from kestrel.meta import codec
from kestrel.net.dial import has_stopped
from kestrel.net.rpc import Network
from kestrel.topics import topic

WAIT_S = 5.0
_LOOK_EVERY_S = 0.02


@topic(0x5D1C7A92)
class AwaitTypes(Struct, frozen=True):
    """Answered once the node takes events of these types."""

    types: tuple[str, ...]


class Host(Protocol):
    view: ClusterView
    network: Network
    api: Api | None


def install(node: Host, types: ClusterTypes) -> None:
    node.network.handle(AwaitTypes, partial(_await_types, node, types), stoppable=True)
    if node.api is not None:
        node.api.route("GET", "/v1/types", partial(_get, node, types), Access.ANY_TOKEN)


async def _get(node: Host, types: ClusterTypes, request: Request) -> Response:
    """An import rejects rows by this list, so it is whole or not given."""
    if (added := await types.find()) is None:
        raise Unavailable(
            "this gateway reaches neither the metadata store nor enough other nodes, so it can't tell which types "
            "have been added; see `kestrel status`, or use another gateway"
        )
    caveat = {"unconfirmed": True} if restore.is_unconfirmed(node.view) else {}
    return json_response({"types": [*BUILT_IN_TYPES, *added], **caveat})


def with_added(known: Sequence[str], names: Sequence[str]) -> tuple[str, ...]:
    """The added types, once those names are among them. To name one again changes nothing."""
    for name in names:
        if not TYPE_NAME.fullmatch(name):
            raise Invalid(
                f"{name[:64]!r} can't name a type; use up to {TYPE_BYTES} small letters, digits and _, "
                "beginning with a letter, such as video_view"
            )
    added = tuple(name for name in dict.fromkeys([*known, *names]) if name not in BUILT_IN_TYPES)
    if len(added) > MOST_ADDED_TYPES:
        raise Invalid(f"a cluster may add {MOST_ADDED_TYPES} types, and this would make {len(added):,}")
    return added


async def tell_gateways(view: ClusterView, network: Network, types: tuple[str, ...]) -> list[str]:
    """Returns those that may still refuse them. A stopped one reads the types when it starts."""

    async def takes_them(member: Member) -> bool:
        with contextlib.suppress(Unavailable):
            return await network.call(member.name, AwaitTypes(types), bool, WAIT_S)
        return await has_stopped(member.address)

    members = [codec.decode(item.value, Member, item.key) for item in await view.meta.list(MEMBERS)]
    gateways = [member for member in members if Role.GATEWAY in member.roles]
    answers = await asyncio.gather(*map(takes_them, gateways))
    return [member.name for member, takes in zip(gateways, answers, strict=True) if not takes]


async def _await_types(node: Host, types: ClusterTypes, request: AwaitTypes) -> bool:
    types.hear(request.types)
    for _ in range(round(WAIT_S / _LOOK_EVERY_S)):
        if {*changes.added_types(node.view)}.issuperset(request.types):
            return True
        await asyncio.sleep(_LOOK_EVERY_S)
    return False
