"""The advertisers of agencies' tokens. Every node mirrors these lists, so they outlast an outage of the store."""

import asyncio
from collections.abc import Iterable, Mapping

from msgspec import Struct

from kestrel import limits
from kestrel.cluster.issued import STORE_PATIENCE_S
from kestrel.cluster.records import AGENCIES
from kestrel.cluster.view import ClusterView
from kestrel.errors import Invalid, Unavailable
from kestrel.http.tokens import Unauthorized, check_name
from kestrel.meta import codec
from kestrel.meta.store import MetaStore
from kestrel.topics import topic

Clients = tuple[str, ...]


class _Record(Struct, frozen=True):
    advertisers: Clients


@topic(0x4E1B7A93)
class AskClients(Struct, frozen=True):
    """A serving process asks its node. The reply is `find`'s."""

    token: str


def checked(advertisers: Iterable[str]) -> Clients:
    clients = tuple(sorted({check_name(name, "each advertiser") for name in advertisers}))
    if not 1 <= len(clients) <= limits.AGENCY_ADVERTISERS:
        raise Invalid(f"an agency's token needs 1 to {limits.AGENCY_ADVERTISERS:,} advertisers, not {len(clients):,}")
    return clients


async def store(view: ClusterView, token_id: str, clients: Clients) -> None:
    try:
        async with asyncio.timeout(STORE_PATIENCE_S):
            await view.commit({}, {AGENCIES + token_id: codec.encode(_Record(clients))})
    except TimeoutError:
        raise Unavailable("the metadata store did not take the agency's advertisers in time; try again") from None


def known(view: ClusterView, token_id: str) -> Clients:
    """Empty unless this node has seen the list."""
    item = view.items.get(AGENCIES + token_id)
    return codec.decode(item.value, _Record, item.key).advertisers if item and item.value else ()


async def find(view: ClusterView, token_id: str) -> Clients:
    """Empty if the cluster has no such list. The token may have been issued a moment ago, by another gateway."""
    if not known(view, token_id):
        try:
            async with asyncio.timeout(STORE_PATIENCE_S):
                await view.fetch(AGENCIES + token_id)
        except TimeoutError:
            raise Unavailable("this gateway can't read the token's advertisers just now; try another") from None
    return known(view, token_id)


def required(clients: Clients) -> Clients:
    if not clients:
        raise Unauthorized("this cluster has no list of this agency's advertisers; ask an admin for a new token")
    return clients


async def read_all(meta: MetaStore) -> dict[str, Clients]:
    """By the ids of their tokens."""
    return {
        item.key.removeprefix(AGENCIES): codec.decode(item.value, _Record, item.key).advertisers
        for item in await meta.list(AGENCIES)
    }


async def inherit(view: ClusterView, lists: Mapping[str, Clients]) -> None:
    """From a backup."""
    for token_id, clients in lists.items():
        if not known(view, token_id):
            await store(view, token_id, checked(clients))
