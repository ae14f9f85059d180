"""The workload. An event is an advertiser, a key, a time and one of a few thousand profiles."""

import hashlib
import itertools
import json
import random
from collections.abc import Iterable
from datetime import datetime, timedelta, timezone

from msgspec import Struct, structs

from .record import DAY, MINUTE, Record, Settings

CAMPAIGNS = ["c1", "c2", "spring sale", "überall"]
AGENTS = ["Mozilla/5.0 (X11; Linux x86_64)", "Mozilla/5.0 (iPhone)", "GoodBOT/2.1", "curl/8.5", "Safari/17", None]
PLACEHOLDERS = ["00000000-0000-0000-0000-000000000000", "null", "undefined"]
FLAWS = [
    '{"id":"x","type":"view","advertiser":"%(a)s","campaign":"c1","time":%(t)d,"n":%(n)d}',
    '{"type":"click","advertiser":"%(a)s","campaign":"c1","time":%(t)d,"n":%(n)d}',
    '{"id":"x","type":"click","advertiser":"%(a)s","campaign":"","time":%(t)d,"n":%(n)d}',
    '{"id":"x","type":"click","advertiser":"%(a)s","campaign":"c1","time":%(seconds)d,"n":%(n)d}',
    '{"id":"x","type":"click","advertiser":"%(a)s","campaign":"c1","time":%(future)d,"n":%(n)d}',
    '{"id":"x","type":"click","advertiser":"%(a)s","campaign":"c1","time":%(expired)d,"n":%(n)d}',
    '{"id":"' + "x" * 129 + '","type":"click","advertiser":"%(a)s","campaign":"c1","time":%(t)d,"n":%(n)d}',
]
_ZONE = timezone(timedelta(hours=5, minutes=30))


class Profile(Struct, frozen=True):
    type: str
    campaign: str
    user: str | None
    ip: str | None
    user_agent: str | None
    publisher: str | None
    server: str | None


def _profiles() -> list[Profile]:
    draw = random.Random(0)
    return [
        Profile(
            "click" if draw.random() < 0.2 else "impression",
            draw.choice(CAMPAIGNS),
            draw.choice([None, *(f"u{each}" for each in range(30))]),
            draw.choice([None, "unknown", f"203.0.113.{n % 256}", f"198.51.100.{n % 256}", f"2001:db8::{n:x}"]),
            draw.choice(AGENTS),
            draw.choice([None, *(f"p{each}" for each in range(10))]),
            f"s{draw.randrange(20)}",
        )
        for n in range(4096)
    ]


def _as_logged(profiles: list[Profile]) -> list[Profile]:
    """Some addresses as proxies write them, and some users that are placeholders or only look so."""
    draw = random.Random(1)
    for n, each in enumerate(profiles):
        if draw.random() < 0.3:
            v4, v6 = f"{draw.choice(['203.0.113', '198.51.100'])}.{n % 256}", f"2001:db8::{n:x}"
            forms = [f"{v4}:443", f" {v4} ", f"[{v6}]", f"[{v6}]:8080", f"::ffff:{v4}", f"[::ffff:{v4}]:80"]
            forms += [f"10.0.0.1, {v4}", f"{v6},10.0.0.1", f"unknown, {v4}:1, 10.0.0.2", f"0{v4}", f"{v4}.7"]
            each = structs.replace(each, ip=draw.choice(forms))
        if draw.random() < 0.15:
            each = structs.replace(each, user=draw.choice([*PLACEHOLDERS, "nullah", PLACEHOLDERS[0][:-1] + "1"]))
        profiles[n] = each
    return profiles


PROFILES = _as_logged(_profiles())
POISONS = range(len(PROFILES), len(PROFILES) + 3)
"""The profiles on which the custom rule in `trap.py` fails. Only a fault sends them."""
PROFILES += [Profile("click", "c1", None, None, agent, None, None) for agent in ("a" * 64 + "!", "crash", "swell")]
_TEXTS = [json.dumps(structs.asdict(each), ensure_ascii=False, separators=(",", ":"))[1:] for each in PROFILES]


def event_id(key: int) -> str:
    return f"e{key}" if key % 4 == 0 else f"{key:08x}-5a17-4c0d-8e11-00000000beef"


def bulk(record: Record, serial: int) -> str | None:
    """The text of a large unknown field, if that event has one."""
    if not record.bulky or serial % 23:
        return None
    return hashlib.shake_128(b"%d" % serial).hexdigest(serial % 6007)


