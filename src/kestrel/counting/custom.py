"""Fraud rules written in Python, over Arrow columns."""

import logging
from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import lru_cache
from typing import Any, NamedTuple, Self, TypeVar

import msgspec
import numpy as np
import pyarrow as pa

from kestrel.counting.columns import SCHEMA, Columns
from kestrel.counting.decode import Router
from kestrel.counting.epoch import ANYONE, Exemption
from kestrel.counting.failures import DefinitionFailed, records_of
from kestrel.counting.opening import HOOKS, Hook, open_plugin
from kestrel.counting.plugins import Registry
from kestrel.counting.text import INT32, Mask
from kestrel.counting.threads import plugin_threads
from kestrel.errors import Invalid
from kestrel.shortage import is_shortage, require_spare_resources

log = logging.getLogger(__name__)

Function = TypeVar("Function", bound=Callable[..., Any])

CHECKED = 1024
_BARE_EVENT = b'{"id": "1", "type": "click", "advertiser": "a", "campaign": "c", "time": "2020-01-01T00:00:00Z"}'
_READABLE_AS = {
    int: (r"^-?[0-9]{1,18}$", pa.int64()),
    float: (r"^-?[0-9]+(\.[0-9]+)?([eE][-+]?[0-9]{1,2})?$", pa.float64()),
    bool: (r"^(true|false)$", pa.bool_()),
}


class _Rule(NamedTuple):
    function: Callable[..., Any]
    fields: Mapping[str, type]


_RULES: Registry[str, _Rule] = Registry("custom rule")


def rule(name: str, fields: Mapping[str, type], open: Hook | None = None) -> Callable[[Function], Function]:
    """Register `function(events, **parameters)`, which returns true for each invalid event.

    `events` is an Arrow table of `fields`, each read as `str`, `int`, `float` or `bool`. A value that is absent, or
    can't be read so, is null. A verdict may depend only on the event's own row and on the parameters.

    `open(**parameters)` is called before that, once in each process. It may take seconds, to load what the rule needs.
    """
    if not fields or not set(fields.values()) <= {str, *_READABLE_AS}:
        raise ValueError(f"rule {name!r} must name at least one field, each as str, int, float or bool")

    def register(function: Function) -> Function:
        _RULES.add(name, _Rule(function, dict(fields)))
        HOOKS[name] = open
        return function

    return register


def read_fields(name: str, events: Columns) -> pa.Table:
    """The table that a rule is given."""
    return pa.table({field: _column(events, field, kind) for field, kind in _RULES.find(name).fields.items()})


def bare_event() -> Columns:
    router = Router(1)
    router.add(_BARE_EVENT, array=False)
    return Columns.from_rows(router.drain()[0].rows)


