"""A naive model of added types, sums and views, in exact fractions, and traffic that is full of odd values.

It shares no code with Kestrel. An event's further fields are kept as the JSON text that is sent.
"""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from fractions import Fraction
from random import Random
from typing import Any

Event = Json = dict[str, Any]
Verdict = tuple[Event, bool]
"""An event that is no duplicate, and whether it is valid."""

ADDED = ("conversion", "video_view")
KNOWN_FIELDS = ("id", "type", "advertiser", "campaign", "time", "user", "publisher")
AMOUNTS = [
    *("0", "-0", "-0.0", "7", "0.25", "301.25", "1e2", "1.5E-3", '"12.5"', '"1e3"', r'"\u0031.5"', "17179.869184"),
    *("0.0000005", "0.0000015", "0.00000050000000000000000001", "2.4999994999999999999999", "4e-7", "1e-400", "0e400"),
    *("0.0000125", "0.0000000005", "0.0000000015", "1.234567891", "999999999.999999999", "999999999.9999999995"),
    *("999999999.999999", "999999999.9999995", "1000000000", "1e9", "0.001e11", "1e400", "-1", "-0.0000001"),
    *('""', '" 1"', '"1 "', '"+1"', '".5"', '"1."', '"01"', '"1,5"', '"NaN"', '"1e"', "null", "true", "[1]", '{"a":1}'),
]
KEYS = [
    *(
        '"DE"',
        r'"\u0044E"',
        '"FR"',
        "7",
        '"7"',
        "-7",
        "1.0",
        "1e2",
        '""',
        "null",
        "false",
        '["DE"]',
        '"null"',
        '"é\\"},\\"x"',
    ),
    *(r'"a\nb\u0001"', '"=1+1"', f'"{"é" * 64}"', f'"{"é" * 64}x"', "9" * 128, "9" * 129),
]


def draw(random: Random, minute: int) -> Event:
    event = {
        "id": str(random.randrange(150)),
        "type": random.choice(["impression", "impression", "click", "click", *ADDED]),
        "advertiser": random.choice(["a", "a", "b/c"]),
        "campaign": random.choice(["c", "c", "d", "types"]),
        "time": minute * 60_000 + random.randrange(60_000),
        "user": random.choice("uv"),
        "publisher": random.choice(["p1", "p2", "p3"]),
    }
    further = {"price": AMOUNTS, "revenue": AMOUNTS, "country": KEYS, "device": KEYS[:4]}
    return event | {name: random.choice(texts) for name, texts in further.items() if random.random() < 0.9}


def as_lines(events: Iterable[Event]) -> bytes:
    def line(event: Event) -> str:
        return ",".join(f'"{k}":{json.dumps(v) if k in KNOWN_FIELDS else v}' for k, v in event.items())

    return "".join(f"{{{line(event)}}}\n" for event in events).encode()


def minute_of(event: Event) -> int:
    return event["time"] // 60_000


def amount_of(text: str, places: int = 6) -> Fraction | None:
    text = json.loads(text) if text.startswith('"') else text
    if re.fullmatch(r"-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?", text, re.ASCII) and 0 <= Fraction(text) < 10**9:
        return round(Fraction(text), places)
    return None


def key_of(event: Event, field: str) -> str | None:
    text = json.dumps(event.get(field)) if field in KNOWN_FIELDS else event.get(field, "null")
    key = json.loads(text) if text.startswith('"') else text if re.fullmatch(r"-?\d+", text) else ""
    return key if 1 <= len(key.encode()) <= 128 else None


def decimal(number: Fraction, places: int | None = None) -> str:
    """By default with the six to nine places that a sum needs."""
    if places is None:
        places = next(each for each in range(6, 10) if (number * 10**each).denominator == 1)
    whole, rest = divmod(abs(round(number * 10**places)), 10**places)
    return f"{'-' * (number < 0)}{whole}.{rest:0{places}}"


