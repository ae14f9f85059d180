"""All that the clients sent and got back. Times are epoch milliseconds on the checker's clock."""

import gzip
import time
from array import array
from pathlib import Path
from typing import Any

from msgspec import Struct, field, msgpack

MINUTE = 60_000
DAY = 1440 * MINUTE
REFUSED_WITHIN_MS = 1000
NO_ANSWER = 0
NOT_SENT = -1
Counts = dict[str, tuple[int, int, int, int]]
"""By campaign: impressions, clicks, invalid impressions, invalid clicks."""

VERDICTS = [
    *("valid", "duplicate", "block_publishers", "block_servers", "block_user_agents", "block_ips", "block_users"),
    *("max_clicks_per_user", "absent", "unknown"),
]
"""A record's verdict is kept as its place here. An invalid one goes by its rule."""
VALID, DUPLICATE = 0, 1
CAPPED, ABSENT, UNKNOWN = range(len(VERDICTS) - 3, len(VERDICTS))
_CODES = {("invalid", rule): VERDICTS.index(rule) for rule in VERDICTS[2:ABSENT]}

_offset = time.time() - time.monotonic()


def now() -> float:
    """It never goes back, and follows the machine's clock when that is set forward, as the nodes do."""
    global _offset
    _offset = max(_offset, time.time() - time.monotonic())
    return (time.monotonic() + _offset) * 1000


def verdict_code(verdict: str | None, rule: str | None) -> int:
    if rule is None and verdict in VERDICTS[:2]:
        return VERDICTS.index(verdict or "")
    return _CODES.get((verdict or "", rule or ""), UNKNOWN)


def clock(moment: float) -> str:
    return time.strftime("%m-%d %H:%M:%S", time.gmtime(moment / 1000)) + f".{int(moment % 1000):03}"


class Settings(Struct):
    partitions: int
    lateness_ms: int
    ahead_ms: int
    dedup_window_ms: int
    retention_ms: int


class Column(array):  # type: ignore[type-arg]
    """An array that is saved as its bytes."""


class Events(Struct):
    """Every distinct event, by serial number. The serial travels in the unknown field `n`."""

    advertiser: Column = field(default_factory=lambda: Column("H"))
    key: Column = field(default_factory=lambda: Column("I"))
    profile: Column = field(default_factory=lambda: Column("H"))
    time: Column = field(default_factory=lambda: Column("q"))
    flaws: dict[int, int] = {}


class Outcomes(Struct):
    saved: int
    pending: list[int]
    refused: list[int]
    unconfirmed: list[int]
    rejected: list[dict[str, Any]]
    receipt: str | None


class Post(Struct):
    sent: float
    done: float
    gateway: str
    status: int
    serials: Column
    outcomes: Outcomes | None = None
    problem: bool = False
    retry_after: bool = False


class Window(Struct, array_like=True, gc=False):
    start: int
    end: int
    exact: bool
    closed: bool
    version: int
    epoch: int
    counts: Counts
    cause: str | None = None
    through: int | None = None
    epochs: list[int] | None = None
    other: tuple[int, int, int, int] | None = None


class Answer(Struct):
    """A read or a stream's message. For a message, `sent` is when its stream was opened."""

    reader: str
    advertiser: int
    gateway: str
    sent: float
    done: float
    start: int
    end: int
    after: int | None
    as_of: int
    stale: bool
    cursor: int
    exact_until: int
    windows: list[Window]
    step: str = "minute"
    campaign: str | None = None
    streamed: bool = False
    age_ms: float | None = None
    """Infinite if the answer gave null. None in a record that did not keep it."""
    top: int | None = None


class Call(Struct):
    """Any other request. `reply` is the answer's JSON."""

    method: str
    path: str
    sent: float
    done: float
    status: int
    body: Any = None
    reply: Any = None


class Log(Struct):
    """An advertiser's raw records. `foreign` holds those that differ from every event that was sent."""

    positions: Column = field(default_factory=lambda: Column("q"))
    serials: Column = field(default_factory=lambda: Column("I"))
    foreign: list[str] = []
    verdicts: Column = field(default_factory=lambda: Column("B"))
    sent: float = 0
    done: float = 0


class Breakdown(Struct):
    """`advertiser` is None for the whole network."""

    advertiser: int | None
    campaign: str | None
    by: list[str]
    top: int
    start: int
    end: int
    sent: float
    done: float
    reply: Any


class Evidence(Struct):
    """What `kestrel invoice evidence` wrote, by column. `periods` are places in `invoices`."""

    invoice: str
    done: float
    invoices: list[str]
    periods: Column
    positions: Column
    serials: Column
    epochs: Column
    verdicts: Column
    was_valid: Column
    billed: Column


class Excerpt(Struct):
    """A whole answer from `/v1/log`, read during the run."""

    advertiser: int
    sent: float
    start: int
    end: int
    log: Log


class Page(Struct):
    """An answer from `/v1/changes`, with each window's advertiser."""

    step: str
    gateway: str
    sent: float
    done: float
    windows: list[tuple[int, Window]]
    complete: bool
    """It said that no more changes wait, and that every partition was read."""
    last: bool = False
    """It was asked for after the final reads."""


