"""The made-up advertisers, people and bots of `kestrel demo`."""

import math
import random
from collections.abc import Iterator
from typing import Any

from kestrel.settings import DAY_MINUTES, MINUTE_MS

VICTIM = "northwind-shoes"
BOT_PUBLISHER = "free-prizes.example"
BOT_MACHINES = 8
CAMPAIGNS = {
    VICTIM: ("winter boots", "running", "clearance", "brand", "kids", "retargeting"),
    "harbor-coffee": ("subscriptions", "cold brew", "gift cards"),
    "lumen-travel": ("city breaks", "ski week", "last minute"),
}
BUDGETED, BUDGET = "clearance", "200.00"
"""That campaign costs about twice as much in the first invoice's week."""
RATES = {
    VICTIM: {
        "currency": "USD",
        "cpc": "0.40",
        "prices": {"impression": {"of_sum": "0.001"}, "conversion": {"each": "3"}},
        "campaigns": {"retargeting": {"cpc": "0.55"}, BUDGETED: {"budgets": {"total": BUDGET}}},
    },
    "harbor-coffee": {"currency": "USD", "cpm": "1.80", "cpc": "0.25"},
    "lumen-travel": {"currency": "EUR", "tz": "Europe/Berlin", "cpm": "4.00", "cpc": "0.90"},
}
MEASURES = {
    "sums": {"impression": "price", "conversion": "revenue"},
    "views": {"audience": ["country", "device"]},
}
"""An impression's `price` is what its auction asks for a thousand."""
CLICK_RATE = 0.02
CONVERSION_RATE = 0.2
VISITS_A_MINUTE = 120
_PAIRS = [(advertiser, campaign) for advertiser, campaigns in CAMPAIGNS.items() for campaign in campaigns]
_WEIGHTS = [1 / (rank + 2) for rank in range(len(_PAIRS))]
_PUBLISHERS = ("daily-news.example", "recipes.example", "weather.example", "games.example")
_DEVICES = {
    "Mozilla/5.0 (iPhone) Safari/605.1": "phone",
    "Mozilla/5.0 (Windows NT 10.0) Chrome/140.0": "desktop",
    "Mozilla/5.0 (Android 16; Mobile) Firefox/143.0": "phone",
}
_COUNTRIES = {"US": 8, "DE": 4, "GB": 3, "FR": 2, "CA": 1, "NL": 1}

Event = dict[str, Any]


class Traffic:
    def __init__(self) -> None:
        self._random = random.Random()

    def visit(self, time: int) -> Iterator[Event]:
        """An impression, now and then its click, and after some clicks a purchase."""
        advertiser, campaign = self._random.choices(_PAIRS, _WEIGHTS)[0]
        impression = self._event("impression", advertiser, campaign, time, self._random.choice(_PUBLISHERS))
        yield impression
        if self._random.random() < CLICK_RATE:
            yield {**impression, "type": "click"}
            if self._random.random() < CONVERSION_RATE:
                yield {**impression, "type": "conversion", "revenue": f"{self._random.uniform(20, 180):.2f}"}

    def bot(self, time: int) -> Iterator[Event]:
        """A bot clicks on everything that it is shown."""
        impression = self._event("impression", VICTIM, self._random.choice(CAMPAIGNS[VICTIM][:2]), time, BOT_PUBLISHER)
        machine = self._random.randrange(BOT_MACHINES)
        impression |= {"ip": f"203.0.113.{10 + machine}", "user": f"farm{machine}"}
        yield impression
        yield {**impression, "type": "click"}

    def history(self, start: int, end: int, bot_since: int) -> Iterator[Event]:
        """Minutes with a daily rhythm. The last hours grow busier, to lead up to the live traffic."""
        for minute in range(start, end):
            daytime = 1 + 0.6 * math.sin(minute / DAY_MINUTES * math.tau)
            live = math.exp((minute - end) / 180)
            usual = live * VISITS_A_MINUTE + (1 - live) * 20 * daytime
            for _ in range(round(usual * self._random.uniform(0.85, 1.15))):
                yield from self.visit(self._within(minute))
            for _ in range(self._random.randrange(4) if minute >= bot_since else 0):
                yield from self.bot(self._within(minute))

    def _within(self, minute: int) -> int:
        return minute * MINUTE_MS + self._random.randrange(MINUTE_MS)

    def _event(self, kind: str, advertiser: str, campaign: str, time: int, publisher: str) -> Event:
        browser = self._random.choice([*_DEVICES])
        return {
            "id": self._random.randbytes(12).hex(),
            "type": kind,
            "advertiser": advertiser,
            "campaign": campaign,
            "time": time,
            "user": f"u{self._random.randrange(50_000)}",
            "ip": f"198.51.100.{self._random.randrange(256)}",
            "user_agent": browser,
            "publisher": publisher,
            "price": f"{self._random.lognormvariate(0.8, 0.5):.2f}",
            "country": self._random.choices([*_COUNTRIES], [*_COUNTRIES.values()])[0],
            "device": _DEVICES[browser],
        }
