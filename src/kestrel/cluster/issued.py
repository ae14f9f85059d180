"""The metadata store's list of issued tokens, and the authors of changes, whose names come from it."""

import asyncio
from collections.abc import AsyncIterator
from itertools import islice
from typing import Literal

from msgspec import Struct

from kestrel.cluster.records import TOKENS
from kestrel.cluster.view import ClusterView
from kestrel.errors import Unavailable
from kestrel.http.messages import Request
from kestrel.http.tokens import Author, Kind, Token, Unauthorized
from kestrel.meta import codec
from kestrel.meta.store import MetaStore

TOKENS_IN_TURN = 500
STORE_PATIENCE_S = 2.0
"""Nothing waits longer than this for the list of tokens."""
_IN_ONE_COMMIT = 100
"""etcd takes 128 operations in a transaction."""
_REMEMBERED = 1024

_authors: dict[str, Author] = {}
"""A token's name never changes, and a billing run makes thousands of changes with one token."""


class Issued(Struct, frozen=True, gc=False):
    token: Token
    name: str
    at: int
    by: str
    format: Literal[1, 2] = 2
    """2 adds `Token.between`."""
    cut_short: bool = False
    """It expires with its issuer, sooner than was asked for."""
    issuer_made: int = 0
    """See `Token.made`."""


class Register:
    """Tokens that are issued together share a commit, since each commit is a sync and wakes every node."""

    def __init__(self, view: ClusterView) -> None:
        self._view, self._turn = view, asyncio.Lock()
        self._unwritten: dict[str, tuple[Token, bytes]] = {}
        """By key: the issuer, and the record."""

    async def add(self, record: Issued, issuer: Token) -> None:
        """Raises unless the store has taken it at a time when it held no revocation of the issuer.

        So a gateway that has missed a revocation issues nothing, and a revocation's answer lists all that came before.
        """
        self._unwritten[key := TOKENS + record.token.id] = issuer, codec.encode(record)
        try:
            async with asyncio.timeout(STORE_PATIENCE_S), self._turn:
                while key in self._unwritten:  # It is the oldest, since the lock is fair.
                    if issuer.is_among(self._view.revoked):
                        raise Unauthorized(f"token {issuer.id} was revoked; ask an admin for a new one")
                    await self._write_oldest()
        except (Unavailable, TimeoutError) as error:
            raise Unavailable(
                f"no token was issued, since the metadata store could not record it ({str(error) or 'timed out'}); "
                "try again, or make an admin token from the secret with `kestrel cluster admin-token`"
            ) from error
        finally:
            self._unwritten.pop(key, None)

    async def _write_oldest(self) -> None:
        oldest, revoked = islice(self._unwritten.items(), _IN_ONE_COMMIT), self._view.revoked
        records = {key: record for key, (issuer, record) in oldest if not issuer.is_among(revoked)}
        if await self._view.commit_unless_revoked_since(records):
            for key in records:
                self._unwritten.pop(key, None)


def issued(view: ClusterView) -> AsyncIterator[Issued]:
    return issued_in(view.meta)


async def issued_in(store: MetaStore) -> AsyncIterator[Issued]:
    """There may be one for each advertiser, so they are read by the first digit of their ids, with pauses."""
    for digit in "0123456789abcdef":
        for number, item in enumerate(await store.list(TOKENS + digit), 1):
            yield codec.decode(item.value, Issued, item.key)
            if number % TOKENS_IN_TURN == 0:
                await asyncio.sleep(0)


async def author_of(view: ClusterView, request: Request) -> Author | None:
    """The request's token, to be stored with the change that it makes."""
    if request.token is None:
        return None
    if (author := _authors.get(token_id := request.token.id)) is None:
        try:
            async with asyncio.timeout(STORE_PATIENCE_S):
                item = await view.meta.get(TOKENS + token_id)
        except (Unavailable, TimeoutError):
            return Author(token_id)
        if len(_authors) >= _REMEMBERED:
            _authors.clear()
        author = _authors[token_id] = Author(token_id, codec.decode(item.value, Issued, item.key).name if item else "")
    return author


def sees_authors(request: Request) -> bool:
    return request.token is not None and request.token.kind == Kind.ADMIN
