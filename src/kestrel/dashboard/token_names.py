"""The names of the tokens that sent rejected events. A sample has only the id, since a token doesn't carry its name."""

import asyncio
import contextlib
from collections.abc import Set

from kestrel.cluster.issued import Issued
from kestrel.cluster.records import TOKENS
from kestrel.cluster.view import ClusterView
from kestrel.errors import KestrelError
from kestrel.meta import codec

_WAIT_S = 1.0


class TokenNames:
    def __init__(self, view: ClusterView) -> None:
        self._view = view
        self._names: dict[str, str] = {}
        """Of the ids that were last asked for. A name never changes."""

    async def among(self, ids: Set[str]) -> dict[str, str]:
        """By id, those that have a name and that the metadata store gives in time."""
        names = self._names = {token: name for token, name in self._names.items() if token in ids}
        with contextlib.suppress(KestrelError, TimeoutError):
            async with asyncio.timeout(_WAIT_S):
                for token in ids - names.keys():
                    item = await self._view.meta.get(TOKENS + token)
                    names[token] = codec.decode(item.value, Issued, item.key).name if item else ""
        return {token: name for token, name in names.items() if name}
