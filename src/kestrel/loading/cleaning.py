"""Keeps a consumer's cleaning of names and ids from parting its events from those that came by another route."""

import asyncio
import math
import time
from collections.abc import Callable

from kestrel.client.errors import Denied, may_pass
from kestrel.client.transport import Transport
from kestrel.loading.asking import Asker
from kestrel.loading.knownnames import KnownNames
from kestrel.loading.respellings import Respellings
from kestrel.loading.rows import Events
from kestrel.loading.shipped import ShippedIds

_KEPT_FOR = 10
"""What a search has found is used for so many times as long as it took. Then the log is searched again."""


class CleaningGuard:
    def __init__(self, transport: Transport, respelled: Respellings, asker: Asker) -> None:
        self._transport, self._respelled, self._asker = transport, respelled, asker
        self._names = KnownNames(transport, 0)
        self._shipped, self._shipped_until = ShippedIds(transport, 0), -math.inf

    async def convert(self, convert: Callable[[], Events]) -> Events:
        """Rejects the events whose names the cluster knows as written, and restores the ids that it has so.

        If the token may not search for those, it rejects the events whose ids are padded.
        """
        events = await asyncio.to_thread(convert)
        if names := self._respelled.seen - self._names.asked:
            await self._asker.ask(lambda: self._names.ask(names))
            self._names.asked |= names
            if self._names.known != self._respelled.refused:
                self._respelled.refused = frozenset(self._names.known)
                events = await asyncio.to_thread(convert)
        self._respelled.seen.clear()
        if events.padded and not self._respelled.refuses_padding:
            restored = await self._asker.ask(lambda: self._restored(events)) or events
            return await asyncio.to_thread(convert) if self._respelled.refuses_padding else restored
        return events

    async def _restored(self, events: Events) -> Events:
        began = time.monotonic()
        if is_new := began >= self._shipped_until:
            self._shipped = ShippedIds(self._transport, 0)
        try:
            events = await self._shipped.restored(events)
        except Denied as error:
            if may_pass(error):
                raise
            self._respelled.refuses_padding = True
        if is_new:
            self._shipped_until = began + _KEPT_FOR * (time.monotonic() - began)
        return events