class BoundRule:
    """A custom rule with one epoch's parameters. It runs in this process, on events that have been screened."""

    def __init__(self, name: str, parameters: Any) -> None:
        self._name = name
        self._function = _RULES.find(name).function
        self._parameters = {} if parameters is None else parameters
        self._failures, self._last_error = 0, ""
        self.is_strict = False
        """See `Epoch.strict`."""

    def checked(self) -> Self:
        """Raises `Invalid` if the rule fails on a bare event, unless a shortage may be the cause."""
        open_plugin(name := self._name, self._parameters)
        try:
            self._call(read_fields(name, bare_event()))
        except Exception as error:
            if is_shortage(error):
                raise
            require_spare_resources()
            raise Invalid(
                f"custom rule {name!r} fails on an event without optional fields: {error!r}; check its parameters"
            ) from error
        return self

    def judge(self, events: Columns) -> Mask:
        """Raises `DefinitionFailed` if the rule raises on events that the log does not let pass for that."""
        if len(events) and not events.exempt:
            return self._judge(events)
        asked, invalid = ~events.exempted(self._name), np.zeros(len(events), np.bool_)
        if asked.any():
            invalid[asked] = self._judge(events.take(asked))
        return invalid

    def _judge(self, events: Columns) -> Mask:
        invalid, raised = self.try_table(read_fields(self._name, events))
        if not raised:
            return invalid
        failed, cause = events.pick(np.array(raised, INT32)), self._last_error
        if self.is_strict and (unreported := self._unreported(failed)):
            raise DefinitionFailed(self._name, cause, unreported)
        # A report names only advertisers and minutes, and older epochs have none. So the machine is tested too.
        require_spare_resources()
        try:
            check_rule(self._name, self._parameters)
        except Invalid as error:
            raise DefinitionFailed(self._name, cause, records_of(failed)) from error
        return invalid

    def _unreported(self, failed: Columns) -> list[tuple[int, int, str]]:
        """Those of the records whose advertiser and minute no trial has reported."""
        reports: dict[str, list[Exemption]] = defaultdict(list)
        for each in failed.exempt:
            if each.raised and each.rule == self._name:
                reports[each.advertiser].append(each)
        return [
            (position, minute, advertiser)
            for position, minute, advertiser in records_of(failed)
            if not any(each.start <= minute < each.end for name in (advertiser, ANYONE) for each in reports[name])
        ]

    def try_table(self, table: pa.Table) -> tuple[Mask, list[int]]:
        """The verdicts, and the rows on which the rule raises. None of those has raised only once."""
        open_plugin(self._name, self._parameters)
        try:
            return self._call(table), []
        except (Exception, SystemExit) as error:
            if is_shortage(error):
                raise
        require_spare_resources()
        return self._search(table, 0) if len(table) <= 1 else self._search_halves(table, 0)

    def _search(self, table: pa.Table, first: int) -> tuple[Mask, list[int]]:
        """Narrows an error down to single rows, since replicas cut their batches differently."""
        try:
            return self._call(table), []
        except (Exception, SystemExit) as error:
            if is_shortage(error):
                raise  # This machine's trouble, not the event's. Another replica would not agree on a verdict.
            if len(table) > 1:
                return self._search_halves(table, first)
            self._failures, self._last_error = self._failures + 1, repr(error)[:500]
            if self._failures.bit_count() == 1:
                log.exception("custom rule %r has raised %d times on events", self._name, self._failures)
            return np.zeros(len(table), np.bool_), [first] * len(table)

    def _search_halves(self, table: pa.Table, first: int) -> tuple[Mask, list[int]]:
        half = len(table) // 2
        one, other = self._search(table.slice(0, half), first), self._search(table.slice(half), first + half)
        return np.concatenate([one[0], other[0]]), one[1] + other[1]

    def _call(self, table: pa.Table) -> Mask:
        with plugin_threads.watching():
            result = self._function(table, **self._parameters)
        if not isinstance(result, pa.Array | pa.ChunkedArray):
            result = pa.array(result, pa.bool_())
        if result.type != pa.bool_() or len(result) != len(table):
            raise TypeError(f"it returned {len(result)} values of type {result.type}, not {len(table)} booleans")
        return np.asarray(result.fill_null(False))


def check_rule(name: str, parameters: Any) -> None:
    """`BoundRule.checked`, until it has once passed in this process. A node asks at each new epoch, on its loop."""
    _check(name, msgspec.json.encode(parameters))


@lru_cache(maxsize=CHECKED)
def _check(name: str, parameters: bytes) -> None:
    BoundRule(name, msgspec.json.decode(parameters)).checked()


def _column(events: Columns, field: str, kind: type) -> pa.Array:
    import pyarrow.compute as pc  # Slow to import, and most processes never run a custom rule.

    known = field in SCHEMA.names and field != "extra"
    column = events.to_arrow([field]).column(0) if known else events.text("extra").member(field).to_arrow()
    if field == "time" and kind is int:
        return column
    column = column.cast(pa.string())
    if kind is str:
        return column
    pattern, arrow_type = _READABLE_AS[kind]
    return pc.if_else(pc.match_substring_regex(column, pattern), column, None).cast(arrow_type)
