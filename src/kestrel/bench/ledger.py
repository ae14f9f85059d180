"""Additive checksums of what was sent and what was served.

Each count adds `count * weight` modulo 2^64 to a cell, where the weight is a hash of its campaign, window and column.
Memory is therefore independent of the number of events, ledgers from any number of processes add up, and one event
lost, doubled or misplaced changes a cell.
"""

from collections import defaultdict
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from kestrel.bench.events import Events, Ints, advertiser_name, scramble
from kestrel.bench.rules import RULE_SETS
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.times import format_minute

COLUMNS = ("impressions", "clicks", "invalid_impressions", "invalid_clicks")
UNKNOWN_RULES = len(RULE_SETS)
_CLICKS, _INVALID_CLICKS = 1, 3
_USER_BITS = 26


class Span(Struct, frozen=True):
    """The windows over which one run's campaigns are compared."""

    tag: str
    start: int
    end: int
    step: Literal["minute", "day"] = "minute"

    @property
    def width(self) -> int:
        return DAY_MINUTES if self.step == "day" else 1

    @property
    def slots(self) -> int:
        return (self.end - 1) // self.width - self.start // self.width + 1

    def slot_of(self, minute: Any) -> Any:
        return minute // self.width - self.start // self.width

    def start_of(self, slot: int) -> int:
        return max(self.start, (self.start // self.width + slot) * self.width)


def _weights(campaign: Ints, slot: Any, column: Any) -> NDArray[np.uint64]:
    return scramble(campaign << 24 | slot << 2 | column) | np.uint64(1)


@dataclass(slots=True)
class Ledger:
    """Cells are indexed by window and group. A group is the advertisers whose numbers are equal modulo `groups`."""

    span: Span
    expected: NDArray[np.uint64]
    """One plane for each rule set, because the answer chooses the epoch."""
    served: NDArray[np.uint64]
    named: NDArray[np.uint8]
    """One bit for each rule set that the answers with counts in this cell named."""
    surplus: NDArray[np.int64]
    """Events served, less events sent. It tells which way a wrong cell is wrong."""
    has_surplus: bool = True
    """False for what a release before 0.4.0 sent."""

    @classmethod
    def blank(cls, span: Span, groups: int) -> "Ledger":
        cells = (span.slots, groups)
        expected = np.zeros((len(RULE_SETS), *cells), np.uint64)
        return cls(span, expected, np.zeros(cells, np.uint64), np.zeros(cells, np.uint8), np.zeros(cells, np.int64))

    @property
    def groups(self) -> int:
        return int(self.served.shape[1])

    def merge(self, other: "Ledger") -> None:
        self.expected += other.expected
        self.served += other.served
        self.named |= other.named
        self.surplus += other.surplus
        self.has_surplus &= other.has_surplus

    def condensed(self, groups: int) -> "Ledger":
        """As strict in fewer cells, but a difference is located less closely."""
        result = Ledger.blank(self.span, groups)
        for group in range(groups):
            result.expected[..., group] = self.expected[..., group::groups].sum(axis=-1)
            result.served[:, group] = self.served[:, group::groups].sum(axis=-1)
            result.named[:, group] = np.bitwise_or.reduce(self.named[:, group::groups], axis=-1)
            result.surplus[:, group] = self.surplus[:, group::groups].sum(axis=-1)
        result.has_surplus = self.has_surplus
        return result

    def add_served(self, advertiser: int, rows: Ints) -> None:
        """Each row holds a slot, a rule set, a campaign and the four counts."""
        slot, rule_set, campaign = rows[:, :3].T
        weights = _weights(campaign[:, None], slot[:, None], np.arange(len(COLUMNS)))
        np.add.at(self.served[:, advertiser], slot, (weights * rows[:, 3:].astype(np.uint64)).sum(axis=1))
        np.bitwise_or.at(self.named[:, advertiser], slot, (1 << rule_set).astype(np.uint8))
        np.add.at(self.surplus[:, advertiser], slot, rows[:, 3:].sum(axis=1))

    def differences(self, advertisers: int, examples: int = 1000) -> tuple[int, list[str]]:
        """How many cells are wrong or can't be judged, and a description of each, up to that many."""
        right = (self.named == 0) & (self.expected[0] == 0)
        for index, expected in enumerate(self.expected):
            right |= (self.named == 1 << index) & (self.served == expected)
        cells = np.argwhere(~right)
        return len(cells), [self._describe(slot, group, advertisers) for slot, group in cells[:examples].tolist()]

    def _describe(self, slot: int, group: int, advertisers: int) -> str:
        named = int(self.named[slot, group])
        if not named:
            cause = "events were sent, and no counts are served"
        elif named >> UNKNOWN_RULES:
            cause = "the answer names an epoch whose rules are not the benchmark's"
        elif named.bit_count() > 1:
            cause = "the answers name different rules, so they can't be checked together"
        else:
            cause = "the counts differ from what was sent"
        if surplus := self.has_surplus and int(self.surplus[slot, group]):
            cause += f" ({abs(surplus):,} too {'many' if surplus > 0 else 'few'})"
        elif self.has_surplus:
            cause += " (their total is right)"
        who = advertiser_name(group) if self.groups >= advertisers else f"advertisers {group} modulo {self.groups}"
        return f"{who}, {self.span.step} {format_minute(self.span.start_of(slot))}: {cause}"


class LedgerWriter:
    """Enters one lane's events in a ledger with a group for each advertiser.

    The click cap needs no log order: of n clicks by a user, min(n, cap) are valid whichever came first. Clicks are
    entered as if there were no cap, and `settle` moves the excess once their window can get no more.
    """

    def __init__(self, span: Span, advertisers: int) -> None:
        self.ledger = Ledger.blank(span, advertisers)
        self._clicks: defaultdict[int, list[Ints]] = defaultdict(list)

    def add(self, events: Events, sign: int = 1) -> None:
        """Ignores events outside the span. A sign of -1 takes back events that are known never to be written."""
        span = self.ledger.span
        minute = events.time // MINUTE_MS
        inside = (minute >= span.start) & (minute < span.end)
        if not inside.all():
            events, minute = events.take(inside), minute[inside]
        slot = span.slot_of(minute)
        groups = self.ledger.groups
        np.subtract.at(self.ledger.surplus.reshape(-1), slot * groups + events.campaign % groups, sign)
        blocked = [rules.blocks(events) for rules in RULE_SETS]
        for index, invalid in enumerate(blocked):
            self._enter(index, events.campaign, slot, events.click + 2 * invalid, sign)
        rows = np.flatnonzero(events.click)
        who = events.campaign[rows] << _USER_BITS | events.user[rows]
        clicks = np.stack([who * span.width + minute[rows] % span.width, *(sign * ~mask[rows] for mask in blocked)])
        for each in np.unique(slot[rows]).tolist():
            self._clicks[each].append(clicks[:, slot[rows] == each])

    def _enter(self, rule_set: int, campaign: Ints, slot: Any, column: Any, count: Any) -> None:
        cells = slot * self.ledger.groups + campaign % self.ledger.groups
        amounts = _weights(campaign, slot, column) * np.asarray(count).astype(np.uint64)
        np.add.at(self.ledger.expected[rule_set].reshape(-1), cells, amounts)

    def settle(self, before_minute: int) -> None:
        """Applies the click cap to the windows that end by `before_minute`, and forgets their clicks."""
        span = self.ledger.span
        limit = span.slots if before_minute >= span.end else span.slot_of(before_minute)
        for slot in [slot for slot in self._clicks if slot < limit]:
            keys, *passed = np.concatenate(self._clicks.pop(slot), axis=1)
            distinct, owner = np.unique(keys, return_inverse=True)
            for index, rules in enumerate(RULE_SETS):
                if rules.click_cap is not None:
                    excess = np.bincount(owner, passed[index]).astype(np.int64) - rules.click_cap
                    over = excess > 0
                    campaign = distinct[over] // span.width >> _USER_BITS
                    self._enter(index, campaign, slot, _CLICKS, -excess[over])
                    self._enter(index, campaign, slot, _INVALID_CLICKS, excess[over])

    def finish(self) -> Ledger:
        self.settle(self.ledger.span.end)
        return self.ledger


class PackedLedger(Struct):
    """A ledger as it is stored in a file."""

    span: Span
    groups: int
    expected: bytes
    served: bytes
    named: bytes
    surplus: bytes = b""

    @classmethod
    def of(cls, ledger: Ledger) -> "PackedLedger":
        expected, served = (cells.astype("<u8").tobytes() for cells in (ledger.expected, ledger.served))
        surplus = ledger.surplus.astype("<i8").tobytes() if ledger.has_surplus else b""
        return cls(ledger.span, ledger.groups, expected, served, ledger.named.tobytes(), surplus)

    def unpack(self) -> Ledger:
        ledger = Ledger.blank(self.span, self.groups)
        ledger.expected.reshape(-1)[:] = np.frombuffer(self.expected, "<u8")
        ledger.served.reshape(-1)[:] = np.frombuffer(self.served, "<u8")
        ledger.named.reshape(-1)[:] = np.frombuffer(self.named, np.uint8)
        ledger.has_surplus = bool(self.surplus)
        ledger.surplus.reshape(-1)[:] = np.frombuffer(self.surplus, "<i8") if self.surplus else 0
        return ledger
