"""Tells exactly when one event shows on a stream.

A count can't say which events it holds. So a *probe* is an ordinary event in an ordinary request, moved to a campaign
in which no other event is on its way: when that campaign's count rises, the probe has appeared. A probe never waits
for an earlier one. While one campaign is taken the next is used, so a stall is sampled as densely as any other time.
"""

from dataclasses import dataclass

from kestrel.bench.api import Window, decode_campaigns
from kestrel.bench.events import campaign_name, tag_of
from kestrel.bench.measures import Measures
from kestrel.bench.plan import CLOCKS_APART_S, Plan
from kestrel.times import format_minute


@dataclass(slots=True)
class Probe:
    board: "ProbeBoard"
    campaign: int
    name: str
    window: str
    count: int
    """What the campaign counts in `window` with this probe."""
    due: float
    is_pooled: bool = True
    """False for the largest advertiser's further probes, which count only in its own figures."""
    saved_at: float | None = None


class ProbeBoard:
    """The probes of one stream."""

    def __init__(self, plan: Plan, stream: int, measures: Measures) -> None:
        advertisers, campaigns = plan.load.shape.advertisers, plan.load.shape.campaigns
        self.advertiser = stream % advertisers
        # Probe campaigns lie above the ordinary ones, and differ between the streams of one advertiser.
        streams_each = -(-plan.load.streams // advertisers)
        self._first = self.advertiser + advertisers * (-(-campaigns // advertisers) + stream // advertisers)
        self._stride = advertisers * streams_each
        self._plan, self._measures, self._tag = plan, measures, tag_of(plan.seed)
        self._group = plan.group_of(self.advertiser)
        self._latest: dict[int, tuple[str, int]] = {}
        self.waiting: dict[int, Probe] = {}

    def launch(self, due: float) -> Probe:
        """The event's time must lie in the minute of `due`, and `due` must never fall."""
        campaign = self._first
        while campaign in self.waiting:
            campaign += self._stride
        window = format_minute(int(due) // 60)
        latest_window, count = self._latest.get(campaign, (window, 0))
        count = count + 1 if latest_window == window else 1
        self._latest[campaign] = window, count
        probe = self.waiting[campaign] = Probe(self, campaign, campaign_name(campaign, self._tag), window, count, due)
        return probe

    def abandon(self, probe: Probe) -> None:
        """Given up unwritten, the probe frees its campaign and counts as not having appeared by the deadline."""
        self._latest[probe.campaign] = probe.window, probe.count - 1
        self._miss(probe)

    def see(self, windows: list[Window], as_of: float, now: float) -> None:
        for window in windows:
            probes = [probe for probe in self.waiting.values() if probe.window == window.start]
            campaigns = decode_campaigns(window.campaigns) if probes else {}
            for probe in probes:
                counts = campaigns.get(probe.name)
                shown = counts.impressions + counts.invalid_impressions if counts else 0
                if shown > probe.count:
                    self._measures.fail(
                        f"{probe.name} showed {shown} events in {probe.window}; {probe.count} were sent"
                    )
                if shown >= probe.count:
                    self._record(probe, now)
        for probe in self.waiting.values():
            if probe.saved_at and probe.saved_at < as_of - CLOCKS_APART_S:
                self._measures.fail(f"a stream lacked an event of {probe.name} that was saved before its as_of")

    def finish(self) -> None:
        for probe in list(self.waiting.values()):
            self._miss(probe)

    def _miss(self, probe: Probe) -> None:
        self._measures.add("probes_missing", probe.is_pooled and self._plan.measures(probe.due))
        self._record(probe, self._plan.deadline)

    def _record(self, probe: Probe, now: float) -> None:
        self.waiting.pop(probe.campaign, None)
        if not self._plan.measures(probe.due):
            return
        second = int(probe.due - self._plan.start)
        pooled = (self._plan.series("freshness", probe.due), f"fresh_by_second@{second}") if probe.is_pooled else ()
        for name in f"fresh_{self._group}@{second}", *pooled:
            self._measures.histogram(name).add(now - probe.due)