class Model:
    def __init__(self, log: list[Event], epoch_of: Callable[[int], Any], dedup_minutes: int, most_keys: int = 10_000):
        """An epoch has `sums`, `views` and `rules`, of which the blocked publishers and the click cap apply."""
        self.epoch_of, self.most_keys, self.verdicts = epoch_of, most_keys, list[Verdict]()
        seen, clicks = defaultdict(list), Counter()
        for event in log:
            minute, earlier = minute_of(event), seen[event["advertiser"], event["type"], event["id"]]
            if all(abs(minute - other) > dedup_minutes for other in earlier):
                rules = epoch_of(minute).rules
                is_valid = event.get("publisher") not in rules.block_publishers
                if is_valid and event["type"] == "click" and rules.max_clicks_per_user is not None:
                    clicks[clicker := (event["advertiser"], event["campaign"], minute, event["user"])] += 1
                    is_valid = clicks[clicker] <= rules.max_clicks_per_user
                self.verdicts.append((event, is_valid))
            earlier.append(minute)

    def select(self, start: int, end: int, **wanted: str | None) -> list[Verdict]:
        return [
            (event, is_valid)
            for event, is_valid in self.verdicts
            if start <= minute_of(event) < end and all(value in (None, event[name]) for name, value in wanted.items())
        ]

    def value(self, event: Event) -> Fraction | None:
        summed = self.epoch_of(minute_of(event)).sums.get(event["type"])
        field, places = (summed.field, 9) if hasattr(summed, "field") else (summed, 6)
        return amount_of(event.get(field, "null"), places)

    def tally(self, verdicts: list[Verdict], start: int, end: int) -> Json:
        events = Counter((event["type"], is_valid) for event, is_valid in verdicts)
        tally: Json = {"impressions": events["impression", True], "clicks": events["click", True]}
        tally |= {"invalid_impressions": events["impression", False], "invalid_clicks": events["click", False]}
        summed = {name for minute in range(start, end) for name in self.epoch_of(minute).sums}
        for name in {name for name, _ in events} & {*summed, *ADDED}:
            own = tally.setdefault("types", {})[name] = {"count": events[name, True], "invalid": events[name, False]}
            if name in summed:
                values = [self.value(event) for event, is_valid in verdicts if is_valid and event["type"] == name]
                own |= {"sum": decimal(sum(filter(None, values))), "missing": values.count(None)}
        return tally

    def by(self, field: str, verdicts: list[Verdict], start: int, end: int) -> dict[str, Json]:
        names = {event[field] for event, _ in verdicts}
        return {name: self.tally([each for each in verdicts if each[0][field] == name], start, end) for name in names}

    def window(
        self, advertiser: str, start: int, end: int, view: str = "", campaign: str | None = None, listed: Any = None
    ) -> Json:
        """As `counts_of` gives it. With `listed`, only those campaigns or keys have rows."""

        def name_of(event: Event) -> Any:
            fields = self.epoch_of(minute_of(event)).views.get(view)
            return tuple(key_of(event, field) for field in fields) if view else event["campaign"]

        keys = Counter(
            minute
            for minute, _ in {(minute_of(e), name_of(e)) for e, _ in self.select(start, end, advertiser=advertiser)}
        )
        overflowed = {minute for minute, count in keys.items() if view and count > self.most_keys}
        rows, other = defaultdict(list), []
        for verdict in self.select(start, end, advertiser=advertiser, campaign=campaign):
            name = name_of(verdict[0])
            is_shown = minute_of(verdict[0]) not in overflowed and (listed is None or name in listed)
            (rows[name] if is_shown else other).append(verdict)
        window: Json = {"rows": {name: self.tally(own, start, end) for name, own in rows.items()}}
        if view or listed is not None:
            window["other"] = self.tally(other, start, end)
        return window | {"overflow": True} if overflowed else window

    def cost(self, event: Event, rates: Json) -> Fraction:
        """Of a valid event."""
        own = rates.get("campaigns", {}).get(event["campaign"], {})
        price = (rates.get("prices", {}) | own.get("prices", {})).get(event["type"], {})
        basic = {"impression": Fraction(rates.get("cpm", 0)) / 1000, "click": Fraction(rates.get("cpc", 0))}
        of_sum = Fraction(price.get("of_sum", 0)) * (self.value(event) or 0)
        return basic.get(event["type"], 0) + Fraction(price.get("each", 0)) + of_sum


def counts_of(window: Json) -> Json:
    """An answer's window without its labels. Its `rows` are by campaign, or by key."""
    rows = {tuple(row["key"]): {k: v for k, v in row.items() if k != "key"} for row in window.get("rows", ())}
    return {"rows": window.get("campaigns", rows)} | {k: v for k, v in window.items() if k in ("other", "overflow")}