class Spent(Struct, gc=False):
    impressions: int
    clicks: int
    amount: str


class Spend(Struct):
    """What a pacer held for one advertiser after an answer from `/v1/spend`."""

    advertiser: int
    sent: float
    done: float
    as_of: float
    stale: bool
    campaigns: dict[str, Spent]
    last: bool = False


class Shot(Struct, array_like=True, gc=False):
    """One request of a flood. Its events have its number as their campaign, so that the counts show what it wrote."""

    number: int
    sent: float
    status: int
    durable: int = 0
    in_doubt: int = 0
    waited_ms: int = 0
    """From its last byte to its answer, as the client's kernel timed it. Without one, until it was given up."""
    retry_after: bool = False
    problem: str = ""

    @property
    def is_unanswered(self) -> bool:
        return self.status <= 0 and self.waited_ms > REFUSED_WITHIN_MS


class Flood(Struct):
    what: str
    advertisers: list[str]
    began: float
    ended: float = 0
    shots: list[Shot] = []
    steady: bool = False
    """No node was made to fail meanwhile, so nothing had to wait for a leader."""
    calm: tuple[float, float] = (0, 0)
    """A time by which the overload had to be over, and in which no other fault began."""
    counted: dict[int, int] | None = None
    """By request, its events in the final counts."""
    takeovers: int = 0


class Fault(Struct):
    what: str
    began: float
    ended: float = 0
    recovered: float = 0


class Claim(Struct):
    """What an operator was told by `cluster wait`, `status` or `healthz`."""

    source: str
    sent: float
    done: float
    safe: bool
    text: str = ""
    lacking: list[str] = []
    """Files that the node should have held just then, and that were not on its disk."""


class Ordeal(Struct):
    """A time during which the checker knew what was wrong, what the cluster owed meanwhile, and what it said."""

    what: str
    began: float
    ended: float = 0
    unsafe: bool = False
    """`cluster wait` must not pass."""
    live: bool = False
    """Events must go on being saved."""
    outage: bool = False
    """The fault is beyond the design, so that events may be refused throughout."""
    mendable: bool = False
    """No disk is harmed, so no step that loses data may be advised."""
    looks_damaged: bool = False
    """Sound files read as damaged, so status may name such a step after advising to put a copy back."""
    ends_nodes: bool = False
    """So status may name such a step after advising to start them again."""
    cause: str | None = None
    """After `notice_ms`, status must not be healthy, and its problems must hold this text."""
    notice_ms: float = 10_000
    claims: list[Claim] = []


class Sold(Struct, array_like=True):
    """An event for sums and views. `fields` has the JSON text of each further field."""

    advertiser: int
    type: str
    key: int
    time: int
    profile: int
    fields: dict[str, str]
    is_durable: bool = False
    saved_at: float | None = None


class Sighting(Struct, array_like=True):
    """An answer as it came. `sent` is 0 for a stream's message."""

    reader: str
    advertiser: int
    view: str
    sent: float
    answer: bytes


class Measured(Struct):
    """All about the advertisers of `measures.py`. Each final log has positions and serials."""

    advertisers: list[str]
    events: list[Sold] = []
    sightings: list[Sighting] = []
    logs: dict[int, list[tuple[int, int]]] = {}
    spends: list[bytes] = []
    """The answers to one reader that follows all spend with a cursor. The last came after the final reads."""


class Record(Struct):
    seed: int
    settings: Settings
    advertisers: list[str]
    spans: list[tuple[int, int]]
    """The ranges in which events lie, oldest first. The last is the live one."""
    began: float
    ended: float
    clock_error: float = 0
    may_wait: bool = False
    bulky: bool = False
    events: Events = field(default_factory=Events)
    posts: list[Post] = []
    answers: list[Answer] = []
    network: list[Answer] = []
    """Those for all advertisers together."""
    calls: list[Call] = []
    epochs: list[dict[str, Any]] = []
    fences: dict[int, int] = {}
    """For each advertiser, the serial of a last late event, which was saved before its final reads."""
    logs: dict[int, Log] = {}
    excerpts: list[Excerpt] = []
    breakdowns: list[Breakdown] = []
    evidence: list[Evidence] = []
    pages: list[Page] = []
    spends: list[Spend] = []
    floods: list[Flood] = []
    measured: Measured | None = None
    faults: list[Fault] = []
    ordeals: list[Ordeal] = []
    troubles: list[tuple[str, str]] = []
    """Violations that were plain at once: the check's name, and what happened."""
    unfinished: list[str] = []
    failed_reads: int = 0
    deltas: int = 0
    """Windows that a stream sent as changes. They are recorded whole, as their reader then held them."""

    def save(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        packed = msgpack.encode(self, enc_hook=lambda column: (column.typecode, column.tobytes()))
        path.write_bytes(gzip.compress(packed, 3))

    @staticmethod
    def load(path: Path) -> "Record":
        return msgpack.decode(gzip.decompress(path.read_bytes()), type=Record, dec_hook=lambda _, pair: Column(*pair))
