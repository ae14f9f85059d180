"""Asks the cluster for the events that it has under ids which a loader would now write otherwise."""

from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import aclosing

import msgspec

from kestrel.client.asynchronous import LOG_SILENCE_S
from kestrel.client.backoff import Backoff
from kestrel.client.transport import Request, Transport
from kestrel.errors import Overloaded, Unavailable
from kestrel.settings import END_OF_TIME, MINUTE_MS

PLACES_IN_QUESTION = 50_000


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
    """In these advertisers' minutes, the events whose ids have the prefix or, without one, spaces around them.

    A question whose answer breaks off is asked again, so an event may come twice.
    """
    possible = sorted(each for each in places if 0 <= each[1] < END_OF_TIME)
    for first in range(0, len(possible), PLACES_IN_QUESTION):
        minutes = defaultdict[str, list[int]](list)
        for advertiser, minute in possible[first : first + PLACES_IN_QUESTION]:
            minutes[advertiser].append(minute * MINUTE_MS)
        body = msgspec.json.encode({"minutes": minutes, "prefix": prefix})
        request = Request("POST", "/v1/saved-ids", body=body, silence=LOG_SILENCE_S)
        backoff = Backoff(patience)
        while True:
            try:
                async with aclosing(transport.lines(request)) as lines:
                    async for line in lines:
                        yield msgspec.json.decode(line, type=_Page).events
                break
            except (Unavailable, Overloaded) as error:
                if not await transport.pause(error, backoff):
                    raise
