"""Finds the records on which a custom rule hangs, crashes or runs out of memory, before anyone counts them.

Whether a call is too slow depends on the machine, so it is decided once for each record and epoch, and logged as an
`Exemption`. All later counting calls the rule on the other records only, with no limit.
"""

import logging
from collections import deque
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from kestrel import limits
from kestrel.counting.columns import Columns
from kestrel.counting.custom import bare_event, read_fields
from kestrel.counting.definition import by_epoch
from kestrel.counting.epoch import IDENTITY, PLUGIN, Epoch, Exemption
from kestrel.counting.guarded import for_plugin
from kestrel.counting.identities import own_ranges
from kestrel.counting.sandbox import CONTROL_S, AlwaysFails, Fault, Sandbox
from kestrel.counting.schedule import piece_ranges
from kestrel.counting.text import Mask
from kestrel.counting.versions import version_of, without_plugin
from kestrel.errors import Invalid

log = logging.getLogger(__name__)

PIECES = 32
"""A batch that fails is cut into this many. Calls that pass are cheap, and each that fails costs the whole limit."""
CALL_EVENTS = PIECES**2
SEARCHED_EVENTS = 16
"""Finding the errors among this many takes at most 31 calls, which fit into `RULE_OPEN_S` at `RULE_CALL_S` each."""
REMEMBERED = 64

_sandbox = Sandbox()
_known: deque[tuple[bytes, dict[str, Any]]] = deque(maxlen=REMEMBERED)
"""The rules and inputs that failed lately. A device that sends the same user agent again costs no second search."""


class Finding(NamedTuple):
    rule: str
    records: list[int] | None
    """The indexes of the records at fault. None if the rule was given up."""
    failed_calls: int


class Raising(Finding):
    """The rule raises on these records. The log gets a report of their minutes, in which such events pass it."""


class Hopeless(Finding):
    """The rule fails here whatever the event, so it was given up."""


def check_rules(epoch: Epoch) -> None:
    """Raises `Invalid` for a plugin that fails to open, or a rule that fails on an event without optional fields."""
    definition = {epoch.plugin + IDENTITY: epoch.definition} if epoch.plugin else {}
    for name, parameters in (definition | epoch.rules.custom).items():
        if (trial := _sandbox.open(name, parameters)).fault:
            raise Invalid(
                trial.error
                or f"{name.removesuffix(IDENTITY)!r} {trial.fault} on an event without optional fields, or in its open "
                f"hook. Together they may take {limits.RULE_OPEN_S:g} s and {limits.RULE_MEMORY_BYTES >> 20} MiB"
            )
    for name, parameters in epoch.rules.custom.items():
        if fault := _sandbox.attempt(name, parameters, read_fields(name, bare_event()), _allowance(1)).fault:
            raise Invalid(f"custom rule {name!r} {fault} on an event without optional fields; check its parameters")