def plan_spans(settings: Settings, began: float, ended: float) -> list[tuple[int, int]]:
    """A few minutes around two past midnights, if retention allows, and the run itself with its recent past."""
    midnights = [int(began) // DAY * DAY - days * DAY for days in (40, 3) if (days + 2) * DAY < settings.retention_ms]
    first = int(began - settings.lateness_ms) // MINUTE * MINUTE - 6 * MINUTE
    return [*((each - 3 * MINUTE, each + 3 * MINUTE) for each in midnights), (first, -int(-ended // MINUTE) * MINUTE)]


def random_rules(draw: random.Random) -> dict[str, object]:
    rules = {
        "block_publishers": [f"p{each}" for each in draw.sample(range(10), 2)],
        "block_servers": [f"s{draw.randrange(20)}"],
        "block_ips": draw.sample(["203.0.113.0/25", "198.51.100.7", "2001:db8::/118", "::ffff:198.51.100.64/122"], 2),
        "block_user_agents": [draw.choice(["bot", "CURL"])],
        "max_clicks_per_user": draw.choice([1, 2, 5]),
    }
    return dict(draw.sample(sorted(rules.items()), draw.randint(2, 5)))


class Workload:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._draw = random.Random(f"events {record.seed}")
        self._weights = list(itertools.accumulate(1 / (rank + 2) for rank in range(len(record.advertisers))))

    def add(self, advertiser: int, time: int, key: int | None = None) -> int:
        events = self._record.events
        serial = len(events.key)
        events.advertiser.append(advertiser)
        events.key.append(serial if key is None else key)
        events.profile.append(self._draw.getrandbits(12))
        events.time.append(time)
        return serial

    def batch(self, size: int, moment: int) -> list[int]:
        """Mostly new events; the rest are delayed, old, early, repeated, stamped again or invalid."""
        serials = []
        for advertiser in self._draw.choices(range(len(self._weights)), cum_weights=self._weights, k=size):
            if self._draw.random() < 0.92 or not self._record.events.key:
                serials.append(self.add(advertiser, self._within_run(moment)))
            else:
                serials.append(self._unusual(advertiser, moment))
        return serials

    def _within_run(self, time: int) -> int:
        start, end = self._record.spans[-1]
        return time if start <= time < end else max(start, min(time, end - 1))

    def _unusual(self, advertiser: int, moment: int) -> int:
        draw, record, events = self._draw, self._record, self._record.events
        kind = draw.random()
        if kind < 0.25:
            closing = moment - record.settings.lateness_ms
            return self.add(advertiser, self._within_run(closing + draw.randint(-1500, 1500)))
        if kind < 0.40:
            start, end = draw.choice(record.spans)
            return self.add(advertiser, draw.randrange(start, min(end, moment)))
        if kind < 0.45:
            return self.add(advertiser, self._within_run(moment + draw.randint(0, record.settings.ahead_ms // 2)))
        count = len(events.key)
        twin = count - 1 - draw.randrange(min(count, draw.choice([50, 5000, count])))
        if kind < 0.70:
            return twin
        if kind < 0.97:
            reach = record.settings.dedup_window_ms + 2 * MINUTE
            start, end = next(span for span in record.spans if events.time[twin] < span[1])
            time = events.time[twin] + draw.choice([0, draw.randint(-2000, 2000), draw.randint(-reach, reach)])
            owner = events.advertiser[twin] if kind < 0.95 else advertiser
            return self.add(owner, max(start, min(time, end - 1, moment)), events.key[twin])
        serial = self.add(advertiser, self._within_run(moment))
        events.flaws[serial] = draw.randrange(len(FLAWS))
        return serial

    def lines(self, serials: Iterable[int]) -> list[str]:
        names, events = self._record.advertisers, self._record.events
        lines = []
        for n in serials:
            name, time = names[events.advertiser[n]], events.time[n]
            if n in events.flaws:
                lines.append(self._flawed(n, name, time))
                continue
            if n % 64 == 0:
                whole = datetime.fromtimestamp(time // 1000, _ZONE)
                time = f'"{(whole + timedelta(milliseconds=time % 1000)).isoformat()}"'
            profile = _TEXTS[events.profile[n]]
            if (text := bulk(self._record, n)) is not None:
                profile = f'"bulk":"{text}",{profile}'
            lines.append(f'{{"id":"{event_id(events.key[n])}","advertiser":"{name}","time":{time},"n":{n},{profile}')
        return lines

    def _flawed(self, serial: int, name: str, time: int) -> str:
        settings = self._record.settings
        return FLAWS[self._record.events.flaws[serial]] % {
            "a": name,
            "n": serial,
            "t": time,
            "seconds": time // 1000,
            "future": time + settings.ahead_ms + DAY,
            "expired": time - settings.retention_ms - DAY,
        }
