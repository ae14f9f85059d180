"""A plugin's version of the definition, kept away from the records on which it hangs, raises or crashes.

Those are exempt from it, and are judged by the built-in version that it extends, under the same rules.
"""

import traceback
from collections.abc import Callable, Iterator
from functools import cached_property, partial
from typing import TypeVar, cast

import numpy as np
import pyarrow as pa

from kestrel.counting.as_logged import AsLogged
from kestrel.counting.columns import TEXT_FIELDS, Columns
from kestrel.counting.epoch import IDENTITY, Rules
from kestrel.counting.failures import DefinitionFailed as DefinitionFailed
from kestrel.counting.failures import records_of
from kestrel.counting.opening import open_plugin
from kestrel.counting.rules import Definition
from kestrel.counting.text import BOOL, INT32, INT64, Mask, Text
from kestrel.counting.threads import plugin_threads
from kestrel.errors import KestrelError
from kestrel.shortage import is_shortage, require_spare_resources

Values = TypeVar("Values", bound=Mask | pa.Array)

CAP = " (cap)"
"""After a definition's or a rule's name, in an exemption: the click is not held to the cap, and doesn't use it up."""


def built_in_of(version: type[Definition]) -> type[Definition]:
    return AsLogged if issubclass(version, AsLogged) else Definition


def by_type(events: Columns, among: Mask) -> list[Mask]:
    """The batches that a plugin gets. None is empty, and none mixes clicks with impressions, as the archive's don't."""
    return [some for some in (among & events.click, among & ~events.click) if some.any()]


def for_plugin(events: Columns, some: Mask) -> Columns:
    """In one form, whether they come from a trial, the log or the archive. Its arrays are the plugin's to change."""
    taken = events.take(some)

    def text(name: str) -> Text:
        if name in TEXT_FIELDS:
            return taken.text(name)
        if name in ("type", "time"):
            return Text.from_arrow(taken.to_arrow([name]).column(0).chunk(0))
        raise KeyError(f"events have no field {name!r}; for a further one, use text('extra').member({name!r})")

    time, minute, click = lambda: taken.time.astype(INT64), taken.minute.astype(INT64), taken.click.copy()
    return Columns(time, minute, click, text, position=taken.position, exempt=events.exempt, types=taken.types)


def call_plugin(name: str, function: Callable[[Columns], Values], events: Columns, some: Mask) -> Values:
    """Raises `DefinitionFailed`, unless the machine may be to blame.

    Code that judges each record by itself may still raise on a column without any value, to which Arrow gives no
    type. Every path cuts its batches differently, so such a batch gets its verdicts beside a record that lacks nothing.
    """
    open_plugin(name.removesuffix(IDENTITY))
    errors: list[BaseException] = []
    for batch in for_plugin, _beside_full_record:
        try:
            with plugin_threads.watching():
                return cast(Values, function(batch(events, some))[: np.count_nonzero(some)])
        except (Exception, SystemExit) as error:
            if isinstance(error, KestrelError) or is_shortage(error) or _is_failed_read(error):
                raise
            errors.append(error)
    require_spare_resources()
    raise DefinitionFailed(name, repr(errors[0])[:500], records_of(events.take(some))) from errors[0]


def _is_failed_read(error: BaseException) -> bool:
    """Columns and lists are read when a plugin first asks for them, so a bad disk's error also passes through it."""
    if not isinstance(error, OSError):
        return False
    modules = (frame.f_globals.get("__name__", "") for frame, _ in traceback.walk_tb(error.__traceback__))
    innermost = [each for each in modules if each.startswith("kestrel.")][-1]
    return innermost not in (__name__, "kestrel.counting.identities")  # These two call plugins, and read nothing.


class _FullExtra(Text):
    """Its last record has every member."""

    def member(self, name: str) -> Text:
        return _filled(super().member(name), "0")


def _filled(text: Text, value: str) -> Text:
    if text.to_arrow().null_count < text.records:
        return text
    return Text.from_arrow(pa.array([*[None] * (text.records - 1), value], pa.string()))


def _beside_full_record(events: Columns, some: Mask) -> Columns:
    """With the first record once more, which is given a value for each field that they all lack."""
    rows = some.nonzero()[0].astype(INT32)
    longer = for_plugin(events.pick(np.append(rows, rows[0])), np.ones(len(rows) + 1, BOOL))
    own = longer.text

    def text(name: str) -> Text:
        filled = _filled(own(name), {"ip": "192.0.2.1", "extra": "{}"}.get(name, "0"))
        return _FullExtra(*filled) if name == "extra" else filled

    longer.text = text
    return longer


def as_text(given: object, events: Columns, method: str) -> Text:
    """Raises, and so fails the trial, on a result that counting could not use."""
    if isinstance(given, pa.ChunkedArray):
        given = given.combine_chunks()
    text = Text.from_arrow(given) if isinstance(given, pa.Array) else given
    if not isinstance(text, Text) or text.records != len(events):
        raise TypeError(f"{method} must return a Text or an Arrow array of {len(events)} values")
    return text


def _clickers(definition: Definition, clicks: Columns) -> pa.Array:
    return as_text(definition.clicker(clicks), clicks, "clicker").to_arrow()


def _blocked(definition: Definition, events: Columns) -> Mask:
    """In an array of counting's own, whatever kind the plugin returns."""
    blocked = np.zeros(len(events), BOOL)
    blocked[:] = definition.blocked(events)
    return blocked


class Guarded(Definition):
    def __init__(self, version: type[Definition], name: str, rules: Rules) -> None:
        """Exemptions call it `name`."""
        self._own, self._name, self._rules = version(rules), name, rules
        self.click_cap, self.needs_screening, self._is_strict = self._own.click_cap, True, False

    @cached_property
    def _built_in(self) -> Definition:
        definition = built_in_of(type(self._own))(self._rules)
        return definition.strictly() if self._is_strict else definition

    def strictly(self) -> Definition:
        self._own.strictly()
        self._is_strict = True
        return self

    @property
    def has_own_rule(self) -> bool:
        return self._own.has_own_rule

    def compile(self) -> Definition:
        self._own.compile()
        return self

    def shown(self, events: Columns) -> Columns:  # type: ignore[override]
        return self._own.shown(for_plugin(events, np.ones(len(events), BOOL)))

    def blocked(self, events: Columns) -> Mask:
        blocked = np.zeros(len(events), BOOL)
        for definition, some in self._shares(events):
            blocked[some] = call_plugin(self._name, partial(_blocked, definition), events, some)
        return blocked

    def apply_rules(self, events: Columns, blocked: Mask) -> Iterator[str]:
        for definition, some in self._shares(events):
            if definition is self._own:
                open_plugin(self._name)
            for rule in definition.apply_rules(for_plugin(events, some), own := blocked[some]):
                blocked[some] = own
                yield rule

    def clicker(self, clicks: Columns) -> Text:
        if not (shares := self._shares(clicks)):
            return clicks.text("user")
        texts = [call_plugin(self._name, partial(_clickers, definition), clicks, some) for definition, some in shares]
        rows = np.concatenate([some.nonzero()[0] for _, some in shares])
        order = pa.array(rows.argsort(), mask=clicks.exempted(self._name + CAP))
        return Text.from_arrow(pa.concat_arrays(texts).take(order))

    def _shares(self, events: Columns) -> list[tuple[Definition, Mask]]:
        """Who judges which records."""
        exempt = events.exempted(self._name)
        shares = [(self._own, some) for some in by_type(events, ~exempt)]
        return [*shares, (self._built_in, exempt)] if exempt.any() else shares