def screen(
    epoch: Epoch,
    events: Columns,
    start: int,
    end: int,
    patience: int,
    margin: int = 0,
    are_saved: bool = False,
    is_retrial: bool = False,
) -> list[Finding]:
    """Tries the epoch's plugins on the events of the minutes [start, end) that are not exempt already.

    An identity is also tried on those within `margin`, which is `dedup-window` in minutes.
    A rule is given up after more than `patience` failed calls.
    One that fails whatever the event raises `AlwaysFails`, unless the events `are_saved` and so can't be refused.
    """
    findings: list[Finding] = []

    def search(name: str, parameters: Any, table: pa.Table, asked: Mask) -> Mask:
        """Returns the events that get no verdict."""
        try:
            found = (own := (_Retrial if is_retrial else _Search)(name, parameters, table)).run(patience)
        except AlwaysFails:
            if not are_saved:
                raise
            findings.append(Hopeless(name, None, 0))
            return asked.copy()
        records = None if found is None else asked.nonzero()[0][found].tolist()
        if records != [] or own.failed_calls:
            findings.append(Finding(name, records, own.failed_calls))
        if raised := asked.nonzero()[0][sorted(own.raised)].tolist():
            findings.append(Raising(name, raised, 0))
        return asked.copy() if records is None else np.isin(np.arange(len(asked)), [*records, *raised])

    def search_definition(piece: Epoch, asked: Mask, judged: Mask, caps: bool) -> Mask:
        """Its custom rules are called only on the `judged` events."""
        table = events.take(asked).to_arrow().append_column("position", pa.array(judged[asked].astype(np.int64)))
        return search(piece.plugin, _sandbox.bind(piece, caps), table, asked)

    for piece, governed in by_epoch(events, epoch.pieces(), (events.minute >= start) & (events.minute < end)):
        # A definition is opened with its rules, and must not be blamed for them.
        if are_saved and piece.plugin and (hopeless := _hopeless_rules(piece)):
            findings += [Hopeless(name, None, 0) for name in hopeless]
            custom = {name: each for name, each in piece.rules.custom.items() if name not in hopeless}
            piece = replace(piece, rules=replace(piece.rules, custom=custom))
        sound = governed & ~events.exempted(piece.plugin) if piece.plugin else governed
        if piece.plugin and sound.any():
            sound &= ~search_definition(piece, sound, np.zeros_like(sound), caps=not piece.rules.custom)
        judged = governed.copy()
        for name, parameters in piece.rules.custom.items():
            judged &= (due := governed & ~events.exempted(name))
            for version, some in (version_of(piece), sound), (version_of(without_plugin(piece)), ~sound):
                if (asked := some & due).any():
                    shown = version.shown(for_plugin(events, asked))
                    judged &= ~search(name, parameters, read_fields(name, shown), asked)
        # Its `clicker` gets only the clicks that the custom rules pass, so it is tried after them.
        if piece.plugin and piece.rules.custom and (clicks := sound & events.click).any():
            search_definition(piece, clicks, judged, caps=True)
    for low, high, identity in own_ranges([(0, replace(epoch, exempt=tuple(events.exempt)))], start, end):
        near = (events.minute >= low - margin) & (events.minute < high + margin)
        if (asked := near & ~identity.exempts(events.position())).any():
            search(identity.name, epoch.at(low).definition, events.take(asked).to_arrow(), asked)
    return findings


def retry(epoch: Epoch, batches: Iterable[Columns], start: int, end: int) -> set[str]:
    """The plugins that would now hang, end or swell a process that opened them and counted these logged events.

    One that merely raises is not among them: a process survives that, and deals with it itself.
    """
    failing: set[str] = set()
    for _, _, piece in piece_ranges([(0, epoch)], start, end):
        for name, parameters in piece.called().items():
            call = (name + IDENTITY, piece.definition) if name == piece.plugin else (name, parameters)
            if (fault := _sandbox.open(*call).fault) is Fault.RAISED:
                return failing
            if fault:
                failing |= {name, call[0]}
    for events in () if failing else batches:
        findings = screen(epoch, events.exempting(epoch.exempt), start, end, 0, are_saved=True, is_retrial=True)
        if failing := {each.rule for each in findings if each.records is None}:
            break
    return failing


def _hopeless_rules(epoch: Epoch) -> list[str]:
    found = []
    for name, parameters in epoch.rules.custom.items():
        try:
            _sandbox.attempt(name, parameters, read_fields(name, bare_event()), _allowance(1))
        except AlwaysFails:
            found.append(name)
    return found


def exemptions_of(events: Columns, finding: Finding, positions: Iterable[int], margin: int = 0) -> Iterator[Exemption]:
    """One for each of its records."""
    reach = margin if finding.rule.endswith(IDENTITY) else 0
    records = events.pick(np.array(finding.records, np.int32))
    advertisers, raised = records.text("advertiser").to_arrow().to_pylist(), int(isinstance(finding, Raising))
    for at, minute, advertiser in zip(positions, records.minute.tolist(), advertisers, strict=True):
        yield Exemption(finding.rule, at, at, minute - reach, minute + 1 + reach, advertiser, raised)


