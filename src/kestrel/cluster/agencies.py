"""The advertisers of agencies' tokens. Every node mirrors these lists, so they outlast an outage of the store."""

import asyncio
from collections.abc import Iterable, Mapping

from msgspec import Struct

from kestrel import limits
from kestrel.cluster.issued import STORE_PATIENCE_S, Issued
from kestrel.cluster.records import AGENCIES, TOKENS
from kestrel.cluster.view import ClusterView
from kestrel.errors import Invalid, Unavailable
from kestrel.http.tokens import Token, Unauthorized, check_name
from kestrel.meta import codec
from kestrel.meta.store import MAX_KEYS_IN_COMMIT, MetaStore
from kestrel.topics import topic

Clients = tuple[str, ...]

DUTY = "deleting the lists of agencies whose tokens have ended"
EVERY_S = 2.0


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


class Sweeper:
    """One leadership's, in the first partition. A node of level 7 would take a deleted list for a damaged one."""

    def __init__(self) -> None:
        self._tokens: dict[str, Token | None] = {}
        """By id. None for a token that a restore brought, which has no record here."""

    async def work(self, view: ClusterView, log_time: int) -> bool:
        """Log time follows no clock that it doubts, so a wrong clock deletes no list whose token is still valid."""
        if view.level < 8:
            return False
        stored = (key for key, item in view.items.items() if item.value and key.startswith(AGENCIES))
        ids = [key.removeprefix(AGENCIES) for key in stored]
        self._tokens = {each: self._tokens[each] for each in ids if each in self._tokens}
        unread = [each for each in ids if each not in self._tokens]
        for token_id in unread[:MAX_KEYS_IN_COMMIT]:
            item = await view.meta.get(TOKENS + token_id)
            self._tokens[token_id] = item and codec.decode(item.value, Issued, item.key).token

        def has_ended(token_id: str, token: Token | None) -> bool:
            if token is None:
                return token_id in view.revoked
            return token.is_among(view.revoked) or token.has_expired(log_time) or token.secret in view.cluster.retired

        if ended := [AGENCIES + each for each, token in self._tokens.items() if has_ended(each, token)]:
            await view.commit({}, dict.fromkeys(ended[:MAX_KEYS_IN_COMMIT], b""))
        return bool(ended or unread)
