"""Which events an epoch's rules make invalid. This is version 1; a later version is a subclass."""

import threading
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import cast
from weakref import WeakValueDictionary

import numpy as np
import pyarrow as pa

from kestrel import limits
from kestrel.counting import _native
from kestrel.counting.columns import Columns
from kestrel.counting.custom import BoundRule
from kestrel.counting.epoch import Rules
from kestrel.counting.lists import BUCKETS, KEYED_BYTES, SUBSTRINGS, Inside, Values, as_array, buckets_for
from kestrel.counting.text import BOOL, Mask, Text
from kestrel.errors import Invalid

Compiler = Callable[[pa.Array], _native.Matcher]


def _names(values: pa.Array) -> _native.Matcher:
    return _native.names(Text.from_arrow(values))


def _substrings(values: pa.Array) -> _native.Matcher:
    return _native.substrings(Text.from_arrow(values))


_BLOCK_LISTS: tuple[tuple[str, str, Compiler | None], ...] = (
    ("block_publishers", "publisher", _names),
    ("block_servers", "server", _names),
    ("block_user_agents", "user_agent", _substrings),
    ("block_ips", "ip", None),
    ("block_users", "user", _names),
)
"""In the order that verdicts document."""
CUSTOM = "custom."

FEW_TEXTS = 256
PARTS_READ = BUCKETS // 8
"""Once so many buckets of a stored list have been needed, it is compiled whole."""
SEARCHED_KEYS = 16
"""The same for substrings, once so many keys have been looked for for each of its values."""


@dataclass
class _Whole:
    matcher: _native.Matcher


class _Compiled:
    """A stored list is compiled when it is needed. A late event may be the only one ever to meet it in this process."""

    def __init__(self, rule: str, values: Sequence[str], compiler: Compiler) -> None:
        self._rule, self._values, self._compiler, self._parts_read = rule, values, compiler, 0
        self._whole = None if isinstance(values, Values) else _Whole(compiler(as_array(values)))

    def whole(self) -> _native.Matcher:
        if isinstance(values := self._values, Values) and self._whole is None:
            with _compiling:
                key = values.stored.checksum, self._compiler
                self._whole = _stored[key] = _stored.get(key) or _Whole(self._compiler(as_array(values)))
        return cast(_Whole, self._whole).matcher

    def enough_for(self, events: Columns, field: str) -> _native.Matcher:
        # Finding the distinct texts of that many events would take longer than compiling the list.
        if self._whole is None and isinstance(self._values, Values) and len(events) < len(self._values):
            find = self._inside if self._rule == SUBSTRINGS else self._buckets
            if (wanted := find(events.text(field).to_arrow().drop_null().unique())) is not None:
                return self._compiler(self._values.array(wanted).view(pa.binary()))
        return self.whole()

    def _buckets(self, texts: pa.Array) -> set[int] | None:
        if len(texts) > FEW_TEXTS:
            return None
        self._parts_read += len(buckets := buckets_for(self._rule, texts))
        return buckets if self._parts_read <= PARTS_READ else None

    def _inside(self, texts: pa.Array) -> Inside | None:
        sizes = np.diff(np.frombuffer(texts.buffers()[1], np.int32, len(texts) + 1)).astype(np.int64)
        keys = int((sizes * np.minimum((sizes + 1) // 2, KEYED_BYTES)).sum())
        self._parts_read += 1 + PARTS_READ * keys // (SEARCHED_KEYS * len(self._values))
        return Inside(texts) if self._parts_read <= PARTS_READ else None


_stored: WeakValueDictionary[tuple[bytes, Compiler], _Whole] = WeakValueDictionary()
"""A stored list is compiled once for a process, however many partitions and epochs name it."""
_compiling = threading.Lock()


class Definition:
    """One rule set, ready to apply. It keeps no state: every method judges each record by itself.

    Invoices are audited under the version that their epoch names, so a released version's answers never change.
    """

    def __init__(self, rules: Rules) -> None:
        """Raises `Invalid` if the rules can't be applied."""
        self.click_cap = rules.max_clicks_per_user
        if self.click_cap is not None and not 0 <= self.click_cap < 2**31:
            raise Invalid(f"max_clicks_per_user is {self.click_cap}; give a number from 0 to {2**31 - 1}, or omit it")
        self._lists = [
            (rule, field, _compile(rule, getattr(rules, rule), matcher or self.networks))
            for rule, field, matcher in _BLOCK_LISTS
            if getattr(rules, rule)
        ]
        self._custom = {CUSTOM + name: BoundRule(name, rules.custom[name]) for name in sorted(rules.custom)}
        self.needs_screening = bool(self._custom)

    @property
    def has_own_rule(self) -> bool:
        return type(self).blocked is not Definition.blocked

    @staticmethod
    def networks(values: pa.Array) -> _native.Matcher:
        """Compiles `block_ips`."""
        return _native.networks(Text.from_arrow(values))

    @staticmethod
    def identity(events: Columns) -> Text:
        """What makes two records of one advertiser and type the same event."""
        return events.text("id")

    @staticmethod
    def shown(events: Columns) -> Columns:
        """The events as `block_users` and custom rules see them."""
        return events

    def strictly(self) -> "Definition":
        """For an epoch that is `strict`."""
        for custom in self._custom.values():
            custom.is_strict = True
        return self

    def compile(self) -> "Definition":
        """Does now what `blocked` would otherwise do when it first needs it."""
        for _, _, compiled in self._lists:
            compiled.whole()
        return self

    def blocked(self, events: Columns) -> Mask:
        """The events that fail a rule other than the click cap."""
        blocked = np.zeros(len(events), BOOL)
        for _ in self.apply_rules(events, blocked):
            pass
        return blocked

    def apply_rules(self, events: Columns, blocked: Mask) -> Iterator[str]:
        """Sets `blocked` for the events that fail each rule in turn, and then gives that rule's name."""
        for rule, field, compiled in self._lists:
            if field == "ip" and (addresses := events.ipv4()) is not None:
                compiled.enough_for(events, field).flag_ipv4(addresses, blocked)
            else:
                compiled.enough_for(events, field).flag(
                    (self.shown(events) if field == "user" else events).text(field), blocked
                )
            yield rule
        for rule, custom in self._custom.items():
            blocked |= custom.judge(self.shown(events))
            yield rule

    def clicker(self, clicks: Columns) -> Text:
        """Whose cap each click uses up, within its campaign and minute. A click with nobody is exempt."""
        return clicks.text("user")


def _compile(rule: str, values: Sequence[str], compiler: Compiler) -> _Compiled:
    if len(values) > limits.RULE_VALUES:
        raise Invalid(f"{rule} has {len(values):,} values; the limit is {limits.RULE_VALUES:,}")
    try:
        return _Compiled(rule, values, compiler)
    except ValueError as error:
        raise Invalid(f"{rule}: {error}") from None
