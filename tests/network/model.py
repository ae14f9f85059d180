"""A small network's history, and what the plain definition says of it."""

import random
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from decimal import Decimal
from typing import Any

from kestrel.counting.reference import key_of
from kestrel.times import format_minute
from tests.breakdown.test_on_a_cluster import activate
from tests.cluster import Cluster, event
from tests.serving.reading import MINUTE, ok, save, this_minute

Json = dict[str, Any]
ADVERTISERS = [f"a{number}" for number in range(11)] + ['=é,"']
OWN = "advertiser", "campaign", "publisher", "server", "ip", "user", "user_agent", "type", "id", "time"
NOTHING = {"impressions": 0, "clicks": 0, "invalid_impressions": 0, "invalid_clicks": 0}
EPOCH = {
    "rules": {"block_publishers": ["bad"], "block_servers": ["rogue"]},
    "sums": {"impression": "price", "conversion": "price"},
    "views": {"geo": ["country", "device", "campaign"]},
}


def made_up(rng: random.Random, name: str, time: int) -> Json:
    advertiser = rng.choices(ADVERTISERS, range(len(ADVERTISERS), 0, -1))[0]
    return event(name, advertiser, rng.choice(["c1", "c2"]), time=time) | {
        "type": rng.choice(["impression"] * 4 + ["click", "conversion"]),
        "publisher": rng.choice(["p1", "p2", "bad", None]),
        "server": rng.choice(["s1"] * 5 + ["rogue"]),
        "user": rng.choice([None, *(f"u{number}" for number in range(60))]),
        "country": rng.choice(["DE", "DE", "FR", "a:b", 49, "", None, "x" * 129, 1.5, True]),
        "device": rng.choice(["tv", "phone"]),
        "price": rng.choice(["0.25", "1.5", None]),
        "clicks": rng.choice(["few", "many"]),
        "rule": rng.choice(["mine", None]),
        "email": "someone@example.org",
    }


def rule_of(each: Json) -> str | None:
    return "block_publishers" if each["publisher"] == "bad" else "block_servers" if each["server"] == "rogue" else None


def value_of(each: Json, name: str) -> str | None:
    if name == "rule":
        return rule_of(each)
    value = each.get(name := name.removeprefix("field."))
    return key_of(str(value) if type(value) is int else value) if name not in OWN or value is None else str(value)


def tally(events: Sequence[Json]) -> Json:
    found: Json = {}
    for name in "impression", "click", "conversion":
        own = [each for each in events if each["type"] == name]
        valid = [each for each in own if not rule_of(each)]
        if name != "conversion":
            found[f"{name}s"], found[f"invalid_{name}s"] = len(valid), len(own) - len(valid)
        if own and name != "click":
            prices = [Decimal(each["price"]) for each in valid if each["price"]]
            figures = {"sum": f"{sum(prices, Decimal()):.6f}", "missing": len(valid) - len(prices)}
            found.setdefault("types", {})[name] = {"count": len(valid), "invalid": len(own) - len(valid), **figures}
    return found


def grouped(events: Iterable[Json], key: Callable[[Json], Any]) -> dict[Any, list[Json]]:
    groups = defaultdict(list)
    for each in events:
        groups[key(each)].append(each)
    return groups


def ranked(events: Iterable[Json], by: Sequence[str]) -> list[tuple[tuple[str | None, ...], list[Json]]]:
    groups = grouped(events, lambda each: tuple(value_of(each, name) for name in by))
    return sorted(groups.items(), key=lambda item: (-len(item[1]), [(value or "").encode() for value in item[0]]))


def matching(events: Iterable[Json], where: Sequence[str]) -> list[Json]:
    wanted = grouped((text.partition(":") for text in where), lambda parts: parts[0])
    values = {name: {value or None for _, _, value in own} for name, own in wanted.items()}
    return [each for each in events if all(value_of(each, name) in own for name, own in values.items())]


def within(events: Iterable[Json], window: Json) -> list[Json]:
    return [each for each in events if window["start"] <= format_minute(each["time"] // MINUTE) < window["end"]]


def users_in(events: Iterable[Json]) -> int:
    return len({each["user"] for each in events if each["type"] == "impression" and not rule_of(each)} - {None})


class History:
    """Two hours that are exact, and open minutes. All have sums, a view and an added type."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.rng, self.now = cluster, random.Random(1), this_minute()
        self.past = {"from": self.now - 180 * MINUTE, "to": self.now - 60 * MINUTE}
        self.range = {"from": self.past["from"], "to": self.now + MINUTE}
        ok(cluster.post("/v1/settings", {"add_types": ["conversion"]}))
        activate(cluster, EPOCH | {"replay_from": self.past["from"], "new_fields": True})
        self.events: list[Json] = []
        self.add(2500, self.past["from"], self.past["to"])
        self.add(500, self.now - 5 * MINUTE, self.now)

    def add(self, count: int, start: int, end: int) -> None:
        first = len(self.events)
        new = [made_up(self.rng, f"e{first + number}", self.rng.randrange(start, end)) for number in range(count)]
        save(self.cluster, new + new[:10])
        self.events += new
