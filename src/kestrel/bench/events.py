"""Seeded ad traffic, drawn as columns of integers and rendered as NDJSON with no Python object for an event.

source = EventSource(Shape(), seed=1)
body = source.render(source.draw(np.full(1000, now_ms))).body()
"""

from dataclasses import dataclass, fields
from functools import cache
from typing import Any, Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash
from msgspec import Struct
from numpy.typing import NDArray

Ints = NDArray[np.int64]

USERS = 50_000_000
PUBLISHERS = 5000
SERVERS = 3000
CLICK_BOTS = 16
"""Users in each lane who click so often that the click cap has work to do."""
BOT_SHARE_OF_CLICKS = 0.05

_HEX = np.frombuffer(bytes(range(256)).hex().encode(), np.uint16)
_LONG_ID_PREFIX = "urn:example:exchange:region-eu-west:auction:".ljust(92, "0")
_EXTRA_VARIANTS = 1024


class Shape(Struct, frozen=True):
    """What the events look like. The defaults are the standard load."""

    advertisers: int = 12_000
    campaigns: int = 120_000
    zipf: float = 1.0
    clicks: float = 0.02
    whale: float = 0.0
    """The share of all events that is moved to one advertiser."""
    whale_moves_ms: int = 0
    ids: Literal["uuid", "long", "numeric"] = "uuid"
    extra_bytes: int = 0


@dataclass(slots=True)
class Events:
    """Campaign `c` belongs to advertiser `c % shape.advertisers`."""

    id: NDArray[np.uint64]
    click: NDArray[np.bool_]
    campaign: Ints
    time: Ints
    user: Ints
    ip: Ints
    agent: Ints
    publisher: Ints
    server: Ints

    def __len__(self) -> int:
        return len(self.time)

    def take(self, rows: NDArray[Any]) -> "Events":
        return Events(*(getattr(self, column.name)[rows] for column in fields(self)))


@dataclass(slots=True)
class Lines:
    """NDJSON in one buffer: line `i` is `data[offsets[i]:offsets[i + 1]]`."""

    data: memoryview
    offsets: Ints

    def body(self, start: int = 0, stop: int = -1) -> memoryview:
        return self.data[self.offsets[start] : self.offsets[stop]]


def _user_agents() -> tuple[str, ...]:
    systems = (
        "Windows NT 10.0; Win64; x64",
        "Macintosh; Intel Mac OS X 14_5",
        "X11; Linux x86_64",
        "Linux; Android 14; K",
        "iPhone; CPU iPhone OS 17_5",
    )
    browsers = [
        f"Mozilla/5.0 ({system}) AppleWebKit/537.36 Chrome/{release}.0 Safari/537.36"
        for release in range(140, 102, -1)
        for system in systems
    ]
    robots = [
        f"Mozilla/5.0 (compatible; {name}/{release}.0; +https://crawler.example/about)"
        for name in ("ExampleBot", "linkbot", "HeadlessChrome", "PageSpider", "AdScraper")
        for release in (1, 2)
    ]
    return (*browsers, *robots)


USER_AGENTS = _user_agents()


def tag_of(seed: int) -> str:
    """Ends every campaign name, so that runs on one cluster don't add to each other's counts."""
    return xxhash.xxh32_hexdigest(str(seed).encode())[:6]


def advertiser_name(advertiser: int) -> str:
    return f"a{advertiser}"


def campaign_name(campaign: int, tag: str) -> str:
    return f"c{campaign}-{tag}"


def campaign_number(name: str, tag: str) -> int | None:
    """The inverse of `campaign_name`, or None for a campaign of another run."""
    number, _, ending = name.partition("-")
    return int(number[1:]) if ending == tag else None


def scramble(values: NDArray[Any]) -> NDArray[np.uint64]:
    """A one-to-one mix of 64-bit integers."""
    mixed = values.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    for multiplier in (0xBF58476D1CE4E5B9, 0x94D049BB133111EB):
        mixed ^= mixed >> np.uint64(30)
        mixed *= np.uint64(multiplier)
    mixed ^= mixed >> np.uint64(31)
    return mixed


class Zipf:
    """Draws ranks from 0. A table over the unit interval answers most draws, and the rest are searched for."""

    _CELLS = 1 << 18

    def __init__(self, size: int, exponent: float) -> None:
        weights = np.cumsum(np.arange(1, size + 1, dtype=np.float64) ** -exponent)
        self._cumulative = weights / weights[-1]
        self._first = np.searchsorted(self._cumulative, np.arange(self._CELLS) / self._CELLS, side="right")

    def draw(self, rng: np.random.Generator, count: int) -> Ints:
        points = rng.random(count)
        ranks = self._first[(points * self._CELLS).astype(np.int64)]
        beyond = np.flatnonzero(self._cumulative[ranks] <= points)
        ranks[beyond] = np.searchsorted(self._cumulative, points[beyond], side="right")
        return ranks


@cache
def _address_halves() -> pa.Array:
    return pa.array([f"{high}.{low}" for high in range(256) for low in range(256)])


@cache
def _constant(text: str) -> pa.Scalar:
    return pa.scalar(text, pa.string())


def _digits(numbers: NDArray[Any]) -> pa.Array:
    return pa.array(numbers).cast(pa.string())


