"""Asks the cluster until it answers, for a command that waits out any outage."""

import math
from collections.abc import Awaitable, Callable
from typing import TypeVar

from kestrel.client.backoff import Backoff
from kestrel.client.delivery import Parcel
from kestrel.client.errors import UnavailableAtProxy
from kestrel.client.transport import Transport
from kestrel.errors import KestrelError, Overloaded, Unavailable

T = TypeVar("T")


class Asker:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self.obstacles: dict[object, KestrelError] = {}
        """Of the questions that wait."""

    async def ask(self, question: Callable[[], Awaitable[T]]) -> T | None:
        """None if it is refused while events are taken, as by a proxy that passes on nothing else."""
        backoff, takes_events = Backoff(math.inf), False
        try:
            while True:
                obstacle: KestrelError | None
                try:
                    return await question()
                except KestrelError as error:
                    if isinstance(error, Unavailable | Overloaded) and not isinstance(error, UnavailableAtProxy):
                        obstacle = error
                    elif takes_events:
                        return None
                    else:
                        await (probe := Parcel.of([])).attempt(self._transport, patient=True)
                        obstacle = probe.obstacle
                takes_events = obstacle is None
                if obstacle is not None:
                    self.obstacles[backoff] = obstacle
                    await self._transport.pause(obstacle, backoff)
        finally:
            self.obstacles.pop(backoff, None)
