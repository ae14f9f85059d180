"""What a run does, and when. Moments are Unix times in seconds, so that machines with synchronised clocks agree."""

import asyncio
import math
import time
from typing import Literal

from msgspec import Struct

from kestrel.bench.events import Shape, advertiser_name, tag_of
from kestrel.bench.ledger import Span
from kestrel.names import partition_of

STANDARD_RATE = 400_000
STANDARD_SENDERS = 3000
REQUESTS_PER_SENDER = 4
STANDARD_STREAMS = 2000
STREAMS_PER_EXTRA_SCALE = 5000
STANDARD_QUERIES = 100
BUSY_DASHBOARDS = 12_000
LARGE_CAMPAIGNS = 100_000
POLLING_ADVERTISERS = 100
HISTORY_CLIENTS = 64

Polling = Literal["spread", "skewed", "in-step", "hour"]
Flood = Literal["none", "polls", "large", "history", "oversized", "audits", "invalid"]
Fault = Literal["delay", "loss", "disk", "cpu", "freeze", "zone"]
Group = Literal["largest", "neighbours", "other_partitions"]

CLOCKS_APART_S = 0.5
"""What the checks of time allow for the network, and for the clocks of other machines."""
GATHER_S = 0.25
"""An ad server gathers events for this long, so an event's time lies up to this far before its request."""


class Load(Struct, frozen=True):
    """The load of all shards together. Rates are per second, and durations in seconds."""

    shape: Shape
    rate: float
    requests: float
    senders: int
    streams: int
    queries: float
    resent: float = 0.01
    late: float = 0.01
    too_late: float = 0.0001
    too_late_by: float = 120.0
    give_up: float = 20.0
    lateness: float = 10.0
    ahead: float = 5.0
    warm_up: float = 10.0
    duration: float = 90.0
    settle: float = 120.0
    dashboards: int = 0
    polls: float = 0.0
    polling: Polling = "spread"
    revalidate: bool = False
    large_campaigns: int = 0
    floods: tuple[Flood, ...] = ()
    flood_clients: int = 0
    """In place of each flood's own number."""
    faults: tuple[Fault, ...] = ()
    step: float = 0.0
    """From `step_at` on, as many further senders send this many events, all on one campaign of advertiser 0."""
    step_at: float = 0.0

    @property
    def polled_minutes(self) -> int:
        return 60 if self.polling == "hour" else 5

    @property
    def turn(self) -> float:
        """How long each flood lasts."""
        return self.duration / max(1, len(self.floods))

    @property
    def reach(self) -> float:
        """The oldest that an event can be when it is first due."""
        return GATHER_S + self.lateness + 60 + self.too_late_by

    def fault_span(self, index: int) -> tuple[float, float]:
        """The faults share the measured time. Of a share of 40 s, each takes 25 s and leaves 10 s for recovery."""
        share = self.duration / len(self.faults)
        return (index + 1 / 8) * share, (index + 6 / 8) * share

    def processes_needed(self, shards: int) -> int:
        """Enough that each is under half busy, since a busy generator adds its own delay to every latency."""
        return math.ceil(((self.rate + self.step) / 400_000 + self.requests / 6000 + self.streams / 1000) / shards)


class Access(Struct, frozen=True):
    gateways: tuple[str, ...]
    token: str


class Lane(Struct, frozen=True):
    """One generator process among those of all shards."""

    number: int
    total: int

    def share(self, amount: int) -> range:
        return range(self.number, amount, self.total)


class Plan(Struct, frozen=True):
    load: Load
    seed: int
    start: float
    """When the measured time begins. The load begins `warm_up` earlier."""
    partitions: int = 0
    """The cluster's, if the load has a step."""

    @property
    def begin(self) -> float:
        return self.start - self.load.warm_up

    @property
    def end(self) -> float:
        return self.start + self.load.duration

    @property
    def deadline(self) -> float:
        """Whatever has not happened by now is reported as not having happened."""
        return self.end + self.load.settle

    @property
    def interval(self) -> float:
        return max(10.0, self.load.duration / 30)

    @property
    def span(self) -> Span:
        return Span(tag_of(self.seed), int(self.begin - self.load.reach) // 60, int(self.end) // 60 + 1)

    def measures(self, moment: float) -> bool:
        return 0 <= moment - self.start < self.load.duration

    def series(self, name: str, moment: float) -> str:
        return f"{name}@{int((moment - self.start) / self.interval)}"

    def flooded(self, moment: float) -> range:
        """The ordinary advertisers in whose name a flood reads at that measured moment."""
        load, advertisers = self.load, self.load.shape.advertisers
        ranges = {
            "polls": range(advertisers - POLLING_ADVERTISERS, advertisers),
            "history": range(load.flood_clients or HISTORY_CLIENTS),
            "oversized": range(advertisers - 1, advertisers),
        }
        return ranges.get(load.floods[int((moment - self.start) / load.turn)], range(0))

    def group_of(self, advertiser: int) -> Group:
        """Advertiser 0 is the largest, unless a whale moves."""
        if advertiser == 0:
            return "largest"
        homes = {partition_of(advertiser_name(each), self.partitions or 1) for each in (0, advertiser)}
        return "neighbours" if len(homes) == 1 else "other_partitions"

    def closing(self, minute: int) -> float:
        return (minute + 1) * 60 + self.load.lateness


async def sleep_until(moment: float) -> None:
    """Timers have a resolution of a millisecond, and may fire early. Nothing may be sent before it is due."""
    while (remaining := moment - time.time()) > 0:
        await asyncio.sleep(max(remaining, 0.001))