def _uuids(bits: NDArray[np.uint64]) -> pa.Array:
    digits = _HEX[np.ascontiguousarray(bits).view(np.uint8)].view(np.uint8)
    text = np.full((len(bits), 36), ord("-"), np.uint8)
    for dashes, (start, stop) in enumerate(((0, 8), (8, 12), (12, 16), (16, 20), (20, 32))):
        text[:, start + dashes : stop + dashes] = digits[:, start:stop]
    offsets = np.arange(0, text.size + 1, 36, dtype=np.int32)
    return pa.StringArray.from_buffers(len(bits), pa.py_buffer(offsets), pa.py_buffer(text))


class EventSource:
    """One of `lanes` independent sources of a run. Lanes share campaigns, and never a user or an id."""

    def __init__(self, shape: Shape, seed: int, lane: int = 0, lanes: int = 1, phase: int = 0) -> None:
        self.shape = shape
        self.tag = tag_of(seed)
        self.rng = np.random.default_rng([seed, lane, phase])
        self.campaigns = Zipf(shape.campaigns, shape.zipf)
        self._lane, self._lanes = lane, lanes
        self._agents = Zipf(len(USER_AGENTS), 1.0)
        self._publishers = Zipf(PUBLISHERS, 1.0)
        self._serial = (xxhash.xxh64_intdigest(str(seed).encode()) + (phase << 60) + (lane << 40)) % 2**63
        self._agent_text = pa.array([f'","user_agent":"{agent}","publisher":"p' for agent in USER_AGENTS])
        quote = "" if shape.ids == "numeric" else '"'
        self._opening = '{"id":' + quote + (_LONG_ID_PREFIX if shape.ids == "long" else "")
        self._type_text = pa.array([f'{quote},"type":"{kind}","advertiser":"a' for kind in ("impression", "click")])
        self._endings = pa.array([self._ending() for _ in range(_EXTRA_VARIANTS)])

    def _ending(self) -> str:
        if not self.shape.extra_bytes:
            return '"}\n'
        page = self.rng.bytes(max(1, (self.shape.extra_bytes - 90) // 2)).hex()
        slot = f'{{"width":300,"floor":{self.rng.random():.2f},"tags":["news","video"]}}'
        return f'","slot":{slot},"page":"https://news.example/{page}"}}\n'

    def draw(self, times: Ints, servers: Ints | None = None) -> Events:
        """One new event for each time, in epoch milliseconds."""
        rng, count = self.rng, len(times)
        click = rng.random(count) < self.shape.clicks
        user = rng.integers(0, USERS // self._lanes, count)
        clicks = np.flatnonzero(click)
        user[clicks[rng.random(len(clicks)) < BOT_SHARE_OF_CLICKS]] %= CLICK_BOTS
        user = user * self._lanes + self._lane
        return Events(
            id=self._draw_ids(count),
            click=click,
            campaign=self._draw_campaigns(times),
            time=times.astype(np.int64),
            user=user,
            ip=(scramble(user) >> np.uint64(32)).astype(np.int64),
            agent=self._agents.draw(rng, count),
            publisher=self._publishers.draw(rng, count),
            server=rng.integers(0, SERVERS, count) if servers is None else servers,
        )

    def _draw_ids(self, count: int) -> NDArray[np.uint64]:
        if self.shape.ids == "numeric":
            # 64 random bits would collide in a long run; a scrambled serial number can't.
            self._serial += count
            return scramble(np.arange(self._serial - count, self._serial, dtype=np.uint64))
        bits = self.rng.integers(0, 2**64, (count, 2), dtype=np.uint64)
        octets = bits.view(np.uint8)
        octets[:, 6] = octets[:, 6] & 0x0F | 0x40
        octets[:, 8] = octets[:, 8] & 0x3F | 0x80
        return bits

    def _draw_campaigns(self, times: Ints) -> Ints:
        shape = self.shape
        campaign = self.campaigns.draw(self.rng, len(times))
        if shape.whale:
            rows = np.flatnonzero(self.rng.random(len(times)) < shape.whale)
            whale = times[rows] // shape.whale_moves_ms % shape.advertisers if shape.whale_moves_ms else 0
            owned = self.rng.integers(0, shape.campaigns // shape.advertisers, len(rows))
            campaign[rows] = whale + shape.advertisers * owned
        return campaign

    def render(self, events: Events) -> Lines:
        """Up to 2 GiB at a time."""
        halves = _address_halves()
        parts = (
            self._opening,
            _digits(events.id) if self.shape.ids == "numeric" else _uuids(events.id),
            self._type_text.take(events.click.view(np.uint8)),
            _digits(events.campaign % self.shape.advertisers),
            '","campaign":"c',
            _digits(events.campaign),
            f'-{self.tag}","time":',
            _digits(events.time),
            ',"user":"u',
            _digits(events.user),
            '","ip":"',
            halves.take(events.ip >> 16),
            ".",
            halves.take(events.ip & 0xFFFF),
            self._agent_text.take(events.agent),
            _digits(events.publisher),
            '","server":"s',
            _digits(events.server),
            self._endings.take(events.user % _EXTRA_VARIANTS),
        )
        lines = pc.binary_join_element_wise(*(_constant(p) if isinstance(p, str) else p for p in (*parts, "")))
        _, offsets, data = lines.buffers()
        return Lines(memoryview(data).cast("B"), np.frombuffer(offsets, np.int32, len(events) + 1).astype(np.int64))
