"""Which gateways the cluster has. No node watches them all, so the list is read when a page asks for it."""

import asyncio
import contextlib
import random
import time

from kestrel.cluster.config import Role
from kestrel.cluster.records import MEMBERS, Member
from kestrel.cluster.view import ClusterView
from kestrel.errors import KestrelError
from kestrel.meta import codec

FALLBACKS = 32
"""Each is named in a page's Content-Security-Policy, and proxies limit the size of a header."""
_TRUSTED_S = 30.0
_WAIT_S = 0.1
"""How long a page waits for a newer list. A slower reading goes on, and serves the next page."""
_FIRST_WAIT_S = 1.0
"""With no list at all, a page could not leave this gateway, so it waits longer."""


class Gateways:
    def __init__(self, view: ClusterView) -> None:
        self._view = view
        self._listed: dict[str, Member] = {}
        self._began = 0.0
        self._reading: asyncio.Task[None] | None = None

    async def members(self) -> list[Member]:
        """Dead ones too. While the metadata store is down, those that this node has heard of."""
        if self._reading is None or time.monotonic() >= self._began + _TRUSTED_S:
            self._began, self._reading = time.monotonic(), asyncio.create_task(self._read())
        if (left_s := self._began + (_WAIT_S if self._listed else _FIRST_WAIT_S) - time.monotonic()) > 0:
            await asyncio.wait([self._reading], timeout=left_s)
        view = self._view
        known = self._listed | view.directory.watched | {view.me.name: view.me}
        return [member for member in known.values() if Role.GATEWAY in member.roles]

    async def fallbacks(self, host: str) -> list[str]:
        """The other gateways, for a browser that reached this one as `host`.

        A browser that came by another name is behind a proxy or a tunnel. On its network the gateways' own addresses
        may be anybody's, so it must not send its token there.
        """
        own = self._view.me.url
        if host.lower().replace("localhost:", "127.0.0.1:", 1) != own.partition("://")[2].lower():
            return []
        others = [member.url for member in await self.members() if member.url != own and not member.draining]
        return random.sample(others, min(len(others), FALLBACKS))

    async def _read(self) -> None:
        with contextlib.suppress(KestrelError, TimeoutError):
            items = await asyncio.wait_for(self._view.meta.list(MEMBERS), _TRUSTED_S)
            members = (codec.decode(item.value, Member, item.key) for item in items)
            self._listed = {member.name: member for member in members}