def _allowance(events: int) -> float:
    return limits.RULE_CALL_S + limits.RULE_EVENT_S * events


class _Search:
    def __init__(self, name: str, parameters: Any, table: pa.Table) -> None:
        self._name, self._parameters, self._table = name, parameters, table
        self._identity = msgspec.json.encode((name, parameters))
        self._seconds_left = 2 * _allowance(len(table))
        """For the calls that pass. The counting that follows repeats them all, and can't be interrupted."""
        self.failed_calls = 0
        self.raised: list[int] = []

    def run(self, patience: int) -> list[int] | None:
        at_fault = np.zeros(len(self._table), np.bool_)
        for identity, inputs in _known:
            if identity == self._identity:
                at_fault |= self._equal_to(inputs)
        waiting = np.array_split(np.arange(len(at_fault)), -(-len(at_fault) // CALL_EVENTS))
        while waiting:
            rows = waiting.pop()
            if len(rows := rows[~at_fault[rows]]) and (fault := self._attempt(rows)):
                if len(rows) > 1:
                    waiting += np.array_split(rows, min(PIECES, len(rows)))
                else:
                    log.warning("custom rule %r %s on an event, which passes it", self._name, fault)
                    (inputs,) = self._table.take(rows).to_pylist()
                    _known.append((self._identity, inputs))
                    at_fault |= self._equal_to(inputs)
                    at_fault[rows] = True
            if self.failed_calls > patience or self._seconds_left < 0:
                return None
        found: list[int] = at_fault.nonzero()[0].tolist()
        return found

    def _attempt(self, rows: np.ndarray) -> Fault | None:
        table = self._table if len(rows) == len(self._table) else self._table.take(rows)
        trial = _sandbox.attempt(self._name, self._parameters, table, _allowance(len(rows)))
        self.failed_calls += trial.fault is not None
        self._seconds_left -= trial.seconds
        self.raised += rows[list(trial.raised)].tolist()
        return trial.fault

    def _equal_to(self, inputs: dict[str, Any]) -> np.ndarray:
        import pyarrow.compute as pc  # Slow to import, and most processes never run a custom rule.

        same = np.ones(len(self._table), np.bool_)
        for field, value in inputs.items():
            column = self._table[field]
            same &= np.asarray(column.is_null() if value is None else pc.equal(column, value).fill_null(False))
        return same


class _Retrial(_Search):
    """These events have passed a trial, perhaps in smaller calls on a faster machine. So only a hang is too slow."""

    def run(self, patience: int) -> list[int] | None:
        for first in range(0, len(self._table), CALL_EVENTS):
            table = self._table.slice(first, CALL_EVENTS)
            trial = _sandbox.attempt(self._name, self._parameters, table, limits.RULE_OPEN_S)
            raised = trial.raised
            if trial.fault is Fault.HUNG and len(table) > SEARCHED_EVENTS and not self._name.startswith(PLUGIN):
                if not (raised := self._raised_in_pieces(table)):
                    return None
            elif trial.fault and trial.fault is not Fault.RAISED:
                return None
            self.raised += (first + row for row in raised)
        return []

    def _raised_in_pieces(self, table: pa.Table) -> list[int]:
        """The search for a rule's errors takes many calls. This is empty unless those explain why the table hung."""
        raised: list[int] = []
        for first in range(0, len(table), SEARCHED_EVENTS):
            piece = table.slice(first, SEARCHED_EVENTS)
            trial = _sandbox.attempt(self._name, self._parameters, piece, limits.RULE_OPEN_S)
            if trial.fault or (not trial.raised and trial.seconds > CONTROL_S):
                return []
            raised += (first + row for row in trial.raised)
        return raised
