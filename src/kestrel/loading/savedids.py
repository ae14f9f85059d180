"""Asks the cluster for the events that it has under ids which a loader would now write otherwise."""

from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import aclosing

import msgspec

from kestrel.client.asynchronous import LOG_SILENCE_S
from kestrel.client.transport import Request, Transport
from kestrel.settings import END_OF_TIME, MINUTE_MS


class Saved(msgspec.Struct, frozen=True, gc=False):
    advertiser: str
    type: str
    id: str
    time: int
    campaign: str
    user: str | None


class _Page(msgspec.Struct):
    events: list[Saved]


async def saved_ids(
    transport: Transport, patience: float, places: set[tuple[str, int]], prefix: str = ""
) -> AsyncIterator[list[Saved]]:
    """In these advertisers' minutes, the events whose ids have the prefix or, without one, spaces around them."""
    minutes = defaultdict[str, list[int]](list)
    for advertiser, minute in places:
        if 0 <= minute < END_OF_TIME:
            minutes[advertiser].append(minute * MINUTE_MS)
    if minutes:
        body = msgspec.json.encode({"minutes": minutes, "prefix": prefix})
        request = Request("POST", "/v1/saved-ids", body=body, silence=LOG_SILENCE_S)
        async with aclosing(transport.lines(request, patience)) as lines:
            async for line in lines:
                yield msgspec.json.decode(line, type=_Page).events
